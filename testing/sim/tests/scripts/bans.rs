//! A ban that has been answered reaches every node's driver in good time, and stays there until it is lifted.

use loom_sim::{Harm, Shape, Violation};
use serde_json::json;

use crate::stage::*;

/// Of the promised 2 s, a real node takes up to one more to come round to an idle connection.
const SPREADS_WITHIN_MS: u64 = 900;

/// A change with this version may replace any other.
const ANY: u64 = u64::MAX;

fn ask(stage: &mut Stage, node: usize, endpoint: &'static str, subject: &str) -> Result<u16, Violation> {
    let request = stage.ask(node, endpoint, json!({"subject": subject, "version": ANY}));
    stage.run_until("an answer", |stage| stage.answer(request).is_some())?;
    Ok(stage.answer(request).unwrap().status)
}

fn banning(stage: &Stage, nodes: usize, subject: &str) -> Vec<usize> {
    (0..nodes).filter(|&node| stage.cluster.is_banned_at(node, subject)).collect()
}

#[test]
fn a_ban_reaches_all_of_many_nodes_in_time_though_the_node_that_took_it_and_another_die() -> Verdict {
    let mut stage = stage_in(&Shape::of(24))?;
    assert_eq!(ask(&mut stage, 23, "bans", "mallory")?, 200);
    [22, 23].into_iter().for_each(|node| stage.cluster.power_off(node));
    stage.run_for(ms(SPREADS_WITHIN_MS))?;
    assert_eq!(banning(&stage, 24, "mallory"), Vec::from_iter(0..22));
    assert_eq!(banning(&stage, 24, "ada"), [0; 0]);
    Ok(())
}

#[test]
fn a_ban_that_is_lifted_at_another_node_straight_afterwards_is_gone_whatever_the_clocks() -> Verdict {
    let mut stage = stage()?;
    stage.cluster.skew_clock(FIRST, 40);
    for number in 0..14 {
        assert_eq!(ask(&mut stage, FIRST, "bans", &format!("p{number}"))?, 200);
        assert_eq!(ask(&mut stage, number % 7, "bans/lift", &format!("p{number}"))?, 200);
    }
    stage.run_for(ms(SPREADS_WITHIN_MS))?;
    assert!((0..14).all(|number| banning(&stage, 7, &format!("p{number}")).is_empty()));
    stage.finish()
}

#[test]
fn a_ban_outlasts_a_loss_of_power_straight_after_its_answer_and_reaches_a_new_node() -> Verdict {
    let mut stage = stage()?;
    assert_eq!(ask(&mut stage, GATEWAY, "bans", "mallory")?, 200);
    (0..7).for_each(|node| stage.cluster.power_off(node));
    (0..7).filter(|&node| node != GATEWAY).for_each(|node| stage.cluster.start(node));
    stage.cluster.add_node(1);
    stage.run_for(ms(3000))?;
    assert_eq!(banning(&stage, 8, "mallory"), Vec::from_iter((0..8).filter(|&node| node != GATEWAY)));
    Ok(())
}

#[test]
fn a_node_that_was_away_learns_of_a_ban_and_brings_no_lifted_one_back() -> Verdict {
    let mut stage = stage()?;
    assert_eq!(ask(&mut stage, GATEWAY, "bans", "ada")?, 200);
    stage.run_for(ms(SPREADS_WITHIN_MS))?;
    stage.cluster.set_isolated(GATEWAY, true);
    assert_eq!(ask(&mut stage, FIRST, "bans/lift", "ada")?, 200);
    assert_eq!(ask(&mut stage, FIRST, "bans", "mallory")?, 200);
    assert_eq!(ask(&mut stage, GATEWAY, "bans/lift", "mallory")?, 503);
    stage.cluster.power_off(GATEWAY);
    stage.cluster.set_isolated(GATEWAY, false);
    stage.cluster.start(GATEWAY);
    stage.run_for(ms(SPREADS_WITHIN_MS))?;
    assert_eq!((banning(&stage, 7, "ada"), banning(&stage, 7, "mallory")), (vec![], Vec::from_iter(0..7)));
    stage.finish()
}

#[test]
fn a_banned_operator_lifts_no_ban_through_a_node_that_has_yet_to_hear_of_it() -> Verdict {
    for harm in [Harm::Wipe, Harm::None] {
        let (mut stage, eve) = (stage()?, format!("operator at {GATEWAY}"));
        stage.cluster.power_off(GATEWAY);
        assert_eq!(ask(&mut stage, FIRST, "bans", &eve)?, 200);
        stage.cluster.harm(GATEWAY, harm);
        stage.cluster.start(GATEWAY);
        for _ in 0..200 {
            stage.ask(GATEWAY, "bans/lift", json!({"subject": eve, "version": ANY}));
            stage.run_for(ms(5))?;
        }
        stage.run_for(ms(SPREADS_WITHIN_MS))?;
        assert_eq!(banning(&stage, 7, &eve), Vec::from_iter(0..7));
        assert_eq!(ask(&mut stage, GATEWAY, "bans/lift", &eve)?, 401);
    }
    Ok(())
}

#[test]
fn a_lift_that_has_timed_out_at_a_paused_node_does_not_outrank_a_later_ban() -> Verdict {
    let mut stage = stage()?;
    let cases = (100..3000).step_by(400).flat_map(|micros| [(micros, Some(ANY)), (micros, Some(0)), (micros, None)]);
    for (number, (micros, version)) in cases.enumerate() {
        let subject = format!("p{number}");
        stage.ask(GATEWAY, "bans/lift", json!({"subject": subject, "version": version}));
        if version == Some(ANY) {
            // Nothing tells the age of such a request but its node's deadline, so the node gets to take it, and no further.
            stage.cluster.set_isolated(GATEWAY, true);
            stage.run_for(ms(24))?;
            stage.cluster.set_isolated(GATEWAY, false);
            stage.run_for(ms(1))?;
        }
        stage.run_for(std::time::Duration::from_micros(micros))?;
        stage.cluster.set_paused(GATEWAY, true);
        stage.run_for(ms(5000))?;
        assert_eq!(ask(&mut stage, FIRST, "bans", &subject)?, 200);
        stage.cluster.set_paused(GATEWAY, false);
        stage.run_for(ms(2000))?;
        assert_eq!(banning(&stage, 7, &subject), Vec::from_iter(0..7), "paused after {micros} µs");
    }
    Ok(())
}
