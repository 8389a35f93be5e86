//! A query has its place in the order, and leaves no record.

use loom_protocol::{Call, ClientMessage, NodeMessage, Outcome};
use loom_sim::workloads::{LadderEvent, Ladders, Workload};
use loom_sim::{Shape, Simulation, Violation};
use loom_test_apps::ladders::Step::*;

use crate::stage::*;

/// The wall clock at the start of every run.
const START_MS: u64 = 1_800_000_000_000;

fn league() -> Result<Simulation<Ladders>, Violation> {
    let mut league = Simulation::<Ladders>::found(&Shape { latency: ms(1), ..Shape::of(7) }, 1)?;
    league.run_for(ms(1500))?;
    league.place(&path("/ladder:1"), 1)?;
    let first = league.send(LadderEvent::Play(1, vec![Score(1, 10)]));
    league.reply(first)?;
    Ok(league)
}

/// Sends an event as the first of a client with this name, and returns its result.
fn send_as(league: &mut Simulation<Ladders>, client: &str, event: &LadderEvent) -> Result<Vec<i64>, Violation> {
    let request = Ladders::request(event);
    let (to, event, args) = (request.to, request.event.into(), request.args);
    let call = Call { client: client.into(), seq: 1, at: START_MS, ack: 0, to, event, args };
    let connection = league.send_once(GATEWAY, ClientMessage::Call(call));
    let result = |league: &Simulation<Ladders>| {
        league.received(connection).iter().find_map(|message| match message {
            NodeMessage::Reply(reply) if let Outcome::Ok(_, result) = &reply.outcome => result.to_value().ok(),
            _ => None,
        })
    };
    league.run_until("a result", |league| result(league).is_some())?;
    Ok(result(league).unwrap())
}

#[test]
fn a_retry_of_a_query_gets_a_newer_answer_and_that_of_an_event_which_only_reads_gets_the_first() -> Verdict {
    let mut league = league()?;
    let (query, read) = (LadderEvent::Look(1, vec![Rank(1)]), LadderEvent::Play(1, vec![Rank(1)]));
    assert_eq!([send_as(&mut league, "query", &query)?, send_as(&mut league, "read", &read)?], [[1], [1]]);
    league.call(LadderEvent::Play(1, vec![Score(2, 20)]))?;
    assert_eq!([send_as(&mut league, "query", &query)?, send_as(&mut league, "read", &read)?], [[2], [1]]);
    league.finish()
}

#[test]
fn a_clients_queries_and_events_keep_their_order_without_waiting_for_each_others_replies() -> Verdict {
    let mut league = league()?;
    let client = league.add_client(Some(GATEWAY));
    let pair = |player| [LadderEvent::Play(1, vec![Score(player, 20)]), LadderEvent::Look(1, vec![Rank(1)])];
    let sent: Vec<_> = (2..22).flat_map(pair).map(|event| league.submit(client, event)).collect();
    // One after another, they would take 20 round trips of at least 4 ms.
    league.run_for(ms(40))?;
    for (rank, pair) in (2..).zip(sent.chunks(2)) {
        let Some(Outcome::Ok(_, result)) = league.outcome(pair[1]) else { panic!("rank {rank} has not come") };
        assert_eq!(result.to_value(), Ok([rank]));
    }
    league.finish()
}
