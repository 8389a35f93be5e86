//! When a shard may begin to copy itself to a new replica.
//!
//! A machine of many lanes holds dozens of replicas. If all were replaced at once, each at its lane's pace, the copies would fill
//! the disks and cores of the few machines that have just taken over its shards. So busy shards take turns.

use std::time::Duration;

use loom_units::{Moment, NodeId};

use super::ReplicaPlacer;
use crate::{Directory, NodeRecord};

/// A shard with fewer events a second does not wait for a turn.
pub(super) const BUSY_EVENTS_PER_S: f32 = 1000.0;
/// A node's lanes take so long each to decide, so that each hears of the copy that the one before has begun.
const TURN: Duration = Duration::from_millis(500);
/// A node sends one busy shard's copy at a time for so many lanes, and takes one in.
const LANES_PER_COPY: usize = 8;

impl ReplicaPlacer {
    /// Whether the shard may give a replica to `new` now, while it is `missing` so many. Those that have fewest go first.
    pub(super) fn may_copy(
        &self,
        now: Moment,
        (new, node): (NodeId, &NodeRecord),
        missing: usize,
        directory: &Directory,
    ) -> bool {
        let (leader, copying) = (self.record.leader, || directory.shards().filter(|shard| shard.learner.is_some()));
        let incoming = copying().filter(|shard| shard.learner == Some(new)).count();
        let lanes = directory.node(leader).map_or(1, |node| node.lanes);
        if lanes == 1 || self.record.load.events_per_s < BUSY_EVENTS_PER_S {
            return missing > 1 || incoming < node.lanes * (1 + missing);
        }
        let most = |lanes: usize| lanes.div_ceil(LANES_PER_COPY) * missing.max(1);
        let turn = ((now - Moment(0)).as_nanos() / TURN.as_nanos()) as usize % lanes;
        turn == self.record.id.lane().index(lanes)
            && incoming < most(node.lanes)
            && copying().filter(|shard| shard.leader == leader).count() < most(lanes)
    }
}
