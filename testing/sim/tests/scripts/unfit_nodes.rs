//! Machines join that are unfit for data, or can't reach each other. An autoscaler destroys those that fail their health checks.

use std::ops::Range;

use loom_sim::{Harm, Shape, Violation, node_name};
use serde_json::{Value, json};

use crate::stage::*;

const OLD: Range<usize> = 0..5;
const NEW: Range<usize> = 5..15;

/// Five nodes, and ten that have just been started with this `fault`.
fn grown(fault: impl Fn(&mut Stage, usize)) -> Result<Stage, Violation> {
    let mut stage = stage_in(&Shape::of(OLD.len()))?;
    for node in NEW {
        stage.cluster.add_node(1 + node % 2);
        fault(&mut stage, node);
    }
    Ok(stage)
}

fn lack_id(stage: &mut Stage, node: usize) {
    stage.cluster.set_lacks_id(node, true);
}

fn wall_off(stage: &mut Stage, node: usize) {
    (0..NEW.end).for_each(|other| stage.cluster.set_wall(other, node, true));
}

fn part_from_the_new(stage: &mut Stage, node: usize) {
    NEW.for_each(|other| stage.cluster.set_wall(other, node, true));
}

fn status(stage: &mut Stage, node: usize) -> Result<Value, Violation> {
    let request = stage.ask(node, "status", json!({}));
    stage.run_until("the status", |stage| stage.answer(request).is_some())?;
    Ok(stage.answer(request).unwrap().body.clone())
}

/// The most replicas that one shard has on new nodes.
fn most_on_the_new(stage: &mut Stage) -> Result<usize, Violation> {
    let is_new = |name: &&Value| NEW.into_iter().any(|node| **name == node_name(node));
    let count = |shard: &Value| shard["copies"].as_array().unwrap().iter().filter(is_new).count();
    Ok(status(stage, 0)?["shards"].as_array().unwrap().iter().map(count).max().unwrap())
}

/// Lets 40 s pass, in which no shard may have more than so many replicas on new nodes.
fn watch(stage: &mut Stage, most: usize) -> Verdict {
    for _ in 0..80 {
        stage.run_for(ms(500))?;
        assert!(most_on_the_new(stage)? <= most, "{:#}", status(stage, 0)?["shards"]);
    }
    Ok(())
}

fn assert_the_new_are_named(stage: &mut Stage, why: &str) -> Verdict {
    let (status, names) = (status(stage, 0)?, Vec::from_iter(NEW.map(node_name)));
    assert_eq!(status["unfit"], Value::from_iter(names.iter().map(|name| json!({"node": name, "why": why}))));
    assert!(status["advice"].to_string().contains(&names.join(", ")), "{}", status["advice"]);
    Ok(())
}

fn assert_is_served(stage: &mut Stage, at: usize) -> Verdict {
    let (client, began) = (stage.add_client(Some(at)), stage.cluster.time());
    for event in [walk(0, 0), walk(1, 1), look(2)] {
        let handle = stage.submit(client, event);
        assert!(committed(&stage.reply(handle)?));
    }
    assert!(stage.cluster.time() - began < ms(10_000));
    Ok(())
}

fn await_wholeness(stage: &mut Stage, limit_ms: u64) -> Verdict {
    let deadline = stage.cluster.time() + ms(limit_ms);
    while status(stage, 0)?["tolerates"] != 2 {
        assert!(stage.cluster.time() < deadline, "{:#}", status(stage, 0)?);
        stage.run_for(ms(250))?;
    }
    Ok(())
}

fn newcomers_get_nothing(fault: impl Fn(&mut Stage, usize), why: &str) -> Verdict {
    let mut stage = grown(fault)?;
    watch(&mut stage, 0)?;
    assert_the_new_are_named(&mut stage, why)?;
    assert_eq!(status(&mut stage, 0)?["tolerates"], 2);
    // They get nothing when a replica is missing either.
    stage.cluster.kill(FIRST);
    watch(&mut stage, 0)?;
    NEW.for_each(|node| stage.cluster.power_off(node));
    stage.cluster.kill(SECOND);
    assert_is_served(&mut stage, 0)
}

#[test]
fn newcomers_without_the_id_get_no_replica() -> Verdict {
    newcomers_get_nothing(lack_id, "lacks_id")
}

#[test]
fn newcomers_that_nobody_can_dial_get_no_replica() -> Verdict {
    newcomers_get_nothing(wall_off, "not_dialled")
}

