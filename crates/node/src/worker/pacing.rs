//! Trades a little latency for a lot of CPU when a lane is busy.
//!
//! Most of a small turn's cost is its wakeup, its writes and the flush that it starts, and those cost the same for one
//! event as for a hundred. So a busy lane leaves a gap between the starts of its turns, and sleeps through it without
//! asking to be woken. The gap grows with CPU use, which it in turn lowers; a quiet lane has none.

use std::time::Duration;

use loom_lane::{Activity, Ledger};
use loom_units::Moment;

use crate::clock;

/// The gap grows from nothing to its longest between these shares of a core.
const RELAXED: f64 = 0.1;
const STRAINED: f64 = 0.5;
/// A commit waits out four gaps, so they are kept small beside the time that it takes anyway. Where that is long, the
/// disk, the network or the core is short of something that longer gaps save.
const GAPS_IN_A_COMMIT: u32 = 10;
/// The gap may always grow to this part of the longest.
const ALWAYS_AFFORDABLE: u32 = 4;
/// A sleep shorter than this costs more than it saves.
const SHORTEST_SLEEP: Duration = Duration::from_micros(50);

pub(super) struct Pacing {
    longest_gap: Duration,
    gap: Duration,
    turn_began: Moment,
    measured: (Moment, Duration),
    /// The time spent in turns since then. It exceeds the CPU time if the lane waits for a disk, or for its own core.
    busy: Duration,
    share: f64,
}

impl Pacing {
    pub(super) fn new(longest_gap: Duration, now: Moment) -> Self {
        let (gap, busy) = Default::default();
        Self { longest_gap, gap, turn_began: now, measured: (now, clock::thread_cpu()), busy, share: 0.0 }
    }

    pub(super) fn begin_turn(&mut self, now: Moment) {
        self.turn_began = now;
    }

    pub(super) fn end_turn(&mut self, now: Moment) {
        self.busy += now - self.turn_began;
    }

    /// Lets input pile up until the gap is over or the lane's deadline comes.
    pub(super) fn gather(&self, deadline: Moment, ledger: &mut Ledger) {
        let until = (self.turn_began + self.gap).min(deadline);
        let rest = until - clock::moment();
        if rest >= SHORTEST_SLEEP {
            ledger.sleep(Activity::Pacing, until);
            std::thread::sleep(rest);
        }
    }

    /// Takes the thread's CPU time and its part of the other threads' use. Returns the share of a core lately used,
    /// which counts up to threefold for a lane that never rests, as on a crowded machine.
    pub(super) fn measure(&mut self, now: Moment, cpu: Duration, beside: f64, commit_time: Duration) -> f64 {
        let (then, earlier_cpu) = std::mem::replace(&mut self.measured, (now, cpu));
        let share_of = |time: Duration| time.as_secs_f64() / (now - then).as_secs_f64().max(0.1);
        let (own, busy) = (share_of(cpu.saturating_sub(earlier_cpu)), share_of(std::mem::take(&mut self.busy)));
        // A lane that rests half of the time keeps up, however long its turns take. And one that gets next to no CPU
        // time is not short of it because of its own work, so it would gain nothing by giving some away.
        let starved = (2.0 * busy - 1.0).min(3.0 * own);
        self.share = self.share.midpoint((own + beside).max(starved).min(1.0));
        let affordable = (commit_time / GAPS_IN_A_COMMIT).clamp(self.longest_gap / ALWAYS_AFFORDABLE, self.longest_gap);
        self.gap = affordable.mul_f64(((self.share - RELAXED) / (STRAINED - RELAXED)).clamp(0.0, 1.0));
        self.share
    }
}
