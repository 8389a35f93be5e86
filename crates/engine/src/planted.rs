//! What the deliberate bugs do in an engine.

pub use loom_layout::planted::{Bug, is_planted, plant};
use loom_protocol::Outcome;

use crate::core::Core;
use crate::message::IntentRef;

pub(crate) fn timers_early_by_ms() -> u64 {
    if is_planted(Bug::EarlyTimers) { 500 } else { 0 }
}

/// Whether an outcome is sent at once. The proper reply follows it.
pub(crate) fn answers_early(is_local_read: bool, is_query: bool) -> bool {
    is_planted(Bug::EarlyReply)
        || (is_planted(Bug::StaleRead) && is_local_read)
        || (is_planted(Bug::HastyQuery) && is_query)
}

/// Whether the record of this outcome is hidden.
pub(crate) fn hides_record(core: &Core, outcome: &Outcome) -> bool {
    let (Outcome::Ok(stamp, _) | Outcome::Rejected(stamp, _)) = outcome else { return false };
    is_planted(Bug::LostRetryRecord) && stamp.shard == core.shard.0 && stamp.clock <= core.opening_clock
}

pub(crate) fn intents_to_commit(method: &str, mut intents: Vec<IntentRef>) -> Vec<IntentRef> {
    if is_planted(Bug::HalfTrade) && method == "trade" {
        for intent in &mut intents {
            intent.applies = false;
        }
    }
    intents
}
