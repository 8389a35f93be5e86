//! Open calls, and the order of each client's.
//!
//! A client's open calls on one connection form a *line*. A call leaves once the one before it is final; or sooner,
//! naming that one, if both go to the same shard. The shard then keeps the order, or bounces the call.

use std::collections::BTreeSet;
use std::time::Duration;

use compact_str::CompactString;
use loom_engine::{Message, Predecessor, Purpose, Request, Response, limits};
use loom_protocol::{CallError, ErrorCode, NodeMessage, Outcome, Reply};
use loom_units::{HashMap, HashSet, Moment, ShardId};
use slab::Slab;
use smallvec::SmallVec;

use super::Desk;
use super::floods::Floods;
use crate::ConnectionId;
use crate::packet::Letter;
use crate::router::Change;

/// Stands for the node itself, as the maker of errands.
pub(crate) const ERRANDS: ConnectionId = ConnectionId(u64::MAX);

const SCAN_EVERY: Duration = Duration::from_millis(50);
/// A crowded table is scanned in parts, so that no turn takes long.
const SCAN_PART: usize = 8192;
const SCAN_PARTS_EVERY: Duration = Duration::from_millis(10);
/// Covers a letter that was lost though its shard is well. While answers take long anyway, the wait is longer.
const RESEND_AFTER: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_secs(4);
/// A move of much state takes long, and its operator is waiting for just that.
const ERRAND_WITHIN: Duration = Duration::from_secs(60);
/// Longer than an election takes. This node may be cut off from just the leader, so the client should try another.
const MAX_SILENCE: Duration = Duration::from_millis(1200);
/// Redirects that are followed at once; later ones wait for the next scan.
const MAX_HOPS: u8 = 12;
const MAX_OPEN: usize = 1 << 18;
const MAX_OPEN_BYTES: usize = 256 << 20;
const MAX_IN_LINE: usize = 16_384;
/// A bar can't be forgotten while its connection lasts, so one with more barred lines than this is closed.
const MAX_BARRED_LINES: usize = MAX_OPEN;

/// A ticket is a serial number, a count of the call's sendings, and its place in the table. Serials start at random,
/// so that an answer to an earlier process fits nothing.
const PLACE_BITS: u32 = 18;
const SENDING_BITS: u32 = 6;

pub(crate) struct Calls {
    open: Slab<Open>,
    bytes: usize,
    lines: HashMap<LineKey, Line>,
    /// The connections that are open, each with those of its clients whose lines are barred.
    connections: HashMap<ConnectionId, HashSet<CompactString>>,
    /// The connections that the lane is to close.
    pub(crate) unruly: HashSet<ConnectionId>,
    floods: Floods,
    serial: u64,
    scan_at: Moment,
    /// The place at which the scan goes on.
    scanned: usize,
    /// The longest that a shard has lately taken to answer.
    slowest: Duration,
}

/// A connection's subject never changes, so the client's name is enough.
type LineKey = (ConnectionId, CompactString);

#[derive(Default)]
struct Line {
    /// By `seq`, with each one's place in the table.
    calls: SmallVec<[(u64, usize); 2]>,
    /// The calls that got a retryable error and have not come again. No later call may pass them.
    barred: BTreeSet<u64>,
}

impl Line {
    fn unbar(&mut self, seq: u64, client: &str, barred_clients: &mut HashSet<CompactString>) {
        self.barred.remove(&seq);
        if self.barred.is_empty() {
            barred_clients.remove(client);
        }
    }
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
}

impl Open {
    fn request(&self) -> &Request {
        self.request.as_ref().expect("an open call has its request")
    }

    fn line_key(&self) -> LineKey {
        (self.connection, self.request().call.client.clone())
    }

    /// What to tell its client, and perhaps which node to try instead, if the call should wait here no longer.
    fn reason_to_give_up(
        &self,
        desk: &Desk<'_>,
        out_of_reach: &[ShardId],
    ) -> Option<(&'static str, Option<CompactString>)> {
        let (waited, is_event) = (desk.now - self.arrived, self.request().purpose == Purpose::Event);
        let silent = self.sent.map(|(shard, _)| shard).filter(|&shard| {
            (is_event && out_of_reach.contains(&shard))
                || (waited > MAX_SILENCE && desk.router.silent_for(desk.now, shard) > MAX_SILENCE)
        });
        match silent {
            Some(shard) => {
                Some(("this node can't reach a leader among the context's copies", another_copy(desk, shard)))
            }
            None => (waited > if is_event { ANSWER_WITHIN } else { ERRAND_WITHIN })
                .then_some(("the event is still waiting for a context that is not being served", None)),
        }
    }
}

