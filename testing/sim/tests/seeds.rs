//! The seeds that every change must pass.
//!
//! Each test also demands that its runs have met what it is about, though far less often than they usually do.

use std::ops::ControlFlow;

use loom_sim::{
    FAIR_SEEDS, FIRST_AUTHORING_SEED, FIRST_CARAVAN_SEED, Failure, MIRROR_SEEDS, NAMESAKE_SEEDS, OVERLOAD_SEEDS,
    RANGE_SEEDS, REALM_SEEDS, RETIREMENT_SEEDS, SHORT_TERM_SEEDS, STRAINED_SEEDS, Summary, TASK_SEEDS, TIMER_SEEDS,
    for_each_seed, run_seed, run_seed_with_backups,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The cores are counted once, since CI lends most of them to other steps for a while.
fn cores() -> usize {
    static CORES: std::sync::OnceLock<usize> = std::sync::OnceLock::new();
    *CORES.get_or_init(|| std::thread::available_parallelism().map_or(1, usize::from))
}

/// The sum of the seeds' runs, each of which must pass.
fn play(seeds: impl IntoIterator<Item = u64>, run: fn(u64) -> Result<Summary, Failure>) -> Summary {
    let (seeds, mut total, mut failures) = (Vec::from_iter(seeds), Summary::default(), Vec::new());
    let run_nth = |nth| run(seeds[nth as usize]);
    for_each_seed(0..seeds.len() as u64, cores(), run_nth, |result| {
        match result {
            Ok(run) => total += run,
            Err(failure) => failures.push(failure.to_string()),
        }
        if failures.len() < 3 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    println!("{} backups, {}", total.backups, total.cases);
    total
}

#[track_caller]
fn expect(total: &Summary, cases: &[(&str, u64)]) {
    for &(case, least) in cases {
        let count = total.cases.count(case);
        assert!(count >= least, "with `{case}` {count} times, and not {least}, the runs prove little");
    }
}

#[track_caller]
fn expect_backups(total: &Summary, least: u64) {
    assert!(total.backups > least, "with {} backups, the runs prove little", total.backups);
}

#[test]
fn a_thousand_seeds_keep_every_promise() {
    let total = play(0..1000, run_seed);
    let of_storage = ["start with lent pages", "page preloaded", "former leader kept warm", "checkpoint of busy pages"];
    expect(&total, &of_storage.map(|case| (case, 20)));
    let Summary { commits, moves, at_bound, .. } = total;
    assert!(commits > 100_000 && moves > 10_000, "with {commits} commits and {moves} moves, the runs prove little");
    assert!(at_bound > 100, "only {at_bound} calls met the bound on retry records");
}

#[test]
fn every_backup_taken_amid_faults_restores_to_the_world_at_its_stamp() {
    expect_backups(&play(0..200, run_seed_with_backups), 500);
}

#[test]
fn a_seed_reproduces_its_run_exactly() {
    // The second run is on another thread, whose randomly keyed maps and whose addresses differ.
    let twice = |seed| (seed, run_seed(seed).ok(), std::thread::spawn(move || run_seed(seed).ok()).join().unwrap());
    let mut runs = Vec::new();
    for_each_seed(0..24, cores(), twice, |run| {
        runs.push(run);
        ControlFlow::Continue(())
    });
    for (seed, first, second) in &runs {
        assert_eq!(first, second, "seed {seed}");
    }
    assert_ne!(runs[0].1, runs[1].1);
}

#[test]
fn names_are_found_and_state_is_upgraded_through_any_faults() {
    let total = play((FIRST_AUTHORING_SEED..).take(100), run_seed);
    expect(&total, &[("committed loom.find", 2000), ("ran loom.relist", 5000), ("committed earn", 600)]);
}

#[test]
fn names_stay_unique_and_lead_follow_ups_to_their_contexts_through_any_faults() {
    let total = play(REALM_SEEDS.take(60), run_seed_with_backups);
    expect(&total, &[("rejected taken", 1000), ("committed emigrate", 1000), ("ran receive", 5000)]);
    expect_backups(&total, 200);
}

#[test]
fn nothing_reaches_a_namesake_through_any_faults() {
    let total = play(NAMESAKE_SEEDS.take(60), run_seed_with_backups);
    expect(&total, &[("committed relight", 300), ("ran loom.returned", 300), ("ran wake", 800)]);
    expect_backups(&total, 100);
}

#[test]
fn shards_retire_through_any_faults_and_nothing_is_lost() {
    let total = play(RETIREMENT_SEEDS.take(48), run_seed_with_backups);
    expect(&total, &[("shard retired", 50)]);
}

#[test]
fn terms_that_end_within_their_checkpoints_cost_only_time() {
    let total = play(SHORT_TERM_SEEDS.take(48), run_seed_with_backups);
    expect(&total, &[("checkpoint cut short", 500), ("instalment of a checkpoint", 200)]);
}

#[test]
fn ranges_and_ranks_are_serializable_and_restored_through_any_faults() {
    let total = play(RANGE_SEEDS.take(60), run_seed_with_backups);
    expect(&total, &[("committed play", 3000), ("committed tour", 3000), ("committed survey", 1000)]);
    expect_backups(&total, 200);
}

#[test]
fn visits_feeds_and_shared_tables_hold_and_are_restored_through_any_faults() {
    let total = play(FAIR_SEEDS.take(60), run_seed_with_backups);
    expect(
        &total,
        &[
            ("ran loom.lapse", 100),
            ("output for a visitor", 3000),
            ("ran loom.feed.append", 2000),
            ("committed reprice", 100),
        ],
    );
    expect_backups(&total, 200);
}

#[test]
fn follow_ups_find_travelling_contexts_or_are_kept_through_any_faults() {
    let total = play((FIRST_CARAVAN_SEED..).take(100), run_seed_with_backups);
    expect(
        &total,
        &[
            ("committed drive", 1500),
            ("ran receive", 10_000),
            ("ran loom.returned", 1000),
            ("dead letter sent again", 1000),
        ],
    );
    expect_backups(&total, 300);
}

/// These have 4 KiB for their tails, so their leaders are nearly always short of room.
#[test]
fn events_across_shards_end_while_every_leader_waits_for_its_checkpoint() {
    let seeds = [50_030, 50_637, 50_781, 51_136, 51_319, 51_419, 51_480];
    let total = play(seeds.map(|seed| FIRST_CARAVAN_SEED + seed), run_seed);
    expect(&total, &[("tick with a full tail", 20_000), ("committed drive", 50)]);
}

#[test]
fn one_bad_clock_a_hanging_handler_or_an_old_build_costs_only_time() {
    let total = play(TIMER_SEEDS.take(300), run_seed);
    expect(&total, &[("fault ClockJump", 700), ("hung handler", 20), ("fault OldBuild", 250), ("ran ring", 4000)]);
}

#[test]
fn each_task_is_credited_once_or_parked_through_any_faults() {
    let total = play(TASK_SEEDS.take(100), run_seed_with_backups);
    expect(&total, &[("outside call", 10_000), ("ran charge.finished", 10_000)]);
    expect_backups(&total, 300);
}

#[test]
fn an_event_that_was_declined_and_given_up_is_never_applied() {
    let Summary { given_up, .. } = play(OVERLOAD_SEEDS.take(100), run_seed);
    assert!(given_up > 2000, "with {given_up} events given up, the runs prove little");
}

#[test]
fn mirrors_are_exact_forward_fresh_and_private_through_any_faults() {
    let total = play(MIRROR_SEEDS.take(100), run_seed);
    expect(&total, &[("update of a mirror", 15_000), ("committed kick", 300), ("committed travel", 500)]);
}

/// In the first two, a lane has little room for views. Whether a viewer meets that changes with the code, and about one seed of the
/// skirmish in twenty shows it, so more are played until one has.
#[test]
fn a_viewer_that_is_turned_away_gets_its_view_from_another_node() {
    const CASE: &str = "viewer turned away";
    let mut total = play([300_000_254, 300_000_622].map(|seed| STRAINED_SEEDS.start + seed), run_seed);
    let mut skirmishes = (STRAINED_SEEDS.start + 300_000_014..).step_by(16).take(400).peekable();
    while total.cases.count(CASE) == 0 && skirmishes.peek().is_some() {
        total += play(skirmishes.by_ref().take(8), run_seed);
    }
    expect(&total, &[(CASE, 1)]);
}

#[test]
fn every_promise_is_kept_while_work_takes_time_and_nothing_is_ample() {
    let total = play(STRAINED_SEEDS.take(64), run_seed);
    expect(
        &total,
        &[("fault LongTurns", 30), ("fault FailingReads", 30), ("fault ShrinkingDisk", 20), ("fault Retune", 30)],
    );
}
