//! Dropping the nodes that are gone. In a cloud each new machine has a new name.
//!
//! Nothing rests on a node that is in no shard, so a mistake costs nothing: a node that returns joins like a new one.

use std::time::Duration;

use loom_units::{Moment, NodeId};

use super::Directory;
use crate::NodeRecord;

/// Until then `status` shows the node as down.
const FORGET_AFTER: Duration = Duration::from_secs(3600);
/// By then every node that runs has heard. One that brings the old record back later has it forgotten again.
const WORD_KEPT: Duration = Duration::from_secs(24 * 3600);

impl Directory {
    /// Whether any shard has a replica at the node.
    pub fn is_in_a_shard(&self, id: NodeId) -> bool {
        self.shards().filter(|shard| !shard.is_abandoned()).any(|shard| shard.holders().any(|holder| holder == id))
    }

    pub(crate) fn node_or_forgotten(&self, id: NodeId) -> Option<&NodeRecord> {
        self.node(id).or_else(|| Some(&self.forgotten.get(&id)?.record))
    }

    /// The nodes that have long been down, and are in no shard.
    pub(crate) fn long_gone(&self, now: Moment) -> Vec<NodeId> {
        let gone = self.nodes.iter().filter(|(_, it)| !it.record.is_up() && now - it.steady_since >= FORGET_AFTER);
        gone.map(|(&id, _)| id).filter(|&id| !self.is_in_a_shard(id)).collect()
    }

    pub(crate) fn drop_long_forgotten(&mut self, now: Moment) {
        for (_, entry) in self.forgotten.extract_if(.., |_, entry| now - entry.steady_since >= WORD_KEPT) {
            self.changes.remove(&entry.changed);
        }
    }
}
