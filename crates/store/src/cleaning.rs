//! Chooses the segments that a checkpoint does away with, by copying what is still live in them.
//!
//! Unless the disks are full or a renewal is due, a segment goes only if a good part of it is garbage, or into a merge that makes
//! it half as large again. So what is copied is bounded by what checkpoints have written.

use super::builder::Sizes;
use super::garbage::Garbage;
use crate::Fullness;

/// With room to spare, garbage may weigh so many times as much as what is live. Most images die by themselves meanwhile.
const MAX_GARBAGE_PER_LIVE: u64 = 4;
/// A segment is cleaned only if this share of it is garbage; or the second, once the garbage has outgrown its room.
const MIN_SHARE: f64 = 0.5;
const MIN_SHARE_WITHOUT_HEADROOM: f64 = 1.0 / 3.0;
/// Beyond this many small segments, some are merged.
const MAX_SMALL: usize = 12;
/// So many are merged even beyond the budget, since a checkpoint may add one fewer.
const MIN_MERGED: usize = 4;
const MAX_MERGED: usize = 32;
/// A segment is small if it is this far from being full. Its garbage counts, since the rest of such a one soon dies too.
const SMALL_FILL: u64 = 16;
/// Among more than so many, it is also small if it has less than that share of their weight.
const MANY_SEGMENTS: usize = 128;
/// A step of a renewal whose pages have grown writes at most so many segments' worth.
const MAX_SEGMENTS_IN_STEP: u64 = 2;

/// What a checkpoint may do beyond writing what has changed. All of that can wait for a later one, since a delta is always right.
#[derive(Clone, Copy)]
pub struct Spare {
    /// The memory for [remembering chains](super::chains).
    pub chain_bytes: usize,
    /// For what cleaning copies.
    pub cleaning: usize,
    /// How many of the oldest segments are stale, if the checkpoint is a step of a [renewal](crate::renewal).
    pub stale_segments: usize,
    /// How many of the oldest segments a backup needs, so that only a renewal may take them.
    pub sheltered_segments: usize,
    /// For what cleaning and that step copy together.
    pub copying: usize,
    /// For writing pages whole. Only so much is spent on those for which the reason is just that they are small.
    pub whole_pages: usize,
    pub small_pages: usize,
    /// One segment and one page may pass those bounds, unless they are larger than this.
    pub largest_item: usize,
    /// How much of the disks garbage may take. If they can't tell, it may weigh as much as what is live.
    pub headroom_for_garbage: Option<usize>,
    /// See `delta_charge_bytes` in a replica's settings.
    pub delta_charge: usize,
    /// On full disks, any garbage is worth the copying.
    pub fullness: Fullness,
}

/// What a checkpoint does with one of the older segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fate {
    Stays,
    /// What is live in it, and in its neighbours of this fate, is written anew in their place.
    Merged,
    /// Nothing takes its place. If it is stale, the pages that need it are folded.
    Dropped,
}

/// How many bytes of whole pages a step of a renewal may write.
#[derive(Default)]
pub(super) struct StepBudget {
    taken: usize,
    most: usize,
    largest_page: usize,
}

impl StepBudget {
    /// It always has room for what is live in the dropped segments themselves.
    pub(super) fn new(garbage: &[Garbage], fates: &[Fate], sizes: Sizes, spare: Spare) -> Self {
        let dropped = std::iter::zip(garbage, fates).filter(|&(_, &fate)| fate == Fate::Dropped);
        let planned: u64 = dropped.map(|(stale, _)| stale.live_weight()).sum();
        let most = sizes.segment.saturating_mul(MAX_SEGMENTS_IN_STEP).min(spare.copying as u64).max(planned);
        Self { taken: 0, most: most as usize, largest_page: spare.largest_item }
    }

    /// False if a page of this size does not fit.
    pub(super) fn take(&mut self, bytes: usize) -> bool {
        let fits = self.taken + bytes <= self.most || self.taken == 0 && bytes <= self.largest_page;
        self.taken += bytes;
        fits || bytes == 0
    }
}

/// For each segment. What is live in those that go is about as much as can be spared.
/// `thinned` is what [thinning](super::thinning) would free in each, beside its garbage.
pub(super) fn choose_fates(garbage: &[Garbage], thinned: &[u64], sizes: Sizes, spare: Spare) -> Vec<Fate> {
    let is_dead = |place: usize| place >= spare.sheltered_segments && garbage[place].live_weight() == 0;
    let mut fates =
        Vec::from_iter((0..garbage.len()).map(|place| if is_dead(place) { Fate::Dropped } else { Fate::Stays }));
    let mut renewed = 0;
    // A step of a renewal copies about one segment's worth.
    for (place, stale) in garbage.iter().enumerate().take(spare.stale_segments) {
        let most = if renewed == 0 { spare.largest_item as u64 } else { sizes.segment.min(spare.copying as u64) };
        if renewed + stale.live_weight() > most {
            break;
        }
        fates[place] = Fate::Dropped;
        renewed += stale.live_weight();
    }
    let budget = (spare.copying as u64).saturating_sub(renewed).min(spare.cleaning as u64);
    let mut choice = Choice {
        garbage,
        fates,
        sheltered: spare.sheltered_segments,
        budget,
        most: (spare.largest_item as u64).saturating_sub(renewed),
    };
    choice.add_emptiest(thinned, spare);
    choice.add_small_neighbours(sizes);
    choice.fates
}

