//! Open calls, and the order of each client's.
//!
//! A client's open calls on one connection form a *line*. A call leaves once the one before it is final; or sooner,
//! naming that one, if both go to the same shard. The shard then keeps the order, or bounces the call.

mod answered;
mod bars;
mod request_id;
mod sending;
mod timeouts;

use std::collections::BTreeSet;
use std::time::Duration;

use compact_str::CompactString;
use loom_engine::{Backlog, Request, RequestId, Response, limits};
use loom_protocol::{CallError, ErrorCode, NodeMessage, Outcome, Reply};
use loom_units::{HashMap, HashSet, Moment, ShardId};
use slab::Slab;
use smallvec::SmallVec;

use self::answered::Answered;
use self::bars::{BarredClients, out_of_turn};
use self::sending::dispatch;
use self::timeouts::SCAN_EVERY;
use super::Desk;
use super::doors::Doors;
use super::refusals::{Appointment, Refusals};
use crate::ConnectionId;
use crate::timing::CallClock;

/// Stands for the node itself, as the maker of errands.
pub(crate) const ERRANDS: ConnectionId = ConnectionId(u64::MAX);

/// Redirects that are followed at once; later ones wait for the next scan.
const MAX_HOPS: u8 = 12;
const MAX_OPEN: usize = request_id::PLACES;
const MAX_OPEN_BYTES: usize = 256 << 20;
const MAX_IN_LINE: usize = 16_384;

pub(crate) struct Calls {
    open: Slab<Open>,
    bytes: usize,
    lines: HashMap<LineKey, Line>,
    /// The connections that are open, each with those of its clients whose lines are barred.
    connections: HashMap<ConnectionId, BarredClients>,
    /// The connections that the lane is to close.
    pub(crate) unruly: HashSet<ConnectionId>,
    /// The replies that the lane is to send again, each so many times, since their calls were repeated while open.
    pub(crate) repeated_replies: Vec<(ConnectionId, NodeMessage, u32)>,
    answered: Answered,
    doors: Doors,
    refusals: Refusals,
    serial: u64,
    scan_at: Moment,
    /// The place at which the scan goes on.
    scanned: usize,
    /// The longest that a shard has lately taken to answer.
    slowest: Duration,
}

/// A connection's subject and role never change, so the client's name is enough.
type LineKey = (ConnectionId, CompactString);

#[derive(Default)]
struct Line {
    /// By `seq`, with each one's place in the table.
    calls: SmallVec<[(u64, usize); 2]>,
    /// The calls that got a retryable error and have not come again. No later call may pass them.
    barred: BTreeSet<u64>,
    /// The highest call that has been answered `ok` or `rejected`.
    latest_outcome: u64,
    appointment: Appointment,
    /// Since when the client has sent later calls again, but not the first that is barred.
    skipping_since: Option<Moment>,
}

struct Open {
    connection: ConnectionId,
    /// Absent only while it is being encoded.
    request: Option<Box<Request>>,
    arrived: Moment,
    sent: Option<(ShardId, Moment)>,
    /// Its shard did not have its predecessor, so it waits until it is the first of its line.
    bounced: bool,
    hops: u8,
    /// How often the client has sent it while it was open.
    copies: u32,
    clock: CallClock,
}

impl Open {
    fn request(&self) -> &Request {
        self.request.as_ref().expect("an open call has its request")
    }

    fn line_key(&self) -> LineKey {
        (self.connection, self.request().call.client.clone())
    }
}