impl Calls {
    pub(crate) fn new(seed: u64) -> Self {
        let (lines, connections, unruly, floods) = Default::default();
        let (scan_at, slowest) = (Moment::NEVER, Duration::ZERO);
        Self {
            open: Slab::new(),
            bytes: 0,
            lines,
            connections,
            unruly,
            floods,
            serial: seed,
            scan_at,
            scanned: 0,
            slowest,
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.open.len()
    }

    pub(crate) fn take(&mut self, desk: &mut Desk<'_>, connection: ConnectionId, mut request: Request) {
        let (call, key) = (&request.call, (connection, request.call.client.clone()));
        // Routing such a path takes time that grows with the square of its length, and no map could hold it.
        if request.home().as_str().len() > limits::PATH_BYTES {
            let why = format!("a path has at most {} bytes", limits::PATH_BYTES);
            return self.refuse(desk, key, call.seq, CallError::new(ErrorCode::BadRequest, why));
        }
        let barred_clients = self.connections.entry(connection).or_default();
        let line = self.lines.entry(key.clone()).or_default();
        if !line.barred.is_empty() {
            while line.barred.first().is_some_and(|&barred| barred <= call.ack) {
                line.barred.pop_first();
            }
            line.unbar(call.seq, &call.client, barred_clients);
        }
        let refusal = if line.barred.first().is_some_and(|&barred| barred < call.seq) {
            out_of_turn()
        } else if desk.directory.root_shard().is_none() {
            CallError::new(ErrorCode::Unavailable, "this node is not part of a founded cluster yet")
        } else if let Some(refusal) = self.floods.refusal(desk.now, &request) {
            refusal
        } else {
            match line.calls.binary_search_by_key(&call.seq, |&(seq, _)| seq) {
                Ok(at) => return self.open[line.calls[at].1].copies += 1,
                Err(at)
                    if line.calls.len() < MAX_IN_LINE && self.open.len() < MAX_OPEN && self.bytes < MAX_OPEN_BYTES =>
                {
                    let entry = self.open.vacant_entry();
                    line.calls.insert(at, (call.seq, entry.key()));
                    self.bytes += call.args.bytes.len();
                    self.serial = self.serial.wrapping_add(1);
                    request.ticket = self.serial << (PLACE_BITS + SENDING_BITS) | entry.key() as u64;
                    let (request, arrived) = (Some(Box::new(request)), desk.now);
                    entry.insert(Open { connection, request, arrived, sent: None, bounced: false, hops: 0, copies: 1 });
                    self.scan_at = self.scan_at.min(desk.now + SCAN_EVERY);
                    return dispatch(&mut self.open, desk, line, at);
                }
                Err(_) => loom_engine::overloaded("this node has too many open calls", self.serial ^ call.seq),
            }
        };
        self.refuse(desk, key, call.seq, refusal);
    }

    /// Answers a call that was never opened.
    pub(crate) fn refuse(&mut self, desk: &mut Desk<'_>, key: LineKey, seq: u64, error: CallError) {
        let retryable = error.code.is_retryable();
        let reply = Reply { client: key.1.clone(), seq, outcome: error.into(), via: None };
        desk.to_clients.push((key.0, NodeMessage::Reply(reply)));
        let barred_clients = self.connections.entry(key.0).or_default();
        if retryable {
            self.bar(desk, key, seq);
        } else if let Some(line) = self.lines.get_mut(&key) {
            line.unbar(seq, &key.1, barred_clients);
            if line.calls.is_empty() && line.barred.is_empty() {
                self.lines.remove(&key);
            }
        }
    }

    /// The call `seq` has had a retryable error, so the line's later ones get one too.
    fn bar(&mut self, desk: &mut Desk<'_>, key: LineKey, seq: u64) {
        let line = self.lines.entry(key.clone()).or_default();
        line.barred.insert(seq);
        let later = line.calls.partition_point(|&(other, _)| other <= seq);
        for (seq, place) in line.calls.drain(later..) {
            line.barred.insert(seq);
            let open = self.open.remove(place);
            self.bytes -= open.request().call.args.bytes.len();
            answer(desk, open, out_of_turn().into(), None);
        }
        // The client sends all its unanswered calls again, lowest first, so the lowest are the ones that matter.
        while line.barred.len() > MAX_IN_LINE {
            line.barred.pop_last();
        }
        match self.connections.get_mut(&key.0).filter(|_| key.0 != ERRANDS) {
            Some(barred_clients) => {
                barred_clients.insert(key.1);
                self.unruly.extend((barred_clients.len() > MAX_BARRED_LINES).then_some(key.0));
            }
            None => self.forget_bars(&key),
        }
    }

    /// No further call will join this line.
    fn forget_bars(&mut self, key: &LineKey) {
        if let Some(line) = self.lines.get_mut(key) {
            line.barred.clear();
            if line.calls.is_empty() {
                self.lines.remove(key);
            }
        }
    }

    pub(crate) fn handle_response(&mut self, desk: &mut Desk<'_>, from: ShardId, ticket: u64, response: Response) {
        let place = ticket as usize & ((1 << PLACE_BITS) - 1);
        let Some(open) = self.open.get_mut(place) else { return };
        let latest = open.request().ticket;
        if latest >> (PLACE_BITS + SENDING_BITS) != ticket >> (PLACE_BITS + SENDING_BITS) {
            return;
        }
        match response {
            Response::Done(outcome @ (Outcome::Ok(..) | Outcome::Rejected(..))) => {
                if let Some((_, sent)) = open.sent {
                    self.slowest = self.slowest.max(desk.now - sent);
                }
                self.finish(desk, place, outcome, via(desk, from))
            }
            _ if latest != ticket || open.sent.is_none() => {}
            Response::Done(error) => {
                // A call that follows another may have been refused for that one's queue, and one that has waited for
                // its refusal says little of how things are now.
                if open.request().after.is_none()
                    && open.sent.is_some_and(|(_, sent)| desk.now - sent < RESEND_AFTER)
                    && let Outcome::Error(error) = &error
                {
                    self.floods.note(desk.now, open.request(), error);
                }
                self.finish(desk, place, error, via(desk, from))
            }
            Response::Elsewhere(hint) => {
                desk.router.routes.borrow_mut().correct(from, open.request().home(), hint.map(|hint| *hint));
                desk.router.want_map(desk.now, from);
                (open.sent, open.hops) = (None, open.hops.saturating_add(1));
                if open.hops <= MAX_HOPS {
                    self.send_again(desk, place);
                }
            }
            Response::Bounced => {
                open.bounced = true;
                self.send_again(desk, place);
            }
        }
    }

    fn finish(&mut self, desk: &mut Desk<'_>, place: usize, outcome: Outcome, via: Option<CompactString>) {
        let open = self.open.remove(place);
        let (key, seq) = (open.line_key(), open.request().call.seq);
        let retryable = matches!(&outcome, Outcome::Error(error) if error.code.is_retryable());
        self.bytes -= open.request().call.args.bytes.len();
        answer(desk, open, outcome, via);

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
        if retryable {
            self.bar(desk, key, seq);
        } else if line.calls.is_empty() && line.barred.is_empty() {
            entry.remove();
        } else {
            dispatch(&mut self.open, desk, line, at);
        }
    }

    fn send_again(&mut self, desk: &mut Desk<'_>, place: usize) {
        let open = &mut self.open[place];
        open.sent = None;
        if let Some(line) = self.lines.get(&open.line_key()) {
            let at = line.calls.partition_point(|&(seq, _)| seq < open.request().call.seq);
            dispatch(&mut self.open, desk, line, at);
        }
    }

    /// Sends the calls in these places again, each line's in order.
    fn send_all_again(&mut self, desk: &mut Desk<'_>, places: Vec<usize>) {
        let opens = places.into_iter().map(|place| (place, &self.open[place]));
        let mut places: Vec<_> = opens.map(|(place, open)| (open.arrived, open.request().call.seq, place)).collect();
        places.sort_unstable();
        places.iter().for_each(|&(.., place)| self.open[place].sent = None);
        for (.., place) in places {
            if self.open[place].sent.is_none() {
                self.send_again(desk, place);
            }
        }
    }

    pub(crate) fn handle_change(&mut self, desk: &mut Desk<'_>, shard: ShardId, change: Change) {
        let misdirected = self.open.iter().filter(|(_, open)| {
            let has_other_owner = || desk.router.routes.borrow().owner(open.request().home()) != Some(shard);
            open.sent.is_some_and(|(sent_to, _)| sent_to == shard) && (change == Change::Leader || has_other_owner())
        });
        let places = misdirected.map(|(place, _)| place).collect();
        self.send_all_again(desk, places);
    }

    /// The connection's open calls run their course, unheard.
    pub(crate) fn handle_close(&mut self, connection: ConnectionId) {
        for client in self.connections.remove(&connection).into_iter().flatten() {
            self.forget_bars(&(connection, client));
        }
    }

    /// Times calls out, and returns when to look again.
    pub(crate) fn poll(&mut self, desk: &mut Desk<'_>) -> Moment {
        let now = desk.now;
        if now < self.scan_at {
            return self.scan_at;
        }
        self.floods.forget_old(now);
        let places = self.scanned..self.open.capacity().min(self.scanned + SCAN_PART);
        let (out_of_reach, patience) = (desk.router.out_of_reach(), RESEND_AFTER.max(2 * self.slowest));
        let mut lost = Vec::new();
        for place in places.clone() {
            let Some(open) = self.open.get(place) else { continue };
            if let Some((why, via)) = open.reason_to_give_up(desk, &out_of_reach) {
                self.finish(desk, place, CallError::new(ErrorCode::Unavailable, why).into(), via);
            } else if open.sent.map_or(open.hops > MAX_HOPS, |(_, at)| now - at > patience) {
                lost.push(place);
            }
        }
        lost.retain(|&place| self.open.contains(place));
        self.send_all_again(desk, lost);

        if places.end < self.open.capacity() {
            (self.scanned, self.scan_at) = (places.end, now + SCAN_PARTS_EVERY);
            return self.scan_at;
        }
        if self.open.capacity() > SCAN_PART + 8 * self.open.len() {
            self.open.shrink_to_fit();
        }
        (self.scanned, self.slowest, self.scan_at) = match self.open.is_empty() {
            true => (0, Duration::ZERO, Moment::NEVER),
            false => (0, self.slowest * 3 / 4, now + SCAN_EVERY),
        };
        self.scan_at
    }
}

fn out_of_turn() -> CallError {
    CallError::new(ErrorCode::Unavailable, "an earlier call of this client must be sent again first")
}

/// Sends the line's calls from `from` on, as far as they are unsent and may leave.
fn dispatch(table: &mut Slab<Open>, desk: &mut Desk<'_>, line: &Line, from: usize) {
    for (at, &(_, place)) in line.calls.iter().enumerate().skip(from) {
        let open = &table[place];
        let home = open.request().home();
        let Some(shard) = desk.router.routes.borrow().owner(home).filter(|_| open.sent.is_none()) else { return };
        let after = match at.checked_sub(1).map(|before| &table[line.calls[before].1]) {
            None => None,
            Some(before) if !open.bounced && before.sent.is_some_and(|(sent_to, _)| sent_to == shard) => {
                let before = before.request();
                Some(Predecessor { seq: before.call.seq, home: (before.home() != home).then(|| before.home().clone()) })
            }
            Some(_) => return,
        };
        let open = &mut table[place];
        let Some(mut request) = open.request.take() else { return };
        let sendings = ((1 << SENDING_BITS) - 1) << PLACE_BITS;
        request.ticket = request.ticket & !sendings | request.ticket.wrapping_add(1 << PLACE_BITS) & sendings;
        request.after = after;
        (open.request, open.sent) = (Some(send(desk, shard, request)), Some((shard, desk.now)));
    }
}

/// Gives the request back, having copied it only if it stays on this lane.
fn send(desk: &mut Desk<'_>, shard: ShardId, request: Box<Request>) -> Box<Request> {
    let Some(peer) = desk.router.address(desk.now, shard, true, desk.directory) else { return request };
    if desk.router.post.is_me(peer) {
        desk.router.post.local.push_back(Letter::FromGateway(shard, Message::Request(request.clone())));
        return request;
    }
    let letter = Letter::FromGateway(shard, Message::Request(request));
    desk.router.post.send_away(peer, &letter);
    let Letter::FromGateway(_, Message::Request(request)) = letter else { unreachable!("it was made just above") };
    request
}

fn answer(desk: &mut Desk<'_>, open: Open, outcome: Outcome, via: Option<CompactString>) {
    let Some(Request { call, .. }) = open.request.map(|request| *request) else { return };
    let reply = NodeMessage::Reply(Reply { client: call.client, seq: call.seq, outcome, via });
    desk.to_clients.extend(std::iter::repeat_n((open.connection, reply), open.copies as usize));
}

fn via(desk: &Desk<'_>, shard: ShardId) -> Option<CompactString> {
    let leader = desk.router.leader(shard).filter(|&leader| leader != desk.router.post.me.0)?;
    Some(desk.directory.node(leader)?.client_address.as_str().into())
}

/// A node that is more likely than this one to reach the shard. The choice varies with time, in case it is wrong.
fn another_copy(desk: &Desk<'_>, shard: ShardId) -> Option<CompactString> {
    let record = desk.directory.shard(shard)?;
    let others: Vec<_> =
        record.members.iter().filter(|&&node| node != desk.router.post.me.0 && node != record.leader).collect();
    let chosen = others.get((desk.now.0 >> 28) as usize % others.len().max(1))?;
    Some(desk.directory.node(**chosen)?.client_address.as_str().into())
}

#[cfg(test)]
mod tests;
