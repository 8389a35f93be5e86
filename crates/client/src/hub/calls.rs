//! Every session's unanswered calls, and the one connection that each session uses.
//!
//! A session changes connection in two cases only: it has nothing in flight, or it sends everything unanswered again.
//!
//! Sessions take turns at their connection, one call at a time, so they share its window evenly when that is full.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use compact_str::{CompactString, format_compact};
use loom_protocol::{Call, CallError, ErrorCode, Outcome, Path, Payload, Reply};
use loom_units::Moment;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::CONGESTION_WAIT;
use super::nodes::Nodes;
use crate::clock::Clock;
use crate::link::NodeIndex;
use crate::{Errand, Error, Outbox};

/// After retryable errors and nothing else for this long, a session tries another node.
const PATIENCE: Duration = loom_protocol::Timeouts::STANDARD.client_patience();
/// A node answers every call within 5 s. After this long the call is taken as lost.
const OVERDUE: Duration = loom_protocol::Timeouts::STANDARD.overdue();
/// Sessions are looked at this often, for being overdue or stranded.
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// A correction of the clock by less than this may be the network's delay.
const CLOCK_SLACK_MS: u64 = 1000;

pub(crate) type SessionId = u64;

/// A call as a session hands it over.
pub(crate) struct Request {
    pub(crate) to: Path,
    pub(crate) event: CompactString,
    pub(crate) args: Payload,
    pub(crate) deadline: Option<Duration>,
    pub(crate) waiter: oneshot::Sender<Result<Outcome, Error>>,
    /// Counts against the session's bound until the call is answered.
    pub(crate) permit: OwnedSemaphorePermit,
}

struct OpenCall {
    call: Call,
    waiter: oneshot::Sender<Result<Outcome, Error>>,
    permit: OwnedSemaphorePermit,
}

#[derive(Default)]
struct SessionState {
    outbox: Outbox<OpenCall>,
    node: Option<NodeIndex>,
    /// The subject and role under which it last sent. Its event ids are that caller's.
    caller: Option<Arc<str>>,
    /// When it last had an outcome, became busy or changed connection.
    progress_at: Moment,
    /// When it last sent a call while it had none in flight.
    sent_at: Moment,
    /// Its patience has run out, and it has found no sound connection since.
    is_stranded: bool,
    is_ready: bool,
    /// The connection at which it waits for its turn.
    waits_at: Option<NodeIndex>,
    /// Its handles are gone, so it is forgotten once its calls are answered.
    has_ended: bool,
}

pub(super) struct Calls {
    /// A session's name on the wire is this, and its id in hexadecimal. Being random, no name is ever used twice.
    name_prefix: String,
    sessions: HashMap<SessionId, SessionState>,
    /// Sessions that may have something to send.
    ready: Vec<SessionId>,
    /// The sessions that wait for their turn at each connection. Some may have left it since.
    turns: HashMap<NodeIndex, VecDeque<SessionId>>,
    resends: BinaryHeap<Reverse<(Moment, SessionId)>>,
    deadlines: BinaryHeap<Reverse<(Moment, SessionId)>>,
    next_review: Moment,
}

impl SessionState {
    fn make_ready(&mut self, id: SessionId, ready: &mut Vec<SessionId>) {
        if !std::mem::replace(&mut self.is_ready, true) {
            ready.push(id);
        }
    }

    fn leave_node(&mut self) {
        self.node = None;
        self.outbox.handle_new_connection();
    }

    fn await_turn(&mut self, id: SessionId, node: NodeIndex, turns: &mut VecDeque<SessionId>) {
        let is_in_line = self.waits_at.replace(node) == Some(node);
        if self.outbox.is_next_in_doubt() {
            turns.push_front(id);
        } else if !is_in_line {
            turns.push_back(id);
        }
    }

    fn send_one(&mut self, now: Moment, unix_ms: u64, node: NodeIndex, nodes: &mut Nodes) {
        self.give_up_late(now);
        if self.caller.as_ref() != nodes.caller(node) {
            self.change_caller(nodes.caller(node).cloned());
        }
        let is_idle = self.outbox.in_flight() == 0;
        let Some(sending) = self.outbox.poll_send(now) else { return };
        let call = &mut sending.call.call;
        if sending.is_first {
            call.seq = sending.seq;
            call.at = unix_ms;
        }
        call.ack = sending.ack;
        nodes.send_call(node, call);
        // The time for which a window has held it back is not the node's silence.
        if is_idle {
            self.sent_at = now;
        }
    }

    /// A call's `at` never changes, so one that a wrong clock has dated would hold up its session until that time came.
    /// It goes only once it is the oldest, so that the next `ack` covers it.
    fn is_misdated(&self, seq: u64, clock: &Clock) -> bool {
        let oldest = self.outbox.iter().next();
        oldest.is_some_and(|OpenCall { call, .. }| call.seq == seq && call.at > clock.unix_ms() + CLOCK_SLACK_MS)
    }

