//! The calls that await their replies, and the table in which a shard's response finds them.

use std::ops::{Index, IndexMut};

use compact_str::CompactString;
use loom_engine::{Predecessor, Request, RequestId};
use loom_protocol::timing::Cause;
use loom_protocol::{Outcome, Reply};
use loom_units::{Moment, ShardId};
use slab::Slab;

use super::request_id;
use crate::ConnectionId;
use crate::gateway::client_outbox::ClientOutbox;
use crate::gateway::uplink::Uplink;
use crate::timing::{CallClock, CallTimes, Timing};

pub(super) const MAX_OPEN: usize = request_id::SLOTS;
const MAX_OPEN_BYTES: usize = 256 << 20;
/// Redirects that are followed at once; later ones wait for the next scan.
const MAX_HOPS: u8 = 12;

pub(super) struct OpenCalls {
    slots: Slab<OpenCall>,
    /// The size of their arguments.
    bytes: usize,
    serial: u64,
}

pub(super) struct OpenCall {
    connection: ConnectionId,
    /// Absent only while it is being encoded.
    request: Option<Box<Request>>,
    arrived: Moment,
    /// Where and when it was last sent, unless that sending has come to nothing.
    sent: Option<(ShardId, Moment)>,
    /// Its shard did not have its predecessor, so it waits until it is the first of its pipeline.
    was_out_of_order: bool,
    hops: u8,
    /// How often the client has sent it again while it was open.
    duplicates: u32,
    clock: CallClock,
}

impl OpenCalls {
    pub(super) fn new(seed: u64) -> Self {
        Self { slots: Slab::new(), bytes: 0, serial: seed }
    }

    pub(super) fn len(&self) -> usize {
        self.slots.len()
    }

    /// No slot from this one on is in use.
    pub(super) fn capacity(&self) -> usize {
        self.slots.capacity()
    }

    pub(super) fn is_full(&self) -> bool {
        self.slots.len() >= MAX_OPEN || self.bytes >= MAX_OPEN_BYTES
    }

    /// A number that starts at random, and changes with every call.
    pub(super) fn serial(&self) -> u64 {
        self.serial
    }

    /// Opens a call, gives it its request id, and returns its slot.
    #[inline]
    pub(super) fn insert(
        &mut self,
        now: Moment,
        connection: ConnectionId,
        mut request: Request,
        clock: CallClock,
    ) -> usize {
        self.serial = self.serial.wrapping_add(1);
        self.bytes += request.call.args.bytes.len();
        request.id = request_id::new(self.serial, self.slots.vacant_key());
        self.slots.insert(OpenCall {
            connection,
            request: Some(Box::new(request)),
            arrived: now,
            sent: None,
            was_out_of_order: false,
            hops: 0,
            duplicates: 0,
            clock,
        })
    }

    #[inline]
    pub(super) fn remove(&mut self, slot: usize) -> OpenCall {
        let call = self.slots.remove(slot);
        self.bytes -= call.request().call.args.bytes.len();
        assert!(self.bytes == 0 || !self.slots.is_empty(), "{} bytes are counted for no call", self.bytes);
        call
    }

    /// The slot of the call of which `id` names any sending, if it is still open.
    #[inline]
    pub(super) fn slot_of(&self, id: RequestId) -> Option<usize> {
        let slot = request_id::slot(id);
        request_id::is_same_call(self.get(slot)?.request().id, id).then_some(slot)
    }

    pub(super) fn get(&self, slot: usize) -> Option<&OpenCall> {
        self.slots.get(slot)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (usize, &OpenCall)> {
        self.slots.iter()
    }

    pub(super) fn shrink(&mut self) {
        self.slots.shrink_to_fit();
    }
}

impl Index<usize> for OpenCalls {
    type Output = OpenCall;

    #[inline]
    fn index(&self, slot: usize) -> &OpenCall {
        &self.slots[slot]
    }
}

impl IndexMut<usize> for OpenCalls {
    #[inline]
    fn index_mut(&mut self, slot: usize) -> &mut OpenCall {
        &mut self.slots[slot]
    }
}

impl OpenCall {
    pub(super) fn connection(&self) -> ConnectionId {
        self.connection
    }

    #[inline]
    pub(super) fn request(&self) -> &Request {
        self.request.as_ref().expect("an open call has its request")
    }

    #[inline]
    pub(super) fn seq(&self) -> u64 {
        self.request().call.seq
    }

    pub(super) fn arrived(&self) -> Moment {
        self.arrived
    }

    pub(super) fn clock(&mut self) -> &mut CallClock {
        &mut self.clock
    }

    pub(super) fn sent_to(&self) -> Option<ShardId> {
        self.sent.map(|(shard, _)| shard)
    }

    pub(super) fn sent_at(&self) -> Option<Moment> {
        self.sent.map(|(_, at)| at)
    }

    /// Whether `id` names its latest sending, and that has not been given up.
    pub(super) fn awaits(&self, id: RequestId) -> bool {
        self.sent.is_some() && self.request().id == id
    }

    /// Whether it may go to `shard` while `before` is open. The shard can keep the order only of calls that it has.
    pub(super) fn may_follow(&self, before: &Self, shard: ShardId) -> bool {
        !self.was_out_of_order && before.sent_to() == Some(shard)
    }

    /// Whether it has had so many redirects that only a scan follows the next.
    pub(super) fn waits_for_scan(&self) -> bool {
        self.hops > MAX_HOPS
    }

    pub(super) fn note_duplicate(&mut self) {
        self.duplicates = self.duplicates.saturating_add(1);
    }

    pub(super) fn note_redirect(&mut self) {
        self.sent = None;
        self.hops = self.hops.saturating_add(1);
    }

    pub(super) fn note_out_of_order(&mut self) {
        self.sent = None;
        self.was_out_of_order = true;
    }

    #[inline]
    pub(super) fn send(&mut self, uplink: &mut Uplink<'_>, shard: ShardId, after: Option<Predecessor>) {
        assert!(self.sent.is_none(), "a call has one sending at a time");
        let mut request = self.request.take().expect("an open call has its request");
        assert!(after.as_ref().is_none_or(|before| before.seq < request.call.seq), "a call follows an earlier one");
        request.id = request_id::next_sending(request.id);
        request.after = after;
        self.clock.note_sent(uplink.timing());
        self.request = Some(uplink.send_request(shard, request));
        self.sent = Some((shard, uplink.now()));
    }

    /// Whatever `cause` the caller sees, a shard that has been silent for most of the wait has no leader in reach.
    /// Without any cause, the time is left for a late response to explain.
    pub(super) fn give_up_sending(&mut self, uplink: &Uplink<'_>, cause: Option<Cause>) {
        if let Some((shard, sent)) = self.sent.take() {
            let is_silent = uplink.silent_for(shard) >= (uplink.now() - sent) / 2;
            if let Some(cause) = if is_silent { Some(Cause::Election) } else { cause } {
                self.clock.note_unanswered(uplink.timing(), cause, shard, uplink.leader(shard));
            }
        }
    }

    /// Replies to the call, and to each of its duplicates.
    #[inline]
    pub(super) fn answer(
        self,
        timing: &Timing,
        times: &mut CallTimes,
        clients: &mut ClientOutbox,
        outcome: Outcome,
        via: Option<CompactString>,
    ) {
        let request = self.request.expect("an open call has its request");
        let reply = Reply {
            client: request.call.client.clone(),
            seq: request.call.seq,
            outcome,
            via,
            stages: None,
            window: None,
        };
        times.note_reply(timing, clients.len(), request, self.clock);
        clients.reply(self.connection, reply, self.duplicates);
    }
}
