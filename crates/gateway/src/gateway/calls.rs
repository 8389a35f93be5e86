//! Open calls, and the order of each client's.
//!
//! A client's open calls on one connection form a [`pipeline`]. A call leaves once the one before it is final; or
//! sooner, naming that one, if both go to the same shard. The shard then keeps the order, or answers *out of order*.
//!
//! A call that has had a retryable error leaves a *gap* in its pipeline until it comes again or an `ack` covers it, and the
//! client's later calls get retryable errors meanwhile.
//!
//! A final refusal may be lost, and a node of another build may then apply the call's retry. So no later call is applied until
//! an `ack` covers the refusal, or the client has sent a call again whose retryable error came behind it.
//!
//! A shard that denies an event may not have heard of the build that applied it elsewhere, so the root shard has the last word.
//!
//! Every call takes the same way, wherever its shard is led: through [`admission`] into the [`table`], and out by [`responses`].
//! No turn goes through all open calls. They lie in rings, by age and by [`destinations`], where [`overdue`] and [`resending`] find theirs.
//!
//! Sending a call again is safe, since its retry record makes it idempotent. [`queries`] have none, and so have rules of their own. A call is *declined* (`"taken":false`)
//! only if each of its sendings was numbered and has been turned away, which includes one that was never sent.

mod admission;
mod destinations;
mod handover;
mod open;
mod overdue;
mod pipeline;
mod queries;
mod request_id;
mod resending;
mod responses;
mod ring;
mod table;

use std::num::NonZeroU32;
use std::rc::Rc;
use std::time::Duration;

use compact_str::CompactString;
use loom_engine::{Builds, Purpose, Request, RequestId};
use loom_protocol::{CallError, ErrorCode, Outcome, Overload, Reply, Timeouts};
use loom_units::{Moment, ShardId};

use self::admission::Arrival;
pub(super) use self::handover::Released;
use self::open::{OpenCall, OpenCalls, Way};
pub(super) use self::queries::Queries;
use self::responses::Responses;
use self::table::{Connection, Table};
use super::client_outbox::{ADMIN, ClientOutbox};
use super::uplink::Uplink;
use super::windows::Windows;
use crate::timing::CallTimes;
use crate::{Answered, ConnectionId, Transport};

/// How often shards' silences and calls' timeouts are looked at, while any call is open.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Between two polls, no more calls than this are dealt with for which no input has come.
const CALLS_PER_TURN: usize = 4096;

/// Each open call is in the pipeline of its client.
pub(super) struct Calls {
    /// The calls that have been read, and not yet admitted.
    arrivals: Vec<Arrival>,
    /// The ways that those have taken. It is empty but while they are admitted.
    ways: Vec<Way>,
    table: Table,
    open: OpenCalls,
    responses: Responses,
    /// How many of this turn's replies are for calls that came on each connection at each moment.
    answered: Vec<(ConnectionId, Moment, u64)>,
    windows: Windows,
    /// The calls that have been redirected so often that they wait for the next look.
    redirected: Vec<RequestId>,
    /// How many calls have had their outcomes from this lane's own engines.
    direct: u64,
    turned_away: u64,
    timeouts: Timeouts,
    next_look: Moment,
    /// What is left of [`CALLS_PER_TURN`].
    calls_left: usize,
    /// The longest that a shard has lately taken to answer.
    slowest_answer: Duration,
    times: CallTimes,
    pub(super) builds: Rc<Builds>,
    pub(super) queries: Queries,
}

/// The shard from which a reply comes, if any, and where its client had better send such calls.
#[derive(Default)]
struct Source {
    shard: Option<ShardId>,
    via: Option<CompactString>,
    lane: Option<u8>,
}

impl Source {
    fn leader_of(uplink: &Uplink<'_>, shard: ShardId) -> Self {
        let via = uplink.via_leader(shard);
        Self { shard: Some(shard), lane: uplink.lane_of(shard, via.is_some()), via }
    }
}

