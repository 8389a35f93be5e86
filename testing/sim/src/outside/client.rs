//! A client that pipelines, retries, changes nodes and repeats answered calls, and checks what only it can see.

use std::time::Duration;

use loom_client::Outbox;
use loom_lane::ConnectionId;
use loom_protocol::{Call, CallError, ClientMessage, ErrorCode, Outcome, Reply};
use loom_units::{Moment, Random};

use super::{Exchange, Request, Uplink};
use crate::cluster::{Cluster, EPOCH_MS};
use crate::dice::{Dice, ms};
use crate::violation::{Violation, demand};

/// "A running node answers every call within 5 s", and the way there and back.
const ANSWER_LIMIT: Duration = ms(5010);
/// A node that keeps saying "try again" is given up for another.
const REFUSALS_BEFORE_LEAVING: u32 = 3;

pub(crate) struct Client {
    number: usize,
    uplink: Uplink,
    /// For sending answered calls again, at another node.
    spare: Uplink,
    /// Each open call's place among the exchanges, and when it was last sent if that is unanswered.
    outbox: Outbox<(usize, Option<Moment>)>,
    /// All its exchanges, by `seq` from 1.
    places: Vec<usize>,
    sends_acks: bool,
    /// Whether it gives up the events that are declined, as far as it may.
    gives_up: bool,
    /// How far ahead it dates its calls.
    pub(crate) skew_ms: i64,
    /// It has met the bound on its retry records, and so acknowledges until it has nothing open.
    is_at_bound: bool,
    times_at_bound: u64,
    highest_ack_sent: u64,
    refusals: u32,
    random: Random,
}

impl Client {
    pub(crate) fn new(number: usize, pinned: Option<usize>, mut random: Random) -> Self {
        Self {
            number,
            uplink: Uplink { pinned, ..Uplink::default() },
            spare: Uplink::default(),
            outbox: Outbox::default(),
            places: Vec::new(),
            sends_acks: pinned.is_none() && !random.one_in(3),
            gives_up: false,
            skew_ms: 0,
            is_at_bound: false,
            times_at_bound: 0,
            highest_ack_sent: 0,
            refusals: 0,
            random,
        }
    }

    /// Only an `ack` tells that an event was given up, so it sends those too.
    pub(crate) fn give_up_when_declined(&mut self) {
        self.gives_up = true;
        self.sends_acks = true;
    }

    pub(crate) fn open_calls(&self) -> usize {
        self.outbox.len()
    }

    pub(crate) fn times_at_bound(&self) -> u64 {
        self.times_at_bound
    }

    pub(crate) fn uses(&self, connection: ConnectionId) -> bool {
        [&self.uplink, &self.spare].iter().any(|uplink| uplink.connection == Some(connection))
    }

    pub(crate) fn submit(&mut self, request: Request, is_query: bool, exchanges: &mut Vec<Exchange>) {
        self.outbox.push((exchanges.len(), None), Moment::NEVER);
        self.places.push(exchanges.len());
        let seq = self.places.len() as u64;
        exchanges.push(Exchange {
            client: self.number,
            seq,
            request,
            is_query,
            copies: 0,
            at: 0,
            sent: Moment::NEVER,
            ending: None,
            later_answers: Vec::new(),
            has_late_timers: false,
        });
    }

    /// Leaves its node for another, with whatever is in flight.
    pub(crate) fn wander(&mut self, cluster: &mut Cluster) {
        self.refusals = 0;
        self.uplink.pinned = None;
        self.uplink.hang_up(cluster);
    }

    /// Sends an answered call once more, at any node: a recent one, or any.
    pub(crate) fn repeat(&mut self, cluster: &mut Cluster, exchanges: &[Exchange]) {
        let reach = if self.random.one_in(2) { 4 } else { usize::MAX };
        let answered = self
            .places
            .iter()
            .rev()
            .map(|&place| &exchanges[place])
            .filter(|exchange| exchange.ending.is_some() && !exchange.is_given_up());
        let Some(exchange) = self.random.any(answered.take(reach)) else { return };
        self.spare.hang_up(cluster);
        self.spare.maintain(cluster, &mut self.random);
        if let Some(connection) = self.spare.connection {
            cluster.send(connection, call(exchange, 0));
        }
    }

