//! Deliberate bugs, which show that the simulator's checks can fail. Only with the `planted` feature.

use std::cell::Cell;

use loom_protocol::Outcome;

use crate::events::Job;
use crate::{Engine, Response};

/// A deliberate bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// An event is answered as soon as it has run.
    EarlyReply,
    /// A leader finds only the retry records that it made itself.
    LostRetryRecord,
    /// A `trade` commits without its effects on other shards.
    HalfTrade,
    /// A read is answered without a commit, which is what proves that the leader still leads.
    StaleRead,
    /// Timers fire 500 ms before their time.
    EarlyTimers,
    /// The outputs of events across shards are numbered in the order in which their decisions arrive.
    EarlyOutput,
    /// A snapshot can still be read after a subtree has moved into it.
    SnapshotOutlivesArrival,
}

thread_local! {
    static PLANTED: Cell<Option<Bug>> = const { Cell::new(None) };
}

/// Gives every engine on this thread the bug, or none.
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}

pub(crate) fn is_planted(bug: Bug) -> bool {
    PLANTED.get() == Some(bug)
}

pub(crate) fn timers_early_by_ms() -> u64 {
    if is_planted(Bug::EarlyTimers) { 500 } else { 0 }
}

impl Engine {
    /// Sends the outcome at once, if a planted bug says so. The proper reply follows it.
    pub(crate) fn respond_too_soon(&mut self, job: &Job, outcome: &Outcome) {
        let is_local_read = self.runner.trace.read_only && self.runner.trace.used.len() == 0;
        if is_planted(Bug::EarlyReply) || (is_planted(Bug::StaleRead) && is_local_read) {
            self.respond_now(job, Response::Done(outcome.clone()));
        }
    }

    /// Whether a planted bug hides the record of this outcome.
    pub(crate) fn has_lost(&self, outcome: &Outcome) -> bool {
        let (Outcome::Ok(stamp, _) | Outcome::Rejected(stamp, _)) = outcome else { return false };
        is_planted(Bug::LostRetryRecord) && stamp.shard == self.settings.shard.0 && stamp.clock <= self.opening_clock
    }
}
