//! Hands an operator's declaration that nodes are lost to this lane's replicas, and says how they stand.

use loom_gateway::network::control_message::{Latest, Stance, Stances, Testimony};
use loom_replica::Occasion;
use loom_units::{Moment, NodeId, ShardId};

use crate::Lane;

impl Lane {
    /// Only the replicas that have an occasion are told.
    pub(super) fn take_declaration(
        &mut self,
        now: Moment,
        nodes: &[NodeId],
        old: &[NodeId],
        occasions: &[(ShardId, Occasion, Latest)],
    ) -> Stances {
        for (shard, occasion, latest) in occasions {
            if let Some(hosted) = self.hosted.get_mut(shard) {
                hosted.replica.hear_of_commit(latest.committed);
                if hosted.replica.can_spare(now, &latest.members, nodes, old) {
                    hosted.replica.declare_lost(now, *occasion, nodes);
                }
            }
        }
        let stances = self.replicas().map(|replica| {
            let view = replica.view(now);
            let is_left = |node| view.replicas.iter().any(|it| it.node == node && it.healthy) && !nodes.contains(&node);
            let stance = match view.leader {
                // A leader that has lost its quorum serves for a moment longer.
                Some(_) if replica.serving_term().is_some() && view.members.is_quorum(is_left) => Stance::Serves,
                Some(_) => Stance::Follows,
                None if replica.holds_lost(nodes) => Stance::Holds,
                None => Stance::Lacks(replica.occasion()),
            };
            Testimony {
                shard: replica.shard(),
                stance,
                latest: Latest { committed: replica.history().end(), members: view.members.clone() },
                unverified_mark: replica.unverified_mark(),
                sightings: replica.sightings().clone(),
                fellows: view.members.all().filter(|node| nodes.contains(node)).collect(),
            }
        });
        stances.collect()
    }
}
