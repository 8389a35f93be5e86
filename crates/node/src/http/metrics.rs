//! `GET /metrics`. Everything is read at the time of the request, from what the lanes last published.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use loom_lane::{MessageCounts, MessageKind, Usage};
use loom_protocol::timing::Cause;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, prometheus_text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use super::event_metrics::EventMetrics;
use crate::config::REFUSED_TOKENS;
use crate::logging;
use crate::metrics::{LaneMetrics, Latencies};
use crate::node::Node;
use crate::os::clock;
use crate::os::stdio::DROPPED_LINES;
use crate::supervision::poisoned;

pub(super) const CONTENT_TYPE: &str = prometheus_text::CONTENT_TYPE;

/// Reads one lane's part of a metric.
type Part = fn(&LaneMetrics) -> u64;

const GAUGES: &[(&str, &str, Part)] = &[
    ("loom_lanes", "Cores that the node uses.", |_| 1),
    ("loom_shards_led", "Shards that the node leads.", |lane| lane.gauges.shards_led),
    ("loom_replicas", "Replicas of shards that the node holds.", |lane| lane.gauges.replicas),
    ("loom_contexts", "Contexts in the shards that it leads.", |lane| lane.gauges.contexts),
    ("loom_dead_letters", "Rejected follow-ups that those shards keep.", |lane| lane.gauges.dead_letters),
    ("loom_open_tasks", "Tasks that are under way in those shards.", |lane| lane.gauges.open_tasks),
    ("loom_parked_tasks", "Tasks that wait there for an operator.", |lane| lane.gauges.parked_tasks),
    ("loom_nearly_full_contexts", "Contexts that have passed three quarters of a limit.", |lane| {
        lane.gauges.nearly_full.chunk_by(|a, b| a.context == b.context).count() as u64
    }),
    ("loom_resident_bytes", "Memory taken by resident contexts.", |lane| lane.gauges.resident_bytes),
    ("loom_open_calls", "Calls of the node's clients that await an answer.", |lane| lane.gauges.open_calls),
    (
        "loom_postponed",
        "Timers, tasks and follow-ups that this build can't run, or that wait for room for a task.",
        |lane| lane.gauges.postponed,
    ),
    ("loom_cluster_tolerates", "How many more machines may be lost.", |lane| lane.gauges.cluster_tolerates),
    ("loom_cluster_should_tolerate", "The `tolerate` of `init`.", |lane| lane.gauges.cluster_should_tolerate),
    ("loom_cluster_unavailable_shards", "Shards without a leader or a quorum.", |lane| {
        lane.gauges.cluster_unavailable_shards
    }),
    ("loom_cluster_full_shards", "Shards that refuse events which add data.", |lane| lane.gauges.cluster_full_shards),
    ("loom_cluster_cores", "The cores of all the nodes that take work.", |lane| lane.gauges.cluster_cores),
    ("loom_cluster_cores_wanted", "The cores that the load calls for.", |lane| lane.gauges.cluster_cores_wanted),
    ("loom_websockets", "Open WebSockets.", |lane| lane.clients.websockets),
    ("loom_peer_connections", "Open links to other nodes.", |lane| lane.peers.connections),
    ("loom_peer_dials_waiting", "Links that the node can't afford to dial yet.", |lane| lane.peers.dials_waiting),
    ("loom_searches_waiting", "Silent shards whose replicas the node can't afford to ask yet.", |lane| {
        lane.gauges.searches_waiting
    }),
];

