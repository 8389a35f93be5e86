//! What a gateway and a shard say to each other about who is still connected.
//!
//! A *roll* is the set of visits for which one gateway vouches at one shard. Both keep it in memory only. The gateway sends its
//! changes, one numbered call at a time, and a call without any keeps the whole roll alive.

use std::time::Duration;

use loom_protocol::Path;
use loom_units::Silence;
use serde::{Deserialize, Serialize};

use crate::routes::Route;

/// Renews a roll, and changes it. It is repeated unchanged until it is answered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RollCall {
    /// A random number that names the roll.
    pub roll: u64,
    /// Counts from 1, which begins the roll.
    pub number: u64,
    /// The addresses of visits, each with whether it is on the roll from now on.
    pub changes: Vec<(Path, bool)>,
}

impl RollCall {
    /// A shard drops a roll of which it has heard nothing for this long.
    pub const LEASE: Duration = Silence::Stuck.after();
    /// The most visits that a call or an answer names.
    pub const MAX_VISITS: usize = 1024;
}

/// What a shard says of a roll.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RollAnswer {
    /// It has taken in the call with this number, and has struck these visits off. If there are any, this is sent after commit.
    Heard(u64, Vec<(Path, Absence)>),
    /// It has struck a visit off, so the next call should come at once. It is sent after commit.
    HasNews,
    /// It does not have the roll, as after a failover. The gateway is to begin a new one.
    Unknown,
}

/// Tells the shard to which a context has gone of the visits for which nobody vouched when it left. They would otherwise never lapse
/// while it keeps changing owner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Absentees {
    /// The context's new address.
    pub context: Path,
    /// Their tickets, each with the time that the visit has left.
    pub visits: Vec<(String, Duration)>,
    /// How many shards have passed this on.
    pub redirects: u8,
}

/// Why a visit was struck off a roll.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Absence {
    /// The context at its address does not have it.
    Over,
    /// This shard does not own its context, and knows this much of who does.
    Elsewhere(Option<Route>),
}
