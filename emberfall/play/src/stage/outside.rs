//! Faults that something other than the runner made, and reported in a file.
//!
//! To tell a fault's bystanders, the checker must know what the node hosted just before. The runner can't ask in time
//! when it hears of the fault afterwards, so it keeps a log of where every context was.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use emberfall_check::{Fault, Name, Time};
use loom_units::HashMap;
use serde::Deserialize;

use crate::scenario::Place;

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

/// Reads a file with a JSON object on each line. A name that is not one of the `nodes` is a mistake.
pub(super) fn read_faults(file: &Path, nodes: &[String], log: &HostLog) -> Result<Vec<Fault>> {
    let time = |second: f64| Time((second * 1e9) as u64);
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
