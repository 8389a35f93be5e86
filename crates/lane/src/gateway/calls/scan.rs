//! The scan over all open calls: when it runs, which calls seem lost, and which have waited too long.

use std::ops::Range;
use std::time::Duration;

use compact_str::CompactString;
use loom_engine::Purpose;
use loom_protocol::{CallError, ErrorCode};
use loom_units::{Moment, ShardId};

use super::open::{OpenCall, OpenCalls};
use crate::gateway::uplink::Uplink;

const SCAN_EVERY: Duration = Duration::from_millis(50);
/// A crowded table is scanned in parts, so that no turn takes long.
const SCAN_PART: usize = 8192;
const SCAN_PARTS_EVERY: Duration = Duration::from_millis(10);
/// Covers an envelope that was lost though its shard is well. While answers take long anyway, the wait is longer.
const RESEND_AFTER: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_secs(4);
/// A move of much state takes long, and its operator is waiting for just that.
const ADMIN_ANSWER_WITHIN: Duration = Duration::from_secs(60);
/// Longer than an election takes. This node may be cut off from just the leader, so the client should try another.
const MAX_SILENCE: Duration = Duration::from_millis(1200);

pub(super) struct Scan {
    due: Moment,
    /// The slot at which it goes on.
    next_slot: usize,
    /// The longest that a shard has lately taken to answer.
    slowest: Duration,
}

impl Scan {
    pub(super) fn new() -> Self {
        Self { due: Moment::NEVER, next_slot: 0, slowest: Duration::ZERO }
    }

    pub(super) fn due(&self) -> Moment {
        self.due
    }

    /// There is something new for it to look at.
    #[inline]
    pub(super) fn ensure_soon(&mut self, now: Moment) {
        self.due = self.due.min(now + SCAN_EVERY);
    }

    #[inline]
    pub(super) fn note_answer(&mut self, took: Duration) {
        self.slowest = self.slowest.max(took);
    }

    /// The slots to look at now.
    pub(super) fn next_part(&self, open: &OpenCalls) -> Range<usize> {
        self.next_slot..open.capacity().min(self.next_slot + SCAN_PART)
    }

    /// Plans the next part. After the last, the scan rests if there is nothing to look at.
    pub(super) fn end_part(&mut self, now: Moment, part: Range<usize>, open: &mut OpenCalls, has_doors: bool) {
        if part.end < open.capacity() {
            self.next_slot = part.end;
            self.due = now + SCAN_PARTS_EVERY;
            return;
        }
        if open.capacity() > SCAN_PART + 8 * open.len() {
            open.shrink();
        }
        *self = if open.len() == 0 && !has_doors {
            Self::new()
        } else {
            Self { due: now + SCAN_EVERY, next_slot: 0, slowest: self.slowest * 3 / 4 }
        };
    }

    /// Whether the call should be sent again.
    pub(super) fn seems_lost(&self, call: &OpenCall, now: Moment) -> bool {
        match call.sent_at() {
            Some(sent_at) => now - sent_at > RESEND_AFTER.max(2 * self.slowest),
            None => call.waits_for_scan(),
        }
    }

    /// What to tell its client, and perhaps which node to try instead, if the call should wait here no longer.
    pub(super) fn reason_to_give_up(
        &self,
        call: &OpenCall,
        uplink: &Uplink<'_>,
        out_of_reach: &[ShardId],
    ) -> Option<(CallError, Option<CompactString>)> {
        let waited = uplink.now() - call.arrived();
        let is_event = call.request().purpose == Purpose::Event;
        let silent = call.sent_to().filter(|&shard| {
            (is_event && out_of_reach.contains(&shard))
                || (waited > MAX_SILENCE && uplink.silent_for(shard) > MAX_SILENCE)
        });
        let limit = if is_event { ANSWER_WITHIN } else { ADMIN_ANSWER_WITHIN };
        let (why, via) = match silent {
            Some(shard) => {
                ("this node can't reach a leader among the context's replicas", uplink.via_another_replica(shard))
            }
            None if waited > limit => ("the event is still waiting for a context that is not being served", None),
            None => return None,
        };
        // While answers come but take seconds, another node would do no better, and would add a hop to the load.
        if via.is_none() && self.slowest > RESEND_AFTER {
            return Some((CallError::new(ErrorCode::Overloaded, "the call is still queued"), None));
        }
        Some((CallError::new(ErrorCode::Unavailable, why), via))
    }
}
