//! `GET /v1/top`: joins the lanes' accounts of what their events have lately cost.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_engine::{ContextCost, Cost, CostOrder, EventName};
use serde_json::{Value, json};

use super::rounded;

/// One event's cost each second.
#[derive(Default)]
struct Rates {
    calls: f32,
    runs: f32,
    rejections: f32,
    logged_bytes: f32,
    cores: f32,
}

/// Each context comes with the name of its node.
pub(super) fn contexts(mut all: Vec<(Option<&String>, &ContextCost)>, order: CostOrder, limit: usize) -> Vec<Value> {
    all.sort_by(|(_, a), (_, b)| {
        let (by_time, by_calls) = (b.cores.total_cmp(&a.cores), b.calls_per_s.total_cmp(&a.calls_per_s));
        if order == CostOrder::Calls { by_calls.then(by_time) } else { by_time.then(by_calls) }
    });
    let rows = all.into_iter().take(limit).map(|(node, cost)| {
        json!({
            "context": cost.context,
            "node": node,
            "events_per_s": rounded(cost.calls_per_s, 1),
            "cores": rounded(cost.cores, 6),
            "event": cost.event,
        })
    });
    rows.collect()
}

/// Each lane's costs come with the time that they cover.
pub(super) fn events<'a>(
    lanes: impl Iterator<Item = (Duration, &'a [(EventName, Cost)])>,
    order: CostOrder,
    limit: usize,
) -> Vec<Value> {
    let mut sums: BTreeMap<&EventName, Rates> = BTreeMap::new();
    for (window, costs) in lanes {
        let per_s = |count: u64| count as f32 / window.as_secs_f32();
        for (name, cost) in costs {
            let rates = sums.entry(name).or_default();
            rates.calls += per_s(cost.calls);
            rates.runs += per_s(cost.runs);
            rates.rejections += per_s(cost.rejections);
            rates.logged_bytes += per_s(cost.logged_bytes);
            rates.cores += per_s(cost.nanos) / 1e9;
        }
    }
    let rank = |rates: &Rates| match order {
        CostOrder::Time => rates.cores,
        CostOrder::Calls => rates.calls,
        CostOrder::Bytes => rates.logged_bytes,
    };
    let mut all: Vec<_> = sums.into_iter().collect();
    all.sort_by(|(_, a), (_, b)| rank(b).total_cmp(&rank(a)).then(b.calls.total_cmp(&a.calls)));
    let rows = all.into_iter().take(limit).map(|(name, rates)| {
        json!({
            "kind": name.kind,
            "event": name.event,
            "origin": name.trigger.as_str(),
            "calls_per_s": rounded(rates.calls, 1),
            "runs_per_s": rounded(rates.runs, 1),
            "rejections_per_s": rounded(rates.rejections, 1),
            "logged_bytes_per_s": rounded(rates.logged_bytes, 0),
            "cores": rounded(rates.cores, 6),
            "mean_ms": (rates.calls > 0.0).then(|| rounded(rates.cores / rates.calls * 1e3, 4)),
        })
    });
    rows.collect()
}
