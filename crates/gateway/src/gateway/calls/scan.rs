//! Finds the open calls that have waited too long.
//!
//! The table is scanned only when its oldest call may be due, or while a shard is silent. So a backlog that keeps moving
//! is not looked through again and again.

use std::ops::Range;
use std::time::Duration;

use compact_str::CompactString;
use loom_protocol::{CallError, ErrorCode, Overload, Timeouts};
use loom_units::{Moment, ShardId};

use super::open::{OpenCall, OpenCalls};
use crate::gateway::uplink::Uplink;
use crate::gateway::windows::Windows;

/// How often to look whether a scan is needed, while any call is open.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A crowded table is scanned in parts, so that no turn takes long.
const SCAN_PART: usize = 8192;
const SCAN_PARTS_EVERY: Duration = Duration::from_millis(10);
/// A move of much state takes long, and its operator is waiting for just that.
const ADMIN_ANSWER_WITHIN: Duration = Duration::from_secs(60);

pub(super) struct Scan {
    timeouts: Timeouts,
    due: Moment,
    /// The slot at which it goes on, or zero between scans.
    next_slot: usize,
    /// No call times out before this, among those that have been opened or looked at since the last scan began.
    first_timeout: Moment,
    /// The longest that a shard has lately taken to answer.
    slowest: Duration,
}

impl Scan {
    pub(super) fn new(timeouts: Timeouts) -> Self {
        Self { timeouts, due: Moment::NEVER, next_slot: 0, first_timeout: Moment::NEVER, slowest: Duration::ZERO }
    }

    pub(super) fn due(&self) -> Moment {
        self.due
    }

    /// The call is open, and is to be looked at in time.
    #[inline]
    pub(super) fn watch(&mut self, now: Moment, call: &OpenCall) {
        self.due = self.due.min(now + LOOK_EVERY);
        self.first_timeout = self.first_timeout.min(self.timeout_of(call));
    }

    #[inline]
    fn timeout_of(&self, call: &OpenCall) -> Moment {
        let is_event = call.request().purpose.is_event();
        call.arrived() + if is_event { self.timeouts.gateway_wait() } else { ADMIN_ANSWER_WITHIN }
    }

    #[inline]
    pub(super) fn note_answer(&mut self, took: Duration) {
        self.slowest = self.slowest.max(took);
    }

    /// The slots to look at now, if any. Each call that stays must be [watched](Self::watch) again.
    pub(super) fn next_part(
        &mut self,
        uplink: &Uplink<'_>,
        open: &OpenCalls,
        out_of_reach: &[ShardId],
    ) -> Range<usize> {
        if self.next_slot == 0 {
            let is_silent = !out_of_reach.is_empty() || uplink.longest_silence() > self.timeouts.leader_silence();
            if !is_silent && uplink.now() <= self.first_timeout {
                return 0..0;
            }
            self.first_timeout = Moment::NEVER;
        }
        self.next_slot..open.capacity().min(self.next_slot + SCAN_PART)
    }

    /// Plans the next part or look. It rests if no call is open.
    pub(super) fn end_part(&mut self, now: Moment, part: Range<usize>, open: &mut OpenCalls) {
        if !part.is_empty() && part.end < open.capacity() {
            self.next_slot = part.end;
            self.due = now + SCAN_PARTS_EVERY;
            return;
        }
        if (!part.is_empty() || open.len() == 0) && open.capacity() > SCAN_PART + 8 * open.len() {
            open.shrink();
        }
        *self = if open.len() == 0 {
            Self::new(self.timeouts)
        } else {
            Self { due: now + LOOK_EVERY, next_slot: 0, slowest: self.slowest * 3 / 4, ..*self }
        };
    }

    /// What to tell its client, and perhaps which node to try instead, if the call should wait here no longer.
    pub(super) fn reason_to_give_up(
        &self,
        call: &OpenCall,
        uplink: &Uplink<'_>,
        windows: &Windows,
        out_of_reach: &[ShardId],
    ) -> Option<(CallError, Option<CompactString>)> {
        let (waited, max_silence) = (uplink.now() - call.arrived(), self.timeouts.leader_silence());
        let is_event = call.request().purpose.is_event();
        // This node may be cut off from just the leader, so the client should try another.
        let silent = call.sent_to().filter(|&shard| {
            // A leader on this node has the call, and commits it as soon as its followers answer again.
            let may_yet_commit =
                uplink.leader(shard) == Some(uplink.node()) && waited < 4 * self.timeouts.queue_target();
            (is_event && out_of_reach.contains(&shard) && !may_yet_commit)
                || (waited > max_silence && uplink.silent_for(shard) > max_silence)
        });
        let (why, via) = match silent {
            Some(shard) => {
                ("this node can't reach a leader among the context's replicas", uplink.via_another_replica(shard))
            }
            None if uplink.now() > self.timeout_of(call) => {
                ("the event is still waiting for a context that is not being served", None)
            }
            None => return None,
        };
        // While answers come but take seconds, another node would do no better, and would add a hop to the load.
        let home = call.request().home();
        let is_overloaded = self.slowest > self.timeouts.queue_limit()
            || uplink.owner(home).is_some_and(|shard| windows.is_narrow(shard, home.as_str()));
        Some(match via {
            None if is_overloaded => {
                let reason = Overload::Queue { pause: self.timeouts.queue_target(), is_untaken: call.is_untaken() };
                (reason.error(self.timeouts), None)
            }
            via => (CallError::new(ErrorCode::Unavailable, why), via),
        })
    }
}
