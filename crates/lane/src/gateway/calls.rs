//! Open calls, and the order of each client's.
//!
//! A client's open calls on one connection form a [`ClientPipeline`]. A call leaves once the one before it is final; or
//! sooner, naming that one, if both go to the same shard. The shard then keeps the order, or answers *out of order*.
//!
//! A call that has had a retryable error leaves a *gap* in its pipeline until it comes again or an `ack` covers it, and the
//! client's later calls get retryable errors meanwhile. The gap opens when the call is refused, even if the client is
//! [told later](super::refusals).
//!
//! Sending a call again is always safe, since its retry record makes it idempotent.

mod answered;
mod gaps;
mod open;
mod pipeline;
mod request_id;
mod scan;

use std::time::Duration;

use compact_str::CompactString;
use hashbrown::hash_map::EntryRef;
use loom_engine::{Backlog, Request, RequestId, Response, limits};
use loom_protocol::timing::Cause;
use loom_protocol::{CallError, ErrorCode, Outcome, Reply};
use loom_units::{HashMap, Moment, ShardId};

use self::answered::Answered;
use self::gaps::BlockedClients;
use self::open::OpenCalls;
use self::pipeline::{ClientPipeline, PipelineKey};
use self::scan::Scan;
use super::client_outbox::{ADMIN, ClientOutbox};
use super::doors::Doors;
use super::refusals::Refusals;
use super::uplink::Uplink;
use crate::ConnectionId;
use crate::router::Change;
use crate::timing::{CallTimes, Timing};

/// Each open call is in the pipeline of its client, and each pipeline has an open call or a gap.
pub(super) struct Calls {
    open: OpenCalls,
    pipelines: HashMap<PipelineKey, ClientPipeline>,
    /// The connections that are open, each with those of its clients whose pipelines have gaps.
    connections: HashMap<ConnectionId, BlockedClients>,
    answered: Answered,
    doors: Doors,
    refusals: Refusals,
    scan: Scan,
    times: CallTimes,
}

impl Calls {
    pub(super) fn new(seed: u64, slow_call: Duration) -> Self {
        Self {
            open: OpenCalls::new(seed),
            pipelines: HashMap::default(),
            connections: HashMap::default(),
            answered: Answered::default(),
            doors: Doors::default(),
            refusals: Refusals::default(),
            scan: Scan::new(),
            times: CallTimes::new(slow_call),
        }
    }

    pub(super) fn len(&self) -> usize {
        self.open.len()
    }

    pub(super) fn connection_bytes(&self, connection: ConnectionId) -> usize {
        self.connections.get(&connection).map_or(0, BlockedClients::bytes) + self.answered.bytes(connection)
    }

    pub(super) fn turned_away(&self) -> u64 {
        self.refusals.total
    }

    pub(super) fn times(&mut self) -> &mut CallTimes {
        &mut self.times
    }

    /// Opens an authorized call, and sends it if its pipeline allows. Or else refuses it.
    pub(super) fn handle_request(
        &mut self,
        uplink: &mut Uplink<'_>,
        clients: &mut ClientOutbox,
        connection: ConnectionId,
        request: Request,
    ) {
        let (now, timing, seq) = (uplink.now(), uplink.timing(), request.call.seq);
        let key = (connection, request.call.client.clone());
        // Routing such a path takes time that grows with the square of its length, and no map could hold it.
        if request.home().as_str().len() > limits::PATH_BYTES {
            let why = format!("a path has at most {} bytes", limits::PATH_BYTES);
            return self.refuse(timing, clients, key, seq, CallError::new(ErrorCode::BadRequest, why));
        }

        let mut is_first = false;
        let blocked = self.connections.entry(connection).or_insert_with(|| {
            is_first = true;
            BlockedClients::default()
        });
        let is_fresh = self.doors.is_fresh(now, connection, is_first);
        let pipeline = self.pipelines.entry(key.clone()).or_default();
        let is_retry = pipeline.close_gaps(&request.call, blocked);

        // The client's order comes before all else.
        if pipeline.has_gap_before(seq) {
            return self.refuse_behind_gap(uplink, clients, key, &request, is_retry);
        }
        pipeline.note_in_order();
        if !uplink.is_founded() {
            let error = CallError::new(ErrorCode::Unavailable, "this node is not part of a founded cluster yet");
            return self.refuse(timing, clients, key, seq, error);
        }
        // A duplicate adds no work, so no limit applies to it.
        if let Some(slot) = pipeline.slot_of(seq) {
            return self.open[slot].note_duplicate();
        }
        // The shard's backpressure comes before this node's own bounds, since it can say when to come back.
        if self.doors.turns_away(uplink, &request, is_retry || is_fresh, &mut pipeline.appointment().time) {
            self.refusals.hold(now, clients, key.clone(), seq, pipeline.appointment());
            return self.open_gap(timing, clients, key, seq);
        }
        if pipeline.is_full() || self.open.is_full() {
            let error = loom_engine::overloaded("this node has too many open calls", self.open.serial() ^ seq);
            return self.refuse(timing, clients, key, seq, error);
        }

        let clock = self.times.start(timing, &request);
        let slot = self.open.insert(now, connection, request, clock);
        pipeline.insert(seq, slot);
        pipeline.send_from(seq, &mut self.open, uplink);
        self.scan.ensure_soon(now);
    }

