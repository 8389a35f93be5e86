//! Has the disk remove the damaged files that it set aside, once the cluster is proven not to need them.

use std::time::Duration;

use loom_cluster::ShardRecord;
use loom_gateway::network::packet::Peer;
use loom_replica::RecoveryStatus;
use loom_units::{LaneKey, Moment, ShardId};

use crate::Lane;

const INTERVAL: Duration = Duration::from_millis(500);

impl Lane {
    /// Each lane looks after the page stores of its own shards, and the first after the logs.
    pub(super) fn discard_what_is_rebuilt(&mut self, now: Moment) {
        if now < self.control.next_discard || !self.control.membership.is_settled() {
            return;
        }
        self.control.next_discard = now + INTERVAL;
        let items = self.host.disk.set_aside();
        let has_stores = items.iter().any(|item| item.shard.is_some());
        let is_mine = |lane| self.outbox.is_me(Peer(self.host.node, lane));
        for item in items {
            let is_needless = match item.shard {
                Some(shard) => is_mine(shard.lane()) && self.is_rebuilt(now, shard),
                // A log can't be asked which shards it held, and no page store is of use without it.
                None => is_mine(LaneKey::FIRST) && !has_stores && self.is_every_shard_rebuilt(now),
            };
            if is_needless {
                self.host.disk.discard(item);
            }
        }
    }

    fn is_every_shard_rebuilt(&self, now: Moment) -> bool {
        let directory = self.control.directory();
        let is_done = |shard: &ShardRecord| shard.is_abandoned() || self.is_rebuilt(now, shard.id);
        directory.root_shard().is_some_and(|root| self.is_rebuilt(now, root)) && directory.shards().all(is_done)
    }

    /// Whether the shard's leader vouches for a majority of several replicas, and for this node's if it still has one.
    /// A record from before this process started does not count for this node.
    fn is_rebuilt(&self, now: Moment, shard: ShardId) -> bool {
        let (directory, me) = (self.control.directory(), self.host.node);
        let Some(record) = directory.shard(shard).filter(|record| record.members.len() > 1) else {
            return directory.is_retired(shard);
        };
        let healthy: Vec<_> = directory.healthy_replicas(record).collect();
        // The leader's record may be older than damage that this process has found.
        let is_voter = self
            .hosted
            .get(&shard)
            .is_none_or(|hosted| hosted.replica.view(now).recovery_status == RecoveryStatus::Trusted);
        healthy.len() * 2 > record.members.len() && (healthy.contains(&me) || !record.members.contains(&me)) && is_voter
    }
}
