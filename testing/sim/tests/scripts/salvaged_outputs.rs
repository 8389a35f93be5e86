//! A salvage that gives up outputs. Such a run has lost events, so the checks of `finish` don't apply.

use emberfall_check::Event;
use loom_cluster::Record;
use loom_lane::Start;
use loom_protocol::{ErrorCode, NodeMessage};
use loom_sim::{Harm, Shape, Violation};
use serde_json::json;

use crate::stage::*;

/// Subscribes to room 0. Returns the messages of the first second.
fn subscribe(stage: &mut Stage, node: usize, start: Start) -> Result<Vec<NodeMessage>, Violation> {
    let connection = stage.subscribe(node, &room_path(0), start);
    stage.run_until("an answer", |stage| !stage.received(connection).is_empty())?;
    stage.run_for(ms(1000))?;
    Ok(stage.received(connection).to_vec())
}

/// Where a client resumes that has had all of room 0's outputs so far.
fn place_now(stage: &mut Stage, node: usize) -> Result<Start, Violation> {
    match subscribe(stage, node, Start { cluster: Some(0), ..Start::default() })?[..] {
        [NodeMessage::Subscribed { next, incarnation, cluster, .. }] => {
            Ok(Start { from: Some(next), incarnation: Some(incarnation), cluster })
        }
        ref other => panic!("{other:?}"),
    }
}

fn emit(stage: &mut Stage, count: usize) -> Verdict {
    for _ in 0..count {
        let say = Event::Say { room: room(0), player: name(0), text: "hello".into() };
        assert!(committed(&stage.call(say)?));
    }
    Ok(())
}

/// Gives up three outputs of room 0, whose numbers five new ones then pass. Returns the places before and after the salvage.
fn forget_outputs() -> Result<(Stage, [Start; 2]), Violation> {
    let mut shape = Shape::of(7);
    shape.tuning.is_balancing_off = true;
    // The audit of checkpoints holds them against the whole history, so none may cover what is to be given up.
    shape.tuning.replicas = Default::default();
    shape.tuning.resident_bytes = 1 << 30;
    let mut stage = stage_in(&shape)?;
    let shard = stage.shard_of(look(0))?;
    let (leader, mut voters) = (stage.cluster.leader(shard).unwrap(), stage.cluster.voters(shard));
    voters.sort_by_key(|&node| node != leader);
    let (lost, away) = voters.split_at(3);
    stage.run_for(ms(500))?;
    away.iter().for_each(|&node| stage.cluster.kill(node));
    emit(&mut stage, 3)?;
    let before = place_now(&mut stage, leader)?;

    lost.iter().for_each(|&node| stage.cluster.kill(node));
    lost.iter().for_each(|&node| stage.cluster.harm(node, Harm::Wipe));
    voters.iter().for_each(|&node| stage.cluster.start(node));
    stage.run_for(ms(3000))?;
    let status = stage.insist("status", json!({}), |answer| answer.status == 200)?;
    for shard in status["shards"].as_array().unwrap() {
        stage.insist("salvage", json!({"shard": shard["id"]}), |answer| answer.status == 200)?;
    }
    assert!(committed(&stage.call(look(0))?));
    let after = place_now(&mut stage, away[0])?;
    assert!(after.from < before.from, "no output was given up");
    emit(&mut stage, 5)?;
    Ok((stage, [before, after]))
}

fn has_ended(heard: &[NodeMessage]) -> bool {
    matches!(heard, [NodeMessage::Subscribed { .. }, NodeMessage::Ended { error, .. }] if error.code == ErrorCode::NoSuchContext)
}

#[test]
fn a_subscription_from_before_a_salvage_ends_and_one_from_after_it_resumes() -> Verdict {
    let (mut stage, [before, after]) = forget_outputs()?;
    for node in 0..7 {
        let heard = subscribe(&mut stage, node, before)?;
        assert!(has_ended(&heard), "{heard:?}");
        let heard = subscribe(&mut stage, node, after)?;
        assert!(matches!(heard.last(), Some(NodeMessage::Output(_))), "{heard:?}");
    }
    Ok(())
}

