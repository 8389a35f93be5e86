//! What the shards' records say of each node's disk, and what follows from that for replicas, moves and drains.
//!
//! It goes by what is live. Garbage and the log take whatever room is spare, and give it back, so free space would say little.

use std::collections::BTreeMap;

use loom_units::{NodeId, Random, ShardId};

use super::Directory;
use crate::{NodeRecord, ShardRecord};

/// How much of its budget a disk is filled with, for each reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fill {
    /// What the manual asks for. A cluster shrinks only to this, and a crowded disk is relieved down to it.
    Planned = 50,
    /// A replica or a subtree that need not move goes only where it leaves this.
    Tidy = 55,
    /// Beyond this a disk is relieved, and a cluster needs more.
    Crowded = 65,
    /// The most for a drain. A little later a disk takes no moves.
    Drain = 75,
    /// The most for a repair. Beyond it the disk would be full, and lost to its other shards too.
    Repair = 87,
}

/// No subtree is moved to free less than this share of a disk.
const LEAST_RELIEF: u64 = 64;

impl Fill {
    pub(crate) fn of(self, budget: u64) -> u64 {
        budget / 100 * self as u64
    }
}

impl Directory {
    /// What the node's replicas hold, with those that it is being sent.
    pub fn stored_bytes(&self, node: NodeId) -> u64 {
        self.stored.get(&node).copied().unwrap_or(0)
    }

    /// How much more the node may be given. A disk of unknown size has room for anything.
    pub(crate) fn room(&self, node: NodeId, fill: Fill) -> u64 {
        match self.node(node).and_then(|node| node.disk_bytes) {
            Some(budget) => fill.of(budget).saturating_sub(self.stored_bytes(node)),
            None => u64::MAX,
        }
    }

    pub(crate) fn is_crowded(&self, node: NodeId) -> bool {
        self.room(node, Fill::Crowded) == 0
    }

    /// How much may move between two shards. A node that has both gains nothing by it.
    pub fn room_for_move(&self, from: ShardId, to: &ShardRecord, fill: Fill) -> u64 {
        let has_both = |node| self.shard(from).is_some_and(|from| from.members.contains(&node));
        to.holders().filter(|&node| !has_both(node)).map(|node| self.room(node, fill)).min().unwrap_or(u64::MAX)
    }

    /// If one of the shard's disks is crowded: another shard that has room, and how many bytes should go there.
    pub fn relief_for(&self, shard: ShardId, seed: u64) -> Option<(ShardId, u64)> {
        let own = self.shard(shard)?;
        let disks = own.members.iter().filter(|&&id| self.node(id).is_some_and(NodeRecord::takes_work));
        let disks = disks.filter_map(|&id| Some((id, self.stored_bytes(id), self.node(id)?.disk_bytes?)));
        let crowded = disks.filter(|&(_, stored, budget)| stored > Fill::Crowded.of(budget));
        let (node, stored, budget) = crowded.max_by_key(|&(_, stored, budget)| stored - Fill::Crowded.of(budget))?;
        // Each of the node's shards gives its part.
        let excess = (stored - Fill::Planned.of(budget)) as f64 * own.load.stored_bytes as f64 / stored as f64;
        let others = self.shards().filter(|it| self.takes_contexts(it) && it.holders().all(|holder| holder != node));
        // Half of a destination's room is left for other sources, which can't be told.
        let offers = others.map(|to| (to.id, (excess as u64).min(self.room_for_move(shard, to, Fill::Tidy) / 2)));
        let best = offers.max_by_key(|&(to, bytes)| (bytes, Random(to.0 ^ seed).next_u64()))?;
        (best.1 >= budget / LEAST_RELIEF).then_some(best)
    }

    /// Has the index follow a shard's record from `old` to `new`.
    pub(super) fn count_bytes(
        stored: &mut BTreeMap<NodeId, u64>,
        old: Option<&ShardRecord>,
        new: Option<&ShardRecord>,
    ) {
        for (node, bytes) in new.into_iter().flat_map(|it| it.holders().map(|node| (node, it.load.stored_bytes))) {
            *stored.entry(node).or_default() += bytes;
        }
        for (node, bytes) in old.into_iter().flat_map(|it| it.holders().map(|node| (node, it.load.stored_bytes))) {
            match stored.get(&node).map_or(0, |sum| sum - bytes) {
                0 => stored.remove(&node),
                left => stored.insert(node, left),
            };
        }
    }
}
