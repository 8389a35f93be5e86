//! Pages that no longer change: those of a replica that does not run, or of a backup's cut.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use super::listing::{Listing, successor};
use super::segments::Segments;
use super::tail::{Place, Tail};
use crate::{DiskError, Reader};

/// The pages of a replica whose node has stopped.
pub struct StoppedPages {
    disk: Rc<dyn Reader>,
    pages: FrozenPages,
    /// The pages that are known to be damaged. They read as empty.
    pub skipped: BTreeSet<Vec<u8>>,
}

impl StoppedPages {
    pub fn new(disk: Rc<dyn Reader>, segments: Segments, tail: Tail) -> Self {
        Self { disk, pages: FrozenPages::new(segments, tail), skipped: BTreeSet::new() }
    }

    /// See [`FrozenPages::read_run`].
    pub fn read_run(&self, key: &[u8]) -> Result<Vec<u8>, DiskError> {
        if self.skipped.contains(key) { Ok(Vec::new()) } else { self.pages.read_run(&*self.disk, key) }
    }

    /// See [`FrozenPages::keys`].
    pub fn keys(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Result<Vec<Vec<u8>>, DiskError> {
        self.pages.keys(&*self.disk, prefix, after, limit)
    }
}

/// Segments, under a tail that has ended. It keeps the tail in memory, and reads the rest as it is needed.
pub struct FrozenPages {
    segments: RefCell<Segments>,
    tail: Tail,
    sorted: Vec<Place>,
}

impl FrozenPages {
    pub fn new(segments: Segments, tail: Tail) -> Self {
        Self { segments: RefCell::new(segments), sorted: tail.sorted(), tail }
    }

    /// A run that builds the page from nothing.
    pub fn read_run(&self, disk: &dyn Reader, key: &[u8]) -> Result<Vec<u8>, DiskError> {
        let mut run = Vec::new();
        if !self.tail.supersedes(key) {
            (run, _) = self.segments.borrow_mut().read_page(disk, key)?;
        }
        if let Some(place) = self.tail.find(key) {
            self.tail.append_runs(place, &mut run);
        }
        Ok(run)
    }

    /// In order, the first `limit` keys that start with `prefix` and are greater than `after`. Some of their pages may be empty.
    pub fn keys(
        &self,
        disk: &dyn Reader,
        prefix: &[u8],
        after: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<Vec<u8>>, DiskError> {
        let from = after.map(successor).unwrap_or_default();
        let mut listing = Listing::new(prefix, &from, limit);
        let first = self.sorted.partition_point(|&place| self.tail.key(place) < listing.from());
        for &place in &self.sorted[first..] {
            if !listing.offer(self.tail.key(place), false) {
                break;
            }
        }
        self.segments.borrow_mut().list(disk, &mut listing)?;
        Ok(listing.into_keys().into_keys().collect())
    }
}