#[test]
fn a_subscription_from_before_a_salvage_ends_though_its_context_has_moved_on() -> Verdict {
    let (mut stage, [before, after]) = forget_outputs()?;
    for node in 0..7 {
        stage.place(&room_path(0), node)?;
        assert!(has_ended(&subscribe(&mut stage, node, before)?), "outputs are skipped");
        let heard = subscribe(&mut stage, node, after)?;
        assert!(matches!(heard.last(), Some(NodeMessage::Output(_))), "{heard:?}");
    }
    Ok(())
}

/// Gives a shard's only node a disk that lacks something, and has that node salvage the shard.
fn salvage_alone(stage: &mut Stage, node: usize, harm: Harm) -> Verdict {
    stage.cluster.harm(node, harm);
    stage.cluster.start(node);
    stage.run_for(ms(3000))?;
    let status = stage.insist("status", json!({}), |answer| answer.status == 200)?;
    for shard in status["shards"].as_array().unwrap() {
        stage.ask(node, "salvage", json!({"shard": shard["id"]}));
    }
    stage.run_for(ms(3000))
}

#[test]
fn a_subscription_ends_though_its_shard_is_salvaged_by_a_node_that_is_behind_on_news_and_time() -> Verdict {
    salvage_behind_on_news_and_time(false)
}

#[test]
fn it_ends_too_if_that_shard_had_been_salvaged_before() -> Verdict {
    salvage_behind_on_news_and_time(true)
}

fn salvage_behind_on_news_and_time(was_salvaged_before: bool) -> Verdict {
    let mut shape = Shape { tolerate: 0, ..Shape::of(7) };
    shape.tuning.is_balancing_off = true;
    shape.tuning.replicas = Default::default();
    shape.tuning.resident_bytes = 1 << 30;
    let mut stage = stage_in(&shape)?;
    stage.run_for(ms(500))?;
    stage.cluster.back_up(FIRST);
    if was_salvaged_before {
        emit(&mut stage, 1)?;
        salvage_alone(&mut stage, FIRST, Harm::Rewind)?;
        stage.cluster.back_up(FIRST);
    }
    let own = stage.shard_of(look(0))?;
    let is_salvaged =
        move |record: &Record| matches!(record, Record::Shard(shard) if shard.id != own && shard.term.era() > 0);
    stage.cluster.hold(move |packet| {
        packet.to == FIRST && packet.messages().any(|it| it.gossip().is_some_and(|all| all.iter().any(is_salvaged)))
    });
    salvage_alone(&mut stage, SPARE, Harm::Wipe)?;
    emit(&mut stage, 3)?;
    let before = place_now(&mut stage, GATEWAY)?;
    assert!(!stage.cluster.held().is_empty(), "the first shard was not salvaged");

    // One clock alone would be outvoted.
    (0..7).for_each(|node| stage.cluster.skew_clock(node, -3_600_000));
    salvage_alone(&mut stage, FIRST, Harm::Rewind)?;
    stage.cluster.stop_holding();
    (0..7).for_each(|node| stage.cluster.skew_clock(node, 0));
    stage.run_for(ms(3000))?;
    let after = place_now(&mut stage, GATEWAY)?;
    assert!(after.from < before.from, "no output was given up");
    emit(&mut stage, 5)?;
    for node in [FIRST, SPARE, SECOND] {
        stage.place(&room_path(0), node)?;
        let heard = subscribe(&mut stage, GATEWAY, before)?;
        assert!(has_ended(&heard), "outputs are skipped: {heard:?}");
        let heard = subscribe(&mut stage, GATEWAY, after)?;
        assert!(matches!(heard.last(), Some(NodeMessage::Output(_))), "{heard:?}");
    }
    Ok(())
}

