//! Notices a disk that neither ends nor fails its work, and takes the lead away from it.
//!
//! Such a leader goes on sending heartbeats, so nobody would depose it. It hands over, and never just resigns: if all disks
//! are that slow, the next leader would only have to begin the same work again.

use std::time::Duration;

use loom_units::Moment;

use super::Replica;

/// A disk is stuck once one read or write has taken this many election timeouts.
const STUCK_TIMEOUTS: u32 = 6;
const MOST_DOUBLINGS: u32 = 10;

#[derive(Default)]
pub(super) struct DiskWait {
    /// How long a side job or the page store had waited for the disk, at the last measure.
    pub(super) longest: Duration,
    measure_at: Moment,
    /// How often this replica has given the lead away for that since its last checkpoint. Each time doubles its patience, so
    /// that some leader ends a checkpoint even if every disk has such waits.
    pub(super) handovers: u32,
}

impl Replica {
    /// This asks for no wakeup, since heartbeats come often enough.
    pub(super) fn measure_disk_wait(&mut self, now: Moment) {
        if now >= self.disk_wait.measure_at {
            self.disk_wait.measure_at = now + self.host.settings.heartbeat / 2;
            self.disk_wait.longest = self.side_jobs.longest_wait(now).max(self.writer.page_job_wait(now));
        }
    }

    pub(super) fn is_stuck(&self, disk_wait: Duration) -> bool {
        disk_wait > self.host.settings.election_timeout * STUCK_TIMEOUTS
    }

    /// Whether a leader's own flush keeps it waiting while others commit.
    pub(super) fn is_log_stuck(&self, now: Moment) -> bool {
        self.committed() > self.writer.flushed
            && self.writer.busy_since().is_some_and(|since| self.is_stuck(now - since))
    }

    /// Whether a leader has run out of patience with its reads or its page store.
    pub(super) fn is_store_stuck(&self) -> bool {
        self.is_stuck(self.disk_wait.longest / (1 << self.disk_wait.handovers.min(MOST_DOUBLINGS)))
    }
}
