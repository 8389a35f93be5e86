//! What a lane and its engines tell each other, so that the lane can share its time out among them.

use std::time::Duration;

use crate::scheduling::time_slice::SLICE;

/// An engine's part of its lane's turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    /// For how long it may start calls in a turn. The last call may run over.
    pub turn: Duration,
    /// Whether it is led in another node's place, and gives way to the lane's own shards.
    pub is_guest: bool,
}

impl Share {
    /// That of each engine on a lane without guests. The lane reads calls for one slice. This leaves room for those beside
    /// what other lanes send, so that none is queued needlessly.
    pub const USUAL: Self = Self { turn: SLICE.saturating_mul(2), is_guest: false };
}

/// What an engine made of its last turn.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    /// The time that its calls took.
    pub spent: Duration,
    /// Whether it left calls, timers or follow-ups for lack of time.
    pub is_behind: bool,
    /// Whether it has narrowed the windows of some clients, who may therefore want more than they send.
    pub holds_clients_back: bool,
}
