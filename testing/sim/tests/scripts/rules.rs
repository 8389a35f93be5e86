//! A change of a placement rule that has been answered holds, at whichever node it was made.

use loom_sim::{Shape, Violation, node_name};
use serde_json::{Value, json};

use crate::stage::*;

/// A change with this version may replace any other.
const ANY: u64 = u64::MAX;

fn ask(stage: &mut Stage, node: usize, arguments: Value) -> Result<(u16, Value), Violation> {
    let request = stage.ask(node, "rules", arguments);
    stage.run_until("an answer", |stage| stage.answer(request).is_some())?;
    Ok(stage.answer(request).map(|answer| (answer.status, answer.body.clone())).unwrap())
}

fn pin(room: u32) -> Value {
    json!({"target": room_path(room), "place": "pin", "node": node_name(SPARE)})
}

fn withdrawal(room: u32) -> Value {
    json!({"target": room_path(room), "place": "default", "version": ANY})
}

#[test]
fn a_rule_that_is_withdrawn_at_another_node_straight_afterwards_is_gone() -> Verdict {
    let mut stage = stage()?;
    stage.cluster.skew_clock(FIRST, 40);
    for room in 10..30 {
        assert_eq!(ask(&mut stage, FIRST, pin(room))?.0, 200);
        assert_eq!(ask(&mut stage, room as usize % 7, withdrawal(room))?.0, 200);
    }
    stage.run_for(ms(1000))?;
    assert_eq!(ask(&mut stage, GATEWAY, json!({}))?.1, json!({"rules": []}));
    stage.finish()
}

#[test]
fn a_rule_outlasts_a_loss_of_power_straight_after_its_answer_and_the_loss_of_the_node_that_took_it() -> Verdict {
    let mut stage = stage()?;
    for room in [10, 11] {
        assert_eq!(ask(&mut stage, GATEWAY, pin(room))?.0, 200);
    }
    (0..7).for_each(|node| stage.cluster.power_off(node));
    (0..7).filter(|&node| node != GATEWAY).for_each(|node| stage.cluster.start(node));
    stage.run_for(ms(3000))?;
    // Until the root shard has a leader, nothing shows that the rebooted disks are not old.
    assert_eq!(ask(&mut stage, FIRST, json!({}))?.0, 503);
    stage.insist("lost", json!({"node": node_name(GATEWAY)}), |answer| answer.body["serving"] == true)?;
    assert_eq!(ask(&mut stage, FIRST, json!({}))?.1, json!({"rules": [pin(10), pin(11)]}));
    Ok(())
}

#[test]
fn a_rule_without_a_version_replaces_no_other() -> Verdict {
    let mut stage = stage()?;
    let apart = json!({"target": room_path(10), "place": "apart"});
    for (node, rule, status) in [(FIRST, pin(10), 200), (GATEWAY, apart, 409), (GATEWAY, pin(10), 200)] {
        assert_eq!(ask(&mut stage, node, rule)?.0, status);
    }
    assert_eq!(ask(&mut stage, SPARE, json!({}))?.1, json!({"rules": [pin(10)]}));
    assert_eq!(ask(&mut stage, FIRST, withdrawal(10))?.0, 200);
    assert_eq!(ask(&mut stage, GATEWAY, pin(10))?.0, 409, "a late copy brings no withdrawn rule back");
    Ok(())
}

#[test]
fn a_node_that_is_cut_off_changes_no_rule() -> Verdict {
    let mut stage = stage()?;
    stage.cluster.set_isolated(GATEWAY, true);
    assert_eq!(ask(&mut stage, FIRST, pin(10))?.0, 200);
    assert_eq!(ask(&mut stage, GATEWAY, withdrawal(10))?.0, 503);
    stage.cluster.set_isolated(GATEWAY, false);
    assert_eq!(ask(&mut stage, GATEWAY, withdrawal(10))?, (200, json!({"rules": []})));
    stage.run_for(ms(3000))?;
    assert_eq!(ask(&mut stage, FIRST, json!({}))?.1, json!({"rules": []}));
    stage.finish()
}

#[test]
fn rules_that_change_while_all_their_keepers_are_replaced_outlast_those() -> Verdict {
    let mut stage = stage_in(&Shape::of(5))?;
    (0..5).for_each(|_| _ = stage.cluster.add_node(1));
    stage.run_for(ms(1000))?;
    let drains: Vec<_> = (0..5).map(|node| stage.ask(9, "drain", json!({"node": node_name(node)}))).collect();
    let mut room = 10;
    while drains.iter().any(|&drain| stage.answer(drain).is_none()) {
        room += 1;
        assert_eq!(ask(&mut stage, room as usize % 10, pin(room))?.0, 200);
        assert_eq!(ask(&mut stage, (room as usize + 3) % 10, withdrawal(room - 1))?.0, 200);
    }
    assert!(drains.iter().all(|&drain| stage.answer(drain).unwrap().status == 200));
    (0..5).for_each(|node| stage.destroy(node));
    (5..10).for_each(|node| stage.cluster.power_off(node));
    (5..10).for_each(|node| stage.cluster.start(node));
    stage.run_for(ms(3000))?;
    assert_eq!(ask(&mut stage, 7, json!({}))?.1, json!({"rules": [pin(room)]}));
    Ok(())
}

#[test]
fn only_rules_that_are_in_force_count_against_their_limit() -> Verdict {
    let mut stage = Stage::found(&loom_sim::Shape { tolerate: 0, ..loom_sim::Shape::of(1) }, 1)?;
    let mut set = |number: usize, place: &str| {
        let request = stage.ask(0, "rules", json!({"target": format!("kind{number}"), "place": place, "version": ANY}));
        stage.run_until("an answer", |stage| stage.answer(request).is_some()).unwrap();
        stage.answer(request).unwrap().status
    };
    for number in 0..=4096 {
        assert_eq!([set(number, "apart"), set(number, "default")], [200; 2], "after {number} rules");
    }
    Ok(())
}
