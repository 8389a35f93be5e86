//! Decides what becomes of each call that has been read: it is opened, joins an open copy of itself, or is refused.
//!
//! Calls are admitted in batches. What each needs of the table has mostly left the cache, and a batch waits for that together.

use std::rc::Rc;
use std::time::Duration;

use loom_engine::{Purpose, Repeat, Request, limits, put_off_reused_id, refuse_reused_id};
use loom_pages::KeyHash;
use loom_protocol::{Call, CallError, ErrorCode, Overload};
use loom_units::{Random, table_hash};
use smallvec::SmallVec;

use super::table::Connection;
use super::{Calls, LOOK_EVERY, behind_gap};
use crate::ConnectionId;
use crate::gateway::client_outbox::ClientOutbox;
use crate::gateway::uplink::Uplink;
use crate::timing::CallClock;

/// Their requests still fit the first cache when the engines get them.
const BATCH: usize = 32;
/// A call with larger arguments ends its batch, so that no connection takes much memory that is not counted.
const LARGE_CALL_BYTES: usize = 1024;

/// A call that has been read.
pub(super) struct Arrival {
    pub(super) connection: ConnectionId,
    connection_slot: usize,
    /// The keyed hash of its client's name.
    hash: u64,
    /// Nothing else refers to it yet.
    request: Rc<Request>,
    clock: CallClock,
    /// How many calls its connection may have open, and how many duplicates of them.
    limit: usize,
    /// What the access rule or the driver has against it.
    objection: Option<Box<CallError>>,
}

enum Verdict {
    /// It counts as having waited so long already.
    Open(Duration),
    /// It repeats the open call in this slot.
    Duplicate(usize),
    /// Another call with its id is open. Only their shard can tell whether this one is the retry of an answered call.
    Rival,
}

impl Calls {
    /// Adds a call to the batch. Returns whether the batch should be [admitted](Self::admit_arrivals) now.
    #[inline]
    pub(in crate::gateway) fn add_arrival(
        &mut self,
        uplink: &Uplink<'_>,
        (connection, limit): (ConnectionId, usize),
        request: Rc<Request>,
        objection: Option<Box<CallError>>,
    ) -> bool {
        let (hash, clock) = (table_hash(request.call.client.as_bytes()), self.times.start(uplink.timing(), &request));
        let is_large = request.call.args.bytes.len() > LARGE_CALL_BYTES;
        let connection_slot = self.table.open_connection(connection);
        self.table.prefetch_index(connection_slot, KeyHash::from_hash(hash));
        self.arrivals.push(Arrival { connection, connection_slot, hash, request, clock, limit, objection });
        self.arrivals.len() >= BATCH || is_large
    }

    #[inline]
    pub(in crate::gateway) fn has_arrivals(&self) -> bool {
        !self.arrivals.is_empty()
    }

    /// Opens the calls of the batch, and sends them as far as their pipelines allow. Or else refuses them.
    pub(in crate::gateway) fn admit_arrivals(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox) {
        let mut arrivals = std::mem::take(&mut self.arrivals);
        self.prefetch_pipelines(&arrivals);
        for arrival in arrivals.drain(..) {
            let hash = KeyHash::from_hash(arrival.hash);
            let client = self.table.open_client(arrival.connection_slot, &arrival.request.call.client, hash);
            self.admit(uplink, clients, client, arrival);
            self.table.settle(client);
        }
        self.arrivals = arrivals;
        self.ways.clear();
    }

    /// Fetches the calls' clients into the cache, and the open calls that they will follow.
    fn prefetch_pipelines(&self, arrivals: &[Arrival]) {
        let known =
            arrivals.iter().filter_map(|it| self.table.likely_client(it.connection_slot, KeyHash::from_hash(it.hash)));
        let mut slots = SmallVec::<[usize; BATCH]>::new();
        for client in known {
            self.table.prefetch(client);
            slots.push(client);
        }
        slots.retain(|slot| {
            let last = self.table[*slot].pipeline.last_slot().inspect(|&call| self.open.prefetch(call));
            last.map(|call| *slot = call).is_some()
        });
        slots.iter().for_each(|&slot| self.open[slot].prefetch_home());
    }

