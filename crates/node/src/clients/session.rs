//! What a WebSocket's caller may do: its token, its limits, and the calls that it has open.

use std::time::Duration;

use loom_keys::Grant;
use loom_lane::{ConnectionId, Lane, Start};
use loom_protocol::{Call, CallError, ClientMessage, ErrorCode, NodeMessage, Path, Refusal, Reply, Role};
use loom_units::{Moment, Now};

use super::in_flight::InFlight;
use super::{Seat, cost};
use crate::node::Node;

/// How long a socket may stay open without a valid token.
const TOKEN_PATIENCE: Duration = Duration::from_secs(10);
/// For the server and operator roles, whose connections carry many clients. Players' limits are settings.
const MAX_TRUSTED_CALLS: usize = 1 << 18;
const MAX_TRUSTED_SUBSCRIPTIONS: usize = 1 << 17;
/// Messages may be well over the limit for a call, so that a call that is too large can be told so by its id.
const MAX_TRUSTED_MESSAGE_BYTES: usize = 32 << 20;
const MAX_PLAYER_MESSAGE_BYTES: usize = 4 << 20;
const MAX_ANONYMOUS_MESSAGE_BYTES: usize = 64 << 10;

/// What a session needs to act on a message.
pub(crate) struct Desk<'a> {
    pub(crate) node: &'a Node,
    pub(crate) lane: &'a mut Lane,
    pub(crate) now: Now,
    /// For tokens, in Unix ms.
    pub(crate) cluster_time: u64,
}

pub(super) struct Session {
    pub(super) id: ConnectionId,
    /// The last valid token's. It may have expired since.
    grant: Option<Grant>,
    /// The address's seat until there is a token, and then the caller's.
    pub(super) seat: Seat,
    /// What is left of [`cost::FIRST_MESSAGES`].
    prepaid: u64,
    /// When a token was last known to be valid, or the socket opened.
    trusted_at: Moment,
    calls: InFlight,
}

/// What the connection must do about a message, beyond what the lane will say.
pub(super) enum Reaction {
    Nothing,
    Answer(NodeMessage),
    /// Send this error and close.
    Evict(CallError),
}

impl Session {
    pub(super) fn new(id: ConnectionId, grant: Option<Grant>, seat: Seat, now: Moment) -> Self {
        let prepaid = if grant.is_none() { cost::FIRST_MESSAGES } else { 0 };
        Self { id, grant, seat, prepaid, trusted_at: now, calls: InFlight::default() }
    }

    #[inline]
    pub(super) fn charge(&mut self, now: Moment, cost: u64) {
        let covered = cost.min(self.prepaid);
        self.prepaid -= covered;
        self.seat.account().charge(now, cost - covered);
    }

    /// Whether nothing more may be read for now.
    #[inline]
    pub(super) fn is_over_rate(&self, now: Moment) -> bool {
        self.prepaid == 0 && !self.seat.account().debt(now).is_zero()
    }

    /// The size of the arguments of its open calls.
    pub(super) fn open_call_bytes(&self) -> usize {
        self.calls.bytes()
    }

    pub(super) fn message_limit(&self) -> usize {
        match self.grant.as_ref().map(|grant| grant.caller.role) {
            None => MAX_ANONYMOUS_MESSAGE_BYTES,
            Some(Role::Player) => MAX_PLAYER_MESSAGE_BYTES,
            Some(Role::Server | Role::Operator) => MAX_TRUSTED_MESSAGE_BYTES,
        }
    }

    pub(super) fn has_open_calls(&self) -> bool {
        !self.calls.is_empty()
    }

    pub(super) fn receive(&mut self, desk: &mut Desk, message: Result<ClientMessage, Refusal>) -> Reaction {
        match message {
            Ok(ClientMessage::Call(call)) => self.call(desk, call),
            Ok(ClientMessage::Subscribe { context, from, incarnation }) => {
                self.subscribe(desk, context, Start { from, incarnation })
            }
            Ok(ClientMessage::Unsubscribe(context)) => {
                desk.lane.handle_unsubscribe(self.id, &context);
                Reaction::Nothing
            }
            Ok(ClientMessage::Auth(token)) => {
                self.authenticate(desk, &token).err().map_or(Reaction::Nothing, Reaction::Evict)
            }
            Ok(ClientMessage::Ping) => Reaction::Answer(NodeMessage::Hello {
                node: desk.node.config.settings.identity.name.clone(),
                time: desk.cluster_time,
            }),
            Err(refusal) => Reaction::Answer(refusal.into_message()),
        }
    }

