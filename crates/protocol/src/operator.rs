//! The answers to the operator's calls that both nodes and their callers have types for.
//!
//! The fields that `docs/protocol.md` fixes must be present. Those that `docs/operator-api.md` adds have defaults.

use serde::{Deserialize, Serialize};

/// The fixed part of the answer to `GET /v1/status`: the cluster as one node sees it.
///
/// ```
/// use loom_protocol::operator::Status;
///
/// fn may_restart_a_node(status: &Status) -> bool {
///     status.ready && status.tolerates >= 2
/// }
/// ```
#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    /// Whether the cluster is founded and every context is served.
    pub ready: bool,
    /// How many more machines may be lost right now.
    pub tolerates: i64,
    /// Every node that is known.
    pub nodes: Vec<NodeStatus>,
}

/// One node in a [`Status`].
///
/// ```
/// # fn example(status: loom_protocol::operator::Status) {
/// for node in &status.nodes {
///     println!("{} is {}, and runs {} events a second.", node.name, node.state, node.events_per_s);
/// }
/// # }
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Its name.
    pub name: String,
    /// The `host:port` that clients dial.
    pub address: String,
    /// `up`, `down` or `draining`.
    pub state: String,
    /// How many contexts it hosts.
    pub contexts: u64,
    /// Its present load.
    pub events_per_s: f64,
    /// The unit of failure that it runs on.
    #[serde(default)]
    pub machine: String,
    /// A larger unit of failure.
    #[serde(default)]
    pub zone: Option<String>,
    /// How many cores it has.
    #[serde(default)]
    pub cores: u64,
    /// The share of them that it uses, 0 to 1.
    #[serde(default)]
    pub cpu: f64,
    /// The work that its calls need, as a share of what it can do. Above 1, calls queue up.
    #[serde(default)]
    pub load: f64,
    /// How much state the shards that it leads hold in memory.
    #[serde(default)]
    pub resident_bytes: u64,
    /// The share of the memory allowed for that state which is taken, 0 to 1.
    #[serde(default)]
    pub memory: f64,
    /// What its replicas hold on disk, without garbage.
    #[serde(default)]
    pub stored_bytes: u64,
    /// Its disk's budget, less what the log takes, if that is known.
    #[serde(default)]
    pub disk_bytes: Option<u64>,
    /// If it is down and has announced that: for how many more seconds its replicas are left in place.
    #[serde(default)]
    pub away_s: Option<u64>,
    /// How many shards it leads.
    #[serde(default)]
    pub leads: u64,
    /// How many shards it has a replica of.
    #[serde(default)]
    pub copies: u64,
    /// Whether it has been given up for good.
    #[serde(default)]
    pub lost: bool,
    /// Whether it has been drained, so that no shard needs it.
    #[serde(default)]
    pub may_stop: bool,
}

/// The answer to `GET /v1/where`: where a context lives.
///
/// ```
/// use loom_protocol::operator::Placement;
///
/// let answer = r#"{"node": "n2", "address": "10.0.0.3:7700", "copies": ["n0", "n1", "n2", "n3", "n4"]}"#;
/// let placement: Placement = serde_json::from_str(answer)?;
/// assert!(placement.copies.contains(&placement.node));
/// # serde_json::Result::Ok(())
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Placement {
    /// The node that runs its events.
    pub node: String,
    /// That node's `host:port`.
    pub address: String,
    /// The nodes that hold its copies, that one among them.
    pub copies: Vec<String>,
    /// The shard that owns it.
    #[serde(default)]
    pub shard: String,
}

/// One of the answer to `GET /v1/bans`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ban {
    /// As handlers see it.
    pub subject: String,
    /// When it ends, in Unix ms, unless it is for good.
    pub until: Option<u64>,
}
