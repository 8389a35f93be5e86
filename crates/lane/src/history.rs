//! What a node did in each of the last few hundred seconds, and the same for the whole cluster.
//!
//! A node's record ends with its process. So each second also says how many nodes were up, by which a sum that lacks a part
//! can be told from a fall in the load.

use std::collections::{BTreeMap, VecDeque};

use loom_cluster::Directory;
use loom_gateway::network::control_message::Reading;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// How many seconds a node remembers.
pub const HISTORY_SECONDS: usize = 300;
/// Every node that works has recorded a moment by this much later.
pub(crate) const RECORDED_WITHIN_MS: u64 = 2000;
/// No node that has run since has forgotten a moment this long ago.
pub(crate) const REMEMBERED_MS: u64 = HISTORY_SECONDS as u64 * 1000 - RECORDED_WITHIN_MS;

/// What a node did in about a second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Second {
    /// When it began, in Unix ms.
    pub from: u64,
    /// When it ended.
    pub at: u64,
    /// Events that ran here.
    pub events_per_s: f64,
    /// Calls of this node's own clients, which the latencies are about.
    pub calls_per_s: f64,
    /// Their median, or 0 if there were none.
    pub p50_ms: f64,
    /// Their 99th percentile.
    pub p99_ms: f64,
    /// As a share of the node's cores.
    pub cpu: f64,
}

/// Kept by a node's first lane.
#[derive(Default)]
pub(crate) struct Readings(VecDeque<Reading>);

impl Readings {
    pub(crate) fn add(&mut self, second: &Second, directory: &Directory) {
        let (all, up) = (directory.nodes().len(), directory.nodes().filter(|(_, node)| node.is_up()).count());
        // A minority can't tell whether the others are down, or at work without it.
        self.add_among(second, if up * 2 > all { up } else { all });
    }

    fn add_among(&mut self, second: &Second, nodes_up: usize) {
        let [events_per_s, calls_per_s, p50_ms, p99_ms, cpu] =
            [second.events_per_s, second.calls_per_s, second.p50_ms, second.p99_ms, second.cpu].map(|it| it as f32);
        // The cluster's clock may have been set forward, or back.
        for unix_s in second.from.max(second.at.saturating_sub(RECORDED_WITHIN_MS)) / 1000 + 1..=second.at / 1000 {
            while self.0.pop_back_if(|reading| reading.unix_s >= unix_s).is_some() {}
            while self.0.pop_front_if(|reading| reading.unix_s + HISTORY_SECONDS as u64 <= unix_s).is_some() {}
            self.0.push_back(Reading { unix_s, nodes_up, events_per_s, calls_per_s, p50_ms, p99_ms, cpu });
        }
    }

    pub(crate) fn between(&self, after_ms: u64, until_ms: u64) -> Vec<Reading> {
        self.0.iter().filter(|it| after_ms < it.unix_s * 1000 && it.unix_s * 1000 <= until_ms).copied().collect()
    }
}

/// One row for each second of which some node has a reading.
pub(crate) fn of_cluster<'a>(readings: impl Iterator<Item = &'a Reading>) -> Vec<Value> {
    let mut seconds: BTreeMap<u64, Vec<&Reading>> = BTreeMap::new();
    readings.for_each(|reading| seconds.entry(reading.unix_s).or_default().push(reading));
    seconds.into_iter().map(|(unix_s, nodes)| sum_up(unix_s, &nodes)).collect()
}

fn sum_up(unix_s: u64, nodes: &[&Reading]) -> Value {
    let unknown = nodes.iter().map(|node| node.nodes_up).max().unwrap_or(0).saturating_sub(nodes.len());
    let shown = |figure: Option<f32>| figure.filter(|_| unknown == 0).map(|it| (f64::from(it) * 1e3).round() / 1e3);
    let sum = |of: fn(&Reading) -> f32| nodes.iter().map(|node| of(node)).sum::<f32>();
    let most = |of: fn(&Reading) -> f32| nodes.iter().map(|node| of(node)).reduce(f32::max);
    let mut medians: Vec<_> = nodes.iter().filter(|node| node.calls_per_s > 0.0).map(|node| node.p50_ms).collect();
    medians.sort_by(f32::total_cmp);
    json!({
        "at": unix_s * 1000,
        "nodes": nodes.len(),
        "unknown_nodes": unknown,
        "events_per_s": shown(Some(sum(|node| node.events_per_s))),
        "calls_per_s": shown(Some(sum(|node| node.calls_per_s))),
        "busiest_events_per_s": shown(most(|node| node.events_per_s)),
        "p50_ms": shown(medians.get(medians.len() / 2).copied()),
        "p99_ms": shown(most(|node| node.p99_ms).filter(|_| !medians.is_empty())),
        "cpu": shown(Some(sum(|node| node.cpu) / nodes.len() as f32)),
        "busiest_cpu": shown(most(|node| node.cpu)),
    })
}

#[test]
fn a_second_that_lacks_a_node_which_was_up_has_no_figures() {
    let (mut steady, mut restarted) = (Readings::default(), Readings::default());
    let second = |at, events_per_s| Second {
        from: at - 1000,
        at,
        events_per_s,
        calls_per_s: 0.0,
        p50_ms: 0.0,
        p99_ms: 0.0,
        cpu: 0.5,
    };
    for (at, events_per_s, nodes_up) in [(1300, 50.0, 2), (2300, 100.0, 1), (3300, 50.0, 2)] {
        steady.add_among(&second(at, events_per_s), nodes_up);
    }
    restarted.add_among(&second(3900, 50.0), 2);
    let rows = of_cluster([steady, restarted].map(|node| node.between(0, 9000)).iter().flatten());
    assert_eq!(rows.iter().map(|row| row["events_per_s"].clone()).collect::<Value>(), json!([null, 100.0, 100.0]));
    assert_eq!(
        (&rows[0]["unknown_nodes"], &rows[2]["at"], &rows[2]["p99_ms"]),
        (&json!(1), &json!(3000), &Value::Null)
    );
}
