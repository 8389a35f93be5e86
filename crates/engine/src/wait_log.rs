//! What each call that had to wait was waiting for, so that a slow one can be explained.
//!
//! Only a job that is parked pays for this, and nothing in the engine depends on it.

use std::ops::Range;

use loom_units::{Moment, ShardId};

use crate::message::{AttemptId, GatewayId, RequestId};

/// A job that waits more often than this has its last wait drawn out over the rest.
const MAX_WAITS: usize = 16;

/// What a job waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitedFor {
    /// A lock of this attempt. Without one, it is the claim of an older event that is waiting for a lock itself.
    Lock(Option<AttemptId>),
    /// The end of this move.
    Move(AttemptId),
    /// The lifting of this snapshot read's barrier.
    SnapshotRead(AttemptId),
    /// The answer of a shard that the job's own attempt has called, or has asked to raise a barrier.
    OtherShard(ShardId, AttemptId),
    /// The end of the same client's earlier call.
    EarlierCall,
    /// The watchdog's verdict on its handler.
    Quarantine,
    /// Room in the log.
    Log,
    /// A page from the disk.
    Disk,
}

/// The waits of one job, earliest first. Each lasts until the job is woken.
#[derive(Clone, Debug, Default)]
pub struct WaitLog(Vec<(WaitedFor, Range<Moment>)>);

/// The waits of a call that has its outcome or its redirect, for the gateway that sent this request.
pub type WaitReport = (GatewayId, RequestId, WaitLog);

impl WaitLog {
    /// Each wait, with its beginning and its end.
    pub fn spans(&self) -> &[(WaitedFor, Range<Moment>)] {
        &self.0
    }

    pub(crate) fn begin(&mut self, now: Moment, awaited: Option<WaitedFor>) {
        self.end(now);
        let Some(awaited) = awaited else { return };
        let is_full = self.0.len() == MAX_WAITS;
        match self.0.last_mut() {
            Some((last, during)) if is_full || (*last == awaited && during.end == now) => during.end = Moment::NEVER,
            _ => self.0.push((awaited, now..Moment::NEVER)),
        }
    }

    pub(crate) fn end(&mut self, now: Moment) {
        if let Some((_, during)) = self.0.last_mut() {
            during.end = during.end.min(now);
        }
    }

    /// Of the shards that the job has called together, the wait is put down to the last to answer.
    pub(crate) fn note_answer(&mut self, from: ShardId) {
        if let Some((WaitedFor::OtherShard(shard, _), Range { end: Moment::NEVER, .. })) = self.0.last_mut() {
            *shard = from;
        }
    }
}
