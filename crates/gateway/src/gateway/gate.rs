//! Keeps callers from a world that is not theirs to see yet: one that is being restored, a fork that may not be whole, or
//! one that may have been founded by mistake beside the real one.
//!
//! Whatever a closed gate keeps out gets a retryable error at once, so that its client can try another node.

use loom_cluster::Directory;
use loom_protocol::{CallError, Caller, ErrorCode, Role};

/// Whom a gateway serves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Gate {
    #[default]
    Open,
    /// Operators only.
    LacksId,
    /// The same.
    UnprovenFork,
    /// Nobody but the restore.
    Restoring,
    /// Nobody. A call that waited could find a cluster that was founded for a restore.
    Unfounded,
}

impl Gate {
    /// A node `lacks_id` if it is secure, and nothing but its data directory names its cluster.
    pub(super) fn of(directory: &Directory, lacks_id: bool) -> Self {
        match directory.gate() {
            _ if directory.config().is_none() => Self::Unfounded,
            gate if gate.is_restoring => Self::Restoring,
            _ if lacks_id => Self::LacksId,
            _ if directory.is_unproven_fork() => Self::UnprovenFork,
            _ => Self::Open,
        }
    }

    #[inline]
    pub(super) fn check(self, caller: &Caller) -> Result<(), CallError> {
        let why = match self {
            Self::Open => return Ok(()),
            Self::LacksId | Self::UnprovenFork if caller.role == Role::Operator => return Ok(()),
            Self::LacksId => "this node serves only operators until it is given its cluster's id. See `loom status`",
            Self::UnprovenFork => "this fork serves only operators until it has been found whole. See `loom status`",
            Self::Restoring => "the world is being restored",
            Self::Unfounded => "this node knows of no cluster yet",
        };
        Err(CallError::new(ErrorCode::Unavailable, why))
    }
}
