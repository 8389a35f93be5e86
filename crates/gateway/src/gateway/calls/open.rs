//! The calls that await their replies, and the table in which a shard's response finds them.

use std::num::NonZeroU32;
use std::ops::{Index, IndexMut};
use std::rc::Rc;
use std::time::Duration;

use compact_str::CompactString;
use loom_engine::{Predecessor, Purpose, Request, RequestId};
use loom_pages::{Slots, prefetch};
use loom_protocol::timing::Cause;
use loom_protocol::{CallError, Outcome, Reply};
use loom_units::{Moment, ShardId};

use super::destinations::{Destinations, Listing, Sort};
use super::ring::{Place, Ring};
use super::{age_on_arrival, request_id};
use crate::ConnectionId;
use crate::gateway::client_outbox::ClientOutbox;
use crate::gateway::uplink::Uplink;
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
    /// The size of their arguments.
    bytes: usize,
    max_bytes: usize,
    /// That of the last request id.
    serial: u64,
    /// That of the last numbered sending.
    last_sending: u64,
    shrunk_at: Moment,
}

pub(super) struct OpenCall {
    connection: ConnectionId,
    /// Its client's slot in the [table](super::table).
    client: u32,
    request: Rc<Request>,
    /// Its sendings have had ids from the one to the other, and its request has the last.
    first_id: RequestId,
    last_id: RequestId,
    arrived: Moment,
    sort: Sort,
    /// Where it is by its age, and by its last sending.
    place: Place,
    listing: Option<Listing>,
    /// Where and when it was last sent, unless that sending has come to nothing.
    sent: Option<(ShardId, Moment)>,
    /// Its shard did not have its predecessor, so it waits until it is the first of its pipeline.
    was_out_of_order: bool,
    /// Some sending of it may have been applied, or yet be. Until then each sending is numbered, and a shard's word that
    /// it was turned away is final.
    is_in_doubt: bool,
    pub(super) is_query: bool,
    /// Why its shard has declined it, if not for its queue.
    pub(super) overload: Option<Box<CallError>>,
    hops: u8,
    /// How often the client has sent it again while it was open.
    duplicates: u32,
    clock: CallClock,
}

impl OpenCalls {
    pub(super) fn new(seed: u64, max_bytes: usize) -> Self {
        let (slots, by_age, destinations) = Default::default();
        Self { slots, by_age, destinations, bytes: 0, max_bytes, serial: seed, last_sending: 0, shrunk_at: Moment(0) }
    }

    pub(super) fn len(&self) -> usize {
        self.slots.len()
    }

    pub(super) fn oldest(&self, sort: Sort) -> Option<usize> {
        self.by_age[sort as usize].oldest()
    }

    pub(super) fn is_full(&self) -> bool {
        self.slots.len() >= MAX_OPEN || self.bytes >= self.max_bytes
    }

    /// A number that starts at random, and changes with every call.
    pub(super) fn serial(&self) -> u64 {
        self.serial
    }

    /// Opens a call of the client in this slot, and returns the call's own.
    #[inline]
    pub(super) fn insert(
        &mut self,
        now: Moment,
        (connection, client): (ConnectionId, usize),
        request: Rc<Request>,
        clock: CallClock,
        is_query: bool,
    ) -> usize {
        self.bytes += request.call.args.bytes.len();
        let id = self.next_id(self.slots.next_slot());
        let sort = if request.purpose.is_event() { Sort::Event } else { Sort::Admin };
        let place = self.by_age[sort as usize].push(self.slots.next_slot());
        self.slots.insert(OpenCall {
            connection,
            client: client as u32,
            request,
            first_id: id,
            last_id: id,
            arrived: now,
            sort,
            place,
            listing: None,
            sent: None,
            was_out_of_order: false,
            is_in_doubt: false,
            is_query,
            overload: None,
            hops: 0,
            duplicates: 0,
            clock,
        })
    }

    #[inline]
    fn next_id(&mut self, slot: usize) -> RequestId {
        self.serial = self.serial.wrapping_add(1);
        request_id::new(self.serial, slot)
    }

    #[inline]
    pub(super) fn remove(&mut self, slot: usize) -> OpenCall {
        let call = self.slots.remove(slot);
        self.by_age[call.sort as usize].remove(call.place);
        if let Some(listing) = call.listing {
            self.destinations.remove(listing);
        }
        self.bytes -= call.request().call.args.bytes.len();
        assert!(self.bytes == 0 || !self.slots.is_empty(), "{} bytes are counted for no call", self.bytes);
        call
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
        let Some(Listing { destination, place }) = call.listing else { return false };
        self.destinations[destination as usize].arrears.note_response(now, place, call.awaits(id))
    }

    /// Sends an unsent call.
    #[inline]
    pub(super) fn send(&mut self, uplink: &mut Uplink<'_>, slot: usize, shard: ShardId, after: Option<Predecessor>) {
        self.last_sending = self.last_sending.saturating_add(1);
        let id = self.next_id(slot);
        let call = &mut self.slots[slot];
        if let Some(earlier) = call.listing.replace(self.destinations.add(shard, call.sort, slot)) {
            self.destinations.remove(earlier);
        }
        call.send(uplink, shard, after, id, self.last_sending);
    }

