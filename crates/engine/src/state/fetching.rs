//! Finds resident pages, and records in trees, in two steps each, so that the waits for memory of many calls can overlap.

use loom_pages::{Fetch, KeyHash, Position, QuickHash};

use super::{Slot, State};

impl State {
    /// The resident page that probably has this keyed `hash`, which is the guess for `quick` from now on.
    pub(crate) fn guess_anew(&mut self, quick: QuickHash, hash: KeyHash) -> Option<Slot> {
        self.index.places(hash).next().inspect(|&slot| self.guesses.insert(quick, slot, self.pages.end()))
    }

    /// Whether the records at `home` form a tree, and there is a hint for a key that starts so. If so, this fetches the hint.
    #[inline(always)]
    pub(crate) fn fetch_hint(&self, home: Slot, key: &[u8], burst: &mut impl Fetch) -> bool {
        self.pages[home].is_branch() && self.record_hints.get(home, key).inspect(|hint| burst.add(*hint)).is_some()
    }

    /// Where that record probably is. Fetches what is needed to fetch the record itself.
    #[inline]
    pub(crate) fn fetch_hinted_leaf(&self, home: Slot, key: &[u8], burst: &mut impl Fetch) -> Option<(Slot, Position)> {
        let hint = self.record_hints.get(home, key)?;
        self.pages.get(hint.slot())?.cells.fetch_leaf_at(hint.position, burst);
        Some((hint.slot(), hint.position))
    }
}