    #[inline(always)]
    fn admit(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox, client: usize, mut arrival: Arrival) {
        match self.judge(uplink, clients, client, &mut arrival) {
            Ok(Verdict::Open(age)) => self.open_call(uplink, client, arrival, age),
            Ok(Verdict::Rival) => self.open_rival(uplink, clients, arrival),
            Ok(Verdict::Duplicate(slot)) => {
                self.table.connection_of(client).load.duplicates += 1;
                self.open[slot].note_duplicate();
            }
            Err(error) => self.refuse(uplink, clients, client, &arrival.request, *error),
        }
    }

    /// It takes no effect, and so needs no place in its client's order.
    #[cold]
    fn open_rival(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox, mut arrival: Arrival) {
        Rc::make_mut(&mut arrival.request).purpose = Purpose::Recall;
        let hash = KeyHash::from_hash(Random(self.open.serial()).next_u64());
        let stand_in = self.table.add_client(arrival.connection_slot, "".into(), hash);
        self.open_call(uplink, stand_in, arrival, Duration::ZERO);
        self.answer_stopped(uplink, clients, stand_in);
        self.table.settle(stand_in);
    }

    #[inline(always)]
    fn open_call(&mut self, uplink: &mut Uplink<'_>, client: usize, arrival: Arrival, age: Duration) {
        let Arrival { hash, mut request, mut clock, .. } = arrival;
        let (now, seq) = (uplink.now(), request.call.seq);
        if !age.is_zero() {
            let request = Rc::make_mut(&mut request);
            request.arrived_ms = request.arrived_ms.saturating_sub(age.as_millis() as u64);
        }
        let Connection { load, flow, .. } = self.table.connection_of(client);
        load.calls += 1;
        load.bytes += request.call.args.bytes.len();
        if let Some(flow) = flow {
            flow.note_call(now, hash);
        }
        clock.note_admitted(uplink.timing());
        let is_query = self.queries.contains(&request.call);
        let slot = self.open.insert(now, client, request, clock, is_query);
        self.next_look = self.next_look.min(now + LOOK_EVERY);
        let pipeline = &mut self.table[client].pipeline;
        pipeline.insert(seq, slot);
        if !pipeline.has_lone_call() {
            return pipeline.send_from(seq, &mut self.open, &self.windows, uplink);
        }
        let call = &self.open[slot];
        let (Some(shard), sort) = (uplink.shard_for(call.request()), call.sort()) else { return };
        let way = self.ways.iter().find(|way| (way.shard, way.sort) == (shard, sort)).copied().unwrap_or_else(|| {
            self.ways.push(self.open.way_to(uplink, shard, sort));
            self.ways[self.ways.len() - 1]
        });
        self.open.send(uplink, slot, &way, None);
    }

    /// Every reason for which a gateway refuses a call as it comes.
    #[inline(always)]
    fn judge(
        &mut self,
        uplink: &Uplink<'_>,
        clients: &mut ClientOutbox,
        client: usize,
        arrival: &mut Arrival,
    ) -> Result<Verdict, Box<CallError>> {
        let (pipeline, seq) = (&mut self.table[client].pipeline, arrival.request.call.seq);
        let is_next = pipeline.takes_as_next(seq);
        if !is_next {
            pipeline.note_arrival(seq);
        }
        if let Some(error) = arrival.objection.take() {
            return Err(error);
        }
        // Routing such a path takes time that grows with the square of its length, and no map could hold it.
        if arrival.request.home().as_str().len() > limits::PATH_BYTES {
            let why = format!("a path has at most {} bytes", limits::PATH_BYTES);
            return Err(CallError::new(ErrorCode::BadRequest, why).into());
        }
        if is_next && self.table.connection_of(client).load.calls < arrival.limit {
            return self.check_room(uplink, client).map(|()| Verdict::Open(Duration::ZERO));
        }
        self.judge_beside_others(uplink, clients, client, arrival)
    }

