//! Calls that are run on the lane that read them. Their client must not be able to tell them from any others.

use loom_sim::{EventHandle, Shape, Violation};

use crate::stage::*;

/// A call that must be explained is not answered directly.
fn stage_with_quick_calls() -> Result<Stage, Violation> {
    let mut shape = Shape::of(7);
    shape.tuning.slow_call = ms(50);
    stage_in(&shape)
}

/// Sends walks for `millis`, four to the millisecond, so that the client always has some open.
fn stream(stage: &mut Stage, client: usize, millis: u64) -> Result<Vec<EventHandle>, Violation> {
    let mut walks = Vec::new();
    for _ in 0..4 * millis {
        walks.push(stage.submit(client, walk(0, 0)));
        stage.run_for(ms(1) / 4)?;
    }
    Ok(walks)
}

fn assert_in_order(stage: &Stage, calls: &[EventHandle]) {
    assert!(calls.iter().map(|&call| stamp(stage.outcome(call).unwrap())).is_sorted());
}

#[test]
fn a_client_that_always_has_a_call_open_comes_back_to_direct_calls() -> Verdict {
    let mut stage = stage_with_quick_calls()?;
    let client = stage.add_client(Some(FIRST));
    let mut calls = stream(&mut stage, client, 50)?;
    calls.push(stage.submit(client, walk(1, 1)));
    calls.extend(stream(&mut stage, client, 100)?);

    let before = stage.cluster.direct_calls(FIRST);
    calls.extend(stream(&mut stage, client, 100)?);
    let direct = stage.cluster.direct_calls(FIRST) - before;
    assert!(direct > 300, "only {direct} of 400 calls were direct");
    stage.run_for(ms(200))?;
    assert_in_order(&stage, &calls);
    stage.finish()
}

#[test]
fn direct_calls_outlive_their_leader_and_a_move() -> Verdict {
    let mut stage = stage_with_quick_calls()?;
    let client = stage.add_client(Some(FIRST));
    let mut calls = stream(&mut stage, client, 50)?;
    assert!(stage.cluster.direct_calls(FIRST) > 0);

    // The node goes on running calls that can never commit, until it gives up its term.
    stage.cluster.set_isolated(FIRST, true);
    calls.extend(stream(&mut stage, client, 100)?);
    stage.run_for(ms(1500))?;
    stage.cluster.set_isolated(FIRST, false);
    stage.run_until("every answer", |stage| calls.iter().all(|&call| stage.outcome(call).is_some()))?;

    stage.place(&room_path(0), FIRST)?;
    stage.ask(GATEWAY, "move", serde_json::json!({ "context": room_path(0), "node": loom_sim::node_name(SPARE) }));
    calls.extend(stream(&mut stage, client, 300)?);
    stage.run_until("every answer", |stage| calls.iter().all(|&call| stage.outcome(call).is_some()))?;
    assert_in_order(&stage, &calls);
    stage.finish()
}
