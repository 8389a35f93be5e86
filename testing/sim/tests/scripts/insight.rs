//! What an operator is told of a cluster that is busy or sick.

use loom_sim::{Shape, Violation, node_name};
use serde_json::{Value, json};

use crate::stage::*;

/// The first answer, whatever it is.
fn ask(stage: &mut Stage, endpoint: &'static str, arguments: Value) -> Result<Value, Violation> {
    let request = stage.ask(GATEWAY, endpoint, arguments);
    stage.run_until("the operator's answer", |stage| stage.answer(request).is_some())?;
    Ok(stage.answer(request).unwrap().body.clone())
}

#[track_caller]
fn row<'a>(list: &'a Value, wanted: &Value) -> &'a Value {
    let matches = |row: &&Value| wanted.as_object().unwrap().iter().all(|(name, value)| row[name] == *value);
    list.as_array().unwrap().iter().find(matches).unwrap_or_else(|| panic!("{wanted} is not in {list}"))
}

#[test]
fn a_player_is_found_by_name_and_followed_whether_or_not_it_is_in_memory() -> Verdict {
    let mut stage = stage()?;
    let (old, new) = ("/region:0/room:0/player:6", "/region:0/room:1/player:6");
    let found = ask(&mut stage, "find", json!({"name": " player:6 "}))?;
    assert_eq!(found["found"], json!([{"context": old, "node": node_name(FIRST)}]));
    assert_eq!((&found["missing_shards"], &found["truncated"]), (&json!([]), &json!(false)));
    let namesakes = ask(&mut stage, "find", json!({"name": "1"}))?;
    for context in ["/region:1", "/region:0/room:1", "/region:0/room:1/player:1"] {
        row(&namesakes["found"], &json!({"context": context}));
    }
    assert_eq!(ask(&mut stage, "find", json!({"name": "1", "limit": "2"}))?["truncated"], true);
    assert_eq!(ask(&mut stage, "find", json!({"name": "layer:6"}))?["found"], json!([]));

    assert!(committed(&stage.call(travel(6, 0, 1))?));
    assert_eq!(ask(&mut stage, "inspect", json!({"context": old}))?["error"]["code"], "no_such_context");
    for endpoint in ["inspect", "where"] {
        let answer = ask(&mut stage, endpoint, json!({"context": old, "follow": "true"}))?;
        assert!(answer["context"] == new && answer["node"] == node_name(SECOND), "{answer}");
    }

    (0..7).for_each(|node| stage.cluster.kill(node));
    (0..7).for_each(|node| stage.cluster.start(node));
    stage.run_for(ms(10_000))?;
    for (name, context) in [("player:6", new), ("player:12", "/region:0/room:0/player:12")] {
        let found = ask(&mut stage, "find", json!({"name": name}))?;
        assert!(found["found"][0]["context"] == context && found["found"][1].is_null(), "{found}");
    }
    stage.finish()
}

#[test]
fn a_player_who_keeps_travelling_is_always_found() -> Verdict {
    let mut stage = stage()?;
    let client = stage.add_client(Some(GATEWAY));
    for step in 0..120 {
        let journey = stage.submit(client, travel(6, step % 2, (step + 1) % 2));
        stage.run_for(ms(step.into()) / 8)?;
        let found = ask(&mut stage, "find", json!({"name": "player:6"}))?;
        assert!(found["found"][0].is_object() && found["found"][1].is_null(), "{step}: {found}");
        stage.run_until("the travel", |stage| stage.outcome(journey).is_some())?;
    }
    stage.finish()
}

#[test]
fn a_failover_says_whom_it_touched_and_for_as_long_as_a_call_waited() -> Verdict {
    let mut stage = stage()?;
    stage.call(trade(0, 6, 0))?;
    stage.cluster.set_paused(FIRST, true);
    let began = stage.cluster.time();
    stage.call(trade(0, 6, 0))?;
    let waited_ms = (stage.cluster.time() - began).as_secs_f64() * 1e3;
    let failovers = ask(&mut stage, "failovers", json!({}))?;
    let failover = row(&failovers["failovers"], &json!({"from": node_name(FIRST), "subtrees": [room_path(0)]}));
    assert_eq!((&failover["contexts"], &failover["why"]), (&json!(4), &json!("failure")));
    let pause_ms = failover["pause_ms"].as_f64().unwrap();
    assert!((0.7..1.3).contains(&(pause_ms / waited_ms)), "{pause_ms} ms, though a call waited for {waited_ms}");
    stage.finish()
}

