//! Cuts down the chains that later writes have mostly undone, in whatever room there is.
//!
//! Such a page is folded if that fits. Otherwise it is *thinned*: its segments are cleaned a few at a time, and each of its images
//! keeps only the writes that a [`Survey`] has found to be needed. So no page is too large to give its room back.

use std::collections::BTreeMap;

use super::cleaning::Spare;
use super::ledger::Ledger;
use super::segments::{Segments, chain_bytes};
use super::survey::{Needed, Survey};
use crate::{DiskError, Fullness, Reader, SegmentId};

/// A chain or an image is cut down if this share of it is not needed; on full disks, the second.
const MIN_WASTE_SHARE: usize = 4;
const MIN_WASTE_SHARE_IF_FULL: usize = 32;
/// A checkpoint surveys so many bytes for each that it may clean.
const READ_PER_CLEANED_BYTE: usize = 8;
/// A new leader surveys the pages that have much of so many segments.
const MANY_SEGMENTS: usize = 16;

/// The pages that are to be cut down, each with its survey once that has been made.
#[derive(Default)]
pub(super) struct Thinning(BTreeMap<Vec<u8>, Option<Survey>>);

impl Thinning {
    /// Earlier leaders may have left chains that nobody will write to again.
    pub(super) fn inherited(segments: &Segments) -> Self {
        let mut counts = BTreeMap::<_, usize>::new();
        segments.iter().flat_map(|segment| segment.last_keys()).for_each(|key| *counts.entry(key).or_default() += 1);
        let spread = counts.into_iter().filter(|&(_, count)| count >= MANY_SEGMENTS);
        Self(spread.map(|(key, _)| (key.to_vec(), None)).collect())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Has the page surveyed afresh.
    pub(super) fn add(&mut self, key: Vec<u8>) {
        self.0.insert(key, None);
    }

    /// The same, unless it is being cut down already.
    pub(super) fn add_if_new(&mut self, key: Vec<u8>) {
        self.0.entry(key).or_default();
    }

    /// What this page's image in this segment may be cut down to.
    pub(super) fn needed(&self, key: &[u8], segment: SegmentId) -> Option<&Needed> {
        self.0.get(key)?.as_ref()?.images.get(&segment)
    }

    /// Offers the pages that are best folded to `folds`, each with its size. Returns what thinning the others frees in each segment.
    pub(super) fn plan(
        &mut self,
        reader: &dyn Reader,
        Ledger { tail, segments, chains, garbage, .. }: &mut Ledger,
        spare: Spare,
        mut folds: impl FnMut(&[u8], u64) -> bool,
    ) -> Result<Vec<u64>, DiskError> {
        let share = if spare.fullness >= Fullness::Full { MIN_WASTE_SHARE_IF_FULL } else { MIN_WASTE_SHARE };
        let waste = |bytes: usize, needed: usize| bytes.checked_sub(needed).filter(|waste| waste * share > bytes);
        let (mut gains, mut may_read) = (vec![0; garbage.len()], spare.cleaning.saturating_mul(READ_PER_CLEANED_BYTE));
        for (key, mut survey) in std::mem::take(&mut self.0).into_iter().filter(|(key, _)| !tail.supersedes(key)) {
            if survey.is_none() && may_read == 0 {
                self.add(key);
                continue;
            }
            let chain = segments.chain(reader, &key)?;
            if survey.is_none() {
                let (made, bytes) = (Survey::of(reader, segments, &chain)?, chain_bytes(&chain));
                may_read = may_read.saturating_sub(bytes);
                chains.note_size(&key, made.live_bytes);
                if 2 * made.live_bytes < bytes as u64 && folds(&key, made.live_bytes) {
                    // It stays for one more checkpoint, which frees the old images even if the shard is idle.
                    self.0.insert(key, Some(Survey::default()));
                    continue;
                }
                survey = waste(bytes, made.live_bytes as usize).map(|_| made);
            }
            let mut is_due = false;
            for &(place, found) in &chain {
                let needed = survey.as_ref().and_then(|survey| survey.images.get(&segments.id(place)));
                if let Some(waste) = needed.and_then(|needed| waste(found.bytes, needed.bytes)) {
                    gains[place] += found.weight() * waste as u64 / found.bytes as u64;
                    is_due = true;
                }
            }
            if is_due {
                self.0.insert(key, survey);
            }
        }
        Ok(gains)
    }
}
