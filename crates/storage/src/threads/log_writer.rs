//! The thread that writes the log. Whatever arrives during one flush goes into the next.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use loom_replica::{CLUSTER_ID_METADATA, Completion, DiskError, LogJob, Outcome};
use loom_units::ShardId;

use crate::log::{Job, PUT_OFF_INTERVAL};
use crate::rollback_guard::RollbackGuard;
use crate::shared::{RETRY_INTERVAL, Shared};
use crate::threads::flush_pacer::FlushPacer;
use crate::threads::store_writer::Request;

/// A batch takes no more jobs once its entries are this large. The rest wait for the next.
const BATCH_BYTES: usize = 8 << 20;
/// How often it looks whether the rollback guard is still there.
const GUARD_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct LogWriter {
    shared: Arc<Shared>,
    rollback_guard: RollbackGuard,
    guard_seen: Instant,
    to_store_writer: Sender<Request>,
    /// The number of the last batch that was reported done.
    serial: u64,
    unpurged_bytes: u64,
    /// The shards whose last entries had no other copy.
    only_copies: HashSet<ShardId>,
    /// All the open jobs of the shards that wait for a purge to end, in order.
    put_off: Vec<Job>,
}

impl LogWriter {
    pub(crate) fn new(shared: Arc<Shared>, rollback_guard: RollbackGuard, to_store_writer: Sender<Request>) -> Self {
        let serial = shared.log.last_batch().expect("the log was just opened");
        // The first write asks for a purge. A node that restarts often might otherwise never write enough for one.
        let unpurged_bytes = shared.log.purge_interval_bytes();
        Self {
            shared,
            rollback_guard,
            guard_seen: Instant::now(),
            to_store_writer,
            serial,
            unpurged_bytes,
            only_copies: HashSet::new(),
            put_off: Vec::new(),
        }
    }

    pub(crate) fn run(mut self, inbox: &Receiver<Vec<Job>>) {
        // Every commit waits for this thread, so it should not queue for a core. Only Linux gives each thread a priority.
        #[cfg(target_os = "linux")]
        let _needs_a_privilege = rustix::process::nice(-10);
        let mut pacer = FlushPacer::new(Instant::now());
        while let Some(mut jobs) = self.receive(inbox) {
            let mut bytes = size(&jobs);
            while bytes < BATCH_BYTES
                && let Ok(more) = inbox.try_recv()
            {
                bytes += size(&more);
                jobs.extend(more);
            }
            pacer.note_flush(Instant::now(), jobs.len(), bytes);
            jobs.splice(..0, self.put_off.drain(..));
            self.note_only_copies(&jobs);
            if !self.write_until_done(&mut jobs) {
                return;
            }
            // Jobs that come meanwhile cost their lanes no system call.
            std::thread::sleep(pacer.wait(Instant::now()));
        }
    }

    /// Waits for new jobs, but only briefly while some are put off. `None` once nothing more can come.
    fn receive(&mut self, inbox: &Receiver<Vec<Job>>) -> Option<Vec<Job>> {
        loop {
            if self.guard_seen.elapsed() >= GUARD_INTERVAL {
                self.guard_seen = Instant::now();
                if let Err(error) = self.rollback_guard.put_back_removed() {
                    tracing::warn!(%error, "the rollback guard was removed, and can't be put back");
                }
            }
            match inbox.recv_timeout(if self.put_off.is_empty() { GUARD_INTERVAL } else { PUT_OFF_INTERVAL }) {
                Err(RecvTimeoutError::Timeout) if self.put_off.is_empty() => {}
                Err(RecvTimeoutError::Timeout) => return Some(Vec::new()),
                received => return received.ok(),
            }
        }
    }

    fn note_only_copies(&mut self, jobs: &[Job]) {
        for job in jobs {
            match job {
                Job::Shard(shard, LogJob::Append { is_only_copy: true, .. }) => _ = self.only_copies.insert(*shard),
                Job::Shard(_, LogJob::Append { entries, .. }) if entries.is_empty() => {}
                Job::Shard(shard, LogJob::Append { .. } | LogJob::Remove) => _ = self.only_copies.remove(shard),
                Job::Shard(..) | Job::Metadata { .. } => {}
            }
        }
        self.shared.has_only_copy.store(!self.only_copies.is_empty(), Ordering::Relaxed);
    }

