//! How a manifest names a segment.

use serde::{Deserialize, Serialize};

use crate::SegmentId;

/// One closed segment. This is a disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentFile {
    pub id: SegmentId,
    /// Where its last block starts, which holds its index.
    pub index_offset: u64,
    pub bytes: u64,
}
