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

#[test]
fn a_crowd_of_mirrors_stays_in_step_though_its_last_one_leaves() -> Verdict {
    let mut stage = stage()?;
    let mut crowd = Vec::from_iter((0..400).map(|_| stage.send_once(GATEWAY, mirror_of_room())));
    stage.run_for(ms(500))?;
    for _ in 0..20 {
        trade_to_and_fro(&mut stage, 2)?;
        stage.cluster.send(crowd.pop().unwrap(), ClientMessage::Unmirror(8));
    }
    stage.run_for(ms(200))?;
    let copies = Vec::from_iter(crowd.iter().map(|&mirror| copy(&stage, mirror)));
    let fresh = stage.send_once(FIRST, mirror_of_room());
    stage.run_for(ms(500))?;
    assert!(copies.iter().all(|it| it.is_object() && *it == copy(&stage, fresh)));
    stage.finish()
}

/// Subscribers that go where they are told, each with its node.
struct Followers(Vec<(usize, ConnectionId)>);

impl Followers {
    fn join(stage: &mut Stage, node: usize) -> (usize, ConnectionId) {
        let connection = stage.send_once(node, ClientMessage::Guide);
        stage.cluster.send(
            connection,
            ClientMessage::Subscribe { context: room_path(0), from: None, incarnation: None, cluster: None },
        );
        (node, connection)
    }

    /// Plays eight seconds, and returns how often a follower has moved.
    fn follow(&mut self, stage: &mut Stage) -> Result<usize, loom_sim::Violation> {
        let mut moves = 0;
        for _ in 0..80 {
            stage.run_for(ms(100))?;
            for follower in &mut self.0 {
                let via =
                    |message: &NodeMessage| if let NodeMessage::Via { via, .. } = message { via.clone() } else { None };
                let Some(via) = stage.received(follower.1).iter().find_map(via) else { continue };
                let node = (0..7).find(|&node| via == format!("{}:7700", loom_sim::node_name(node))).unwrap();
                stage.cluster.send(follower.1, ClientMessage::Unsubscribe(room_path(0)));
                *follower = Self::join(stage, node);
                moves += 1;
            }
        }
        Ok(moves)
    }

    fn at(&self, node: usize) -> usize {
        self.0.iter().filter(|follower| follower.0 == node).count()
    }
}

#[test]
fn a_few_watchers_are_led_to_their_room_wherever_it_goes() -> Verdict {
    let mut stage = stage()?;
    let unguided = stage.subscribe(GATEWAY, &room_path(0), Start::default());
    let mut followers = Followers((0..21).map(|count| Followers::join(&mut stage, count % 7)).collect());
    assert_eq!((followers.follow(&mut stage)?, followers.at(FIRST)), (18, 21));
    stage.place(&room_path(0), SPARE)?;
    assert_eq!((followers.follow(&mut stage)?, followers.at(SPARE)), (21, 21));
    assert!(matches!(stage.received(unguided), [NodeMessage::Subscribed { .. }]));
    stage.finish()
}

#[test]
fn a_watcher_that_has_stayed_is_advised_again_once_its_silent_room_is_heard() -> Verdict {
    let mut stage = stage()?;
    let (_, watcher) = Followers::join(&mut stage, GATEWAY);
    let via = |message: &NodeMessage| if let NodeMessage::Via { via, .. } = message { via.clone() } else { None };
    let advice = |stage: &Stage| Vec::from_iter(stage.received(watcher).iter().filter_map(via));
    let leader = format!("{}:7700", loom_sim::node_name(FIRST));
    stage.run_for(ms(8000))?;
    assert_eq!(advice(&stage), [&*leader]);
    stage.cluster.set_isolated(GATEWAY, true);
    stage.run_for(ms(2500))?;
    stage.cluster.set_isolated(GATEWAY, false);
    stage.run_for(ms(4000))?;
    assert_eq!(advice(&stage).iter().filter(|&via| *via == leader).count(), 2);
    stage.finish()
}

#[test]
fn a_watcher_is_told_of_another_replica_before_its_cut_off_node_disconnects_it() -> Verdict {
    let mut stage = stage()?;
    let (_, watcher) = Followers::join(&mut stage, FIRST);
    stage.run_for(ms(5000))?;
    stage.cluster.set_isolated(FIRST, true);
    stage.run_for(ms(6000))?;
    let heard = stage.received(watcher);
    assert!(matches!(heard, [NodeMessage::Subscribed { .. }, NodeMessage::Via { via: Some(_), .. }]), "{heard:?}");
    stage.cluster.set_isolated(FIRST, false);
    stage.finish()
}

#[test]
fn a_crowd_spreads_over_a_few_nodes_and_stays_when_its_room_moves() -> Verdict {
    let mut stage = stage()?;
    let mut followers = Followers((0..900).map(|_| Followers::join(&mut stage, FIRST)).collect());
    followers.follow(&mut stage)?;
    assert_eq!(followers.follow(&mut stage)?, 0);
    let counts = Vec::from_iter((0..7).map(|node| followers.at(node)).filter(|&count| count > 0));
    assert!(counts.len() == 4 && counts.iter().all(|&count| count <= 256), "{counts:?}");
    assert_eq!(followers.at(FIRST), 0);
    let empty = (0..7).find(|&node| node != FIRST && followers.at(node) == 0).unwrap();
    stage.place(&room_path(0), empty)?;
    assert_eq!(followers.follow(&mut stage)?, 0);
    stage.finish()
}
