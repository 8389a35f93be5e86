//! Tells whether a backup is of a history that a cluster has had. A fork has an id of its own, but keeps its original's shards.

use anyhow::Result;
use loom_client::Operator;
use loom_protocol::Stamp;
use loom_protocol::backup::Lineage;
use serde::Deserialize;

use super::file::Header;
use super::old_nodes;

/// Begins an entry of a cluster's own lineage that names a backup which it has restored. No file has those entries.
const BACKUP_MARK: char = '@';
const PASSAGE_MARK: char = '~';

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

    /// What a backup of this cluster, which has that lineage, says of its contexts.
    pub(super) fn lineage_of_backup(&self, own: Lineage) -> Lineage {
        let clusters = own?.into_iter().filter(|it| !it.starts_with(BACKUP_MARK));
        Some(clusters.chain([self.root_shard.clone()?]).collect())
    }

    /// Whether the backup's cluster has had contexts that have been in this one, if the two lineages tell.
    ///
    /// They have if they went from here to there. They may have if both clusters got some from a third, under whatever owners,
    /// unless this one has only had other subtrees of this very backup.
    pub(super) fn has_had_contexts_of(&self, header: &Header, own: &Lineage) -> Option<bool> {
        let theirs = header.lineage.as_ref()?;
        if theirs.contains(self.root_shard.as_ref()?) {
            return Some(true);
        }
        let (own, mark) = (own.as_ref()?, mark_of(header));
        let has_had_others = own.iter().any(|it| it.starts_with(BACKUP_MARK) && *it != mark);
        (!has_had_others || own.is_disjoint(theirs)).then_some(false)
    }

    fn has_shard_of(&self, stamp: Stamp) -> bool {
        self.shards.iter().any(|it| it.id == format!("{:016x}", stamp.shard))
    }
}

/// What a restore of the backup adds to its cluster's lineage.
pub(super) fn heritage(header: &Header) -> Lineage {
    let passage = passage_of(header).filter(|_| header.extent().has_every_context());
    Some(header.lineage.clone()?.into_iter().chain([mark_of(header)]).chain(passage).collect())
}

/// Whether a cluster with this lineage goes on, by however many restores, from the backup's whole world as of that or a later moment.
pub(super) fn has_come_through(own: &Lineage, header: &Header) -> bool {
    let (Some(own), Some(passage)) = (own, passage_of(header)) else { return false };
    let cluster = passage.split_inclusive(PASSAGE_MARK).next().unwrap_or_default();
    own.range(passage.clone()..).next().is_some_and(|later| later.starts_with(cluster))
}

/// An entry of a lineage for a moment of one cluster. Those of later moments sort after it, since a whole world's cut raises
/// all its clocks. A rescue has no lineage.
fn passage_of(header: &Header) -> Option<String> {
    Some(format!("{}{PASSAGE_MARK}{:016x}", header.cluster.as_ref()?, header.stamp.clock))
}

fn mark_of(header: &Header) -> String {
    format!("{BACKUP_MARK}{}", header.stamp)
}