    /// Refuses a call that would pass a gap. If the client has a time at which to come back, it hears of this call then.
    fn refuse_behind_gap(
        &mut self,
        uplink: &Uplink<'_>,
        clients: &mut ClientOutbox,
        key: PipelineKey,
        request: &Request,
        is_retry: bool,
    ) {
        let (now, seq) = (uplink.now(), request.call.seq);
        let pipeline = self.pipelines.get_mut(&key).expect("the gap is in a pipeline");
        if is_retry && pipeline.has_skipped_too_long(now) {
            clients.close(key.0);
        }
        if now >= pipeline.appointment().time {
            return self.refuse(uplink.timing(), clients, key, seq, behind_gap());
        }
        if !is_retry {
            self.doors.put_behind(uplink, request);
        }
        self.refusals.hold(now, clients, key.clone(), seq, pipeline.appointment());
        self.open_gap(uplink.timing(), clients, key, seq);
    }

    /// Answers a call that was never opened.
    pub(super) fn refuse(
        &mut self,
        timing: &Timing,
        clients: &mut ClientOutbox,
        key: PipelineKey,
        seq: u64,
        error: CallError,
    ) {
        let is_retryable = error.code.is_retryable();
        clients.reply(
            key.0,
            Reply { client: key.1.clone(), seq, outcome: error.into(), via: None, stages: None, window: None },
            0,
        );
        let blocked = self.connections.entry(key.0).or_default();
        if is_retryable {
            self.open_gap(timing, clients, key, seq);
        } else if let Some(pipeline) = self.pipelines.get_mut(&key) {
            pipeline.close_gap(seq, &key.1, blocked);
            if pipeline.is_idle() {
                self.pipelines.remove(&key);
            }
        }
    }

    /// The call `seq` has had a retryable error, so the client's later ones get one too, unless it has also had its outcome.
    fn open_gap(&mut self, timing: &Timing, clients: &mut ClientOutbox, key: PipelineKey, seq: u64) {
        let pipeline = self.pipelines.entry(key.clone()).or_default();
        if !self.answered.covers(&key, seq) {
            for slot in pipeline.open_gap(seq) {
                let mut later = self.open.remove(slot);
                later.clock().note_behind(timing);
                later.answer(timing, &mut self.times, clients, behind_gap().into(), None);
            }
            match self.connections.get_mut(&key.0).filter(|_| key.0 != ADMIN) {
                Some(blocked) => {
                    blocked.note(&key.1, pipeline.gaps());
                    if blocked.are_too_many() {
                        clients.close(key.0);
                    }
                }
                // No further call will join this pipeline.
                None => pipeline.forget_gaps(),
            }
        }
        if pipeline.is_idle() {
            self.pipelines.remove(&key);
        }
    }

    /// The connection's open calls run their course, unheard.
    pub(super) fn handle_close(&mut self, connection: ConnectionId) {
        self.answered.forget(connection);
        for client in self.connections.remove(&connection).unwrap_or_default().into_clients() {
            let key = (connection, client);
            let pipeline = self.pipelines.get_mut(&key).expect("a blocked client has a pipeline");
            pipeline.forget_gaps();
            if pipeline.is_idle() {
                self.pipelines.remove(&key);
            }
        }
    }

    pub(super) fn handle_backlog(&mut self, now: Moment, from: ShardId, backlog: Backlog) {
        self.doors.handle_backlog(now, from, backlog);
        self.scan.ensure_soon(now);
    }

    pub(super) fn handle_response(
        &mut self,
        uplink: &mut Uplink<'_>,
        clients: &mut ClientOutbox,
        from: ShardId,
        id: RequestId,
        response: Response,
    ) {
        // The call may have ended already, by another response or by a timeout.
        let Some(slot) = self.open.slot_of(id) else { return };
        let call = &mut self.open[slot];
        match response {
            // An event's outcome is the same whichever sending it answers. All else is only true of that sending.
            Response::Done(outcome @ (Outcome::Ok(..) | Outcome::Rejected(..))) => {
                if let Some(sent_at) = call.sent_at() {
                    self.scan.note_answer(uplink.now() - sent_at);
                }
                self.finish(uplink, clients, slot, outcome, uplink.via_leader(from));
            }
            _ if !call.awaits(id) => {}
            Response::Done(error) => self.finish(uplink, clients, slot, error, uplink.via_leader(from)),
            Response::NotOwner(hint) => {
                self.times.note_turned_back(uplink.timing(), call.clock());
                uplink.correct_route(from, call.request().home(), hint.map(|hint| *hint));
                uplink.fetch_map(from);
                call.note_redirect();
                if !call.waits_for_scan() {
                    self.send(uplink, slot);
                }
            }
            Response::OutOfOrder | Response::Postponed(_) => {
                self.times.note_turned_back(uplink.timing(), call.clock());
                call.note_out_of_order();
                self.send(uplink, slot);
            }
        }
    }

