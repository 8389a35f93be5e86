//! A change of a placement rule that has been answered holds, at whichever node it was made.

use loom_sim::{Violation, node_name};
use serde_json::{Value, json};

use crate::stage::*;

fn ask(stage: &mut Stage, node: usize, arguments: Value) -> Result<(u16, Value), Violation> {
    let request = stage.ask(node, "rules", arguments);
    stage.run_until("an answer", |stage| stage.answer(request).is_some())?;
    Ok(stage.answer(request).map(|answer| (answer.status, answer.body.clone())).unwrap())
}

fn pin(room: u32) -> Value {
    json!({"target": room_path(room), "place": "pin", "node": node_name(SPARE)})
}

fn withdrawal(room: u32) -> Value {
    json!({"target": room_path(room), "place": "default"})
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
    assert_eq!(ask(&mut stage, FIRST, json!({}))?.1, json!({"rules": [pin(10), pin(11)]}));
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
