//! Faults that something other than the runner made, and reported in a file.
//!
//! To tell a fault's bystanders, the checker must know what the node hosted just before. The runner can't ask in time
//! when it hears of the fault afterwards, so it keeps a log of where every context was.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use emberfall_check::{Fault, Name, Time};
use loom_units::HashMap;
use serde::Deserialize;

use super::{AFTERMATH_SECONDS, Run};
use crate::clock;
use crate::load::{Outage, Shared};
use crate::scenario::Place;

const READ_EVERY: Duration = Duration::from_millis(20);

/// One line of the file. Times are Unix times in seconds.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    node: String,
    what: String,
    from: f64,
    until: Option<f64>,
}

/// Who hosted the world, each region and each room, as the runner found from time to time.
#[derive(Default)]
pub(super) struct HostLog {
    /// When each listing was complete.
    listings: Vec<Time>,
    /// Each host, with the number of the listing that first showed it.
    hosts: HashMap<Place, Vec<(usize, Name)>>,
}

impl HostLog {
    pub(super) fn add(&mut self, at: Time, hosts: Vec<(Place, String)>) {
        for (place, host) in hosts {
            let (host, known) = (Name::new(&host), self.hosts.entry(place).or_default());
            if known.last().is_none_or(|&(_, last)| last != host) {
                known.push((self.listings.len(), host));
            }
        }
        self.listings.push(at);
    }

    /// What the node hosted in the last listing before `time`, and whatever had changed hosts by the next, since that may
    /// have passed through the node in between. `None` if there was no listing yet.
    fn hosted_by(&self, node: Name, time: Time) -> Option<Vec<Place>> {
        let before = self.listings.partition_point(|&at| at <= time).checked_sub(1)?;
        let mut hosted = Vec::new();
        for (&place, hosts) in &self.hosts {
            let host_in = |listing| hosts.iter().rfind(|&&(since, _)| since <= listing).map(|&(_, host)| host);
            if host_in(before) == Some(node) || host_in(before) != host_in(before + 1) {
                hosted.push(place);
            }
        }
        Some(hosted)
    }
}

fn time(second: f64) -> Time {
    Time((second * 1e9) as u64)
}

/// Tells the load threads of the faults that are reported while they last, so that they time bystanders apart.
pub(super) fn follow_faults(run: Run<'_>, file: &Path, load: &Shared) {
    let mut known = Vec::new();
    while run.second() < f64::from(run.plan.scenario.seconds) {
        std::thread::sleep(READ_EVERY);
        // A line may be half written. Mistakes are reported when play has ended.
        let text = std::fs::read_to_string(file).unwrap_or_default();
        let lines = text.lines().filter_map(|text| serde_json::from_str::<Line>(text).ok());
        let lasting =
            lines.filter(|line| line.until.is_none_or(|until| clock::now() < time(until + AFTERMATH_SECONDS)));
        let faults = Vec::from_iter(lasting.map(|line| (Name::new(&line.node), time(line.from))));
        if faults != known {
            let log = &run.stage.state().host_log;
            let hosted = faults.iter().filter_map(|&(node, from)| log.hosted_by(node, from)).flatten().collect();
            let outage = Outage { nodes: faults.iter().map(|&(node, _)| node).collect(), hosted };
            load.set_outage((!faults.is_empty()).then_some(outage));
            known = faults;
        }
    }
}

/// Reads a file with a JSON object on each line. A name that is not one of the `nodes` is a mistake.
pub(super) fn read_faults(file: &Path, nodes: &[String], log: &HostLog) -> Result<Vec<Fault>> {
    let mut faults = Vec::new();
    for (number, text) in (1..).zip(std::fs::read_to_string(file)?.lines()).filter(|(_, text)| !text.is_empty()) {
        let line: Line = serde_json::from_str(text).with_context(|| format!("line {number}"))?;
        ensure!(nodes.contains(&line.node), "line {number}: the cluster has no node `{}`", line.node);
        ensure!(line.until.is_none_or(|until| until >= line.from), "line {number}: the fault ends before it begins");
        let (node, from) = (Name::new(&line.node), time(line.from));
        let paths = |places: Vec<Place>| places.iter().filter_map(|place| place.to_string().parse().ok()).collect();
        let hosted = log.hosted_by(node, from).map(paths);
        faults.push(Fault { node, what: line.what, from, until: line.until.map(time), hosted });
    }
    Ok(faults)
}

#[test]
fn a_node_is_taken_to_have_hosted_what_it_was_listed_with_and_what_moved_meanwhile() {
    let mut log = HostLog::default();
    for (at, hosts) in [(10, ["a", "b", "b"]), (20, ["c", "c", "b"]), (30, ["c", "c", "a"])] {
        log.add(Time(at), (0..).map(Place::Region).zip(hosts.map(String::from)).collect());
    }
    let hosted = |at| log.hosted_by("a".into(), Time(at)).map(|places| places.len());
    assert_eq!([5, 15, 25, 35].map(hosted), [None, Some(2), Some(1), Some(1)]);
}
