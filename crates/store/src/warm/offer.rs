//! What becomes of a standby's pages once it serves. They are on *offer* to its engine, and some are on *loan* to its tail. A page is
//! freed once neither has a claim on it.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, MutexGuard};

use loom_pages::{Item, Write, items};
use loom_units::LogIndex;

use super::preload::Preload;
use super::{Limits, Slot, State, WarmPage, WarmSet};
use crate::Pages;
use crate::tail::Loan;

struct Inherited {
    set: WarmSet,
    bytes: Bytes,
}

/// The memory of the pages that have not been freed or taken. It can be read without keeping them.
type Bytes = Arc<AtomicUsize>;

impl Inherited {
    fn slot(&self, key: &[u8]) -> Option<MutexGuard<'_, Slot>> {
        self.set.find(key).map(|place| self.set.pages[place].lock())
    }

    fn is_lent(&self, slot: &Slot) -> bool {
        slot.lent_in > self.set.covered
    }

    /// Takes the page out if that leaves no claim on it.
    fn take_if_unclaimed(&self, slot: &mut Slot) -> Option<WarmPage> {
        if !slot.is_withdrawn || self.is_lent(slot) {
            return None;
        }
        let State::Built(page) = std::mem::take(&mut slot.state) else { return None };
        self.bytes.fetch_sub(page.cells.bytes(), Ordering::Relaxed);
        Some(page)
    }

    fn end_claims(&self, end: impl Fn(&mut Slot)) {
        for mut slot in self.set.pages.iter().map(|page| page.lock()) {
            end(&mut slot);
            self.take_if_unclaimed(&mut slot);
        }
    }
}

impl Drop for Inherited {
    fn drop(&mut self) {
        self.bytes.store(0, Ordering::Relaxed);
    }
}

/// The tail's claim.
struct Lent {
    pages: Arc<Inherited>,
    bytes: usize,
}

impl Loan for Lent {
    fn bytes(&self) -> usize {
        self.bytes
    }

    fn append_page(&self, key: &[u8], run: &mut Vec<u8>) {
        let mut slot = self.pages.slot(key).filter(|slot| self.pages.is_lent(slot));
        Write::ERASE.encode(run);
        slot.as_mut().and_then(|slot| slot.cells()).expect("a page that is lent stays built").encode(&[], run);
    }

    fn release(&mut self, key: &[u8]) {
        let Some(mut slot) = self.pages.slot(key) else { return };
        slot.lent_in = LogIndex::NONE;
        self.bytes = self.bytes.saturating_sub(slot.cells().map_or(0, |cells| cells.bytes()));
        self.pages.take_if_unclaimed(&mut slot);
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        self.pages.end_claims(|slot| slot.lent_in = LogIndex::NONE);
    }
}

/// The engine's claim. It takes long to drop.
struct Offer {
    pages: Arc<Inherited>,
    preload: Option<Preload>,
}

impl Offer {
    fn has(&self, key: &[u8]) -> bool {
        self.pages.slot(key).is_some_and(|mut slot| !slot.is_withdrawn && slot.cells().is_some())
    }

    fn take(&mut self, key: &[u8]) -> Option<WarmPage> {
        let inherited = self.pages.slot(key).filter(|slot| !slot.is_withdrawn).and_then(|mut slot| {
            slot.is_withdrawn = true;
            let unclaimed = self.pages.take_if_unclaimed(&mut slot);
            if let State::Built(lent) = &slot.state { Some(lent.clone()) } else { unclaimed }
        });
        inherited.or_else(|| self.preload.as_mut()?.take(key))
    }

    fn withdraw(&mut self, key: &[u8]) {
        if let Some(mut slot) = self.pages.slot(key) {
            slot.is_withdrawn = true;
            self.pages.take_if_unclaimed(&mut slot);
        }
        self.preload.iter_mut().for_each(|preload| _ = preload.withdraw(key));
    }
}

impl Drop for Offer {
    fn drop(&mut self) {
        self.pages.end_claims(|slot| slot.is_withdrawn = true);
    }
}

