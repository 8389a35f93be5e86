//! The peer addresses that this node can't reach, and why. The log and `status` tell of them.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;

use loom_units::Moment;
use parking_lot::Mutex;
use serde::Serialize;

use crate::os::clock;

/// Nodes that start together, or restart, fail each other's dials for a moment.
const TOLD_AFTER: Duration = Duration::from_secs(3);
const TOLD_AGAIN_AFTER: Duration = Duration::from_secs(300);
/// An address that has not been dialled for this long is no longer needed.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct FailedDials(Mutex<BTreeMap<String, Failing>>);

struct Failing {
    why: String,
    since: Moment,
    latest: Moment,
    told: Option<Moment>,
}

/// An entry of `unreachable` in `status`.
#[derive(Serialize)]
pub(crate) struct UnreachableAddress {
    pub(crate) address: String,
    pub(crate) why: String,
    for_s: u64,
}

impl FailedDials {
    pub(crate) fn note_failure(&self, address: &str, why: &impl Display) {
        self.note(address, why.to_string(), TOLD_AFTER);
    }

    /// The name server's own answer is worth telling at once.
    pub(crate) fn note_unresolved(&self, address: &str, why: &impl Display) {
        self.note(address, why.to_string(), Duration::ZERO);
    }

    fn note(&self, address: &str, why: String, told_after: Duration) {
        let (now, mut all) = (clock::moment(), self.0.lock());
        all.retain(|_, failing| now - failing.latest < FORGOTTEN_AFTER);
        let fresh = || Failing { why: String::new(), since: now, latest: now, told: None };
        let failing = all.entry(address.to_owned()).or_insert_with(fresh);
        (failing.why, failing.latest) = (why, now);
        if failing.told.map_or(now - failing.since >= told_after, |told| now - told >= TOLD_AGAIN_AFTER) {
            failing.told = Some(now);
            tracing::warn!(address, "can't reach a peer address: {}", failing.why);
        }
    }

    pub(crate) fn note_success(&self, address: &str) {
        if self.0.lock().remove(address).is_some_and(|failing| failing.told.is_some()) {
            tracing::info!(address, "a peer address answers again");
        }
    }

    /// The node at this address has dialled this one. If it still can't be dialled, that is soon found again.
    pub(crate) fn forget(&self, address: &str) {
        self.0.lock().remove(address);
    }

    pub(crate) fn list(&self) -> Vec<UnreachableAddress> {
        let (now, all) = (clock::moment(), self.0.lock());
        let lasting =
            all.iter().filter(|(_, failing)| failing.told.is_some() && now - failing.latest < FORGOTTEN_AFTER);
        let describe = |(address, failing): (&String, &Failing)| UnreachableAddress {
            address: address.clone(),
            why: failing.why.clone(),
            for_s: (now - failing.since).as_secs(),
        };
        lasting.map(describe).collect()
    }
}
