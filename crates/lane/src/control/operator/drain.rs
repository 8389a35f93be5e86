//! Tells when a draining node can be stopped. The replica placers of its shards do the draining.

use std::collections::BTreeSet;
use std::time::Duration;

use loom_cluster::{Directory, Overview};
use loom_units::{GenerationId, Moment, NodeId};

/// Replicas that nothing has begun to replace for this long have nowhere to go, as when their zone has no other
/// machine.
const STUCK_AFTER: Duration = Duration::from_secs(8);

#[derive(Debug)]
pub(super) struct Drain {
    pub(super) node: NodeId,
    /// Of the process that was asked to drain. A restart undoes it.
    pub(super) generation: GenerationId,
    pub(super) last_headway: Moment,
}

impl Drain {
    /// Whether the node leads nothing, has no replica that could be elsewhere, and is needed for no quorum.
    pub(super) fn is_done(&mut self, now: Moment, directory: &Directory) -> bool {
        let overview = Overview::of(directory);
        let hosted = || overview.shards.iter().filter(|shard| shard.record.members.contains(&self.node));
        if hosted().any(|shard| shard.record.learner.is_some()) {
            self.last_headway = now;
        }
        let is_needed = hosted().filter(|shard| shard.record.is_founded()).any(|shard| {
            let others = shard.healthy.iter().filter(|&&node| node != self.node).count();
            shard.record.leader == self.node || others * 2 <= shard.record.members.len()
        });
        let working = directory.nodes().filter(|(_, node)| node.takes_work());
        let machines: BTreeSet<_> = working.map(|(_, node)| &node.machine).collect();
        let has_room = directory.config().is_some_and(|config| machines.len() >= config.replicas());
        !is_needed && (hosted().next().is_none() || !has_room || now - self.last_headway > STUCK_AFTER)
    }
}
