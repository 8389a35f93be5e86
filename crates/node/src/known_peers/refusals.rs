//! The nodes that this one has lately refused, or been refused by. The log and `status` tell of them.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_lane::ClusterMismatch;
use loom_units::Moment;
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::os::clock;
use crate::peer_protocol::handshake::{Hello, Refusal};

/// After a recovery election, a node that has yet to hear of it contests those that have, for a moment.
pub(crate) const CONTEST_TOLD_AFTER: Duration = Duration::from_secs(3);
const TOLD_AGAIN_AFTER: Duration = Duration::from_secs(300);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);
/// `advice` is for reading, and `refused` has the rest.
const MAX_ADVISED: usize = 3;
const COPY_REMEDY: &str = "One side was started from copies of the other's disks. Nothing passes between the two. Stop the \
                           copy, or make it a cluster of its own with the `fork` command";

/// By the other's name and peer address.
#[derive(Default)]
pub(crate) struct Refusals(Mutex<BTreeMap<(String, String), Refused>>);

struct Refused {
    why: String,
    since: Moment,
    latest: Moment,
    told: Option<Moment>,
}

impl Refusals {
    /// Returns the reason, in words.
    pub(crate) fn note(&self, other: &Hello, refusal: &Refusal, is_ours: bool) -> String {
        let (now, why, mut all) = (clock::moment(), explain(other, refusal, is_ours), self.0.lock());
        all.retain(|_, refused| now - refused.latest < FORGOTTEN_AFTER);
        let fresh = || Refused { why: String::new(), since: now, latest: now, told: None };
        let refused = all.entry(key(other)).or_insert_with(fresh);
        (refused.why, refused.latest) = (why.clone(), now);
        let is_lasting = !refusal.may_pass() || now - refused.since >= CONTEST_TOLD_AFTER;
        if refused.told.map_or(is_lasting, |told| now - told >= TOLD_AGAIN_AFTER) {
            refused.told = Some(now);
            tracing::warn!(node = other.name, address = other.peer_address, "refusing to work with a node: {why}");
        }
        why
    }

    pub(crate) fn forget(&self, other: &Hello) {
        self.0.lock().remove(&key(other));
    }

    pub(crate) fn complete_status(&self, status: &mut Value) {
        let (now, all) = (clock::moment(), self.0.lock());
        let lasting = || all.iter().filter(|(_, it)| it.told.is_some() && now - it.latest < FORGOTTEN_AFTER);
        let entries = lasting().map(|((node, address), it)| json!({ "node": node, "address": address, "why": it.why }));
        status["refused"] = entries.collect();
        if let Some(advice) = status["advice"].as_array_mut() {
            advice.extend(lasting().take(MAX_ADVISED).map(|((node, address), refused)| {
                Value::from(format!("This node does not work with {node} at {address}: {}.", refused.why))
            }));
        }
    }
}

fn key(other: &Hello) -> (String, String) {
    (other.name.clone(), other.peer_address.clone())
}

fn explain(other: &Hello, refusal: &Refusal, is_ours: bool) -> String {
    match refusal {
        Refusal::Mismatched(ClusterMismatch::OtherCluster) => {
            let id = other.standing.cluster.map(|id| format!(", {id}")).unwrap_or_default();
            format!("it belongs to another cluster{id}. Check --seeds and --data at both")
        }
        Refusal::Mismatched(ClusterMismatch::Diverged(shard)) => {
            format!("its cluster has another history of the shard {:016x}. {COPY_REMEDY}", shard.0)
        }
        Refusal::Mismatched(ClusterMismatch::Contested(shard)) => {
            format!("its cluster has another leader of the shard {:016x}. {COPY_REMEDY}", shard.0)
        }
        Refusal::Unvouched if is_ours => {
            "it has been through a recovery election that this node has missed, and no seed has vouched for it. It may have \
             been started from copied disks. If it is of this node's own cluster, add it to this node's --seeds"
                .into()
        }
        Refusal::Unvouched => "it has been away, and waits to hear of this node from its own --seeds".into(),
        Refusal::Namesake { address, .. } if is_ours => {
            format!("the running node at {address} has that name. Stop the second, or give it a --name of its own")
        }
        Refusal::Namesake { address, .. } => {
            format!("it knows the running node at {address} by this node's name. Stop one of the two")
        }
    }
}
