//! A thread that writes page stores, and recycles the log's files.
//!
//! Nobody waits for a checkpoint, while everybody waits for the log, and they share a disk. So this thread runs at a
//! low priority, writes a little at a time, and rests after each transaction. Shards take turns; but
//! sorted writes take much memory, so only one large job is under way at a time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use loom_replica::{Completion, DiskError, Outcome, PageJob, Sorted};
use loom_units::ShardId;

use crate::{RETRY_INTERVAL, Shared};

/// A flush of the log may have to wait for the disk to write about this much.
const TRANSACTION_BYTES: usize = 1 << 20;
/// A checkpoint that has run for this long gets no more rests, since changes pile up in memory behind it.
const LEISURE: Duration = Duration::from_secs(4);
/// A job with more writes than this is large. A chunk of a snapshot is not, and so waits for no checkpoint.
const LARGE_JOB_BYTES: usize = 2 << 20;
/// How long the memory of a large job is kept for the next.
const SPARE_LASTS: Duration = Duration::from_secs(3);
/// Added to the thread's niceness. On a saturated core it still gets about a quarter.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 5;

pub(crate) enum Request {
    Pages(ShardId, PageJob),
    PurgeLog,
}

pub(crate) struct Checkpointer {
    shared: Arc<Shared>,
    /// In the order of their turns. None is empty.
    queues: VecDeque<Queue>,
    /// No paced transaction starts before this.
    rested: Instant,
    /// What the last large job left, and until when that is kept.
    spare: Option<(Sorted, Instant)>,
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
    changes: Sorted,
    /// How many of the pages are folded.
    done: usize,
}

impl Checkpointer {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self { shared, queues: VecDeque::new(), rested: Instant::now(), spare: None }
    }

    pub(crate) fn run(mut self, inbox: &Receiver<Request>) {
        lower_priority();
        loop {
            let now = Instant::now();
            self.spare.take_if(|(_, until)| now >= *until);
            let is_busy = self.queues.iter().any(|queue| queue.is_large() && queue.progress.is_some());
            let may_run = |(_, queue): &(usize, &Queue)| !(is_busy && queue.is_large() && queue.progress.is_none());
            let turns = self.queues.iter().enumerate().filter(may_run);
            let next = turns.map(|(place, queue)| (queue.due(self.rested).max(now), place)).min();
            let request = match next.map(|(due, _)| due).or(self.spare.as_ref().map(|(_, until)| *until)) {
                Some(due) => inbox.recv_timeout(due - now),
                None => inbox.recv().map_err(RecvTimeoutError::from),
            };
            match request {
                _ if self.shared.is_stopping() => return,
                Ok(request) => self.accept(request),
                Err(RecvTimeoutError::Timeout) => next.into_iter().for_each(|(_, place)| self.take_turn(place)),
                Err(RecvTimeoutError::Disconnected) => return,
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
            Request::PurgeLog => {
                if let Err(error) = self.shared.log.purge() {
                    tracing::warn!(%error, "old files of the log were not recycled this time");
                }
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
                if let Some(progress) = queue.progress.take().filter(|_| queue.is_large()) {
                    self.spare = Some((progress.changes, Instant::now() + SPARE_LASTS));
                }
                queue.jobs.pop_front();
            }
            (self.shared.report)(self.shared.lane_of(queue.shard), vec![Completion::Pages(queue.shard, outcome)]);
        }
        if !queue.jobs.is_empty() {
            self.queues.push_back(queue);
        }
    }

    /// One transaction of the queue's first job. True if it was the last.
    fn step(&mut self, queue: &mut Queue) -> Result<bool, DiskError> {
        let is_large = queue.is_large();
        let PageJob::Fold { writes, record, .. } = &queue.jobs[0] else {
            return self.shared.stores.clear(queue.shard).map(|()| true);
        };
        let Progress { changes, done, .. } = match &mut queue.progress {
            Some(progress) => progress,
            unbegun => {
                let spare = self.spare.take_if(|_| is_large).map(|(spare, _)| spare).unwrap_or_default();
                unbegun.insert(Progress { began: Instant::now(), changes: writes.sort(spare)?, done: 0 })
            }
        };
        let (next, flushing) =
            self.shared.stores.fold(queue.shard, (changes, *done), record.as_deref(), TRANSACTION_BYTES)?;
        self.shared.counters.pages_folded.fetch_add((next - std::mem::replace(done, next)) as u64, Ordering::Relaxed);
        // The disk is left to the log for at least as long as it was taken.
        self.rested = Instant::now() + flushing;
        Ok(changes.key(next).is_none())
    }
}

impl Queue {
    fn is_large(&self) -> bool {
        matches!(&self.jobs[0], PageJob::Fold { writes, .. } if writes.bytes() > LARGE_JOB_BYTES)
    }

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
