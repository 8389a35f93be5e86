//! Warns of contexts that are close to [`STATE_BYTES`], while there is time to split them.

use super::{Slot, State};
use crate::limits::STATE_BYTES;

pub(crate) const NEARLY_FULL_BYTES: usize = STATE_BYTES / 4 * 3;

impl State {
    /// The context at `slot` has grown beyond [`NEARLY_FULL_BYTES`].
    pub(crate) fn note_nearly_full(&mut self, slot: Slot) {
        let (context, bytes) = (&self.pages[slot].path, self.pages[slot].cells.bytes());
        if !self.nearly_full.contains(context) {
            tracing::warn!(%context, bytes, limit = STATE_BYTES, "a context is nearly full");
            self.nearly_full = self.nearly_full_contexts().chain([context]).cloned().collect();
        }
    }

    /// Those that have grown while they were nearly full, still are, and are resident.
    pub(crate) fn nearly_full_contexts(&self) -> impl Iterator<Item = &loom_protocol::Path> {
        let is_nearly_full = |slot: Slot| self.pages[slot].cells.bytes() > NEARLY_FULL_BYTES;
        self.nearly_full.iter().filter(move |context| self.find(context.as_str()).is_some_and(is_nearly_full))
    }
}
