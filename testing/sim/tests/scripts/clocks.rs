//! One wrong clock fires no timer early and leaves no call `expired`, however few other clocks there are.

use loom_protocol::{Outcome, Stamp};
use loom_sim::workloads::{Grove, GroveEvent, Step};
use loom_sim::{Shape, Simulation, Violation, Weather};
use serde_json::json;

use crate::belfry::*;
use crate::stage::{Script, Verdict, carries, committed, ms, path};

const DAY_MS: i64 = 86_400_000;

/// So many nodes of two lanes, of which the last `down` have been off for long enough to be forgotten. The north tower
/// is on node 0.
fn town_of(nodes: usize, tolerate: u8, down: usize) -> Result<Town, Violation> {
    let mut town = town(&Shape { lanes: vec![2; nodes], tolerate, ..Shape::of(nodes) }, &[NORTH])?;
    for node in nodes - down..nodes {
        town.cluster.kill(node);
    }
    town.run_for(ms(12_000))?;
    Ok(town)
}

/// Sets one timer before the clock goes wrong and one meanwhile, and sends a call that is dated by the wrong clock.
fn check(mut town: Town, node: usize, skew_ms: i64, restarts: &[usize]) -> Verdict {
    let case = format!("of {} nodes, n{node} is off by {skew_ms} and {restarts:?} restart", town.cluster.size());
    result(&mut town, NORTH, "arm", json!({"method": "before", "ms": 60_000}))?;
    let first_set = town.cluster.time();
    for &node in restarts {
        town.cluster.kill(node);
    }
    town.cluster.skew_clock(node, skew_ms);
    for &node in restarts {
        town.cluster.start(node);
    }
    town.run_for(ms(8000))?;

    result(&mut town, NORTH, "arm", json!({"method": "meanwhile", "ms": 60_000}))?;
    let liar = town.add_client(None);
    town.skew_client(liar, skew_ms / 24 * 23);
    town.submit(liar, (NORTH, "diary", json!({})));
    town.run_for(ms(4000))?;

    town.cluster.skew_clock(node, 0);
    town.run_for(ms(59_000) - (town.cluster.time() - first_set))?;
    assert_eq!(diary(&mut town, NORTH)?, json!([]), "{case}");
    town.run_for(ms(8500))?;
    assert_eq!(diary(&mut town, NORTH)?, json!(["before"]), "{case}");
    town.run_for(ms(4000))?;
    assert_eq!(diary(&mut town, NORTH)?, json!(["before", "meanwhile"]), "{case}");
    Ok(())
}

#[test]
fn a_clock_that_jumps_does_no_harm_with_any_number_of_others() -> Verdict {
    for (nodes, tolerate, down) in [(1, 0, 0), (2, 0, 0), (3, 1, 0), (3, 1, 1), (5, 2, 1), (5, 2, 2)] {
        for node in 0..(nodes - down).min(2) {
            for skew_ms in [DAY_MS, -DAY_MS] {
                check(town_of(nodes, tolerate, down)?, node, skew_ms, &[])?;
            }
        }
    }
    Ok(())
}

#[test]
fn a_clock_that_is_wrong_when_its_node_starts_does_no_harm_if_only_one_other_is_heard() -> Verdict {
    for (nodes, tolerate, down) in [(2, 0, 0), (3, 1, 1)] {
        for restarts in [&[0][..], &[0, 1]] {
            for (node, skew_ms) in [(0, DAY_MS), (0, -DAY_MS), (1, DAY_MS), (1, -DAY_MS)] {
                check(town_of(nodes, tolerate, down)?, node, skew_ms, restarts)?;
            }
        }
    }
    Ok(())
}

/// This is the limit that the guarantees state. The node that sets the timer has the time only from late packets.
#[test]
fn a_wrong_clock_makes_a_timer_early_by_no_more_than_a_packets_travel_time() -> Verdict {
    const TRAVEL_MS: u64 = 100;
    for skew_ms in [-DAY_MS, -1500, 1500, DAY_MS] {
        let mut town = town_of(3, 1, 0)?;
        town.cluster.kill(0);
        town.cluster.skew_clock(0, skew_ms);
        town.cluster.set_weather(Weather { delay: 1000, longest_delay: ms(TRAVEL_MS), ..Weather::default() });
        town.cluster.start(0);
        town.run_for(ms(5000))?;
        town.place(&path(NORTH), 0)?;
        let sent = town.cluster.time();
        result(&mut town, NORTH, "arm", json!({"method": "rung", "ms": 10_000}))?;
        town.cluster.set_weather(Weather::default());
        town.run_for(ms(10_000 - TRAVEL_MS - 20) - (town.cluster.time() - sent))?;
        assert_eq!(diary(&mut town, NORTH)?, json!([]), "with a clock that is off by {skew_ms} ms");
        town.run_for(ms(2500))?;
        assert_eq!(diary(&mut town, NORTH)?, json!(["rung"]), "with a clock that is off by {skew_ms} ms");
    }
    Ok(())
}

