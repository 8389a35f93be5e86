//! What memberships say to each other, between nodes and between the lanes of one node.

use loom_units::{GenerationId, LaneKey, NodeId};
use serde::{Deserialize, Serialize};

use crate::{ClusterId, Cursor, LaneFitness, Record, Urgency};

/// A message from one [`Membership`](super::Membership) to another. It may be lost, repeated or delayed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    /// The sender's cluster, unless it knows of none.
    pub(super) cluster: Option<ClusterId>,
    /// The sender's generation.
    pub(super) generation: GenerationId,
    pub(super) lane: LaneKey,
    pub(super) body: Body,
}

impl Message {
    /// The records that it spreads, if it is gossip. A heartbeat has none.
    pub fn gossip(&self) -> Option<&[Record]> {
        if let Body::Gossip(delta) = &self.body { Some(&delta.records) } else { None }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Body {
    Gossip(Delta),
    Vote(FoundingVote),
    /// The answer to a message from another cluster.
    Foreign {
        /// Whether the sender has heard from its own cluster since it started.
        in_company: bool,
        uptime_ms: u64,
    },
    /// Asks a node's first lane to dial this node, and to answer if it can.
    Dial(NodeId, Urgency),
    /// That answer, with the process that was reached.
    Dialled(NodeId, GenerationId),
    /// From another lane of a node to its first.
    Fitness(LaneFitness),
}

/// What changed in the sender's directory between two of its cursors. An empty one is a heartbeat.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Delta {
    pub(super) from: Cursor,
    pub(super) to: Cursor,
    pub(super) records: Vec<Record>,
    /// The sender knows the whole cluster, and with this it has told all that it knows.
    pub(super) complete: bool,
    /// The sender missed something, and has the receiver's changes only up to here.
    pub(super) resend_from: Option<Cursor>,
    /// The sender wants to keep hearing from the receiver.
    pub(super) listening: bool,
}

/// The exchange that lets only one `init` succeed. Each message names a proposal, by the id that its cluster would
/// have.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum FoundingVote {
    /// The founder asks for a vote.
    Request(ClusterId),
    /// The sender votes for the proposal. It repeats this until it is released.
    Grant(ClusterId),
    /// The sender has voted for this other proposal, or with [`ClusterId::NONE`], is founded already.
    Taken(ClusterId),
    /// The proposal has failed for good.
    Release(ClusterId),
}
