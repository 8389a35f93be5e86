//! `GET /v1/why`: joins all lanes' records into one answer.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use loom_protocol::timing::Profile;
use loom_units::NodeId;
use serde_json::{Map, Value, json};

use super::slow_calls::{LaneReport, SlowCall, WhyQuestion};

/// The body of the answer. A node that the directory does not know has `null` for a name.
pub fn why(question: &WhyQuestion, lanes: &[(NodeId, &LaneReport)], names: &BTreeMap<NodeId, String>) -> Value {
    let mut calls: Vec<_> =
        lanes.iter().flat_map(|(gateway, lane)| lane.calls.iter().map(move |call| (gateway, call))).collect();
    calls.sort_by_key(|(_, call)| Reverse(call.stages.micros()));
    calls.truncate(question.limit);
    let calls: Vec<_> = calls.into_iter().map(|(gateway, call)| describe_call(call, *gateway, names)).collect();
    if question.is_search() {
        return json!({ "calls": calls });
    }

    let mut profile = Profile::default();
    for (_, lane) in lanes {
        profile.absorb(&lane.profile);
    }
    let slowest = if question.subtree.is_some() { profile.recorded() } else { profile.slowest() };
    let mut summary = json!(slowest);
    for (at, part) in slowest.causes.iter().enumerate() {
        summary["causes"][at]["node"] = json!(names.get(&part.node));
        summary["causes"][at]["meaning"] = json!(part.cause.meaning());
    }
    if question.subtree.is_some() || !question.wants_lanes {
        return json!({ "slowest": summary, "calls": calls });
    }
    let mut lanes = lanes.to_vec();
    lanes.sort_by_key(|(node, lane)| (names.get(node), lane.lane));
    let lanes: Vec<_> = lanes.into_iter().map(|(node, lane)| describe_lane(lane, names.get(&node))).collect();
    json!({ "slowest": summary, "calls": calls, "lanes": lanes })
}

fn describe_call(call: &SlowCall, gateway: NodeId, names: &BTreeMap<NodeId, String>) -> Value {
    let mut stages = Vec::new();
    for span in call.stages.spans() {
        let ms = f64::from(span.micros) / 1e3;
        let node = names.get(&span.node);
        stages.push(json!({ "stage": span.stage, "cause": span.cause, "node": node, "ms": ms, "on": span.on }));
    }
    json!({
        "at": call.at,
        "subject": call.subject,
        "client": call.client,
        "seq": call.seq,
        "context": call.to,
        "event": call.event,
        "gateway": names.get(&gateway),
        "ms": call.stages.micros() as f64 / 1e3,
        "stages": stages,
    })
}

fn describe_lane(lane: &LaneReport, node: Option<&String>) -> Value {
    let share = |part: f64, whole: f64| if whole > 0.0 { (part / whole * 1e4).round() / 1e4 } else { 0.0 };
    let micros: f64 = lane.usage.parts().map(|(_, micros)| micros as f64).sum();
    let mut time = Map::new();
    for (activity, part) in lane.usage.parts() {
        time.insert(activity.as_str().into(), share(part as f64, micros).into());
    }
    let (machine, flushes) = (lane.machine, lane.flushes);
    json!({
        "node": node,
        "lane": lane.lane,
        "seconds": (micros / 1e3).round() / 1e3,
        "time": time,
        "stolen": share(machine.stolen.as_secs_f64(), machine.all.as_secs_f64()),
        "other_processes": share(machine.others.as_secs_f64(), machine.all.as_secs_f64()),
        "flushes": flushes.count,
        "mean_flush_ms": (flushes.total.as_micros() / u128::from(flushes.count.max(1))) as f64 / 1e3,
        "longest_flush_ms": flushes.longest.as_micros() as f64 / 1e3,
    })
}