    fn call(&mut self, desk: &mut Desk, call: Call) -> Reaction {
        let caller = match valid(&self.grant, desk) {
            Ok(grant) => &grant.caller,
            Err(error) => {
                return Reaction::Answer(Refusal { event: Some((call.client, call.seq)), error }.into_message());
            }
        };
        let limit = if caller.role == Role::Player { desk.node.config.limits.player_calls } else { MAX_TRUSTED_CALLS };
        if self.calls.add(&call, desk.now.moment, limit) {
            desk.lane.handle_call(desk.now, self.id, caller, call);
        } else {
            let why = format!("this connection may have {limit} calls in flight, and as many repeats of them");
            let error = CallError::new(ErrorCode::Overloaded, why);
            desk.lane.handle_refused_call(self.id, caller, &call.client, call.seq, error);
        }
        Reaction::Nothing
    }

    fn subscribe(&mut self, desk: &mut Desk, context: Path, start: Start) -> Reaction {
        let refuse = |context, error| Reaction::Answer(NodeMessage::Error { context: Some(context), error });
        let caller = match valid(&self.grant, desk) {
            Ok(grant) => &grant.caller,
            Err(error) => {
                desk.lane.handle_unsubscribe(self.id, &context);
                return refuse(context, error);
            }
        };
        let players_limit = desk.node.config.limits.player_subscriptions;
        let limit = if caller.role == Role::Player { players_limit } else { MAX_TRUSTED_SUBSCRIPTIONS };
        // Only the lane keeps the subscriptions. A second list would lag by the messages that it has yet to send.
        if desk.lane.other_subscriptions(self.id, &context) >= limit {
            let why = format!("this connection may have {limit} subscriptions");
            return refuse(context, CallError::new(ErrorCode::Forbidden, why));
        }
        desk.lane.handle_subscribe(desk.now, self.id, caller, context, start);
        Reaction::Nothing
    }

    fn authenticate(&mut self, desk: &Desk, token: &str) -> Result<(), CallError> {
        let Some(keys) = &desk.node.config.keys else { return Ok(()) };
        let grant = keys.tokens.check(token, desk.cluster_time).map_err(|why| unauthorized(why.to_string()))?;
        match &self.grant {
            None => {
                let by_address = std::mem::replace(&mut self.seat, desk.node.census.seat_caller(&grant.caller)?);
                by_address.account().refund(cost::HANDSHAKE);
                self.prepaid = 0;
                self.charge(desk.now.moment, cost::HANDSHAKE);
            }
            // Otherwise the new caller would get the replies and outputs that the old one asked for.
            Some(earlier) if earlier.caller != grant.caller => {
                return Err(unauthorized("a connection keeps its subject and role: open another for this token"));
            }
            Some(_) => {}
        }
        self.grant = Some(grant);
        Ok(())
    }

    /// Notes a reply, and returns when its call arrived.
    pub(super) fn answered(&mut self, reply: &Reply) -> Option<Moment> {
        self.calls.answer(reply)
    }

    /// Called about once a second. A token that has expired takes its subscriptions with it, and then the socket.
    pub(super) fn review(&mut self, desk: &mut Desk) -> Reaction {
        self.calls.review(desk.now.moment);
        let Err(error) = valid(&self.grant, desk) else {
            self.trusted_at = desk.now.moment;
            return Reaction::Nothing;
        };
        desk.lane.revoke_subscriptions(self.id, &error);
        if desk.now.moment - self.trusted_at > TOKEN_PATIENCE { Reaction::Evict(error) } else { Reaction::Nothing }
    }
}

fn valid<'a>(grant: &'a Option<Grant>, desk: &Desk) -> Result<&'a Grant, CallError> {
    match grant {
        Some(grant) if desk.cluster_time < grant.expires_ms => Ok(grant),
        Some(_) => Err(unauthorized("the token has expired: send `auth` with a new one")),
        None => Err(unauthorized("send `auth` with a token first")),
    }
}

fn unauthorized(why: impl Into<String>) -> CallError {
    CallError::new(ErrorCode::Unauthorized, why)
}
