//! A leader's memory of how its fellow copies have behaved, which tells a restart from a loss and a flapping node from
//! a steady one.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_replica::View;
use loom_units::{GenerationId, Moment, NodeId};

use crate::{Directory, Health};

/// After gossip reports a restart, the leader's own view of that copy is this long in catching up.
const DOUBT_AFTER_RESTART: Duration = Duration::from_secs(1);
/// A copy that answers but stays unhealthy, as with a full disk, is given this many grace periods.
const GRACES_WHILE_REACHABLE: u32 = 6;
/// A node whose copy was given up on gets no new one for this long, unless it restarts.
const SHUNNED_FOR: Duration = Duration::from_secs(120);

#[derive(Debug, Default)]
pub(super) struct Watch {
    copies: BTreeMap<NodeId, Conduct>,
    /// Until when, and the generation id of the process.
    shunned: BTreeMap<NodeId, (Moment, GenerationId)>,
}

#[derive(Debug)]
struct Conduct {
    node_generation: GenerationId,
    doubted_until: Moment,
    healthy: bool,
    /// When `healthy` last changed, or the copy last made headway with a snapshot.
    since: Moment,
    last_reachable: Moment,
}

impl Watch {
    pub(super) fn update(&mut self, now: Moment, view: &View, directory: &Directory) {
        self.copies.retain(|&node, _| view.members.contains(node));
        for copy in &view.replicas {
            let node_generation = directory.node(copy.node).map_or(GenerationId::default(), |node| node.generation);
            let fresh =
                Conduct { node_generation, doubted_until: now, healthy: false, since: now, last_reachable: now };
            let conduct = self.copies.entry(copy.node).or_insert(fresh);
            if std::mem::replace(&mut conduct.node_generation, node_generation) != node_generation {
                conduct.doubted_until = now + DOUBT_AFTER_RESTART;
            }
            let healthy = copy.healthy && now >= conduct.doubted_until;
            if healthy != conduct.healthy || (copy.reachable && copy.receiving_snapshot) {
                (conduct.healthy, conduct.since) = (healthy, now);
            }
            if copy.reachable {
                conduct.last_reachable = now;
            }
        }
        let is_same_process = |id, generation| directory.node(id).is_some_and(|node| node.generation == generation);
        self.shunned.retain(|&id, &mut (until, generation)| now < until && is_same_process(id, generation));
    }

    /// The generation id of the node's process, if its copy is healthy.
    pub(super) fn vouch(&self, node: NodeId) -> Option<GenerationId> {
        self.copies.get(&node).filter(|conduct| conduct.healthy).map(|conduct| conduct.node_generation)
    }

    /// How long the node's copy has been healthy without a break, if it is.
    pub(super) fn healthy_for(&self, now: Moment, node: NodeId) -> Option<Duration> {
        self.copies.get(&node).filter(|conduct| conduct.healthy).map(|conduct| now - conduct.since)
    }

    /// Whether to stop waiting for this node. Of one that holds no copy, only gossip can tell.
    pub(super) fn is_gone(&self, now: Moment, node: NodeId, grace: Duration, directory: &Directory) -> bool {
        let health = directory.node(node).map_or(Health::Down, |node| node.health);
        match self.copies.get(&node) {
            Some(conduct) if conduct.healthy => false,
            _ if health == Health::Lost => true,
            Some(conduct) => {
                now - conduct.last_reachable > grace || now - conduct.since > grace * GRACES_WHILE_REACHABLE
            }
            None => health == Health::Down && directory.steady_since(node).is_some_and(|since| now - since > grace),
        }
    }

    pub(super) fn shun(&mut self, now: Moment, node: NodeId) {
        if let Some(conduct) = self.copies.get(&node) {
            self.shunned.insert(node, (now + SHUNNED_FOR, conduct.node_generation));
        }
    }

    pub(super) fn shuns(&self, node: NodeId) -> bool {
        self.shunned.contains_key(&node)
    }
}
