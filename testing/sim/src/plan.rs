//! What a seed decides before its run begins.
//!
//! Each run has only some kinds of fault, and its own sizes and rates. With everything at once in every run, the
//! cluster would be down most of the time, and the rarer paths would never be reached.

use std::time::Duration;

use loom_lane::Tuning;
use loom_protocol::Timeouts;
use loom_units::Random;

use crate::dice::{Dice, micros, ms};
use crate::strain::Strain;

/// The machines that a run starts with.
#[derive(Clone, Debug)]
pub struct Shape {
    /// How many lanes each node has.
    pub lanes: Vec<usize>,
    /// About how long a packet takes.
    pub latency: Duration,
    /// How many machines may be lost.
    pub tolerate: u8,
    /// That of every node which has no other.
    pub tuning: Tuning,
    /// Those of the first nodes, if they differ. A node that restarts may take any of them.
    pub other_tunings: Vec<Tuning>,
    /// The size of every disk, if they have one.
    pub disk_bytes: Option<u64>,
    /// Among how many zones the nodes are dealt in turn, if any.
    pub zones: Option<usize>,
}

impl Shape {
    /// So many nodes of one lane, which checkpoint and evict all the time, and explain every call.
    pub fn of(nodes: usize) -> Self {
        let mut tuning = Tuning { resident_bytes: 16 << 10, slow_call: Duration::ZERO, ..Tuning::default() };
        tuning.backup_stretch_bytes = 64;
        tuning.replicas.checkpoint_log_bytes = 1 << 10;
        tuning.replicas.retained_log_bytes = 2 << 10;
        Self {
            lanes: vec![1; nodes],
            latency: micros(300),
            tolerate: 2,
            tuning,
            other_tunings: Vec::new(),
            disk_bytes: None,
            zones: None,
        }
    }

    /// In most runs, retry records need several pages. In some, a client that sends no `ack` soon meets its bound.
    pub(crate) fn draw_record_limits(&mut self, random: &mut Random) {
        let records = &mut self.tuning.records;
        records.page_bytes = random.pick(&[150, 600, records.page_bytes]);
        records.server_bytes = random.pick(&[12 << 10, records.server_bytes]);
    }

