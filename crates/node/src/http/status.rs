//! What `status` says of this process, beside what the first lane says of the cluster.

use serde_json::{Value, json};

use crate::node::Node;
use crate::transport::key_watch;

pub(super) fn complete(node: &Node, status: &mut Value) {
    let unreachable = node.failed_dials.list();
    let seeds = &node.config.settings.identity.seeds;
    let is_unfounded = status["founded"] == false;
    if let Some(advice) = status["advice"].as_array_mut()
        && is_unfounded
        && unreachable.iter().any(|entry| seeds.contains(&entry.address))
    {
        let first =
            "This node can't reach some of its seeds, which may belong to a founded cluster. Check --seeds first.";
        advice.insert(0, first.into());
    }
    if let (Some(advice), Some(keys)) = (status["advice"].as_array_mut(), &node.config.keys) {
        advice.extend(key_watch::advice(keys).into_iter().map(Value::from));
    }
    status["peer_protocol"] = crate::PEER_PROTOCOL.into();
    status["unreachable"] = json!(unreachable);
    node.refusals.complete_status(status);
    node.config.cluster.complete_status(status);
}
