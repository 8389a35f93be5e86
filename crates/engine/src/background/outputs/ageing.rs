//! Tells which stamps are so old that the outputs which bear them can go, however quiet their context is.
//!
//! It reads the shard's clock now and then, and trusts only the leader's monotonic one. So no wrong clock ages anything.

use std::time::Duration;

use loom_protocol::Path;
use loom_units::Moment;

/// The longest that outputs are promised to be kept, whatever the retry window.
const MIN_LIFE: Duration = Duration::from_secs(120);

/// An output that is neither trimmed nor pushed out lasts between one and two of these.
pub(in crate::background) fn life_of_outputs(retry_window: Duration) -> Duration {
    retry_window.max(MIN_LIFE)
}

pub(in crate::background) struct Ageing {
    /// Nothing with a lower clock has been published since `read_at`.
    reading: u64,
    read_at: Moment,
    /// Nothing with a lower clock has been published for a whole life.
    old_below: u64,
    /// The subtrees that have come within the last life, and when. Another shard's clock has stamped their outputs.
    arrivals: Vec<(Path, Moment)>,
}

impl Ageing {
    pub(in crate::background) fn new(now: Moment, clock: u64) -> Self {
        Self { reading: clock.saturating_add(1), read_at: now, old_below: 0, arrivals: Vec::new() }
    }

    pub(in crate::background) fn tick(&mut self, now: Moment, clock: u64, life: Duration) {
        if now - self.read_at >= life {
            (self.old_below, self.reading, self.read_at) = (self.reading, clock.saturating_add(1), now);
        }
        self.arrivals.retain(|&(_, then)| now - then < life);
    }

    /// An event across shards may be resolved, and its outputs published, long after it was stamped.
    #[inline]
    pub(in crate::background) fn note_published(&mut self, clock: u64) {
        self.reading = self.reading.min(clock);
        self.old_below = self.old_below.min(clock);
    }

    pub(in crate::background) fn note_moved_in(&mut self, now: Moment, prefix: &Path) {
        self.arrivals.push((prefix.clone(), now));
    }

    /// What this context has with a lower clock is old.
    pub(in crate::background) fn old_below(&self, context: &Path) -> u64 {
        if self.arrivals.iter().any(|(prefix, _)| prefix.contains(context)) { 0 } else { self.old_below }
    }
}
