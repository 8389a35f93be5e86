//! The entries by which a log tells its replicas of a backup's cut.

use serde::{Deserialize, Serialize};

/// A step of a cut. The number tells the cuts of one term apart.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutMark {
    /// The pages as of this entry may become the shard's share of a backup.
    Held(u64),
    /// They have, and the backup has this name.
    Confirmed(u64, String),
    /// They will not.
    Dropped(u64),
}
