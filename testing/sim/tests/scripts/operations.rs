//! What a cluster does by itself as machines come and go, and what its operator sees and may order.

use std::time::Duration;

use loom_sim::{Harm, Shape, Violation, node_name};
use serde_json::{Value, json};

use crate::stage::*;

/// Nodes with all the memory that they need, so that nothing moves for the lack of it.
fn roomy_stage(nodes: usize) -> Result<Stage, Violation> {
    let mut shape = Shape::of(nodes);
    shape.tuning.resident_bytes = 1 << 30;
    stage_in(&shape)
}

fn get(stage: &mut Stage, endpoint: &'static str, arguments: Value) -> Result<Value, Violation> {
    stage.insist(endpoint, arguments, |answer| answer.status == 200)
}

/// How long it takes until the status is as wanted.
fn await_status(stage: &mut Stage, wanted: impl Fn(&Value) -> bool) -> Result<Duration, Violation> {
    let began = stage.cluster.time();
    stage.insist("status", json!({}), |answer| wanted(&answer.body))?;
    Ok(stage.cluster.time() - began)
}

fn await_place(stage: &mut Stage, room: u32, node: usize) -> Verdict {
    stage
        .insist("where", json!({"context": room_path(room)}), |answer| answer.body["node"] == node_name(node))
        .map(drop)
}

fn lists(list: &Value, wanted: &Value) -> bool {
    let fields = wanted.as_object().unwrap();
    list.as_array().unwrap().iter().any(|entry| fields.iter().all(|(name, value)| entry[name] == *value))
}

#[test]
fn two_lost_machines_are_made_up_for_and_newcomers_adopt_their_shards() -> Verdict {
    let mut stage = roomy_stage(8)?;
    // A record from amid the stage's moves could pass for news of the loss.
    await_status(&mut stage, |status| status["tolerates"] == 2)?;
    stage.destroy(FIRST);
    stage.destroy(SECOND);
    await_status(&mut stage, |status| status["tolerates"] != 2)?;
    assert!(await_status(&mut stage, |status| status["tolerates"] == 2)? < ms(15_000));
    let failovers = get(&mut stage, "failovers", json!({}))?;
    assert!(lists(&failovers["failovers"], &json!({"from": node_name(FIRST), "why": "failure"})), "{failovers}");

    stage.run_for(ms(12_000))?;
    for _ in 0..2 {
        let newcomer = stage.cluster.add_node(1);
        stage.cluster.start(newcomer);
    }
    await_status(&mut stage, |status| {
        let shards = status["shards"].as_array().unwrap();
        shards.len() == 8
            && shards.iter().all(|shard| shard["leader"] == shard["preferred_leader"] && shard["state"] == "serving")
    })?;
    stage.finish()
}

/// How long after `fault` the gateway's node still says that two machines may be lost, at worst over a second's phases.
fn longest_overstatement(fault: impl Fn(&mut Stage)) -> Result<Duration, Violation> {
    let mut longest = Duration::ZERO;
    for phase in 0..8 {
        let mut stage = roomy_stage(7)?;
        stage.run_for(ms(5000 + 130 * phase))?;
        await_status(&mut stage, |status| status["tolerates"] == 2)?;
        stage.cluster.back_up(SPARE);
        stage.call(walk(0, 0))?;
        fault(&mut stage);
        let began = stage.cluster.time();
        stage.run_for(ms(5))?;
        loop {
            let request = stage.ask(GATEWAY, "status", json!({}));
            stage.run_until("the status", |stage| stage.answer(request).is_some())?;
            if stage.answer(request).unwrap().body["tolerates"] != 2 || stage.cluster.time() - began > ms(5000) {
                break;
            }
        }
        longest = longest.max(stage.cluster.time() - began);
    }
    Ok(longest)
}

#[test]
fn tolerates_falls_as_soon_as_a_failure_can_be_known() -> Verdict {
    let killed = longest_overstatement(|stage| stage.cluster.kill(SPARE))?;
    let silent = longest_overstatement(|stage| stage.cluster.power_off(SPARE))?;
    let cut_off = longest_overstatement(|stage| stage.cluster.set_isolated(GATEWAY, true))?;
    let rewound = longest_overstatement(|stage| {
        stage.cluster.power_off(SPARE);
        stage.cluster.harm(SPARE, Harm::Rewind);
        stage.cluster.start(SPARE);
    })?;
    let all = [killed, rewound, silent, cut_off];
    assert!(killed.max(rewound) < ms(100) && silent.max(cut_off) < ms(500), "{all:?}");
    Ok(())
}

#[test]
fn after_a_power_loss_status_names_the_missing_machine_and_one_call_ends_the_wait() -> Verdict {
    let mut stage = roomy_stage(6)?;
    (0..6).for_each(|node| stage.cluster.power_off(node));
    stage.destroy(FIRST);
    (0..6).filter(|&node| node != FIRST).for_each(|node| stage.cluster.start(node));
    stage.run_for(ms(30_000))?;
    let status = get(&mut stage, "status", json!({}))?;
    assert_eq!((&status["ready"], &status["tolerates"]), (&json!(false), &json!(0)));
    assert_eq!(status["awaited"].as_array().unwrap().len(), 1);
    assert!(status["advice"][0].as_str().unwrap().ends_with("loom lost n1"), "{status}");

    stage.insist("lost", json!({"node": node_name(SECOND)}), |answer| answer.status == 409)?;
    get(&mut stage, "lost", json!({"node": node_name(FIRST)}))?;
    assert!(await_status(&mut stage, |status| status["ready"] == true)? < ms(3000));
    await_status(&mut stage, |status| status["tolerates"] == 2)?;
    stage.finish()
}