impl Calls {
    pub(super) fn new(seed: u64, max_bytes: usize, slow_call: Duration, timeouts: Timeouts, windows: Windows) -> Self {
        Self {
            arrivals: Vec::new(),
            ways: Vec::new(),
            table: Table::default(),
            open: OpenCalls::new(seed, max_bytes),
            responses: Responses::default(),
            answered: Vec::new(),
            windows,
            redirected: Vec::new(),
            direct: 0,
            turned_away: 0,
            timeouts,
            next_look: Moment::NEVER,
            calls_left: CALLS_PER_TURN,
            slowest_answer: Duration::ZERO,
            times: CallTimes::new(slow_call),
            builds: Rc::default(),
            queries: Queries::default(),
        }
    }

    pub(super) fn len(&self) -> usize {
        self.open.len()
    }

    pub(super) fn connection_bytes(&self, connection: ConnectionId) -> usize {
        self.table.connection(connection).map_or(0, Connection::bytes)
    }

    /// The size of the arguments of the connection's open calls.
    #[inline]
    pub(super) fn open_bytes(&self, connection: ConnectionId) -> usize {
        self.table.connection(connection).map_or(0, |connection| connection.load.bytes)
    }

    pub(super) fn direct(&self) -> u64 {
        self.direct
    }

    pub(super) fn turned_away(&self) -> u64 {
        self.turned_away
    }

    #[inline]
    pub(super) fn windows(&mut self) -> &mut Windows {
        &mut self.windows
    }

    /// Whether the driver should read more of the connection now.
    #[inline]
    pub(super) fn may_read_on(&mut self, now: Moment, connection: ConnectionId) -> bool {
        self.windows.may_read_on(now, connection, &mut self.table)
    }

    #[inline]
    pub(super) fn times(&mut self) -> &mut CallTimes {
        &mut self.times
    }

    /// Answers a call that was never opened.
    fn refuse(
        &mut self,
        uplink: &Uplink<'_>,
        clients: &mut ClientOutbox,
        client: usize,
        request: &Request,
        error: CallError,
    ) {
        let (seq, window) = (request.call.seq, self.window_with_error(error.code, age_on_arrival(request)));
        let (code, pause, connection) = (error.code, pause_of(&error), self.table.connection_of(client).id);
        if error.is_declined {
            self.turned_away += 1;
            self.windows.note_refusal(uplink.now(), connection, &mut self.table);
        }
        let (name, outcome) = (self.table[client].name.clone(), error.into());
        clients.reply(connection, Reply { client: name, seq, outcome, via: None, lane: None, stages: None, window }, 0);
        self.count_replies(connection, uplink.now(), 1);
        if code.is_retryable() {
            return self.open_gap(uplink, clients, client, seq, pause);
        }
        self.table[client].pipeline.close_gap(seq);
        if code == ErrorCode::Forbidden {
            self.note_refusal(clients, client, seq);
        }
    }

    /// A client whose call has long been tried in vain need not send its others again. Its next outcome widens the window.
    fn window_with_error(&self, code: ErrorCode, tried_for: Duration) -> Option<NonZeroU32> {
        (code == ErrorCode::Unavailable && tried_for >= self.timeouts.long_tried()).then_some(NonZeroU32::MIN)
    }

