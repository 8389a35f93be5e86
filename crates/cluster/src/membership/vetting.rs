//! Has other nodes [try their links](super::dials) before a shard comes to rest on those.

use std::collections::btree_map::{BTreeMap, Entry};
use std::time::Duration;

use loom_units::{GenerationId, LaneKey, Moment, NodeId};

use super::message::Body;
use super::state::State;

const ASK_EVERY: Duration = Duration::from_millis(250);
/// How long an answer is believed.
const PROOF_LASTS: Duration = Duration::from_secs(3);

/// The links that a lane has asked about, each by its dialler and its target.
#[derive(Debug, Default)]
pub(super) struct Vetting {
    asked: BTreeMap<(NodeId, NodeId), Moment>,
    proofs: BTreeMap<(NodeId, NodeId), (Moment, GenerationId)>,
}

impl State {
    /// Whether the first node of each pair has lately dialled the second. Those that have not said so are asked to.
    pub(super) fn vet(&mut self, now: Moment, links: impl IntoIterator<Item = (NodeId, NodeId)>) -> bool {
        self.vetting.asked.retain(|_, &mut then| now - then < ASK_EVERY);
        let mut are_all_proven = true;
        for link @ (dialler, target) in links {
            let generation = self.directory.node(target).map(|node| node.generation);
            let proof = self.vetting.proofs.get(&link);
            if proof.is_some_and(|&(then, found)| now - then < PROOF_LASTS && Some(found) == generation) {
                continue;
            }
            are_all_proven = false;
            if let Entry::Vacant(asked) = self.vetting.asked.entry(link) {
                asked.insert(now);
                self.send(dialler, LaneKey::FIRST, Body::Dial(target));
            }
        }
        are_all_proven
    }
}

impl Vetting {
    /// The first node says that it has dialled this process of the second.
    pub(super) fn note(&mut self, now: Moment, link: (NodeId, NodeId), generation: GenerationId) {
        self.proofs.retain(|_, &mut (then, _)| now - then < PROOF_LASTS);
        self.proofs.insert(link, (now, generation));
    }
}
