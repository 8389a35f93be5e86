//! What shards say to each other about the tables that the root publishes.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::routes::Route;

/// See [`BetweenShards::Sharing`](super::BetweenShards::Sharing).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Sharing {
    /// Asks the owner of `/` for what the sender lacks.
    Ask(SharingAsk),
    /// Answers the question with this token.
    Answer(u64, SharingAnswer),
    /// Says nothing but what [every message](super::Sender) does.
    Floor,
}

/// See [`Sharing::Ask`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SharingAsk {
    pub token: u64,
    pub floor: u64,
    /// The latest revision that the asker has whole.
    pub held: u64,
    /// The editions that it has whole.
    pub editions: Vec<u64>,
    /// The edition of which it has a part, and the last key of that.
    pub partial: Option<(u64, ByteBuf)>,
    /// The answer is to come from a shard that still owns `/`, since events would wait without one.
    pub needs_proof: bool,
    /// A reader waits for the root to be upgraded to this version.
    pub needs_version: Option<u32>,
}

/// See [`Sharing::Answer`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SharingAnswer {
    /// The sender does not own `/`, or `/` is being restored.
    NotHere(Option<Route>),
    /// The asker has the revision that is being handed out. If it needs proof, this is sent after commit.
    UpToDate {
        /// The root's version.
        version: u32,
    },
    /// More of the revision that is being handed out. It is sent after commit.
    Piece {
        /// The encoded manifest of the one that is handed out.
        manifest: ByteBuf,
        /// None if the asker has all its editions.
        piece: Option<TablePiece>,
    },
}

/// See [`SharingAnswer::Piece`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TablePiece {
    pub edition: u64,
    /// A run of puts.
    pub cells: ByteBuf,
    /// Whether the edition has no more.
    pub is_last: bool,
}
