//! What a lane knows of its cluster's identity, for the handshakes of its node.

use std::collections::BTreeMap;

use loom_cluster::{ClusterId, Record, ShardRecord, ShardStanding, Standing};
use loom_replica::{Branch, Replica};
use loom_units::{LogIndex, Moment, ShardId};

use super::Control;
use crate::{Driver, Lane};

impl Lane {
    /// The shard that every node of the cluster knows of.
    pub fn root_shard(&self) -> Option<ShardId> {
        self.control.directory().root_shard()
    }

    /// See [`loom_cluster::Membership::standing_since`]. Only the first lane knows the cluster before it hears of it.
    pub fn gossiped_standing(&self, now: Moment, version: &mut Option<(u64, bool)>) -> Option<Standing> {
        self.control.membership.standing_since(now, version)
    }

    /// What this lane's replicas have committed, unless that is nothing.
    pub fn replica_standings(&self, now: Moment) -> BTreeMap<ShardId, ShardStanding> {
        let standings = self.replicas().map(|replica| {
            let served_term = replica.served_term(now);
            let open_branch = served_term.and(replica.open_branch());
            (replica.shard(), ShardStanding { history: replica.history(), served_term, open_branch })
        });
        standings.filter(|(_, standing)| standing.history.index() > LogIndex::NONE).collect()
    }

    /// The recovery elections that are about to commit here. When these change, other nodes must at once be judged by new
    /// [standings](Self::replica_standings).
    pub fn open_branches(&self) -> Vec<Branch> {
        self.replicas().filter_map(Replica::open_branch).collect()
    }

    /// The node's settings have come to name its cluster.
    pub fn handle_given_cluster(&mut self, cluster: ClusterId) {
        self.control.wake().membership.set_given_cluster(cluster);
    }

    /// Whether this is a secure node whose settings don't name its cluster. Every lane is told.
    pub fn handle_lack_of_id(&mut self, lacks_id: bool) {
        self.gateway.lacks_id = lacks_id;
        self.gateway.follow_gate(self.control.directory());
    }
}

impl Control {
    /// Opens a fork that has been found whole, and tells the driver whether the cluster is a closed one. Returns whether that is news.
    pub(super) fn follow_fork(&mut self, now: Moment, driver: &mut impl Driver) -> bool {
        let directory = self.directory();
        let Some(config) = directory.config() else { return false };
        if directory.is_unproven_fork()
            && self.membership.is_settled()
            && ShardRecord::are_found_whole(directory.shards())
        {
            self.membership.handle_record(now, Record::Config(config));
        }
        let is_unproven = self.directory().is_unproven_fork();
        let is_news = self.noted_unproven_fork.replace(is_unproven) != Some(is_unproven);
        if is_news {
            driver.note_fork(is_unproven);
        }
        is_news
    }
}
