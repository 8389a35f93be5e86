//! Handlers that keep their lane for longer than an election, or than an attempt's first deadline.

use std::time::Duration;

use emberfall_check::Event;
use loom_sim::{Shape, Violation};

use crate::stage::*;

fn timed_stage() -> Result<Stage, Violation> {
    let mut shape = Shape::of(7);
    shape.tuning.stopwatch = Some(loom_sim::stopwatch);
    // The check of stages takes a turn for a moment, so it can't judge these calls.
    shape.tuning.slow_call = Duration::from_secs(3600);
    stage_in(&shape)
}

/// The event commits within the longest wait, and no node has campaigned for it.
fn check_it_ends(event: Event, slow_method: &'static str, takes: Duration, most_runs: usize) -> Verdict {
    let mut stage = timed_stage()?;
    stage.cluster.slow_down(slow_method, takes);
    stage.cluster.hold_if_any(|packet| packet.has_raft(|message| message.asks_for_vote()));
    let (began, handle) = (stage.cluster.time(), stage.send(event));
    assert!(committed(&stage.reply(handle)?));
    let (waited, runs) = (stage.cluster.time() - began, stage.cluster.slow_runs());
    assert!(waited < ms(10_000) && (1..=most_runs).contains(&runs), "{runs} runs of {takes:?} took {waited:?}");
    assert_eq!(stage.cluster.stop_holding().len(), 0, "{takes:?}");
    stage.finish()
}

#[test]
fn an_event_that_takes_longer_than_an_election_runs_once() -> Verdict {
    [600, 1300, 1950].into_iter().try_for_each(|takes| check_it_ends(walk(0, 0), "walk", ms(takes), 1))
}

/// The first attempt may run out of time, and the second allows for it.
#[test]
fn a_slow_callee_runs_twice_at_most() -> Verdict {
    [150, 350, 900, 1950].into_iter().try_for_each(|takes| check_it_ends(travel(0, 0, 1), "^arrive", ms(takes), 2))
}

/// It runs up to its call, and again with the answer.
#[test]
fn a_slow_caller_does_not_use_up_its_own_attempt() -> Verdict {
    [150, 350, 1300].into_iter().try_for_each(|takes| check_it_ends(travel(0, 0, 1), "travel", ms(takes), 3))
}

#[test]
fn a_leader_that_dies_in_a_long_turn_is_replaced_within_a_second() -> Verdict {
    let mut stage = timed_stage()?;
    stage.cluster.slow_down("trade", ms(1900));
    stage.send(trade(0, 6, 0));
    stage.run_for(ms(700))?;
    stage.cluster.power_off(FIRST);
    stage.cluster.record(|packet| packet.has_raft(|message| message.asks_for_vote()));
    stage.run_for(ms(700))?;
    assert!(!stage.cluster.take_recorded().is_empty());
    stage.finish()
}
