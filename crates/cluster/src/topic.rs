//! The parts of the directory that a node asks a leader for, when gossip is not sure enough.

use loom_units::NodeId;
use serde::{Deserialize, Serialize};

/// Some of a directory's records.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Topic {
    /// The rules of placement that are in force.
    Rules,
    /// The rule of this target.
    Rule(String),
    /// All bans.
    Bans,
    /// The ban of this subject.
    Ban(String),
    /// What builds have stored, and which of them the nodes run.
    Schemas,
    /// Whom the cluster serves.
    Gate,
    /// This node.
    Node(NodeId),
}