#[test]
fn a_lone_node_that_starts_with_its_clock_ahead_refuses_nothing_afterwards() -> Verdict {
    let mut town = town_of(1, 0, 0)?;
    diary(&mut town, NORTH)?;
    town.run_for(ms(3000))?;
    town.cluster.kill(0);
    town.cluster.skew_clock(0, DAY_MS);
    town.cluster.start(0);
    let liar = town.add_client(None);
    town.skew_client(liar, DAY_MS / 24 * 23);
    town.submit(liar, (NORTH, "diary", json!({})));
    town.run_for(ms(10_000))?;
    town.cluster.skew_clock(0, 0);
    town.run_for(ms(200))?;
    diary(&mut town, NORTH).map(drop)
}

#[test]
fn timers_that_are_set_while_a_lone_node_doubts_a_true_step_are_not_early() -> Verdict {
    let mut town = town_of(1, 0, 0)?;
    town.cluster.kill(0);
    town.cluster.skew_clock(0, -DAY_MS);
    town.cluster.start(0);
    town.run_for(ms(3000))?;
    town.cluster.skew_clock(0, 0);
    town.run_for(ms(1000))?;
    result(&mut town, NORTH, "arm", json!({"method": "once", "ms": 700_000}))?;
    result(&mut town, SOUTH, "repeat", json!({"ms": 100_000}))?;
    town.run_for(ms(695_000))?;
    assert_eq!(diary(&mut town, NORTH)?, json!([]));
    assert_eq!(diary(&mut town, SOUTH)?, json!(vec!["chimed"; 6]));
    town.run_for(ms(10_000))?;
    assert_eq!(diary(&mut town, NORTH)?, json!(["once"]));
    assert_eq!(diary(&mut town, SOUTH)?, json!(vec!["chimed"; 7]));
    Ok(())
}

/// Every clock is believed for several retry windows, so the records of calls from the future are really forgotten.
#[test]
fn clocks_that_were_all_ahead_for_longer_than_the_retry_window_expire_no_later_call() -> Verdict {
    for (nodes, tolerate) in [(1, 0), (3, 1)] {
        let mut shape = Shape { tolerate, ..Shape::of(nodes) };
        shape.tuning.retry_window = ms(15_000);
        let mut town = town(&shape, &[NORTH])?;
        for skew_ms in [DAY_MS, 0] {
            for node in 0..nodes {
                town.cluster.kill(node);
                town.cluster.skew_clock(node, skew_ms);
            }
            for node in 0..nodes {
                town.cluster.start(node);
            }
            town.run_for(ms(8000))?;
            for _ in 0..40 {
                let client = town.add_client(None);
                town.skew_client(client, skew_ms);
                let call = town.submit(client, (NORTH, "diary", json!({})));
                town.run_for(ms(1500))?;
                let outcome = town.outcome(call);
                assert!(outcome.is_some_and(committed), "{nodes} nodes, off by {skew_ms}: {outcome:?}");
            }
        }
    }
    Ok(())
}

/// Sets a short timer at each tower, and demands that both fire in time.
fn check_timers_are_on_time(town: &mut Town, case: &str) -> Verdict {
    for tower in [NORTH, SOUTH] {
        result(town, tower, "arm", json!({"method": "soon", "ms": 1000}))?;
    }
    town.run_for(ms(8000))?;
    for tower in [NORTH, SOUTH] {
        assert_eq!(diary(town, tower)?, json!(["soon"]), "{case}, at {tower}");
    }
    Ok(())
}

#[test]
fn two_wrong_clocks_that_outvote_a_third_as_the_cluster_starts_make_no_later_timer_late() -> Verdict {
    for skews_ms in [[365 * DAY_MS, DAY_MS], [DAY_MS, DAY_MS]] {
        let mut town = town(&Shape::of(5), &[NORTH, SOUTH])?;
        for node in 0..5 {
            town.cluster.power_off(node);
        }
        for (node, skew_ms) in skews_ms.into_iter().enumerate() {
            town.cluster.skew_clock(node, skew_ms);
        }
        for starting in [0..3, 3..5] {
            for node in starting {
                town.cluster.start(node);
            }
            town.run_for(ms(1500))?;
        }
        check_timers_are_on_time(&mut town, &format!("off by {skews_ms:?}"))?;
    }
    Ok(())
}

