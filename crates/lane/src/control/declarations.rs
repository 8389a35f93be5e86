//! Hands an operator's declaration that nodes are lost to this lane's replicas, and says how they stand.

use loom_replica::Occasion;
use loom_units::{Moment, NodeId, ShardId};

use crate::Lane;
use crate::network::control_message::Stance;

impl Lane {
    /// Only the replicas that have an occasion are told. A follower that has a leader gives no answer.
    pub(super) fn take_declaration(
        &mut self,
        now: Moment,
        nodes: &[NodeId],
        occasions: &[(ShardId, Occasion)],
    ) -> Vec<(ShardId, Stance)> {
        for (shard, occasion) in occasions {
            if let Some(hosted) = self.hosted.get_mut(shard) {
                hosted.replica.declare_lost(now, *occasion, nodes);
            }
        }
        let stances = self.hosted.iter().filter_map(|(&shard, hosted)| {
            let (replica, members) = (&hosted.replica, hosted.replica.members());
            let view = replica.view(now);
            let is_left = |node: &NodeId| members.voters.contains(node) && !nodes.contains(node);
            let healthy = view.replicas.iter().filter(|it| it.healthy && is_left(&it.node)).count();
            match view.leader {
                // A leader that has lost its quorum serves for a moment longer.
                Some(_) => {
                    (replica.serving_term().is_some() && healthy >= members.quorum()).then_some((shard, Stance::Serves))
                }
                None if replica.holds_lost(nodes) => Some((shard, Stance::Holds)),
                None => Some((shard, Stance::Lacks(replica.occasion()))),
            }
        });
        stances.collect()
    }
}