    /// A shard has had this number from an earlier process of this node, or from this one.
    pub(super) fn number_sendings_above(&mut self, serial: u64) {
        self.last_sending = self.last_sending.max(serial);
    }

    /// Gives back the memory that calls have left. Returns whether there were very many of them.
    pub(super) fn sweep(&mut self, now: Moment) -> bool {
        self.destinations.sweep();
        self.by_age.iter_mut().for_each(Ring::shrink);
        let is_sparse = self.slots.capacity() > SPARE_SLOTS + 8 * self.len()
            && (self.slots.is_empty() || now - self.shrunk_at >= SHRINK_EVERY);
        if is_sparse {
            self.slots.shrink_to_fit();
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
    pub(super) fn connection(&self) -> ConnectionId {
        self.connection
    }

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
        self.request().call.seq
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

    pub(super) fn sent_to(&self) -> Option<ShardId> {
        self.sent.map(|(shard, _)| shard)
    }

    pub(super) fn sent_at(&self) -> Option<Moment> {
        self.sent.map(|(_, at)| at)
    }

    /// Whether `id` names its latest sending, and that has not been given up.
    pub(super) fn awaits(&self, id: RequestId) -> bool {
        self.sent.is_some() && self.last_id == id
    }

    /// Whether it may go to `shard` while `before` is open. The shard can keep the order only of calls that it has.
    pub(super) fn may_follow(&self, before: &Self, shard: ShardId) -> bool {
        !self.was_out_of_order && before.sent_to() == Some(shard) && (self.is_query || !before.is_query)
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
        self.sent.is_none() && !self.is_in_doubt
    }

    /// Whether a shard may have applied it, or may yet, though the last sending `is_answered` with an error.
    pub(super) fn is_in_doubt(&self, is_answered: bool) -> bool {
        self.is_in_doubt || (self.sent.is_some() && !is_answered)
    }

    /// The shard has declined the last sending, or has not taken it in since it `may_be_repeated`.
    pub(super) fn note_turned_away(&mut self, timing: &Timing, may_be_repeated: bool) {
        self.note_back(timing);
        self.is_in_doubt |= may_be_repeated;
    }

    pub(super) fn note_duplicate(&mut self) {
        self.duplicates += 1;
    }

    pub(super) fn note_redirect(&mut self, timing: &Timing) {
        self.note_back(timing);
        self.hops = self.hops.saturating_add(1);
    }

    pub(super) fn note_denial(&mut self, timing: &Timing, denial: Box<CallError>) {
        self.note_back(timing);
        Rc::make_mut(&mut self.request).purpose = Purpose::Denied(denial);
    }

    pub(super) fn note_out_of_order(&mut self, timing: &Timing) {
        self.note_back(timing);
        self.was_out_of_order = true;
    }

    /// The last sending has come back without an outcome.
    pub(super) fn note_back(&mut self, timing: &Timing) {
        self.sent = None;
        self.clock.note_turned_back(timing);
    }

    #[inline]
    fn send(
        &mut self,
        uplink: &mut Uplink<'_>,
        shard: ShardId,
        after: Option<Predecessor>,
        id: RequestId,
        serial: u64,
    ) {
        assert!(self.sent.is_none(), "a call has one sending at a time");
        let request = Rc::make_mut(&mut self.request);
        assert!(after.as_ref().is_none_or(|before| before.seq < request.call.seq), "a call follows an earlier one");
        // An admin operation has nobody to give it up.
        self.is_in_doubt |= !request.purpose.is_event();
        (request.id, self.last_id) = (id, id);
        request.after = after;
        self.clock.note_sent(uplink.timing());
        uplink.send_request(shard, &mut self.request, Some(serial).filter(|_| !self.is_in_doubt));
        self.sent = Some((shard, uplink.now()));
    }

    /// Whatever `cause` the caller sees, a shard that has been silent for most of the wait has no leader in reach.
    pub(super) fn give_up_sending(&mut self, uplink: &Uplink<'_>, cause: Cause) {
        if let Some((shard, sent)) = self.sent.take() {
            // Of a call that is not in doubt yet, only a sending that was dropped for want of a leader has no number.
            self.is_in_doubt |= self.request.number.is_some();
            let is_silent = uplink.silent_for(shard) >= (uplink.now() - sent) / 2;
            let cause = if is_silent { Cause::Election } else { cause };
            self.clock.note_unanswered(uplink.timing(), cause, shard, uplink.leader(shard));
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
        (via, lane): (Option<CompactString>, Option<u8>),
        window: Option<NonZeroU32>,
    ) {
        let request = self.request;
        let reply = Reply {
            client: request.call.client.clone(),
            seq: request.call.seq,
            outcome,
            via,
            lane,
            stages: None,
            window,
        };
        times.note_reply(timing, clients.len(), request, self.clock);
        clients.reply(self.connection, reply, self.duplicates);
    }
}
