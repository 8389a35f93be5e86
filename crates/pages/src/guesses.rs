//! Guesses at where pages are, by a hash that takes a tenth of the keyed one's time.
//!
//! Each guess is checked against the page, and the keyed [`Index`](crate::Index) stands behind it. So whoever makes keys
//! collide gains only that their pages are found as they would be without this table.

use crate::cells::matching::matching;
use crate::pad::first_word;
use crate::prefetch::prefetch_line;

const TAG_BITS: u32 = 8;
const TAG_MASK: u32 = (1 << TAG_BITS) - 1;

/// Each entry is a place above a tag, or zero.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Bucket([[u8; 4]; 8]);

/// A table that may forget, and may be wrong.
pub struct Guesses(Vec<Bucket>);

/// A key of [`Guesses`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct QuickHash(u64);

#[inline(always)]
fn fold(one: u64, other: u64) -> u64 {
    let product = u128::from(one ^ 0x243f_6a88_85a3_08d3) * u128::from(other ^ 0x1319_8a2e_0370_7344);
    product as u64 ^ (product >> 64) as u64
}

impl QuickHash {
    /// It reads the first 16 bytes and the last 32.
    #[inline(always)]
    pub fn of(key: &[u8]) -> Self {
        let of_sixteen = |bytes: &[u8; 16], earlier| {
            let both = u128::from_le_bytes(*bytes);
            fold(both as u64, (both >> 64) as u64 ^ earlier)
        };
        let (Some(first), Some(last)) = (key.first_chunk(), key.last_chunk()) else { return Self(0).then(key) };
        let mut hash = of_sixteen(first, key.len() as u64);
        if let Some(middle) = key.last_chunk::<32>().and_then(|it| it.first_chunk()) {
            hash = of_sixteen(middle, hash);
        }
        Self(of_sixteen(last, hash))
    }

    /// For a key in two parts. It reads the first and the last eight bytes of the second.
    #[inline(always)]
    pub fn then(self, part: &[u8]) -> Self {
        let last = part.last_chunk().map_or(0, |&last| u64::from_le_bytes(last));
        Self(fold(first_word(part), last ^ self.0).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32))
    }

    #[inline(always)]
    fn tag(self) -> u32 {
        ((self.0 >> (64 - TAG_BITS)) as u32).max(1)
    }
}

impl Default for Guesses {
    fn default() -> Self {
        Self(vec![Bucket::default(); 16])
    }
}

impl Guesses {
    #[inline(always)]
    fn place_of(&self, hash: QuickHash) -> usize {
        hash.0 as usize & self.0.len().wrapping_sub(1)
    }

    /// Starts to fetch what [`Self::get`] will read.
    #[inline(always)]
    pub fn prefetch(&self, hash: QuickHash) {
        prefetch_line(self.0.as_ptr().wrapping_add(self.place_of(hash)).addr());
    }

    /// The guess for this hash.
    #[inline(always)]
    pub fn get(&self, hash: QuickHash) -> Option<usize> {
        let bucket = &self.0.get(self.place_of(hash))?.0;
        let found = matching(bucket, TAG_MASK, hash.tag());
        (found != 0).then(|| (u32::from_ne_bytes(bucket[found.trailing_zeros() as usize % 8]) >> TAG_BITS) as usize)
    }

    /// Adds a guess, in the place of another if need be. There are `count` pages, each with up to two guesses.
    pub fn insert(&mut self, hash: QuickHash, place: usize, count: usize) {
        if count > 2 * self.0.len() {
            // Each guess is then in both buckets that it may belong to.
            self.0 = self.0.repeat(2);
        }
        let (at, Ok(place @ ..0x100_0000)) = (self.place_of(hash), u32::try_from(place)) else { return };
        let bucket = &mut self.0[at].0;
        bucket.copy_within(..7, 1);
        bucket[0] = (place << TAG_BITS | hash.tag()).to_ne_bytes();
    }

    /// Drops a guess that was wrong.
    pub fn forget(&mut self, hash: QuickHash) {
        let at = self.place_of(hash);
        let wrong = self.0[at].0.iter_mut().filter(|entry| u32::from_ne_bytes(**entry) & TAG_MASK == hash.tag());
        wrong.for_each(|entry| *entry = [0; 4]);
    }
}