    /// The call `seq` has had a retryable error, so the client's later ones get one too, unless it has also had its outcome.
    /// If it was declined, with this `pause`, so are they as far as that is true.
    fn open_gap(
        &mut self,
        uplink: &Uplink<'_>,
        clients: &mut ClientOutbox,
        client: usize,
        seq: u64,
        pause: Option<Duration>,
    ) {
        if self.table[client].has_had_answer(seq) {
            return;
        }
        let (now, pipeline) = (uplink.now(), &mut self.table[client].pipeline);
        // A call that is refused for an earlier one does not lengthen that one's pause.
        if let Some(pause) = pause.filter(|_| !pipeline.has_gap_before(seq) && pipeline.paused_until() <= Some(now)) {
            pipeline.pause_until(now + pause);
        }
        for slot in pipeline.open_gap(seq) {
            let mut later = self.remove(slot);
            self.table[client].pipeline.note_wait(later.seq(), later.arrived());
            let error = match pause {
                Some(pause) if later.is_untaken() => Overload::EarlierCall(pause).error(self.timeouts),
                _ => behind_gap(),
            };
            later.clock().note_behind(uplink.timing());
            self.reply(uplink, clients, later, error.into(), (&Source::default(), None));
        }
        self.count_gaps(clients, client);
    }

    /// The call `seq` has had a refusal that another build might not give.
    fn note_refusal(&mut self, clients: &mut ClientOutbox, client: usize, seq: u64) {
        if self.table.connection_of(client).id != ADMIN && !self.table[client].has_had_answer(seq) {
            self.table[client].pipeline.note_refusal(seq, &self.open);
            self.count_gaps(clients, client);
        }
    }

    /// Charges the client's gaps to its connection, which is closed if it has too many.
    fn count_gaps(&mut self, clients: &mut ClientOutbox, client: usize) {
        if !self.table.connection_of(client).expects_calls() {
            return self.table[client].pipeline.close();
        }
        self.table.count_gaps(client);
        let connection = self.table.connection_of(client);
        if connection.has_too_many_gaps() {
            clients.close(connection.id);
        }
    }

    /// The connection's open calls run their course, unheard.
    pub(super) fn handle_close(&mut self, connection: ConnectionId) {
        assert!(self.arrivals.is_empty(), "a call would open its connection again");
        self.table.close(connection);
    }

    /// Takes out a call that is about to be answered.
    #[inline(always)]
    fn remove(&mut self, slot: usize) -> OpenCall {
        let call = self.open.remove(slot);
        let Connection { id, load, .. } = self.table.connection_of(call.client());
        load.calls -= 1;
        load.duplicates -= call.duplicates() as usize;
        load.bytes -= call.bytes();
        let connection = *id;
        self.count_replies(connection, call.arrived(), 1 + u64::from(call.duplicates()));
        call
    }

    /// Replies to a call that has been removed, and to each of its duplicates. It may be given another window than its shard's.
    #[inline(always)]
    fn reply(
        &mut self,
        uplink: &Uplink<'_>,
        clients: &mut ClientOutbox,
        call: OpenCall,
        outcome: Outcome,
        (source, window): (&Source, Option<NonZeroU32>),
    ) {
        // A rival's client has no name in the table.
        let client =
            if call.is_rival() { &call.request().call.client } else { &self.table[call.client()].name }.clone();
        let Connection { id, flow, .. } = self.table.connection_of(call.client());
        let home = || call.request().home().as_str();
        let usual =
            flow.as_mut().and_then(|it| self.windows.note_reply(uplink.now(), clients, (*id, it), source.shard, home));
        let (via, lane, window) = (source.via.clone(), source.lane, window.or(usual));
        let (place, reply) =
            (clients.len(), Reply { client, seq: call.seq(), outcome, via, lane, stages: None, window });
        clients.reply(*id, reply, call.duplicates());
        call.end(uplink.timing(), &mut self.times, place);
    }

    #[inline]
    fn count_replies(&mut self, connection: ConnectionId, arrived: Moment, replies: u64) {
        match self.answered.last_mut() {
            Some((last, at, count)) if (*last, *at) == (connection, arrived) => *count += replies,
            _ if connection == ADMIN => {}
            _ => self.answered.push((connection, arrived, replies)),
        }
    }

    /// Tells the driver of the calls that this turn answers.
    pub(super) fn report_answered(&mut self, now: Moment, driver: &mut impl Transport) {
        for &(connection, arrived, replies) in &self.answered {
            let open_bytes = self.open_bytes(connection);
            driver.note_answered(connection, Answered { replies, waited: now - arrived, open_bytes });
        }
        self.answered.clear();
    }

