//! Has other nodes [try their links](super::dials) before a shard comes to rest on those.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_units::{GenerationId, Moment, NodeId};

const ASK_EVERY: Duration = Duration::from_millis(250);
/// How long an answer is believed.
const PROOF_LASTS: Duration = Duration::from_secs(3);

/// The links that a lane has asked about, each by its dialler and its target.
#[derive(Debug, Default)]
pub(super) struct Vetting {
    asked: BTreeMap<(NodeId, NodeId), Moment>,
    proofs: BTreeMap<(NodeId, NodeId), (Moment, GenerationId)>,
}

impl Vetting {
    /// Whether the first node has lately dialled this process of the second.
    pub(super) fn is_proven(&self, now: Moment, link: (NodeId, NodeId), generation: Option<GenerationId>) -> bool {
        self.proofs.get(&link).is_some_and(|&(then, found)| now - then < PROOF_LASTS && Some(found) == generation)
    }

    /// Whether it is time to ask about this link. If so, it counts as asked about.
    pub(super) fn ask(&mut self, now: Moment, link: (NodeId, NodeId)) -> bool {
        self.asked.retain(|_, &mut then| now - then < ASK_EVERY);
        let is_due = !self.asked.contains_key(&link);
        self.asked.entry(link).or_insert(now);
        is_due
    }

    /// The first node says that it has dialled this process of the second.
    pub(super) fn note(&mut self, now: Moment, link: (NodeId, NodeId), generation: GenerationId) {
        self.proofs.retain(|_, &mut (then, _)| now - then < PROOF_LASTS);
        self.proofs.insert(link, (now, generation));
    }
}