    fn draw(random: &mut Random) -> Self {
        let nodes = random.pick(&[5, 5, 5, 6, 6, 7, 8, 9]);
        let most_lanes = random.pick(&[1, 1, 2]);
        let mut tuning = Tuning {
            backup_stretch_bytes: 2 << 10,
            retry_window: ms(random.pick(&[4000, 15_000, 600_000, 600_000])),
            resident_bytes: random.pick(&[2 << 10, 16 << 10, 1 << 30]),
            ..Tuning::default()
        };
        let replicas = &mut tuning.replicas;
        replicas.checkpoint_log_bytes = random.pick(&[200, 2 << 10, 16 << 10]);
        replicas.checkpoint_age = ms(random.pick(&[300, 3000, 60_000]));
        replicas.scrub_rest = replicas.checkpoint_age;
        replicas.erase_within = replicas.checkpoint_age * 32;
        replicas.retained_log_bytes = random.pick(&[500, 8 << 10, 1 << 20]);
        // Five replicas share it. With 80 KiB, each has a backlog of 2 KiB, and gives credit for 8.
        replicas.memory_bytes = random.pick(&[80 << 10, 40 << 20]);
        replicas.tail_bytes = random.pick(&[4 << 10, 512 << 20]);
        replicas.message_bytes = random.pick(&[300, 4 << 10, 256 << 10]);
        replicas.memory_bytes /= random.pick(&[4, 1]);
        replicas.snapshot_bytes_per_second = random.pick(&[50 << 10, 32 << 20]);
        replicas.image_bytes_per_second = replicas.snapshot_bytes_per_second;
        if random.one_in(3) {
            replicas.replication = loom_replica::Replication::Eager;
        }
        let lanes = (0..nodes).map(|_| 1 + random.index(most_lanes)).collect();
        let latency = random.between(micros(100), ms(3));
        // Half the runs explain every call. The others leave most calls on the direct path, which explains none. The choice
        // takes no draw of its own, so that the seeds which once found faults keep their plans.
        tuning.slow_call = if latency.as_micros().is_multiple_of(2) { Duration::ZERO } else { ms(50) };
        // Nor does this one. The pages here are small, and get deltas only if those are cheap.
        tuning.replicas.delta_charge_bytes = [0, 0, 16, 64, 256, 2048][latency.as_micros() as usize / 2 % 6];
        tuning.replicas.segment_bytes = [600, 4 << 10, 64 << 20][latency.as_micros() as usize / 12 % 3];
        Self { lanes, latency, tolerate: 2, tuning, other_tunings: Vec::new(), disk_bytes: None, zones: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    Kill,
    PowerLoss,
    /// An orderly one.
    Restart,
    /// To the disk.
    Harm,
    Destroy,
    Pause,
    Isolate,
    Join,
    Drain,
    /// A claim of high load, which sets the balancer going.
    Heat,
    FullDisk,
    Blackout,
    Partition,
    Weather,
    SlowDisk,
    ClockJump,
    /// Rounds of faults at the replicas of one shard.
    Targeted,
    /// The handler of a timer or follow-up hangs once, and the watchdog finds it poisoned.
    Hang,
    /// A node can't run timers and follow-ups.
    OldBuild,
    /// A node's next few handlers take up to almost their limit.
    LongTurns,
    FailingReads,
    HangingReads,
    HangingFlushes,
    /// Another program takes most of what is free on one disk.
    ShrinkingDisk,
    /// The same on all of them.
    ShrinkingDisks,
    /// A restart that brings trimmed entries back.
    Untrim,
    /// A restart with other settings.
    Retune,
}

/// The faults of one machine, after which no event may wait long.
const GENTLE: [Fault; 11] = {
    use Fault::*;
    [Kill, PowerLoss, Restart, Harm, Destroy, Pause, Isolate, Join, Drain, Heat, FullDisk]
};
const WILD: [Fault; 7] = [
    Fault::Targeted,
    Fault::Targeted,
    Fault::Blackout,
    Fault::Partition,
    Fault::Weather,
    Fault::SlowDisk,
    Fault::ClockJump,
];

#[derive(Debug)]
pub(crate) struct Plan {
    pub(crate) shape: Shape,
    pub(crate) duration: Duration,
    pub(crate) clients: usize,
    /// The most events that one client has in flight.
    pub(crate) pipeline: usize,
    pub(crate) event_interval: Duration,
    pub(crate) move_interval: Duration,
    pub(crate) retirement_interval: Option<Duration>,
    /// A kind that is here twice is twice as likely.
    pub(crate) faults: Vec<Fault>,
    pub(crate) fault_interval: Duration,
    pub(crate) longest_fault: Duration,
    pub(crate) is_gentle: bool,
    /// Whether all jumps befall the clock of one machine, which may then cost nothing but time.
    pub(crate) has_one_bad_clock: bool,
    /// A node that has been down for so long, when the faults begin, that the others have forgotten its clock.
    pub(crate) absent: Option<usize>,
    /// Whether most clients give up the events that are declined.
    pub(crate) gives_up: bool,
    pub(crate) strain: Option<Strain>,
    /// If set, a term ends within its checkpoint once it has proposed about so many bytes of images.
    pub(crate) images_in_term: Option<u64>,
}

impl Plan {
    pub(crate) fn draw(random: &mut Random) -> Self {
        let is_gentle = random.one_in(5);
        let mut faults = Vec::new();
        for &fault in GENTLE.iter().chain(if is_gentle { &[][..] } else { &WILD }) {
            let is_rare = matches!(fault, Fault::Destroy | Fault::Join | Fault::Drain | Fault::Blackout);
            faults.extend(std::iter::repeat_n(fault, random.pick(if is_rare { &[0, 0, 1] } else { &[0, 0, 1, 4] })));
        }
        let duration = ms(if is_gentle { 18_000 } else { random.pick(&[2500, 2500, 5000, 5000, 12_000]) });
        // A few runs are slowed down, to reach what comes only with time: replaced replicas, adopted shards, sweeps.
        let stretch = if !is_gentle && random.one_in(20) { 6 } else { 1 };
        Self {
            shape: Shape::draw(random),
            duration: duration * stretch,
            clients: 2 + random.index(7),
            pipeline: random.pick(&[1, 3, 6]),
            event_interval: ms(if is_gentle { 200 } else { random.pick(&[30, 100, 200]) }) * stretch,
            retirement_interval: None,
            move_interval: random.between(ms(30), ms(1000)) * stretch,
            faults,
            fault_interval: random.between(ms(100), ms(1000)) * stretch.min(3),
            longest_fault: ms(if is_gentle { 14_000 } else { random.pick(&[600, 2000, 5000]) }) * stretch,
            is_gentle,
            has_one_bad_clock: false,
            absent: None,
            gives_up: false,
            strain: None,
            images_in_term: None,
        }
    }

    /// A run whose calls take so long that many are declined, while packets are repeated and late. Its timeouts are short, so
    /// that few calls make a long queue.
    pub(crate) fn draw_for_overload(random: &mut Random) -> Self {
        let mut plan = Self::draw(random);
        plan.shape.tuning.timeouts = Timeouts::new(ms(random.pick(&[1500, 2500])), ms(500));
        plan.shape.tuning.assumed_cost = ms(random.pick(&[20, 50, 120]));
        plan.shape.tuning.retry_window = Tuning::default().retry_window;
        plan.duration = ms(4000);
        plan.clients = 8 + random.index(12);
        plan.event_interval = ms(50);
        plan.faults.extend([Fault::Weather].repeat(1 + plan.faults.len() / 3));
        // A client that keeps trying waits for as long as it is declined.
        plan.is_gentle = false;
        plan.gives_up = true;
        plan
    }

    /// A run in which one machine's clock keeps jumping while others are down, handlers hang and builds are old.
    /// Most of these clusters tolerate the loss of only one machine.
    pub(crate) fn draw_for_timers(random: &mut Random) -> Self {
        let mut plan = Self::draw(random);
        if !random.one_in(4) {
            plan.shape.tolerate = 1;
            plan.shape.lanes.truncate(random.pick(&[3, 3, 3, 4, 5]));
        }
        plan.has_one_bad_clock = true;
        let share = 1 + plan.faults.len() / 6;
        let mut more = vec![Fault::ClockJump, Fault::ClockJump, Fault::Kill, Fault::OldBuild];
        // A quarantine lasts for a retry window, which a run must be able to wait out. A hang is also an outage.
        if plan.shape.tuning.retry_window <= ms(15_000) && !plan.is_gentle {
            more.push(Fault::Hang);
        }
        plan.faults.extend(more.repeat(share));
        if random.one_in(2) {
            plan.absent = Some(random.index(plan.shape.lanes.len()));
        }
        plan
    }
}
