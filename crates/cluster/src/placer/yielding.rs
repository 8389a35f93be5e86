//! How repair yields to play.
//!
//! The survivors of a failure have just taken on its load. Copies on top of that can put them behind for good, and a machine that
//! reboots is back before the copies would end. So its return calls them off, and it catches up a few shards at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_replica::View;
use loom_units::{Moment, NodeId};

use super::ReplicaPlacer;
use super::turns::BUSY_EVENTS_PER_S;
use crate::balancer::SETTINGS;
use crate::{Directory, NodeRecord, ShardRecord};

/// The longest that the snapshots of a node that has returned wait for busy machines.
const PATIENCE: Duration = Duration::from_secs(60);
/// Busy machines send a node that has returned so many snapshots at a time.
const CATCH_UPS: usize = 4;

/// Whether a replacement is called off when the replaced node returns. That happens once until the shard is whole again, so a
/// node that flaps can't keep it from repair.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Reprieve {
    #[default]
    Unused,
    /// This node was down while its replica was being replaced.
    Offered(NodeId),
    Granted,
    Used,
}

impl Reprieve {
    /// Takes a look at the shard, and returns whether its learner should go.
    pub(super) fn review(&mut self, view: &View, directory: &Directory) -> bool {
        let is_back = |node| {
            directory.node(node).is_some_and(NodeRecord::takes_work)
                && view.replicas.iter().any(|replica| replica.node == node && replica.reachable)
        };
        *self = match (*self, view.members.learner.and(view.members.leaving)) {
            (Self::Unused, Some(old)) if !directory.is_up(old) => Self::Offered(old),
            (Self::Offered(node), Some(old)) if node == old && is_back(old) => Self::Granted,
            (Self::Offered(_), None) => Self::Unused,
            (Self::Granted, None) => Self::Used,
            (Self::Used, None) if view.replicas.iter().all(|replica| replica.healthy) => Self::Unused,
            (unchanged, _) => unchanged,
        };
        *self == Self::Granted
    }
}

impl ReplicaPlacer {
    /// The followers whose nodes have just returned, and have other shards to catch up with first. Their own come before all.
    pub fn waiting_followers(&self, now: Moment, directory: &Directory) -> Vec<NodeId> {
        let must_wait = |&id: &NodeId| {
            let Some((node, since)) = directory.node(id).zip(directory.steady_since(id)) else { return false };
            let place = |shard: &ShardRecord| (shard.preferred_leader != id, shard.id);
            let is_ahead = |shard: &&ShardRecord| {
                shard.members.contains(&id)
                    && !shard.healthy.contains(&(id, node.generation))
                    && place(shard) < place(&self.record)
            };
            // Its replica may answer before gossip tells of its return.
            (!node.is_up() || now - since < PATIENCE)
                && self.record.members.iter().any(|&member| self.is_busy(member, directory))
                && directory.shards().filter(is_ahead).count() >= CATCH_UPS
        };
        self.record
            .members
            .iter()
            .copied()
            .filter(|&id| self.peer_history.vouch(id).is_none())
            .filter(must_wait)
            .collect()
    }

    /// Whether the shard would swamp its heir.
    pub fn is_heir_busy(&self, directory: &Directory) -> bool {
        let would_crowd = |shard: &ShardRecord| shard.load.lane_with(self.record.load.work) > SETTINGS.crowded;
        self.heir.node.is_some_and(|heir| is_in_play(heir, directory) && self.led_by(heir, directory).any(would_crowd))
    }

    /// Whether the node has no time to spare: on its lanes together, or on the one that runs this shard.
    fn is_busy(&self, node: NodeId, directory: &Directory) -> bool {
        let lanes = directory.node(node).map_or(1, |node| node.lanes);
        let loads: BTreeMap<_, _> =
            led_on(node, directory).map(|shard| (shard.id.lane().index(lanes), shard.load.lane)).collect();
        let is_crowded = loads.get(&self.record.id.lane().index(lanes)).is_some_and(|&load| load > SETTINGS.crowded);
        is_in_play(node, directory) && (is_crowded || loads.values().sum::<f32>() > SETTINGS.level * lanes as f32)
    }
}

fn is_in_play(node: NodeId, directory: &Directory) -> bool {
    led_on(node, directory).map(|shard| shard.load.events_per_s).sum::<f32>() >= BUSY_EVENTS_PER_S
}

fn led_on(node: NodeId, directory: &Directory) -> impl Iterator<Item = &ShardRecord> {
    directory.shards().filter(move |shard| shard.leader == node)
}
