//! The simulator's checks can fail: each deliberate bug is caught. Only with the `planted` feature.
#![cfg(feature = "planted")]

use loom_sim::planted::BUGS;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Which seed catches a bug changes with the code, so the hunt goes on in rounds until one does.
const ROUND: u64 = 32;
const ROUNDS: u64 = 100;

#[test]
fn each_planted_bug_is_caught() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    for bug in BUGS {
        let first =
            (0..ROUNDS).find_map(|round| bug.hunt(round * ROUND..(round + 1) * ROUND, cores).into_iter().next());
        let first = first.unwrap_or_else(|| panic!("{} seeds did not catch {}", ROUNDS * ROUND, bug.name));
        println!("{}: seed {}, by `{}`", bug.name, first.seed, first.violation.check);
    }
}
