//! Lets a run read more pages than fit in memory.
//!
//! Nothing is evicted during a run, since its scopes name pages by their slots. But once a run has loaded its share, each
//! further page is only *passing*: its scopes hold a [`Pin`], and it leaves again when the last is gone, unless it was written.

use std::rc::Rc;

use loom_protocol::Path;
use loom_units::HashMap;

use super::Run;
use crate::message::Mode;
use crate::state::{Slot, State};

/// A run keeps the pages that it loads until they take this share of the engine's memory.
const KEPT_SHARE: usize = 4;
/// Passing pages are let go whenever so much of that memory has been loaded again.
const PASSING_SHARE: usize = 16;
/// That looks through the write set, and so waits for a page for each so many of its effects.
const EFFECTS_PER_PAGE: usize = 8;

/// Keeps a passing page resident.
pub(super) type Pin = Rc<()>;

#[derive(Default)]
pub(super) struct Passing {
    pins: HashMap<Slot, Pin>,
    /// The resident bytes beyond which a page that is loaded is passing.
    from_bytes: usize,
    /// What has been loaded since pages were last let go, and how many were still pinned then.
    loaded_bytes: usize,
    pinned: usize,
}

impl Passing {
    #[inline]
    pub(super) fn reset(&mut self, state: &State) {
        if !self.pins.is_empty() {
            *self = Self::default();
        }
        // A job is run again after each load that it waits for, and what its earlier runs have kept may not have left yet.
        let most = state.max_resident_bytes;
        self.from_bytes = state.resident_bytes.min(most).saturating_add(most / KEPT_SHARE);
    }

    /// What a scope of this page must hold.
    #[inline]
    pub(super) fn pin(&self, slot: Slot) -> Option<Pin> {
        if self.pins.is_empty() { None } else { self.pins.get(&slot).cloned() }
    }
}

impl Run {
    /// As [`Self::enter`], for a caller that holds no slot but through a scope.
    #[inline]
    pub(super) fn enter_for_scope(&mut self, path: &Path) -> Result<Slot, Path> {
        let before = self.state.resident_bytes;
        let slot = self.enter(path)?;
        if self.state.resident_bytes > before {
            self.note_load(slot, self.state.resident_bytes - before);
        }
        Ok(slot)
    }

    /// The run has just loaded a page of so many bytes, which has no scope yet.
    #[cold]
    fn note_load(&mut self, slot: Slot, bytes: usize) {
        // What such a branch reads is about to be locked, and a locked page stays in memory.
        let makes_intent = self.job.is_branch() && self.job.mode == Mode::Locking;
        if makes_intent || self.state.resident_bytes <= self.passing.from_bytes {
            return;
        }
        let passing = &mut self.passing;
        passing.loaded_bytes += bytes;
        if passing.loaded_bytes > self.state.max_resident_bytes / PASSING_SHARE
            && passing.pins.len() >= (2 * passing.pinned).max(self.state.write_set.mark() / EFFECTS_PER_PAGE)
        {
            self.let_pages_go();
        }
        self.passing.pins.insert(slot, Pin::default());
    }

    fn let_pages_go(&mut self) {
        // Another run would have to load them all again, so this one waits for no more loads.
        self.job.history.loads = u8::MAX;
        let (passing, state) = (&mut self.passing, &mut *self.state);
        for effect in state.write_set.since(0) {
            passing.pins.remove(&effect.slot);
        }
        let mut unused: Vec<_> =
            passing.pins.extract_if(|_, pin| Rc::strong_count(pin) == 1).map(|(slot, _)| slot).collect();
        unused.sort_unstable();
        // Their slots are about to be used again. Claims only order the jobs that wait, so these pages can do without.
        self.footprint.accesses.retain(|(slot, _)| unused.binary_search(slot).is_err());
        self.footprint.observed.retain(|(slot, _)| unused.binary_search(slot).is_err());
        for slot in unused {
            self.ranges.remove(&slot);
            state.try_evict(slot);
        }
        passing.loaded_bytes = 0;
        passing.pinned = passing.pins.len();
    }
}
