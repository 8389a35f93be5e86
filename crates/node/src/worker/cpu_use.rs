//! Measures a lane's share of a core, for the balancer.

use std::time::Duration;

use loom_units::Moment;

use crate::os::clock;

pub(super) struct CpuUse {
    measured: (Moment, Duration),
    /// The time spent in turns since then. It exceeds the CPU time if the lane waits for a disk, or for its own core.
    busy: Duration,
    share: f64,
}

impl CpuUse {
    pub(super) fn new(now: Moment) -> Self {
        Self { measured: (now, clock::thread_cpu()), busy: Duration::ZERO, share: 0.0 }
    }

    pub(super) fn note_turn(&mut self, took: Duration) {
        self.busy += took;
    }

    /// Takes the thread's CPU time and its part of the other threads' use. Returns the share of a core lately used,
    /// which counts up to threefold for a lane that never rests, as on a crowded machine.
    pub(super) fn measure(&mut self, now: Moment, cpu: Duration, beside: f64) -> f64 {
        let (then, earlier_cpu) = std::mem::replace(&mut self.measured, (now, cpu));
        let share_of = |time: Duration| time.as_secs_f64() / (now - then).as_secs_f64().max(0.1);
        let (own, busy) = (share_of(cpu.saturating_sub(earlier_cpu)), share_of(std::mem::take(&mut self.busy)));
        // A lane that rests half of the time keeps up, however long its turns take. And one that gets next to no CPU
        // time is not short of it because of its own work, so it would gain nothing by giving some away.
        let starved = (2.0 * busy - 1.0).min(3.0 * own);
        self.share = self.share.midpoint((own + beside).max(starved).min(1.0));
        self.share
    }
}