    /// Under another caller a call would be a new event. Those behind it could overtake it, so they fail too.
    fn change_caller(&mut self, caller: Option<Arc<str>>) {
        const WHY: &str = "the token is now another caller's, and an earlier copy of the call may have taken effect";
        self.caller = caller;
        for OpenCall { waiter, permit, .. } in self.outbox.abandon_if_in_doubt() {
            drop(permit);
            let _ = waiter.send(Ok(CallError::new(ErrorCode::Unauthorized, WHY).into()));
        }
    }

    fn give_up_late(&mut self, now: Moment) {
        self.outbox.give_up_late(now, |OpenCall { waiter, permit, .. }| {
            drop(permit);
            let _ = waiter.send(Err(Error::GivenUp));
        });
    }
}

impl Calls {
    pub(super) fn new() -> Self {
        Self {
            name_prefix: BASE64_URL_SAFE_NO_PAD.encode(rand::random::<[u8; 12]>()),
            sessions: HashMap::new(),
            ready: Vec::new(),
            turns: HashMap::new(),
            resends: BinaryHeap::new(),
            deadlines: BinaryHeap::new(),
            next_review: Moment(0),
        }
    }

    pub(super) fn handle_request(&mut self, now: Moment, id: SessionId, request: Request, nodes: &mut Nodes) {
        let Request { to, event, args, deadline, waiter, permit } = request;
        let session = self.sessions.entry(id).or_default();
        if session.outbox.is_empty() {
            session.node = nodes.route(now, &to).or(session.node.filter(|&node| nodes.is_sound(now, node)));
            (session.progress_at, session.is_stranded) = (now, false);
        }
        let client = format_compact!("{}{id:x}", self.name_prefix);
        let call = Call { client, seq: 0, at: 0, ack: 0, to, event, args };
        let deadline = deadline.map(|deadline| now + deadline);
        session.outbox.push(OpenCall { call, waiter, permit }, deadline.unwrap_or(Moment::NEVER));
        self.deadlines.extend(deadline.map(|deadline| Reverse((deadline, id))));
        session.make_ready(id, &mut self.ready);
    }

    pub(super) fn handle_end(&mut self, id: SessionId) {
        match self.sessions.get_mut(&id) {
            Some(session) if !session.outbox.is_empty() => session.has_ended = true,
            _ => drop(self.sessions.remove(&id)),
        }
    }

    pub(super) fn handle_reply(
        &mut self,
        now: Moment,
        clock: &Clock,
        node: NodeIndex,
        mut reply: Reply,
        nodes: &mut Nodes,
    ) {
        nodes.note_reply(node);
        let id = reply.client.strip_prefix(&self.name_prefix).and_then(|id| SessionId::from_str_radix(id, 16).ok());
        // A duplicate's reply may come after its session has ended.
        let Some((id, session)) = id.and_then(|id| Some((id, self.sessions.get_mut(&id)?))) else { return };
        if let Some(window) = reply.window.filter(|_| session.node == Some(node)) {
            session.outbox.handle_window(window);
        }
        if let Outcome::Error(error) = &reply.outcome {
            // An error speaks only of one sending of a call, and the one that counts is on the session's connection.
            if session.node != Some(node) {
                return;
            }
            if error.is_early && session.is_misdated(reply.seq, clock) {
                const WHY: &str =
                    "the call was dated by a wrong clock, and an earlier copy of it may have taken effect";
                reply.outcome = CallError::new(ErrorCode::Expired, WHY).into();
            } else if error.code.is_retryable() {
                let pause = |longest| nodes.pause(now, longest);
                if let Some(resend_at) = session.outbox.back_off(now, reply.seq, error, pause) {
                    self.resends.push(Reverse((resend_at, id)));
                    // No other node would shorten the wait for an overloaded shard.
                    if error.code == ErrorCode::Overloaded {
                        (session.progress_at, session.is_stranded) = (resend_at, false);
                    }
                }
                session.make_ready(id, &mut self.ready);
                if let Some(via) = reply.via {
                    nodes.handle_via(now, None, &via, None);
                }
                return;
            }
        }
        if let Outcome::Error(error) = &mut reply.outcome
            && error.code == ErrorCode::Forbidden
        {
            error.is_declined = session.outbox.has_one_copy(reply.seq);
        }
        let Some(OpenCall { call, waiter, permit }) = session.outbox.handle_outcome(reply.seq) else { return };
        (session.progress_at, session.is_stranded) = (now, false);
        nodes.handle_service(node, Errand::Call);
        if !session.outbox.is_empty() {
            session.make_ready(id, &mut self.ready);
        } else if session.has_ended {
            self.sessions.remove(&id);
        }
        if let Some(via) = reply.via {
            nodes.handle_via(now, Some(call.to), &via, reply.lane);
        } else if let Some(lane) = reply.lane {
            nodes.handle_lane(node, call.to, lane);
        }
        drop(permit);
        let _ = waiter.send(Ok(reply.outcome));
    }

