//! The calls that await their replies, and the table in which a shard's response finds them.

use std::ops::{Index, IndexMut};
use std::rc::Rc;
use std::time::Duration;

use loom_engine::{Predecessor, Purpose, Repeat, Request, RequestId, SendingNumber};
use loom_pages::{Slots, prefetch};
use loom_protocol::CallError;
use loom_protocol::timing::Cause;
use loom_units::{HashMap, Moment, ShardId, Term};

use super::destinations::{Destinations, Listing, Sort};
use super::ring::{Ring, Ticket};
use super::{age_on_arrival, request_id};
use crate::gateway::spare_requests::is_reusable;
use crate::gateway::uplink::Uplink;
use crate::network::packet::Peer;
use crate::timing::{CallClock, CallTimes, Timing};

pub(super) const MAX_OPEN: usize = request_id::SLOTS;
/// Redirects that are followed at once; later ones wait for the next look at the open calls.
const MAX_HOPS: u8 = 12;
/// So many vacant slots are always kept.
const SPARE_SLOTS: usize = 8192;
/// Shrinking goes through all slots, and gives back only those after the last in use.
const SHRINK_EVERY: Duration = Duration::from_secs(4);

pub(super) struct OpenCalls {
    slots: Slots<OpenCall>,
    /// For each [`Sort`].
    by_age: [Ring; 2],
    pub(super) destinations: Destinations,
    /// By their slots, the digests of those that another call has been compared with.
    digests: HashMap<usize, Repeat>,
    /// The size of their arguments.
    bytes: usize,
    max_bytes: usize,
    /// That of the last request id.
    serial: u64,
    /// That of the last numbered sending.
    last_sending: u64,
    shrunk_at: Moment,
}

/// It has all that a usual reply needs, since by then its request has left the cache.
#[repr(align(64))]
pub(super) struct OpenCall {
    request: Rc<Request>,
    seq: u64,
    /// Its sendings have had ids from the one to the other, and its request has the last.
    first_id: RequestId,
    last_id: RequestId,
    arrived: Moment,
    /// Where and when it was last sent, and how it is listed there. They mean nothing while it is [`Whereabouts::New`].
    shard: ShardId,
    sent_at: Moment,
    listing: Listing,
    /// Its place by age.
    ticket: Ticket,
    /// Its client's slot in the [table](super::table).
    client: u32,
    /// The size of its arguments.
    bytes: u32,
    /// How often the client has sent it again while it was open.
    duplicates: u32,
    whereabouts: Whereabouts,
    sort: Sort,
    nature: Nature,
    /// Its shard did not have its predecessor, so it waits until it is the first of its pipeline.
    was_out_of_order: bool,
    /// Some sending of it may have been applied, or yet be. Until then each sending is numbered, and a shard's word that
    /// it was turned away is final.
    is_in_doubt: bool,
    hops: u8,
    /// Why its shard has declined it, if not for its queue.
    pub(super) overload: Option<Box<CallError>>,
    clock: CallClock,
}

/// How calls of one sort get to a shard. It holds for as long as the gateway has its [`Uplink`].
#[derive(Clone, Copy)]
pub(super) struct Way {
    pub(super) shard: ShardId,
    pub(super) sort: Sort,
    destination: u32,
    leader: Option<(Peer, Term)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Whereabouts {
    /// It has never been sent.
    New,
    Sent,
    /// Its last sending has come to nothing.
    Back,
}

/// What is known of a call as it comes.
#[derive(Clone, Copy)]
struct Nature(u8);

impl Nature {
    const QUERY: u8 = 1;
    const RIVAL: u8 = 2;
    const ACKS_AT_ONCE: u8 = 4;
    const REUSABLE: u8 = 8;
    /// Its digest has been worked out since.
    const DIGESTED: u8 = 16;

    #[inline]
    fn of(request: &Request, is_query: bool) -> Self {
        let (call, is_rival) = (&request.call, matches!(request.purpose, Purpose::Recall));
        let acks_at_once = call.ack > 0 && call.ack == call.seq.saturating_sub(1);
        let bit = |bit, is_set| if is_set { bit } else { 0 };
        Self(
            bit(Self::QUERY, is_query)
                | bit(Self::RIVAL, is_rival)
                | bit(Self::ACKS_AT_ONCE, acks_at_once)
                | bit(Self::REUSABLE, is_reusable(request)),
        )
    }

