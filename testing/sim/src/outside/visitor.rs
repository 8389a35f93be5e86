//! A player who attends one context again and again, and subscribes to its outputs. It changes nodes, leaves, and vanishes.

use std::time::Duration;

use loom_lane::ConnectionId;
use loom_protocol::{Call, ClientMessage, Encoding, NodeMessage, Outcome, Path, Payload, visit};
use loom_units::{Moment, Random};
use serde_json::{Value, json};

use super::Uplink;
use crate::cluster::{AS_VISITOR, Cluster, EPOCH_MS, visitor_name};
use crate::dice::{Dice, ms};
use crate::violation::{Violation, demand};

const RESEND_AFTER: Duration = ms(300);
/// A visit must not lapse unless its client has had no answer from the context for this long. The grace is much longer.
const EXCUSING_SILENCE: Duration = ms(1500);

/// The outputs that one player got of one context.
#[derive(Clone, Debug)]
pub struct Hearing {
    pub(crate) context: Path,
    pub(crate) player: String,
    /// The numbers of those that came, among all before `next`.
    pub(crate) received: Vec<u64>,
    pub(crate) next: u64,
    /// Whether it was told of a gap. It stops there.
    pub(crate) has_lapsed: bool,
}

pub(crate) struct Visitor {
    pub(crate) hearing: Hearing,
    number: u64,
    uplink: Uplink,
    ticket: Option<String>,
    /// The subscription to its visit has ended.
    was_told_of_end: bool,
    /// Its one open call, and when to send that again or the next one.
    call: Option<Call>,
    send_at: Moment,
    calls_made: u64,
    answered_at: Moment,
    /// Since its visit began.
    longest_silence: Duration,
    random: Random,
}

impl Visitor {
    pub(crate) fn new(context: Path, number: u64, random: Random) -> Self {
        Self {
            hearing: Hearing {
                context,
                player: visitor_name(number),
                received: Vec::new(),
                next: 1,
                has_lapsed: false,
            },
            number,
            uplink: Uplink::default(),
            ticket: None,
            was_told_of_end: false,
            call: None,
            send_at: Moment(0),
            calls_made: 0,
            answered_at: Moment(0),
            longest_silence: Duration::ZERO,
            random,
        }
    }

    pub(crate) fn uses(&self, connection: ConnectionId) -> bool {
        self.uplink.connection == Some(connection)
    }

    /// Once it is no longer restless it only listens, so its last visit must lapse.
    pub(crate) fn poll(&mut self, cluster: &mut Cluster, is_restless: bool) {
        let vanishes = self.ticket.is_some() && self.call.is_none() && (!is_restless || self.random.one_in(3000));
        if vanishes || (is_restless && self.random.one_in(500)) {
            self.ticket.take_if(|_| vanishes);
            self.uplink.hang_up(cluster);
        }
        if self.uplink.maintain(cluster, &mut self.random) {
            self.send_at = Moment(0);
            self.keep_visit(cluster);
            if !self.hearing.has_lapsed {
                self.subscribe(cluster, self.hearing.context.clone(), Some(self.hearing.next));
            }
        }
        let Some(connection) = self.uplink.connection.filter(|_| cluster.time() >= self.send_at) else { return };
        if self.call.is_none() && is_restless {
            self.call = Some(self.next_call(cluster.time()));
        }
        self.send_at = cluster.time() + RESEND_AFTER;
        self.call.iter().for_each(|call| cluster.send(connection, ClientMessage::Call(call.clone())));
    }

    fn next_call(&mut self, now: Moment) -> Call {
        let event = match self.ticket {
            None => {
                (self.answered_at, self.longest_silence) = (now, Duration::ZERO);
                visit::ATTEND
            }
            Some(_) if self.was_told_of_end || self.random.one_in(4) => visit::STATE,
            Some(_) if self.random.one_in(40) => visit::LEAVE,
            Some(_) => "cry",
        };
        let args = json!({"visit": self.ticket, "table": self.random.below(3), "was_told": self.was_told_of_end});
        let args = Payload::from_value(Encoding::Json, &args).expect("JSON can be encoded");
        self.calls_made += 1;
        let (seq, at, to) = (self.calls_made, EPOCH_MS + now.0 / 1_000_000, self.hearing.context.clone());
        Call { client: self.hearing.player.as_str().into(), seq, at, ack: seq - 1, to, event: event.into(), args }
    }

