//! Samples the cluster while it is played. Each kind of sample has its own thread, since a question may hang.

use std::collections::BTreeSet;
use std::time::Duration;

use emberfall_check::Time;
use loom_local::Status;
use serde::Deserialize;

use super::{MoveSeen, NodeSecond, Run, placement};
use crate::clock::MILLISECOND;
use crate::measure::slot;
use crate::scenario::Place;

const REGIONS_FOLLOWED: usize = 3;
/// Questions about placement make one node ask all others, so they are put less often to a large cluster.
const NODES_PER_SECOND_ASKED: usize = 16;
/// The cluster tells when a move happened by one node's clock, and not whether at its start or its end.
const MOVE_MARGIN_SECONDS: f64 = 0.1;

#[derive(Deserialize)]
struct Moves {
    moves: Vec<ReportedMove>,
}

#[derive(Deserialize)]
struct ReportedMove {
    context: String,
    to: String,
    at: u64,
    pause_ms: f64,
    why: String,
}

/// CPU and memory of the runner's own nodes, from the operating system.
pub(super) fn watch_processes(run: Run<'_>) {
    let mut earlier: Vec<Duration> = Vec::new();
    for second in 0..=run.plan.scenario.seconds as usize {
        run.sleep_until(second as f64);
        run.stage.note_crashes();
        let Some(own) = run.stage.own() else { return };
        let usages: Vec<_> = own.cluster.all().map(|node| (own.cluster.name(node), own.cluster.usage(node))).collect();
        drop(own);
        for (node, (name, usage)) in usages.into_iter().enumerate() {
            let cpu = usage.cpu.saturating_sub(std::mem::replace(slot(&mut earlier, node), usage.cpu)).as_secs_f64();
            if second > 0 {
                update(run, name, second - 1, |sample| (sample.cpu, sample.memory_bytes) = (cpu, usage.memory_bytes));
            }
        }
    }
}

/// Each node's load as the cluster tells it, and its CPU too where the processes are out of sight.
pub(super) fn watch_status(run: Run<'_>) {
    for second in 0..run.plan.scenario.seconds as usize {
        run.sleep_until(second as f64 + 1.0);
        if run.second() > second as f64 + 2.0 {
            continue;
        }
        let Ok(status) = run.stage.ask::<Status>("/v1/status") else { continue };
        run.stage.enrol(&status);
        run.stage.state().observations.tolerates.push((second as f64 + 1.0, status.tolerates));
        for node in status.nodes.into_iter().filter(|node| node.state != "down") {
            update(run, node.name, second, |sample| {
                sample.events_per_s = node.events_per_s;
                if run.stage.own.is_none() {
                    sample.cpu = node.cpu * node.cores as f64;
                }
            });
        }
    }
}

/// How far regions have spread, and the moves that the cluster made by itself.
pub(super) fn watch_placement(run: Run<'_>) {
    let scenario = &run.plan.scenario;
    let mut regions: Vec<u32> = Vec::new();
    for region in
        scenario.streams.iter().filter_map(|stream| stream.within.get_ref().region()).chain(0..run.plan.regions)
    {
        if regions.len() < REGIONS_FOLLOWED && !regions.contains(&region) {
            regions.push(region);
        }
    }
    let interval = (2 + run.stage.addresses().len() / NODES_PER_SECOND_ASKED) as f64;
    let (mut known, mut next) = (BTreeSet::new(), 0.0);
    loop {
        run.sleep_until(next);
        for region in regions.iter().copied().map(Place::Region) {
            if let Ok(hosts) = placement::hosts(run.stage, run.plan, region) {
                let count = hosts.iter().map(|(_, node)| node).collect::<BTreeSet<_>>().len();
                run.stage.state().observations.spread.entry(region.to_string()).or_default().push((next, count));
            }
        }
        for moved in run.stage.ask::<Moves>("/v1/moves?all=true").map(|all| all.moves).unwrap_or_default() {
            // The director records the moves that it asks for, with better times.
            if moved.why != "operator" && known.insert((moved.at, moved.context.clone())) {
                let at = run.second_of(Time(moved.at.saturating_mul(MILLISECOND)));
                let margin = moved.pause_ms / 1000.0 + MOVE_MARGIN_SECONDS;
                let ReportedMove { context, to, why, pause_ms, .. } = moved;
                run.stage.state().observations.moves.push(MoveSeen {
                    context,
                    to,
                    why,
                    began: at - margin,
                    ended: at + margin,
                    pause_ms,
                });
            }
        }
        if next >= f64::from(scenario.seconds) {
            return;
        }
        next = (next + interval).max(run.second()).min(scenario.seconds.into());
    }
}

/// Where every region and room is, for the faults that the runner hears of only afterwards.
pub(super) fn watch_hosts(run: Run<'_>) {
    let interval = (1 + run.stage.addresses().len() / NODES_PER_SECOND_ASKED) as f64;
    let mut next = 0.0;
    while next < f64::from(run.plan.scenario.seconds) + interval {
        run.sleep_until(next);
        if let Ok(hosts) = placement::hosts(run.stage, run.plan, Place::World) {
            run.stage.state().host_log.add(crate::clock::now(), hosts);
        }
        next = (next + interval).max(run.second());
    }
}

fn update(run: Run<'_>, node: String, second: usize, change: impl FnOnce(&mut NodeSecond)) {
    change(slot(run.stage.state().observations.nodes.entry(node).or_default(), second));
}