#[test]
fn it_ends_too_if_that_node_has_forgotten_the_earlier_salvage() -> Verdict {
    salvage_again_in_ignorance(3_600_000, 0)
}

#[test]
fn such_a_shard_serves_though_the_clocks_have_gone_back_to_before_its_earlier_salvage() -> Verdict {
    salvage_again_in_ignorance(0, -3_600_000)
}

#[test]
fn a_salvage_is_refused_while_no_node_of_some_other_shard_answers() -> Verdict {
    let mut stage = stage_in(&Shape { tolerate: 0, ..Shape::of(7) })?;
    let shard = json!({"shard": format!("{:016x}", stage.shard_of(look(0))?.0)});
    stage.cluster.kill(SPARE);
    stage.insist("salvage", shard.clone(), |answer| answer.status == 503)?;
    stage.cluster.start(SPARE);
    stage.insist("salvage", shard, |answer| answer.status == 200).map(drop)
}

/// Salvages the first shard, another, and the first again. The clocks are so far ahead at the last two.
fn salvage_again_in_ignorance(other_skew_ms: i64, last_skew_ms: i64) -> Verdict {
    let mut shape = Shape { tolerate: 0, ..Shape::of(7) };
    shape.tuning.is_balancing_off = true;
    shape.tuning.replicas = Default::default();
    shape.tuning.resident_bytes = 1 << 30;
    let mut stage = stage_in(&shape)?;
    stage.run_for(ms(500))?;
    stage.cluster.back_up(FIRST);
    emit(&mut stage, 1)?;
    salvage_alone(&mut stage, FIRST, Harm::Rewind)?;
    (0..7).for_each(|node| stage.cluster.skew_clock(node, other_skew_ms));
    salvage_alone(&mut stage, SPARE, Harm::Wipe)?;
    emit(&mut stage, 3)?;
    let before = place_now(&mut stage, GATEWAY)?;
    let is_salvaged = |record: &Record| matches!(record, Record::Shard(shard) if shard.term.era() > 0);
    stage.cluster.hold(move |packet| {
        packet.to == FIRST && packet.messages().any(|it| it.gossip().is_some_and(|all| all.iter().any(is_salvaged)))
    });
    (0..7).for_each(|node| stage.cluster.skew_clock(node, last_skew_ms));
    salvage_alone(&mut stage, FIRST, Harm::Rewind)?;
    stage.cluster.stop_holding();
    (0..7).for_each(|node| stage.cluster.skew_clock(node, 0));
    stage.run_for(ms(3000))?;
    let after = place_now(&mut stage, GATEWAY)?;
    assert!(after.from < before.from, "no output was given up");
    emit(&mut stage, 5)?;
    let heard = subscribe(&mut stage, GATEWAY, before)?;
    assert!(has_ended(&heard), "outputs are skipped: {heard:?}");
    Ok(())
}

/// Gives every node the disk of its backup, and salvages all shards.
fn rewind_and_salvage_all(stage: &mut Stage) -> Verdict {
    (0..7).for_each(|node| stage.cluster.kill(node));
    (0..7).for_each(|node| stage.cluster.harm(node, Harm::Rewind));
    (0..7).for_each(|node| stage.cluster.start(node));
    stage.run_for(ms(3000))?;
    let status = stage.insist("status", json!({}), |answer| answer.status == 200)?;
    for shard in status["shards"].as_array().unwrap() {
        stage.insist("salvage", json!({"shard": shard["id"]}), |answer| answer.status == 200)?;
    }
    stage.run_for(ms(3000))
}

/// It is still open: nothing tells the second salvage from a first.
#[test]
#[should_panic(expected = "clients-7: outputs are skipped")]
fn a_subscription_ends_though_all_nodes_have_forgotten_the_earlier_salvage_and_the_clocks_have_gone_back() {
    salvage_again_after_all_have_forgotten(-3_600_000).unwrap();
}

