//! Dead letters as they are stored at their sender's address, and the sums over them.

use loom_protocol::Rejection;
use serde::{Deserialize, Serialize};

use super::{Pending, Record, Records};
use crate::layout::{DEAD_LETTER_SHARE, DEAD_LETTER_TALLY, Key, join};

/// What a [`DEAD_LETTER`](crate::layout::DEAD_LETTER) cell holds.
#[derive(Serialize, Deserialize)]
pub struct StoredLetter {
    pub pending: Pending,
    /// The receiver's answer.
    pub rejection: Rejection,
    /// Why the sender did not take it back.
    pub why: String,
    /// When it was kept, in Unix ms.
    pub at_ms: u64,
}

impl Record<'_> for StoredLetter {}

/// The cell that has the bytes of the dead letters which this caller's events have left.
pub fn share_key(caller: u64) -> Key {
    join(&[DEAD_LETTER_SHARE, &caller.to_be_bytes()])
}

/// What a [`DEAD_LETTER_TALLY`] cell holds: the sums over one address's dead letters.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct DeadLetterTally {
    pub count: u64,
    pub bytes: usize,
}

impl Record<'_> for DeadLetterTally {}

impl DeadLetterTally {
    pub fn of(page: Records<'_>) -> Self {
        page.read(DEAD_LETTER_TALLY).unwrap_or_default()
    }

    /// The tally of a page once its dead letter `key` has been stored or removed. None if no letter is left.
    pub fn after_write(page: Records<'_>, key: &[u8], stored: Option<&[u8]>) -> Option<Self> {
        let mut tally = Self::of(page);
        if let Some(replaced) = page.get(key) {
            tally.count = tally.count.saturating_sub(1);
            tally.bytes = tally.bytes.saturating_sub(key.len() + replaced.len());
        }
        if let Some(stored) = stored {
            tally.count += 1;
            tally.bytes += key.len() + stored.len();
        }
        Some(tally).filter(|tally| tally.count > 0)
    }

    /// Whether one page could hold so much. A backup with a larger tally is forged.
    pub fn is_possible(self) -> bool {
        self.count < 1 << 32 && self.bytes < 1 << 48
    }
}
