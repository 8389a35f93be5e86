//! A thread that writes one lane's page stores. One more of the same kind recycles the log's files.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use loom_replica::{Completion, Outcome, PageJob, SetAside};
use loom_units::ShardId;

use crate::shared::{RETRY_INTERVAL, Shared};
use crate::store::Unflushed;
use crate::threads::log_renewal::LogRenewal;

/// Shrinking the log may copy all that is live in it. So it rests for at least this long, and so many times as long as it took.
const SHRINK_INTERVAL: Duration = Duration::from_secs(1);
const SHRINK_REST_FACTOR: u32 = 10;

pub(crate) enum Request {
    Pages(ShardId, PageJob),
    PurgeLog,
    /// A purge that does not wait for its turn.
    ReclaimLog,
    Discard(SetAside),
}

pub(crate) struct StoreWriter {
    shared: Arc<Shared>,
    /// In the order of their turns. None is empty.
    queues: VecDeque<Queue>,
    unflushed: HashMap<ShardId, Unflushed>,
    purge_spacing: Duration,
    /// A purge that is asked for before this is skipped. The log asks again as it grows.
    next_purge: Instant,
    next_reclaim: Instant,
    next_shrink: Instant,
    /// How many batches the log had written when it was last shrunk. Without another, nothing more can have been trimmed.
    shrunk_at_flushes: Option<u64>,
    /// Only at the thread that recycles the log's files, which has no queues.
    renewal: Option<LogRenewal>,
}

/// One shard's open jobs.
struct Queue {
    shard: ShardId,
    jobs: VecDeque<PageJob>,
    retry_at: Instant,
}

impl StoreWriter {
    pub(crate) fn new(shared: Arc<Shared>, purge_spacing: Duration, renewal: Option<LogRenewal>) -> Self {
        Self {
            shared,
            queues: VecDeque::new(),
            unflushed: HashMap::new(),
            purge_spacing,
            next_purge: Instant::now(),
            next_reclaim: Instant::now(),
            next_shrink: Instant::now(),
            shrunk_at_flushes: None,
            renewal,
        }
    }

    pub(crate) fn run(mut self, inbox: &Receiver<Request>) {
        loop {
            if let Some(renewal) = self.renewal.as_mut().filter(|renewal| renewal.due <= Instant::now()) {
                renewal.run(&self.shared);
            }
            let now = Instant::now();
            let next = self.queues.iter().map(|queue| queue.retry_at.max(now)).enumerate().min_by_key(|(_, due)| *due);
            let request = match next.map(|(_, due)| due).or(self.renewal.as_ref().map(|renewal| renewal.due)) {
                Some(due) => inbox.recv_timeout(due - now),
                None => inbox.recv().map_err(RecvTimeoutError::from),
            };
            match (request, next) {
                _ if self.shared.is_stopping() => return,
                (Ok(request), _) => self.accept(request),
                (Err(RecvTimeoutError::Timeout), Some((place, _))) => self.take_turn(place),
                (Err(RecvTimeoutError::Timeout), None) => {}
                (Err(RecvTimeoutError::Disconnected), _) => return,
            }
        }
    }

    fn accept(&mut self, request: Request) {
        match request {
            Request::Pages(shard, job) => match self.queues.iter_mut().find(|queue| queue.shard == shard) {
                Some(queue) => queue.jobs.push_back(job),
                None => self.queues.push_back(Queue { shard, jobs: [job].into(), retry_at: Instant::now() }),
            },
            Request::Discard(item) => {
                if let Err(error) = self.shared.set_aside.discard(item) {
                    tracing::warn!(%error, "damaged data that is no longer needed can't be removed");
                }
                self.shared.usage.measure_set_aside();
            }
            Request::PurgeLog if Instant::now() < self.next_purge => {}
            Request::PurgeLog => self.purge_log(),
            Request::ReclaimLog => {
                // One that fails, as on a disk with no room at all, is not tried again at once.
                if Instant::now() >= self.next_reclaim {
                    self.purge_log();
                }
                if Instant::now() >= self.next_reclaim.max(self.next_shrink) {
                    self.shrink_log();
                }
                self.shared.is_reclaim_asked.store(false, Ordering::Relaxed);
            }
        }
    }

    fn purge_log(&mut self) {
        let began = Instant::now();
        // Beyond a quarter of the budget, lanes ask for the log's room.
        let roomy_bytes = self.shared.usage.space().map_or(0, |space| space.bytes / 32 * 7);
        if let Err(error) = self.shared.log.purge(roomy_bytes) {
            tracing::warn!(%error, "old files of the log were not recycled this time");
            // Each try may have to recover the log first, which holds up its writes.
            self.next_reclaim = Instant::now() + RETRY_INTERVAL.max(began.elapsed());
        }
        self.shared.counters.log_purges.fetch_add(1, Ordering::Relaxed);
        self.shared.usage.measure_log();
        // An operator may have made room there.
        self.shared.usage.measure_set_aside();
        self.next_purge = Instant::now() + self.purge_spacing;
    }

    fn shrink_log(&mut self) {
        let (began, flushes) = (Instant::now(), self.shared.counters.log_flushes.load(Ordering::Relaxed));
        if self.shrunk_at_flushes == Some(flushes) {
            return;
        }
        match self.shared.log.shrink() {
            Ok(()) => self.shrunk_at_flushes = Some(flushes),
            Err(error) => tracing::warn!(%error, "the log was not shrunk this time"),
        }
        self.shared.usage.measure_log();
        self.next_shrink = Instant::now() + SHRINK_INTERVAL.max(began.elapsed() * SHRINK_REST_FACTOR);
    }

    fn take_turn(&mut self, place: usize) {
        let mut queue = self.queues.remove(place).expect("the place was just found");
        let outcome = match self.do_job(queue.shard, &mut queue.jobs[0]) {
            Ok(()) => {
                queue.jobs.pop_front();
                Outcome::Done
            }
            Err(error) => {
                self.shared.counters.failed_writes.fetch_add(1, Ordering::Relaxed);
                queue.retry_at = Instant::now() + RETRY_INTERVAL;
                Outcome::Stalled(error.to_string())
            }
        };
        (self.shared.report)(self.shared.lane_of(queue.shard), vec![Completion::Pages(queue.shard, outcome)]);
        if !queue.jobs.is_empty() {
            self.queues.push_back(queue);
        }
    }

    fn do_job(&mut self, shard: ShardId, job: &mut PageJob) -> std::io::Result<()> {
        if let Some(vanished) = self.shared.vanished() {
            return Err(std::io::Error::other(vanished.reason));
        }
        let Shared { stores, set_aside, counters, usage, .. } = &*self.shared;
        let done = match job {
            PageJob::Write { parts, record } => {
                for part in &*parts {
                    counters.pages_written.fetch_add(part.pages.into(), Ordering::Relaxed);
                    counters.segment_bytes.fetch_add(part.data.len() as u64, Ordering::Relaxed);
                    usage.add_to_store(shard, part.data.len() as u64);
                }
                stores.write(shard, self.unflushed.entry(shard).or_default(), parts, record.as_deref())
            }
            PageJob::Remove(segments) => stores.remove(shard, self.unflushed.entry(shard).or_default(), segments),
            PageJob::Clear => {
                self.unflushed.remove(&shard);
                let cleared = stores.clear(shard, set_aside);
                usage.measure_set_aside();
                cleared
            }
        };
        if !matches!(job, PageJob::Write { record: None, .. }) {
            usage.measure_store(shard, &stores.path(shard));
        }
        done
    }
}
