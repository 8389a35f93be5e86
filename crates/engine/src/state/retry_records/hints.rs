//! Where clients' heads were last found, at addresses whose retry records form a [tree](super::tree).
//!
//! Each step down a tree needs the one before, so none of them can be prefetched. A hint names the leaf at once.

use loom_pages::Position;

use crate::state::Slot;

const MIN_HINTS: usize = 64;
/// Keys have two bytes of a hash. So many hints take a megabyte and a half.
const MAX_HINTS: usize = 1 << 16;
/// The table is doubled once it has been written so many times over.
const WRITES_PER_HINT: usize = 2;

#[derive(Default)]
pub(in crate::state) struct RecordHints {
    hints: Vec<Hint>,
    writes: usize,
}

/// It may be another key's, and its slot may have another page by now.
#[derive(Clone, Copy)]
pub(in crate::state) struct Hint {
    slot: u32,
    /// A page that is left from an earlier stay of its subtree has records that no longer count.
    pub(in crate::state) map_version: u32,
    pub(in crate::state) position: Position,
}

impl Hint {
    pub(in crate::state) fn new(slot: Slot, map_version: u32, position: Position) -> Self {
        Self { slot: slot.try_into().unwrap_or(u32::MAX), map_version, position }
    }

    #[inline(always)]
    pub(in crate::state) fn slot(&self) -> Slot {
        self.slot as Slot
    }
}

impl RecordHints {
    #[inline(always)]
    pub(in crate::state) fn get(&self, home: Slot, key: &[u8]) -> Option<&Hint> {
        self.hints.get(self.place_of(home, key))
    }

    pub(in crate::state) fn set(&mut self, home: Slot, key: &[u8], hint: Hint) {
        self.writes = self.writes.saturating_add(1);
        if self.writes > WRITES_PER_HINT * self.hints.len() && self.hints.len() < MAX_HINTS {
            // Each hint is then in both places that it may belong to.
            self.hints = if self.hints.is_empty() { vec![hint; MIN_HINTS] } else { self.hints.repeat(2) };
            self.writes = 0;
        }
        let place = self.place_of(home, key);
        self.hints[place] = hint;
    }

    #[inline(always)]
    fn place_of(&self, home: Slot, key: &[u8]) -> usize {
        let scatter = key.first_chunk().map_or(0, |&[_, low, high]| u16::from_le_bytes([low, high]));
        (usize::from(scatter) ^ home) & self.hints.len().wrapping_sub(1)
    }
}
