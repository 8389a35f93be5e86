//! Charges players for the replies that they have not waited for. A result costs the nodes as much whether or not it is sent.

use std::time::Duration;

use compact_str::CompactString;
use foldhash::HashMap;
use loom_lane::ConnectionId;
use loom_protocol::{Caller, Outcome, Reply, Role, Timeouts};
use loom_units::Moment;

use crate::limits::ConnectionLimits;

/// The lane answers every call well within this time.
const KEPT_FOR: Duration = Timeouts::STANDARD.answer().saturating_mul(2);

/// The players that are owed replies and may be gone, each with the time when it is forgotten.
#[derive(Default)]
pub(super) struct Unheard(HashMap<ConnectionId, (CompactString, Moment)>);

impl Unheard {
    pub(super) fn expect(&mut self, now: Moment, id: ConnectionId, caller: &Caller) {
        if caller.role == Role::Player {
            self.0.insert(id, (caller.subject.clone(), now + KEPT_FOR));
        }
    }

    pub(super) fn charge(&self, now: Moment, id: ConnectionId, bytes: u64, limits: &ConnectionLimits) {
        if let Some((subject, _)) = self.0.get(&id) {
            limits.account_of_player(subject).charge(now, bytes);
        }
    }

    pub(super) fn forget(&mut self, id: ConnectionId) {
        self.0.remove(&id);
    }

    pub(super) fn forget_old(&mut self, now: Moment) {
        self.0.retain(|_, (_, until)| now < *until);
    }
}

/// What a reply counts for that has not been encoded.
pub(super) fn bytes_of(reply: &Reply) -> u64 {
    if let Outcome::Ok(_, result) = &reply.outcome { result.bytes.len() as u64 } else { 0 }
}