#[test]
fn a_node_that_is_asked_to_stop_hands_over_and_gets_its_shard_back() -> Verdict {
    let mut stage = roomy_stage(6)?;
    let shard = stage.shard_of(look(0))?;
    stage.cluster.ask_to_stop(FIRST);
    stage.run_for(ms(100))?;
    assert!(stage.cluster.leader(shard).is_some_and(|leader| leader != FIRST));
    let failovers = get(&mut stage, "failovers", json!({}))?;
    assert!(lists(&failovers["failovers"], &json!({"from": node_name(FIRST), "why": "handover"})), "{failovers}");
    stage.cluster.kill(FIRST);
    stage.cluster.start(FIRST);
    await_place(&mut stage, 0, FIRST)?;
    stage.finish()
}

#[test]
fn a_pin_moves_its_context_and_outlasts_a_restart_of_all() -> Verdict {
    let mut stage = roomy_stage(6)?;
    let rule = json!({"target": room_path(2), "place": "pin", "node": node_name(SPARE)});
    get(&mut stage, "rules", rule.clone())?;
    await_place(&mut stage, 2, SPARE)?;
    stage.run_for(ms(1000))?;
    let moves = get(&mut stage, "moves", json!({"all": "true"}))?;
    assert!(lists(&moves["moves"], &json!({"context": room_path(2), "why": "pinned"})), "{moves}");

    (0..6).for_each(|node| stage.cluster.kill(node));
    (0..6).for_each(|node| stage.cluster.start(node));
    stage.run_for(ms(30_000))?;
    assert_eq!(get(&mut stage, "rules", json!({}))?, json!({"rules": [rule]}));
    await_place(&mut stage, 2, SPARE)?;
    stage.finish()
}

#[test]
fn the_tree_and_the_top_show_where_the_load_is() -> Verdict {
    let mut stage = roomy_stage(6)?;
    stage.run_for(ms(4000))?;
    for _ in 0..200 {
        stage.call(trade(0, 6, 0))?;
    }
    stage.run_for(ms(300))?;
    let room = json!({"context": room_path(0), "node": node_name(FIRST)});
    let top = get(&mut stage, "top", json!({"limit": "1"}))?;
    assert!(lists(&top["top"], &room), "{top}");
    let tree = get(&mut stage, "tree", json!({"depth": "2"}))?;
    let entries = tree["entries"].as_array().unwrap();
    let rate = &entries.iter().find(|entry| entry["context"] == room["context"]).unwrap()["events_per_s"];
    assert!(rate.as_f64() > Some(0.0), "{tree}");
    let region = json!({"context": "/region:0", "node": node_name(REGION), "events_per_s": rate});
    assert!(lists(&tree["entries"], &room) && lists(&tree["entries"], &region), "{tree}");
    let busiest = get(&mut stage, "tree", json!({"depth": "2", "limit": "2"}))?;
    assert!(busiest["truncated"] == true && lists(&busiest["entries"], &region), "{busiest}");

    stage.cluster.set_paused(SPARE, true);
    let request = stage.ask(GATEWAY, "waits", json!({}));
    stage.run_for(ms(1100))?;
    assert_eq!(stage.answer(request).unwrap().body["missing"], json!([node_name(SPARE)]));
    stage.finish()
}

#[test]
fn a_move_to_a_node_that_has_failed_twice_does_not_wait_for_its_probation() -> Verdict {
    let mut stage = roomy_stage(7)?;
    for rest in [8000, 1500] {
        stage.cluster.kill(SPARE);
        stage.run_for(ms(3000))?;
        stage.cluster.start(SPARE);
        stage.run_for(ms(rest))?;
    }
    let began = stage.cluster.time();
    get(&mut stage, "move", json!({"context": room_path(0), "node": node_name(SPARE)}))?;
    assert!(stage.cluster.time() - began < ms(500), "{:?}", stage.cluster.time() - began);
    stage.finish()
}

#[test]
fn a_leader_that_may_be_deposed_gives_no_list_as_its_shards() -> Verdict {
    for (endpoint, arguments) in [("dead-letters", json!({})), ("tasks", json!({})), ("find", json!({"name": "1"}))] {
        let mut stage = stage()?;
        let shards = get(&mut stage, "status", json!({}))?["shards"].as_array().unwrap().len();
        stage.cluster.set_isolated(FIRST, true);
        let request = stage.ask(FIRST, endpoint, arguments);
        stage.run_until("an answer", |stage| stage.answer(request).is_some())?;
        let answer = &stage.answer(request).unwrap().body;
        assert_eq!(answer["missing_shards"].as_array().unwrap().len(), shards, "{endpoint}: {answer}");
    }
    Ok(())
}
