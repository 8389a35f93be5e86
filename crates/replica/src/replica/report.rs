//! A replica's account of its group, for the cluster layer and for its own decisions about membership.

use loom_units::{Moment, NodeId, Silence};

use super::Replica;
use crate::{RecoveryStatus, ReplicaView, View};

impl Replica {
    /// How many replicas were healthy at the leader's last heartbeat. Unlike [`Self::view`], it costs nothing.
    pub fn healthy_replicas(&self) -> usize {
        self.lead.as_ref().map_or(0, |lead| lead.healthy)
    }

    /// What this replica knows of its group.
    pub fn view(&self, now: Moment) -> View {
        View {
            term: self.term(),
            leader: self.leader(),
            members: self.members.clone(),
            changing: self.is_changing(),
            is_change_unflushed: self.is_change_unflushed(now),
            replicas: self.members.all().map(|node| self.replica_view(now, node)).collect(),
            recovery_election: self.recovery_election_view(now),
            recovery_status: self.durable_recovery_status(),
            committed: self.committed(),
            applied: self.applied(),
            checkpointed: self.store.saved().covers.index,
            disk_trouble: self.writer.trouble().cloned(),
            fullness: self.fullness(),
            counters: self.counters,
        }
    }

    /// The last entry that its page store covers.
    pub fn checkpointed(&self) -> loom_units::LogIndex {
        self.store.saved().covers.index
    }

    /// At a leader, about what a new replica would have to store: the segments without their garbage, and the entries since.
    pub fn stored_bytes(&self) -> u64 {
        let manifest = self.store.latest();
        let bytes = manifest.bytes();
        let weight = self.served_pages().map_or(0, |pages| pages.weight());
        let garbage = manifest.garbage_weight().unwrap_or(0).min(weight) as f64 / weight.max(1) as f64;
        (bytes as f64 * (1.0 - garbage)) as u64 + self.store.bytes_after(manifest.entry.index)
    }

    /// At a leader, about what so many stored bytes are before compression.
    pub fn unpacked_bytes(&self, stored: u64) -> u64 {
        let weight = self.served_pages().map_or(0, |pages| pages.weight());
        stored.max((stored as f64 * weight as f64 / self.store.latest().bytes().max(1) as f64) as u64)
    }

    fn is_change_unflushed(&self, now: Moment) -> bool {
        let Some(lead) = &self.lead else { return false };
        let flushed = |node| lead.peer(node).map_or(self.writer.flushed_members_version, |peer| peer.members_version);
        self.members.voters.iter().any(|&node| flushed(node) < self.members.version && self.is_healthy(now, node))
    }

    /// A replica counts as a lost disk until its disk too says that it has caught up.
    fn durable_recovery_status(&self) -> RecoveryStatus {
        if self.writer.is_recovery_unflushed() { RecoveryStatus::Stale } else { self.recovery_status }
    }

    pub(super) fn is_healthy(&self, now: Moment, node: NodeId) -> bool {
        self.replica_view(now, node).healthy
    }

    /// A stuck disk, like a full one, counts against a follower only while the others can do without it.
    fn may_avoid_stuck_disks(&self) -> bool {
        let peer = |node| self.lead.as_ref()?.peer(node);
        self.members.tolerates(|node| peer(node).is_some_and(|peer| self.is_stuck(peer.disk_wait)))
    }

    fn replica_view(&self, now: Moment, node: NodeId) -> ReplicaView {
        // A full disk counts against a replica only while the others can do without it.
        let may_avoid_full_disks = self.lead.as_ref().is_some_and(|lead| !lead.disks.needs_full_disk());
        if node == self.host.node {
            return ReplicaView {
                node,
                generation: self.outbox.generation,
                recovery_status: Some(self.durable_recovery_status()),
                reachable: true,
                healthy: self.durable_recovery_status() == RecoveryStatus::Trusted
                    && self.writer.trouble().is_none()
                    && !(may_avoid_full_disks && self.host.budget.is_disk_full()),
                lag: self.committed().entries_since(self.writer.flushed),
                receiving_snapshot: self.incoming.is_some(),
            };
        }
        let recovery_status = self.outbox.recovery_status_of(node);
        let reachable = self.outbox.has_heard_within(now, node, Silence::Unreachable);
        let peer = self.lead.as_ref().and_then(|lead| lead.peer(node));
        let keeps_up = self.lead.as_ref().zip(peer).is_none_or(|(lead, peer)| {
            // A follower that is well answers at least every third heartbeat.
            peer.liveness.was_heard_within(now, Silence::Late)
                && peer.snapshot.is_none()
                && !(self.is_stuck(peer.disk_wait) && self.may_avoid_stuck_disks())
                && !(may_avoid_full_disks && peer.is_disk_full())
                && peer.matched >= lead.recent_commits[0]
        });
        ReplicaView {
            node,
            generation: self.outbox.generation_of(node),
            recovery_status,
            reachable,
            healthy: reachable && recovery_status == Some(RecoveryStatus::Trusted) && keeps_up,
            lag: peer.map_or(0, |peer| self.committed().entries_since(peer.matched)),
            receiving_snapshot: peer
                .is_some_and(|peer| peer.awaits_turn || peer.snapshot.is_some() && peer.window.has_credit()),
        }
    }
}