    #[inline]
    fn has(self, bit: u8) -> bool {
        self.0 & bit != 0
    }
}

impl OpenCalls {
    pub(super) fn new(seed: u64, max_bytes: usize) -> Self {
        let (slots, by_age, destinations, digests) = Default::default();
        Self {
            slots,
            by_age,
            destinations,
            digests,
            bytes: 0,
            max_bytes,
            serial: seed,
            last_sending: 0,
            shrunk_at: Moment(0),
        }
    }

    pub(super) fn len(&self) -> usize {
        self.slots.len()
    }

    pub(super) fn oldest(&mut self, sort: Sort) -> Option<usize> {
        self.by_age[sort as usize].trim()
    }

    #[inline]
    pub(super) fn is_full(&self) -> bool {
        self.slots.len() >= MAX_OPEN || self.bytes >= self.max_bytes
    }

    /// A number that starts at random, and changes with every call.
    pub(super) fn serial(&self) -> u64 {
        self.serial
    }

    /// Opens a call of the client in this slot, and returns the call's own.
    #[inline(always)]
    pub(super) fn insert(
        &mut self,
        now: Moment,
        client: usize,
        request: Rc<Request>,
        clock: CallClock,
        is_query: bool,
    ) -> usize {
        let (slot, bytes) = (self.slots.next_slot(), request.call.args.bytes.len());
        let sort = if request.purpose.is_event() { Sort::Event } else { Sort::Admin };
        let (id, ticket) = (self.next_id(slot), self.by_age[sort as usize].push(slot));
        self.bytes += bytes;
        self.slots.insert(OpenCall {
            seq: request.call.seq,
            nature: Nature::of(&request, is_query),
            request,
            first_id: id,
            last_id: id,
            arrived: now,
            shard: ShardId(0),
            sent_at: now,
            listing: Listing { destination: 0, ticket },
            ticket,
            client: client as u32,
            bytes: bytes.try_into().expect("a call's size is bounded"),
            duplicates: 0,
            whereabouts: Whereabouts::New,
            sort,
            was_out_of_order: false,
            is_in_doubt: false,
            hops: 0,
            overload: None,
            clock,
        })
    }

    #[inline]
    fn next_id(&mut self, slot: usize) -> RequestId {
        self.serial = self.serial.wrapping_add(1);
        request_id::new(self.serial, slot)
    }

    #[inline(always)]
    pub(super) fn remove(&mut self, slot: usize) -> OpenCall {
        let call = self.slots.remove(slot);
        self.by_age[call.sort as usize].remove(call.ticket);
        if let Some(listing) = call.listing() {
            self.destinations.remove(listing);
        }
        if call.nature.has(Nature::DIGESTED) {
            self.forget_digest(slot);
        }
        self.bytes -= call.bytes();
        call
    }

    /// It is worked out once, since a small call must not cause work in proportion to a large one.
    pub(super) fn digest_of(&mut self, slot: usize) -> Repeat {
        let call = &mut self.slots[slot];
        call.nature.0 |= Nature::DIGESTED;
        *self.digests.entry(slot).or_insert_with(|| Repeat::from(&call.request.call))
    }

    #[cold]
    fn forget_digest(&mut self, slot: usize) {
        self.digests.remove(&slot);
    }

    /// The slot of the call of which `id` names any sending, if it is still open.
    #[inline]
    pub(super) fn slot_of(&self, id: RequestId) -> Option<usize> {
        let slot = request_id::slot(id);
        let call = self.get(slot)?;
        request_id::is_between(id, call.first_id, call.last_id).then_some(slot)
    }

    #[inline]
    pub(super) fn get(&self, slot: usize) -> Option<&OpenCall> {
        self.slots.get(slot)
    }

    #[inline]
    pub(super) fn prefetch(&self, slot: usize) {
        self.slots.prefetch(slot);
    }

    #[cfg(test)]
    pub(super) fn iter(&self) -> impl Iterator<Item = (usize, &OpenCall)> {
        self.slots.iter()
    }

    /// The response to the call's sending `id` has come. Returns whether that shows other calls to have been lost.
    #[inline]
    pub(super) fn note_response(&mut self, now: Moment, slot: usize, id: RequestId) -> bool {
        let call = &self.slots[slot];
        let Some(Listing { destination, ticket }) = call.listing() else { return false };
        let destination = &mut self.destinations[destination as usize];
        destination.arrears.has_suspicion()
            && destination.arrears.note_response(now, destination.sendings.place_of(ticket), call.awaits(id))
    }

