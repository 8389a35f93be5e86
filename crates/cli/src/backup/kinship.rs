//! Tells whether a backup is of a history that a cluster has had. A fork has an id of its own, but keeps its original's shards.

use anyhow::Result;
use loom_client::Operator;
use loom_protocol::Stamp;
use serde::Deserialize;

use super::file::Header;
use super::old_nodes;

/// All of it is empty in a node that is in no cluster.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Kinship {
    pub(super) cluster: Option<String>,
    pub(super) root_shard: Option<String>,
    shards: Vec<Shard>,
    nodes: Vec<Node>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Node {
    address: String,
}

#[derive(Deserialize)]
struct Shard {
    id: String,
}

impl Kinship {
    pub(super) async fn of(operator: &Operator) -> Result<Self> {
        Ok(operator.get("status", &[]).await?)
    }

    pub(super) fn addresses(&self) -> (Vec<String>, bool) {
        old_nodes::addresses(self.nodes.iter().map(|node| &node.address))
    }

    pub(super) fn shares_history_with(&self, header: &Header) -> bool {
        // A backup of an earlier release names only the shard that has cut it.
        let has_shard = |shard: &String| self.shards.iter().any(|it| it.id == *shard);
        self.has_taken(header) || header.root_shard.as_ref().map_or(self.has_shard_of(header.stamp), has_shard)
    }

    /// Whether the backup is of this very cluster, and not of a fork or its original. One from 0.1.0 is older than any fork.
    pub(super) fn has_taken(&self, header: &Header) -> bool {
        if header.cluster.is_some() { header.cluster == self.cluster } else { self.has_shard_of(header.stamp) }
    }

    /// Whether contexts have gone from here to the backup's cluster, by whatever way, if the file tells.
    pub(super) fn is_ancestor_of(&self, header: &Header) -> Option<bool> {
        Some(header.lineage.as_ref()?.contains(self.root_shard.as_ref()?))
    }

    fn has_shard_of(&self, stamp: Stamp) -> bool {
        self.shards.iter().any(|it| it.id == format!("{:016x}", stamp.shard))
    }
}
