//! Machines come and go: joins, announced restarts, a zone that is down, and disks that fill.

use emberfall_check::{Event, Items};
use loom_sim::{Shape, Violation, node_name};
use serde_json::{Value, json};

use crate::stage::*;

fn ask(stage: &mut Stage, endpoint: &'static str, arguments: Value) -> Result<Value, Violation> {
    let request = stage.ask(0, endpoint, arguments);
    stage.run_until("an answer", |stage| stage.answer(request).is_some())?;
    Ok(stage.answer(request).unwrap().body.clone())
}

fn status(stage: &mut Stage) -> Result<Value, Violation> {
    ask(stage, "status", json!({}))
}

/// One number of each node, in the order of their names.
fn of_nodes(stage: &mut Stage, field: &str) -> Result<Vec<u64>, Violation> {
    Ok(status(stage)?["nodes"].as_array().unwrap().iter().map(|node| node[field].as_u64().unwrap()).collect())
}

fn assert_tolerates_two_for(stage: &mut Stage, time_ms: u64) -> Verdict {
    for _ in 0..time_ms / 10 {
        let status = status(stage)?;
        assert!(status["ready"] == true && status["tolerates"] == 2, "{status}");
        stage.run_for(ms(8))?;
    }
    Ok(())
}

#[test]
fn a_join_never_looks_like_an_outage() -> Verdict {
    let mut stage = stage_in(&Shape::of(6))?;
    stage.run_for(ms(2000))?;
    for _ in 0..4 {
        stage.cluster.add_node(1);
        assert_tolerates_two_for(&mut stage, 1500)?;
    }
    assert_tolerates_two_for(&mut stage, 5000)?;
    assert_eq!(of_nodes(&mut stage, "leads")?, [1; 10]);
    Ok(())
}

#[test]
fn nor_does_a_handover() -> Verdict {
    let mut stage = stage_in(&Shape::of(7))?;
    stage.run_for(ms(2000))?;
    stage.cluster.ask_to_stop(FIRST);
    assert_tolerates_two_for(&mut stage, 1000)?;
    assert_eq!(of_nodes(&mut stage, "leads")?[FIRST], 0);
    Ok(())
}

#[test]
fn new_machines_lead_while_a_zone_is_down_and_any_zone_may_be_lost_once_it_is_back() -> Verdict {
    let mut stage = Stage::found(&Shape { zones: Some(3), ..Shape::of(6) }, 1)?;
    stage.run_for(ms(5000))?;
    [2, 5].into_iter().for_each(|node| stage.cluster.kill(node));
    stage.run_for(ms(15_000))?;
    for zone in ["z0", "z1", "z0", "z1", "z0", "z1"] {
        let node = stage.cluster.add_node(1);
        stage.cluster.kill(node);
        stage.cluster.set_zone(node, zone);
        stage.cluster.start(node);
    }
    stage.run_for(ms(20_000))?;
    assert!(of_nodes(&mut stage, "leads")?[6..].iter().all(|&leads| leads > 0));
    [2, 5].into_iter().for_each(|node| stage.cluster.start(node));
    stage.insist("status", json!({}), |answer| answer.body["tolerates_zone"] == true)?;
    stage.finish()
}

/// Seven nodes, of which the last has announced an absence of a minute, and has gone down.
fn stage_with_absence() -> Result<(Stage, Vec<u64>), Violation> {
    let mut stage = stage_in(&Shape::of(7))?;
    stage.run_for(ms(5000))?;
    let copies = of_nodes(&mut stage, "copies")?;
    assert_eq!(ask(&mut stage, "away", json!({"node": node_name(6), "seconds": 60}))?["seconds"], 60);
    stage.run_for(ms(200))?;
    stage.cluster.power_off(6);
    Ok((stage, copies))
}

#[test]
fn an_announced_restart_copies_nothing() -> Verdict {
    let (mut stage, copies) = stage_with_absence()?;
    for second in 0..70 {
        if second == 55 {
            assert!(status(&mut stage)?["nodes"][6]["away_s"].as_u64().is_some_and(|left| left < 15));
            stage.cluster.start(6);
        }
        stage.run_for(ms(1000))?;
        assert_eq!(of_nodes(&mut stage, "copies")?, copies, "after {second} s");
    }
    assert_eq!(of_nodes(&mut stage, "leads")?, [1; 7]);
    stage.finish()
}

#[test]
fn an_absence_ends_with_its_time_or_when_the_node_is_declared_lost() -> Verdict {
    for is_declared in [false, true] {
        let (mut stage, _) = stage_with_absence()?;
        stage.run_for(ms(if is_declared { 5000 } else { 75_000 }))?;
        if is_declared {
            stage.insist("lost", json!({"node": node_name(6)}), |answer| answer.status == 200)?;
        }
        stage.run_for(ms(5000))?;
        assert_eq!((of_nodes(&mut stage, "copies")?[6], &status(&mut stage)?["tolerates"]), (0, &json!(2)));
    }
    Ok(())
}

#[test]
fn a_second_loss_during_an_absence_is_repaired_at_once() -> Verdict {
    let (mut stage, _) = stage_with_absence()?;
    stage.run_for(ms(15_000))?;
    stage.cluster.kill(SPARE);
    stage.run_for(ms(9000))?;
    assert_eq!(status(&mut stage)?["tolerates"], 1);
    Ok(())
}

