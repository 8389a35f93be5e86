//! A salvage that gives up a move. Such a run has lost events, so the checks of `finish` don't apply.

use loom_protocol::Outcome;
use loom_sim::{Harm, Shape, Violation};
use loom_units::ShardId;
use serde_json::json;

use crate::stage::*;

/// Moves room 0 from its node to that of room 1, and then salvages the shard of `room` to before that. Returns the two shards.
fn move_and_forget(room: u32) -> Result<(Stage, [ShardId; 2]), Violation> {
    let mut shape = Shape::of(12);
    shape.tuning.is_balancing_off = true;
    // The audit of checkpoints holds them against the whole history, so none may cover what is to be given up.
    shape.tuning.replicas = Default::default();
    shape.tuning.resident_bytes = 1 << 30;
    let mut stage = stage_in(&shape)?;
    // The two shards then have no node in common.
    stage.place(&room_path(0), 5)?;
    let source = stage.shard_of(look(0))?;
    let holders = stage.cluster.voters(source);
    let mut target = None;
    for node in (0..12).filter(|node| !holders.contains(node)) {
        stage.place(&room_path(1), node)?;
        let shard = stage.shard_of(look(1))?;
        let shared = stage.cluster.voters(shard).iter().filter(|node| holders.contains(node)).count();
        if shared <= 1 {
            target = Some((node, shard));
            break;
        }
    }
    let (node, target) = target.expect("some shard is far enough away");
    let shards = [source, target];
    let voters = stage.cluster.voters(shards[room as usize]);
    stage.run_for(ms(500))?;
    let (lost, away) = voters.split_at(3);
    away.iter().for_each(|&node| stage.cluster.kill(node));
    stage.place(&room_path(0), node)?;
    assert!(committed(&stage.call(walk(0, 0))?));
    stage.run_for(ms(500))?;

    lost.iter().for_each(|&node| stage.cluster.kill(node));
    lost.iter().for_each(|&node| stage.cluster.harm(node, Harm::Wipe));
    voters.iter().for_each(|&node| stage.cluster.start(node));
    stage.run_for(ms(3000))?;
    let status = stage.insist("status", json!({}), |answer| answer.status == 200)?;
    // It does nothing to a shard that does not need it.
    for shard in status["shards"].as_array().unwrap() {
        stage.insist("salvage", json!({"shard": shard["id"]}), |answer| answer.status == 200)?;
    }
    Ok((stage, shards))
}

/// What a look at room 0 gives at each node.
fn looks(stage: &mut Stage) -> Result<Vec<Outcome>, Violation> {
    let look_at = |node| {
        let client = stage.add_client(Some(node));
        let handle = stage.submit(client, look(0));
        stage.reply(handle)
    };
    (0..12).map(look_at).collect()
}

#[test]
fn a_source_that_forgets_a_move_does_not_own_the_subtree_again() -> Verdict {
    let (mut stage, [source, target]) = move_and_forget(0)?;
    for outcome in looks(&mut stage)? {
        assert!(committed(&outcome) && stamp(&outcome).shard == target.0, "{outcome:?}");
    }
    let home = stage.cluster.leader(source).unwrap();
    stage.place(&room_path(0), home)?;
    assert!(looks(&mut stage)?.iter().all(committed));
    assert_eq!(stage.cluster.wrong_account(), None);
    Ok(())
}

#[test]
fn a_target_that_forgets_a_move_owns_the_subtree_all_the_same() -> Verdict {
    let (mut stage, [_, target]) = move_and_forget(1)?;
    for outcome in looks(&mut stage)? {
        let is_missing = matches!(&outcome, Outcome::Rejected(_, why) if why.code == "no_such_context");
        assert!(is_missing && stamp(&outcome).shard == target.0, "{outcome:?}");
    }
    assert!(committed(&stage.call(walk(1, 1))?));
    Ok(())
}

/// Every disk of the shard that has `context` is wiped, and each shard that has lost too many is salvaged.
fn lose_every_disk_of(context: &str) -> Result<Stage, Violation> {
    let mut shape = Shape::of(12);
    shape.tuning.is_balancing_off = true;
    shape.tuning.replicas = Default::default();
    shape.tuning.resident_bytes = 1 << 30;
    let mut stage = stage_in(&shape)?;
    stage.run_for(ms(500))?;
    let place = stage.insist("where", json!({"context": context}), |answer| answer.status == 200)?;
    let voters = stage.cluster.voters(ShardId(u64::from_str_radix(place["shard"].as_str().unwrap(), 16).unwrap()));
    voters.iter().for_each(|&node| stage.cluster.kill(node));
    voters.iter().for_each(|&node| stage.cluster.harm(node, Harm::Wipe));
    voters.iter().for_each(|&node| stage.cluster.start(node));
    stage.run_for(ms(3000))?;
    let status = stage.insist("status", json!({}), |answer| answer.status == 200)?;
    for shard in status["shards"].as_array().unwrap() {
        stage.insist("salvage", json!({"shard": shard["id"]}), |answer| answer.status == 200)?;
    }
    stage.insist("status", json!({}), |answer| answer.body["tolerates"] == 2)?;
    Ok(stage)
}

#[test]
fn a_shard_that_has_lost_every_disk_goes_on_empty_and_holds_up_no_other() -> Verdict {
    let mut stage = lose_every_disk_of(room_path(0).as_str())?;
    for outcome in looks(&mut stage)? {
        assert!(matches!(&outcome, Outcome::Rejected(_, why) if why.code == "no_such_context"), "{outcome:?}");
    }
    assert!(committed(&stage.call(walk(1, 1))?));
    Ok(())
}

#[test]
fn a_root_shard_that_goes_on_empty_takes_nothing_from_the_others() -> Verdict {
    let mut stage = lose_every_disk_of("/")?;
    assert!(looks(&mut stage)?.iter().all(committed));
    assert!(committed(&stage.call(walk(1, 1))?));
    Ok(())
}
