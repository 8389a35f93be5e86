//! The pages of a replica that does not run: its segments, under the whole tail of its log.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use super::listing::{Listing, successor};
use super::segments::Segments;
use super::tail::{Place, Tail};
use crate::{DiskError, Reader};

/// The pages of a [`StoppedReplica`](crate::StoppedReplica). It keeps the tail in memory, and reads the rest as it is needed.
pub struct StoppedPages {
    disk: Rc<dyn Reader>,
    segments: RefCell<Segments>,
    tail: Tail,
    sorted: Vec<Place>,
    /// The pages that are known to be damaged. They read as empty.
    pub(crate) skipped: BTreeSet<Vec<u8>>,
}

impl StoppedPages {
    pub(crate) fn new(disk: Rc<dyn Reader>, segments: Segments, tail: Tail) -> Self {
        Self { disk, segments: RefCell::new(segments), sorted: tail.sorted(), tail, skipped: BTreeSet::new() }
    }

    /// A run that builds the page from nothing.
    pub fn read_run(&self, key: &[u8]) -> Result<Vec<u8>, DiskError> {
        let mut run = Vec::new();
        if self.skipped.contains(key) {
            return Ok(run);
        }
        if !self.tail.supersedes(key) {
            (run, _) = self.segments.borrow_mut().read_page(&*self.disk, key)?;
        }
        if let Some(place) = self.tail.find(key) {
            self.tail.append_runs(place, &mut run);
        }
        Ok(run)
    }

    /// In order, the first `limit` keys that start with `prefix` and are greater than `after`. Some of their pages may be empty.
    pub fn keys(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Result<Vec<Vec<u8>>, DiskError> {
        let from = after.map(successor).unwrap_or_default();
        let mut listing = Listing::new(prefix, &from, limit);
        let first = self.sorted.partition_point(|&place| self.tail.key(place) < listing.from());
        for &place in &self.sorted[first..] {
            if !listing.offer(self.tail.key(place), false) {
                break;
            }
        }
        self.segments.borrow_mut().list(&*self.disk, &mut listing)?;
        Ok(listing.into_keys().into_keys().collect())
    }
}
