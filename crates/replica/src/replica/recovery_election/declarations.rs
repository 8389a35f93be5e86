//! An operator's declaration that some nodes are lost with their disks, which lets a recovery election leave them out.
//!
//! Each replica is told by the operator's node itself. It holds the declaration in memory, tells nobody, and drops it when it
//! has a leader or hears from the node. It votes in an election that leaves a node out only while it holds that declaration.
//!
//! So a declaration never costs a write that was committed after it. That commit had a quorum, one of whom is among the
//! election's voters. That voter has had a leader since, or has been restarted, and so no longer holds the declaration.

use loom_units::{GenerationId, Moment, NodeId, Silence};
use serde::{Deserialize, Serialize};

use crate::log::Position;
use crate::replica::Replica;

/// How a replica stood when it was asked. A declaration counts only while that is so, since its message may be late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Occasion {
    generation: GenerationId,
    last: Position,
}

/// What operators have declared to this replica since it last had a leader.
#[derive(Default)]
pub(in crate::replica) struct Declarations {
    lost: Vec<NodeId>,
}

impl Replica {
    /// What a declaration must name in order to count.
    pub fn occasion(&self) -> Occasion {
        Occasion { generation: self.outbox.generation, last: self.log().last() }
    }

    /// Takes an operator's declaration that these nodes' disks are gone for good, beside any that it holds. It takes none while it
    /// has a leader, and none of a node that it has just heard from.
    pub fn declare_lost(&mut self, now: Moment, occasion: Occasion, nodes: &[NodeId]) {
        if occasion != self.occasion() || self.leader().is_some() {
            return;
        }
        for &node in nodes {
            let is_silent = !self.outbox.has_heard_within(now, node, Silence::Suspect);
            if is_silent && node != self.host.node && !self.holds_lost(&[node]) {
                self.declarations.lost.push(node);
            }
        }
    }

    /// Whether it would vote in a recovery election that leaves all these nodes out.
    pub fn holds_lost(&self, nodes: &[NodeId]) -> bool {
        nodes.iter().all(|node| self.declarations.lost.contains(node))
    }

    /// The node has been heard from, so it is not lost.
    pub(in crate::replica) fn withdraw_declaration(&mut self, node: NodeId) {
        self.declarations.lost.retain(|&lost| lost != node);
    }
}
