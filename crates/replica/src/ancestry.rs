//! What a disk has been before, so that a rollback guard which missed some of its runs does not take it for an old one.
//!
//! A node that runs once with another guard directory begins a new lineage there. Back under the first, its disk is newer
//! than that guard's mark, and only the disk can say so.

use serde::{Deserialize, Serialize};

use crate::{FlushMark, RecoveryStatus};

/// The ancestry is written with every append, at about seven bytes for each lineage.
const MAX_LINEAGES: usize = 8;

/// The last flush mark of each lineage that this disk has had before its present one, oldest first, but for those that no
/// guard was told of.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ancestry(Vec<ShortMark>);

/// A flush mark whose lineage is known by its lower half.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortMark {
    pub(crate) lineage: [u8; 4],
    serial: u64,
}

impl ShortMark {
    /// Whether the disk that was at `other` has flushed more since.
    pub fn is_beyond(self, other: Self) -> bool {
        self.lineage == other.lineage && self.serial > other.serial
    }
}

impl From<FlushMark> for ShortMark {
    fn from(mark: FlushMark) -> Self {
        Self { lineage: (mark.lineage as u32).to_le_bytes(), serial: mark.serial }
    }
}

impl Ancestry {
    /// The best recovery status that the rollback guard allows a log that was found at `mark`.
    pub(crate) fn judge(&self, mark: FlushMark, guarded_mark: Option<FlushMark>) -> RecoveryStatus {
        match guarded_mark {
            Some(guarded) if guarded.lineage == mark.lineage && guarded.serial <= mark.serial => {
                RecoveryStatus::Trusted
            }
            Some(guarded) if !self.has_passed(guarded) => RecoveryStatus::Stale,
            // A guard that has missed a lineage knows no more of it than one that a reboot has cleared.
            _ => RecoveryStatus::Unverified,
        }
    }

    /// The lineage has ended at this mark.
    pub(crate) fn add(&mut self, mark: FlushMark) {
        if self.0.len() >= MAX_LINEAGES {
            self.0.remove(0);
        }
        self.0.push(mark.into());
    }

    pub(crate) fn last(&self) -> Option<ShortMark> {
        self.0.last().copied()
    }

    fn has_passed(&self, mark: FlushMark) -> bool {
        self.0.iter().any(|&end| end == mark.into() || end.is_beyond(mark.into()))
    }
}
