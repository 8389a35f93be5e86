//! Notices a disk that neither ends nor fails its work, and takes the lead away from it.
//!
//! Such a leader goes on sending heartbeats, so nobody would depose it. It hands over, and never just resigns: if all disks
//! are that slow, the next leader would only have to begin the same work again.
//!
//! A leader that can't read its own log is different. It must resign, since a handover ends only when all is sent and applied.

use std::time::Duration;

use loom_units::{LogIndex, Moment, Silence};

use crate::DiskError;
use crate::replica::Replica;

const MAX_DOUBLINGS: u32 = 10;

#[derive(Default)]
pub(in crate::replica) struct DiskWait {
    /// How long a side job or the page store had waited for the disk, at the last measure.
    longest: Duration,
    measure_at: Moment,
    /// How often this replica has given the lead away for that since its last checkpoint. Each time doubles its patience, so
    /// that some leader ends a checkpoint even if every disk has such waits.
    handovers: u32,
}

impl DiskWait {
    pub(in crate::replica) fn longest(&self) -> Duration {
        self.longest
    }

    pub(in crate::replica) fn note_handover(&mut self, was_stuck: bool) {
        self.handovers += u32::from(was_stuck);
    }

    pub(in crate::replica) fn note_checkpoint(&mut self) {
        self.handovers = 0;
    }
}

/// The first and the last time that a leader failed to read its log while it had more to apply, and made no progress.
#[derive(Clone, Copy)]
pub(in crate::replica) struct FailedLogReads {
    progress: (LogIndex, u64),
    first: Moment,
    last: Moment,
}

impl Replica {
    /// This asks for no wakeup, since heartbeats come often enough.
    pub(in crate::replica) fn measure_disk_wait(&mut self, now: Moment) {
        if now >= self.disk_wait.measure_at {
            self.disk_wait.measure_at = now + self.host.settings.heartbeat / 2;
            self.disk_wait.longest = self.side_jobs.longest_wait(now).max(self.writer.page_job_wait(now));
        }
    }

    pub(in crate::replica) fn is_stuck(&self, disk_wait: Duration) -> bool {
        disk_wait > Silence::Stuck.after()
    }

    /// Says whether the shard would swamp the lane that leads it next.
    pub fn set_heir_busy(&mut self, is_busy: bool) {
        if let Some(lead) = &mut self.lead {
            lead.is_heir_busy = is_busy;
        }
    }

    /// Whether a leader's own flush keeps it waiting while others commit. A log that is behind but gets on still serves better
    /// than a busy heir would, so it is borne for longer.
    pub(in crate::replica) fn is_log_stuck(&self, now: Moment) -> bool {
        let is_borne =
            self.lead.as_ref().is_some_and(|lead| lead.is_heir_busy) && !self.is_stuck(now - self.writer.log_job_ended);
        let patience = if is_borne { Silence::Gone } else { Silence::Stuck };
        self.committed() > self.writer.flushed
            && self.writer.busy_since().is_some_and(|since| now - since > patience.after())
    }

    /// An entry could not be read, to apply it or to send it. Returns when to try again.
    pub(in crate::replica) fn note_failed_log_read(&mut self, now: Moment, error: &DiskError) -> Moment {
        let (progress, has_more_to_apply) = (self.read_progress(), self.applied() < self.log().last().index);
        if let Some(lead) = self.lead.as_mut().filter(|_| has_more_to_apply) {
            let first = lead.failed_log_reads.filter(|it| it.progress == progress).map_or(now, |it| it.first);
            lead.failed_log_reads = Some(FailedLogReads { progress, first, last: now });
        }
        self.note_failed_read(now, error)
    }

    /// What it has applied, and how much it has read for followers. The next commit may need a long snapshot, which would
    /// start over in each term, so a leader that gets on with one must keep the lead though some reads fail. But that is
    /// no excuse for leaving committed entries unapplied.
    fn read_progress(&self) -> (LogIndex, u64) {
        (self.applied(), if self.applied() < self.committed() { 0 } else { self.counters.repair_bytes_read })
    }

    /// Whether a leader has made no progress, and has failed to read its log, for as long as a disk may hang.
    pub(in crate::replica) fn is_log_unreadable(&self) -> bool {
        let failed = self.lead.as_ref().and_then(|lead| lead.failed_log_reads);
        failed.is_some_and(|it| it.progress == self.read_progress() && self.is_stuck(it.last - it.first))
    }

    /// Whether a leader has run out of patience with its reads or its page store.
    pub(in crate::replica) fn is_store_stuck(&self) -> bool {
        self.is_stuck(self.disk_wait.longest / (1 << self.disk_wait.handovers.min(MAX_DOUBLINGS)))
    }
}
