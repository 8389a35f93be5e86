//! Where a gateway sends the clients of a shard that it does not hear.

use std::collections::BTreeSet;

use loom_protocol::{Call, ClientMessage, Encoding, NodeMessage};
use loom_sim::{Shape, Violation, node_name};

use crate::stage::*;

const NODES: usize = 9;

/// Returns the stage, the followers of room 0, and a node that has no replica of it but knows the way.
fn stage_with_outsider() -> Result<(Stage, Vec<usize>, usize), Violation> {
    let mut stage = stage_in(&Shape::of(NODES))?;
    let shard = stage.shard_of(walk(0, 0))?;
    let mut followers = stage.cluster.voters(shard);
    let outsider = (0..NODES).find(|node| !followers.contains(node)).unwrap();
    followers.retain(|&node| node != FIRST);
    let client = stage.add_client(Some(outsider));
    let event = stage.submit(client, walk(0, 0));
    assert!(committed(&stage.reply(event)?));
    Ok((stage, followers, outsider))
}

/// The nodes that the refusals of some calls at `gateway` name.
fn advice_at(stage: &mut Stage, gateway: usize) -> Result<BTreeSet<usize>, Violation> {
    let (mut named, event) = (BTreeSet::new(), look(0));
    let mut connections = Vec::new();
    for client in 0..20 {
        let (to, args, at) = (room_path(0), event.args(Encoding::Binary), stage.cluster.unix_ms());
        let call = Call { client: format!("c{client}").into(), seq: 1, at, ack: 0, to, event: "look".into(), args };
        connections.push(stage.send_once(gateway, ClientMessage::Call(call)));
        stage.run_for(ms(100))?;
    }
    stage.run_for(ms(1500))?;
    for connection in connections {
        let [NodeMessage::Reply(reply)] = stage.received(connection) else { panic!("a call has one reply") };
        let via = reply.via.as_ref().expect("each refusal names a node");
        named.extend((0..NODES).filter(|&node| *via == format!("{}:7700", node_name(node))));
    }
    Ok(named)
}

#[test]
fn a_gateway_that_most_replicas_answer_names_none_that_is_silent() -> Verdict {
    let (mut stage, followers, outsider) = stage_with_outsider()?;
    stage.cluster.set_paused(FIRST, true);
    stage.cluster.set_paused(followers[0], true);
    stage.cluster.hold_if_any(|packet| packet.has_raft(|message| message.asks_for_vote()));
    assert_eq!(advice_at(&mut stage, outsider)?, BTreeSet::from_iter(followers[1..].iter().copied()));
    Ok(())
}

#[test]
fn a_gateway_that_is_cut_off_names_none_that_is_cut_off_with_it() -> Verdict {
    let (mut stage, followers, outsider) = stage_with_outsider()?;
    let minority = [outsider, followers[0]];
    for (near, far) in minority.into_iter().flat_map(|near| (0..NODES).map(move |far| (near, far))) {
        stage.cluster.set_cut(near, far, !minority.contains(&far));
        stage.cluster.set_cut(far, near, !minority.contains(&far));
    }
    assert_eq!(advice_at(&mut stage, outsider)?, BTreeSet::from_iter(followers[1..].iter().copied()));
    Ok(())
}
