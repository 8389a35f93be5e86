//! Rooms that very many watch.

use loom_lane::{ConnectionId, Start};
use loom_protocol::{ClientMessage, NodeMessage};
use loom_sim::Shape;
use serde_json::Value;

use crate::stage::*;

fn mirror_of_room() -> ClientMessage {
    ClientMessage::Mirror { id: 8, context: room_path(0).to_string(), from: None, identity: None }
}

/// How many outputs a subscriber has had. They must be consecutive.
fn outputs(stage: &Stage, connection: ConnectionId) -> usize {
    let number = |message: &NodeMessage| if let NodeMessage::Output(output) = message { Some(output.n) } else { None };
    let numbers = Vec::from_iter(stage.received(connection).iter().filter_map(number));
    assert!(numbers.windows(2).all(|pair| pair[0] + 1 == pair[1]), "{numbers:?}");
    numbers.len()
}

fn copy(stage: &Stage, connection: ConnectionId) -> Value {
    let mut copy = Value::Null;
    for message in stage.received(connection) {
        if let NodeMessage::Update(update) = message {
            update.changes.iter().for_each(|change| change.apply(&mut copy).unwrap());
        }
    }
    copy
}

fn trade_to_and_fro(stage: &mut Stage, times: usize) -> Verdict {
    for (seller, buyer) in [(0, 6), (6, 0)].into_iter().cycle().take(times) {
        assert!(committed(&stage.call(trade(seller, buyer, 0))?));
        stage.run_for(ms(30))?;
    }
    Ok(())
}

/// The longest times in ms for which a subscriber and a mirror lack a trade, once their node has been cut off from its relay
/// for 5 s. Both nodes reach all others, the room's among them.
fn lags_behind_a_cut_relay() -> Result<(u64, u64), loom_sim::Violation> {
    const NODES: usize = 12;
    let mut stage = stage_in(&Shape::of(NODES))?;
    let watchers = Vec::from_iter((0..NODES).map(|node| stage.subscribe(node, &room_path(0), Start::default())));
    watchers.iter().for_each(|&connection| stage.cluster.send(connection, mirror_of_room()));
    stage.run_for(ms(1500))?;
    let has_outputs =
        |message: loom_lane::PeerMessage| matches!(message.multicast(), Some(loom_engine::Multicast::Outputs(..)));
    stage
        .cluster
        .record(move |packet| ![FIRST, packet.to].contains(&packet.from) && packet.messages().any(has_outputs));
    trade_to_and_fro(&mut stage, 2)?;
    let hop = stage.cluster.take_recorded().remove(0);
    stage.cluster.set_cut(hop.from, hop.to, true);
    stage.cluster.set_cut(hop.to, hop.from, true);
    let (near, far, mut lags) = (watchers[FIRST], watchers[hop.to], (0, 0));
    for (count, (seller, buyer)) in [(0, 6), (6, 0)].into_iter().cycle().take(12).enumerate() {
        assert!(committed(&stage.call(trade(seller, buyer, 0))?));
        for waited in (100..=1700).step_by(100) {
            stage.run_for(ms(100))?;
            if count >= 3 && outputs(&stage, far) < outputs(&stage, near) {
                lags.0 = lags.0.max(waited);
            }
            if count >= 3 && copy(&stage, far) != copy(&stage, near) {
                lags.1 = lags.1.max(waited);
            }
        }
    }
    assert_eq!(outputs(&stage, far), 14);
    Ok(lags)
}

#[test]
fn a_mirror_that_its_relay_cannot_reach_is_fed_directly() {
    let (_, lag) = lags_behind_a_cut_relay().unwrap();
    assert!(lag < 250, "a change took {lag} ms");
}

#[test]
fn a_subscriber_that_its_relay_cannot_reach_is_fed_directly() {
    let (lag, _) = lags_behind_a_cut_relay().unwrap();
    assert!(lag < 250, "an output took {lag} ms");
}

#[test]
fn a_feed_reaches_each_node_once_through_relays_and_outlasts_them() -> Verdict {
    const NODES: usize = 20;
    let mut stage = stage_in(&Shape { lanes: vec![2; NODES], ..Shape::of(NODES) })?;
    let mut watchers = Vec::new();
    for node in (0..4 * NODES).map(|count| count % NODES) {
        let connection = stage.subscribe(node, &room_path(0), Start::default());
        stage.cluster.send(connection, mirror_of_room());
        watchers.push((node, connection));
    }
    stage.run_for(ms(1500))?;

    let has_outputs =
        |message: loom_lane::PeerMessage| matches!(message.multicast(), Some(loom_engine::Multicast::Outputs(..)));
    stage.cluster.record(move |packet| packet.from != packet.to && packet.messages().any(has_outputs));
    trade_to_and_fro(&mut stage, 10)?;
    let packets = stage.cluster.take_recorded();
    assert!(packets.iter().filter(|packet| packet.from == FIRST).count() <= 10 * 8);
    for node in (0..NODES).filter(|&node| node != FIRST) {
        assert_eq!(packets.iter().filter(|packet| packet.to == node).count(), 10);
    }
    assert!(watchers.iter().all(|&(_, connection)| outputs(&stage, connection) == 10));

    let relay = packets.iter().find(|packet| packet.from != FIRST).unwrap().from;
    stage.cluster.kill(relay);
    trade_to_and_fro(&mut stage, 5)?;
    stage.run_for(ms(3000))?;
    let newcomer = stage.send_once(FIRST, mirror_of_room());
    stage.run_for(ms(200))?;
    assert!(copy(&stage, newcomer).is_object());
    for (_, connection) in watchers.into_iter().filter(|&(node, _)| node != relay) {
        assert_eq!(outputs(&stage, connection), 15);
        assert_eq!(copy(&stage, connection), copy(&stage, newcomer));
    }
    stage.finish()
}