#[test]
fn a_timer_that_is_set_while_two_fast_clocks_outvote_a_third_is_late_by_their_error_and_not_lost() -> Verdict {
    let mut town = town(&Shape::of(5), &[NORTH])?;
    (0..5).for_each(|node| town.cluster.kill(node));
    (1..3).for_each(|node| town.cluster.skew_clock(node, 40_000));
    (0..3).for_each(|node| town.cluster.start(node));
    town.run_for(ms(1500))?;
    result(&mut town, NORTH, "arm", json!({"method": "late", "ms": 10_000}))?;
    (1..3).for_each(|node| town.cluster.skew_clock(node, 0));
    (3..5).for_each(|node| town.cluster.start(node));
    town.run_for(ms(45_000))?;
    assert_eq!(diary(&mut town, NORTH)?, json!([]));
    town.run_for(ms(7000))?;
    assert_eq!(diary(&mut town, NORTH)?, json!(["late"]));
    Ok(())
}

/// Two clocks are a day ahead, and so many of five nodes run. A timer is set, and the run is then checked.
fn check_a_timer_beside_two_fast_clocks(running: usize, timer_ms: u64) -> Verdict {
    let mut grove = Simulation::<Grove>::found(&Shape::of(5), 1)?;
    (0..5).for_each(|node| grove.cluster.kill(node));
    if running == 3 {
        (1..3).for_each(|node| grove.cluster.skew_clock(node, DAY_MS));
    }
    (0..running).for_each(|node| grove.cluster.start(node));
    grove.run_for(ms(1500))?;
    (1..3).for_each(|node| grove.cluster.skew_clock(node, DAY_MS));
    grove.run_for(ms(1500))?;
    assert!(committed(&grove.call(GroveEvent::Run(path("/branch:a"), vec![Step::Arm(2, timer_ms)]))?));
    (1..3).for_each(|node| grove.cluster.skew_clock(node, 0));
    grove.finish()
}

#[test]
fn the_checker_excuses_a_late_timer_only_if_fast_clocks_outvoted_the_others() -> Verdict {
    check_a_timer_beside_two_fast_clocks(3, 10_000)?;
    check_a_timer_beside_two_fast_clocks(5, 10_000)?;
    // To the checker, this one is as late as the first.
    let unexcused = check_a_timer_beside_two_fast_clocks(5, DAY_MS as u64).unwrap_err();
    assert!(unexcused.to_string().contains("Rang(2) 0 times"), "{unexcused}");
    Ok(())
}

#[test]
fn the_checker_does_not_excuse_the_loss_of_a_timer_that_may_be_late() {
    // To the checker, one that is due in ten years is lost.
    let lost = check_a_timer_beside_two_fast_clocks(3, 3650 * DAY_MS as u64).unwrap_err();
    assert!(lost.to_string().contains("once the late timers were due"), "{lost}");
}

#[test]
fn no_later_timer_is_late_if_most_clocks_were_ahead_for_a_moment_of_a_long_run() -> Verdict {
    let mut town = town(&Shape { tolerate: 1, ..Shape::of(3) }, &[NORTH, SOUTH])?;
    town.run_for(ms(60_000))?;
    for skew_ms in [30_000, 0] {
        for node in 1..3 {
            town.cluster.skew_clock(node, skew_ms);
        }
        town.run_for(ms(500))?;
    }
    check_timers_are_on_time(&mut town, "after two of three clocks were ahead")
}

#[test]
fn follow_ups_do_not_wait_after_all_clocks_were_ahead_for_longer_than_the_retry_window() -> Verdict {
    let mut shape = Shape { tolerate: 1, ..Shape::of(3) };
    shape.tuning.retry_window = ms(4000);
    let mut town = town(&shape, &[NORTH, SOUTH])?;
    let mut expected = Vec::new();
    for skew_ms in [DAY_MS, 0] {
        for node in 0..3 {
            town.cluster.skew_clock(node, skew_ms);
        }
        town.run_for(ms(1000))?;
        for _ in 0..2 {
            let (client, number) = (town.add_client(None), 2 * expected.len());
            town.skew_client(client, skew_ms);
            town.submit(client, (NORTH, "write", json!({"to": SOUTH, "numbers": [number]})));
            expected.push(format!("got {number}"));
            town.run_for(ms(1000))?;
            let read = town.submit(client, (SOUTH, "diary", json!({})));
            let Outcome::Ok(_, diary) = town.reply(read)? else { panic!("off by {skew_ms}, the diary can't be read") };
            assert_eq!(diary.to_value::<Vec<String>>().unwrap(), expected, "off by {skew_ms}");
            town.run_for(ms(12_000))?;
        }
    }
    Ok(())
}

