//! The seeds that every change must pass.

use std::ops::ControlFlow;

use loom_sim::{
    FAIR_SEEDS, FIRST_AUTHORING_SEED, FIRST_CARAVAN_SEED, MIRROR_SEEDS, NAMESAKE_SEEDS, OVERLOAD_SEEDS, RANGE_SEEDS,
    REALM_SEEDS, STRAINED_SEEDS, TASK_SEEDS, TIMER_SEEDS, for_each_seed, run_seed, run_seed_with_backups,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The cores are counted once, since CI lends most of them to other steps for a while.
fn cores() -> usize {
    static CORES: std::sync::OnceLock<usize> = std::sync::OnceLock::new();
    *CORES.get_or_init(|| std::thread::available_parallelism().map_or(1, usize::from))
}

#[test]
fn a_thousand_seeds_keep_every_promise() {
    let (mut failures, mut commits, mut moves) = (Vec::new(), 0, 0);
    let mut at_bound = 0;
    for_each_seed(0..1000, cores(), run_seed, |result| {
        match result {
            Ok(run) => {
                commits += run.commits;
                moves += run.moves;
                at_bound += run.at_bound;
            }
            Err(failure) => failures.push(failure.to_string()),
        }
        if failures.len() < 3 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(commits > 100_000 && moves > 10_000, "with {commits} commits and {moves} moves, the runs prove little");
    assert!(at_bound > 100, "only {at_bound} calls met the bound on retry records");
}

#[test]
fn every_backup_taken_amid_faults_restores_to_the_world_at_its_stamp() {
    let (mut failures, mut backups) = (Vec::new(), 0);
    for_each_seed(0..200, cores(), run_seed_with_backups, |result| {
        match result {
            Ok(run) => backups += run.backups,
            Err(failure) => failures.push(failure.to_string()),
        }
        if failures.len() < 3 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(backups > 500, "with {backups} backups, the runs prove little");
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
    let mut failures = Vec::new();
    for_each_seed(FIRST_AUTHORING_SEED..FIRST_AUTHORING_SEED + 100, cores(), run_seed, |result| {
        failures.extend(result.err().map(|failure| failure.to_string()));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn names_stay_unique_and_lead_follow_ups_to_their_contexts_through_any_faults() {
    let mut failures = Vec::new();
    for_each_seed(REALM_SEEDS.start..REALM_SEEDS.start + 60, cores(), run_seed_with_backups, |result| {
        failures.extend(result.err().map(|failure| failure.to_string()));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn nothing_reaches_a_namesake_through_any_faults() {
    let mut failures = Vec::new();
    for_each_seed(NAMESAKE_SEEDS.start..NAMESAKE_SEEDS.start + 60, cores(), run_seed_with_backups, |result| {
        failures.extend(result.err().map(|failure| failure.to_string()));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn ranges_and_ranks_are_serializable_and_restored_through_any_faults() {
    let mut failures = Vec::new();
    for_each_seed(RANGE_SEEDS.start..RANGE_SEEDS.start + 60, cores(), run_seed_with_backups, |result| {
        failures.extend(result.err().map(|failure| failure.to_string()));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn visits_feeds_and_shared_tables_hold_and_are_restored_through_any_faults() {
    let mut failures = Vec::new();
    for_each_seed(FAIR_SEEDS.start..FAIR_SEEDS.start + 60, cores(), run_seed_with_backups, |result| {
        failures.extend(result.err().map(|failure| failure.to_string()));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn follow_ups_find_travelling_contexts_or_are_kept_through_any_faults() {
    let mut failures = Vec::new();
    for_each_seed(FIRST_CARAVAN_SEED..FIRST_CARAVAN_SEED + 100, cores(), run_seed_with_backups, |result| {
        failures.extend(result.err().map(|failure| failure.to_string()));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// These have 4 KiB for their tails, so their leaders are nearly always short of room.
#[test]
fn events_across_shards_end_while_every_leader_waits_for_its_checkpoint() {
    let seeds = [50_030, 50_637, 50_781, 51_319, 51_419, 51_480];
    let mut failures = Vec::new();
    let run = |nth| run_seed(FIRST_CARAVAN_SEED + seeds[nth as usize]);
    for_each_seed(0..seeds.len() as u64, cores(), run, |result| {
        failures.extend(result.err().map(|failure| failure.to_string()));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// An open bug. This seed has the small tails of the test above.
#[test]
#[should_panic(expected = "`waits` failed")]
fn a_change_of_owner_ends_within_ten_seconds_amid_moves_and_failures_with_small_tails() {
    run_seed(FIRST_CARAVAN_SEED + 51_136).unwrap_or_else(|failure| panic!("{failure}"));
}

#[test]
fn one_bad_clock_a_hanging_handler_or_an_old_build_costs_only_time() {
    let mut failures = Vec::new();
    for_each_seed(TIMER_SEEDS.start..TIMER_SEEDS.start + 300, cores(), run_seed, |result| {
        failures.extend(result.err().map(|failure| failure.to_string()));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn each_task_is_credited_once_or_parked_through_any_faults() {
    let mut failures = Vec::new();
    for_each_seed(TASK_SEEDS.start..TASK_SEEDS.start + 100, cores(), run_seed_with_backups, |result| {
        failures.extend(result.err().map(|failure| failure.to_string()));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn an_event_that_was_declined_and_given_up_is_never_applied() {
    let (mut failures, mut given_up) = (Vec::new(), 0);
    for_each_seed(OVERLOAD_SEEDS.start..OVERLOAD_SEEDS.start + 100, cores(), run_seed, |result| {
        match result {
            Ok(run) => given_up += run.given_up,
            Err(failure) => failures.push(failure.to_string()),
        }
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(given_up > 2000, "with {given_up} events given up, the runs prove little");
}

#[test]
fn mirrors_are_exact_forward_fresh_and_private_through_any_faults() {
    let mut failures = Vec::new();
    for_each_seed(MIRROR_SEEDS.start..MIRROR_SEEDS.start + 100, cores(), run_seed, |result| {
        failures.extend(result.err().map(|failure| failure.to_string()));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// In each, a lane has no room for the view of the root.
#[test]
fn a_viewer_that_is_turned_away_gets_its_view_from_another_node() {
    for seed in [300_000_254, 300_000_622] {
        run_seed(STRAINED_SEEDS.start + seed).unwrap_or_else(|failure| panic!("{failure}"));
    }
}

#[test]
fn every_promise_is_kept_while_work_takes_time_and_nothing_is_ample() {
    let mut failures = Vec::new();
    for_each_seed(STRAINED_SEEDS.start..STRAINED_SEEDS.start + 64, cores(), run_seed, |result| {
        failures.extend(result.err().map(|failure| failure.to_string()));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
