//! A copy's account of its group, for the cluster layer and for its own decisions about membership.

use loom_units::{Moment, NodeId, Term};

use super::Replica;
use crate::{CopyView, Standing, View};

/// A follower that has not answered for this many heartbeats is not healthy. One that is well answers at least every
/// third. It must be well short of the time after which a leader resigns, since only a leader's word is passed on.
const HEARTBEATS_MISSED: f32 = 3.5;

impl Replica {
    /// How many copies were healthy at the leader's last heartbeat. Unlike [`Self::view`], it costs nothing.
    pub fn healthy_copies(&self) -> usize {
        self.lead.as_ref().map_or(0, |lead| lead.healthy)
    }

    /// What this copy knows of its group.
    pub fn view(&self, now: Moment) -> View {
        View {
            term: Term(self.raft.term),
            leader: self.leader(),
            members: self.members.clone(),
            changing: self.is_changing(),
            copies: self.members.all().map(|node| self.copy_view(now, node)).collect(),
            roll_call: self.roll_call_view(now),
            standing: self.durable_standing(),
            committed: self.committed(),
            applied: self.applied(),
            checkpointed: self.checkpoints.covered,
            disk_trouble: self.writer.trouble().cloned(),
            counters: self.counters,
        }
    }

    /// A copy counts as a lost disk until its disk too says that it has caught up.
    fn durable_standing(&self) -> Standing {
        if self.writer.is_recovery_unflushed() { Standing::KnownStale } else { self.standing }
    }

    pub(super) fn is_healthy(&self, now: Moment, node: NodeId) -> bool {
        self.copy_view(now, node).healthy
    }

    fn copy_view(&self, now: Moment, node: NodeId) -> CopyView {
        if node == self.host.node {
            return CopyView {
                node,
                nonce: self.post.nonce,
                standing: Some(self.durable_standing()),
                reachable: true,
                healthy: self.durable_standing() == Standing::Voter && self.writer.trouble().is_none(),
                lag: self.committed().saturating_sub(self.writer.flushed),
                receiving_snapshot: self.incoming.is_some(),
            };
        }
        let is_recent = |then: Moment| now - then < self.host.settings.election_timeout * 2;
        let standing = self.post.standing_of(node);
        let reachable = self.post.contact(node).and_then(|contact| contact.heard).is_some_and(is_recent);
        let peer = self.lead.as_ref().and_then(|lead| lead.peer(node));
        let keeps_up = self.lead.as_ref().zip(peer).is_none_or(|(lead, peer)| {
            now - peer.answered < self.host.settings.heartbeat.mul_f32(HEARTBEATS_MISSED)
                && peer.snapshot.is_none()
                && peer.matched >= lead.recent_commits[0]
        });
        CopyView {
            node,
            nonce: self.post.nonce_of(node),
            standing,
            reachable,
            healthy: reachable && standing == Some(Standing::Voter) && keeps_up,
            lag: peer.map_or(0, |peer| self.committed().saturating_sub(peer.matched)),
            receiving_snapshot: peer.is_some_and(|peer| peer.snapshot.is_some()),
        }
    }
}
