//! An operator drains machines, and destroys every one whose drain has succeeded.

use loom_sim::{Shape, Violation, node_name};
use serde_json::{Value, json};

use crate::stage::*;

/// Asks each of `nodes` at once to drain itself, and returns the answers' statuses and bodies.
fn drain_together(stage: &mut Stage, nodes: &[usize]) -> Result<Vec<(u16, Value)>, Violation> {
    let ask = |&node: &usize| stage.ask(node, "drain", json!({"node": node_name(node)}));
    let requests: Vec<_> = nodes.iter().map(ask).collect();
    stage.run_until("the drains", |stage| requests.iter().all(|&request| stage.answer(request).is_some()))?;
    Ok(requests.iter().filter_map(|&request| stage.answer(request)).map(|it| (it.status, it.body.clone())).collect())
}

fn drain(stage: &mut Stage, node: usize) -> Result<(u16, Value), Violation> {
    Ok(drain_together(stage, &[node])?.remove(0))
}

fn assert_is_served(stage: &mut Stage) -> Verdict {
    for event in [walk(0, 0), walk(1, 1), look(2)] {
        assert!(committed(&stage.call(event)?));
    }
    Ok(())
}

#[test]
fn the_third_of_five_machines_is_not_drained_until_another_has_joined() -> Verdict {
    let mut stage = stage_in(&Shape::of(5))?;
    let answers = [drain(&mut stage, 0)?, drain(&mut stage, 1)?, drain(&mut stage, 2)?];
    assert_eq!([answers[0].0, answers[1].0, answers[2].0], [200, 200, 409], "{answers:?}");
    assert_eq!(answers[0].1["copies"], 5, "no other machine could take them");
    assert_eq!(answers[2].1["error"]["code"], "node_needed");

    let newcomer = stage.cluster.add_node(1);
    stage.cluster.start(newcomer);
    assert_eq!(drain(&mut stage, 2)?.0, 200);
    (0..3).for_each(|node| stage.destroy(node));
    assert_is_served(&mut stage)
}

#[test]
fn machines_that_are_drained_together_may_all_be_destroyed() -> Verdict {
    for (size, drained) in [(5, 3), (7, 5), (8, 5), (10, 5)] {
        let mut stage = stage_in(&Shape::of(size))?;
        let answers = drain_together(&mut stage, &Vec::from_iter(0..drained))?;
        for (node, (status, body)) in answers.iter().enumerate() {
            assert!(*status == 200 || size - drained < 3, "n{node} of {size} got {body}");
            assert!(body["copies"] == 0 || size - drained < 5, "n{node} of {size} got {body}");
            if *status == 200 {
                stage.destroy(node);
            }
        }
        assert_is_served(&mut stage)?;
    }
    Ok(())
}

/// The leader stands still just as it adds a replica, so no record tells of that. Its packets are late, or have arrived.
#[test]
fn a_node_whose_drain_has_succeeded_gets_no_vote_from_a_leader_that_was_paused() -> Verdict {
    const NEW: usize = 2;
    for has_arrived in [false, true] {
        let mut stage = Stage::found(&Shape { tolerate: 0, ..Shape::of(3) }, 1)?;
        stage.run_for(ms(1500))?;
        stage.place(&room_path(0), NEW)?;
        assert_eq!(drain(&mut stage, NEW)?.0, 200);
        let shard = stage.shard_of(look(0))?;
        let leader = stage.cluster.voters(shard)[0];
        stage.cluster.kill(NEW);
        stage.cluster.hold(|packet| packet.to == NEW && is_append(packet));
        stage.cluster.start(NEW);
        stage.await_held()?;
        stage.cluster.set_paused(leader, true);
        if has_arrived {
            stage.release_all();
        }
        let request = stage.ask(1 - leader, "drain", json!({"node": node_name(NEW)}));
        stage.run_for(ms(5000))?;
        let has_succeeded = stage.answer(request).is_some_and(|answer| answer.status == 200);
        assert_eq!(has_succeeded, !has_arrived);
        // Gossip is slower than Raft.
        stage.release_all();
        stage.cluster.hold_if_any(move |packet| packet.to == leader && !packet.has_raft(|_| true));
        stage.cluster.set_paused(leader, false);
        stage.run_for(ms(1000))?;
        assert!(!has_succeeded || stage.cluster.voters(shard) == [leader], "{:?}", stage.cluster.voters(shard));
        stage.release_all();
        assert_eq!(drain(&mut stage, NEW)?.0, 200);
        stage.destroy(NEW);
        assert_is_served(&mut stage)?;
    }
    Ok(())
}