    /// The way for a call that is about to be sent.
    pub(super) fn way_to(&mut self, uplink: &mut Uplink<'_>, shard: ShardId, sort: Sort) -> Way {
        Way { shard, sort, destination: self.destinations.open(shard, sort) as u32, leader: uplink.way_to(shard) }
    }

    /// Sends an unsent call.
    #[inline(always)]
    pub(super) fn send(&mut self, uplink: &mut Uplink<'_>, slot: usize, way: &Way, after: Option<Predecessor>) {
        self.last_sending = self.last_sending.saturating_add(1);
        let (id, serial, shard) = (self.next_id(slot), self.last_sending, way.shard);
        let call = &mut self.slots[slot];
        assert!(call.whereabouts != Whereabouts::Sent, "a call has one sending at a time");
        assert!(after.as_ref().is_none_or(|before| before.seq < call.seq), "a call follows an earlier one");
        if let Some(earlier) = call.listing() {
            self.destinations.remove(earlier);
        }
        call.listing = self.destinations.add(way.destination, slot);
        (call.whereabouts, call.shard, call.sent_at, call.last_id) = (Whereabouts::Sent, shard, uplink.now(), id);
        // An admin operation has nobody to give it up.
        call.is_in_doubt |= call.sort == Sort::Admin;
        call.clock.note_sent(uplink.timing());
        let number = way.leader.filter(|_| !call.is_in_doubt).map(|(_, term)| SendingNumber { term, serial });
        let request = Rc::make_mut(&mut call.request);
        (request.id, request.after, request.number) = (id, after, number);
        if let Some((peer, _)) = way.leader {
            uplink.send_request(peer, shard, call.request.clone());
        }
    }

    /// A shard has had this number from an earlier process of this node, or from this one.
    pub(super) fn number_sendings_above(&mut self, serial: u64) {
        self.last_sending = self.last_sending.max(serial);
    }