#[test]
fn a_timer_is_not_early_if_the_one_wrong_clock_of_two_jumps_most_of_the_way_forward() -> Verdict {
    for node in 0..2 {
        let mut town = town_of(3, 1, 1)?;
        (0..2).for_each(|node| town.cluster.kill(node));
        town.cluster.skew_clock(node, -DAY_MS);
        (0..2).for_each(|node| town.cluster.start(node));
        town.run_for(ms(8000))?;
        let set = town.cluster.time();
        result(&mut town, NORTH, "arm", json!({"method": "meanwhile", "ms": 20_000}))?;
        for skew_ms in [-3_600_000, -60_000] {
            town.cluster.skew_clock(node, skew_ms);
            town.run_for(ms(2000))?;
        }
        town.run_for(ms(19_500) - (town.cluster.time() - set))?;
        assert_eq!(diary(&mut town, NORTH)?, json!([]), "n{node} is behind");
        town.run_for(ms(1500))?;
        assert_eq!(diary(&mut town, NORTH)?, json!(["meanwhile"]), "n{node} is behind");
    }
    Ok(())
}

#[test]
fn an_overdue_repeating_timer_does_not_count_the_jump_of_a_wrong_clock_as_missed_periods() -> Verdict {
    for node in 0..2 {
        let mut town = town_of(3, 1, 1)?;
        let restart = |town: &mut Town, skew_ms| {
            (0..2).for_each(|node| town.cluster.kill(node));
            town.run_for(ms(5000))?;
            town.cluster.skew_clock(node, skew_ms);
            (0..2).for_each(|node| town.cluster.start(node));
            town.run_for(ms(8000))
        };
        restart(&mut town, -DAY_MS)?;
        let set = town.cluster.time();
        result(&mut town, NORTH, "keep_time", json!({"ms": 1000}))?;
        restart(&mut town, -3_600_000)?;
        for skew_ms in [-3_600_000, -60_000, 0] {
            town.cluster.skew_clock(node, skew_ms);
            town.run_for(ms(3000))?;
            let beats: Vec<String> = serde_json::from_value(diary(&mut town, NORTH)?).unwrap();
            let missed = beats.iter().map(|beat| beat.split_once(' ').unwrap().1.parse::<u64>().unwrap());
            let (counted, passed) = (missed.map(|missed| 1 + missed).sum(), (town.cluster.time() - set).as_secs());
            assert!((passed - 1..=passed).contains(&counted), "n{node} is off by {skew_ms}: {counted} of {passed}");
        }
    }
    Ok(())
}

/// Two nodes start with clocks that are 30 s apart, and a timer of 20 s is set. Then the later clock steps back to this error.
fn town_whose_later_clock_steps_back(node: usize, skew_ms: i64) -> Result<Town, Violation> {
    let mut town = town_of(3, 1, 1)?;
    (0..2).for_each(|node| town.cluster.kill(node));
    town.cluster.skew_clock(node, 30_000);
    (0..2).for_each(|node| town.cluster.start(node));
    town.run_for(ms(8000))?;
    result(&mut town, NORTH, "arm", json!({"method": "meanwhile", "ms": 20_000}))?;
    town.cluster.skew_clock(node, skew_ms);
    Ok(town)
}

#[test]
fn a_timer_is_late_by_no_more_than_its_delay_if_the_later_clock_of_two_is_wrong_and_steps_back() -> Verdict {
    for (node, skew_ms) in [(1, 10_000), (1, 15_000), (1, 25_000), (1, 0), (0, 10_000)] {
        let mut town = town_whose_later_clock_steps_back(node, skew_ms)?;
        town.run_for(ms(19_000))?;
        assert_eq!(diary(&mut town, NORTH)?, json!([]), "n{node} is off by {skew_ms}");
        town.run_for(ms(23_000))?;
        assert_eq!(diary(&mut town, NORTH)?, json!(["meanwhile"]), "n{node} is off by {skew_ms}");
    }
    Ok(())
}

