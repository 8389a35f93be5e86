//! `POST /v1/forget`: drops a node from the directory now, and not only when it has long been gone.

use loom_cluster::Membership;
use loom_units::{Moment, NodeId};

use super::error::ApiError;

/// The directory must have what the root shard's leader knows of the node, since it may have returned unseen.
pub(super) fn forget(now: Moment, name: &str, membership: &mut Membership) -> Result<(), ApiError> {
    let (directory, node) = (membership.directory(), NodeId::of(name));
    if directory.node(node).is_none() {
        return Err(ApiError::new(404, "no_such_node", format!("no node is named `{name}`")));
    } else if directory.is_up(node) {
        return Err(ApiError::new(409, "node_up", format!("{name} is running. Drain it and stop it first")));
    } else if directory.is_in_a_shard(node) {
        let why = format!(
            "some shards still have a replica at {name}. Those are replaced once another machine can take them"
        );
        return Err(ApiError::new(409, "node_needed", why));
    }
    membership.forget(now, node);
    Ok(())
}