#[test]
fn an_announcement_lapses_if_the_node_stays() -> Verdict {
    let mut stage = stage_in(&Shape::of(7))?;
    ask(&mut stage, "away", json!({"node": node_name(6), "seconds": 20}))?;
    stage.run_for(ms(22_000))?;
    stage.cluster.kill(6);
    stage.run_for(ms(16_000))?;
    assert_eq!(of_nodes(&mut stage, "copies")?[6], 0);
    Ok(())
}

/// Opens so many more rooms in the first region, each with so many players.
fn populate(stage: &mut Stage, rooms: u32, players: u32) -> Verdict {
    let client = stage.add_client(None);
    for number in 100..100 + rooms {
        stage.call(Event::OpenRoom { room: room(number) })?;
        let spawn = |nth| Event::Spawn {
            room: room(number),
            player: name(number * 1000 + nth),
            gold: 5,
            items: Items::of_each(8, nth + 1),
        };
        let spawns = Vec::from_iter((0..players).map(|nth| stage.submit(client, spawn(nth))));
        stage.reply(*spawns.last().unwrap())?;
    }
    Ok(())
}

/// One region, whose rooms take about `percent` of the fullest disk.
fn stage_with_disks_at(nodes: usize, percent: u64) -> Result<(Stage, u64), Violation> {
    let mut shape = Shape::of(nodes);
    shape.tuning.replicas.checkpoint_log_bytes = 16 << 10;
    let mut stage = Stage::found(&shape, 1)?;
    // A move sends a room in one entry, which must be small beside the disk.
    populate(&mut stage, 150, 40)?;
    stage.run_for(ms(2000))?;
    let budget = of_nodes(&mut stage, "stored_bytes")?.into_iter().max().unwrap() * 100 / percent;
    // The log has the rest.
    stage.cluster.set_disk_size(budget / 13 * 16);
    Ok((stage, budget))
}

fn relieve_disks() -> Result<Stage, Violation> {
    let (mut stage, budget) = stage_with_disks_at(5, 75)?;
    stage.run_for(ms(2000))?;
    assert_eq!(status(&mut stage)?["capacity"]["advice"], "needs_more");
    (0..5).for_each(|_| _ = stage.cluster.add_node(1));
    stage.run_for(ms(45_000))?;
    let moves = ask(&mut stage, "moves", json!({"all": "true"}))?;
    assert!(moves["moves"].as_array().unwrap().iter().any(|row| row["why"] == "disk"), "{moves}");
    stage.run_for(ms(30_000))?;
    assert_eq!(ask(&mut stage, "moves", json!({"all": "true"}))?["moves"], moves["moves"]);
    let stored = of_nodes(&mut stage, "stored_bytes")?;
    assert!(stored.iter().all(|&bytes| bytes <= budget * 65 / 100), "{stored:?} of {budget}");
    assert_tolerates_two_for(&mut stage, 10)?;
    Ok(stage)
}

#[test]
fn new_machines_relieve_disks_that_one_region_has_filled_and_it_stays_spread() -> Verdict {
    relieve_disks().map(drop)
}

#[test]
#[should_panic(expected = "grow-1: `progress` failed")]
fn tiny_disks_that_were_relieved_answer_a_read_of_every_context() {
    relieve_disks().and_then(|mut stage| stage.finish()).unwrap_or_else(|violation| panic!("grow-1: {violation}"));
}

#[test]
fn a_drain_that_would_not_fit_is_neither_advised_nor_begun() -> Verdict {
    for (percent, fits) in [(20, true), (60, false)] {
        let (mut stage, budget) = stage_with_disks_at(6, percent)?;
        stage.run_for(ms(500))?;
        let stored = of_nodes(&mut stage, "stored_bytes")?;
        // The only node that lacks the large shard has a smaller disk.
        let (small, drained) =
            ((0..6).min_by_key(|&node| stored[node]).unwrap(), (1..6).max_by_key(|&node| stored[node]).unwrap());
        stage.cluster.limit_disk(small, Some(budget * 3 / 4));
        stage.run_for(ms(500))?;
        assert_eq!(status(&mut stage)?["capacity"]["advice"] == "could_shrink", fits);
        let answer = ask(&mut stage, "drain", json!({"node": node_name(drained)}))?;
        assert_eq!(answer["error"]["code"], if fits { Value::Null } else { json!("no_room") });
        assert_eq!(status(&mut stage)?["nodes"][drained]["state"], if fits { "draining" } else { "up" });
    }
    Ok(())
}

#[test]
fn what_an_operator_has_spread_stays_spread_through_a_failover() -> Verdict {
    let mut stage = Stage::found(&Shape::of(5), 1)?;
    populate(&mut stage, 32, 10)?;
    (0..3).for_each(|_| _ = stage.cluster.add_node(1));
    stage.run_for(ms(8000))?;
    for _ in 0..3 {
        let after_ms = ask(&mut stage, "spread", json!({}))?["after_ms"].as_u64().unwrap();
        stage.run_for(ms(after_ms))?;
    }
    let contexts = of_nodes(&mut stage, "contexts")?;
    let mean = contexts.iter().sum::<u64>() / 8;
    assert!(contexts.iter().all(|count| (mean / 2..=mean * 3 / 2).contains(count)), "{contexts:?}");
    stage.cluster.kill(7);
    stage.run_for(ms(3000))?;
    stage.cluster.start(7);
    stage.run_for(ms(40_000))?;
    assert_eq!(of_nodes(&mut stage, "contexts")?[5..], contexts[5..]);
    stage.finish()
}
