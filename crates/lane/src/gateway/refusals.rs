//! Holds back the refusals of calls that found a door shut, until their clients are to send them again.
//!
//! Nothing obliges a client to heed `after_ms`, and those that retry at once would take the time that their calls are
//! waiting for. But none retries before it has heard.

use std::collections::BTreeMap;
use std::time::Duration;

use compact_str::CompactString;
use loom_protocol::{CallError, Reply};
use loom_units::Moment;

use super::client_outbox::ClientOutbox;
use crate::ConnectionId;

/// Well within the 5 s in which every call is answered. The rest of a longer pause is left to `after_ms`.
const LONGEST_SILENCE: Duration = Duration::from_secs(3);
/// Further refusals leave at once.
const MAX_HELD: usize = 1 << 20;
/// Refusals that are due within this many nanoseconds are kept together.
const GRAIN: u64 = 5_000_000;

/// When a client is to come back, and when it will be told so. All its refusals leave together, since the first has it
/// send everything again.
#[derive(Clone, Copy, Default)]
pub(super) struct Appointment {
    pub(super) time: Moment,
    told_at: Moment,
}

#[derive(Default)]
pub(super) struct Refusals {
    held: BTreeMap<Moment, Vec<Refusal>>,
    count: usize,
    pub(super) total: u64,
}

struct Refusal {
    connection: ConnectionId,
    client: CompactString,
    seq: u64,
    come_back_at: Moment,
}

impl Refusals {
    pub(super) fn hold(
        &mut self,
        now: Moment,
        clients: &mut ClientOutbox,
        (connection, client): (ConnectionId, CompactString),
        seq: u64,
        appointment: &mut Appointment,
    ) {
        self.total += 1;
        let refusal = Refusal { connection, client, seq, come_back_at: appointment.time };
        if self.count >= MAX_HELD {
            return refusal.send(now, clients);
        }
        if appointment.told_at <= now {
            appointment.told_at = Moment(appointment.time.min(now + LONGEST_SILENCE).0.next_multiple_of(GRAIN));
        }
        self.held.entry(appointment.told_at).or_default().push(refusal);
        self.count += 1;
    }

    /// Sends those that are due, and returns when the next are.
    pub(super) fn poll(&mut self, now: Moment, clients: &mut ClientOutbox) -> Moment {
        while let Some(first) = self.held.first_entry() {
            if now < *first.key() {
                return *first.key();
            }
            self.count -= first.get().len();
            first.remove().into_iter().for_each(|refusal| refusal.send(now, clients));
        }
        Moment::NEVER
    }
}

impl Refusal {
    fn send(self, now: Moment, clients: &mut ClientOutbox) {
        let error = CallError::declined("too many calls are waiting", self.come_back_at - now);
        let reply =
            Reply { client: self.client, seq: self.seq, outcome: error.into(), via: None, stages: None, window: None };
        clients.reply(self.connection, reply, 0);
    }
}
