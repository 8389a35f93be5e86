//! Every reason for which a node answers `overloaded`, and what each asks of its client (`docs/internals/flow-control.md`).

use std::time::Duration;

use crate::{CallError, ErrorCode, Timeouts};

/// What a node has too much of.
///
/// ```
/// use loom_protocol::{Overload, Timeouts};
///
/// let error = Overload::UnreadCalls.error(Timeouts::STANDARD);
/// assert_eq!((error.is_declined, error.after_ms), (true, Some(1000)));
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Overload {
    /// A player's connections, of which it may have so many.
    #[error("a player may have {0} connections to a node")]
    CallerConnections(usize),
    /// A caller's messages.
    #[error("this caller may send a node {rate} messages a second, and fewer if they or their replies are large")]
    CallerRate {
        /// How many it may send in a second.
        rate: u32,
        /// How long that rate takes to pay for the excess.
        debt: Duration,
    },
    /// The memory of a caller's connections, which may take so many MiB.
    #[error("this caller's connections may take {0} MiB of a node's memory")]
    CallerMemory(usize),
    /// Messages that a connection's client has not read.
    #[error("this connection has too much that it has not read")]
    UnsentMessages,
    /// Calls that a lane has not read.
    #[error("too many calls are waiting to be read")]
    UnreadCalls,
    /// A connection's open calls, of which it may have so many.
    #[error("this connection may have {0} calls in flight, and as many duplicates of them")]
    ConnectionCalls(usize),
    /// A lane's open calls. This random number keeps clients that were refused together from coming back together.
    #[error("this node has too many open calls")]
    NodeCalls(u64),
    /// The calls of a client whose pause lasts for so much longer.
    #[error("this client was asked to pause")]
    Pausing(Duration),
    /// The calls of a client that has had one declined, with this pause.
    #[error("an earlier call of this client must be sent again first")]
    EarlierCall(Duration),
    /// The calls that wait at a shard.
    #[error("too many calls are waiting")]
    Queue {
        /// How long the client should stay away.
        pause: Duration,
        /// Whether it is certain that no shard has applied the call, or will.
        is_untaken: bool,
    },
    /// A subject's retry records at a shard.
    #[error(
        "this subject has too many retry records here: send `ack`, use fewer client names, or wait until they expire"
    )]
    RetryRecords,
    /// A shard's tasks.
    #[error("{}", Overload::TASKS)]
    Tasks,
    /// A player's share of a context's pending follow-ups.
    #[error("a context has too many follow-ups on their way for this caller to add another")]
    FollowUps,
    /// The views that a lane keeps for mirrors.
    #[error("this node has no memory for so many views: mirror fewer")]
    Views,
}

impl Overload {
    /// The message of [`Self::Tasks`].
    pub const TASKS: &str = "a shard has too many tasks for this call to start another";

    /// The error, with its pause. It declines the call if that has certainly not been taken.
    #[cold]
    pub fn error(self, timeouts: Timeouts) -> CallError {
        let (short, long) = (timeouts.queue_target(), timeouts.queue_limit());
        let (pause, is_declined) = match self {
            Self::CallerConnections(_) | Self::CallerMemory(_) | Self::UnsentMessages => (short, false),
            Self::CallerRate { debt, .. } => (debt + long, false),
            Self::UnreadCalls => (long, true),
            Self::ConnectionCalls(_) => (short, true),
            Self::NodeCalls(random) => (long * (1000 + (random % 2000) as u32) / 1000, true),
            Self::Pausing(pause) | Self::EarlierCall(pause) => (pause, true),
            Self::Queue { pause, is_untaken } => (pause, is_untaken),
            // An `ack` that has not freed the subject at once will usually have by then.
            Self::RetryRecords => (4 * short, false),
            Self::Tasks | Self::FollowUps => (long, false),
            Self::Views => (2 * long, false),
        };
        let after_ms = Some(pause.as_micros().div_ceil(1000).try_into().unwrap_or(u32::MAX));
        CallError { after_ms, is_declined, ..CallError::new(ErrorCode::Overloaded, self.to_string()) }
    }
}
