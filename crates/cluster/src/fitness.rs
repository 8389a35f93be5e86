//! Whether a node may be trusted with data, and which nodes can't work together.
//!
//! Whoever runs a cluster destroys the machines that fail their health checks, and an election needs links that no leader
//! uses. So a node gets replicas only on its own word that it is fit, and only beside nodes that it can reach.

use loom_units::{GenerationId, NodeId, ShardId};
use serde::{Deserialize, Serialize};

/// What a running node has found out about itself. None of it is saved.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fitness {
    /// Why it is to get no replica.
    pub unfit: Option<Unfitness>,
    /// Whether it keeps players out for want of its cluster's id.
    pub lacks_id: bool,
    /// The processes that run, and that it has tried in vain to dial.
    pub unreached: Vec<(NodeId, GenerationId)>,
    /// The shards of which it has a replica in any state, once all its lanes know that it drains. It then takes no other.
    pub replicas_left: Option<Vec<ShardId>>,
}

/// Why a node is to get no replica, gravest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Unfitness {
    /// Its disk takes no writes.
    DiskFails,
    /// Files of its data directory have vanished.
    FilesVanished,
    /// One of its lanes has stopped taking turns.
    Stuck,
    /// It has yet to show that it is fit.
    Starting,
    /// The cluster has not let its build in.
    BuildUnchecked,
    /// No node with a replica has been able to dial it.
    NotDialled,
    /// It lacks the cluster's id, which other nodes have.
    LacksId,
    /// Its cluster is a fork that has not been found whole.
    ClosedFork,
    /// Its disk has no room for another replica. It still serves, and keeps those that it has.
    DiskFull,
}

/// Why a link is to be tried.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// No shard is the worse for it if the answer never comes.
    #[default]
    Routine,
    /// A shard is short of replicas that it can count on.
    Repair,
}

/// What one lane knows of its node's [`Fitness`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LaneFitness {
    /// The gravest fault that it sees.
    pub unfit: Option<Unfitness>,
    /// See [`Fitness::lacks_id`].
    pub lacks_id: bool,
    /// Its part of the disk's budget.
    pub disk_bytes: Option<u64>,
    /// Its replicas, if it knows that the node drains.
    pub replicas_left: Option<Vec<ShardId>>,
}

impl Fitness {
    /// Whether the node may be counted on to stay, and to serve what it has.
    pub fn is_sound(&self) -> bool {
        self.unfit.is_none_or(|why| why == Unfitness::DiskFull)
    }
}

/// Each way between a node and each of some others.
pub(crate) fn links_between(node: NodeId, others: &[NodeId]) -> impl Iterator<Item = (NodeId, NodeId)> {
    others.iter().flat_map(move |&other| [(node, other), (other, node)])
}
