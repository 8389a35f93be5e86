//! Keeps the copying of one side of a shard's moves to a share of its lane's time.
//!
//! The lane says how large that share is, since it knows how much time its calls leave. An engine does not: the calls that copying
//! holds up wait in sockets.

use std::time::Duration;

use loom_units::Moment;

use crate::core::Core;
use crate::scheduling::time_slice::{SLICE, TimeSlice};

/// A longer gap between turns is a stall, and says nothing of the next.
const MAX_TURN: Duration = Duration::from_millis(60);
/// Copying rests no longer than this, even if it has lost the core for a while.
const MAX_REST: Duration = Duration::from_millis(40);

pub(super) struct Pace {
    pub(super) share: f32,
    /// How far apart the lane's turns have lately been while moves were under way.
    pub(super) turn_length: Duration,
    last_turn: Option<Moment>,
    /// When the copying so far will have had no more than its share.
    pub(super) paid_at: Moment,
    /// What it has taken since the lane last asked.
    pub(super) spent: Duration,
}

impl Default for Pace {
    fn default() -> Self {
        Self { share: 0.5, turn_length: Duration::ZERO, last_turn: None, paid_at: Moment(0), spent: Duration::ZERO }
    }
}

impl Pace {
    pub(super) fn note_turn(&mut self, now: Moment) {
        let elapsed = self.last_turn.replace(now).map_or(Duration::ZERO, |last| now - last);
        self.turn_length = (self.turn_length + elapsed.min(MAX_TURN)) / 2;
    }

    /// No move is under way.
    pub(super) fn rest(&mut self) {
        (self.turn_length, self.last_turn) = (Duration::ZERO, None);
    }

    pub(super) fn is_paid(&self, now: Moment) -> bool {
        now >= self.paid_at
    }

    /// Lets `copy` work for a slice that suits the length of the turns, and books the time that it takes.
    pub(super) fn spend<T>(&mut self, core: &mut Core, copy: impl FnOnce(&mut Core, TimeSlice) -> T) -> T {
        let began = core.stopwatch.map(|now| now());
        let result = copy(core, core.time_slice(SLICE.max(self.turn_length.mul_f32(self.share))));
        if let Some((now, began)) = core.stopwatch.zip(began) {
            self.book(core.now.moment, now() - began);
        }
        result
    }

    fn book(&mut self, now: Moment, took: Duration) {
        self.spent += took;
        self.paid_at = (self.paid_at.max(now) + took.div_f32(self.share)).min(now + took + MAX_REST);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copying_gets_its_share_though_its_steps_overrun_their_slices() {
        for (share, step) in [(0.5, SLICE), (0.1, SLICE), (0.1, 6 * SLICE)] {
            let (mut pace, mut now) = (Pace { share, ..Pace::default() }, Moment(0));
            while now < Moment(0) + Duration::from_secs(1) {
                let took = if pace.is_paid(now) { step } else { Duration::ZERO };
                pace.book(now, took);
                now = now + took + SLICE / 10;
            }
            assert!((pace.spent.as_secs_f32() / share - 1.0).abs() < 0.06, "{:?} at {share}", pace.spent);
        }
    }
}
