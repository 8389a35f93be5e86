//! How much of each segment no page needs. A whole image ends its page's chain, and the checkpoint that writes it adds that
//! chain's images to their segments' garbage. The manifest holds the sums, so they are exact whoever leads.

use std::sync::Arc;

use super::merge::Merge;
use super::segment::Segment;
use super::segments::Segments;
use crate::{DiskError, Reader};

/// The images of one segment that are in no page's chain.
pub(super) struct Garbage {
    pub(super) segment: Arc<Segment>,
    pub(super) weight: u64,
}

impl Garbage {
    /// What the segment's other images weigh.
    pub(super) fn live_weight(&self) -> u64 {
        self.segment.weight() - self.weight
    }

    pub(super) fn add(&mut self, weight: u64) {
        self.weight += weight;
        assert!(self.weight <= self.segment.weight(), "an image has been counted as garbage twice");
    }
}

/// The weight of each segment's garbage, from all their directories. It is for a manifest that does not tell.
pub fn count_garbage(reader: &dyn Reader, segments: &Segments) -> Result<Vec<u64>, DiskError> {
    let mut weights = vec![0; segments.iter().len()];
    let mut merge = Merge::new(reader, segments.iter().enumerate(), &[], &Merge::all)?;
    while merge.advance(reader, &Merge::all)? {
        for dead in &merge.met[merge.chain().len()..] {
            weights[dead.place] += dead.item.weight();
        }
    }
    Ok(weights)
}
