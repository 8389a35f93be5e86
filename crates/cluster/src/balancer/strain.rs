//! Whether a lane is *overloaded*: it has had no time to spare for seconds.
//!
//! The balancer's other figures are estimates, which leave out stalls, catching up and the loading of data. Each can be fooled
//! for as long as its excuse keeps coming. Here an excuse only slows the clock.

use std::time::Duration;

use super::settings::SETTINGS;

/// How a lane fared during a sample.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Signs {
    pub(super) is_full: bool,
    /// It had much less time for calls than it usually has.
    pub(super) is_stalled: bool,
    /// By the estimates it is catching up, or its machine has a slow spell.
    pub(super) may_recover: bool,
    pub(super) holds_clients_back: bool,
}

#[derive(Debug, Default)]
pub(super) struct Strain {
    latest: Signs,
    /// For how long the lane has lately been full. Time in which it had an excuse counts for less.
    full_for: Duration,
    /// How many stalls have begun in that time, and how long they have lasted.
    stalls: u32,
    stalled_for: Duration,
    /// Whether it has shed an overload in that time.
    has_shed: bool,
}

impl Strain {
    pub(super) fn observe(&mut self, signs: Signs, elapsed: Duration) {
        let (soonest, latest) = SETTINGS.overloaded_after;
        let was_stalled = std::mem::replace(&mut self.latest, signs).is_stalled;
        self.stalls = self.stalls.saturating_add((signs.is_stalled && !was_stalled).into());
        self.stalled_for += if signs.is_stalled { elapsed } else { Duration::ZERO };
        // A lane that has been frozen has one long sample, and has yet to show whether it can catch up.
        let counted = elapsed.min(soonest / 2);
        if !signs.is_full {
            self.full_for = self.full_for.min(soonest).saturating_sub(2 * elapsed);
        } else if !(signs.may_recover && self.may_be_excused()) {
            self.full_for += counted;
        } else if signs.holds_clients_back {
            self.full_for += counted.mul_f32(soonest.div_duration_f32(latest));
        }
        if !signs.is_full && self.full_for.is_zero() {
            *self = Self::default();
        }
    }

    fn may_be_excused(&self) -> bool {
        let keeps_stalling = self.stalls > SETTINGS.excused_stalls.0 || self.stalled_for > SETTINGS.excused_stalls.1;
        !keeps_stalling && !self.has_shed
    }

    pub(super) fn is_full(&self) -> bool {
        self.latest.is_full
    }

    pub(super) fn is_overloaded(&self) -> bool {
        self.latest.is_full && self.full_for >= SETTINGS.overloaded_after.0
    }

    /// Whether a short stall may still be all that is wrong, whatever the estimates say.
    pub(super) fn is_in_doubt(&self) -> bool {
        self.stalls > 0 && self.may_be_excused() && self.full_for < 2 * SETTINGS.overloaded_after.0
    }

    /// Whether it has long been overloaded, and no move has been found.
    pub(super) fn is_stuck(&self) -> bool {
        self.full_for >= SETTINGS.overloaded_after.1
    }

    /// Moves have been planned, whose effect is awaited.
    pub(super) fn handle_relief(&mut self) {
        self.has_shed = true;
        self.full_for = SETTINGS.overloaded_after.0.saturating_sub(SETTINGS.review_interval);
    }
}
