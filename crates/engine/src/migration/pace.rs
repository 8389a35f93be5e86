//! How much of a lane's time one side of its moves gets for copying.
//!
//! Copying uses the time that calls leave, a slice at a time, so that neither the subtree's own calls nor its neighbours' queue up
//! behind it. While calls wait it gets a small share, so that it ends on any lane.

use std::time::Duration;

use loom_units::Moment;

use crate::core::Core;
use crate::time_slice::{SLICE, TimeSlice};

/// While calls wait, copying gets one part in so many of the time.
const PARTS_WHILE_BEHIND: u32 = 8;
/// The same for what leaves a full lane. Those moves are its only way out.
const PARTS_WHILE_FULL: u32 = 2;
/// A lane is full once calls have waited at every turn for this long.
const FULL_AFTER: Duration = Duration::from_millis(30);
/// A longer gap between turns is a stall, and says nothing of the next.
const LONGEST_TURN: Duration = Duration::from_millis(60);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Side {
    Source,
    Target,
}

/// Begins anew whenever its side has no moves.
#[derive(Default)]
pub(super) struct Pace {
    /// How far apart the lane's turns have lately been.
    pub(super) turn_length: Duration,
    last_turn: Option<Moment>,
    behind_for: Duration,
    /// The time that copying has earned while calls waited, and has not had yet.
    credit: Duration,
}

impl Pace {
    /// Begins a turn, and returns its time for copying, if it has any.
    pub(super) fn begin_turn(&mut self, core: &Core, side: Side, do_calls_wait: bool) -> Option<TimeSlice> {
        let length = self.time_to_copy(core.now.moment, side, do_calls_wait);
        // Without a stopwatch, copying takes no time.
        (!length.is_zero() || core.stopwatch.is_none()).then(|| core.time_slice(length))
    }

    fn time_to_copy(&mut self, now: Moment, side: Side, do_calls_wait: bool) -> Duration {
        let elapsed = self.last_turn.replace(now).map_or(Duration::ZERO, |last| now - last).min(LONGEST_TURN);
        self.turn_length = (self.turn_length + elapsed) / 2;
        if !do_calls_wait {
            (self.behind_for, self.credit) = Default::default();
            return SLICE;
        }
        self.behind_for += elapsed;
        let is_way_out = side == Side::Source && self.behind_for > FULL_AFTER;
        self.credit += elapsed / if is_way_out { PARTS_WHILE_FULL } else { PARTS_WHILE_BEHIND };
        if self.credit < SLICE { Duration::ZERO } else { std::mem::take(&mut self.credit) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copying_yields_to_calls_unless_it_relieves_a_full_lane() {
        let percent = |side, do_calls_wait, turn: Duration| {
            let mut pace = Pace::default();
            let given = (0..10_000).map(|number| pace.time_to_copy(Moment(0) + turn * number, side, do_calls_wait));
            (given.sum::<Duration>().div_duration_f32(turn) / 100.0).round()
        };
        assert_eq!(percent(Side::Target, false, SLICE), 100.0);
        for turn in [SLICE, 40 * SLICE] {
            assert_eq!((percent(Side::Target, true, turn), percent(Side::Source, true, turn)), (12.0, 50.0));
        }
    }
}
