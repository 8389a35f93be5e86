//! Shards that a cluster no longer needs give their contexts away, and end.

use loom_sim::{Harm, Packet, Shape, Violation, node_name};
use loom_units::ShardId;
use serde_json::{Value, json};

use crate::stage::*;

fn status(stage: &mut Stage) -> Result<Value, Violation> {
    stage.insist("status", json!({}), |answer| answer.body["ready"] == true && answer.body["isolated"] == false)
}

fn shards(stage: &mut Stage) -> Result<Vec<String>, Violation> {
    Ok(status(stage)?["shards"].as_array().unwrap().iter().map(|shard| shard["id"].to_string()).collect())
}

/// Has the shard of a room begin to retire.
fn retire_shard_of(stage: &mut Stage, room: u32) -> Result<ShardId, Violation> {
    let shard = stage.shard_of(look(room))?;
    stage.cluster.retire(shard);
    Ok(shard)
}

fn await_end(stage: &mut Stage, shard: ShardId) -> Verdict {
    stage.run_until("the shard's end", |stage| {
        stage.cluster.is_retired(shard) && stage.cluster.holders(shard).is_empty()
    })
}

fn assert_is_served(stage: &mut Stage) -> Verdict {
    for room in 0..3 {
        assert!(committed(&stage.call(look(room))?));
    }
    Ok(())
}

/// The first room and the second are on shards that may retire, wherever the root shard is.
fn stage_apart_from_root(shape: &Shape) -> Result<Stage, Violation> {
    let mut stage = stage_in(shape)?;
    let root = status(&mut stage)?;
    let root = root["shards"].as_array().unwrap().iter().find(|shard| shard["id"] == root["root_shard"]).unwrap();
    for (room, node) in [(0, FIRST), (1, SECOND)] {
        if root["leader"] == node_name(node) {
            stage.place(&room_path(room), SPARE)?;
        }
    }
    Ok(stage)
}

#[test]
fn a_cluster_that_grows_and_shrinks_ends_with_the_shards_that_it_began_with() -> Verdict {
    let mut stage = stage_in(&Shape::of(6))?;
    let first = shards(&mut stage)?;
    for _ in 0..2 {
        let newcomers = Vec::from_iter((0..4).map(|_| stage.cluster.add_node(2)));
        for (context, &node) in ["/", "/region:0", "/region:0/room:0", "/region:0/room:1"].iter().zip(&newcomers) {
            stage.place(&path(context), node)?;
        }
        assert_eq!(shards(&mut stage)?.len(), 14);
        for &node in &newcomers {
            stage.insist("drain", json!({"node": node_name(node)}), |answer| answer.status == 200)?;
            stage.destroy(node);
        }
        for round in 0..300 {
            stage.call(travel(0, round % 2, 1 - round % 2))?;
            stage.run_for(ms(100))?;
        }
        assert_eq!(shards(&mut stage)?, first);
    }
    stage.finish()
}

#[test]
fn the_shard_of_a_node_that_has_failed_waits_two_minutes_for_it() -> Verdict {
    let mut stage = stage_apart_from_root(&Shape::of(7))?;
    let shard = stage.shard_of(look(0))?;
    let home = stage.cluster.leader(shard).unwrap();
    stage.cluster.kill(home);
    stage.run_for(ms(110_000))?;
    assert!(status(&mut stage)?["shards"].as_array().unwrap().iter().all(|shard| shard["retiring"] == false));
    stage.run_for(ms(10_000))?;
    stage.run_until("its end", |stage| stage.cluster.is_retired(shard))?;

    // Its disk still has the room, and its directory the shard.
    stage.cluster.start(home);
    await_end(&mut stage, shard)?;
    stage.place(&room_path(0), home)?;
    assert_eq!(shards(&mut stage)?.len(), 7);
    stage.finish()
}

#[test]
fn the_root_shard_finds_a_new_home_and_that_lanes_own_shard_retires() -> Verdict {
    let mut stage = stage_in(&Shape::of(7))?;
    let before = status(&mut stage)?;
    let root = before["shards"].as_array().unwrap().iter().find(|shard| shard["id"] == before["root_shard"]).unwrap();
    let home = (0..7).find(|&node| root["leader"] == node_name(node)).unwrap();
    stage.insist("drain", json!({"node": node_name(home)}), |answer| answer.status == 200)?;
    stage.destroy(home);
    stage.run_for(ms(170_000))?;
    assert_eq!(shards(&mut stage)?.len(), 6);
    stage.finish()
}

#[test]
fn a_retry_finds_its_record_after_the_shard_that_ran_it_has_retired() -> Verdict {
    let mut stage = stage_apart_from_root(&Shape::of(7))?;
    let client = stage.add_client(Some(GATEWAY));
    let trade = stage.submit(client, trade(0, 6, 0));
    let shard = ShardId(stamp(&stage.reply(trade)?).shard);
    stage.cluster.retire(shard);
    await_end(&mut stage, shard)?;
    stage.repeat(client);
    stage.finish()
}

/// No shard hears where the room has gone, and every lane forgets its routes.
#[test]
fn the_root_shard_leads_on_from_where_a_retired_shard_was_the_only_way() -> Verdict {
    let mut stage = stage_apart_from_root(&Shape::of(7))?;
    let shard = stage.shard_of(look(0))?;
    hold_all!(stage, BetweenShards::Relocated(_));
    stage.place(&room_path(0), 6)?;
    stage.cluster.retire(shard);
    await_end(&mut stage, shard)?;
    stage.run_for(ms(1500))?;
    stage.cluster.stop_holding();
    assert!(stage.cluster.map_entries().iter().all(|route| route.shard != shard));
    (0..7).for_each(|node| stage.cluster.kill(node));
    (0..7).for_each(|node| stage.cluster.start(node));
    assert!(committed(&stage.call(travel(0, 0, 1))?));
    stage.cut_backup()?;
    assert!(stage.read_backup()?);
    stage.finish()?;
    stage.check_backups().map(drop)
}

