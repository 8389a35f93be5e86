//! Finds pages by key, in a way that lets the waits for memory overlap.
//!
//! With millions of pages, nearly every step of a lookup misses the cache, and a miss takes as long as hundreds of
//! instructions. A general hash map takes its steps one after another. This one shows them, so that a caller with many
//! keys can take each step for all of them at once.

use loom_units::table_hash;

use crate::prefetch::prefetch;

/// A hash table of places in a list of pages that its owner keeps.
#[derive(Debug, Default)]
pub struct Index {
    /// Open addressing. Each holds a key's hash above its place plus one, or zero.
    entries: Vec<u64>,
    len: usize,
}

/// The hash of a page's key.
#[derive(Clone, Copy, Debug, Default)]
pub struct KeyHash(u32);

impl KeyHash {
    /// Hashes a key.
    #[inline]
    pub fn of(key: &[u8]) -> Self {
        Self((table_hash(key) >> 32) as u32)
    }

    /// Takes a keyed hash that its caller has already.
    #[inline]
    pub fn from_hash(hash: u64) -> Self {
        Self((hash >> 32) as u32)
    }

    /// Hashes a key that has two parts, the first of which has been hashed already.
    #[inline(always)]
    pub fn then(self, part: &[u8]) -> Self {
        Self(Self::of(part).0 ^ self.0.wrapping_mul(0x9e37_79b1).rotate_left(16))
    }
}

impl Index {
    /// An index with room for this many pages.
    pub fn with_capacity(pages: usize) -> Self {
        Self { entries: vec![0; (2 * pages).next_power_of_two().max(16)], len: 0 }
    }

    /// Starts to fetch what [`Self::places`] will read.
    #[inline]
    pub fn prefetch(&self, hash: KeyHash) {
        self.first_entry(hash).into_iter().for_each(prefetch);
    }

    /// What [`Self::places`] reads first, for a caller that prefetches it itself.
    #[inline]
    pub fn first_entry(&self, hash: KeyHash) -> Option<&impl Sized> {
        self.entries.get(self.start(hash.0))
    }

    /// The places of the pages with this hash: nearly always just the one sought, if it is there.
    #[inline]
    pub fn places(&self, hash: KeyHash) -> impl Iterator<Item = usize> {
        let entries = self.probe(hash.0).map_while(|at| self.entries.get(at).filter(|&&entry| entry != 0));
        entries.filter(move |&&entry| (entry >> 32) as u32 == hash.0).map(|&entry| entry as u32 as usize - 1)
    }

    /// All its places, in no order.
    pub fn all_places(&self) -> impl Iterator<Item = usize> {
        self.entries.iter().filter(|&&entry| entry != 0).map(|&entry| entry as u32 as usize - 1)
    }

    /// The place with this hash that `is_sought`.
    #[inline(always)]
    pub fn find(&self, hash: KeyHash, mut is_sought: impl FnMut(usize) -> bool) -> Option<usize> {
        let mut at = self.start(hash.0);
        loop {
            let entry = *self.entries.get(at)?;
            let place = (entry as u32).checked_sub(1)? as usize;
            if (entry >> 32) as u32 == hash.0 && is_sought(place) {
                return Some(place);
            }
            at = self.start((at as u32).wrapping_add(1));
        }
    }

    /// Adds a page that is not there.
    #[inline]
    pub fn insert(&mut self, hash: KeyHash, place: usize) {
        self.len += 1;
        if 2 * self.len > self.entries.len() {
            self.grow();
        }
        self.put(entry(hash, place));
    }

    #[cold]
    fn grow(&mut self) {
        let larger = vec![0; (2 * self.entries.len()).max(16)];
        let old = std::mem::replace(&mut self.entries, larger);
        old.into_iter().filter(|&entry| entry != 0).for_each(|entry| self.put(entry));
    }

    /// Removes a page that is there.
    #[inline]
    pub fn remove(&mut self, hash: KeyHash, place: usize) {
        let (mut hole, mask, sought) = (self.start(hash.0), self.entries.len() - 1, entry(hash, place));
        while self.entries[hole] != sought {
            assert_ne!(self.entries[hole], 0, "the page is in the index");
            hole = (hole + 1) & mask;
        }
        let mut at = (hole + 1) & mask;
        // Later entries move up into the hole, unless that would put them before the start of their own probe.
        while self.entries[at] != 0 {
            let start = self.start((self.entries[at] >> 32) as u32);
            if at.wrapping_sub(start) & mask >= at.wrapping_sub(hole) & mask {
                (self.entries[hole], hole) = (self.entries[at], at);
            }
            at = (at + 1) & mask;
        }
        (self.entries[hole], self.len) = (0, self.len - 1);
    }

    /// The table is at most half full, so there is a free entry.
    #[inline]
    fn put(&mut self, entry: u64) {
        let mut at = self.start((entry >> 32) as u32);
        while self.entries[at] != 0 {
            at = self.start((at as u32).wrapping_add(1));
        }
        self.entries[at] = entry;
    }

    #[inline]
    fn start(&self, hash: u32) -> usize {
        hash as usize & self.entries.len().wrapping_sub(1)
    }

    #[inline]
    fn probe(&self, hash: u32) -> impl Iterator<Item = usize> + use<> {
        let mask = self.entries.len().wrapping_sub(1);
        (self.start(hash)..).map(move |at| at & mask)
    }
}

#[inline]
fn entry(hash: KeyHash, place: usize) -> u64 {
    u64::from(hash.0) << 32 | u64::from(u32::try_from(place + 1).expect("fewer than four billion pages"))
}