#[test]
fn it_does_end_if_the_clocks_are_right() -> Verdict {
    salvage_again_after_all_have_forgotten(0)
}

fn salvage_again_after_all_have_forgotten(skew_ms: i64) -> Verdict {
    let mut shape = Shape { tolerate: 0, ..Shape::of(7) };
    shape.tuning.is_balancing_off = true;
    shape.tuning.replicas = Default::default();
    shape.tuning.resident_bytes = 1 << 30;
    let mut stage = stage_in(&shape)?;
    stage.run_for(ms(500))?;
    (0..7).for_each(|node| stage.cluster.back_up(node));
    emit(&mut stage, 1)?;
    rewind_and_salvage_all(&mut stage)?;
    emit(&mut stage, 3)?;
    let before = place_now(&mut stage, GATEWAY)?;

    (0..7).for_each(|node| stage.cluster.skew_clock(node, skew_ms));
    rewind_and_salvage_all(&mut stage)?;
    (0..7).for_each(|node| stage.cluster.skew_clock(node, 0));
    stage.run_for(ms(3000))?;
    // Until the cluster's era has passed the subscription's again, that is ended as one from another cluster.
    salvage_alone(&mut stage, SPARE, Harm::Wipe)?;
    let after = place_now(&mut stage, GATEWAY)?;
    assert!(after.from < before.from, "no output was given up");
    emit(&mut stage, 5)?;
    let heard = subscribe(&mut stage, GATEWAY, before)?;
    assert!(has_ended(&heard), "clients-7: outputs are skipped: {heard:?}");
    Ok(())
}

/// Every clock is right, and no packet is lost. A node joins and is salvaged. While it is down, all others get disks from before it joined.
#[test]
fn a_subscription_ends_though_the_cluster_has_forgotten_shards_that_were_salvaged_before() -> Verdict {
    let mut shape = Shape { tolerate: 0, ..Shape::of(7) };
    shape.tuning.is_balancing_off = true;
    shape.tuning.replicas = Default::default();
    shape.tuning.resident_bytes = 1 << 30;
    let mut stage = stage_in(&shape)?;
    stage.run_for(ms(500))?;
    (0..7).for_each(|node| stage.cluster.back_up(node));
    let newcomer = stage.cluster.add_node(8);
    stage.run_for(ms(3000))?;
    let unsalvaged = place_now(&mut stage, GATEWAY)?;
    salvage_alone(&mut stage, newcomer, Harm::Wipe)?;
    emit(&mut stage, 3)?;
    let before = place_now(&mut stage, GATEWAY)?;
    assert!(before.cluster > unsalvaged.cluster, "the newcomer's shards were not salvaged");

    (0..=newcomer).for_each(|node| stage.cluster.kill(node));
    stage.run_for(ms(30_000))?;
    (0..7).for_each(|node| stage.cluster.harm(node, Harm::Rewind));
    (0..7).for_each(|node| stage.cluster.start(node));
    stage.run_for(ms(3000))?;
    let status = stage.insist("status", json!({}), |answer| answer.status == 200)?;
    for shard in status["shards"].as_array().unwrap() {
        stage.insist("salvage", json!({"shard": shard["id"]}), |answer| answer.status == 200)?;
    }
    assert!(committed(&stage.call(look(0))?));
    let after = place_now(&mut stage, GATEWAY)?;
    assert!(after.from < before.from, "no output was given up");
    emit(&mut stage, 5)?;
    stage.cluster.start(newcomer);
    stage.run_for(ms(5000))?;
    let heard = subscribe(&mut stage, GATEWAY, before)?;
    assert!(has_ended(&heard), "outputs are skipped: {heard:?}");
    let heard = subscribe(&mut stage, GATEWAY, after)?;
    assert!(matches!(heard.last(), Some(NodeMessage::Output(_))), "{heard:?}");
    Ok(())
}