const COUNTERS: &[(&str, &str, Part)] = &[
    ("loom_events", "Events that ran to their end here.", |lane| lane.gauges.events),
    ("loom_cross_shard_events", "Those of them that spanned shards.", |lane| lane.gauges.cross_shard_events),
    ("loom_straight_calls", "Events that met no obstacle, and took the short way through the engine.", |lane| {
        lane.gauges.straight_calls
    }),
    ("loom_direct_calls", "Calls that ran on the lane that read them, and were answered in good time.", |lane| {
        lane.gauges.direct_calls
    }),
    ("loom_overloaded", "Calls that found a queue full or too long.", |lane| lane.gauges.overloaded),
    ("loom_handler_failures", "Events that were rejected with handler_failed.", |lane| lane.gauges.handler_failures),
    ("loom_timers_rejected", "Timers whose events were rejected.", |lane| lane.gauges.timers_rejected),
    ("loom_task_failures", "Tries of tasks that ended without a result.", |lane| lane.gauges.task_failures),
    ("loom_elections", "Elections won.", |lane| lane.gauges.elections),
    ("loom_moves", "Subtrees moved away.", |lane| lane.gauges.moves),
    ("loom_repair_bytes_read", "Bytes read to bring other replicas up to date.", |lane| lane.gauges.repair_bytes_read),
    ("loom_repair_bytes_sent", "What those came to in the network.", |lane| lane.gauges.repair_bytes_sent),
    ("loom_outputs_sent", "Outputs sent to subscribers.", |lane| lane.clients.outputs),
    ("loom_clients_handed_over", "WebSockets handed to another lane.", |lane| lane.clients.handed_over),
    ("loom_clients_evicted", "WebSockets ended for misbehaving or not reading.", |lane| lane.clients.evicted),
    ("loom_clients_throttled", "Times that a WebSocket had to wait for its rate.", |lane| lane.clients.throttled),
    ("loom_peer_messages_sent", "Packets sent to other nodes.", |lane| lane.peers.messages_out),
    ("loom_peer_messages_received", "Packets from other nodes.", |lane| lane.peers.messages_in),
    ("loom_peer_messages_dropped", "Packets dropped at a full queue, or for want of a link.", |lane| {
        lane.peers.dropped
    }),
    ("loom_peer_bytes_sent", "Bytes sent to other nodes.", |lane| lane.peers.bytes_out),
    ("loom_peer_bytes_received", "Bytes from other nodes.", |lane| lane.peers.bytes_in),
    ("loom_peer_dials", "Dials for links to other nodes.", |lane| lane.peers.dials),
    ("loom_peer_dials_failed", "Those of them that led to no link.", |lane| lane.peers.failed_dials),
    ("loom_search_rounds", "Times that a silent shard's replicas were asked who leads.", |lane| {
        lane.gauges.search_rounds
    }),
    ("loom_turns", "Times that a lane woke and ran.", |lane| lane.turns),
];

const REPLIES: &[(&str, Part)] = &[
    ("ok", |lane| lane.clients.ok),
    ("rejected", |lane| lane.clients.rejected),
    ("retryable", |lane| lane.clients.retryable),
    ("refused", |lane| lane.clients.refused),
];

pub(super) fn render(node: &Node) -> String {
    let mut registry = Registry::default();
    registry.register_collector(Box::new(Snapshot::of(node)));
    registry.register_collector(Box::new(EventMetrics::of(&node.metrics())));
    let mut page = String::new();
    prometheus_text::encode(&mut page, &registry).expect("writing to a string can't fail");
    page
}

/// A name, its help and its value.
type Figure<T> = (&'static str, &'static str, T);

