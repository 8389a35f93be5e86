//! What the replicas of one lane share.

use std::cell::Cell;
use std::time::Duration;

use loom_units::Moment;

/// The account that all of a lane's replicas draw on.
#[derive(Default)]
pub struct Budget {
    /// Until when the lane's pace for catching up has been spent.
    paced_until: Cell<Moment>,
}

impl Budget {
    /// Spends the time that `bytes` take at the lane's pace, and returns when their sender may go on. Senders thus take turns.
    pub(crate) fn pace(&self, now: Moment, bytes: u64, bytes_per_second: usize) -> Moment {
        let time = Duration::from_secs_f64(bytes as f64 / bytes_per_second.max(1) as f64);
        self.paced_until.set(self.paced_until.get().max(now) + time);
        self.paced_until.get()
    }
}
