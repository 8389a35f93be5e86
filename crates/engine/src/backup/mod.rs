//! Backups and restores, as [`loom_protocol::backup`] describes them.
//!
//! A backup is a snapshot read that stays open: the same cut makes its snapshot, and its job then stays parked, so that
//! the shards which ask hear that the attempt is alive. It walks pages and not the tree, since a path where no context
//! exists can still hold follow-ups, or the records that make them apply once. It takes every cell but outputs.
//!
//! A restore is made of ordinary events, which are in `run::restore`.

mod export;

use std::time::Duration;

use loom_protocol::backup::{self, SnapshotId};
use loom_protocol::{CallError, Caller, Encoding, ErrorCode, Payload, Rejection, Role};
use serde::{Deserialize, Serialize};

pub(crate) use self::export::read_chunk;
use crate::message::{AdminOp, AttemptId, Purpose};
use crate::state::layout;

/// The version of [`Fragment`] and of the cells within. A release that raises it must still import the earlier ones.
pub(crate) const LAYOUT: u32 = 3;

pub(crate) const LEASE: Duration = Duration::from_millis(backup::LEASE_MS);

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
        Role::Operator if reads => Ok(Purpose::Admin(Box::new(AdminOp::Backup))),
        Role::Operator => Ok(Purpose::Event),
        _ => Err(CallError::new(ErrorCode::Forbidden, "only an operator may back up or restore")),
    })
}

pub(crate) fn arguments<'a, T: Deserialize<'a>>(args: &'a Payload) -> Result<T, Rejection> {
    args.to_value().map_err(malformed)
}

pub(crate) fn snapshot_id(attempt: AttemptId) -> SnapshotId {
    SnapshotId(layout::encode(&attempt).into_vec().into())
}

pub(crate) fn result(value: &impl Serialize) -> Payload {
    Payload::from_value(Encoding::Binary, value).expect("the types of backups always encode")
}

pub(crate) fn attempt_of(snapshot: &SnapshotId) -> Result<AttemptId, Rejection> {
    postcard::from_bytes(&snapshot.0).map_err(malformed)
}

pub(crate) fn malformed(why: impl std::fmt::Display) -> Rejection {
    Rejection::new("handler_failed", format!("malformed arguments: {why}"))
}

pub(crate) fn lost() -> Rejection {
    Rejection::new(backup::SNAPSHOT_LOST, "the snapshot is gone: a shard changed leader, or it was not kept")
}
