//! Work that is too long for a lane, and so is done on one of the disk's threads.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use loom_units::{LogIndex, Moment, ShardId};

use crate::{Disk, DiskError, LogEntry, Reader, SegmentId, SideJob};

/// One replica's side jobs that have not ended. Those that were called off are among them, since their reads may hang.
#[derive(Clone, Default)]
pub struct SideJobs(Rc<RefCell<Vec<OpenJob>>>);

struct OpenJob {
    /// Zero until a thread takes the job. Then it is odd while that computes, and even while it reads.
    steps: Arc<AtomicU64>,
    seen_steps: u64,
    waiting_since: Option<Moment>,
}

impl SideJobs {
    /// Submits `work`. Its second argument tells it whether its result is still wanted.
    pub fn submit<T: Send + 'static>(
        &self,
        disk: &dyn Disk,
        shard: ShardId,
        work: impl FnOnce(&dyn Reader, &dyn Fn() -> bool) -> T + Send + 'static,
    ) -> Pending<T> {
        self.submit_giving_way_if(false, disk, shard, work)
    }

    /// The same for work whose result comes with [its time](timed).
    pub fn submit_timed<T: Send + 'static>(
        &self,
        disk: &dyn Disk,
        shard: ShardId,
        work: impl FnOnce(&dyn Reader, &dyn Fn() -> bool) -> T + Send + 'static,
    ) -> Pending<(T, Duration)> {
        self.submit(disk, shard, |reader, is_wanted| timed(reader, || work(reader, is_wanted)))
    }

    /// The same as [`Self::submit`] for work that may [give way](SideJob::gives_way).
    pub fn submit_giving_way_if<T: Send + 'static>(
        &self,
        gives_way: bool,
        disk: &dyn Disk,
        shard: ShardId,
        work: impl FnOnce(&dyn Reader, &dyn Fn() -> bool) -> T + Send + 'static,
    ) -> Pending<T> {
        let (result, steps) = (Arc::new(Mutex::new(None)), Arc::new(AtomicU64::new(0)));
        self.0.borrow_mut().push(OpenJob { steps: steps.clone(), seen_steps: 0, waiting_since: None });
        let slot = Arc::downgrade(&result);
        let side_job = move |reader: &dyn Reader| {
            steps.store(1, Ordering::Relaxed);
            let is_wanted = || slot.strong_count() > 0;
            if is_wanted() {
                let value = work(&CountingReader { reader, steps: &steps }, &is_wanted);
                if let Some(slot) = slot.upgrade() {
                    *slot.lock().unwrap_or_else(PoisonError::into_inner) = Some(value);
                }
            }
        };
        disk.submit_side_job(shard, SideJob::new(side_job).giving_way_if(gives_way));
        Pending(result)
    }

    /// The longest time for which a job has been seen to wait: in one read, or for a thread while no other job got on. So
    /// a job that is merely long, or is in a long queue, does not count.
    pub fn longest_wait(&self, now: Moment) -> Duration {
        let (mut jobs, mut has_progress) = (self.0.borrow_mut(), false);
        jobs.retain_mut(|job| {
            let (steps, has_ended) = (job.steps.load(Ordering::Relaxed), Arc::strong_count(&job.steps) == 1);
            if has_ended || steps != job.seen_steps || steps % 2 == 1 {
                (job.seen_steps, job.waiting_since, has_progress) = (steps, None, true);
            }
            !has_ended
        });
        let waiting = jobs.iter_mut().map(|job| {
            job.waiting_since.take_if(|_| has_progress && job.seen_steps == 0);
            now - *job.waiting_since.get_or_insert(now)
        });
        waiting.max().unwrap_or_default()
    }
}

struct CountingReader<'a> {
    reader: &'a dyn Reader,
    steps: &'a AtomicU64,
}

impl CountingReader<'_> {
    fn count<T>(&self, read: impl FnOnce() -> T) -> T {
        self.steps.fetch_add(1, Ordering::Relaxed);
        let result = read();
        self.steps.fetch_add(1, Ordering::Relaxed);
        result
    }
}

impl Reader for CountingReader<'_> {
    fn read_entries(
        &self,
        shard: ShardId,
        indexes: Range<LogIndex>,
        max_bytes: usize,
    ) -> Result<Vec<LogEntry>, DiskError> {
        self.count(|| self.reader.read_entries(shard, indexes, max_bytes))
    }

    fn read_segment(&self, shard: ShardId, segment: SegmentId, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        self.count(|| self.reader.read_segment(shard, segment, range))
    }

    fn cpu_time(&self) -> Duration {
        self.reader.cpu_time()
    }
}

/// The result of a side job that has been submitted. Dropping this calls the side job off.
pub struct Pending<T>(Arc<Mutex<Option<T>>>);

impl<T> Pending<T> {
    /// Takes the side job out of `pending` and returns its result, if it has ended.
    pub fn take_from(pending: &mut Option<Self>) -> Option<T> {
        let result = pending.as_ref()?.0.lock().unwrap_or_else(PoisonError::into_inner).take()?;
        *pending = None;
        Some(result)
    }
}

/// Does some of a side job's work, and tells how much of a core that has used.
pub fn timed<T>(reader: &dyn Reader, work: impl FnOnce() -> T) -> (T, Duration) {
    let began = reader.cpu_time();
    (work(), reader.cpu_time().saturating_sub(began))
}

/// Frees something large away from the lane.
pub fn discard(disk: &dyn Disk, shard: ShardId, value: impl Send + 'static) {
    disk.submit_side_job(shard, SideJob::new(move |_| drop(value)).giving_way_if(true));
}
