//! Calls that meet no obstacle take the engine's short way. No answer shows whether they do.

use loom_sim::Violation;

use crate::stage::*;

/// Has each of two players walk a hundred times, and demands that the node runs nearly all of that straight.
fn walk_straight(stage: &mut Stage, node: usize) -> Result<(), Violation> {
    let (clients, before) = ([0, 1].map(|_| stage.add_client(Some(GATEWAY))), stage.cluster.straight_calls(node));
    let mut calls = Vec::new();
    for _ in 0..100 {
        calls.extend([0, 1].map(|player| stage.submit(clients[player], walk(0, 0))));
        stage.run_for(ms(1))?;
    }
    stage.run_until("every answer", |stage| calls.iter().all(|&call| stage.outcome(call).is_some()))?;
    let after = stage.cluster.straight_calls(node);
    let (events, straight) = (after.0 - before.0, after.1 - before.1);
    assert!(events >= 200 && straight >= 180, "only {straight} of {events} events went straight");
    Ok(())
}

#[test]
fn calls_go_straight_from_the_start_and_after_a_move() -> Verdict {
    let mut stage = stage_in(&loom_sim::Shape::of(7))?;
    walk_straight(&mut stage, FIRST)?;
    stage.place(&room_path(0), SPARE)?;
    walk_straight(&mut stage, SPARE)?;
    stage.finish()
}
