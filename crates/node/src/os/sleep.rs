//! Notices that this machine has slept, before any lane has.

use std::sync::atomic::{
    AtomicI64, AtomicU64,
    Ordering::{Acquire, Release},
};
use std::time::Duration;

use loom_units::Now;

use super::clock;

/// Less may come from reading two clocks one after the other.
const SHORTEST_MS: u64 = 100;

/// How the clocks stood when the cluster's time last allowed for the machine's sleep.
pub(crate) struct SleepWatch {
    wall_offset_ms: AtomicI64,
    slept_ms: AtomicU64,
}

impl SleepWatch {
    pub(crate) fn new() -> Self {
        let watch = Self { wall_offset_ms: 0.into(), slept_ms: 0.into() };
        watch.note(clock::now(), clock::slept());
        watch
    }

    /// The cluster's time allows for this [count](clock::slept), which was read after `now`.
    pub(crate) fn note(&self, now: Now, slept: Duration) {
        self.slept_ms.store(slept.as_millis() as u64, Release);
        self.wall_offset_ms.store(clock::offset_of(now.unix_ms, now.moment), Release);
    }

    /// For how long the machine has slept since. This reads a clock only if the wall clock has jumped.
    #[inline]
    pub(crate) fn unseen_ms(&self, now: Now) -> u64 {
        if clock::offset_of(now.unix_ms, now.moment) < self.wall_offset_ms.load(Acquire) + SHORTEST_MS as i64 {
            return 0;
        }
        let unseen = (clock::slept().as_millis() as u64).saturating_sub(self.slept_ms.load(Acquire));
        if unseen < SHORTEST_MS { 0 } else { unseen }
    }
}
