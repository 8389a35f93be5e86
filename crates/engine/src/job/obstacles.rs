//! What an attempt was waiting for when it ran out of time. Its dry run waits for the same, and holds nothing meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_protocol::Path;
use loom_units::Moment;

use super::Job;
use crate::core::Core;
use crate::message::{AttemptId, Priority};
use crate::state::{Access, Blocker, Slot};

/// Longer than an attempt's timeout and a slow handler together.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// Every timeout allows for a call that takes less.
const SLOW: Duration = Duration::from_millis(1);

/// One thing that a job has had to wait for.
pub(crate) enum Obstacle {
    /// The answer of the shard that has this context.
    Callee(Path),
    /// The intents that conflict with this access.
    Lock(Slot, Access),
    /// The end of this move's freeze.
    Barrier(AttemptId),
    /// A verdict on the call with this fingerprint.
    Suspicion(u64),
    /// Something that the whole shard lacks, with what [`Core::ended_shortages`] was at the time.
    Shortage(Blocker, u64),
}

/// What branches leave behind for their events' dry runs. If one is lost, its event only tries again sooner.
#[derive(Default)]
pub(crate) struct Traces(BTreeMap<(Priority, Path, usize), Trace>);

struct Trace {
    obstacles: Vec<Obstacle>,
    took: Duration,
    until: Moment,
}

impl Traces {
    /// Notes what is in a locking branch's way now, and how long its work has taken.
    pub(crate) fn leave(&mut self, core: &Core, job: &Job, obstacles: Vec<Obstacle>, took: Duration) {
        let key = (job.priority, job.to.clone(), job.branch().expect("only a branch leaves a trace").call.index);
        if obstacles.is_empty() && took < SLOW {
            self.0.remove(&key);
        } else {
            self.0.insert(key, Trace { obstacles, took, until: core.present() + KEPT_FOR });
        }
    }

    /// Hands a branch of a dry run what its event's earlier calls to the same context have left.
    pub(crate) fn hand_to(&mut self, job: &mut Job) {
        let key = |index| (job.priority, job.to.clone(), index);
        for (_, trace) in self.0.extract_if(key(0)..=key(usize::MAX), |_, _| true) {
            job.history.obstacles.extend(trace.obstacles);
            job.history.run_times.note_callee(trace.took);
        }
    }

    pub(crate) fn forget_old(&mut self, now: Moment) {
        self.0.retain(|_, trace| now < trace.until);
    }
}

impl Job {
    /// Whether its dry run knows what to wait for. If not, that of a snapshot read asks the shards of its cut.
    pub(crate) fn has_obstacles(&self) -> bool {
        self.cut().is_none() && !(self.history.obstacles.is_empty() && self.calls.is_empty())
    }

    /// An obstacle for each call that has no final answer.
    pub(crate) fn awaited_callees(&self) -> Vec<Obstacle> {
        self.calls.awaited().cloned().map(Obstacle::Callee).collect()
    }
}
