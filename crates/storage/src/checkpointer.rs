//! A thread that writes some lanes' page stores. The first also recycles the log's files.
//!
//! Nobody waits for a checkpoint, while everybody waits for the log, and they share a disk. So this thread runs at a
//! low priority, writes a little at a time, and rests after each transaction. Shards take turns.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use loom_replica::{Completion, DiskError, Outcome, PageJob, SetAside};
use loom_units::ShardId;

use crate::shared::{RETRY_INTERVAL, Shared};

/// A flush of the log may have to wait for the disk to write about this much.
const TRANSACTION_BYTES: usize = 1 << 20;
/// A checkpoint that has run for this long gets no more rests, since changes pile up in memory behind it.
const LEISURE: Duration = Duration::from_secs(4);
/// Added to the thread's niceness. On a saturated core it still gets about a quarter.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 5;

pub(crate) enum Request {
    Pages(ShardId, PageJob),
    PurgeLog,
    Discard(SetAside),
}

pub(crate) struct Checkpointer {
    shared: Arc<Shared>,
    /// In the order of their turns. None is empty.
    queues: VecDeque<Queue>,
    /// No paced transaction starts before this.
    rested: Instant,
    purge_spacing: Duration,
    /// A purge that is asked for before this is skipped. The log asks again as it grows.
    next_purge: Instant,
}

/// One shard's open jobs.
struct Queue {
    shard: ShardId,
    jobs: VecDeque<PageJob>,
    /// Of the first job, once it has begun.
    progress: Option<Progress>,
    retry_at: Instant,
}

struct Progress {
    began: Instant,
    /// The keys of the pages still to fold, the highest first.
    keys: Vec<Box<[u8]>>,
}

impl Checkpointer {
    pub(crate) fn new(shared: Arc<Shared>, purge_spacing: Duration) -> Self {
        let now = Instant::now();
        Self { shared, queues: VecDeque::new(), rested: now, purge_spacing, next_purge: now }
    }

    pub(crate) fn run(mut self, inbox: &Receiver<Request>) {
        lower_priority();
        loop {
            let now = Instant::now();
            let next =
                self.queues.iter().map(|queue| queue.due(self.rested).max(now)).enumerate().min_by_key(|(_, due)| *due);
            let request = match next {
                Some((_, due)) => inbox.recv_timeout(due - now),
                None => inbox.recv().map_err(RecvTimeoutError::from),
            };
            match (request, next) {
                _ if self.shared.is_stopping() => return,
                (Ok(request), _) => self.accept(request),
                (Err(RecvTimeoutError::Timeout), Some((place, _))) => self.take_turn(place),
                (Err(_), _) => return,
            }
        }
    }

    fn accept(&mut self, request: Request) {
        match request {
            Request::Pages(shard, job) => match self.queues.iter_mut().find(|queue| queue.shard == shard) {
                Some(queue) => queue.jobs.push_back(job),
                None => {
                    self.queues.push_back(Queue { shard, jobs: [job].into(), progress: None, retry_at: Instant::now() })
                }
            },
            Request::Discard(item) => {
                if let Err(error) = self.shared.set_aside.discard(item) {
                    tracing::warn!(%error, "damaged data that is no longer needed can't be removed");
                }
            }
            Request::PurgeLog if Instant::now() < self.next_purge => {}
            Request::PurgeLog => {
                if let Err(error) = self.shared.log.purge() {
                    tracing::warn!(%error, "old files of the log were not recycled this time");
                }
                self.next_purge = Instant::now() + self.purge_spacing;
            }
        }
    }

    fn take_turn(&mut self, place: usize) {
        let mut queue = self.queues.remove(place).expect("the place was just found");
        let outcome = match self.step(&mut queue) {
            Ok(finished) => finished.then_some(Outcome::Done),
            Err(DiskError::Damaged(reason)) => Some(Outcome::Damaged(reason)),
            Err(DiskError::Unavailable(reason)) => Some(Outcome::Stalled(reason)),
        };
        if let Some(outcome) = outcome {
            if let Outcome::Stalled(_) = outcome {
                self.shared.counters.failed_writes.fetch_add(1, Ordering::Relaxed);
                queue.retry_at = Instant::now() + RETRY_INTERVAL;
            } else {
                queue.jobs.pop_front();
                queue.progress = None;
            }
            (self.shared.report)(self.shared.lane_of(queue.shard), vec![Completion::Pages(queue.shard, outcome)]);
        }
        if !queue.jobs.is_empty() {
            self.queues.push_back(queue);
        }
    }

    /// One transaction of the queue's first job. True if it was the last.
    fn step(&mut self, queue: &mut Queue) -> Result<bool, DiskError> {
        let PageJob::Fold { changes, record, .. } = &queue.jobs[0] else {
            return self.shared.stores.clear(queue.shard, &self.shared.set_aside).map(|()| true);
        };
        let Progress { keys, .. } = queue.progress.get_or_insert_with(|| Progress {
            began: Instant::now(),
            keys: changes.sorted().into_iter().rev().map(|(key, _)| key.into()).collect(),
        });
        let runs = keys.iter().rev().map(|key| (&key[..], changes.run(key)));
        let (taken, flushing) = self.shared.stores.fold(queue.shard, runs, record.as_deref(), TRANSACTION_BYTES)?;
        keys.truncate(keys.len() - taken);
        self.shared.counters.pages_folded.fetch_add(taken as u64, Ordering::Relaxed);
        // The disk is left to the log for at least as long as it was taken.
        self.rested = Instant::now() + flushing;
        Ok(keys.is_empty())
    }
}

impl Queue {
    fn due(&self, rested: Instant) -> Instant {
        let is_paced = matches!(self.jobs[0], PageJob::Fold { paced: true, .. });
        let is_late = self.progress.as_ref().is_some_and(|progress| progress.began.elapsed() > LEISURE);
        if is_paced && !is_late { self.retry_at.max(rested) } else { self.retry_at }
    }
}

/// On Linux, niceness belongs to the thread.
#[cfg(target_os = "linux")]
fn lower_priority() {
    if let Err(error) = rustix::process::nice(NICENESS) {
        tracing::debug!(%error, "checkpoints run at the usual priority");
    }
}

#[cfg(not(target_os = "linux"))]
fn lower_priority() {}
