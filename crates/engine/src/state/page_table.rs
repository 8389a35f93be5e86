//! The resident pages, by slot.
//!
//! A slab would do, but for one thing: it can't tell where an entry lies without reading it, and so can't prefetch it.

use std::ops::{Index, IndexMut};

use super::{Page, Slot};

#[derive(Default)]
pub(crate) struct PageTable {
    slots: Vec<Option<Page>>,
    free: Vec<Slot>,
}

impl PageTable {
    /// One more than the highest slot that has been used.
    pub(crate) fn end(&self) -> Slot {
        self.slots.len()
    }

    #[inline(always)]
    pub(crate) fn get(&self, slot: Slot) -> Option<&Page> {
        self.slots.get(slot)?.as_ref()
    }

    #[inline(always)]
    pub(crate) fn get_mut(&mut self, slot: Slot) -> Option<&mut Page> {
        self.slots.get_mut(slot)?.as_mut()
    }

    /// Fetches a page into the cache, without its leaves.
    #[inline(always)]
    pub(crate) fn prefetch(&self, slot: Slot) {
        loom_pages::prefetch_start(self.slots.as_ptr().wrapping_add(slot), size_of::<Page>());
    }

    /// The same for a page at which no retry record is needed.
    #[inline(always)]
    pub(crate) fn prefetch_without_front(&self, slot: Slot) {
        const END: usize =
            std::mem::offset_of!(Page, cells) + size_of::<loom_pages::Cells>() - loom_pages::Cells::FRONT_BYTES;
        loom_pages::prefetch_start(self.slots.as_ptr().wrapping_add(slot), END);
    }

    pub(super) fn insert(&mut self, page: Page) -> Slot {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(page);
        slot
    }

    pub(super) fn into_pages(self) -> impl Iterator<Item = Page> {
        self.slots.into_iter().flatten()
    }

    pub(super) fn remove(&mut self, slot: Slot) -> Page {
        self.free.push(slot);
        self.slots[slot].take().unwrap_or_else(|| not_resident())
    }
}

impl Index<Slot> for PageTable {
    type Output = Page;

    #[inline(always)]
    fn index(&self, slot: Slot) -> &Page {
        self.get(slot).unwrap_or_else(|| not_resident())
    }
}

impl IndexMut<Slot> for PageTable {
    #[inline(always)]
    fn index_mut(&mut self, slot: Slot) -> &mut Page {
        self.get_mut(slot).unwrap_or_else(|| not_resident())
    }
}

#[cold]
#[inline(never)]
fn not_resident() -> ! {
    panic!("a slot was used after its page had left memory")
}
