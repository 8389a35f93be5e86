//! What an operator is told of the events that are stuck.

use std::time::Duration;

use loom_protocol::Path;
use loom_units::ShardId;

/// An event that is stuck.
#[derive(Clone, Debug)]
pub struct Wait {
    /// Its target.
    pub context: Path,
    /// Its method.
    pub event: String,
    /// How long ago it arrived.
    pub waited: Duration,
    /// What it is behind.
    pub behind: String,
    /// The shard that has to act, if one is known.
    pub shard: Option<ShardId>,
}