#[test]
fn a_subtree_without_a_quorum_is_unknown_and_not_idle() -> Verdict {
    let mut stage = stage()?;
    let place = ask(&mut stage, "where", json!({"context": room_path(0)}))?;
    let has_replica = |node: &usize| place["copies"].as_array().unwrap().contains(&json!(node_name(*node)));
    let others = [6, SPARE, SECOND, WORLD].into_iter().filter(has_replica).take(2);
    others.chain([FIRST]).for_each(|node| stage.cluster.kill(node));
    stage.run_for(ms(4000))?;

    let status = ask(&mut stage, "status", json!({}))?;
    row(&status["shards"], &json!({"id": place["shard"], "quorum": false, "state": "unavailable"}));
    assert!(status["unavailable_shards"].as_u64() > Some(0) && status["isolated"] == false, "{status}");
    for (endpoint, arguments) in [("find", json!({"name": "player:6"})), ("tree", json!({"depth": "2"}))] {
        let answer = ask(&mut stage, endpoint, arguments)?;
        assert!(answer["missing_shards"].as_array().unwrap().contains(&place["shard"]), "{answer}");
    }
    stage.finish()
}

#[test]
fn the_tree_lists_a_subtree_whose_node_is_silent_as_unknown() -> Verdict {
    let mut stage = stage()?;
    stage.cluster.set_paused(FIRST, true);
    let tree = ask(&mut stage, "tree", json!({"depth": "2"}))?;
    row(&tree["entries"], &json!({"context": room_path(0), "unknown": true, "node": null}));
    row(&tree["entries"], &json!({"context": room_path(1), "unknown": null, "node": node_name(SECOND)}));
    stage.finish()
}

#[test]
fn a_node_may_stop_only_once_it_has_given_up_all_that_it_had() -> Verdict {
    let mut shape = Shape::of(7);
    shape.tuning.resident_bytes = 1 << 30;
    let mut stage = stage_in(&shape)?;
    let drain = stage.ask(GATEWAY, "drain", json!({"node": node_name(FIRST)}));
    let mut was_seen_draining = false;
    loop {
        let has_ended = stage.answer(drain).is_some();
        let status = ask(&mut stage, "status", json!({}))?;
        let node = row(&status["nodes"], &json!({"name": node_name(FIRST)}));
        assert_eq!(node["may_stop"], node["copies"] == 0 && node["leads"] == 0, "{status}");
        was_seen_draining |= node["state"] == "draining" && node["may_stop"] == false;
        if has_ended {
            assert!(was_seen_draining && node["may_stop"] == true, "{node}");
            return stage.finish();
        }
        stage.run_for(ms(5))?;
    }
}

#[test]
fn an_event_across_shards_counts_once_with_all_its_runs() -> Verdict {
    let mut stage = stage()?;
    stage.run_for(ms(8000))?;
    for step in 0..30 {
        stage.call(travel(6, step % 2, (step + 1) % 2))?;
    }
    let top = ask(&mut stage, "top", json!({"by": "event"}))?;
    let travel = row(&top["events"], &json!({"kind": "region", "event": "travel", "rejections_per_s": 0.0}));
    let [calls, runs] = ["calls_per_s", "runs_per_s"].map(|field| travel[field].as_f64().unwrap());
    assert!((30.0 / 7.5..=10.0).contains(&calls) && runs >= 1.9 * calls, "{top}");
    assert!(row(&top["events"], &json!({"origin": "branch"}))["logged_bytes_per_s"].as_f64() > Some(0.0), "{top}");
    stage.finish()
}

/// This is the limit that the operator's manual states.
#[test]
fn the_count_of_contexts_is_off_only_briefly_after_a_move() -> Verdict {
    let mut stage = stage()?;
    let count = |stage: &mut Stage| -> Result<u64, Violation> {
        stage.run_for(ms(3000))?;
        let status = ask(stage, "status", json!({}))?;
        Ok(status["shards"].as_array().unwrap().iter().map(|shard| shard["contexts"].as_u64().unwrap()).sum::<u64>())
    };
    let before = count(&mut stage)?;
    assert!(before > 10, "{before}");
    for (context, node) in [("/region:0/room:0", SECOND), ("/region:0", FIRST), ("/region:0/room:0/player:6", GATEWAY)]
    {
        stage.place(&path(context), node)?;
        assert_eq!(count(&mut stage)?, before, "after {context} has moved");
    }
    stage.finish()
}