    /// False if the storage was dropped first.
    fn write_until_done(&mut self, jobs: &mut Vec<Job>) -> bool {
        let mut warned = false;
        let began = Instant::now();
        while !self.shared.is_stopping() {
            let Err(error) = self.write(jobs) else {
                if jobs.is_empty() {
                    return true;
                }
                self.serial = self.serial.saturating_add(1);
                if let Some(observer) = self.shared.flush_observer.get() {
                    observer(began.elapsed());
                }
                self.report(jobs, &Outcome::Done);
                return true;
            };
            if !std::mem::replace(&mut warned, true) {
                tracing::error!(%error, "the log can't be written; trying again until it can");
            }
            self.shared.counters.failed_writes.fetch_add(1, Ordering::Relaxed);
            let reason = match error {
                DiskError::Damaged(reason) | DiskError::Unavailable(reason) => reason,
                DiskError::Unreadable(_) => error.to_string(),
            };
            self.report(jobs, &Outcome::Stalled(reason));
            std::thread::sleep(RETRY_INTERVAL);
        }
        false
    }

    fn write(&mut self, jobs: &mut Vec<Job>) -> Result<(), DiskError> {
        if let Some(vanished) = self.shared.vanished() {
            return Err(DiskError::Unavailable(vanished.reason));
        }
        let found = self.shared.log.last_batch()?;
        if found < self.serial {
            return Err(DiskError::Damaged("the disk has lost flushed writes; restart this node".to_owned()));
        }
        // An earlier try may have reached the disk for all that it failed, and jobs can't be done twice.
        if found == self.serial {
            let started = Instant::now();
            let bytes = self.shared.log.write_or_put_off(jobs, &mut self.put_off, self.serial.saturating_add(1))?;
            if jobs.is_empty() {
                return Ok(());
            }
            self.count(bytes as u64, started);
        }
        self.shared.log.check_last_file()?;
        self.shared.log.vouch_for(jobs)?;
        for job in &*jobs {
            if let Job::Metadata { name, value, .. } = job
                && name == CLUSTER_ID_METADATA
            {
                self.shared
                    .directory
                    .write_cluster_id(value)
                    .map_err(|error| DiskError::Unavailable(error.to_string()))?;
                self.rollback_guard.set_cluster(value);
            }
        }
        jobs.iter()
            .try_for_each(|job| match job {
                Job::Shard(shard, LogJob::Append { mark: Some(mark), .. }) => self.rollback_guard.record(*shard, *mark),
                Job::Shard(shard, LogJob::Remove) => self.rollback_guard.forget(*shard),
                _ => Ok(()),
            })
            .map_err(|error| DiskError::Unavailable(format!("the rollback guard can't be written or removed: {error}")))
    }

    fn count(&mut self, bytes: u64, started: Instant) {
        let counters = &self.shared.counters;
        counters.log_flushes.fetch_add(1, Ordering::Relaxed);
        counters.log_flush_micros.fetch_add(started.elapsed().as_micros() as u64, Ordering::Relaxed);
        counters.log_bytes.fetch_add(bytes, Ordering::Relaxed);
        self.shared.usage.add_to_log(self.shared.log.take_growth(bytes));
        self.unpurged_bytes += bytes;
        if self.unpurged_bytes >= self.shared.log.purge_interval_bytes() {
            self.unpurged_bytes = 0;
            // This fails only while the storage is being dropped.
            let _ = self.to_store_writer.send(Request::PurgeLog);
        }
    }

    fn report(&self, jobs: &[Job], outcome: &Outcome) {
        let mut by_lane = vec![Vec::new(); self.shared.lanes];
        for job in jobs {
            match job {
                Job::Shard(shard, _) => {
                    by_lane[self.shared.lane_of(*shard)].push(Completion::Log(*shard, outcome.clone()))
                }
                Job::Metadata { lane, name, .. } => {
                    by_lane[*lane].push(Completion::Metadata(name.clone(), outcome.clone()))
                }
            }
        }
        for (lane, completions) in by_lane.into_iter().enumerate().filter(|(_, completions)| !completions.is_empty()) {
            (self.shared.report)(lane, completions);
        }
    }
}

fn size(jobs: &[Job]) -> usize {
    let size = |job: &Job| match job {
        Job::Shard(_, LogJob::Append { entries, .. }) => entries.iter().map(|entry| entry.data.len()).sum(),
        Job::Shard(..) => 0,
        Job::Metadata { value, .. } => value.len(),
    };
    jobs.iter().map(size).sum()
}
