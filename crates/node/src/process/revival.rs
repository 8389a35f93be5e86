//! Stops, for good, a cluster that has gone on from old disks, once it has met the one that went on without them.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use loom_units::ShardId;

use crate::node::Node;
use crate::peers;

/// How long the node takes at most to tell the others of its side, each of which does the same.
const TELLING_LIMIT: Duration = Duration::from_millis(500);

/// Marks the data directory and tells the linked nodes. Returns what to tell the operator.
pub(super) fn end(node: &Arc<Node>, shard: ShardId) -> String {
    let data = &node.config.data;
    let why = explanation(data, shard);
    if let Err(error) = loom_storage::Provenance::bar(data, &why) {
        tracing::error!(%error, "can't mark the data directory, so don't start this node again");
    }
    let telling = async { tokio::time::timeout(TELLING_LIMIT, peers::spread_revival(node.clone(), shard)).await };
    if node.acceptor.block_on(telling).is_err() {
        tracing::error!("some nodes of this side have not been told, so stop them yourself");
    }
    why
}

fn explanation(data: &Path, shard: ShardId) -> String {
    let data = data.display();
    format!(
        "An old disk, beside empty ones or `loom lost`, has revived an old state of this cluster: its shard {:016x} had gone on among other nodes, which serve it. \
         They lack what this side has confirmed since. To get at that, give this side's directories to `loom rescue`, or run \
         `fork --data {data} --label LABEL` on each. To join those nodes, start with an empty directory",
        shard.0
    )
}
