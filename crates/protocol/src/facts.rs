//! How a consumer reads a feed of facts: by ordinary calls to a context that Loom keeps for the feed.

use serde::{Deserialize, Serialize};

use crate::{BadPath, Path};

/// The kind of that context.
pub const KIND: &str = "loom.feed";
/// Starts the names of all the methods of feeds.
pub const METHODS: &str = "loom.feed.";
/// The query that gives the next batch. Its arguments are a [`Place`].
pub const READ: &str = "loom.feed.read";
/// The event that stores a consumer's [`Place`].
pub const ACK: &str = "loom.feed.ack";
/// The follow-up that brings a shard's records to their feed.
pub const APPEND: &str = "loom.feed.append";

/// Where a consumer is in a feed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Place {
    /// The consumer's name.
    pub consumer: String,
    /// The cursor of the last batch that it has had. Without one, it reads on from where it has acknowledged.
    pub cursor: Option<String>,
}

/// The context of the feed with this name.
pub fn address_of(feed: &str) -> Result<Path, BadPath> {
    Path::root().child(KIND, feed)
}
