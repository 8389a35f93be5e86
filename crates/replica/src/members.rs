//! Who holds a shard's replicas, and which sets of them decide.

use loom_units::{LogIndex, NodeId};
use serde::{Deserialize, Serialize};

/// Who holds a shard's replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredMembers", into = "StoredMembers")]
pub struct Members {
    /// The index of the entry that set this. It rises with every change, and is 0 if nothing is known.
    pub version: LogIndex,
    /// The replicas that count. There is one more than usual for a moment in each replacement.
    pub voters: Vec<NodeId>,
    /// The replica that is catching up, and will then be a voter.
    pub learner: Option<NodeId>,
    /// The voter that goes once there is no learner.
    pub leaving: Option<NodeId>,
    /// The voter that takes its place. Until it has gone the membership is *joint*: it has two sides, each without one of the
    /// two, and whatever is asked of the voters is asked of each side.
    pub joining: Option<NodeId>,
}

impl Members {
    /// The voters, then the learner.
    pub fn all(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters.iter().copied().chain(self.learner)
    }

    /// Whether this node is a voter or the learner.
    pub fn contains(&self, node: NodeId) -> bool {
        self.all().any(|member| member == node)
    }

    /// Whether the voters that `agree` commit an entry or elect a leader.
    pub fn is_quorum(&self, agree: impl Fn(NodeId) -> bool) -> bool {
        self.count_by_side(agree).iter().all(|&(agreeing, voters)| agreeing > voters / 2)
    }

    /// Whether every quorum has a voter that is not among these, so that their disks can be lost without losing a commit.
    pub fn tolerates(&self, is_lost: impl Fn(NodeId) -> bool) -> bool {
        self.count_by_side(is_lost).iter().all(|&(lost, voters)| lost <= voters.saturating_sub(1) / 2)
    }

    /// How many voters are a quorum, whichever they are. Fewer may be one too, in a joint membership.
    pub fn quorum(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    /// Whether a leader could have proposed it.
    pub(crate) fn is_well_formed(&self) -> bool {
        let replaces_another = |new| self.leaving.is_some_and(|old| old != new && self.voters.contains(&old));
        !self.voters.is_empty() && self.joining.is_none_or(replaces_another)
    }

    /// For each side, how many of its voters pass the test, and how many it has. The sides are the same unless it is joint.
    fn count_by_side(&self, test: impl Fn(NodeId) -> bool) -> [(usize, usize); 2] {
        [self.joining, self.joining.and(self.leaving)].map(|left_out| {
            let side = self.voters.iter().filter(|&&node| Some(node) != left_out);
            side.fold((0, 0), |(passing, voters), &node| (passing + usize::from(test(node)), voters + 1))
        })
    }
}

#[derive(Serialize, Deserialize)]
struct StoredMembers {
    version: LogIndex,
    voters: Vec<NodeId>,
    /// The learner or, if it is among the voters, the one that is joining. Before data format 9 it never is.
    newcomer: Option<NodeId>,
    leaving: Option<NodeId>,
}

impl From<Members> for StoredMembers {
    fn from(Members { version, voters, learner, leaving, joining }: Members) -> Self {
        Self { version, voters, newcomer: learner.or(joining), leaving }
    }
}

impl From<StoredMembers> for Members {
    fn from(StoredMembers { version, voters, newcomer, leaving }: StoredMembers) -> Self {
        let joining = newcomer.filter(|node| voters.contains(node));
        Self { version, voters, learner: newcomer.xor(joining), leaving, joining }
    }
}
