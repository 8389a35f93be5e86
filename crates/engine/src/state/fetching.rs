//! Finds resident pages, and records in trees, in two steps each, so that the waits for memory of many calls can overlap.

use loom_pages::{Burst, KeyHash, Position};

use super::{Slot, State};

impl State {
    /// Fetches what [`Self::fetch_page`] will read.
    #[inline(always)]
    pub(crate) fn fetch_index(&self, hash: KeyHash, burst: &mut Burst) {
        self.index.first_entry(hash).inspect(|entry| burst.add(*entry));
    }

    /// Fetches the resident page that probably has this hash.
    #[inline(always)]
    pub(crate) fn fetch_page(&self, hash: KeyHash, burst: &mut Burst) -> Option<Slot> {
        self.index.places(hash).next().inspect(|&slot| self.pages.fetch(slot, burst))
    }

    /// Whether the records at `home` form a tree, and there is a hint for a key that starts so. If so, this fetches the hint.
    #[inline(always)]
    pub(crate) fn fetch_hint(&self, home: Slot, key: &[u8], burst: &mut Burst) -> bool {
        self.pages[home].is_branch() && self.record_hints.get(home, key).inspect(|hint| burst.add(*hint)).is_some()
    }

    /// Where that record probably is. Fetches what is needed to fetch the record itself.
    #[inline]
    pub(crate) fn fetch_hinted_leaf(&self, home: Slot, key: &[u8], burst: &mut Burst) -> Option<(Slot, Position)> {
        let hint = self.record_hints.get(home, key)?;
        self.pages.get(hint.slot())?.cells.fetch_leaf_at(hint.position, burst);
        Some((hint.slot(), hint.position))
    }
}