impl Calls {
    pub(crate) fn new(seed: u64) -> Self {
        let (lines, connections, unruly) = Default::default();
        let (scan_at, slowest) = (Moment::NEVER, Duration::ZERO);
        Self {
            open: Slab::new(),
            bytes: 0,
            lines,
            connections,
            unruly,
            repeated_replies: Vec::new(),
            answered: Answered::default(),
            doors: Doors::default(),
            refusals: Refusals::default(),
            serial: seed,
            scan_at,
            scanned: 0,
            slowest,
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.open.len()
    }

    pub(crate) fn connection_bytes(&self, connection: ConnectionId) -> usize {
        self.connections.get(&connection).map_or(0, BarredClients::bytes) + self.answered.bytes(connection)
    }

    pub(crate) fn turned_away(&self) -> u64 {
        self.refusals.total
    }

    pub(crate) fn take(&mut self, desk: &mut Desk<'_>, connection: ConnectionId, mut request: Request) {
        let (call, key) = (&request.call, (connection, request.call.client.clone()));
        // Routing such a path takes time that grows with the square of its length, and no map could hold it.
        if request.home().as_str().len() > limits::PATH_BYTES {
            let why = format!("a path has at most {} bytes", limits::PATH_BYTES);
            return self.refuse(desk, key, call.seq, CallError::new(ErrorCode::BadRequest, why));
        }
        let mut is_first = false;
        let barred_clients = self.connections.entry(connection).or_insert_with(|| {
            is_first = true;
            BarredClients::default()
        });
        let is_fresh = self.doors.is_fresh(desk.now, connection, is_first);
        let line = self.lines.entry(key.clone()).or_default();
        let is_back = !line.barred.is_empty() && {
            while line.barred.first().is_some_and(|&barred| barred <= call.ack) {
                line.barred.pop_first();
            }
            line.unbar(call.seq, &call.client, barred_clients)
        };
        let at = line.calls.partition_point(|&(seq, _)| seq < call.seq);
        let is_out_of_turn = line.barred.first().is_some_and(|&barred| barred < call.seq);
        if !is_out_of_turn {
            line.skipping_since = None;
        } else if is_back && line.has_skipped_too_long(desk.now) {
            self.unruly.insert(connection);
        }
        let refusal = if is_out_of_turn && desk.now < line.appointment.time {
            if !is_back {
                self.doors.put_behind(desk, &request);
            }
            self.refusals.hold(desk, key.clone(), call.seq, &mut line.appointment);
            return self.bar(desk, key, call.seq);
        } else if is_out_of_turn {
            out_of_turn()
        } else if desk.directory.root_shard().is_none() {
            CallError::new(ErrorCode::Unavailable, "this node is not part of a founded cluster yet")
        } else if let Some(&(_, place)) = line.calls.get(at).filter(|&&(seq, _)| seq == call.seq) {
            return self.open[place].copies += 1;
        } else if self.doors.turns_away(desk, &request, is_back || is_fresh, &mut line.appointment.time) {
            self.refusals.hold(desk, key.clone(), call.seq, &mut line.appointment);
            return self.bar(desk, key, call.seq);
        } else if line.calls.len() >= MAX_IN_LINE || self.open.len() >= MAX_OPEN || self.bytes >= MAX_OPEN_BYTES {
            loom_engine::overloaded("this node has too many open calls", self.serial ^ call.seq)
        } else {
            let entry = self.open.vacant_entry();
            line.calls.insert(at, (call.seq, entry.key()));
            self.bytes += call.args.bytes.len();
            self.serial = self.serial.wrapping_add(1);
            request.id = request_id::new(self.serial, entry.key());
            let clock = desk.call_times.start(desk.timing, &request);
            let (request, arrived) = (Some(Box::new(request)), desk.now);
            entry.insert(Open { connection, request, arrived, sent: None, bounced: false, hops: 0, copies: 1, clock });
            self.scan_at = self.scan_at.min(desk.now + SCAN_EVERY);
            return dispatch(&mut self.open, desk, line, at);
        };
        self.refuse(desk, key, call.seq, refusal);
    }

    pub(crate) fn handle_backlog(&mut self, now: Moment, from: ShardId, backlog: Backlog) {
        self.doors.handle_backlog(now, from, backlog);
        self.scan_at = self.scan_at.min(now + SCAN_EVERY);
    }

    pub(crate) fn handle_response(&mut self, desk: &mut Desk<'_>, from: ShardId, id: RequestId, response: Response) {
        let place = request_id::place(id);
        let Some(open) = self.open.get_mut(place) else { return };
        let latest = open.request().id;
        if !request_id::is_same_call(latest, id) {
            return;
        }
        match response {
            Response::Done(outcome @ (Outcome::Ok(..) | Outcome::Rejected(..))) => {
                if let Some((_, sent)) = open.sent {
                    self.slowest = self.slowest.max(desk.now - sent);
                }
                self.finish(desk, place, outcome, via(desk, from))
            }
            _ if latest != id || open.sent.is_none() => {}
            Response::Done(error) => self.finish(desk, place, error, via(desk, from)),
            Response::NotOwner(hint) => {
                desk.call_times.note_turned_back(desk.timing, &mut open.clock);
                desk.router.routes.borrow_mut().correct(from, open.request().home(), hint.map(|hint| *hint));
                desk.router.want_map(desk.now, from);
                (open.sent, open.hops) = (None, open.hops.saturating_add(1));
                if open.hops <= MAX_HOPS {
                    self.send_again(desk, place);
                }
            }
            Response::OutOfOrder | Response::Postponed(_) => {
                desk.call_times.note_turned_back(desk.timing, &mut open.clock);
                open.bounced = true;
                self.send_again(desk, place);
            }
        }
    }

    fn finish(&mut self, desk: &mut Desk<'_>, place: usize, outcome: Outcome, via: Option<CompactString>) {
        let open = self.open.remove(place);
        let (key, seq, ack) = (open.line_key(), open.request().call.seq, open.request().call.ack);
        let took_effect = !matches!(outcome, Outcome::Error(_));
        let retryable = matches!(&outcome, Outcome::Error(error) if error.code.is_retryable());
        self.bytes -= open.request().call.args.bytes.len();
        answer(desk, &mut self.repeated_replies, open, outcome, via);

        let hashbrown::hash_map::EntryRef::Occupied(mut entry) = self.lines.entry_ref(&key) else { return };
        let line = entry.get_mut();
        let at = line.calls.partition_point(|&(other, _)| other < seq);
        line.calls.remove(at);
        // A repeat of it may have been refused meanwhile, and an answered call is not sent again.
        if !line.barred.is_empty()
            && let Some(barred_clients) = self.connections.get_mut(&key.0)
        {
            line.unbar(seq, &key.1, barred_clients);
        }
        if took_effect {
            line.latest_outcome = line.latest_outcome.max(seq);
        }
        if retryable && !self.answered.covers(&key, seq) {
            return self.bar(desk, key, seq);
        }
        // A client that acknowledges at once lifts a needless bar itself, which saves remembering most clients.
        let acks_at_once = ack > 0 && ack == seq.saturating_sub(1);
        if !acks_at_once && key.0 != ERRANDS && self.connections.contains_key(&key.0) {
            self.answered.note(&key, line.answered_up_to());
        }
        if line.calls.is_empty() && line.barred.is_empty() {
            entry.remove();
        } else {
            dispatch(&mut self.open, desk, line, at);
        }
    }
}

fn answer(
    desk: &mut Desk<'_>,
    repeated_replies: &mut Vec<(ConnectionId, NodeMessage, u32)>,
    open: Open,
    outcome: Outcome,
    via: Option<CompactString>,
) {
    let Some(request) = open.request else { return };
    let reply = Reply { client: request.call.client.clone(), seq: request.call.seq, outcome, via, stages: None };
    let reply = NodeMessage::Reply(reply);
    desk.call_times.note_reply(desk.timing, desk.to_clients.len(), request, open.clock);
    if open.copies > 1 && open.connection != ERRANDS {
        repeated_replies.push((open.connection, reply.clone(), open.copies - 1));
    }
    desk.to_clients.push((open.connection, reply));
}

fn via(desk: &Desk<'_>, shard: ShardId) -> Option<CompactString> {
    let leader = desk.router.leader(shard).filter(|&leader| leader != desk.router.post.me.0)?;
    Some(desk.directory.node(leader)?.client_address.as_str().into())
}

#[cfg(test)]
mod tests;
