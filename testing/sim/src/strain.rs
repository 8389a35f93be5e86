//! What the runs of [`STRAINED_SEEDS`](crate::STRAINED_SEEDS) add to a plan: work takes time, and nothing is ample or alike.

use std::time::Duration;

use loom_lane::Tuning;
use loom_units::Random;

use crate::dice::{Dice, micros, ms};
use crate::plan::{Fault, Plan};
use crate::simulation::Simulation;
use crate::workloads::{DENSE_ORCHARD_BYTES, Workload};

/// Faults of one machine, after which no event may wait long.
const GENTLE: [Fault; 4] = [Fault::FailingReads, Fault::HangingReads, Fault::Untrim, Fault::Retune];
/// These keep events waiting by themselves, so no run that has them bounds the waits. A long turn holds up all on its
/// lane, and disks that are full refuse events.
const WILD: [Fault; 4] = [Fault::LongTurns, Fault::HangingFlushes, Fault::ShrinkingDisk, Fault::ShrinkingDisks];

/// The least that a lane has for views. Two may not fit in it.
pub(crate) const MIN_VIEW_BYTES: usize = 16 << 10;

/// What holds from the first fault to the end of a run. Healing does not undo it.
#[derive(Debug)]
pub(crate) struct Strain {
    /// The longest that a handler usually takes.
    handler_time: Option<Duration>,
    /// How long the handler takes that plants a branch of the grove.
    planting_time: Option<Duration>,
    read_time: Duration,
    link_bytes_per_second: Option<u64>,
    watchers_stay_away: bool,
}

impl Strain {
    pub(crate) fn apply<W: Workload>(&self, simulation: &mut Simulation<W>) {
        let cluster = &mut simulation.cluster;
        cluster.excuses_stalls = true;
        self.handler_time.into_iter().for_each(|longest| cluster.slow_down_all(longest));
        self.planting_time.into_iter().for_each(|takes| cluster.slow_down("plant", takes));
        (0..cluster.size()).for_each(|node| cluster.slow_reads(node, self.read_time));
        self.link_bytes_per_second.into_iter().for_each(|rate| cluster.limit_rate(rate));
        if self.watchers_stay_away {
            simulation.send_watchers_away();
        }
    }
}

impl Plan {
    /// Adds some strains, and some of the faults that go with them.
    pub(crate) fn add_strain(&mut self, random: &mut Random) -> &mut Strain {
        // An overloaded run's calls have their cost only without a stopwatch.
        if self.shape.tuning.assumed_cost.is_zero() {
            self.shape.tuning.stopwatch = Some(crate::cluster::stopwatch);
        }
        if random.one_in(2) {
            let windows_differ = random.one_in(3);
            let draw = |_| draw_other_tuning(&self.shape.tuning, windows_differ, random);
            self.shape.other_tunings = self.shape.lanes.iter().map(draw).collect();
        }
        let share = 1 + self.faults.len() / 12;
        for &fault in GENTLE.iter().chain(if self.is_gentle { &[][..] } else { &WILD }) {
            self.faults.extend(std::iter::repeat_n(fault, share * random.pick(&[0, 0, 1, 4])));
        }
        let watchers_stay_away = random.one_in(3);
        if watchers_stay_away {
            self.duration = self.duration.max(ms(12_000));
        }
        self.strain.insert(Strain {
            handler_time: random.pick(&[None, Some(micros(100)), Some(ms(2)), Some(ms(10))]),
            planting_time: None,
            read_time: micros(random.pick(&[0, 0, 100, 1000])),
            link_bytes_per_second: random.pick(&[None, Some(1 << 20), Some(10 << 20)]),
            watchers_stay_away,
        })
    }

    /// For many small pages, on disks of which they take a good part.
    pub(crate) fn strain_disks(&mut self, random: &mut Random) {
        self.make_room_for_an_orchard(random);
        self.shape.tuning.resident_bytes = random.pick(&[128 << 10, 1 << 30, 1 << 30]);
        self.shape.tuning.replicas.checkpoint_log_bytes = 256 << 10;
        self.shape.disk_bytes = Some(DENSE_ORCHARD_BYTES * random.pick(&[4, 6, 12]));
        self.add_strain(random);
    }

    /// For terms that end within each checkpoint, which is slow enough to be met. In half of the runs nothing else fails.
    pub(crate) fn shorten_terms(&mut self, random: &mut Random, images_in_term: &[u64]) {
        self.images_in_term = Some(random.pick(images_in_term));
        self.shape.tuning.replicas.image_bytes_per_second = random.pick(images_in_term) as usize * 20;
        (self.is_gentle, self.duration) = (false, ms(random.pick(&[8000, 20_000])));
        if random.one_in(2) {
            self.faults.clear();
        }
    }

    /// For events that take longer than an election, to run or to send.
    pub(crate) fn strain_leaders(&mut self, random: &mut Random) {
        self.make_room_for_an_orchard(random);
        let strain = self.add_strain(random);
        strain.planting_time = random.one_in(2).then(|| ms(300 + random.below(1600)));
        strain.link_bytes_per_second = Some(random.pick(&[200 << 10, 1 << 20]));
    }

    /// The least sizes of other runs would take minutes to repair so much state. Events wait for disks, links and lanes,
    /// whatever the faults.
    fn make_room_for_an_orchard(&mut self, random: &mut Random) {
        let replicas = &mut self.shape.tuning.replicas;
        replicas.message_bytes = random.pick(&[4 << 10, 32 << 10]);
        (replicas.snapshot_bytes_per_second, replicas.image_bytes_per_second) = (32 << 20, 32 << 20);
        replicas.memory_bytes = replicas.memory_bytes.max(1 << 20);
        self.is_gentle = false;
    }
}

/// Changes only what a node's flags can: its budgets of memory, its retry window, and whether it balances.
fn draw_other_tuning(usual: &Tuning, windows_differ: bool, random: &mut Random) -> Tuning {
    let mut tuning = usual.clone();
    let mut vary = |bytes: &mut usize, others: &[usize]| {
        if random.one_in(3) {
            *bytes = random.pick(others);
        }
    };
    vary(&mut tuning.resident_bytes, &[2 << 10, 16 << 10, 1 << 30]);
    vary(&mut tuning.replicas.tail_bytes, &[4 << 10, 64 << 10, 512 << 20]);
    vary(&mut tuning.replicas.memory_bytes, &[(80 << 10).max(4 * usual.replicas.message_bytes), 40 << 20]);
    vary(&mut tuning.memory.queues, &[16 << 10, 256 << 10]);
    vary(&mut tuning.memory.open_calls, &[16 << 10, 256 << 10]);
    vary(&mut tuning.memory.snapshot_reads, &[4 << 10, 256 << 10]);
    vary(&mut tuning.memory.views, &[MIN_VIEW_BYTES, 256 << 10]);
    // Parked tasks keep their room until an operator acts, so with less a call may rightly be refused for good.
    vary(&mut tuning.memory.tasks, &[4 << 20]);
    tuning.is_balancing_off = random.one_in(4);
    if windows_differ {
        tuning.retry_window = usual.retry_window.min(ms(random.pick(&[4000, 15_000, 600_000])));
    }
    tuning
}