#[test]
fn a_drain_that_needs_the_nodes_which_are_down_says_so_and_succeeds_once_they_are_back() -> Verdict {
    let mut stage = stage_in(&Shape::of(5))?;
    [0, 1].into_iter().for_each(|node| stage.cluster.kill(node));
    let (status, body) = drain(&mut stage, 2)?;
    assert!(status == 503 && body["error"]["message"].as_str().unwrap().contains("quorum"), "{body}");
    [0, 1].into_iter().for_each(|node| stage.cluster.start(node));
    assert_eq!(drain(&mut stage, 2)?.0, 200);
    stage.destroy(2);
    assert_is_served(&mut stage)
}

/// It goes on believing that the others take work.
#[test]
fn a_node_that_is_cut_off_does_not_say_that_it_is_drained() -> Verdict {
    let mut stage = stage_in(&Shape::of(5))?;
    assert_eq!(drain(&mut stage, 0)?.0, 200);
    stage.cluster.set_isolated(0, true);
    assert_eq!(drain(&mut stage, 0)?.0, 503);
    Ok(())
}

#[test]
fn machines_that_are_drained_while_others_join_may_be_destroyed_as_soon_as_each_is_answered() -> Verdict {
    for gap in [0, 300, 1500] {
        let mut stage = stage_in(&Shape::of(5))?;
        let ask = |node| (node, stage.ask(4, "drain", json!({"node": node_name(node)})));
        let mut open: Vec<_> = (0..4).map(ask).collect();
        for round in 0..1200 {
            if stage.cluster.size() < 9 && round * 50 >= gap * (stage.cluster.size() - 4) {
                stage.cluster.add_node(1);
            }
            stage.run_for(ms(50))?;
            let is_answered = |&mut (_, request): &mut _| stage.answer(request).is_some();
            for (node, request) in open.extract_if(.., is_answered).collect::<Vec<_>>() {
                assert_eq!(stage.answer(request).unwrap().status, 200, "{:?}", stage.answer(request));
                stage.destroy(node);
            }
            if open.is_empty() {
                break;
            }
        }
        assert!(open.is_empty());
        assert_is_served(&mut stage)?;
    }
    Ok(())
}

fn forget(stage: &mut Stage, at: usize, node: usize) -> Result<Value, Violation> {
    let request = stage.ask(at, "forget", json!({"node": node_name(node)}));
    stage.run_until("the answer", |stage| stage.answer(request).is_some())?;
    Ok(stage.answer(request).unwrap().body["error"]["code"].clone())
}

#[test]
fn a_node_that_is_cut_off_forgets_none_that_has_returned() -> Verdict {
    let mut stage = stage_in(&Shape::of(7))?;
    assert_eq!(drain(&mut stage, 6)?.0, 200);
    stage.cluster.kill(6);
    stage.run_for(ms(5000))?;
    stage.cluster.set_isolated(0, true);
    stage.cluster.start(6);
    stage.run_for(ms(200))?;
    assert_eq!(forget(&mut stage, 0, 6)?, "unavailable");
    assert_eq!(forget(&mut stage, 1, 6)?, "node_up");
    Ok(())
}

#[test]
fn a_node_is_forgotten_only_when_it_is_down_and_in_no_shard_and_may_still_return() -> Verdict {
    let mut stage = stage_in(&Shape::of(7))?;
    assert_eq!(drain(&mut stage, 6)?.0, 200);
    assert_eq!(forget(&mut stage, 0, 6)?, "node_up");
    [5, 6].into_iter().for_each(|node| stage.cluster.kill(node));
    stage.run_for(ms(5000))?;
    assert_eq!(forget(&mut stage, 0, 5)?, "node_needed");
    assert_eq!(forget(&mut stage, 0, 6)?, Value::Null);
    // Its saved directory still has the forgotten node.
    stage.cluster.start(5);
    stage.run_for(ms(10_000))?;
    for at in 0..6 {
        assert_eq!(forget(&mut stage, at, 6)?, "no_such_node", "at n{at}");
    }
    let newcomer = stage.cluster.add_node(1);
    stage.cluster.start(newcomer);
    stage.run_for(ms(20_000))?;
    let request = stage.ask(0, "status", json!({}));
    stage.run_until("the status", |stage| stage.answer(request).is_some())?;
    let nodes = stage.answer(request).unwrap().body["nodes"].as_array().unwrap();
    let shards: u64 = nodes.iter().map(|node| node["leads"].as_u64().unwrap()).sum();
    assert_eq!(shards, 7, "a newcomer adopts the shard that was left, and founds no other");
    stage.cluster.start(6);
    stage.run_for(ms(10_000))?;
    for at in 0..7 {
        assert_eq!(forget(&mut stage, at, 6)?, "node_up", "at n{at}");
    }
    stage.place(&crate::stage::room_path(0), 6)?;
    assert_is_served(&mut stage)
}
