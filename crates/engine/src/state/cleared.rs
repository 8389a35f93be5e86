//! The cells that runs have cleared from large pages.
//!
//! To undo the clearing of a field, a write set would have to copy all its cells. From a large page they are cut out instead, and
//! kept as they are. If the clearing stands, they are freed over many turns.

use loom_pages::Cells;

use super::layout::{FieldId, ORDER};

/// About a tenth of a millisecond.
const ROWS_FREED_IN_A_TURN: usize = 8;

#[derive(Default)]
pub(crate) struct Cleared {
    /// Each with the place of its effect in the write set.
    undoable: Vec<(usize, Cells)>,
    discarded: Vec<Cells>,
}

impl Cleared {
    /// Whether to cut out the cells with this prefix. Only a field's will do, since no index of the shard is derived from those.
    pub(super) fn suits(page: &Cells, prefix: &[u8]) -> bool {
        page.is_large() && (FieldId::split(prefix).is_some() || prefix.starts_with(ORDER))
    }

    pub(super) fn keep(&mut self, place: usize, cells: Cells) {
        self.undoable.push((place, cells));
    }

    pub(super) fn bytes_since(&self, mark: usize) -> usize {
        self.undoable.iter().filter(|(place, _)| *place >= mark).map(|(_, cells)| cells.bytes()).sum()
    }

    /// What the effects from `mark` on have cleared, in their order.
    pub(super) fn take_since(&mut self, mark: usize) -> Vec<Cells> {
        self.undoable.extract_if(.., |(place, _)| *place >= mark).map(|(_, cells)| cells).collect()
    }

    /// The effects from `mark` on will not be undone.
    #[inline]
    pub(super) fn discard_since(&mut self, mark: usize) {
        if !self.undoable.is_empty() {
            let large = self.take_since(mark).into_iter().filter(Cells::is_large);
            self.discarded.extend(large);
        }
    }

    /// Returns whether there is more to free.
    pub(crate) fn free_some(&mut self) -> bool {
        if let Some(cells) = self.discarded.last_mut() {
            (0..ROWS_FREED_IN_A_TURN).for_each(|_| cells.free_some());
            self.discarded.pop_if(|cells| !cells.is_large());
        }
        !self.discarded.is_empty()
    }
}
