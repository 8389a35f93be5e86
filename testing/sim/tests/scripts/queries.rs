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

/// An event as the first call of a client with this name.
fn first_call(client: &str, event: &LadderEvent) -> ClientMessage {
    let request = Ladders::request(event);
    let (to, event, args) = (request.to, request.event.into(), request.args);
    ClientMessage::Call(Call { client: client.into(), seq: 1, at: START_MS, ack: 0, to, event, args })
}

/// Sends such a call, and returns its result.
fn send_as(league: &mut Simulation<Ladders>, client: &str, event: &LadderEvent) -> Result<Vec<i64>, Violation> {
    let connection = league.send_once(GATEWAY, first_call(client, event));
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
fn a_retry_of_a_query_sees_its_own_clients_later_event() -> Verdict {
    let mut league = league()?;
    let query = LadderEvent::Look(1, vec![Rank(1)]);
    assert_eq!(send_as(&mut league, "phone", &query)?, [1]);
    let ClientMessage::Call(write) = first_call("phone", &LadderEvent::Play(1, vec![Score(2, 20)])) else { panic!() };
    let connection = league.send_once(GATEWAY, ClientMessage::Call(Call { seq: 2, ..write }));
    assert!(matches!(crate::rolling::reply_on(&mut league, connection)?, Outcome::Ok(..)));
    assert_eq!(send_as(&mut league, "phone", &query)?, [2]);
    Ok(())
}

#[test]
fn queries_do_not_wait_for_the_replies_to_their_clients_earlier_calls() -> Verdict {
    let mut league = league()?;
    let client = league.add_client(Some(GATEWAY));
    league.submit(client, LadderEvent::Play(1, vec![Score(2, 20)]));
    let sent: Vec<_> = (0..39).map(|_| league.submit(client, LadderEvent::Look(1, vec![Rank(1)]))).collect();
    // One after another, they would take 40 round trips of at least 2 ms.
    league.run_for(ms(40))?;
    for query in sent {
        assert!(matches!(league.outcome(query), Some(Outcome::Ok(_, result)) if result.to_value() == Ok([2])));
    }
    league.finish()
}

#[test]
fn a_query_whose_answer_is_lost_with_its_leader_does_not_see_its_clients_next_event() -> Verdict {
    let mut league = league()?;
    let client = league.add_client(Some(GATEWAY));
    let warming = league.submit(client, LadderEvent::Play(1, vec![Rank(1)]));
    league.reply(warming)?;
    league.cluster.hold(|packet| packet.from == 1 && packet.to == GATEWAY);
    let query = league.submit(client, LadderEvent::Look(1, vec![Rank(1)]));
    league.submit(client, LadderEvent::Play(1, vec![Score(2, 20)]));
    league.run_for(ms(20))?;
    league.destroy(1);
    league.reply(query)?;
    assert!(matches!(league.outcome(query), Some(Outcome::Ok(_, result)) if result.to_value() == Ok([1])));
    league.finish()
}

#[test]
fn a_clients_queries_and_events_keep_their_order() -> Verdict {
    play_and_look_in_turns(1000)
}

/// One after another, they take 20 round trips of at least 4 ms.
#[test]
#[should_panic(expected = "has not come")]
fn a_clients_queries_and_events_keep_their_order_without_waiting_for_each_others_replies() {
    play_and_look_in_turns(40).unwrap();
}

fn play_and_look_in_turns(within_ms: u64) -> Verdict {
    let mut league = league()?;
    let client = league.add_client(Some(GATEWAY));
    let pair = |player| [LadderEvent::Play(1, vec![Score(player, 20)]), LadderEvent::Look(1, vec![Rank(1)])];
    let sent: Vec<_> = (2..22).flat_map(pair).map(|event| league.submit(client, event)).collect();
    league.run_for(ms(within_ms))?;
    for (rank, pair) in (2..).zip(sent.chunks(2)) {
        let Some(Outcome::Ok(_, result)) = league.outcome(pair[1]) else { panic!("rank {rank} has not come") };
        assert_eq!(result.to_value(), Ok([rank]));
    }
    league.finish()
}

/// The query reads a score that is lost with its leader and its gateway, and that nobody sends again.
fn ask_behind_a_write_that_is_lost() -> Verdict {
    let mut league = league()?;
    league.cluster.hold(|packet| packet.from == 1 && is_append(packet));
    league.send_once(1, first_call("writer", &LadderEvent::Play(1, vec![Score(2, 20)])));
    league.run_for(ms(10))?;
    league.send(LadderEvent::Look(1, vec![Rank(1)]));
    league.run_for(ms(10))?;
    league.destroy(1);
    league.cluster.stop_holding();
    league.run_for(ms(3000))?;
    league.finish()
}

#[test]
fn a_query_shows_nothing_that_has_not_committed() -> Verdict {
    ask_behind_a_write_that_is_lost()
}

#[cfg(feature = "planted")]
#[test]
fn a_planted_query_that_waits_for_no_commit_is_caught() {
    loom_engine::planted::plant(Some(loom_engine::planted::Bug::HastyQuery));
    assert_eq!(ask_behind_a_write_that_is_lost().unwrap_err().check, "replay");
}
