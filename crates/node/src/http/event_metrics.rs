//! The metrics whose labels come from the application: what each event costs, and which contexts are near a limit.

use std::collections::BTreeMap;
use std::fmt;

use loom_lane::{Cost, EventName, NearlyFull};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

use crate::metrics::LaneMetrics;

/// A node names so many of its fullest contexts, since each is a series of its own.
const MAX_NAMED: usize = 10;

/// Reads one figure of an event's cost.
type Part = fn(&Cost) -> f64;

const COUNTERS: &[(&str, &str, Part)] = &[
    ("loom_event_calls", "Events that ran to their end here.", |cost| cost.calls as f64),
    ("loom_event_rejections", "Those of them that were rejected.", |cost| cost.rejections as f64),
    ("loom_event_runs", "Runs of their handlers, which start again after each wait.", |cost| cost.runs as f64),
    ("loom_event_seconds", "About how long those runs took.", |cost| cost.nanos as f64 / 1e9),
    ("loom_event_logged_bytes", "What those runs added to the log, before replication.", |cost| {
        cost.logged_bytes as f64
    }),
];

#[derive(Debug)]
pub(super) struct EventMetrics {
    costs: BTreeMap<EventName, Cost>,
    fullest: Vec<NearlyFull>,
}

impl EventMetrics {
    pub(super) fn of(lanes: &[LaneMetrics]) -> Self {
        let mut costs = BTreeMap::<_, Cost>::new();
        for (name, cost) in lanes.iter().flat_map(|lane| lane.gauges.costs.iter()) {
            *costs.entry(name.clone()).or_default() += *cost;
        }
        let mut fullest: Vec<_> = lanes.iter().flat_map(|lane| lane.gauges.nearly_full.iter().cloned()).collect();
        fullest.sort_by(|a, b| b.ratio().total_cmp(&a.ratio()));
        fullest.truncate(MAX_NAMED);
        Self { costs, fullest }
    }
}

impl Collector for EventMetrics {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        for (metric, help, part) in COUNTERS {
            let mut family = out.encode_descriptor(metric, help, None, MetricType::Counter)?;
            for (name, cost) in &self.costs {
                let labels = [("kind", &*name.kind), ("event", &*name.event), ("origin", name.trigger.as_str())];
                family.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(&part(cost), None)?;
            }
        }
        let help = "The share of a limit that a context has used, from three quarters on.";
        let mut family = out.encode_descriptor("loom_context_limit_ratio", help, None, MetricType::Gauge)?;
        for full in &self.fullest {
            let labels = [("context", full.context.as_str()), ("limit", &*full.limit)];
            family.encode_family(&labels)?.encode_gauge(&full.ratio())?;
        }
        Ok(())
    }
}
