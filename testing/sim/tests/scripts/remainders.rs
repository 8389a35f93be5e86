//! All that a subtree may do between the seal of its move and the decision.

use loom_sim::workloads::{Grove, GroveEvent, Step};
use loom_sim::{Harm, Shape, Simulation, Violation, node_name};
use loom_units::ShardId;
use serde_json::json;

use crate::stage::*;

const BRANCH: &str = "/branch:a";

fn run(grove: &mut Simulation<Grove>, steps: Vec<Step>) -> Result<ShardId, Violation> {
    let outcome = grove.call(GroveEvent::Run(path(BRANCH), steps))?;
    assert!(committed(&outcome), "{outcome:?}");
    Ok(ShardId(stamp(&outcome).shard))
}

/// A move is decided with a remainder of every sort of write, and its target has not heard of that. Also returns its source.
fn decide() -> Result<(Simulation<Grove>, ShardId), Violation> {
    let (mut grove, mut is_sealed) = (Simulation::<Grove>::found(&Shape::of(7), 1)?, false);
    for (context, node) in [("/", WORLD), (BRANCH, FIRST), ("/postbox:1", SECOND)] {
        grove.place(&path(context), node)?;
    }
    let at = |child: &str, steps| Step::Call(child.into(), steps);
    run(&mut grove, ["gone", "sunk", "owner"].map(|child| Step::Create(child.into())).into())?;
    run(&mut grove, vec![at("gone", vec![Step::Arm(2, 1500)]), at("sunk", vec![Step::Arm(4, 1500), Step::Emit(5)])])?;
    grove.cluster.hold(move |packet| {
        is_sealed |= carries!(packet, BetweenShards::Chunk(chunk) if chunk.is_last());
        is_sealed && (carries!(packet, BetweenShards::Stored(..)) || carries!(packet, BetweenShards::FollowUp(_)))
    });
    grove.ask(GATEWAY, "move", json!({"context": BRANCH, "node": node_name(SPARE)}));
    grove.await_held()?;
    run(&mut grove, vec![Step::Delete("gone".into()), Step::Sink("sunk".into(), "owner".into())])?;
    let busy = vec![Step::Noise(20_000), Step::Arm(6, 300), Step::Arm(7, 5000), Step::Send(8, 1), Step::Emit(9)];
    let source = run(&mut grove, vec![Step::Create("new".into()), at("new", busy), Step::Add(1), Step::Send(10, 1)])?;
    let held = grove.cluster.stop_holding();
    hold_all!(grove, BetweenShards::Resolve(it) if it.stamp.is_some());
    grove.cluster.release(held.into_iter().filter(|it| carries!(it, BetweenShards::Stored(..))).collect());
    grove.await_held()?;
    Ok((grove, source))
}

fn finish(mut grove: Simulation<Grove>, source: ShardId) -> Verdict {
    assert_ne!(run(&mut grove, vec![Step::Each(vec![Step::Digest]), Step::Tally])?, source);
    grove.call(GroveEvent::Survey(path(BRANCH)))?;
    grove.finish()
}

#[test]
fn timers_follow_ups_deletions_and_changes_of_owner_outlive_either_leader_at_any_step() -> Verdict {
    for lost in [&[FIRST][..], &[SPARE], &[FIRST, SPARE]] {
        for delay in [0, 1, 2, 4, 8] {
            let (mut grove, source) = decide()?;
            grove.release_all();
            grove.run_for(ms(delay))?;
            lost.iter().for_each(|&node| grove.cluster.harm(node, Harm::Wipe));
            lost.iter().for_each(|&node| grove.cluster.start(node));
            finish(grove, source)?;
        }
    }
    Ok(())
}
