//! One checkpoint's account of the older segments: what is garbage in them, and what it turns into garbage itself.

use std::sync::Arc;

use loom_units::HashSet;

use super::chains::Chains;
use super::garbage::{Garbage, count_garbage};
use super::segments::Segments;
use super::tail::Tail;
use crate::{DiskError, Reader};

pub(super) struct Ledger {
    pub(super) tail: Arc<Tail>,
    pub(super) segments: Segments,
    /// For each of them.
    pub(super) garbage: Vec<Garbage>,
    pub(super) chains: Chains,
    /// The pages that have been written whole though the tail does not supersede them.
    folded: HashSet<Vec<u8>>,
    /// Those that have got a delta in place of stale images. A whole image would now leave garbage in a new segment.
    pub(super) carried_forward: HashSet<Vec<u8>>,
}

impl Ledger {
    /// It knows of no garbage until it is [opened](Self::open).
    pub(super) fn new(tail: Arc<Tail>, segments: Segments, chains: Chains) -> Self {
        let garbage = segments.iter().map(|segment| Garbage { segment: segment.clone(), weight: 0 }).collect();
        Self { tail, segments, garbage, chains, folded: HashSet::default(), carried_forward: HashSet::default() }
    }

    /// Takes the last manifest's weights of garbage, or counts them if it has none.
    pub(super) fn open(&mut self, reader: &dyn Reader, mut weights: Vec<u64>) -> Result<(), DiskError> {
        if weights.len() != self.garbage.len() {
            weights = count_garbage(reader, &self.segments)?;
        }
        std::iter::zip(&mut self.garbage, weights).for_each(|(garbage, weight)| garbage.add(weight));
        Ok(())
    }

    /// Counts a page's older images as garbage. Call it once for each page that gets a whole image.
    pub(super) fn replace(&mut self, reader: &dyn Reader, key: &[u8]) -> Result<(), DiskError> {
        for (place, weight) in self.chains.end(reader, &mut self.segments, key)? {
            self.garbage[place].add(weight);
        }
        Ok(())
    }

    /// The same for a page that the tail does not supersede.
    pub(super) fn replace_folded(&mut self, reader: &dyn Reader, key: &[u8]) -> Result<(), DiskError> {
        assert!(!self.is_replaced(key), "a checkpoint would have two whole images of a page");
        self.folded.insert(key.to_vec());
        self.replace(reader, key)
    }

    pub(super) fn is_folded(&self, key: &[u8]) -> bool {
        self.folded.contains(key)
    }

    /// Whether the page needs none of the older segments any more.
    pub(super) fn is_replaced(&self, key: &[u8]) -> bool {
        self.tail.supersedes(key) || self.is_folded(key)
    }
}
