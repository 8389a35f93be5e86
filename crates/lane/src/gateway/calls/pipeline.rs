//! One client's open calls on one connection, and the gaps between them.

use std::collections::BTreeSet;
use std::time::Duration;

use compact_str::CompactString;
use loom_engine::Predecessor;
use loom_protocol::Call;
use loom_units::Moment;
use smallvec::SmallVec;

use super::gaps::BlockedClients;
use super::open::{OpenCall, OpenCalls};
use crate::ConnectionId;
use crate::gateway::refusals::Appointment;
use crate::gateway::uplink::Uplink;

/// Bounds a pipeline's open calls, and also its gaps.
const MAX_CALLS: usize = 16_384;
/// Long enough that calls which were merely sent twice are seldom taken for skipping.
const LONGEST_SKIPPING: Duration = Duration::from_secs(5);

/// A connection's subject and role never change, so the client's name is enough.
pub(super) type PipelineKey = (ConnectionId, CompactString);

#[inline]
pub(super) fn key_of(call: &OpenCall) -> PipelineKey {
    (call.connection(), call.request().call.client.clone())
}

/// No open call is behind a gap.
#[derive(Default)]
pub(super) struct ClientPipeline {
    /// By `seq`, with each one's slot in the table.
    calls: SmallVec<[(u64, usize); 2]>,
    /// The calls that got a retryable error and have not come again.
    gaps: BTreeSet<u64>,
    /// The highest call that has been answered `ok` or `rejected`.
    latest_outcome: u64,
    appointment: Appointment,
    /// Since when the client has sent later calls again, but not that of the first gap.
    skipping_since: Option<Moment>,
}

impl ClientPipeline {
    /// Whether it can be forgotten.
    #[inline]
    pub(super) fn is_idle(&self) -> bool {
        self.calls.is_empty() && self.gaps.is_empty()
    }

    #[inline]
    pub(super) fn is_full(&self) -> bool {
        self.calls.len() >= MAX_CALLS
    }

    #[inline]
    pub(super) fn appointment(&mut self) -> &mut Appointment {
        &mut self.appointment
    }

    /// Where the call `seq` is, or would be.
    #[inline]
    fn position(&self, seq: u64) -> usize {
        self.calls.partition_point(|&(other, _)| other < seq)
    }

    /// The slot of the call `seq`, if it is open.
    #[inline]
    pub(super) fn slot_of(&self, seq: u64) -> Option<usize> {
        self.calls.get(self.position(seq)).filter(|&&(other, _)| other == seq).map(|&(_, slot)| slot)
    }

    #[inline]
    pub(super) fn insert(&mut self, seq: u64, slot: usize) {
        assert!(!self.has_gap_before(seq), "call {seq} would pass a gap");
        let at = self.position(seq);
        assert!(self.calls.get(at).is_none_or(|&(next, _)| next > seq), "call {seq} is open already");
        self.calls.insert(at, (seq, slot));
    }

    #[inline]
    pub(super) fn remove(&mut self, seq: u64, slot: usize) {
        assert_eq!(self.calls.remove(self.position(seq)), (seq, slot), "the pipeline and the table disagree");
    }

    /// Sends the calls from `seq` on, as far as they are unsent and may leave.
    pub(super) fn send_from(&self, seq: u64, open: &mut OpenCalls, uplink: &mut Uplink<'_>) {
        for at in self.position(seq)..self.calls.len() {
            let slot = self.calls[at].1;
            let call = &open[slot];
            if call.sent_to().is_some() {
                return;
            }
            let home = call.request().home();
            // The router learns of the root shard only at the start of a turn.
            let Some(shard) = uplink.owner(home) else { return };
            let mut after = None;
            if at > 0 {
                let before = &open[self.calls[at - 1].1];
                if !call.may_follow(before, shard) {
                    return;
                }
                let its_home = before.request().home();
                after = Some(Predecessor { seq: before.seq(), home: (its_home != home).then(|| its_home.clone()) });
            }
            open[slot].send(uplink, shard, after);
        }
    }

    #[inline]
    pub(super) fn note_outcome(&mut self, seq: u64) {
        self.latest_outcome = self.latest_outcome.max(seq);
    }

    /// Replies come in any order, so the latest outcome may be ahead of a call that still awaits its own.
    pub(super) fn answered_up_to(&self) -> u64 {
        let awaited = self.calls.first().map(|&(seq, _)| seq).into_iter().chain(self.gaps.first().copied());
        awaited.map(|seq| seq.saturating_sub(1)).fold(self.latest_outcome, u64::min)
    }

    #[inline]
    pub(super) fn gaps(&self) -> usize {
        self.gaps.len()
    }

    #[inline]
    pub(super) fn has_gap_before(&self, seq: u64) -> bool {
        self.gaps.first().is_some_and(|&gap| gap < seq)
    }

    /// Opens a gap at `seq`. The later open calls become gaps too, and their slots are returned, for them to be refused.
    pub(super) fn open_gap(&mut self, seq: u64) -> Vec<usize> {
        self.gaps.insert(seq);
        let first_later = self.calls.partition_point(|&(other, _)| other <= seq);
        let mut slots = Vec::new();
        for (later, slot) in self.calls.drain(first_later..) {
            self.gaps.insert(later);
            slots.push(slot);
        }
        // The client sends all its unanswered calls again, lowest first, so the lowest are the ones that matter.
        while self.gaps.len() > MAX_CALLS {
            self.gaps.pop_last();
        }
        slots
    }

    /// Closes the gaps that a call fills or acknowledges. Returns whether it fills one, and so is a retry.
    #[inline]
    pub(super) fn close_gaps(&mut self, call: &Call, blocked: &mut BlockedClients) -> bool {
        if self.gaps.is_empty() {
            return false;
        }
        while self.gaps.first().is_some_and(|&gap| gap <= call.ack) {
            self.gaps.pop_first();
        }
        self.close_gap(call.seq, &call.client, blocked)
    }

    /// Returns whether there was a gap at `seq`.
    pub(super) fn close_gap(&mut self, seq: u64, client: &str, blocked: &mut BlockedClients) -> bool {
        let was_gap = self.gaps.remove(&seq);
        blocked.note(client, self.gaps.len());
        was_gap
    }

    pub(super) fn forget_gaps(&mut self) {
        self.gaps.clear();
    }

    /// A call has come that has no gap before it.
    #[inline]
    pub(super) fn note_in_order(&mut self) {
        self.skipping_since = None;
    }

    /// Notes that a retry has come before that of the first gap. A client that keeps doing so has the first one's outcome
    /// from another connection, and will never send it. The gateway can't be sure enough of that to close the gap, but it is
    /// always safe to close the connection.
    pub(super) fn has_skipped_too_long(&mut self, now: Moment) -> bool {
        let since = *self.skipping_since.get_or_insert(now);
        now - since.max(self.appointment.time) > LONGEST_SKIPPING
    }
}