/// What a leader has seen of one wait says nothing of the next, nor does a jump of the time count as waiting.
#[test]
fn a_timer_that_is_set_anew_after_it_was_put_off_waits_its_whole_delay() -> Verdict {
    for node in 0..2 {
        let mut town = town_of(3, 1, 1)?;
        (0..2).for_each(|node| town.cluster.kill(node));
        town.cluster.skew_clock(node, -DAY_MS);
        (0..2).for_each(|node| town.cluster.start(node));
        town.run_for(ms(8000))?;
        for skews_ms in [[-7_200_000, -3_600_000], [-60_000, 0]] {
            result(&mut town, NORTH, "arm", json!({"method": "meanwhile", "ms": 20_000}))?;
            for skew_ms in skews_ms {
                town.cluster.skew_clock(node, skew_ms);
                town.run_for(ms(9500))?;
            }
            assert_eq!(diary(&mut town, NORTH)?, json!([]), "n{node} is behind");
        }
        town.run_for(ms(2000))?;
        assert_eq!(diary(&mut town, NORTH)?, json!(["meanwhile"]), "n{node} is behind");
    }
    Ok(())
}

/// It is still open: a new leader sees only the readings, which are also those of an earlier clock that has jumped forward.
#[test]
#[should_panic(expected = "timer-late")]
fn a_timer_whose_later_clock_steps_back_is_no_later_if_both_nodes_restart_meanwhile() {
    let mut town = town_whose_later_clock_steps_back(1, 10_000).unwrap();
    town.run_for(ms(25_000)).unwrap();
    (0..2).for_each(|node| town.cluster.kill(node));
    (0..2).for_each(|node| town.cluster.start(node));
    town.run_for(ms(18_000)).unwrap();
    assert_eq!(diary(&mut town, NORTH).unwrap(), json!(["meanwhile"]), "timer-late");
}

/// The period that was cut short by the monotonic clock must not drag the later ones forward.
#[test]
fn a_repeating_timer_is_never_early_if_the_earlier_clock_of_two_catches_up_in_steps() -> Verdict {
    for (node, lag_ms) in [0, 1].into_iter().flat_map(|node| [1000, 1900, 5000, 15_000].map(|lag_ms| (node, lag_ms))) {
        let mut town = town_of(3, 1, 1)?;
        (0..2).for_each(|node| town.cluster.kill(node));
        town.cluster.skew_clock(node, -DAY_MS);
        (0..2).for_each(|node| town.cluster.start(node));
        town.run_for(ms(8000))?;
        let set = town.cluster.time();
        result(&mut town, NORTH, "keep_time", json!({"ms": 20_000}))?;
        for (skew_ms, lasts_ms) in [(-3_600_000, 10_000), (-lag_ms, 15_000), (0, 0)] {
            town.cluster.skew_clock(node, skew_ms);
            town.run_for(ms(lasts_ms))?;
        }
        for (at_ms, beats) in [(39_800, 1), (41_000, 2), (59_800, 2), (61_000, 3)] {
            town.run_for(ms(at_ms) - (town.cluster.time() - set))?;
            let diary = diary(&mut town, NORTH)?;
            assert_eq!(diary.as_array().unwrap().len(), beats, "n{node} lagged by {lag_ms}, at {at_ms}: {diary}");
        }
    }
    Ok(())
}

fn stamp_of(town: &mut Town, to: &'static str, event: &'static str) -> Result<Stamp, Violation> {
    match call(town, to, event, json!({}))? {
        Outcome::Ok(stamp, _) => Ok(stamp),
        other => panic!("{event} at {to} got {other:?}"),
    }
}

/// This is the limit that the guarantees state. Each event is sent after the reply to the one before.
#[test]
fn only_events_that_do_not_conflict_have_stamps_against_real_time() -> Verdict {
    let mut town = town(&Shape::of(5), &[NORTH, SOUTH, BELL])?;
    // The next leaders of these shards lose the time for which they have been idle, and the root's shard does not tell them of it.
    town.cluster.hold(|packet| carries!(packet, BetweenShards::Binding(_)));
    for (to, event) in [(SOUTH, "diary"), (BELL, "count")] {
        let shard = town.shard_of((to, event, json!({})))?;
        town.run_for(ms(10_000))?;
        let leader = town.cluster.leader(shard).unwrap();
        town.cluster.kill(leader);
        town.cluster.start(leader);
        town.run_for(ms(5000))?;
    }
    let mut stamps = Vec::new();
    for _ in 0..20 {
        // Each pull tolls the north tower's bell, on another shard.
        for (to, event) in [(NORTH, "pull"), (SOUTH, "diary"), (BELL, "count"), (NORTH, "pull"), (BELL, "count")] {
            stamps.push((to, stamp_of(&mut town, to, event)?));
        }
    }
    let conflicting = stamps.iter().filter(|(to, _)| *to != SOUTH);
    assert!(conflicting.is_sorted_by(|a, b| a.1 < b.1), "{stamps:?}");
    assert!(!stamps.is_sorted_by_key(|(_, stamp)| *stamp), "all stamps follow real time, so the limit may be gone");
    Ok(())
}