#[derive(Debug)]
struct Snapshot {
    gauges: Vec<Figure<u64>>,
    counters: Vec<Figure<f64>>,
    replies: Vec<(&'static str, u64)>,
    messages_sent: MessageCounts,
    checkpoints: BTreeMap<&'static str, u64>,
    latency: Latencies,
    /// For each lane.
    usage: Vec<Usage>,
    slowest_seconds: BTreeMap<(Cause, String), f64>,
}

impl Snapshot {
    fn of(node: &Node) -> Self {
        let lanes = node.metrics();
        let sum = |part: &Part| lanes.iter().map(part).sum::<u64>();
        let serving = lanes.iter().all(|lane| lane.gauges.serving);
        let is_disk_full = lanes.iter().any(|lane| lane.gauges.is_disk_full);
        let memory = memory_stats::memory_stats().map_or(0, |memory| memory.physical_mem);
        let hung = poisoned::load(&node.config).len();
        let connections = node.config.limits.client_connections;

        let mut gauges = vec![
            ("loom_serving", "1 if the node is in a founded cluster and its disk works.", u64::from(serving)),
            ("loom_connection_limit", "Clients' connections that the open-file limit allows.", connections as u64),
            (
                "loom_hung_calls",
                "Calls whose handlers never returned or aborted here, within the retry window.",
                hung as u64,
            ),
            ("loom_disk_full", "1 if the disk has room only for checkpoints.", u64::from(is_disk_full)),
            ("loom_memory_budget_bytes", "What all bounds on memory add up to.", node.config.memory_bytes as u64),
            ("process_resident_memory_bytes", "The memory of the process.", memory as u64),
        ];
        gauges.extend(key_gauges(node));
        gauges.extend(GAUGES.iter().map(|(name, help, part)| (*name, *help, sum(part))));
        let mut counters = vec![
            ("process_cpu_seconds", "The CPU time of the process.", clock::process_cpu().as_secs_f64()),
            ("loom_handler_panics", "Handlers that panicked.", logging::HANDLER_PANICS.load(Relaxed) as f64),
            (
                "loom_output_lines_dropped",
                "Lines that the log's reader did not take.",
                DROPPED_LINES.load(Relaxed) as f64,
            ),
        ];
        let refused = REFUSED_TOKENS.load(Relaxed) as f64;
        counters.push((
            "loom_tokens_refused",
            "Tokens that were refused, other than as expired or malformed.",
            refused,
        ));
        let machine = node.machine.lock().totals();
        counters.extend([
            ("loom_cores_seconds", "The time of the cores that the node may run on.", machine.all.as_secs_f64()),
            ("loom_cores_stolen_seconds", "What the host took of that.", machine.stolen.as_secs_f64()),
            ("loom_cores_others_seconds", "What other processes used of it.", machine.others.as_secs_f64()),
        ]);
        if let Some(storage) = node.storage.upgrade() {
            if let Some(space) = storage.space() {
                gauges.extend([
                    ("loom_disk_budget_bytes", "What the log and the page stores may take.", space.bytes),
                    ("loom_disk_budget_left_bytes", "What they may still take.", space.free_bytes),
                    ("loom_disk_log_bytes", "What the log takes.", space.log_bytes),
                ]);
            }
            let (disk, read) = (storage.counters(), |count: &AtomicU64| count.load(Relaxed) as f64);
            counters.extend([
                ("loom_log_flushes", "Flushes of the log.", read(&disk.log_flushes)),
                ("loom_log_flush_seconds", "The time that they took.", read(&disk.log_flush_micros) / 1e6),
                ("loom_log_bytes", "Bytes written to the log.", read(&disk.log_bytes)),
                ("loom_log_copied_bytes", "Bytes copied within the log.", read(&loom_storage::LOG_COPIED_BYTES)),
                ("loom_pages_written", "Pages written by checkpoints.", read(&disk.pages_written)),
                ("loom_segment_bytes", "Bytes written to the page stores.", read(&disk.segment_bytes)),
                ("loom_disk_failures", "Writes that failed and were tried again.", read(&disk.failed_writes)),
            ]);
        }
        if let Ok(disk) = rustix::fs::statvfs(&node.config.data) {
            gauges.extend([
                ("loom_disk_size_bytes", "The size of the data directory's disk.", disk.f_blocks * disk.f_frsize),
                ("loom_disk_free_bytes", "The space left on it.", disk.f_bavail * disk.f_frsize),
            ]);
        }
        counters.extend(COUNTERS.iter().map(|(name, help, part)| (*name, *help, sum(part) as f64)));
        let mut latency = Latencies::default();
        for lane in &lanes {
            latency.add_between(&Latencies::default(), &lane.clients.latency);
        }
        let replies = REPLIES.iter().map(|(outcome, part)| (*outcome, sum(part))).collect();
        // One series is there from the start, so that a query can tell no slow calls from no metric.
        let mut slowest_seconds = BTreeMap::from([((Cause::Unknown, node.config.settings.identity.name.clone()), 0.0)]);
        for (cause, name, seconds) in lanes.iter().flat_map(|lane| &lane.slowest_seconds) {
            *slowest_seconds.entry((*cause, name.clone())).or_default() += seconds;
        }
        let mut checkpoints = BTreeMap::new();
        for &(reason, count) in lanes.iter().flat_map(|lane| &lane.gauges.checkpoints) {
            *checkpoints.entry(reason).or_default() += count;
        }
        let usage = lanes.iter().map(|lane| lane.usage).collect();
        let messages_sent = std::array::from_fn(|kind| lanes.iter().map(|lane| lane.gauges.messages_sent[kind]).sum());
        Self { gauges, counters, replies, messages_sent, checkpoints, latency, usage, slowest_seconds }
    }
}

/// All are zero on an insecure node.
fn key_gauges(node: &Node) -> [Figure<u64>; 3] {
    let validities = node.tls().map(|tls| tls.validities.clone()).unwrap_or_default();
    let expiry = validities.iter().map(|validity| validity.until_s.max(0) as u64).min().unwrap_or(0);
    let overdue = validities.iter().filter(|validity| validity.is_overdue()).count();
    let faults = node.config.keys.as_ref().map_or(0, |keys| keys.faults().len());
    [
        ("loom_certificate_expiry_timestamp_seconds", "When the first of the node's certificates expires.", expiry),
        (
            "loom_certificates_overdue",
            "Certificates with under a fifth of their life, and two weeks, left.",
            overdue as u64,
        ),
        (
            "loom_key_faults",
            "Files and URLs of keys that can't be used, so that older keys are in force.",
            faults as u64,
        ),
    ]
}

impl Collector for Snapshot {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        for (name, help, value) in &self.gauges {
            out.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(value)?;
        }
        for (name, help, value) in &self.counters {
            let mut counter = out.encode_descriptor(name, help, None, MetricType::Counter)?;
            counter.encode_counter::<NoLabelSet, _, u64>(value, None)?;
        }
        let mut replies = out.encode_descriptor("loom_replies", "Replies to clients.", None, MetricType::Counter)?;
        for (outcome, count) in &self.replies {
            replies.encode_family(&[("outcome", *outcome)])?.encode_counter::<NoLabelSet, _, u64>(count, None)?;
        }
        let help = "What the packets to other nodes held. One packet may hold many.";
        let mut sent = out.encode_descriptor("loom_peer_envelopes_sent", help, None, MetricType::Counter)?;
        for (kind, count) in MessageKind::LABELS.into_iter().zip(&self.messages_sent) {
            sent.encode_family(&[("kind", kind)])?.encode_counter::<NoLabelSet, _, u64>(count, None)?;
        }
        let help = "Checkpoints that the node's leaders have begun.";
        let mut checkpoints = out.encode_descriptor("loom_checkpoints", help, None, MetricType::Counter)?;
        for (reason, count) in &self.checkpoints {
            checkpoints.encode_family(&[("reason", *reason)])?.encode_counter::<NoLabelSet, _, u64>(count, None)?;
        }
        let help = "All of each lane's time, by what it went to.";
        let mut lanes = out.encode_descriptor("loom_lane_seconds", help, None, MetricType::Counter)?;
        for (lane, usage) in self.usage.iter().enumerate() {
            for (activity, micros) in usage.parts() {
                let labels = [("lane", &*lane.to_string()), ("activity", activity.as_str())];
                lanes.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(&(micros as f64 / 1e6), None)?;
            }
        }
        let help =
            "The time of each lane's slowest 1% of calls in each 10 s, by its cause and the node at which that lay.";
        let mut slowest = out.encode_descriptor("loom_slowest_calls_seconds", help, None, MetricType::Counter)?;
        for ((cause, node), seconds) in &self.slowest_seconds {
            let labels = [("cause", cause.as_str()), ("at", node)];
            slowest.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(seconds, None)?;
        }

        // Two buckets to each doubling are enough here. The last one also holds everything above it.
        let fine: Vec<_> = self.latency.buckets().collect();
        let mut buckets: Vec<_> = fine.as_chunks().0.iter().map(|[low, high]| (high.0, low.1 + high.1)).collect();
        if let Some((bound, _)) = buckets.last_mut() {
            *bound = f64::INFINITY;
        }
        let help = "From reading a call to sending its reply.";
        out.encode_descriptor("loom_call_duration_seconds", help, None, MetricType::Histogram)?
            .encode_histogram::<NoLabelSet>(self.latency.total.as_secs_f64(), self.latency.count(), &buckets, None)
    }
}
