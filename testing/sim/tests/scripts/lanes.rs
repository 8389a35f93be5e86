//! How often a lane seals, and connections that are handed from one lane to another.

use loom_lane::Start;
use loom_protocol::NodeMessage;
use loom_sim::Shape;

use crate::stage::*;

/// The most appends with entries that the first room's node has lately sent to any one follower.
fn batches_sent(stage: &mut Stage) -> usize {
    let packets = stage.cluster.take_recorded();
    (0..stage.cluster.size()).map(|to| packets.iter().filter(|packet| packet.to == to).count()).max().unwrap()
}

#[test]
fn a_stream_of_calls_is_sealed_once_a_period() -> Verdict {
    let mut stage = stage()?;
    let clients: Vec<_> = (0..20).map(|_| stage.add_client(Some(FIRST))).collect();
    stage.cluster.record(|packet| {
        packet.from == FIRST && packet.has_raft(|message| message.append().is_some_and(|it| it.last_index().is_some()))
    });
    for call in 0..2000 {
        stage.submit(clients[call % clients.len()], look(0));
        stage.run_for(ms(1) / 10)?;
    }
    let batches = batches_sent(&mut stage);
    assert!((20..=105).contains(&batches), "{batches} batches in 200 ms");
    stage.finish()
}

#[test]
fn a_subscription_outlasts_any_number_of_handovers() -> Verdict {
    let mut stage = stage_in(&Shape { lanes: vec![3; 7], ..Shape::of(7) })?;
    let subscriber = stage.subscribe(GATEWAY, &room_path(0), Start::default());
    stage.run_until("the subscription", |stage| !stage.received(subscriber).is_empty())?;
    let client = stage.add_client(Some(SPARE));
    let mut trades = Vec::new();
    for round in 0..600 {
        trades.push(stage.submit(client, if round % 2 == 0 { trade(0, 6, 0) } else { trade(6, 0, 0) }));
        stage.run_for(ms(1))?;
    }
    stage.run_for(ms(1000))?;

    let [NodeMessage::Subscribed { next, .. }, outputs @ ..] = stage.received(subscriber) else { panic!("refused") };
    for (n, output) in (*next..).zip(outputs) {
        assert!(matches!(output, NodeMessage::Output(output) if output.n == n), "{output:?} in place of output {n}");
    }
    assert_eq!(outputs.len(), trades.iter().filter(|&&trade| committed(stage.outcome(trade).unwrap())).count());
    assert!(stage.cluster.handovers > 10, "only {} handovers", stage.cluster.handovers);
    stage.finish()
}
