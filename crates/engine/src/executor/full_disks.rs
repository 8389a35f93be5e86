//! What is admitted while the disks are full. Only a run can tell whether an event adds data, so each is run, and undone if
//! it does. Reads and deletions go on. Beside a full tail, small calls are told from large ones in the same way.

use loom_protocol::{CallError, ErrorCode};

use super::Executor;
use crate::core::{Core, Growth};
use crate::job::{Job, Origin};
use crate::lent::Lent;
use crate::message::{DiskUse, Failure, Mode, Response};
use crate::parts::Parts;
use crate::records::Pending;
use crate::retry_records::acknowledged_bytes;
use crate::run::Footprint;
use crate::state::layout::{EXISTS, ORPHANED_TASK};
use crate::state::{Blocker, Effect, Kind, Slot, layout};

/// What a deletion may add at a shard with full disks, as for an output or a note of it. Below half of the reserve, that is only
/// about a counter. An event that frees the first amount counts as a deletion, though it deletes no context.
const DELETION_BYTES: i64 = 4096;
const DELETION_BYTES_IF_OVERFULL: i64 = 32;
/// The most by which a task grows when its context is deleted.
const ORPHANING_BYTES: usize = 64;

/// The most that a call may write if it has started beside a full tail.
const SMALL_CALL_BYTES: usize = 4096;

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
        Err(Failure::Rejected(rejection, _)) => layout::encode(rejection).len(),
        Err(Failure::Unable(reason)) => reason.len(),
        Err(Failure::Refused(_) | Failure::Outdated) => return true,
    };
    parts.background.reclaimer.has_capacity_for_outcome(&mut parts.core, home, &call.id, bytes)
}

/// Whether a run that has finished must wait for a full tail to end. One that holds locks on other shards never does.
#[inline]
pub(super) fn is_too_large_for_tail(core: &Core, job: &Job, mark: usize, result: &RunResult) -> bool {
    job.history.must_be_small
        && !core.log_limits.may_start
        && job.attempt.is_none()
        && core.state.write_set.sizes_since(mark).0 + result.as_ref().map_or(0, Vec::len) > SMALL_CALL_BYTES
}

/// What the write set's effects from `mark` on do to the pages. What Loom itself must write about a deletion adds no bytes.
pub(super) fn disk_use(core: &Core, mark: usize) -> DiskUse {
    let ((written, mut removed), mut contexts) = (core.state.write_set.sizes_since(mark), 0);
    let needs_deletion = core.log_limits.growth < Growth::Events && written > removed;
    for Effect { kind, key, value, old, .. } in core.state.write_set.since(mark) {
        match kind {
            Kind::End => contexts -= 1,
            Kind::Fill if EXISTS.starts_with(key) => contexts += 1,
            Kind::Put if key == EXISTS && old.is_none() => contexts += 1,
            Kind::Put if key.starts_with(ORPHANED_TASK) => removed += ORPHANING_BYTES,
            Kind::Send if core.state.log.damage.read(value).is_some_and(|it: Pending| it.is_relisting()) => {
                removed += key.len() + value.len()
            }
            _ => {}
        }
    }
    DiskUse { bytes: written as i64 - removed as i64, contexts, needs_deletion }
}

impl Executor {
    /// Undoes such a run. The call runs again when it would have started if it had stayed in the queue.
    #[cold]
    pub(super) fn await_tail(&mut self, parts: &mut Parts, mut job: Lent<Job>) {
        parts.core.state.roll_back(0);
        job.history.must_be_small = false;
        self.abandon_attempt(&mut parts.core, &mut job);
        self.park(parts, job, Some(Blocker::Tail));
    }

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
    pub(super) fn fits_on_disks(
        &self,
        core: &mut Core,
        job: &Job,
        home: Slot,
        mark: usize,
        result: &RunResult,
    ) -> bool {
        let (limits, recorded) = (&core.log_limits, recorded_bytes(job, &self.runner.footprint, result));
        let spent = &self.runner.footprint.spent;
        if limits.growth >= Growth::Events && spent.stored_bytes() + recorded <= limits.event_bytes {
            return self.runner.footprint.used.len() == 0 || self.fits_elsewhere(core, job, mark);
        }
        core.state.write_set.sizes_since(mark).0 + recorded <= limits.event_bytes
            && self.fits_elsewhere(core, job, mark)
            && self.may_grow_here(core, job, home, mark, recorded)
    }

    fn may_grow_here(&self, core: &mut Core, job: &Job, home: Slot, mark: usize, recorded: usize) -> bool {
        let (own, is_overfull) = (disk_use(core, mark), core.log_limits.growth == Growth::None);
        let whole = self.with_other_parts(job, own);
        if own.needs_deletion {
            // A branch leaves the rest to its coordinator.
            let most = if is_overfull { DELETION_BYTES_IF_OVERFULL } else { DELETION_BYTES };
            return own.bytes <= most && (job.is_branch() || is_deletion(whole));
        }
        match &job.origin {
            // The last of the reserve is not for more retry records.
            Origin::Call(call) if is_overfull && !self.runner.footprint.is_query => {
                own.bytes < 0 || whole.bytes < 0 || recorded < 2 * acknowledged_bytes(&mut core.state, home, &call.id)
            }
            _ => true,
        }
    }

    /// Whether the other shards' disks have room for their parts.
    fn fits_elsewhere(&self, core: &Core, job: &Job, mark: usize) -> bool {
        job.is_branch()
            || !self.with_other_parts(job, DiskUse::default()).needs_deletion
            || is_deletion(self.with_other_parts(job, disk_use(core, mark)))
    }

    fn with_other_parts(&self, job: &Job, own: DiskUse) -> DiskUse {
        let intents = self.runner.footprint.used.intents(&job.calls);
        intents.iter().filter(|intent| intent.applies).fold(own, |sum, intent| DiskUse {
            bytes: sum.bytes + intent.disk_use.bytes,
            contexts: sum.contexts + intent.disk_use.contexts,
            needs_deletion: sum.needs_deletion || intent.disk_use.needs_deletion,
        })
    }

    /// Undoes a run that does not fit. A client is told to try again, and any other job waits for space.
    #[cold]
    pub(super) fn refuse_growth(&mut self, parts: &mut Parts, mut job: Lent<Job>, mark: usize, result: &RunResult) {
        let core = &mut parts.core;
        let bytes = core.state.write_set.sizes_since(mark).0 + recorded_bytes(&job, &self.runner.footprint, result);
        if bytes > core.log_limits.event_bytes {
            core.awaited_event_bytes = Some(core.awaited_event_bytes.map_or(bytes, |least| least.min(bytes)));
        }
        let fits_elsewhere = self.fits_elsewhere(core, &job, mark);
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
        if !fits_elsewhere {
            // Nothing here would tell when those disks have room.
            return self.postpone(parts, job, "the disks of another shard are too full for it".into());
        }
        self.abandon_attempt(&mut parts.core, &mut job);
        job.mode = Mode::Locking;
        self.park(parts, job, Some(Blocker::DiskSpace));
    }
}

fn is_deletion(event: DiskUse) -> bool {
    event.contexts < 0 || event.bytes <= -DELETION_BYTES
}