#[test]
fn newcomers_that_only_each_other_can_dial_get_no_replica() -> Verdict {
    newcomers_get_nothing(|stage, node| OLD.for_each(|old| stage.cluster.set_wall(old, node, true)), "not_dialled")
}

#[test]
fn newcomers_whose_disks_fail_get_no_replica() -> Verdict {
    newcomers_get_nothing(|stage, node| stage.cluster.fill_disk(node, true), "disk_fails")
}

#[test]
fn newcomers_whose_disks_are_full_get_no_replica() -> Verdict {
    newcomers_get_nothing(|stage, node| stage.cluster.limit_disk(node, Some(1)), "disk_full")
}

#[test]
fn newcomers_are_put_to_use_once_they_are_fit() -> Verdict {
    let mut stage = grown(|stage, node| if node % 2 == 0 { lack_id(stage, node) } else { wall_off(stage, node) })?;
    watch(&mut stage, 0)?;
    for node in NEW {
        stage.cluster.set_lacks_id(node, false);
        (0..NEW.end).for_each(|other| stage.cluster.set_wall(other, node, false));
    }
    stage.run_for(ms(15_000))?;
    let status = status(&mut stage, 0)?;
    assert!(status["nodes"].as_array().unwrap().iter().all(|node| node["leads"] == node["cores"]), "{status:#}");
    assert_eq!((&status["unfit"], &status["broken_links"]), (&json!([]), &json!([])));
    stage.finish()
}

#[test]
fn newcomers_that_do_not_reach_each_other_share_no_shard() -> Verdict {
    let one_way =
        |stage: &mut Stage, node| (NEW.start..node).for_each(|other| stage.cluster.set_cut(other, node, true));
    for (fault, victims) in [(part_from_the_new as fn(&mut Stage, usize), [FIRST, SECOND]), (one_way, [WORLD, SPARE])] {
        let mut stage = grown(fault)?;
        watch(&mut stage, 1)?;
        assert_eq!(most_on_the_new(&mut stage)?, 1);
        await_wholeness(&mut stage, 10_000)?;
        assert!(status(&mut stage, 0)?["advice"].to_string().contains("can't dial others"));
        victims.into_iter().for_each(|node| stage.cluster.kill(node));
        assert_is_served(&mut stage, 0)?;
    }
    Ok(())
}

#[test]
fn nodes_that_become_unfit_are_rid_of_their_replicas() -> Verdict {
    for (fault, why) in [(lack_id as fn(&mut Stage, usize), "lacks_id"), (wall_off, "not_dialled")] {
        let mut stage = grown(|_, _| {})?;
        stage.run_for(ms(20_000))?;
        assert!(most_on_the_new(&mut stage)? >= 3);
        stage.place(&room_path(0), NEW.start)?;
        NEW.for_each(|node| fault(&mut stage, node));
        stage.run_for(ms(40_000))?;
        assert_eq!(most_on_the_new(&mut stage)?, 0, "{why}");
        assert_the_new_are_named(&mut stage, why)?;
        NEW.for_each(|node| stage.cluster.power_off(node));
        assert_is_served(&mut stage, 0)?;
    }
    Ok(())
}

/// Their links stay open, so every leader finds all its replicas healthy.
#[test]
fn replicas_that_can_not_dial_each_other_count_as_one_until_one_is_replaced() -> Verdict {
    let mut stage = stage_in(&Shape::of(5))?;
    stage.cluster.set_wall(FIRST, SECOND, true);
    stage.run_for(ms(8000))?;
    let parted = status(&mut stage, 0)?;
    assert_eq!((&parted["ready"], &parted["tolerates"]), (&json!(true), &json!(1)));
    assert_eq!(parted["broken_links"], json!([{"from": node_name(FIRST), "to": node_name(SECOND)}]));
    stage.cluster.add_node(1);
    await_wholeness(&mut stage, 20_000)?;
    stage.finish()
}

#[test]
fn a_repair_takes_no_longer_among_unfit_newcomers() -> Verdict {
    let mut stage = grown(|stage, node| {
        if node > NEW.start {
            wall_off(stage, node)
        }
    })?;
    stage.run_for(ms(10_000))?;
    stage.cluster.kill(FIRST);
    stage.run_for(ms(1000))?;
    await_wholeness(&mut stage, 11_000)
}

