//! The threads that run replicas' side jobs. All lanes share them.

use std::collections::VecDeque;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};

use loom_replica::{Completion, SideJob};
use loom_units::ShardId;

use crate::shared::Shared;

/// Beside a busy lane, such a thread gets a tenth of their core.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 10;

/// The side jobs that no thread has taken yet. Those that [give way](SideJob::gives_way) have threads of their own, since a
/// thread needs a privilege to get its priority back.
#[derive(Default)]
pub(crate) struct SideJobs([Queue; 2]);

impl SideJobs {
    pub(crate) fn add(&self, shard: ShardId, side_job: SideJob) {
        self.0[usize::from(side_job.gives_way())].add(shard, side_job);
    }

    /// Has the threads look whether the storage is stopping.
    pub(crate) fn wake_all(&self) {
        self.0.iter().for_each(Queue::wake_all);
    }

    /// Runs the side jobs of one kind until the storage stops.
    pub(crate) fn run(&self, shared: &Shared, gives_way: bool) {
        // Only Linux gives each thread a priority.
        #[cfg(target_os = "linux")]
        if gives_way {
            let _stays_as_it_is = rustix::process::nice(NICENESS);
        }
        self.0[usize::from(gives_way)].run(shared);
    }
}

#[derive(Default)]
struct Queue {
    waiting: Mutex<VecDeque<(ShardId, SideJob)>>,
    arrived: Condvar,
}

impl Queue {
    fn add(&self, shard: ShardId, side_job: SideJob) {
        self.waiting().push_back((shard, side_job));
        self.arrived.notify_one();
    }

    fn wake_all(&self) {
        let _no_thread_is_between_looking_and_waiting = self.waiting();
        self.arrived.notify_all();
    }

    fn run(&self, shared: &Shared) {
        loop {
            let waiting =
                self.arrived.wait_while(self.waiting(), |side_jobs| side_jobs.is_empty() && !shared.is_stopping());
            let next = waiting.unwrap_or_else(PoisonError::into_inner).pop_front();
            let Some((shard, side_job)) = next.filter(|_| !shared.is_stopping()) else { return };
            // A panic is a broken invariant, and the side job's replica would wait for ever.
            if crate::damage::contain(|| side_job.run(shared)).is_err() {
                std::process::abort();
            }
            (shared.report)(shared.lane_of(shard), vec![Completion::SideJob(shard)]);
        }
    }

    fn waiting(&self) -> MutexGuard<'_, VecDeque<(ShardId, SideJob)>> {
        self.waiting.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