struct Choice<'a> {
    garbage: &'a [Garbage],
    fates: Vec<Fate>,
    sheltered: usize,
    /// What should be copied for each of the two reasons, and what may be.
    budget: u64,
    most: u64,
}

impl<'a> Choice<'a> {
    fn left(&self) -> Vec<(usize, &'a Garbage)> {
        self.garbage
            .iter()
            .enumerate()
            .skip(self.sheltered)
            .filter(|&(place, _)| self.fates[place] != Fate::Dropped)
            .collect()
    }

    /// Takes those first that free most for what is copied. Old ones count for more, since young ones are still dying.
    fn add_emptiest(&mut self, thinned: &[u64], spare: Spare) {
        let (left, is_full) = (self.left(), spare.fullness >= Fullness::Full);
        let mut age: u64 = left.iter().map(|(_, garbage)| garbage.segment.weight()).sum();
        let (mut candidates, mut older_garbage, mut live, mut weight, mut bytes) = (Vec::new(), 0, 0, 0, 0);
        for (place, garbage) in left {
            // A tombstone is needed only for an older image, which is garbage and weighs no less.
            let needless = garbage.segment.tombstone_weight().saturating_sub(older_garbage);
            let gain = Gain::new(garbage, (garbage.weight + thinned[place]).max(needless));
            (weight, bytes) = (weight + gain.weight, bytes + gain.bytes);
            candidates.push((gain.share / (1.0 - gain.share) * (age as f64).sqrt(), place, gain));
            older_garbage += garbage.weight;
            live += garbage.live_weight().saturating_sub(garbage.segment.tombstone_weight());
            age -= garbage.segment.weight();
        }
        candidates.sort_by(|(one, ..), (other, ..)| other.total_cmp(one));
        let max_weight = live * spare.headroom_for_garbage.map_or(1, |_| MAX_GARBAGE_PER_LIVE);
        let mut copied = 0;
        for (_, place, gain) in candidates {
            let is_due = if is_full || thinned[place] > 0 {
                gain.weight > 0
            } else if spare.headroom_for_garbage.is_some_and(|headroom| bytes > headroom as u64) {
                gain.share >= MIN_SHARE_WITHOUT_HEADROOM
            } else {
                weight > max_weight && gain.share >= MIN_SHARE
            };
            let live = self.garbage[place].segment.weight() - gain.weight;
            if is_due && (copied == 0 && live <= self.most || copied + live <= self.budget) {
                self.fates[place] = Fate::Merged;
                copied += live;
                (weight, bytes) = (weight - gain.weight, bytes - gain.bytes);
            }
        }
    }

    /// Takes the longest row of them in which none has over two thirds of the weight.
    fn add_small_neighbours(&mut self, sizes: Sizes) {
        let left = self.left();
        let weight: u64 = left.iter().map(|(_, garbage)| garbage.segment.weight()).sum();
        let share = if left.len() > MANY_SEGMENTS { weight / MANY_SEGMENTS as u64 } else { 0 };
        let limit = share.clamp(sizes.segment / SMALL_FILL, sizes.segment / 2);
        let is_small = |(_, garbage): &&(usize, &Garbage)| garbage.segment.weight() < limit;
        if left.iter().filter(is_small).count() <= MAX_SMALL {
            return;
        }
        let mut longest = &left[..0];
        for first in 0..left.len() {
            let (mut sum, mut largest) = (0, 0);
            for (nth, (_, garbage)) in left[first..].iter().take(MAX_MERGED).take_while(is_small).enumerate() {
                (sum, largest) = (sum + garbage.live_weight(), garbage.live_weight().max(largest));
                if sum > if nth < MIN_MERGED { self.most } else { self.most.min(self.budget) } {
                    break;
                }
                if 3 * largest <= 2 * sum && nth >= longest.len() {
                    longest = &left[first..=first + nth];
                }
            }
        }
        for &(place, _) in longest {
            self.fates[place] = Fate::Merged;
        }
    }
}

/// The least that cleaning a segment frees.
struct Gain {
    weight: u64,
    /// Of the segment.
    share: f64,
    /// On the disk.
    bytes: u64,
}

impl Gain {
    fn new(garbage: &Garbage, weight: u64) -> Self {
        let share = weight as f64 / garbage.segment.weight() as f64;
        Self { weight, share, bytes: (garbage.segment.file().bytes as f64 * share) as u64 }
    }
}