#[test]
fn a_lost_replica_is_replaced_by_one_that_reaches_only_some_if_there_is_no_other() -> Verdict {
    let mut stage = grown(part_from_the_new)?;
    stage.run_for(ms(30_000))?;
    [FIRST, SECOND].into_iter().for_each(|node| stage.cluster.kill(node));
    stage.run_for(ms(60_000))?;
    let status = status(&mut stage, 0)?;
    assert!(most_on_the_new(&mut stage)? == 2 && status["tolerates"] == 1, "{status:#}");
    assert_is_served(&mut stage, 0)
}

#[test]
fn a_cluster_in_which_no_node_has_the_id_yet_grows_and_is_repaired() -> Verdict {
    let mut stage = stage_in(&Shape::of(5))?;
    OLD.for_each(|node| lack_id(&mut stage, node));
    let newcomer = stage.cluster.add_node(1);
    lack_id(&mut stage, newcomer);
    stage.run_for(ms(5000))?;
    assert_eq!(status(&mut stage, 0)?["nodes"][newcomer]["leads"], 1);
    stage.cluster.kill(FIRST);
    stage.run_for(ms(1000))?;
    await_wholeness(&mut stage, 11_000)
}

#[test]
fn a_drain_counts_on_no_unfit_node() -> Verdict {
    let mut stage = stage_in(&Shape::of(5))?;
    [FIRST, SECOND].into_iter().for_each(|node| lack_id(&mut stage, node));
    stage.run_for(ms(1000))?;
    let drain = stage.ask(0, "drain", json!({"node": node_name(SPARE)}));
    stage.run_until("the drain", |stage| stage.answer(drain).is_some())?;
    assert_eq!(stage.answer(drain).unwrap().status, 503);
    Ok(())
}

/// A node's record lists only so many of the nodes that it was asked to dial in vain.
#[test]
fn a_repair_finds_the_one_node_that_its_leader_can_dial_among_very_many() -> Verdict {
    let mut stage = Stage::found(&Shape { tolerate: 1, ..Shape::of(3) }, 1)?;
    stage.run_for(ms(3000))?;
    let newcomers = Vec::from_iter((0..40).map(|_| stage.cluster.add_node(1)));
    newcomers.iter().for_each(|&node| stage.cluster.set_wall(0, node, true));
    stage.run_for(ms(80_000))?;
    let tried = status(&mut stage, 0)?["broken_links"].take();
    let is_untried = |&&node: &&usize| tried.as_array().unwrap().iter().all(|link| link["to"] != node_name(node));
    let spare = *newcomers.iter().rfind(is_untried).unwrap();
    stage.cluster.set_wall(0, spare, false);
    stage.cluster.kill(1);
    stage.run_for(ms(40_000))?;
    let status = status(&mut stage, 0)?;
    let own = status["shards"].as_array().unwrap().iter().find(|shard| shard["leader"] == node_name(0)).unwrap();
    assert!(own["copies"].as_array().unwrap().contains(&node_name(spare).into()), "{own}");
    Ok(())
}

/// Its last leader is up, and has no quorum to take an offer.
#[test]
fn an_orphan_that_nobody_can_adopt_keeps_no_newcomer_from_founding_a_shard() -> Verdict {
    let mut stage = Stage::found(&Shape { tolerate: 1, ..Shape::of(7) }, 1)?;
    stage.run_for(ms(3000))?;
    let own = status(&mut stage, 0)?["shards"].take();
    let id = &own.as_array().unwrap().iter().find(|shard| shard["leader"] == node_name(6)).unwrap()["id"];
    stage.cluster.kill(6);
    stage.run_for(ms(20_000))?;
    let shards = status(&mut stage, 0)?["shards"].take();
    let orphan = shards.as_array().unwrap().iter().find(|shard| shard["id"] == *id).unwrap();
    let follows = |&node: &usize| {
        orphan["leader"] != node_name(node) && orphan["copies"].as_array().unwrap().contains(&node_name(node).into())
    };
    for node in (0..6).filter(follows) {
        stage.cluster.kill(node);
        stage.cluster.harm(node, Harm::Wipe);
        stage.cluster.start(node);
    }
    stage.run_for(ms(3000))?;
    let newcomer = stage.cluster.add_node(1);
    for (pause, leads) in [(4000, 0), (4000, 1)] {
        stage.run_for(ms(pause))?;
        let status = status(&mut stage, newcomer)?;
        assert_eq!(status["nodes"][newcomer]["leads"], leads, "{:#}", status["shards"]);
    }
    Ok(())
}