    #[inline(always)]
    fn check_room(&self, uplink: &Uplink<'_>, client: usize) -> Result<(), Box<CallError>> {
        if !uplink.is_founded() {
            return Err(CallError::new(ErrorCode::Unavailable, "this node is not part of a founded cluster yet").into());
        }
        if self.table[client].pipeline.is_full() || self.open.is_full() {
            let reason = Overload::NodeCalls(Random(self.open.serial() ^ self.turned_away).next_u64());
            return Err(reason.error(self.timeouts).into());
        }
        Ok(())
    }

    /// Whether `call` is the one that is open in this slot. Most duplicates have the same bytes, and need no digest.
    fn is_repeated_by(&mut self, slot: usize, call: &Call) -> bool {
        let open = &self.open[slot].request().call;
        let ignores_form = || self.builds.ignores_form(&call.to, &call.event);
        (open.to == call.to && open.event == call.event)
            && (open.args == call.args || Repeat::from(call).repeats(self.open.digest_of(slot), ignores_form))
    }

    /// The reasons that lie in the other calls of its client and its connection.
    #[inline(never)]
    fn judge_beside_others(
        &mut self,
        uplink: &Uplink<'_>,
        clients: &mut ClientOutbox,
        client: usize,
        arrival: &Arrival,
    ) -> Result<Verdict, Box<CallError>> {
        let (now, timeouts, call, limit) = (uplink.now(), self.timeouts, &arrival.request.call, arrival.limit);
        let overloaded = |reason: Overload| Err(reason.error(timeouts).into());
        let load = self.table.connection_of(client).load;
        let pipeline = &mut self.table[client].pipeline;
        let original = pipeline.slot_of(call.seq);
        if original.map_or(load.calls, |_| load.duplicates) >= limit {
            return overloaded(Overload::ConnectionCalls(limit));
        }

        // The client's order comes before all else.
        let is_retry = pipeline.close_gaps(call);
        if pipeline.has_gap_before(call.seq) {
            if is_retry && pipeline.has_skipped_too_long(now, timeouts.answer()) {
                clients.close(arrival.connection);
            }
            return match pipeline.paused_until() {
                Some(until) => overloaded(Overload::EarlierCall((until - now).max(timeouts.queue_target()))),
                None => Err(behind_gap().into()),
            };
        }
        // A duplicate adds no work, so no further limit applies to it.
        if let Some(slot) = original {
            if self.is_repeated_by(slot, call) {
                return Ok(Verdict::Duplicate(slot));
            }
            if !arrival.request.purpose.is_event() {
                return Err(refuse_reused_id().into());
            }
            if self.open[slot].request().home() != arrival.request.home() {
                return Err(put_off_reused_id().into());
            }
            let is_full = load.calls >= limit || self.open.is_full();
            return if is_full { overloaded(Overload::ConnectionCalls(limit)) } else { Ok(Verdict::Rival) };
        }
        if let Some(until) = pipeline.paused_until().filter(|&until| now < until) {
            return overloaded(Overload::Pausing(until - now));
        }
        let has_paused = pipeline.paused_until().is_some();
        pipeline.note_in_order();
        self.check_room(uplink, client)?;
        if self.queries.contains(call) {
            let bytes = self.table[client].pipeline.put_back_queries_after(call.seq, &mut self.open);
            clients.charge(arrival.connection, bytes);
        }
        if !is_retry {
            return Ok(Verdict::Open(Duration::ZERO));
        }
        // Else a call that can't be given up might be declined again and again, while new ones get in.
        // And a client that must repeat several calls would wait the whole queue out for each.
        let least = if has_paused { timeouts.queue_limit() } else { Duration::ZERO };
        Ok(Verdict::Open(self.table[client].pipeline.waited(now, call.seq).max(least)))
    }
}
