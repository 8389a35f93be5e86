//! Which copies keep their pages at hand.
//!
//! A *cold* copy only keeps its entries, and must gather them by page before it can serve, which takes up to half a
//! second on a very busy shard. So besides the leader one follower, the *heir*, stays *warm*. Every copy works out who
//! that is. It is only a preference: whoever wins an election can serve.

use std::time::Duration;

use loom_units::{Moment, NodeId, Random};

use super::Replica;
use crate::message::Body;

/// A copy that needs no more than this many polls to gather its writes is as good as warm.
const QUICK_POLLS: usize = 8;
/// How long a copy that was told to prepare stays warm. The handover follows well within this.
const PREPARED_FOR: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Warmth {
    /// The heir of the last leader that this copy followed.
    pub(super) heir: Option<NodeId>,
    /// The leader has asked this copy to prepare for a handover, and waits to hear that it has.
    owes_prepared: bool,
    prepared_until: Moment,
}

impl Replica {
    /// The order in which copies succeed a leader. It differs by shard, so that a dead node's shards spread out.
    pub(super) fn rank(&self, node: NodeId) -> u64 {
        Random(node.0 ^ self.shard.0.rotate_left(32)).next_u64()
    }

    pub(super) fn heir_of(&self, leader: NodeId) -> Option<NodeId> {
        let others = self.members.voters.iter().filter(|&&node| node != leader && Some(node) != self.members.leaving);
        others.copied().min_by_key(|&node| self.rank(node))
    }

    /// Whether a cold copy would take long to gather this much.
    pub(super) fn is_slow_to_gather(&self, bytes: usize) -> bool {
        bytes > QUICK_POLLS * self.host.settings.gather_bytes
    }

    pub(super) fn handle_prepare(&mut self, now: Moment) {
        (self.warmth.owes_prepared, self.warmth.prepared_until) = (true, now + PREPARED_FOR);
    }

    /// Gathers some writes if this copy is to be warm, and lets a new leader serve once it is.
    pub(super) fn poll_warmth(&mut self, now: Moment) -> Moment {
        let leader = self.leader().filter(|_| self.lead.is_none());
        if let Some(leader) = leader {
            self.warmth.heir = self.heir_of(leader);
        }
        let is_wanted = match &self.lead {
            Some(lead) => lead.is_serving || lead.transfer.is_none(),
            None => self.warmth.heir == Some(self.host.node) || now < self.warmth.prepared_until,
        };
        if !is_wanted {
            return Moment::NEVER;
        } else if !self.pages.gather(self.host.settings.gather_bytes) {
            return now;
        }
        let applied = self.applied();
        if let Some(lead) = &mut self.lead {
            lead.is_serving |= applied >= lead.first_index;
        }
        if let Some(leader) = leader.filter(|_| std::mem::take(&mut self.warmth.owes_prepared)) {
            self.send(leader, Body::Prepared);
        }
        Moment::NEVER
    }
}
