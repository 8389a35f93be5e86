//! When something that must last for a time began, while the cluster's clocks may disagree.
//!
//! Dated by the earlier of two clocks, it would end too soon if that one is slow. Dated by the later, it could last for years if
//! that one is fast. So both dates are kept, and it ends once its time has passed by both. The later date is ignored while no
//! clock has reached it, since the clock that gave it must have been set back.

/// Clocks that differ by no more than this may be the same one, heard late. What lasts simply goes by the later.
pub const SLIGHT_MS: u64 = 2000;

/// The Unix ms of one instant, by two clocks of which either may be right.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Dates {
    /// By the clock that is behind.
    pub earlier_ms: u64,
    /// By the clock that is ahead.
    pub later_ms: u64,
}

impl Dates {
    /// From what [`Self::to_stored`] gave.
    #[inline]
    pub fn from_stored(earlier_ms: u64, later_ms: Option<u64>) -> Self {
        Self { earlier_ms, later_ms: later_ms.unwrap_or(0).max(earlier_ms) }
    }

    /// A beginning as it is kept: one date, and a later one only if the clocks really disagree.
    #[inline]
    pub fn to_stored(self) -> (u64, Option<u64>) {
        if self.later_ms <= self.earlier_ms.saturating_add(SLIGHT_MS) {
            (self.later_ms, None)
        } else {
            (self.earlier_ms, Some(self.later_ms))
        }
    }

    /// How much is left `now` of a lifetime that began at these dates.
    #[inline]
    pub fn left_ms(self, lifetime_ms: u64, now: Self) -> u64 {
        let left = |began_ms: u64, now_ms| began_ms.saturating_add(lifetime_ms).saturating_sub(now_ms);
        let has_begun = |now_ms: &u64| now_ms.saturating_add(SLIGHT_MS) >= self.later_ms;
        let by_later = [now.earlier_ms, now.later_ms].into_iter().find(has_begun).map(|ms| left(self.later_ms, ms));
        left(self.earlier_ms, now.earlier_ms).max(by_later.unwrap_or(0))
    }
}

#[test]
fn one_wrong_clock_never_shortens_a_lifetime_and_at_most_doubles_it() {
    const START: u64 = 1_800_000_000_000;
    const HOUR: u64 = 3_600_000;
    let dates = |true_ms: u64, error: i64| {
        let wrong_ms = true_ms.saturating_add_signed(error);
        Dates { earlier_ms: true_ms.min(wrong_ms), later_ms: true_ms.max(wrong_ms) }
    };
    for size in [0, 500, 5000, HOUR / 2, HOUR, 2 * HOUR, 9000 * HOUR] {
        for error in [size as i64, -(size as i64)] {
            let (first, second) = dates(START, error).to_stored();
            let left = |passed, error| Dates::from_stored(first, second).left_ms(HOUR, dates(START + passed, error));
            for error_now in [0, error] {
                assert!(left(0, error_now) > 0 && left(HOUR - 1, error_now) > 0, "{error}, then {error_now}");
                let late = left(HOUR, error_now);
                assert!(late <= size.min(HOUR), "{error}, then {error_now}: {late}");
                assert_eq!(left(HOUR + late, error_now), 0, "{error}, then {error_now}");
            }
        }
    }
}