    /// Answers an open call with its result, and lets the next ones of its pipeline go.
    #[inline(always)]
    fn succeed(
        &mut self,
        uplink: &mut Uplink<'_>,
        clients: &mut ClientOutbox,
        slot: usize,
        outcome: Outcome,
        source: &Source,
    ) {
        let call = self.remove(slot);
        let (client, seq, acks_at_once) = (call.client(), call.seq(), call.acks_at_once());
        self.reply(uplink, clients, call, outcome, (source, None));
        let pipeline = &mut self.table[client].pipeline;
        pipeline.remove(seq, slot);
        pipeline.note_outcome(seq);
        // A duplicate may have been refused meanwhile, and an answered call is not sent again.
        pipeline.close_gap(seq);
        self.go_on_after(uplink, clients, (client, seq), acks_at_once);
    }

    /// Answers an open call in any way, and lets the next ones of its pipeline go or fail.
    fn finish(
        &mut self,
        uplink: &mut Uplink<'_>,
        clients: &mut ClientOutbox,
        slot: usize,
        mut outcome: Outcome,
        source: &Source,
    ) {
        let call = &self.open[slot];
        // No access rule has let this caller in, so he is not told where the target is.
        let is_stranger = match (&outcome, &call.request().purpose) {
            (Outcome::Error(_), Purpose::Unadmitted | Purpose::Denied(_) | Purpose::Recall) => true,
            (Outcome::Rejected(_, why), Purpose::Unadmitted | Purpose::Recall) => why.code == "forbidden",
            (Outcome::Error(error), _) => error.code == ErrorCode::Forbidden,
            _ => false,
        };
        let source = if is_stranger { &Source { shard: source.shard, ..Source::default() } } else { source };
        let (client, seq, arrived, acks_at_once) = (call.client(), call.seq(), call.arrived(), call.acks_at_once());
        let (mut code, mut pause) = (None, None);
        if let Outcome::Error(error) = &mut outcome {
            error.is_in_doubt = error.code.is_retryable() && call.is_in_doubt(source.shard.is_some());
            code = Some(error.code);
            // Even behind a call that is in doubt, those that no shard has taken are declined, so that they can be given up.
            pause = (error.code == ErrorCode::Overloaded)
                .then(|| pause_of(error).filter(|_| call.overload.is_none()).unwrap_or_default());
        }
        let window = code.and_then(|it| self.window_with_error(it, call.age_on_arrival() + (uplink.now() - arrived)));
        let is_rival = call.is_rival();
        if code.is_none() && !is_rival {
            return self.succeed(uplink, clients, slot, outcome, source);
        }
        let call = self.remove(slot);
        self.reply(uplink, clients, call, outcome, (source, window));
        let Some(code) = code.filter(|_| !is_rival) else { return self.table[client].pipeline.remove(seq, slot) };
        if depends_on_build(code) {
            self.note_refusal(clients, client, seq);
        }
        self.table[client].pipeline.remove(seq, slot);
        self.table[client].pipeline.close_gap(seq);
        if !code.is_retryable() || self.table[client].has_had_answer(seq) {
            return self.go_on_after(uplink, clients, (client, seq), acks_at_once);
        }
        self.table[client].pipeline.note_wait(seq, arrived);
        self.open_gap(uplink, clients, client, seq, pause);
        // An earlier call may have been waiting for these to come back.
        self.answer_stopped(uplink, clients, client);
    }

