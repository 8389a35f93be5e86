//! Finds resident pages in two steps, so that the waits for memory of many calls can overlap.

use loom_pages::{Burst, KeyHash};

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
}
