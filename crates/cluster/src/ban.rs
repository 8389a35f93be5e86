//! The record of a subject that an operator has banned.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Every lane of every node holds all bans, and those that have ended too.
pub const MAX_BANS: usize = 1 << 15;
/// How long directories keep the record of a ban's end at least. The root shard's log keeps it for good.
pub(crate) const ENDED_BANS_KEPT: Duration = Duration::from_secs(7 * 86_400);

/// A subject that no node lets in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BanRecord {
    /// As handlers see it.
    pub subject: std::sync::Arc<str>,
    /// Higher than that of the record it replaces, and no lower than the time when it was made, in Unix ms.
    pub version: u64,
    /// When the ban ends, in Unix ms. Zero lifts it, and `u64::MAX` is for good.
    pub until_ms: u64,
}

impl BanRecord {
    /// Of two records for one subject, that with the higher rank holds.
    pub fn rank(&self) -> (u64, u64) {
        (self.version, self.until_ms)
    }
}