    /// Answers an open call, and lets the next ones of its pipeline go or fail.
    fn finish(
        &mut self,
        uplink: &mut Uplink<'_>,
        clients: &mut ClientOutbox,
        slot: usize,
        outcome: Outcome,
        via: Option<CompactString>,
    ) {
        let call = self.open.remove(slot);
        let (key, seq, ack) = (pipeline::key_of(&call), call.seq(), call.request().call.ack);
        let has_stamp = !matches!(outcome, Outcome::Error(_));
        let is_retryable = matches!(&outcome, Outcome::Error(error) if error.code.is_retryable());
        call.answer(uplink.timing(), &mut self.times, clients, outcome, via);

        let EntryRef::Occupied(mut entry) = self.pipelines.entry_ref(&key) else {
            unreachable!("an open call is in a pipeline")
        };
        let pipeline = entry.get_mut();
        pipeline.remove(seq, slot);
        // A duplicate may have been refused meanwhile, and an answered call is not sent again.
        if pipeline.gaps() > 0 {
            let blocked = self.connections.get_mut(&key.0).expect("gaps end with their connection");
            pipeline.close_gap(seq, &key.1, blocked);
        }
        if has_stamp {
            pipeline.note_outcome(seq);
        }
        if is_retryable && !self.answered.covers(&key, seq) {
            return self.open_gap(uplink.timing(), clients, key, seq);
        }
        // A client that acknowledges at once closes a needless gap itself, which saves remembering most clients.
        let acks_at_once = ack > 0 && ack == seq.saturating_sub(1);
        if !acks_at_once && key.0 != ADMIN && self.connections.contains_key(&key.0) {
            self.answered.note(&key, pipeline.answered_up_to());
        }
        if pipeline.is_idle() {
            entry.remove();
        } else {
            pipeline.send_from(seq, &mut self.open, uplink);
        }
    }

    /// Sends again the calls that went to a shard which has a new leader, or is now known not to own their homes.
    pub(super) fn handle_change(&mut self, uplink: &mut Uplink<'_>, shard: ShardId, change: Change) {
        let misdirected = self.open.iter().filter(|(_, call)| {
            call.sent_to() == Some(shard)
                && (change == Change::Leader || uplink.owner(call.request().home()) != Some(shard))
        });
        let slots = misdirected.map(|(slot, _)| slot).collect();
        self.send_all_again(uplink, slots, Some(Cause::Election));
    }

    /// Sends an unsent call and those behind it, as far as their pipeline allows.
    fn send(&mut self, uplink: &mut Uplink<'_>, slot: usize) {
        let call = &self.open[slot];
        let pipeline = self.pipelines.get(&pipeline::key_of(call)).expect("an open call is in a pipeline");
        pipeline.send_from(call.seq(), &mut self.open, uplink);
    }

    /// Sends the calls in these slots again, each pipeline's in order. `cause` is why they had no response, if that is known.
    fn send_all_again(&mut self, uplink: &mut Uplink<'_>, mut slots: Vec<usize>, cause: Option<Cause>) {
        slots.sort_by_cached_key(|&slot| (self.open[slot].arrived(), self.open[slot].seq(), slot));
        for &slot in &slots {
            self.open[slot].give_up_sending(uplink, cause);
        }
        for slot in slots {
            // It may just have left behind its predecessor.
            if self.open[slot].sent_to().is_none() {
                self.send(uplink, slot);
            }
        }
    }

    /// Sends the refusals that are due and times calls out. Returns when to call again.
    pub(super) fn poll(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox) -> Moment {
        let next_refusal = self.refusals.poll(uplink.now(), clients);
        if uplink.now() >= self.scan.due() {
            self.scan_part(uplink, clients);
        }
        next_refusal.min(self.scan.due())
    }

    fn scan_part(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox) {
        self.doors.review(uplink);
        let part = self.scan.next_part(&self.open);
        let out_of_reach = uplink.out_of_reach();
        let mut lost = Vec::new();
        for slot in part.clone() {
            let Some(call) = self.open.get(slot) else { continue };
            if let Some((error, via)) = self.scan.reason_to_give_up(call, uplink, &out_of_reach) {
                let cause = if error.code == ErrorCode::Overloaded { Cause::Overloaded } else { Cause::Unknown };
                self.open[slot].give_up_sending(uplink, Some(cause));
                self.finish(uplink, clients, slot, error.into(), via);
            } else if self.scan.seems_lost(call, uplink.now()) {
                lost.push(slot);
            }
        }
        // A call that timed out has taken the later ones of its pipeline with it.
        lost.retain(|&slot| self.open.get(slot).is_some());
        self.send_all_again(uplink, lost, None);
        self.scan.end_part(uplink.now(), part, &mut self.open, !self.doors.is_empty());
    }
}

fn behind_gap() -> CallError {
    CallError::new(ErrorCode::Unavailable, "an earlier call of this client must be sent again first")
}

#[cfg(test)]
mod tests;
