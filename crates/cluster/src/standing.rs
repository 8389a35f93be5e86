//! Whether two nodes are of one cluster, which they decide before they exchange anything else.
//!
//! A cluster that was started from copies of another's disks has the same id, names and keys. Only its shards'
//! [histories](History) tell it from the original.

use std::collections::BTreeMap;

use loom_replica::{Branch, History, Kinship};
use loom_units::{ShardId, Term};
use serde::{Deserialize, Serialize};

use crate::{ClusterId, Directory};

/// How many shards a node tells another of. Any one that has diverged is enough.
const SHARDS_TOLD: usize = 16;
/// Bounds what it tells in bytes, at some 30 for a branch.
const BRANCHES_TOLD: usize = 2000;

/// The cluster that a node belongs to, and what it knows that cluster's shards to have committed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    /// `None` at a node that has yet to join one.
    pub cluster: Option<ClusterId>,
    /// By shard.
    pub shards: BTreeMap<ShardId, ShardStanding>,
}

/// What a node knows of one shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardStanding {
    /// What the shard has committed.
    pub history: History,
    /// The term of its leader, if the node knows of one that is at work.
    pub served_term: Option<Term>,
    /// The branch that this leader is about to commit, or has committed without the node's having heard.
    pub open_branch: Option<Branch>,
}

/// Why two nodes must not work together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClusterMismatch {
    /// They belong to clusters with different ids.
    OtherCluster,
    /// See [`Kinship::Contested`]. This may pass.
    Contested(ShardId),
    /// See [`Kinship::Diverged`].
    Diverged(ShardId),
}

impl Standing {
    /// What gossip says of every shard. A node that `is_isolated` can't know which have leaders.
    pub(crate) fn of(cluster: Option<ClusterId>, directory: &Directory, is_isolated: bool) -> Self {
        let served_term = |shard| {
            let record = directory.shard(shard).filter(|record| !is_isolated && directory.is_up(record.leader))?;
            (directory.healthy_replicas(record).count() * 2 > record.members.len()).then_some(record.term)
        };
        let shards = directory.histories().map(|record| {
            let (history, served_term) = (record.history.clone(), served_term(record.shard));
            (record.shard, ShardStanding { history, served_term, open_branch: None })
        });
        Self { cluster, shards: shards.collect() }
    }

    /// The part that a node tells another: of the shards that it is `wanted` to tell, as many as fit.
    pub fn excerpt<'a>(cluster: Option<ClusterId>, wanted: impl Iterator<Item = (ShardId, &'a ShardStanding)>) -> Self {
        let (mut shards, mut branches) = (BTreeMap::new(), 0);
        for (shard, standing) in wanted {
            if shards.len() == SHARDS_TOLD {
                break;
            } else if branches + standing.history.branch_count() <= BRANCHES_TOLD {
                branches += standing.history.branch_count();
                shards.entry(shard).or_insert_with(|| standing.clone());
            }
        }
        Self { cluster, shards }
    }

    /// Compares another node's excerpt with the `cluster` and the shards of this node's `own`.
    pub fn mismatch_with<'a>(
        &self,
        cluster: Option<ClusterId>,
        own: impl Fn(ShardId) -> Option<&'a ShardStanding>,
    ) -> Option<ClusterMismatch> {
        if cluster.zip(self.cluster).is_some_and(|(ours, theirs)| ours != theirs) {
            return Some(ClusterMismatch::OtherCluster);
        }
        let kinships = self.shards.iter().filter_map(|(&shard, theirs)| Some((own(shard)?.kinship(theirs), shard)));
        match kinships.max()? {
            (Kinship::Shared | Kinship::Ahead, _) => None,
            (Kinship::Contested, shard) => Some(ClusterMismatch::Contested(shard)),
            (Kinship::Diverged, shard) => Some(ClusterMismatch::Diverged(shard)),
        }
    }

    /// The shards of another node's excerpt of which this node's `own` are [revivals](History::is_revival_of).
    pub fn revived_among<'a>(&self, own: impl Fn(ShardId) -> Option<&'a ShardStanding>) -> Vec<ShardId> {
        let is_revived = |shard, theirs| own(shard).is_some_and(|own| own.history.is_revival_of(theirs));
        let revived = self.shards.iter().filter(|&(&shard, theirs)| is_revived(shard, &theirs.history));
        revived.map(|(&shard, _)| shard).collect()
    }

    /// Whether another node's excerpt tells of a recovery election that this node's `own` shards have missed.
    pub fn is_ahead_of<'a>(&self, own: impl Fn(ShardId) -> Option<&'a ShardStanding>) -> bool {
        let is_ahead = |shard, theirs| own(shard).is_some_and(|own| own.history.judge(None, theirs) == Kinship::Ahead);
        self.shards.iter().any(|(&shard, theirs)| is_ahead(shard, &theirs.history))
    }

    /// Whether either of two excerpts tells of a recovery election that the other has missed.
    pub fn is_on_another_timeline(&self, other: &Self) -> bool {
        self.is_ahead_of(|shard| other.shards.get(&shard)) || other.is_ahead_of(|shard| self.shards.get(&shard))
    }
}

impl ShardStanding {
    fn kinship(&self, other: &Self) -> Kinship {
        self.judge(&other.history).max(other.judge(&self.history))
    }

    fn judge(&self, other: &History) -> Kinship {
        let is_parting = self.open_branch.is_some_and(|branch| self.history.would_part_from(branch, other));
        self.history.judge(self.served_term, other).max(if is_parting { Kinship::Contested } else { Kinship::Shared })
    }
}
