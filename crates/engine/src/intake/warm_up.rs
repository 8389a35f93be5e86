//! Says how far the forecast of the queue's length may be believed.
//!
//! A call that reads a page from the store costs many times as much as the calls that then use it. A new leader's first calls
//! all do, and its forecast is then so high that it would take a short backlog for an overload.

use std::time::Duration;

use loom_units::Moment;

use crate::core::Core;

#[derive(Default)]
pub(super) struct WarmUp {
    pages_read: u64,
    /// Until then, the measured costs include those of reading pages.
    cold_until: Moment,
    /// When the queue last ceased to be empty.
    queued_since: Moment,
}

impl WarmUp {
    pub(super) fn note_queue_begun(&mut self, now: Moment) {
        self.queued_since = now;
    }

    /// How long the queue has stood, if it is not empty.
    #[inline]
    pub(super) fn queued_for(&self, now: Moment) -> Duration {
        now - self.queued_since
    }

    #[inline]
    pub(super) fn follow(&mut self, core: &Core) {
        if self.pages_read != core.state.pages_read() {
            self.pages_read = core.state.pages_read();
            self.cold_until = core.now.moment + core.timeouts.min_pause();
        }
    }

    /// The longest wait for which there is evidence. While pages are being read, that is how long the queue has stood.
    #[inline]
    pub(super) fn longest_proven_wait(&self, now: Moment) -> Duration {
        if now < self.cold_until { self.queued_for(now) } else { Duration::MAX }
    }
}