    pub(crate) fn handle_message(&mut self, cluster: &mut Cluster, message: NodeMessage) -> Result<(), Violation> {
        tracing::info!(target: "calls", "{} gets {message:?}", self.hearing.player);
        let hearing = &mut self.hearing;
        match message {
            NodeMessage::Reply(reply) => return self.handle_outcome(cluster, reply.seq, reply.outcome),
            NodeMessage::Ended { context, .. } => {
                self.was_told_of_end |= visit::ticket_at(&context) == self.ticket.as_deref()
            }
            // The node can't serve yet, and a client then asks another.
            NodeMessage::Error { context: Some(_), error } if error.code.is_retryable() => self.uplink.hang_up(cluster),
            _ if hearing.has_lapsed => {}
            NodeMessage::Output(output) => {
                demand("receivers", output.n == hearing.next, || format!("{hearing:?} went on with {output:?}"))?;
                hearing.received.push(output.n);
                hearing.next += 1;
            }
            NodeMessage::Withheld { next, .. } => hearing.next = hearing.next.max(next),
            NodeMessage::Gap { .. } => hearing.has_lapsed = true,
            _ => {}
        }
        Ok(())
    }

    fn handle_outcome(&mut self, cluster: &mut Cluster, seq: u64, outcome: Outcome) -> Result<(), Violation> {
        let is_final = !matches!(&outcome, Outcome::Error(error) if error.code.is_retryable());
        let Some(call) = self.call.take_if(|call| call.seq == seq && is_final) else { return Ok(()) };
        let result = match outcome {
            Outcome::Ok(_, result) => result.to_json().expect("a result can be read"),
            Outcome::Rejected(_, why) => return Err(Violation::new("visits", format!("{call:?} got {why:?}"))),
            // It has expired, so it is as if the client had vanished.
            Outcome::Error(_) => {
                self.ticket = None;
                self.uplink.hang_up(cluster);
                return Ok(());
            }
        };
        let now = cluster.time();
        self.longest_silence = self.longest_silence.max(now - std::mem::replace(&mut self.answered_at, now));
        match call.event.as_str() {
            visit::ATTEND => {
                (self.ticket, self.was_told_of_end) = (result["visit"].as_str().map(str::to_owned), false);
                self.keep_visit(cluster);
            }
            visit::LEAVE => self.ticket = None,
            visit::STATE => return self.judge_state(&call, &result["ended"]),
            _ => {}
        }
        Ok(())
    }

    fn judge_state(&mut self, call: &Call, ended: &Value) -> Result<(), Violation> {
        let (args, silence) = (call.args.to_json().expect("they are JSON"), self.longest_silence);
        demand("visits", !ended.is_null() || args["was_told"] == false, || format!("{args} was ended, and goes on"))?;
        self.ticket.take_if(|_| !ended.is_null());
        demand("visits", ended != "lapsed" || silence > EXCUSING_SILENCE, || {
            format!("{args} has lapsed, though its client never went without an answer for over {silence:?}")
        })
    }

    fn keep_visit(&self, cluster: &mut Cluster) {
        if let Some(ticket) = &self.ticket {
            self.subscribe(cluster, self.hearing.context.child(visit::KIND, ticket).expect("a ticket is a name"), None);
        }
    }

    fn subscribe(&self, cluster: &mut Cluster, context: Path, from: Option<u64>) {
        let message =
            ClientMessage::Subscribe { context, from, incarnation: None, cluster: Some(AS_VISITOR + self.number) };
        self.uplink.connection.into_iter().for_each(|connection| cluster.send(connection, message.clone()));
    }
}
