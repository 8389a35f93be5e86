//! A context that is near a limit is named wherever it lives, whether or not it is used.

use loom_sim::workloads::{Grove, GroveEvent, Step};
use loom_sim::{Shape, Simulation, Violation};
use serde_json::{Value, json};

use crate::stage::*;

const OWNER: &str = "/branch:a";
const FULL: &str = "/branch:a/branch:c";
const DAY_MS: u64 = 86_400_000;

fn run(grove: &mut Simulation<Grove>, at: &str, steps: Vec<Step>) -> Verdict {
    assert!(committed(&grove.call(GroveEvent::Run(path(at), steps))?));
    Ok(())
}

/// A branch on node 1 has only just passed three quarters of its timers.
fn grove() -> Result<Simulation<Grove>, Violation> {
    let mut grove = Simulation::<Grove>::found(&Shape::of(7), 1)?;
    grove.place(&path(OWNER), 1)?;
    for ids in Vec::from_iter(0..75_001).chunks(5000) {
        run(&mut grove, FULL, ids.iter().map(|id| Step::Arm(2 * id, DAY_MS)).collect())?;
    }
    Ok(grove)
}

fn await_named(grove: &mut Simulation<Grove>, contexts: &[&str]) -> Verdict {
    // What was counted before is gone by then.
    grove.run_for(ms(3000))?;
    let row = |row: &Value| json!([row["context"], row["limit"], row["used"]]);
    let expected = Vec::from_iter(contexts.iter().map(|context| json!([context, "TIMERS", 75_001])));
    let is_expected =
        |body: &Value| body["nearly_full"].as_array().is_some_and(|it| it.iter().map(row).eq(expected.clone()));
    grove.insist("limits", json!({}), |answer| is_expected(&answer.body)).map(drop)
}

fn restart_all(grove: &mut Simulation<Grove>) {
    (0..7).for_each(|node| grove.cluster.kill(node));
    (0..7).for_each(|node| grove.cluster.start(node));
}

#[test]
fn a_full_context_is_named_after_a_restart_that_follows_its_last_event_at_once() -> Verdict {
    let mut grove = grove()?;
    restart_all(&mut grove);
    await_named(&mut grove, &[FULL])?;
    run(&mut grove, OWNER, vec![Step::Delete("c".into())])?;
    restart_all(&mut grove);
    await_named(&mut grove, &[])
}

#[test]
fn a_full_context_is_named_after_its_owner_has_moved() -> Verdict {
    let mut grove = grove()?;
    // Its new shard does not build so large a page while it comes.
    run(&mut grove, FULL, vec![Step::Ballast(9 << 20)])?;
    grove.place(&path(OWNER), 2)?;
    await_named(&mut grove, &[FULL])?;
    grove.cluster.kill(2);
    await_named(&mut grove, &[FULL])
}

#[test]
fn a_full_context_is_named_by_its_new_path_after_a_change_of_owner() -> Verdict {
    let mut grove = grove()?;
    run(&mut grove, OWNER, vec![Step::Sink("c".into(), "d".into())])?;
    await_named(&mut grove, &["/branch:a/branch:d/branch:c"])
}
