//! Tells whether a backup is of a history that a cluster has had. A fork has an id of its own, but keeps its original's shards.

use anyhow::Result;
use loom_client::Operator;
use serde::Deserialize;

use super::file::Header;

/// All of it is empty in a node that is in no cluster.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Kinship {
    pub(super) cluster: Option<String>,
    pub(super) root_shard: Option<String>,
    shards: Vec<Shard>,
}

#[derive(Deserialize)]
struct Shard {
    id: String,
}

impl Kinship {
    pub(super) async fn of(operator: &Operator) -> Result<Self> {
        Ok(operator.get("status", &[]).await?)
    }

    pub(super) fn shares_history_with(&self, header: &Header) -> bool {
        // A backup of an earlier release names only the shard that has cut it.
        let shard = header.root_shard.clone().unwrap_or_else(|| format!("{:016x}", header.stamp.shard));
        (header.cluster.is_some() && header.cluster == self.cluster) || self.shards.iter().any(|it| it.id == shard)
    }
}
