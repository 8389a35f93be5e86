//! Limits each sort of work in a turn by time, beside the limits on how many jobs it may run.
//!
//! Those suit handlers of microseconds. With slow ones a turn would last a second, in which the lane sends no heartbeat and
//! reads no socket.

use std::time::Duration;

use loom_units::Moment;

/// The lane's own monotonic clock. A simulated lane has none, since its handlers take no time.
pub type Stopwatch = Option<fn() -> Moment>;

/// How long one sort of new work may keep a lane from its acknowledgements and replies.
pub const SLICE: Duration = Duration::from_micros(500);

/// A stretch of one sort of work.
#[derive(Clone, Copy)]
pub(crate) struct TimeSlice {
    stopwatch: Stopwatch,
    ends: Moment,
}

impl TimeSlice {
    pub(crate) fn begin(stopwatch: Stopwatch, length: Duration) -> Self {
        Self { stopwatch, ends: stopwatch.map_or(Moment::NEVER, |now| now() + length) }
    }

    #[inline]
    pub(crate) fn is_over(self) -> bool {
        self.stopwatch.is_some_and(|now| now() >= self.ends)
    }
}
