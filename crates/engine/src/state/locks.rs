//! What can make a run wait: locks on cells, and barriers around subtrees.
//!
//! Only an intent's locks are needed for correctness, since a run is atomic. Claims exist so that nobody starves.

use serde::{Deserialize, Serialize};

use super::Piece;
use super::layout::Key;
use crate::{Age, AttemptId};

/// How a run uses a cell, or all the cells with a prefix.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Access {
    pub(crate) key: Key,
    pub(crate) usage: Usage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Usage {
    Read,
    Add,
    Write,
    ReadAll,
    WriteAll,
}

impl Usage {
    pub(crate) fn is_read(self) -> bool {
        matches!(self, Self::Read | Self::ReadAll)
    }

    fn is_range(self) -> bool {
        matches!(self, Self::ReadAll | Self::WriteAll)
    }
}

impl Access {
    pub(crate) fn conflicts(&self, key: &[u8], usage: Usage) -> bool {
        let commute = (self.usage.is_read() && usage.is_read()) || (self.usage == Usage::Add && usage == Usage::Add);
        !commute
            && (*self.key == *key
                || (self.usage.is_range() && key.starts_with(&self.key))
                || (usage.is_range() && self.key.starts_with(key)))
    }
}

pub(crate) struct Lock {
    pub(crate) access: Access,
    pub(crate) holder: Holder,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Holder {
    /// Stops every other attempt. `number` is the shard's clock when the intent was made.
    Intent { number: u64, attempt: AttemptId },
    /// A waiting job's place in the queue. It stops younger jobs from making intents. If `firm`, it also stops younger
    /// local events, which otherwise pass: they hold nothing, so they can't keep anybody waiting.
    Claim { job: u64, age: Age, firm: bool },
}

/// Keeps runs out of a piece of the tree, for a move or a wide read.
pub(crate) struct Barrier {
    pub(crate) owner: AttemptId,
    pub(crate) piece: Piece,
    pub(crate) age: Age,
    pub(crate) stops: Stops,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stops {
    /// Younger attempts that have no intent on this shard yet.
    NewIntents,
    Writes,
    Everything,
}

/// What a job waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Blocker {
    Intent(AttemptId),
    /// The claims of this job.
    Claim(u64),
    Barrier(AttemptId),
    /// The end of this job, which is the same client's previous event.
    Predecessor(u64),
    /// A watchdog's verdict on its handler.
    Suspicion,
}
