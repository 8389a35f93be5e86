//! The work that one view may do in one turn of its lane.

/// About how many entries one slice takes in, renders or removes.
const SLICE_ENTRIES: usize = 2048;
/// A value counts as one more entry for each so many bytes.
const ENTRY_BYTES: usize = 256;

/// How many entries a slice has dealt with.
#[derive(Default)]
pub(super) struct Effort(usize);

impl Effort {
    pub(super) fn entries(&self) -> usize {
        self.0
    }

    pub(super) fn is_spent(&self) -> bool {
        self.0 >= SLICE_ENTRIES
    }

    /// It is at least one, so that whatever has been begun gets on.
    pub(super) fn left(&self) -> usize {
        SLICE_ENTRIES.saturating_sub(self.0).max(1)
    }

    pub(super) fn spend(&mut self, entries: usize) {
        self.0 += entries;
    }

    pub(super) fn spend_on_value(&mut self, bytes: usize) {
        self.0 += 1 + bytes / ENTRY_BYTES;
    }
}
