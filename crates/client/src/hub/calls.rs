//! Every session's unanswered calls, and the one connection that each session uses.
//!
//! A session changes connection in two cases only: it has nothing in flight, or it sends everything unanswered again.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use compact_str::{CompactString, format_compact};
use loom_protocol::{Call, ErrorCode, Outcome, Path, Payload, Reply};
use loom_units::Moment;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::CONGESTION_WAIT;
use super::nodes::Nodes;
use crate::Outbox;
use crate::clock::Clock;
use crate::link::NodeIndex;

/// After retryable errors and nothing else for this long, a session tries another node.
const PATIENCE: Duration = Duration::from_secs(2);
/// A node answers every call within 5 s. After this long the call is taken as lost.
const OVERDUE: Duration = Duration::from_secs(6);
const OVERDUE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) type SessionId = u64;

/// A call as a session hands it over.
pub(crate) struct Request {
    pub(crate) to: Path,
    pub(crate) event: CompactString,
    pub(crate) args: Payload,
    pub(crate) waiter: oneshot::Sender<Outcome>,
    /// Counts against the session's bound until the call is answered.
    pub(crate) permit: OwnedSemaphorePermit,
}

struct OpenCall {
    call: Call,
    waiter: oneshot::Sender<Outcome>,
    permit: OwnedSemaphorePermit,
}

#[derive(Default)]
struct SessionState {
    outbox: Outbox<OpenCall>,
    node: Option<NodeIndex>,
    /// When it last had an outcome, became busy or changed connection.
    progress_at: Moment,
    is_ready: bool,
    /// Its handles are gone, so it is forgotten once its calls are answered.
    has_ended: bool,
}

pub(super) struct Calls {
    /// A session's name on the wire is this, and its id in hexadecimal. Being random, no name is ever used twice.
    name_prefix: String,
    sessions: HashMap<SessionId, SessionState>,
    /// Sessions that may have something to send.
    ready: Vec<SessionId>,
    resends: BinaryHeap<Reverse<(Moment, SessionId)>>,
    next_overdue_check: Moment,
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
}

impl Calls {
    pub(super) fn new() -> Self {
        Self {
            name_prefix: BASE64_URL_SAFE_NO_PAD.encode(rand::random::<[u8; 12]>()),
            sessions: HashMap::new(),
            ready: Vec::new(),
            resends: BinaryHeap::new(),
            next_overdue_check: Moment(0),
        }
    }

    pub(super) fn handle_request(&mut self, now: Moment, id: SessionId, request: Request, nodes: &Nodes) {
        let Request { to, event, args, waiter, permit } = request;
        let session = self.sessions.entry(id).or_default();
        if session.outbox.is_empty() {
            session.node = nodes.route(now, &to).or(session.node.filter(|&node| nodes.is_sound(now, node)));
            session.progress_at = now;
        }
        let client = format_compact!("{}{id:x}", self.name_prefix);
        session.outbox.push(OpenCall { call: Call { client, seq: 0, at: 0, ack: 0, to, event, args }, waiter, permit });
        session.make_ready(id, &mut self.ready);
    }

    pub(super) fn handle_end(&mut self, id: SessionId) {
        match self.sessions.get_mut(&id) {
            Some(session) if !session.outbox.is_empty() => session.has_ended = true,
            _ => drop(self.sessions.remove(&id)),
        }
    }

    pub(super) fn handle_reply(&mut self, now: Moment, node: NodeIndex, reply: Reply, nodes: &mut Nodes) {
        let id = reply.client.strip_prefix(&self.name_prefix).and_then(|id| SessionId::from_str_radix(id, 16).ok());
        // A duplicate's reply may come after its session has ended.
        let Some((id, session)) = id.and_then(|id| Some((id, self.sessions.get_mut(&id)?))) else { return };
        if let Outcome::Error(error) = &reply.outcome {
            // An error speaks only of one sending of a call, and the one that counts is on the session's connection.
            if session.node != Some(node) {
                return;
            }
            if error.code.is_retryable() {
                if let Some(resend_at) = session.outbox.handle_retryable(now, reply.seq, error.after_ms) {
                    self.resends.push(Reverse((resend_at, id)));
                    // The node is keeping the session's place in its retry schedule, which no other node would shorten.
                    if error.code == ErrorCode::Overloaded {
                        session.progress_at = resend_at;
                    }
                }
                if let Some(via) = reply.via {
                    nodes.handle_via(now, None, &via);
                }
                return;
            }
        }
        let Some(OpenCall { call, waiter, permit }) = session.outbox.handle_outcome(reply.seq) else { return };
        session.progress_at = now;
        if !session.outbox.is_empty() {
            session.make_ready(id, &mut self.ready);
        } else if session.has_ended {
            self.sessions.remove(&id);
        }
        if let Some(via) = reply.via {
            nodes.handle_via(now, Some(call.to), &via);
        }
        drop(permit);
        let _ = waiter.send(reply.outcome);
    }

    pub(super) fn handle_closed(&mut self, node: NodeIndex) {
        for (id, session) in self.sessions.iter_mut().filter(|(_, session)| session.node == Some(node)) {
            session.leave_node();
            session.make_ready(*id, &mut self.ready);
        }
    }

    /// Sends again the calls of sessions that have had no answer of any kind.
    pub(super) fn tick(&mut self, now: Moment, nodes: &mut Nodes) {
        if now < self.next_overdue_check {
            return;
        }
        self.next_overdue_check = now + OVERDUE_CHECK_INTERVAL;
        for (id, session) in &mut self.sessions {
            let awaits_answer = !session.outbox.is_empty() && session.outbox.resend_at().is_none();
            if let Some(node) = session.node.filter(|_| awaits_answer && now - session.progress_at > OVERDUE) {
                nodes.suspect(now, node);
                session.leave_node();
                session.make_ready(*id, &mut self.ready);
            }
        }
    }

    /// Puts calls on the wire, and returns when there may be more.
    pub(super) fn send(&mut self, now: Moment, clock: &Clock, nodes: &mut Nodes) -> Moment {
        self.end_waits(now, nodes);
        let next_resend = self.resends.peek().map_or(Moment::NEVER, |Reverse((at, _))| *at);
        let Some(primary) = nodes.primary() else { return next_resend };
        let unix_ms = clock.unix_ms();
        self.ready.retain(|id| {
            let Some(session) = self.sessions.get_mut(id) else { return false };
            let node = *session.node.get_or_insert_with(|| {
                session.progress_at = now;
                primary
            });
            while nodes.has_room(now, node) {
                let Some(sending) = session.outbox.poll_send(now) else {
                    session.is_ready = false;
                    break;
                };
                let call = &mut sending.call.call;
                if sending.is_first {
                    (call.seq, call.at) = (sending.seq, unix_ms);
                }
                call.ack = sending.ack;
                nodes.send_call(node, call);
            }
            session.is_ready
        });
        if self.ready.is_empty() { next_resend } else { now + CONGESTION_WAIT }
    }

    fn end_waits(&mut self, now: Moment, nodes: &mut Nodes) {
        while let Some(&Reverse((_, id))) = self.resends.peek().filter(|Reverse((at, _))| *at <= now) {
            self.resends.pop();
            let Some(session) = self.sessions.get_mut(&id).filter(|session| !session.outbox.is_empty()) else {
                continue;
            };
            if let Some(node) = session.node.filter(|_| now - session.progress_at > PATIENCE) {
                nodes.suspect(now, node);
                if nodes.primary() != Some(node) {
                    session.leave_node();
                }
            }
            session.make_ready(id, &mut self.ready);
        }
    }
}
