//! Backups and restores, as [`loom_protocol::backup`] describes them.
//!
//! A backup is a wide read that stays open: the same cut makes its snapshot, and its job then stays parked, so that
//! the shards which ask hear that the attempt is alive. It walks pages and not the tree, since a path where no context
//! exists can still hold follow-ups, or the records that make them apply once. It takes every cell but outputs.
//!
//! A restore is made of ordinary events, which are in `run::restore`.

mod export;

use std::time::Duration;

use loom_protocol::backup::{self, Opened, Read, SnapshotId};
use loom_protocol::{CallError, Caller, Encoding, ErrorCode, Outcome, Payload, Rejection, Role};
use serde::{Deserialize, Serialize};

pub(crate) use self::export::Listing;
use crate::events::{Job, Origin};
use crate::run::Lent;
use crate::state::Slot;
use crate::state::layout::{self, EXISTS};
use crate::{AttemptId, Engine, Errand, Mode, Purpose};

/// The version of [`Fragment`] and of the cells within. A release that raises it must still import the earlier ones.
pub(crate) const LAYOUT: u32 = 2;

const LEASE: Duration = Duration::from_millis(backup::LEASE_MS);

/// A cell, or a stretch of one whose value is too long for a chunk. A part's `cells` are these, end to end.
#[derive(Serialize, Deserialize)]
pub(crate) struct Fragment<'a> {
    #[serde(with = "serde_bytes")]
    pub(crate) key: &'a [u8],
    #[serde(with = "serde_bytes")]
    pub(crate) value: &'a [u8],
    pub(crate) is_last: bool,
}

/// How to send a client's call if it is one of the events of backups, which no application is asked about.
#[inline]
pub fn admit_backup_event(caller: &Caller, event: &str) -> Option<Result<Purpose, CallError>> {
    let reads = event.starts_with(backup::BACKUP);
    (reads || event.starts_with(backup::RESTORE)).then(|| match caller.role {
        Role::Operator if reads => Ok(Purpose::Errand(Box::new(Errand::Backup))),
        Role::Operator => Ok(Purpose::Event),
        _ => Err(CallError::new(ErrorCode::Forbidden, "only an operator may back up or restore")),
    })
}

impl Job {
    #[inline]
    pub(crate) fn is_backup(&self) -> bool {
        matches!(&self.origin, Origin::Errand { errand, .. } if **errand == Errand::Backup)
    }
}

impl Engine {
    /// Takes the place of a handler's run.
    pub(crate) fn serve_backup(&mut self, job: Lent<Job>, slot: Slot) {
        let answer = match job.method.as_str() {
            backup::OPEN => return self.open_snapshot(job, slot),
            backup::READ => arguments(&job).and_then(|read: Read| {
                let chunk = self.read_chunk(attempt_of(&read.snapshot)?, &job.to, read.from)?;
                Ok(result(&chunk))
            }),
            backup::KEEP => self.set_lease(&job, LEASE),
            backup::CLOSE => self.set_lease(&job, Duration::ZERO),
            _ => Err(Rejection::new("handler_failed", "there is no such event")),
        };
        self.answer_backup(&job, answer);
        self.retire(job);
    }

    fn open_snapshot(&mut self, mut job: Lent<Job>, slot: Slot) {
        let (Mode::Snapshot(stamp), Some(attempt)) = (job.mode, job.attempt) else { return self.start_cut(job) };
        if !job.to.is_root() && self.state.cells_at_cut(attempt, slot).get(EXISTS).is_none() {
            self.answer_backup(&job, Err(Rejection::new("no_such_context", format!("there is no context {}", job.to))));
            return self.retire(job);
        }
        let snapshot = SnapshotId(layout::encode(&attempt).into_vec().into());
        self.answer_backup(&job, Ok(result(&Opened { snapshot, stamp, layout: LAYOUT })));
        (job.expires, job.deadline) = (self.now.moment + LEASE, loom_units::Moment::NEVER);
        self.park(job, None);
    }

    fn set_lease(&mut self, job: &Job, lease: Duration) -> Result<Payload, Rejection> {
        let id = self.jobs.coordinator_of(attempt_of(&arguments(job)?)?);
        let opener = id.and_then(|id| self.jobs.parked.get_mut(&id)).filter(|opener| opener.is_backup());
        opener.ok_or_else(lost)?.expires = self.now.moment + lease;
        Ok(result(&()))
    }

    /// The commit proves that this engine still led its shard when it read.
    fn answer_backup(&mut self, job: &Job, answer: Result<Payload, Rejection>) {
        let stamp = self.state.tick();
        let outcome = match answer {
            Ok(result) => Outcome::Ok(stamp, result),
            Err(rejection) => Outcome::Rejected(stamp, Box::new(rejection)),
        };
        self.respond_after_commit(job, outcome);
    }
}

fn arguments<'a, T: Deserialize<'a>>(job: &'a Job) -> Result<T, Rejection> {
    job.args.to_value().map_err(malformed)
}

pub(crate) fn result(value: &impl Serialize) -> Payload {
    Payload::from_value(Encoding::Binary, value).expect("the types of backups always encode")
}

fn attempt_of(snapshot: &SnapshotId) -> Result<AttemptId, Rejection> {
    postcard::from_bytes(&snapshot.0).map_err(malformed)
}

pub(crate) fn malformed(why: impl std::fmt::Display) -> Rejection {
    Rejection::new("handler_failed", format!("malformed arguments: {why}"))
}

fn lost() -> Rejection {
    Rejection::new(backup::SNAPSHOT_LOST, "the snapshot is gone: a shard changed leader, or it was not kept")
}
