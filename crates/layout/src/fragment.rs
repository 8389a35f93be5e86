//! How the parts of a backup hold cells.

use serde::{Deserialize, Serialize};

/// The version of the form of a part's cells. The command converts those of earlier ones as it reads them.
pub const LAYOUT: u32 = 8;
/// A chunk is imported by one event, so it is small, and has few pages.
pub const CHUNK_BYTES: usize = 128 << 10;

/// A cell, or a stretch of one whose value is too long for a chunk. A part's `cells` are these, end to end.
#[derive(Serialize, Deserialize)]
pub struct Fragment<'a> {
    /// The cell's key.
    #[serde(with = "serde_bytes")]
    pub key: &'a [u8],
    /// Its value, or the next stretch of that.
    #[serde(with = "serde_bytes")]
    pub value: &'a [u8],
    /// Whether the value ends here.
    pub is_last: bool,
}