    pub(super) fn handle_closed(&mut self, node: NodeIndex) {
        for (id, session) in self.sessions.iter_mut().filter(|(_, session)| session.node == Some(node)) {
            session.leave_node();
            session.make_ready(*id, &mut self.ready);
        }
    }

    pub(super) fn refuse_all(&mut self, error: &CallError) {
        self.sessions.retain(|_, session| {
            for OpenCall { waiter, permit, .. } in session.outbox.abandon() {
                drop(permit);
                let _ = waiter.send(Ok(error.clone().into()));
            }
            !session.has_ended
        });
    }

    /// Sends again the calls of sessions that have had no answer of any kind, or are stranded.
    pub(super) fn tick(&mut self, now: Moment, nodes: &mut Nodes) {
        if now < self.next_review {
            return;
        }
        self.next_review = now + REVIEW_INTERVAL;
        for (id, session) in &mut self.sessions {
            let awaits_answer = session.outbox.in_flight() > 0;
            if let Some(node) = session.node.filter(|_| {
                awaits_answer && nodes.waited_since(now, session.progress_at.max(session.sent_at)) > OVERDUE
            }) {
                nodes.suspect(now, node, Errand::Call);
                session.leave_node();
                session.make_ready(*id, &mut self.ready);
            } else if let Some(node) = session.node.filter(|_| session.is_stranded && !session.outbox.is_empty()) {
                // Its node may hold a call for seconds, so the next error is not waited for.
                nodes.suspect(now, node, Errand::Call);
                if !nodes.is_sound(now, node) && nodes.has_sound_primary(now) {
                    session.leave_node();
                    session.make_ready(*id, &mut self.ready);
                }
            }
        }
    }

    /// Puts calls on the wire, and returns when there may be more.
    pub(super) fn send(&mut self, now: Moment, clock: &Clock, nodes: &mut Nodes) -> Moment {
        self.end_waits(now, nodes);
        // The hub's tick is often enough for these.
        while let Some(&Reverse((_, id))) = self.deadlines.peek().filter(|Reverse((at, _))| *at < now) {
            self.deadlines.pop();
            if let Some(session) = self.sessions.get_mut(&id) {
                session.give_up_late(now);
                session.make_ready(id, &mut self.ready);
            }
        }
        let mut next = self.resends.peek().map_or(Moment::NEVER, |Reverse((at, _))| *at);
        // After the machine's sleep, the clock is wrong until there is a primary again.
        let Some(primary) = nodes.primary() else { return next };
        self.line_up(now, primary, nodes);
        let unix_ms = clock.unix_ms();
        for (&node, turns) in &mut self.turns {
            while !turns.is_empty() && !nodes.is_window_full(node) {
                if !nodes.has_capacity(now, node) {
                    next = next.min(now + CONGESTION_WAIT);
                    break;
                }
                let Some(id) = turns.pop_front() else { break };
                let Some(session) = self.sessions.get_mut(&id) else { continue };
                if session.waits_at.take_if(|at| *at == node).is_none() || session.node != Some(node) {
                    continue;
                }
                session.send_one(now, unix_ms, node, nodes);
                if session.outbox.can_send(now) {
                    session.await_turn(id, node, turns);
                } else if session.has_ended && session.outbox.is_empty() {
                    self.sessions.remove(&id);
                }
            }
        }
        next
    }

    /// Has each ready session that can send wait for its turn at its connection.
    fn line_up(&mut self, now: Moment, primary: NodeIndex, nodes: &Nodes) {
        for id in self.ready.drain(..) {
            let Some(session) = self.sessions.get_mut(&id) else { continue };
            session.is_ready = false;
            session.give_up_late(now);
            if session.has_ended && session.outbox.is_empty() {
                self.sessions.remove(&id);
                continue;
            }
            let node = *session.node.get_or_insert_with(|| {
                session.progress_at = now;
                session.is_stranded &= !nodes.is_sound(now, primary);
                primary
            });
            if session.outbox.can_send(now) {
                session.await_turn(id, node, self.turns.entry(node).or_default());
            }
        }
    }

    fn end_waits(&mut self, now: Moment, nodes: &mut Nodes) {
        while let Some(&Reverse((_, id))) = self.resends.peek().filter(|Reverse((at, _))| *at <= now) {
            self.resends.pop();
            let Some(session) = self.sessions.get_mut(&id).filter(|session| !session.outbox.is_empty()) else {
                continue;
            };
            if let Some(node) = session.node.filter(|_| now - session.progress_at > PATIENCE) {
                session.is_stranded = true;
                nodes.suspect(now, node, Errand::Call);
                if nodes.primary() != Some(node) {
                    session.leave_node();
                }
            }
            session.make_ready(id, &mut self.ready);
        }
    }
}
