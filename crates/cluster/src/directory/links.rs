//! Which nodes can dial each other, by their own word.

use loom_units::NodeId;

use super::Directory;

impl Directory {
    /// Whether either of two nodes says that it can't dial the other.
    pub fn are_parted(&self, one: NodeId, other: NodeId) -> bool {
        let Some((a, b)) = self.node(one).zip(self.node(other)) else { return false };
        a.fitness.unreached.contains(&(other, b.generation)) || b.fitness.unreached.contains(&(one, a.generation))
    }

    /// The most of a shard's replicas that can all dial each other, so that any of them could lead the rest. Where
    /// that leaves a choice, the earlier ones are kept.
    pub(crate) fn largest_connected(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        let Some((&first, rest)) = nodes.split_first() else { return Vec::new() };
        let reached = Vec::from_iter(rest.iter().copied().filter(|&other| !self.are_parted(first, other)));
        let mut with_first = self.largest_connected(&reached);
        with_first.insert(0, first);
        if reached.len() == rest.len() {
            return with_first;
        }
        std::cmp::max_by_key(self.largest_connected(rest), with_first, Vec::len)
    }
}
