//! Tells whether a backup is of a history that a cluster has had. A fork has an id of its own, but keeps its original's shards.

use anyhow::Result;
use loom_client::Operator;
use loom_protocol::Stamp;
use serde::Deserialize;

use super::file::Header;
use super::{mixing, old_nodes};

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

    pub(super) fn addresses(&self) -> Vec<String> {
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

    /// Whether the subtree went from here to the cluster that has backed it up.
    pub(super) fn is_origin_of(&self, header: &Header) -> bool {
        let mut sources = header.sources.iter().filter(|source| mixing::overlaps(source, &header.root));
        sources.any(|it| (it.cluster.is_some() && it.cluster == self.cluster) || self.has_shard_of(it.stamp))
    }

    fn has_shard_of(&self, stamp: Stamp) -> bool {
        self.shards.iter().any(|it| it.id == format!("{:016x}", stamp.shard))
    }
}
