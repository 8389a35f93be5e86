//! The benchmarks whose instructions are counted, with their stages and bounds.

/// A run of one of the benchmarks of `emberfall-game`. It marks what is to be counted with `benches/callgrind`.
pub(super) struct Benchmark {
    pub(super) name: &'static str,
    pub(super) program: &'static str,
    pub(super) arguments: &'static str,
    /// An instruction goes to the innermost function of its chain of calls that some stage's pattern matches, and there to the
    /// first such stage. So `memcpy` and the allocator count for their callers.
    pub(super) stages: &'static [Stage],
}

pub(super) struct Stage {
    pub(super) name: &'static str,
    pub(super) pattern: &'static str,
    pub(super) cost: Cost,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cost {
    /// The benchmark's own work, which is left out of the total.
    Harness,
    /// Instructions for an event, in the release profile without link-time optimization.
    AtMost(u64),
}

const fn stage(name: &'static str, bound: u64, pattern: &'static str) -> Stage {
    Stage { name, pattern, cost: Cost::AtMost(bound) }
}

const fn harness(pattern: &'static str) -> Stage {
    Stage { name: "the benchmark itself", pattern, cost: Cost::Harness }
}

pub(super) const BENCHMARKS: &[Benchmark] = &[
    Benchmark { name: "lanes", program: "lanes", arguments: "5000 150000 60000", stages: LANES },
    Benchmark { name: "mix", program: "events", arguments: "mix 1 5", stages: &of_events(18_100) },
    Benchmark { name: "trade", program: "events", arguments: "trade 1 5", stages: &of_events(18_300) },
    Benchmark { name: "walk", program: "events", arguments: "walk 1 5", stages: &of_events(6_880) },
    Benchmark { name: "travel", program: "events", arguments: "travel 1 5", stages: &of_events(91_500) },
];

/// An engine by itself has one stage, since the compiler freely moves code between its parts.
const fn of_events(bound: u64) -> [Stage; 2] {
    [
        harness(r"^<?events::"),
        stage(
            "engine and handler",
            bound,
            r"^<?(loom_runtime|emberfall|loom_engine::(arrival|background|engine|executor|intake|job|scheduling|txn))::",
        ),
    ]
}

const LANES: &[Stage] = &[
    harness(r"^<?(lanes::(players|disk)|lanes::cluster::Cluster::pass_on|emberfall_check)|decode_node_frame"),
    stage("packing and unpacking", 7_000, r"^<?(loom_replica::payload|loom_pages::batch::shapes)"),
    stage("heir", 6_000, r"^<?loom_store::(warm|standby)"),
    stage(
        "images",
        8_000,
        r"^<?loom_store::(builder|block|rewriter|copying|merge|chains|ledger|thinning)|State::image|advance_checkpoint",
    ),
    stage("tail and filter", 1_500, r"^<?loom_store::(tail|batch_filter)"),
    stage("reading pages", 1_600, r"^<?loom_store::"),
    stage("timing ledger", 800, r"^<?loom_\w+::(timing|wait_log|wait_report)::"),
    stage("replies", 1_200, r"send_client|ClientOutbox::flush"),
    stage("packets", 1_500, r"^<?(loom_gateway::network::(outbox|packet)|loom_replica::message)|handle_packet"),
    stage(
        "engine",
        19_000,
        r"^<?loom_engine::(background|engine|executor|intake|job|retry_records|scheduling|state|txn)",
    ),
    stage(
        "decoding and gateway",
        6_500,
        r"^<?(loom_gateway|loom_lane::requests)|collect_from_engines|deliver_(local|own)|read_calls",
    ),
    stage("Raft", 1_800, r"^<?(loom_replica|raft)::"),
    stage("loop and control", 2_400, r"^<?(loom_lane|loom_cluster|lanes::cluster)"),
];
