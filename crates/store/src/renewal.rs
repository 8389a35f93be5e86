//! When a shard writes all its segments anew, so that nothing which was erased stays in them.
//!
//! Cleaning frees room, and leaves a mostly live segment alone for good. So a *period* after a shard has changed, a *renewal*
//! begins: the segments that it has then are *stale*, and checkpoints clean those away, oldest first, in steps that are spread
//! over half a period. A shard that has not changed since its last renewal began needs no other.
//!
//! An erased value is thus in no segment after one and a half periods. The key of an erased page or cell may be copied with
//! its tombstone meanwhile. That counts as a change, so the next renewal takes it, within three periods in all.
//!
//! Each manifest has this state, so it outlasts leaders and restarts. Its dates are Unix ms. A wrong clock can hurry a
//! renewal, but can't put one off by more than a period.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Every batch writes this page, even one that only begins a checkpoint. It holds counts and dates, so that is no change.
pub(crate) const TOTALS_PAGE: &[u8] = b"!shard";
/// A renewal that is overdue, or finds no room, takes at most so many steps in a period.
const LATE_STEPS_PER_PERIOD: u64 = 256;

/// The default is that of a manifest from before data format 6, whose segments may hold anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewal {
    /// Whether the shard is as it was when the last renewal began. If not, it has changed since `changed_ms`.
    is_unchanged: bool,
    changed_ms: u64,
    /// How many of the oldest segments are stale.
    stale: usize,
    began_ms: u64,
    stepped_ms: u64,
}

impl Renewal {
    /// That of a shard which has no segments.
    pub const NEEDLESS: Self = Self { is_unchanged: true, changed_ms: 0, stale: 0, began_ms: 0, stepped_ms: 0 };

    /// How long it is until the next step, if one is needed.
    pub fn wait(&self, now_ms: u64, period: Duration) -> Option<Duration> {
        let period = period.as_millis() as u64;
        let (since, pause) = if self.stale > 0 {
            let left = self.began_ms.saturating_add(period / 2).saturating_sub(self.stepped_ms).min(period / 2);
            let pause = if left > 0 { left / (self.stale as u64 + 1) } else { period / LATE_STEPS_PER_PERIOD };
            (self.stepped_ms, pause)
        } else if self.is_unchanged {
            return None;
        } else {
            (self.changed_ms, period)
        };
        // A date that lies far ahead came from a wrong clock.
        Some(Duration::from_millis(pause.saturating_sub(now_ms.abs_diff(since))))
    }

    /// A checkpoint begins over so many segments. If a step is due it takes one, and this returns how many are stale.
    pub fn begin_step(&mut self, now_ms: u64, period: Duration, segments: usize) -> usize {
        if self.wait(now_ms, period) != Some(Duration::ZERO) {
            return 0;
        }
        if self.stale == 0 {
            *self = Self { stale: segments, began_ms: now_ms, ..Self::NEEDLESS };
        }
        self.stepped_ms = now_ms;
        self.stale
    }

    /// The checkpoint has writes, or has copied a tombstone.
    pub(crate) fn note_change(&mut self, now_ms: u64) {
        if std::mem::take(&mut self.is_unchanged) {
            self.changed_ms = now_ms;
        }
    }

    /// The checkpoint has left so many segments in the place of each one before it. Those of a stale one are stale.
    pub(crate) fn note_cleaned(&mut self, successors: &[usize]) {
        self.stale = successors.iter().take(self.stale).sum();
    }
}

#[test]
fn the_steps_of_a_renewal_are_spread_over_half_a_period_and_then_it_rests() {
    let (period, mut renewal, mut now_ms) = (Duration::from_secs(1000), Renewal::NEEDLESS, 5_000_000);
    renewal.note_change(now_ms);
    let mut steps = Vec::new();
    while let Some(wait) = renewal.wait(now_ms, period) {
        now_ms += wait.as_millis() as u64;
        assert_eq!(renewal.begin_step(now_ms, period, 5), 5 - steps.len());
        renewal.note_cleaned(&[0, 1, 1, 1, 1]);
        steps.push(now_ms / 1000);
    }
    assert_eq!(steps, [6000, 6100, 6200, 6300, 6400]);

    renewal.note_change(u64::MAX / 2);
    assert_eq!(renewal.wait(now_ms, period), Some(Duration::ZERO));
    assert_eq!(Renewal::default().wait(now_ms, period), Some(Duration::ZERO));
}
