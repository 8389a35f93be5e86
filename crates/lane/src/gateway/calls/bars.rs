//! Keeps a client's order when one of its calls has had a retryable error.
//!
//! That call *bars* its line until it comes again or an `ack` covers it, and the client's later calls get retryable errors
//! meanwhile. The bar is set when the call is refused, even if the client is [told later](crate::gateway::refusals).

use std::time::Duration;

use compact_str::CompactString;
use loom_protocol::{CallError, ErrorCode, NodeMessage, Reply};
use loom_units::{HashMap, Moment};

use super::{Calls, ERRANDS, Line, LineKey, MAX_IN_LINE, MAX_OPEN, answer};
use crate::ConnectionId;
use crate::gateway::Desk;

/// A bar can't be forgotten while its connection lasts, so one with more barred lines than this is closed.
const MAX_BARRED_LINES: usize = MAX_OPEN;
/// Long enough that calls which were merely sent twice are seldom taken for skipping.
const LONGEST_SKIPPING: Duration = Duration::from_secs(5);
/// What a barred client takes at most, with its entries in two tables that have just grown; and each of its barred calls.
const CLIENT_BYTES: usize = 768;
const CALL_BYTES: usize = 24;

/// Those of a connection's clients whose lines are barred, each with its number of barred calls.
#[derive(Default)]
pub(super) struct BarredClients {
    clients: HashMap<CompactString, usize>,
    calls: usize,
}

impl BarredClients {
    fn note(&mut self, client: &str, calls: usize) {
        let before = if calls == 0 { self.clients.remove(client) } else { self.clients.insert(client.into(), calls) };
        self.calls = self.calls + calls - before.unwrap_or(0);
    }

    /// About how much memory they take.
    pub(super) fn bytes(&self) -> usize {
        self.clients.len() * CLIENT_BYTES + self.calls * CALL_BYTES
    }
}

impl Calls {
    /// Answers a call that was never opened.
    pub(crate) fn refuse(&mut self, desk: &mut Desk<'_>, key: LineKey, seq: u64, error: CallError) {
        let retryable = error.code.is_retryable();
        let reply = Reply { client: key.1.clone(), seq, outcome: error.into(), via: None, stages: None };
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

    /// The call `seq` has had a retryable error, so the line's later ones get one too, unless it has also had its outcome.
    pub(super) fn bar(&mut self, desk: &mut Desk<'_>, key: LineKey, seq: u64) {
        let line = self.lines.entry(key.clone()).or_default();
        if self.answered.covers(&key, seq) {
            if line.calls.is_empty() && line.barred.is_empty() {
                self.lines.remove(&key);
            }
            return;
        }
        line.barred.insert(seq);
        let later = line.calls.partition_point(|&(other, _)| other <= seq);
        for (seq, place) in line.calls.drain(later..) {
            line.barred.insert(seq);
            let mut open = self.open.remove(place);
            open.clock.note_behind(desk.timing);
            self.bytes -= open.request().call.args.bytes.len();
            answer(desk, &mut self.repeated_replies, open, out_of_turn().into(), None);
        }
        // The client sends all its unanswered calls again, lowest first, so the lowest are the ones that matter.
        while line.barred.len() > MAX_IN_LINE {
            line.barred.pop_last();
        }
        match self.connections.get_mut(&key.0).filter(|_| key.0 != ERRANDS) {
            Some(barred_clients) => {
                barred_clients.note(&key.1, line.barred.len());
                self.unruly.extend((barred_clients.clients.len() > MAX_BARRED_LINES).then_some(key.0));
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

    /// The connection's open calls run their course, unheard.
    pub(crate) fn handle_close(&mut self, connection: ConnectionId) {
        self.answered.forget(connection);
        for client in self.connections.remove(&connection).unwrap_or_default().clients.into_keys() {
            self.forget_bars(&(connection, client));
        }
    }
}

impl Line {
    /// Replies come in any order, so the latest outcome may be ahead of a call that still awaits its own.
    pub(super) fn answered_up_to(&self) -> u64 {
        let awaited = self.calls.first().map(|&(seq, _)| seq).into_iter().chain(self.barred.first().copied());
        awaited.map(|seq| seq.saturating_sub(1)).fold(self.latest_outcome, u64::min)
    }

    /// Notes that a barred call has come again before the first. A client that keeps doing so has the first one's outcome
    /// from another connection, and will never send it. The gateway can't be sure enough of that to lift the bar, but it is
    /// always safe to close the connection.
    pub(super) fn has_skipped_too_long(&mut self, now: Moment) -> bool {
        let since = *self.skipping_since.get_or_insert(now);
        now - since.max(self.appointment.time) > LONGEST_SKIPPING
    }

    /// Returns whether the call was barred.
    pub(super) fn unbar(&mut self, seq: u64, client: &str, barred_clients: &mut BarredClients) -> bool {
        let was_barred = self.barred.remove(&seq);
        barred_clients.note(client, self.barred.len());
        was_barred
    }
}

pub(super) fn out_of_turn() -> CallError {
    CallError::new(ErrorCode::Unavailable, "an earlier call of this client must be sent again first")
}
