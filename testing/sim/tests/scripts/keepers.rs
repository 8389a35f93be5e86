//! Bans and rules are kept in the root shard's log, so a member that has lost them with its disk does not count.

use loom_sim::{Harm, Shape, Violation, node_name};
use serde_json::{Value, json};

use crate::found::is_gossip;
use crate::stage::*;

fn answer_of(stage: &mut Stage, node: usize, arguments: Value) -> Result<(u16, String), Violation> {
    let request = stage.ask(node, "bans", arguments);
    stage.run_until("an answer", |stage| stage.answer(request).is_some())?;
    Ok(stage.answer(request).map(|answer| (answer.status, answer.body.to_string())).unwrap())
}

fn ban(stage: &mut Stage, node: usize, subject: &str) -> Result<u16, Violation> {
    Ok(answer_of(stage, node, json!({"subject": subject}))?.0)
}

/// `None` if the node gives no list.
fn lists_eve(stage: &mut Stage, node: usize) -> Result<Option<bool>, Violation> {
    let (status, body) = answer_of(stage, node, json!({}))?;
    Ok((status == 200).then(|| body.contains("eve")))
}

/// Nodes 0 and 1 have answered a ban while node 2 was down. Node 0's image is from just before.
fn banned_by_two_of_three() -> Result<Stage, Violation> {
    let mut stage = Stage::found(&Shape { tolerate: 1, ..Shape::of(3) }, 1)?;
    stage.run_for(ms(3000))?;
    stage.cluster.kill(2);
    stage.run_for(ms(3000))?;
    stage.cluster.back_up(0);
    assert_eq!(ban(&mut stage, 0, "eve")?, 200);
    Ok(stage)
}

#[test]
fn a_keeper_that_has_lost_a_ban_with_its_disk_does_not_count() -> Verdict {
    for (harm, reboots) in [(Harm::Wipe, false), (Harm::Rewind, false), (Harm::Rewind, true)] {
        let mut stage = banned_by_two_of_three()?;
        stage.cluster.kill(1);
        if reboots {
            stage.cluster.power_off(0);
        }
        stage.cluster.harm(0, harm);
        [0, 2].into_iter().for_each(|node| stage.cluster.start(node));
        stage.run_for(ms(2000))?;
        assert_eq!(lists_eve(&mut stage, 2)?, None, "{harm:?}");
        stage.cluster.start(1);
        stage.run_for(ms(3000))?;
        assert_eq!(lists_eve(&mut stage, 2)?, Some(true), "{harm:?}");
    }
    Ok(())
}

#[test]
fn a_keeper_that_has_only_restarted_counts() -> Verdict {
    let mut stage = banned_by_two_of_three()?;
    (0..2).for_each(|node| stage.cluster.kill(node));
    [0, 2].into_iter().for_each(|node| stage.cluster.start(node));
    stage.run_for(ms(1000))?;
    assert_eq!(lists_eve(&mut stage, 2)?, Some(true));
    Ok(())
}

#[test]
fn a_former_keeper_and_a_restarted_one_are_no_majority() -> Verdict {
    let mut stage = Stage::found(&Shape { tolerate: 1, ..Shape::of(4) }, 1)?;
    stage.run_for(ms(3000))?;
    let status = stage.insist("status", json!({}), |answer| answer.body["tolerates"] == 1)?;
    let root = status["shards"].as_array().unwrap().iter().find(|shard| shard["id"] == status["root_shard"]).unwrap();
    let leader = (0..4).find(|&node| root["leader"] == node_name(node)).unwrap();
    let has_replica = |node| root["copies"].as_array().unwrap().contains(&node_name(node).into());
    let followers = Vec::from_iter((0..4).filter(|&node| node != leader && has_replica(node)));
    let (former, member) = (followers[0], followers[1]);
    stage.cluster.set_isolated(former, true);
    stage.run_for(ms(30_000))?;
    stage.cluster.kill(member);
    assert_eq!(ban(&mut stage, leader, "eve")?, 200);
    (0..4).filter(|node| !followers.contains(node)).for_each(|node| stage.cluster.kill(node));
    stage.cluster.set_isolated(former, false);
    stage.cluster.start(member);
    stage.run_for(ms(2000))?;
    for node in followers {
        assert_eq!((lists_eve(&mut stage, node)?, ban(&mut stage, node, "mallory")?), (None, 503));
    }
    Ok(())
}

/// A replica rejoins by the shard's own messages, whether or not gossip brings its node the bans.
#[test]
fn a_wiped_keeper_counts_only_once_it_has_the_bans_though_gossip_is_lost() {
    let mut stage = banned_by_two_of_three().unwrap();
    stage.cluster.hold(|packet| packet.from == 1 && packet.to != 1 && is_gossip(packet) && !packet.has_raft(|_| true));
    stage.cluster.harm(0, Harm::Wipe);
    [0, 2].into_iter().for_each(|node| stage.cluster.start(node));
    stage.run_until("the rejoin", |stage| stage.cluster.has_caught_up(0)).unwrap();
    stage.cluster.kill(1);
    assert_eq!(lists_eve(&mut stage, 2).unwrap(), Some(true));
}
