//! Generated handlers give the same answers wherever their contexts live.

use std::ops::ControlFlow;

use loom_sim::workloads::{Compared, compare_layouts};
use loom_sim::{FIRST_PROGRAMS_SEED, for_each_seed, run_seed};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The cores are counted once, since CI lends most of them to other steps for a while.
fn cores() -> usize {
    static CORES: std::sync::OnceLock<usize> = std::sync::OnceLock::new();
    *CORES.get_or_init(|| std::thread::available_parallelism().map_or(1, usize::from))
}

#[test]
fn every_layout_gives_the_answers_of_one_shard() {
    let (mut failures, mut total) = (Vec::new(), Compared::default());
    let compare = |seed| compare_layouts(seed).map_err(|violation| format!("seed {seed}: {}", violation.evidence));
    for_each_seed(0..500, cores(), compare, |result| {
        match result {
            Ok(compared) => total += compared,
            Err(failure) => failures.push(failure),
        }
        if failures.len() < 3 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(total.commits > 10_000 && total.rejections > 1000 && total.outputs > 1000, "{total:?} prove little");
}

#[test]
fn a_cluster_under_any_faults_gives_the_answers_of_one_shard() {
    let (mut failures, mut commits) = (Vec::new(), 0);
    for_each_seed(FIRST_PROGRAMS_SEED..FIRST_PROGRAMS_SEED + 150, cores(), run_seed, |result| {
        match result {
            Ok(run) => commits += run.commits,
            Err(failure) => failures.push(failure.to_string()),
        }
        if failures.len() < 3 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(commits > 20_000, "with {commits} commits, the runs prove little");
}
