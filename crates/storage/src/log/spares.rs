//! How many purged files are kept to be written over, which costs much less than writing new ones.
//!
//! A log whose shards have long periods grows and shrinks by more than its usual spares. It earns more by having had to make
//! files again that a purge had removed. So a log that was large just once gives all that room back.

/// What has been earned fades by one part in so many at each purge.
const FADING: u64 = 64;

/// All sizes are of the append queue and the spares together.
#[derive(Default)]
pub(super) struct SpareAllowance {
    earned_bytes: u64,
    /// What purges have removed, and the log has not made again.
    removed_bytes: u64,
    after_last_purge: u64,
}

impl SpareAllowance {
    /// How much more than usual a purge may keep, if the files take `bytes` now.
    pub(super) fn begin_purge(&mut self, bytes: u64) -> u64 {
        let made_again = bytes.saturating_sub(self.after_last_purge).min(self.removed_bytes);
        self.removed_bytes -= made_again;
        self.earned_bytes = self.earned_bytes - self.earned_bytes.div_ceil(FADING) + made_again;
        self.after_last_purge = bytes;
        self.earned_bytes
    }

    pub(super) fn end_purge(&mut self, bytes: u64) {
        let removed_bytes = std::mem::replace(&mut self.after_last_purge, bytes).saturating_sub(bytes);
        self.removed_bytes = removed_bytes.max(self.removed_bytes - self.removed_bytes.div_ceil(FADING));
    }
}
