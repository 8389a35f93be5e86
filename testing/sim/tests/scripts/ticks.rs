//! A repeating timer fires or counts each of its periods exactly once, and an outage leaves it no backlog.

use loom_sim::{Shape, Violation};
use serde_json::json;

use crate::belfry::*;
use crate::stage::{Verdict, ms, path};

const PERIOD_MS: u64 = 50;
const DAY_MS: i64 = 86_400_000;

/// Checks that each beat accounts for exactly the periods that had ended by its time. Returns how many each skipped.
fn skipped(town: &mut Town, start_ms: u64) -> Result<Vec<u64>, Violation> {
    let diary: Vec<String> = serde_json::from_value(diary(town, NORTH)?).unwrap();
    let (mut periods, mut skipped) = (0, Vec::new());
    for line in diary {
        let (time_ms, missed) = line.split_once(' ').unwrap();
        let (time_ms, missed): (u64, u64) = (time_ms.parse().unwrap(), missed.parse().unwrap());
        periods += 1 + missed;
        // The time of a node is uncertain by a few ms, so the latest period may be left to the next beat.
        let ended = (time_ms - start_ms) / PERIOD_MS;
        assert!(periods == ended || periods + 1 == ended, "{periods} periods were told when {ended} had ended");
        skipped.push(missed);
    }
    Ok(skipped)
}

#[test]
fn each_period_is_fired_or_counted_once_through_a_move_a_failover_and_a_day_without_power() -> Verdict {
    let mut town = town(&Shape::of(5), &[NORTH])?;
    let start_ms = result(&mut town, NORTH, "keep_time", json!({"ms": PERIOD_MS}))?.as_u64().unwrap();
    town.run_for(ms(500))?;
    town.place(&path(NORTH), 3)?;
    town.run_for(ms(500))?;
    town.cluster.power_off(3);
    town.run_for(ms(3000))?;
    assert!(skipped(&mut town, start_ms)?.iter().any(|&missed| missed > 0), "the failover took several periods");

    for node in 0..5 {
        town.cluster.power_off(node);
        town.cluster.skew_clock(node, DAY_MS);
    }
    for node in 0..5 {
        town.cluster.start(node);
    }
    town.run_for(ms(8000))?;
    // The clients of the simulator keep the true time, so the clocks go back before the diary is read.
    for node in 0..5 {
        town.cluster.skew_clock(node, 0);
    }
    // Until the nodes have heard each other's clocks again, the cluster's is wrong, and a call may be refused as too old.
    town.run_for(ms(300))?;
    let skipped = skipped(&mut town, start_ms)?;
    assert!(skipped.iter().any(|&missed| missed >= 1_728_000) && skipped.len() < 1000, "{skipped:?}");
    Ok(())
}

#[test]
fn a_clock_that_is_wrongly_ahead_does_not_silence_it() -> Verdict {
    for nodes in [1, 2] {
        let mut town = town(&Shape { tolerate: 0, ..Shape::of(nodes) }, &[NORTH])?;
        result(&mut town, NORTH, "keep_time", json!({"ms": PERIOD_MS}))?;
        town.cluster.skew_clock(0, DAY_MS);
        town.run_for(ms(3000))?;
        town.cluster.skew_clock(0, 0);
        town.run_for(ms(3000))?;
        let before = diary(&mut town, NORTH)?.as_array().unwrap().len();
        town.run_for(ms(1000))?;
        assert!(diary(&mut town, NORTH)?.as_array().unwrap().len() >= before + 15, "with {nodes} nodes");
    }
    Ok(())
}
