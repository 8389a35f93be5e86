//! Events across shards, by two-phase commit with presumed abort.
//!
//! The shard of an event's home is its *coordinator*. Each call to another shard is a *prepare*, and leaves an *intent*
//! at that *participant*: its locks and its effects, committed before the final answer. The coordinator's *decision*,
//! in the same batch as its own effects, commits the event, and is kept until every participant has committed its
//! resolution. An attempt without a decision, that its coordinator no longer runs, is aborted.
//!
//! These parts keep the protocol's records. The jobs that make and run the calls are the executor's.

mod answers;
mod coordinator;
mod participant;
mod snapshot_reads;

use std::time::Duration;

use loom_units::ShardId;

pub(crate) use self::answers::Answers;
pub(crate) use self::coordinator::Coordinator;
pub use self::coordinator::Decision;
pub use self::participant::Intent;
pub(crate) use self::participant::Participant;
pub(crate) use self::snapshot_reads::{Cut, CutProgress, SnapshotReads, SnapshotStatus, barrier_limit};
use crate::core::Core;
use crate::message::{AttemptId, BetweenShards, Resolution};

/// How long a shard works for an attempt at least, if it is not heard from again.
pub(crate) const IDLE_PATIENCE: Duration = Duration::from_secs(2);

/// Tells `shards` that an attempt is dead. That needs no commit: only its own leader could have decided it.
pub(crate) fn abort_at(core: &mut Core, attempt: AttemptId, shards: impl IntoIterator<Item = ShardId>) {
    for shard in shards {
        core.outbox.to_shard(shard, abortion(attempt));
    }
}

/// The message that says so.
pub(crate) fn abortion(attempt: AttemptId) -> BetweenShards {
    let resolution = Resolution {
        attempt,
        stamp: None,
        decided_ms: None,
        tenants: Default::default(),
        eras: None,
        apply: Vec::new(),
        remainder: None,
        revision: 0,
    };
    BetweenShards::Resolve(Box::new(resolution))
}