#[test]
fn a_retirement_outlasts_the_loss_of_either_leader_at_each_step() -> Verdict {
    let steps: [fn(&Packet) -> bool; 5] = [
        |packet| carries!(packet, BetweenShards::Chunk(_)),
        |packet| carries!(packet, BetweenShards::Resolved(_)),
        |packet| carries!(packet, BetweenShards::Bequest(bequest) if !bequest.routes.is_empty()),
        |packet| carries!(packet, BetweenShards::Inherited(_)),
        |packet| carries!(packet, BetweenShards::Bequest(bequest) if bequest.routes.is_empty()),
    ];
    for (step, kills_sender) in steps.into_iter().flat_map(|step| [(step, false), (step, true)]) {
        let mut stage = stage_apart_from_root(&Shape::of(7))?;
        stage.cluster.hold(step);
        let shard = retire_shard_of(&mut stage, 0)?;
        stage.await_held()?;
        let packet = &stage.cluster.held()[0];
        let victim = if kills_sender { packet.from } else { packet.to };
        stage.release_all();
        stage.run_for(ms(1))?;
        stage.cluster.power_off(victim);
        await_end(&mut stage, shard)?;
        assert_is_served(&mut stage)?;
        stage.finish()?;
    }
    Ok(())
}

#[test]
fn a_decision_ends_although_the_participant_has_retired_before_its_word_came() -> Verdict {
    let mut stage = stage_apart_from_root(&Shape::of(7))?;
    let shard = stage.shard_of(look(1))?;
    let node = stage.cluster.leader(shard).unwrap();
    stage.cluster.hold(move |packet| packet.from == node && carries!(packet, BetweenShards::Resolved(_)));
    assert!(committed(&stage.call(travel(0, 0, 1))?));
    stage.await_held()?;
    let attempt = stage.cluster.stop_holding()[0].messages().find_map(|message| match message.between_shards()? {
        loom_engine::BetweenShards::Resolved(attempt) => Some(*attempt),
        _ => None,
    });
    stage.cluster.hold(move |it| it.from == node && carries!(it, BetweenShards::Resolved(it) if Some(*it) == attempt));
    stage.place(&room_path(1), 6)?;
    stage.cluster.retire(shard);
    await_end(&mut stage, shard)?;
    stage.cluster.stop_holding();
    stage.finish()
}

#[test]
fn an_intent_is_dropped_whose_coordinator_has_retired_before_its_call_came() -> Verdict {
    let mut stage = stage_apart_from_root(&Shape::of(7))?;
    let shard = stage.shard_of(look(1))?;
    stage.cluster.record(|packet| carries!(packet, BetweenShards::Prepare(_)));
    assert_eq!(stage.shard_of(travel(1, 1, 0))?, shard);
    let late = stage.cluster.take_recorded();
    assert!(committed(&stage.call(travel(1, 0, 1))?));
    stage.cluster.retire(shard);
    await_end(&mut stage, shard)?;
    stage.cluster.release(late);
    stage.run_for(ms(20))?;
    assert!(committed(&stage.call(travel(1, 1, 0))?));
    stage.finish()
}

#[test]
fn a_shard_stays_until_the_backup_that_has_cut_it_is_read() -> Verdict {
    let mut stage = stage_apart_from_root(&Shape::of(7))?;
    stage.cut_backup()?;
    let shard = retire_shard_of(&mut stage, 0)?;
    stage.run_for(ms(8000))?;
    assert!(stage.shard_of(look(0))? != shard && !stage.cluster.is_retired(shard));
    assert!(stage.read_backup()?);
    await_end(&mut stage, shard)?;
    stage.finish()?;
    stage.check_backups().map(drop)
}

#[test]
fn old_disks_bring_no_retired_shard_back() -> Verdict {
    let mut stage = stage_apart_from_root(&Shape::of(7))?;
    let shard = stage.shard_of(look(0))?;
    let rewound = Vec::from_iter(stage.cluster.voters(shard).into_iter().take(2));
    rewound.iter().for_each(|&node| stage.cluster.back_up(node));
    stage.cluster.retire(shard);
    await_end(&mut stage, shard)?;
    assert!(committed(&stage.call(trade(0, 6, 0))?));
    for &node in &rewound {
        stage.cluster.harm(node, Harm::Rewind);
        stage.cluster.start(node);
    }
    await_end(&mut stage, shard)?;
    stage.finish()
}

#[test]
fn a_rescue_is_whole_although_a_disk_has_a_replica_of_a_retired_shard() -> Verdict {
    let mut stage = stage_apart_from_root(&Shape::of(7))?;
    let shard = stage.shard_of(look(0))?;
    let down = stage.cluster.voters(shard)[1];
    stage.cluster.kill(down);
    stage.cluster.retire(shard);
    await_end(&mut stage, shard)?;
    stage.run_for(ms(3000))?;
    let rescued = stage.cluster.rescue();
    assert!(rescued.findings.is_empty() && rescued.doubts.is_empty(), "{:?} {:?}", rescued.findings, rescued.doubts);
    assert!(!rescued.shards.contains_key(&shard) && rescued.left_out.is_empty());
    Ok(())
}
