//! The order of deploys, and which of them was the last to reach every node.

use loom_protocol::schema::{Kind, SchemaId};
use loom_units::NodeId;

use super::{Directory, Importance, Key};
use crate::{DeployRecord, NodeRecord, ShardRecord};

impl Directory {
    /// The record of a deploy that begins now.
    pub(crate) fn next_deploy(&self, id: SchemaId) -> DeployRecord {
        let last = self.deploys.values().map(|&(number, _)| number).fold(self.last_completed(), u64::max);
        DeployRecord { id, number: last.saturating_add(1) }
    }

    /// The deploy of this build, if it has replaced another on every node that may come back, and no record says so yet.
    pub(crate) fn newly_completed(&self, id: SchemaId) -> Option<DeployRecord> {
        // A record of version 0 is from this node's disk, and a node that is up without a schema may yet get its old one back.
        let has_it = |node: &NodeRecord| node.version > 0 && node.schema.map_or(!node.is_up(), |it| it == id);
        let number = self.deploy_of(id);
        let is_news = self.builds.len() > 1 && number > self.last_completed();
        // A minority may have called the others lost by mistake, while those serve on.
        let can_do_without_the_lost = |shard: &ShardRecord| {
            let is_lost = |&&id: &&NodeId| self.node(id).is_some_and(NodeRecord::is_written_off);
            shard.is_abandoned() || shard.members.iter().filter(is_lost).count() * 2 < shard.members.len()
        };
        let has_reached_all = || self.nodes().all(|(_, node)| node.is_written_off() || has_it(node));
        (is_news && has_reached_all() && self.shards().all(can_do_without_the_lost))
            .then_some(DeployRecord { id, number })
    }

    /// Whether a later deploy than this build's has reached every node. It counts only once its kinds are known.
    pub(crate) fn is_superseded(&self, id: SchemaId) -> bool {
        let Some((last, _)) = self.completed.filter(|(it, _)| it.id != id && it.number > self.deploy_of(id)) else {
            return false;
        };
        let known = Vec::from_iter(self.kinds().iter().map(Kind::digest));
        self.builds.get(&last.id).is_some_and(|build| build.kinds.iter().all(|kind| known.contains(kind)))
    }

    pub(super) fn deploy_of(&self, id: SchemaId) -> u64 {
        self.deploys.get(&id).map_or(0, |&(number, _)| number)
    }

    fn last_completed(&self) -> u64 {
        self.completed.map_or(0, |(deploy, _)| deploy.number)
    }

    pub(super) fn merge_deploy(&mut self, DeployRecord { id, number }: DeployRecord) -> bool {
        let is_news = number > self.deploy_of(id);
        if is_news {
            let changed = self.log_change(Key::Deploy(id), self.deploys.get(&id).map(|it| it.1), Importance::Shape);
            self.deploys.insert(id, (number, changed));
        }
        is_news
    }

    pub(super) fn merge_completed(&mut self, deploy: DeployRecord) -> bool {
        let is_news = self.completed.is_none_or(|(old, _)| (deploy.number, deploy.id) > (old.number, old.id));
        if is_news {
            let changed = self.log_change(Key::Completed, self.completed.map(|it| it.1), Importance::Shape);
            self.completed = Some((deploy, changed));
        }
        is_news
    }
}
