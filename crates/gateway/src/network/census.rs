//! What gateways say to each other about a context's watchers. Any of it may be lost.

use loom_units::NodeId;
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub enum Census {
    /// For the lane that leads the context.
    Count { watchers: u32, wants_plan: bool },
    /// From that lane.
    Plan(Plan),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Plan {
    pub(crate) is_crowd: bool,
    /// How many watchers the receiving lane is to keep.
    pub(crate) keep: u64,
    /// Where the others are to go, each with the number that it has room for.
    pub(crate) hosts: Vec<(NodeId, u64)>,
}
