//! Finds a leader's garbage. Each checkpoint merges the segments' directories over the next stretch of keys, and marks the images
//! that newer ones have replaced. The stretch is in proportion to the checkpoint, so the cost follows the writes, and the
//! garbage that has yet to be found is at most a part of what is live.
//!
//! The marks take a bit for each image. Nothing is stored, and no read needs them: a new leader begins with none.

use std::collections::{BTreeMap, VecDeque};

use loom_units::Random;

use super::cleaning::Spare;
use super::directory::{Kind, MOST_ITEMS};
use super::garbage::{Garbage, Merge, Met};
use super::segments::Segments;
use super::tail::Tail;
use crate::{DiskError, Fullness, Reader};

/// The store folds a chain once its deltas count for so many times its whole image. The engine, which need not read the
/// page, images it at half of that if it has room.
const DEBT_PER_IMAGE: usize = 4;
/// But not before it has so many deltas, since a page that only grows has paid from the start.
const FEW_DELTAS: usize = 16;

/// What one term's checkpoints know of their segments. Each builds on the manifest of the one before, so an image may be
/// marked as soon as the running checkpoint is going to replace it.
#[derive(Default)]
pub(crate) struct Survey {
    /// For each segment, oldest first.
    pub(super) garbage: Vec<Garbage>,
    /// The first key of the next stretch.
    from: Vec<u8>,
}

impl Survey {
    /// Unless one stretch covers all keys, it begins at random. So every key has its turn, however short the terms are.
    pub(crate) fn new(segments: &Segments, spare: Spare, mut random: Random) -> Self {
        let mut keys = segments.iter().flat_map(|segment| segment.last_keys());
        let pieces: usize = segments.iter().map(|segment| segment.last_keys().len()).sum();
        let from = (pieces * MOST_ITEMS > spare.surveyed_images)
            .then(|| keys.nth(random.below(pieces as u64) as usize))
            .flatten();
        Self { garbage: Vec::new(), from: from.unwrap_or_default().to_vec() }
    }

    /// Whether the next stretch begins a pass over all keys.
    pub(crate) fn is_at_start(&self) -> bool {
        self.from.is_empty()
    }

    /// Looks at about [`Spare::surveyed_images`], for the checkpoint of `tail`. Returns the pages that should be folded, in
    /// order, and the size of their chains.
    pub(super) fn advance(
        &mut self,
        reader: &dyn Reader,
        segments: &mut Segments,
        tail: &Tail,
        spare: Spare,
    ) -> Result<(VecDeque<Vec<u8>>, usize), DiskError> {
        self.follow(segments);
        // A read that fails ends the pass.
        let from = std::mem::take(&mut self.from);
        let mut merge = Merge::new(reader, &self.garbage, 0..self.garbage.len(), &from)?;
        let (mut seen, mut long_chains, mut folded_bytes) = (0, VecDeque::new(), 0);
        while seen < spare.surveyed_images && merge.advance(reader, &self.garbage)? {
            let Merge { key, met, .. } = &merge;
            seen += met.len();
            let mut live = if tail.supersedes(key) { &[] } else { merge.chain() };
            // A tombstone is needed while an older segment has the page, though that image is dead.
            if let [newer @ .., oldest] = live
                && oldest.item.is_tombstone()
                && live.len() == met.len()
                && !segments.any_holds(reader, key, |place| place < oldest.place)?
            {
                live = newer;
            }
            for dead in &met[live.len()..] {
                self.garbage[dead.place].add(dead);
            }
            if should_be_folded(live, spare)
                && folded_bytes <= spare.whole_pages / 2
                && bytes(live) <= spare.largest_item
            {
                folded_bytes += bytes(live);
                long_chains.push_back(key.clone());
            }
        }
        self.from = merge.next_key().unwrap_or_default().to_vec();
        Ok((long_chains, folded_bytes))
    }

    fn follow(&mut self, segments: &Segments) {
        let mut known: BTreeMap<_, _> = self.garbage.drain(..).map(|it| (it.segment.file().id, it)).collect();
        for segment in segments.iter() {
            self.garbage.push(known.remove(&segment.file().id).unwrap_or_else(|| Garbage::none(segment.clone())));
        }
    }
}

fn bytes(items: &[Met]) -> usize {
    items.iter().map(|met| met.item.bytes as usize).sum()
}

fn should_be_folded(chain: &[Met], spare: Spare) -> bool {
    let Some(oldest) = chain.last() else { return false };
    let (deltas, whole) = chain.split_at(chain.partition_point(|met| met.place > oldest.place));
    let count = deltas.iter().filter(|met| met.item.kind != Kind::Continued).count();
    let has_paid = bytes(deltas) + count * spare.delta_charge >= DEBT_PER_IMAGE * bytes(whole);
    let may_free_room = spare.fullness > Fullness::Roomy && count > 0 && 2 * bytes(deltas) >= bytes(whole);
    has_paid && count >= FEW_DELTAS || may_free_room
}
