//! A leader's memory of how its fellow replicas have behaved, which tells a restart from a loss and a flapping node
//! from a steady one.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_replica::View;
use loom_units::{GenerationId, Moment, NodeId};

use crate::{Directory, Health};

/// After gossip reports a restart, the leader's own view of that replica is this long in catching up.
const DOUBT_AFTER_RESTART: Duration = Duration::from_secs(1);
/// A replica that answers but stays unhealthy, as with a full disk, is given this many grace periods.
const GRACES_WHILE_REACHABLE: u32 = 6;
/// A node whose replica was given up on gets no new one for this long, unless it restarts.
const SHUNNED_FOR: Duration = Duration::from_secs(120);

#[derive(Debug, Default)]
pub(super) struct PeerHistories {
    replicas: BTreeMap<NodeId, PeerHistory>,
    /// Until when, and the node's generation.
    shunned: BTreeMap<NodeId, (Moment, GenerationId)>,
}

#[derive(Debug)]
struct PeerHistory {
    node_generation: GenerationId,
    doubted_until: Moment,
    healthy: bool,
    /// When `healthy` last changed, or the replica last made headway with a snapshot or with the log.
    since: Moment,
    /// Its lag then. Only a smaller one is headway, so a replica that gets entries but loses ground is still given up.
    lag: u64,
    last_reachable: Moment,
}

impl PeerHistories {
    pub(super) fn update(&mut self, now: Moment, view: &View, directory: &Directory) {
        self.replicas.retain(|&node, _| view.members.contains(node));
        for replica in &view.replicas {
            let node_generation = directory.node(replica.node).map_or(GenerationId::default(), |node| node.generation);
            let lag = replica.lag;
            let fresh = PeerHistory {
                node_generation,
                doubted_until: now,
                healthy: false,
                since: now,
                lag,
                last_reachable: now,
            };
            let peer_history = self.replicas.entry(replica.node).or_insert(fresh);
            if std::mem::replace(&mut peer_history.node_generation, node_generation) != node_generation {
                peer_history.doubted_until = now + DOUBT_AFTER_RESTART;
            }
            let healthy = replica.healthy && now >= peer_history.doubted_until;
            let makes_headway = replica.receiving_snapshot || !healthy && lag < peer_history.lag;
            if healthy != peer_history.healthy || (replica.reachable && makes_headway) {
                (peer_history.healthy, peer_history.since, peer_history.lag) = (healthy, now, lag);
            }
            if replica.reachable {
                peer_history.last_reachable = now;
            }
        }
        // The grace of a node that has announced its absence begins only when that ends, or another replica fails too.
        let mut missing =
            self.replicas.iter_mut().filter(|(node, it)| !it.healthy && view.members.voters.contains(node));
        if let (Some((&node, absent)), None) = (missing.next(), missing.next())
            && directory.absent_until(node).is_some_and(|until| now < until)
        {
            (absent.since, absent.last_reachable) = (now, now);
        }
        let is_same_generation = |id, generation| directory.node(id).is_some_and(|node| node.generation == generation);
        self.shunned.retain(|&id, &mut (until, generation)| now < until && is_same_generation(id, generation));
    }

    /// The node's generation, if its replica is healthy.
    pub(super) fn vouch(&self, node: NodeId) -> Option<GenerationId> {
        self.replicas
            .get(&node)
            .filter(|peer_history| peer_history.healthy)
            .map(|peer_history| peer_history.node_generation)
    }

    /// How long the node's replica has been healthy without a break, if it is.
    pub(super) fn healthy_for(&self, now: Moment, node: NodeId) -> Option<Duration> {
        self.replicas
            .get(&node)
            .filter(|peer_history| peer_history.healthy)
            .map(|peer_history| now - peer_history.since)
    }

    /// Whether to stop waiting for this node. Of one that has no replica, only gossip can tell, which may have forgotten it.
    pub(super) fn is_gone(&self, now: Moment, node: NodeId, grace: Duration, directory: &Directory) -> bool {
        let health = directory.node(node).map_or(Health::Down, |node| node.health);
        match self.replicas.get(&node) {
            Some(peer_history) if peer_history.healthy => false,
            _ if health == Health::Lost => true,
            Some(peer_history) => {
                now - peer_history.last_reachable > grace || now - peer_history.since > grace * GRACES_WHILE_REACHABLE
            }
            None if directory.absent_until(node).is_some_and(|until| now < until) => false,
            None => health == Health::Down && directory.steady_since(node).is_none_or(|since| now - since > grace),
        }
    }

    pub(super) fn shun(&mut self, now: Moment, node: NodeId) {
        if let Some(peer_history) = self.replicas.get(&node) {
            self.shunned.insert(node, (now + SHUNNED_FOR, peer_history.node_generation));
        }
    }

    pub(super) fn shuns(&self, node: NodeId) -> bool {
        self.shunned.contains_key(&node)
    }
}
