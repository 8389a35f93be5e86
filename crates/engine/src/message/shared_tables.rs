//! What shards say to each other about the tables that the root publishes.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::routes::Route;

/// See [`BetweenShards::Sharing`](crate::BetweenShards::Sharing).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Sharing {
    /// Asks the owner of `/` for what the sender lacks.
    Ask(SharingAsk),
    /// Answers the question with this token.
    Answer(u64, SharingAnswer),
    /// This revision has taken effect at the sender.
    Floor(u64),
}

/// See [`Sharing::Ask`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SharingAsk {
    pub(crate) token: u64,
    pub(crate) floor: u64,
    /// The latest revision that the asker has whole.
    pub(crate) held: u64,
    /// The revision of which it has a part, and the last key of that.
    pub(crate) partial: Option<(u64, ByteBuf)>,
    /// An event waits to hear whether anything has been published at all.
    pub(crate) needs_proof: bool,
}

/// See [`Sharing::Answer`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SharingAnswer {
    /// The sender does not own `/`, or `/` is being restored.
    NotHere(Option<Route>),
    /// The asker has the latest revision, and this one is in effect. If the asker needs proof, this is sent after commit.
    InEffect(u64),
    /// More of the latest revision. It is sent after commit.
    Piece {
        /// Its number.
        revision: u64,
        /// A run of puts.
        cells: ByteBuf,
        /// Whether the revision has no more.
        is_last: bool,
    },
}
