//! When a follower that is to keep warm takes its steps (`docs/internals/storage.md`).
//!
//! Following the log costs little, but building a shard's pages for the first time takes seconds of a core. An heir often begins
//! with that just after a failure, when its machine has least time. So a step that leaves pages to build is followed by a rest.

use std::time::Duration;

use loom_units::{Moment, Silence};

use crate::message::Warmth;

/// How often a warm follower applies what has been committed. A takeover has at most this much left to do.
const STEP_INTERVAL: Duration = Duration::from_millis(20);
/// On a lane that has events to run, an heir rests so many times as long as its step took. A transferee rests as long as it took.
const HEIR_RESTS: u32 = 4;
/// No rest is longer, since the entries wait meanwhile.
const LONGEST_REST: Duration = Duration::from_millis(100);

/// The default is that of a follower which has not been asked to keep warm.
#[derive(Default)]
pub(super) struct Warming {
    asked: Warmth,
    /// A request outlasts an election, and a leader's change of mind.
    until: Moment,
    step_began: Moment,
    step_due: Moment,
}

impl Warming {
    #[inline]
    pub(super) fn note_request(&mut self, now: Moment, asked: Warmth) {
        if asked != Warmth::Cold {
            (self.asked, self.until) = (asked, now + Silence::Stuck.after());
        }
    }

    /// When the follower is to go cold, if that has yet to come.
    #[inline]
    pub(super) fn ends(&self, now: Moment) -> Option<Moment> {
        (now < self.until).then_some(self.until)
    }

    pub(super) fn step_due(&self) -> Moment {
        self.step_due
    }

    pub(super) fn begin_step(&mut self, now: Moment) {
        self.step_began = now;
    }

    pub(super) fn end_step(&mut self, now: Moment, has_pages_to_build: bool, is_lane_idle: bool) {
        let rests = if self.asked == Warmth::Heir { HEIR_RESTS } else { 1 };
        self.step_due = match (has_pages_to_build, is_lane_idle) {
            (false, _) => self.step_began + STEP_INTERVAL,
            (true, true) => now,
            (true, false) => now + ((now - self.step_began) * rests).min(LONGEST_REST),
        };
    }
}
