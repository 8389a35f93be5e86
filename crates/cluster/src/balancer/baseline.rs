//! The load that a lane's events explain, going by what they have long cost it.
//!
//! A machine has spells of a few seconds in which other threads take its cores and caches. Its lanes are then full, though their
//! clients want no more than before, and moves would only lengthen the spell.

use std::time::Duration;

use super::measure::smooth;
use super::settings::SETTINGS;

#[derive(Debug, Default)]
pub(super) struct Baseline {
    usual_load: f32,
    /// In events a second.
    usual_rate: f32,
    /// The present rate, without catching up.
    rate: f32,
    /// By how many events the lane has lately fallen short of the usual rate.
    shortfall: f32,
    /// For how long it has had no time to spare.
    full_for: Duration,
}

impl Baseline {
    /// A lane that `is_full` learns nothing, since that may be such a spell.
    pub(super) fn observe(&mut self, load: f32, rate: f32, is_full: bool, elapsed: Duration) {
        let seconds = elapsed.as_secs_f32();
        smooth(&mut self.shortfall, 0.0, elapsed, SETTINGS.max_catching_up);
        let made_up = ((rate - self.usual_rate) * seconds).min(self.shortfall);
        self.shortfall = (self.shortfall - made_up).min(self.usual_rate * SETTINGS.settling.as_secs_f32());
        smooth(&mut self.rate, rate - made_up.max(0.0) / seconds, elapsed, SETTINGS.present_over);
        self.full_for = if is_full { self.full_for + elapsed } else { Duration::ZERO };
        if is_full {
            return;
        }
        smooth(&mut self.usual_load, load, elapsed, SETTINGS.borne_over);
        smooth(&mut self.usual_rate, rate, elapsed, SETTINGS.borne_over);
    }

    pub(super) fn is_catching_up(&self) -> bool {
        self.shortfall > 0.0
    }

    /// A lane that has had no events to go by, or has long been full, believes any load.
    pub(super) fn explained_load(&self) -> f32 {
        if self.usual_rate < 1.0 || self.full_for > SETTINGS.longest_spell {
            f32::INFINITY
        } else {
            self.usual_load * self.rate / self.usual_rate + SETTINGS.margin / 2.0
        }
    }
}