    /// Gives back the memory that calls have left. Returns whether there were very many of them.
    pub(super) fn sweep(&mut self, now: Moment) -> bool {
        assert!(self.bytes == 0 || !self.slots.is_empty(), "{} bytes are counted for no call", self.bytes);
        self.destinations.sweep();
        self.by_age.iter_mut().for_each(Ring::shrink);
        let is_sparse = self.slots.capacity() > SPARE_SLOTS + 8 * self.len()
            && (self.slots.is_empty() || now - self.shrunk_at >= SHRINK_EVERY);
        if is_sparse {
            self.slots.shrink_to_fit();
            self.digests.shrink_to_fit();
            self.shrunk_at = now;
        }
        is_sparse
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
    #[inline]
    pub(super) fn client(&self) -> usize {
        self.client as usize
    }

    #[inline]
    pub(super) fn duplicates(&self) -> u32 {
        self.duplicates
    }

    /// Fetches what a call that follows this one needs of it into the cache.
    #[inline]
    pub(super) fn prefetch_home(&self) {
        prefetch(&self.request.home);
        prefetch(&self.request.call.to);
    }

    #[inline]
    pub(super) fn request(&self) -> &Request {
        &self.request
    }

    #[inline]
    pub(super) fn seq(&self) -> u64 {
        self.seq
    }

    #[inline]
    pub(super) fn sort(&self) -> Sort {
        self.sort
    }

    /// The size of its arguments.
    #[inline]
    pub(super) fn bytes(&self) -> usize {
        self.bytes as usize
    }

    #[inline]
    pub(super) fn is_query(&self) -> bool {
        self.nature.has(Nature::QUERY)
    }

    /// Whether it only asks for the outcome of another call with its id.
    #[inline]
    pub(super) fn is_rival(&self) -> bool {
        self.nature.has(Nature::RIVAL)
    }

    /// Whether its `ack` covers the call before it. Such a client closes a needless gap itself, which saves remembering most clients.
    #[inline]
    pub(super) fn acks_at_once(&self) -> bool {
        self.nature.has(Nature::ACKS_AT_ONCE)
    }

    #[inline]
    fn listing(&self) -> Option<Listing> {
        (self.whereabouts != Whereabouts::New).then_some(self.listing)
    }

    pub(super) fn arrived(&self) -> Moment {
        self.arrived
    }

    pub(super) fn age_on_arrival(&self) -> Duration {
        age_on_arrival(&self.request)
    }

    pub(super) fn clock(&mut self) -> &mut CallClock {
        &mut self.clock
    }

    #[inline]
    pub(super) fn sent_to(&self) -> Option<ShardId> {
        (self.whereabouts == Whereabouts::Sent).then_some(self.shard)
    }

    #[inline]
    pub(super) fn sent_at(&self) -> Option<Moment> {
        self.sent_to().map(|_| self.sent_at)
    }

    /// Whether `id` names its latest sending, and that has not been given up.
    pub(super) fn awaits(&self, id: RequestId) -> bool {
        self.sent_to().is_some() && self.last_id == id
    }

    /// Whether it may go to `shard` while `before` is open. The shard can keep the order only of calls that it has.
    pub(super) fn may_follow(&self, before: &Self, shard: ShardId) -> bool {
        !self.was_out_of_order && before.sent_to() == Some(shard) && (self.is_query() || !before.is_query())
    }

    pub(super) fn was_out_of_order(&self) -> bool {
        self.was_out_of_order
    }

    /// Whether it has had so many redirects that the next is followed only at a look at the open calls.
    pub(super) fn waits_for_look(&self) -> bool {
        self.hops > MAX_HOPS
    }

    /// Whether it is certain that no shard has applied it, or will unless it is sent again.
    pub(super) fn is_untaken(&self) -> bool {
        self.sent_to().is_none() && !self.is_in_doubt
    }

    /// Whether a shard may have applied it, or may yet, though the last sending `is_answered` with an error.
    pub(super) fn is_in_doubt(&self, is_answered: bool) -> bool {
        self.is_in_doubt || (self.sent_to().is_some() && !is_answered)
    }

    /// The shard has declined the last sending, or has not taken it in since it `may_be_repeated`.
    pub(super) fn note_turned_away(&mut self, may_be_repeated: bool) {
        self.is_in_doubt |= may_be_repeated;
    }

    pub(super) fn note_duplicate(&mut self) {
        self.duplicates += 1;
    }

    pub(super) fn note_redirect(&mut self) {
        self.hops = self.hops.saturating_add(1);
    }

    pub(super) fn note_denial(&mut self, denial: Box<CallError>) {
        Rc::make_mut(&mut self.request).purpose = Purpose::Denied(denial);
    }

    pub(super) fn note_out_of_order(&mut self) {
        self.was_out_of_order = true;
    }

    /// The last sending has come back without an outcome.
    pub(super) fn note_back(&mut self, timing: &Timing, times: &CallTimes) {
        assert!(self.whereabouts == Whereabouts::Sent, "only what has been sent comes back");
        self.whereabouts = Whereabouts::Back;
        self.clock.note_turned_back(timing, times);
    }

    /// The query before this one is sent again, so the last sending counts no more.
    pub(super) fn note_superseded(&mut self, timing: &Timing) {
        self.whereabouts = Whereabouts::Back;
        self.clock.note_superseded(timing);
    }

    /// Whatever `cause` the caller sees, a shard that has been silent for most of the wait has no leader in reach.
    pub(super) fn give_up_sending(&mut self, uplink: &Uplink<'_>, cause: Cause) {
        if let Some((shard, sent)) = self.sent_to().zip(self.sent_at()) {
            self.whereabouts = Whereabouts::Back;
            // Of a call that is not in doubt yet, only a sending that was dropped for want of a leader has no number.
            self.is_in_doubt |= self.request.number.is_some();
            let is_silent = uplink.silent_for(shard) >= (uplink.now() - sent) / 2;
            let cause = if is_silent { Cause::Election } else { cause };
            self.clock.note_unanswered(uplink.timing(), cause, shard, uplink.leader(shard));
        }
    }

    /// The call has its reply, at `place` among the turn's messages.
    #[inline(always)]
    pub(super) fn end(self, timing: &Timing, times: &mut CallTimes, place: usize) {
        if self.sort == Sort::Event {
            times.note_reply(timing, place, (self.request, self.nature.has(Nature::REUSABLE)), self.clock);
        }
    }
}

const _: () = assert!(size_of::<Option<OpenCall>>() <= 128, "an open call takes two lines of memory");
