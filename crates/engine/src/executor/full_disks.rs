//! What is admitted while the disks are full. Only a run can tell whether an event adds data, so each is run, and undone if
//! it does. Reads and deletions go on.

use loom_protocol::{CallError, ErrorCode};

use super::Executor;
use crate::core::{Core, Growth};
use crate::job::{Job, Origin};
use crate::lent::Lent;
use crate::message::{Failure, Mode, Response};
use crate::parts::Parts;
use crate::run::Footprint;
use crate::state::{Blocker, Slot, layout};

type RunResult = Result<Vec<u8>, Failure>;

/// How much of a result goes into a retry record.
#[inline]
fn recorded_bytes(job: &Job, footprint: &Footprint, result: &RunResult) -> usize {
    match (&job.origin, result) {
        (Origin::Call(_), Ok(result)) if !footprint.is_query => result.len(),
        _ => 0,
    }
}

/// Whether the room that the caller's role has for retry records takes that of a run which has finished.
#[inline]
pub(super) fn has_capacity_for_record(parts: &mut Parts, job: &Job, home: Slot, result: &RunResult) -> bool {
    let Origin::Call(call) = &job.origin else { return true };
    let bytes = match result {
        Ok(result) => result.len(),
        Err(Failure::Rejected(rejection)) => layout::encode(rejection).len(),
        Err(Failure::Unable(reason)) => reason.len(),
        Err(Failure::Refused(_) | Failure::Outdated) => return true,
    };
    parts.background.reclaimer.has_capacity_for_outcome(&mut parts.core, home, &call.id, bytes)
}

impl Executor {
    /// Undoes a call's run, since its retry record has no room. Its client is told to try again.
    #[cold]
    pub(super) fn refuse_record(&mut self, parts: &mut Parts, job: Lent<Job>, home: Slot) {
        let Origin::Call(call) = &job.origin else { unreachable!("only calls have retry records") };
        parts.core.state.roll_back(0);
        let error = parts.background.reclaimer.refuse_outcome(&mut parts.core, home, &call.id);
        job.respond_after_commit(&mut parts.core, error.into());
        self.retire(parts, job);
    }

    /// Whether the disks have space for a run that has finished, whose own effects are those of the write set from `mark` on.
    #[inline]
    pub(super) fn fits_on_disks(&self, core: &Core, job: &Job, mark: usize, result: &RunResult) -> bool {
        let (limits, recorded) = (&core.log_limits, recorded_bytes(job, &self.runner.footprint, result));
        let spent = &self.runner.footprint.spent;
        if limits.growth >= Growth::Events && spent.stored_bytes() + recorded <= limits.event_bytes {
            return true;
        }
        let (written, removed) = core.state.write_set.sizes_since(mark);
        let is_admitted = match limits.growth {
            Growth::Any | Growth::Events => true,
            Growth::None if matches!(job.origin, Origin::Call(_)) => written < removed,
            Growth::None | Growth::Records => written <= removed,
        };
        is_admitted && written + recorded <= limits.event_bytes
    }

    /// Undoes a run that does not fit. A client is told to try again, and any other job waits for space.
    #[cold]
    pub(super) fn refuse_growth(&mut self, parts: &mut Parts, mut job: Lent<Job>, mark: usize, result: &RunResult) {
        let core = &mut parts.core;
        let bytes = core.state.write_set.sizes_since(mark).0 + recorded_bytes(&job, &self.runner.footprint, result);
        if bytes > core.log_limits.event_bytes {
            core.awaited_event_bytes = Some(core.awaited_event_bytes.map_or(bytes, |least| least.min(bytes)));
        }
        core.state.roll_back(0);
        if job.is_branch() {
            // Its coordinator takes this shard for a silent one, and so lets go of its locks while it waits.
            return self.park(parts, job, Some(Blocker::DiskSpace));
        }
        if job.has_client() {
            let error = CallError::new(
                ErrorCode::Unavailable,
                "the disks are too full for this event: delete data, or add room",
            );
            job.respond_now(&mut parts.core, &Response::Done(error.into()));
            return self.retire(parts, job);
        }
        self.abandon_attempt(&mut parts.core, &mut job);
        job.mode = Mode::Locking;
        self.park(parts, job, Some(Blocker::DiskSpace));
    }
}