/// A cheap handle on the pages that a serving leader has built ahead of its engine, and that its term has not written to.
#[derive(Clone, Default)]
pub struct WarmPages(Rc<RefCell<Shelf>>);

#[derive(Default)]
struct Shelf {
    offer: Option<Offer>,
    inherited_bytes: Bytes,
    taken: u64,
}

impl WarmPages {
    /// Offers a set that has caught up. Also returns the loan of about `lent_bytes` of its pages, if there are any. The pages that
    /// `preload` picks may be built later.
    pub(crate) fn new(
        set: WarmSet,
        lent_bytes: Option<usize>,
        preload: Option<fn(&[u8]) -> bool>,
    ) -> (Self, Option<Box<dyn Loan>>) {
        let (bytes, lent_bytes) = (Arc::new(AtomicUsize::new(set.bytes)), lent_bytes.map(|lent| lent.min(set.bytes)));
        let pages = Arc::new(Inherited { set, bytes: bytes.clone() });
        let loan = lent_bytes.map(|bytes| Box::new(Lent { pages: pages.clone(), bytes }) as Box<dyn Loan>);
        let offer = Some(Offer { pages, preload: preload.map(Preload::new) });
        (Self(Rc::new(RefCell::new(Shelf { offer, inherited_bytes: bytes, taken: 0 }))), loan)
    }

    /// Whether [`Self::take`] would give this page.
    pub fn has(&self, key: &[u8]) -> bool {
        self.0
            .borrow()
            .offer
            .as_ref()
            .is_some_and(|offer| offer.has(key) || offer.preload.as_ref().is_some_and(|it| it.has(key)))
    }

    /// Gives a page away. It is just what the replica's served pages would build. Without one, the caller is taken to build it.
    pub fn take(&self, key: &[u8]) -> Option<WarmPage> {
        let shelf = &mut *self.0.borrow_mut();
        shelf.offer.as_mut()?.take(key).inspect(|_| shelf.taken += 1)
    }

    /// Their memory, and that of the pages which only the tail still needs.
    #[inline]
    pub fn bytes(&self) -> usize {
        let shelf = self.0.borrow();
        shelf.inherited_bytes.load(Ordering::Relaxed)
            + shelf.offer.as_ref().and_then(|offer| offer.preload.as_ref()).map_or(0, Preload::bytes)
    }

    /// Whether it has not been [cleared](Self::clear).
    #[inline]
    pub fn is_open(&self) -> bool {
        self.0.borrow().offer.is_some()
    }

    /// How many have been taken since the last call.
    pub fn count_taken(&self) -> u64 {
        std::mem::take(&mut self.0.borrow_mut().taken)
    }

    /// Has side jobs [build more](super::preload) of the `served` pages, if the engine is finding many unbuilt. Returns how many
    /// they have added, and whether to call again at once.
    pub fn preload(&self, served: &Pages, limits: Limits) -> (usize, bool) {
        let shelf = &mut *self.0.borrow_mut();
        let Some(Offer { pages, preload: Some(preload) }) = &mut shelf.offer else { return (0, false) };
        let max_bytes = limits.max_bytes.saturating_sub(shelf.inherited_bytes.load(Ordering::Relaxed));
        let is_inherited =
            |key: &[u8]| pages.slot(key).is_some_and(|mut slot| slot.is_withdrawn || slot.cells().is_some());
        preload.poll(served, Limits { max_bytes, ..limits }, is_inherited)
    }

    /// Withdraws the pages that one of the term's batches writes to. The term's first write to a page follows a definition.
    #[inline]
    pub fn forget_written(&self, batch: &[u8]) {
        let Some(offer) = &mut self.0.borrow_mut().offer else { return };
        for item in items(batch) {
            if let Ok(Item::Definition(key, _)) = item {
                offer.withdraw(key);
            }
        }
    }

    /// Ends the offer, and returns what is to be freed away from the lane.
    pub fn clear(&self) -> Option<impl Send + 'static> {
        self.0.borrow_mut().offer.take()
    }
}