    /// Sends what is due.
    pub(crate) fn poll(&mut self, cluster: &mut Cluster, exchanges: &mut [Exchange]) -> Result<(), Violation> {
        if self.outbox.is_empty() {
            self.is_at_bound = false;
            return Ok(());
        }
        if self.uplink.maintain(cluster, &mut self.random) {
            self.outbox.handle_new_connection();
        }
        let (Some(connection), now) = (self.uplink.connection, cluster.time()) else { return Ok(()) };
        while let Some(sending) = self.outbox.poll_send(now) {
            let exchange = &mut exchanges[sending.call.0];
            if sending.is_first {
                exchange.sent = now;
                exchange.at = (EPOCH_MS + now.0 / 1_000_000).saturating_add_signed(self.skew_ms);
            }
            sending.call.1 = Some(now);
            exchange.copies += 1;
            tracing::info!(target: "calls", "on {connection:?} goes {exchange}");
            let ack = if self.sends_acks || self.is_at_bound { sending.ack } else { 0 };
            self.highest_ack_sent = self.highest_ack_sent.max(ack);
            cluster.send(connection, call(exchange, ack));
        }
        let Some(running_since) = cluster.responsive_since(connection).filter(|_| self.outbox.resend_at().is_none())
        else {
            return Ok(());
        };
        let ignored = self
            .outbox
            .iter()
            .take(self.outbox.in_flight())
            .find(|(_, sent)| sent.is_some_and(|sent| now - sent.max(running_since) > ANSWER_LIMIT));
        demand("answers", ignored.is_none(), || {
            format!("c{} got no answer within 5 s to {ignored:?} on {connection:?}", self.number)
        })
    }

    /// Returns the exchange's place if this reply ends it. A call first sent before `may_expire_before` may expire.
    pub(crate) fn handle_reply(
        &mut self,
        cluster: &mut Cluster,
        connection: ConnectionId,
        Reply { seq, outcome, window, .. }: Reply,
        exchanges: &mut [Exchange],
        may_expire_before: Moment,
    ) -> Result<Option<usize>, Violation> {
        let (now, place) = (cluster.time(), self.places[seq as usize - 1]);
        let exchange = &mut exchanges[place];
        tracing::info!(target: "calls", "c{} gets for {seq} on {connection:?}: {}", self.number, describe(&outcome));
        let is_current = self.uplink.connection == Some(connection);
        if let Some(window) = window.filter(|_| is_current) {
            self.outbox.handle_window(window);
        }
        let error = if let Outcome::Error(error) = &outcome { Some(error) } else { None };
        let is_for_bound =
            error.is_some_and(|error| error.code == ErrorCode::Overloaded && error.message.contains("`ack`"));
        if let Some(error) = error.filter(|error| error.code.is_retryable()) {
            if is_for_bound {
                self.is_at_bound = true;
                self.times_at_bound += 1;
            }
            let is_news = is_current && self.outbox.handle_retryable(now, seq, error).is_some();
            if self.gives_up {
                self.outbox.give_up_declined(|(place, _)| {
                    exchanges[place].ending = Some((now, CallError::declined("given up", Duration::ZERO).into()));
                });
            }
            self.refusals += u32::from(is_news);
            if self.refusals >= REFUSALS_BEFORE_LEAVING {
                self.wander(cluster);
            }
            return Ok(None);
        }
        let may_expire = exchange.sent < may_expire_before || self.skew_ms < 0 || seq <= self.highest_ack_sent;
        let is_fair = error.is_none_or(|error| match error.code {
            ErrorCode::BadRequest | ErrorCode::UnknownEvent => exchange.request.is_malformed,
            code => code == ErrorCode::Expired && may_expire,
        });
        demand("refusals", is_fair, || format!("{exchange}\n  was refused: {error:?}"))?;
        let Some((_, original)) = &exchange.ending else {
            self.refusals = 0;
            self.outbox.handle_outcome(seq);
            exchange.ending = Some((now, outcome));
            return Ok(Some(place));
        };
        demand("declines", error.is_some() || !exchange.is_given_up(), || {
            format!("{exchange}\n  and then got {}", describe(&outcome))
        })?;
        if exchange.is_query {
            exchange.later_answers.push((now, outcome));
            return Ok(None);
        }
        let is_same = error.is_some() || matches!(original, Outcome::Error(_)) || *original == outcome;
        demand("retries", is_same, || format!("{exchange}\n  and then got {}", describe(&outcome))).map(|()| None)
    }
}

fn call(exchange: &Exchange, ack: u64) -> ClientMessage {
    let Exchange { client, seq, at, .. } = *exchange;
    let Request { to, event, args, .. } = exchange.request.clone();
    ClientMessage::Call(Call { client: format!("c{client}").into(), seq, at, ack, to, event: event.into(), args })
}

fn describe(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Ok(stamp, result) => format!("{} at {stamp}", result.to_json().unwrap_or_default()),
        Outcome::Rejected(stamp, rejection) => format!("{} ({}) at {stamp}", rejection.code, rejection.message),
        Outcome::Error(error) => error.to_string(),
    }
}

impl std::fmt::Display for Exchange {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { client, seq, request: Request { to, event, args, .. }, sent, .. } = self;
        let args = args.to_json().unwrap_or_default();
        write!(f, "c{client} seq {seq}: {event} {args} at {to}, sent at {:.6?}", *sent - Moment(0))?;
        match &self.ending {
            Some((ended, outcome)) => write!(f, ", answered at {:.6?}: {}", *ended - Moment(0), describe(outcome)),
            None => write!(f, ", not answered"),
        }
    }
}
