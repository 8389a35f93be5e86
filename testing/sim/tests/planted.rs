//! The simulator's checks can fail: each deliberate bug is caught. Only with the `planted` feature.
#![cfg(feature = "planted")]

use loom_sim::planted::{BUGS, Bug};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Which seed catches a bug changes with the code, so the hunt goes on until one does.
const MAX_SEEDS: u64 = 3200;

/// Most bugs are caught by the first seeds, so the rounds start small, and grow until they fill the cores.
fn catch(bug: &Bug, cores: usize) {
    let mut played = 0;
    while played < MAX_SEEDS {
        let threads = (played as usize / 2).clamp(1, cores);
        let round = played..MAX_SEEDS.min(played + threads as u64);
        played = round.end;
        if let Some(first) = bug.hunt(round, threads).first() {
            return println!("{}: seed {}, by `{}`", bug.name, first.seed, first.violation.check);
        }
    }
    panic!("{MAX_SEEDS} seeds did not catch {}", bug.name);
}

#[test]
fn each_planted_bug_is_caught() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| {
        for bug in &BUGS {
            scope.spawn(move || catch(bug, cores));
        }
    });
}