    /// The client's call `seq` has ended, and will not come again.
    #[inline(always)]
    fn go_on_after(
        &mut self,
        uplink: &mut Uplink<'_>,
        clients: &mut ClientOutbox,
        (client, seq): (usize, u64),
        acks_at_once: bool,
    ) {
        let is_idle = self.table[client].pipeline.is_idle();
        if !acks_at_once {
            if self.table.connection_of(client).expects_calls() {
                self.table.remember_answers(client, self.table[client].pipeline.answered_up_to());
            }
        } else if is_idle {
            self.table.forget_answers(client, seq - 1);
        }
        if !is_idle {
            self.table[client].pipeline.send_from(seq, &mut self.open, &self.windows, uplink);
            self.answer_stopped(uplink, clients, client);
        }
    }

    /// Answers the client's calls that must not be sent again: a declined one, once no later one is still at a shard, and one
    /// that could overtake a refusal.
    fn answer_stopped(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox, client: usize) {
        if let Some((slot, pause_ends)) = self.table[client].pipeline.declined_call(&self.open) {
            let call = &self.open[slot];
            let reason = Overload::Queue { pause: pause_ends - uplink.now(), is_untaken: call.is_untaken() };
            let source = uplink.shard_for(call.request()).map(|shard| Source::leader_of(uplink, shard));
            let error = match call.overload.as_deref() {
                Some(error) => CallError { is_declined: call.is_untaken(), ..error.clone() },
                None => reason.error(self.timeouts),
            };
            self.finish(uplink, clients, slot, error.into(), &source.unwrap_or_default());
        }
        if let Some(slot) = self.table[client].pipeline.overtaking_call(&self.open) {
            let error = CallError::new(
                ErrorCode::Unavailable,
                "an earlier call of this client was refused: send this one again",
            );
            self.finish(uplink, clients, slot, error.into(), &Source::default());
        }
    }

    /// Sends an unsent call and those behind it, as far as their pipeline allows.
    fn send(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox, slot: usize) {
        let (client, seq) = (self.open[slot].client(), self.open[slot].seq());
        self.table[client].pipeline.send_from(seq, &mut self.open, &self.windows, uplink);
        self.answer_stopped(uplink, clients, client);
    }

    /// Does what is due, and returns when to call again.
    pub(super) fn poll(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox) -> Moment {
        if uplink.now() >= self.next_look {
            self.look(uplink, clients);
        }
        self.calls_left = CALLS_PER_TURN;
        self.windows.poll(uplink.now(), clients, &mut self.table).min(self.next_look)
    }

    /// If the turn has no room for all that is due, the next one looks again.
    fn look(&mut self, uplink: &mut Uplink<'_>, clients: &mut ClientOutbox) {
        for number in self.open.destinations.numbers() {
            self.review_silence(uplink, clients, number);
            self.review_suspicion(uplink, number);
            self.pay_arrears(uplink, clients, number);
        }
        self.time_out(uplink, clients);
        if self.calls_left == 0 {
            return;
        }
        self.follow_redirects(uplink, clients);
        if self.open.sweep(uplink.now()) {
            self.table.shrink();
        }
        (self.next_look, self.slowest_answer) = match self.open.len() {
            0 => (Moment::NEVER, Duration::ZERO),
            _ => (uplink.now() + LOOK_EVERY, self.slowest_answer * 3 / 4),
        };
    }
}

/// For how long a call had been tried when it came. That is only its client's word, and a wrong one costs only that client time.
fn age_on_arrival(request: &Request) -> Duration {
    Duration::from_millis(request.arrived_ms.saturating_sub(request.call.at))
}

/// Whether a node of another build might apply a call that has had this final error.
fn depends_on_build(code: ErrorCode) -> bool {
    matches!(code, ErrorCode::UnknownEvent | ErrorCode::BadRequest | ErrorCode::Forbidden)
}

fn behind_gap() -> CallError {
    CallError::new(ErrorCode::Unavailable, "an earlier call of this client must be sent again first")
}

/// The pause that comes with the error, if it declines its call.
fn pause_of(error: &CallError) -> Option<Duration> {
    error.after_ms.filter(|_| error.is_declined).map(|ms| Duration::from_millis(ms.into()))
}

#[cfg(test)]
mod tests;
