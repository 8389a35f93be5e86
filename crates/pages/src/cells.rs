//! A page in memory.
//!
//! Most pages are small and there are millions of them, so a cell must cost little beyond its bytes: cells lie end to
//! end, sorted, in one buffer. A page that outgrows a buffer becomes a sorted list of them.

use smallvec::SmallVec;

use crate::write::{Malformed, Write, writes};
use crate::{key, prefetch, series};

/// A leaf is split when it passes this size, which bounds the bytes that one write shifts.
const LEAF_BYTES: usize = 2048;
const KEY_BITS: u32 = 10;
/// The low bits of a slot: some of its key's hash, then the key's length.
const TAG_BITS: u32 = 20;

/// A sorted map from cell keys to values.
#[derive(Clone, Debug, Default)]
pub struct Cells {
    /// None is empty.
    leaves: SmallVec<[Leaf; 1]>,
    bytes: usize,
}

#[derive(Clone, Debug, Default)]
struct Leaf {
    /// The [`key::head`] of its first key, which usually saves the visit to that key when a leaf is sought.
    head: [u64; 2],
    /// Each cell's key, then its value.
    bytes: Vec<u8>,
    /// Each cell's start in `bytes`, then its tag. Looking through the tags finds a key with one visit to `bytes`, where
    /// a binary search of a page that is not in the cache would wait for memory at every step.
    slots: Vec<u32>,
}

impl Cells {
    /// The longest key.
    pub const MAX_KEY: usize = (1 << KEY_BITS) - 1;

    /// The page that a run builds from nothing.
    pub fn from_run(run: &[u8]) -> Result<Self, Malformed> {
        let mut cells = Self::default();
        cells.apply_run(run)?;
        Ok(cells)
    }

    /// Makes a run's changes, fastest if it is of sorted puts.
    pub fn apply_run(&mut self, run: &[u8]) -> Result<(), Malformed> {
        // Cells that belong before all that are there are built on their own, and the others added after them.
        let is_before =
            |first: &Leaf| writes(run).all(|write| matches!(write, Ok(Write::Put(key, _)) if key < first.key(0)));
        let later = if self.bytes < run.len() && self.leaves.first().is_some_and(is_before) {
            std::mem::take(self)
        } else {
            Self::default()
        };
        for write in writes(run).chain(later.scan(&[]).map(|(key, value)| Ok(Write::Put(key, value)))) {
            match write? {
                write if write.key().len() > Self::MAX_KEY => return Err(Malformed),
                Write::Put(key, value) if self.append(key, value, run.len()) => {}
                write => self.apply(write),
            }
        }
        self.leaves.last_mut().into_iter().for_each(Leaf::shrink);
        Ok(())
    }

    /// Whether there are no cells.
    pub fn is_empty(&self) -> bool {
        self.leaves.is_empty()
    }

    /// About how much memory the cells take.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// About how much of that is taken by the cells whose keys sort before `key`.
    pub fn bytes_before(&self, key: &[u8]) -> usize {
        self.bytes_between(&[], key)
    }

    /// About how much of that is taken by the cells whose keys are `start` or later, and sort before `end`.
    pub fn bytes_between(&self, start: &[u8], end: &[u8]) -> usize {
        let leaves = self.leaves.iter().take(self.leaf_for(end) + 1).skip(self.leaf_for(start));
        let bytes_below = |leaf: &Leaf, key| {
            let count = leaf.count_below(key);
            leaf.start(count) + count * size_of::<u32>()
        };
        leaves.map(|leaf| bytes_below(leaf, end).saturating_sub(bytes_below(leaf, start))).sum()
    }

    /// Starts to fetch a small page into the cache, so that an event waits for memory once and not for each cell.
    #[inline]
    pub fn prefetch(&self) {
        for leaf in self.leaves.iter().take_while(|_| self.bytes <= 4 * LEAF_BYTES) {
            prefetch(&leaf.slots[..]);
            prefetch(&leaf.bytes[..]);
        }
    }

    /// The value of the cell with this key.
    #[inline]
    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let leaf = self.leaves.get(self.leaf_for(key))?;
        leaf.position(key).map(|at| leaf.value(at))
    }

    /// The cells whose keys start with `prefix`, by key.
    pub fn scan<'a, 'p>(&'a self, prefix: &'p [u8]) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a, 'p> {
        self.scan_from(prefix).take_while(move |(key, _)| key.starts_with(prefix))
    }

    /// The cells whose keys are `start` or later, by key.
    pub fn scan_from<'a, 's>(&'a self, start: &'s [u8]) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a, 's> {
        self.leaves.iter().skip(self.leaf_for(start)).enumerate().flat_map(move |(nth, leaf)| {
            let first = if nth == 0 { leaf.count_below(start) } else { 0 };
            (first..leaf.slots.len()).map(|at| (leaf.key(at), leaf.value(at)))
        })
    }

    /// Appends a run that puts the cells whose keys start with `prefix`.
    pub fn encode(&self, prefix: &[u8], run: &mut Vec<u8>) {
        self.scan(prefix).for_each(|(key, value)| Write::Put(key, value).encode(run));
    }

    /// Makes one change.
    #[inline]
    pub fn apply(&mut self, write: Write<'_>) {
        match write {
            Write::Put(key, value) => self.put(key, value, |_| {}),
            Write::Remove(key) => self.remove(key),
            Write::Clear(prefix) => self.clear(prefix),
            Write::Join(key, other) => self.put(key, &series::join(self.get(key), other), |_| {}),
        }
    }

    /// Sets a cell, after showing `replaced` its old value if it had one.
    #[inline]
    pub fn put(&mut self, key: &[u8], value: &[u8], replaced: impl FnOnce(&[u8])) {
        assert!(key.len() <= Self::MAX_KEY, "a cell's key is too long");
        if self.leaves.is_empty() {
            self.leaves.push(Leaf::default());
        }
        let nth = self.leaf_for(key);
        let leaf = &mut self.leaves[nth];
        let at = match leaf.position(key) {
            Some(at) => {
                let old = leaf.start(at) + key.len()..leaf.start(at + 1);
                replaced(&leaf.bytes[old.clone()]);
                if old.len() == value.len() {
                    leaf.bytes[old].copy_from_slice(value);
                    return;
                }
                if leaf.bytes.len() - old.len() + value.len() <= LEAF_BYTES {
                    self.bytes = self.bytes + value.len() - old.len();
                    leaf.resize(at + 1, old.len(), value.len());
                    leaf.bytes[old.start..old.start + value.len()].copy_from_slice(value);
                    if old.len() > value.len() + LEAF_BYTES / 4 {
                        leaf.shrink();
                    }
                    return;
                }
                self.bytes -= leaf.cut(at, at + 1);
                at
            }
            None => leaf.count_below(key),
        };
        self.insert(nth, at, key, value);
    }

    /// Puts a cell that sorts after all the others, with about `more` bytes to come. False if it does not sort so.
    #[inline]
    fn append(&mut self, key: &[u8], value: &[u8], more: usize) -> bool {
        let last = self.leaves.last_mut();
        if last.as_ref().is_some_and(|leaf| key::compare(leaf.key(leaf.slots.len() - 1), key).is_ge()) {
            return false;
        }
        if last.as_ref().is_none_or(|leaf| leaf.bytes.len() + key.len() + value.len() > LEAF_BYTES) {
            last.into_iter().for_each(Leaf::shrink);
            let room = more.min(LEAF_BYTES);
            self.leaves.push(Leaf {
                head: head(key),
                bytes: Vec::with_capacity(room),
                slots: Vec::with_capacity(room / 12 + 4),
            });
        }
        let nth = self.leaves.len() - 1;
        let leaf = &mut self.leaves[nth];
        leaf.slots.push((leaf.bytes.len() as u32) << TAG_BITS | tag(key));
        leaf.bytes.extend_from_slice(key);
        leaf.bytes.extend_from_slice(value);
        self.bytes += key.len() + value.len() + size_of::<u32>();
        true
    }

    fn insert(&mut self, mut nth: usize, mut at: usize, key: &[u8], value: &[u8]) {
        let size = key.len() + value.len();
        while !self.leaves[nth].slots.is_empty() && self.leaves[nth].bytes.len() + size > LEAF_BYTES {
            let count = self.leaves[nth].slots.len();
            // Splitting at the new cell leaves full leaves behind when keys arrive in order.
            let middle = if at == count || count == 1 { at } else { count / 2 };
            let upper = self.leaves[nth].split_off(middle);
            self.leaves.insert(nth + 1, upper);
            if at > middle || at == count {
                (nth, at) = (nth + 1, at - middle);
            }
        }
        let leaf = &mut self.leaves[nth];
        let start = leaf.start(at);
        leaf.resize(at, 0, size);
        leaf.bytes[start..start + key.len()].copy_from_slice(key);
        leaf.bytes[start + key.len()..start + size].copy_from_slice(value);
        reserve_modestly(&mut leaf.slots, 1);
        leaf.slots.insert(at, (start as u32) << TAG_BITS | tag(key));
        if at == 0 {
            leaf.head = head(key);
        }
        self.bytes += size + size_of::<u32>();
    }

    fn remove(&mut self, key: &[u8]) {
        let nth = self.leaf_for(key);
        if let Some(leaf) = self.leaves.get_mut(nth)
            && let Some(at) = leaf.position(key)
        {
            self.bytes -= leaf.cut(at, at + 1);
            if leaf.slots.is_empty() {
                self.leaves.remove(nth);
            }
        }
    }

    fn clear(&mut self, prefix: &[u8]) {
        let first = self.leaf_for(prefix);
        for leaf in self.leaves.iter_mut().skip(first) {
            let from = leaf.count_below(prefix);
            let to = (from..leaf.slots.len()).find(|&at| !leaf.key(at).starts_with(prefix));
            self.bytes -= leaf.cut(from, to.unwrap_or(leaf.slots.len()));
            if leaf.bytes.len() < leaf.bytes.capacity() / 4 {
                (leaf.bytes, leaf.slots) = (leaf.bytes.clone(), leaf.slots.clone());
            }
            if to.is_some() {
                break;
            }
        }
        self.leaves.retain(|leaf| !leaf.slots.is_empty());
    }

    #[inline]
    fn leaf_for(&self, key: &[u8]) -> usize {
        match self.leaves.as_slice() {
            [] | [_] => 0,
            [_, later @ ..] => {
                let head = head(key);
                later.partition_point(|leaf| {
                    leaf.head < head || (leaf.head == head && key::compare(leaf.key(0), key).is_le())
                })
            }
        }
    }
}

impl Leaf {
    #[inline]
    fn start(&self, at: usize) -> usize {
        self.slots.get(at).map_or(self.bytes.len(), |slot| (slot >> TAG_BITS) as usize)
    }

    #[inline]
    fn key_in(&self, slot: u32) -> &[u8] {
        &self.bytes[(slot >> TAG_BITS) as usize..][..slot as usize & Cells::MAX_KEY]
    }

    #[inline]
    fn key(&self, at: usize) -> &[u8] {
        self.key_in(self.slots[at])
    }

    #[inline]
    fn value(&self, at: usize) -> &[u8] {
        &self.bytes[self.start(at) + self.key(at).len()..self.start(at + 1)]
    }

    #[inline]
    fn position(&self, key: &[u8]) -> Option<usize> {
        let tag = tag(key);
        let has_tag = |slot: &u32| slot & ((1 << TAG_BITS) - 1) == tag;
        let among = |slots: &[u32]| slots.iter().position(|slot| has_tag(slot) && key::same(self.key_in(*slot), key));
        // A group is tested without branches, which the compiler turns into a few vector instructions.
        let (groups, last) = self.slots.as_chunks::<8>();
        for (nth, group) in groups.iter().enumerate() {
            if group.iter().fold(false, |any, slot| any | has_tag(slot))
                && let Some(at) = among(group)
            {
                return Some(nth * 8 + at);
            }
        }
        among(last).map(|at| groups.len() * 8 + at)
    }

    #[inline]
    fn count_below(&self, key: &[u8]) -> usize {
        // Pages are mostly built in order.
        if self.slots.last().is_none_or(|&last| key::compare(self.key_in(last), key).is_lt()) {
            return self.slots.len();
        }
        self.slots.partition_point(|&slot| key::compare(self.key_in(slot), key).is_lt())
    }

    /// Turns the `old` bytes just before cell `at` into `new` bytes of no particular content.
    fn resize(&mut self, at: usize, old: usize, new: usize) {
        let (tail, end) = (self.start(at), self.bytes.len());
        if new > old {
            reserve_modestly(&mut self.bytes, new - old);
            self.bytes.resize(end + new - old, 0);
        }
        self.bytes.copy_within(tail..end, tail + new - old);
        self.bytes.truncate(end + new - old);
        let shift = (new.wrapping_sub(old) as u32) << TAG_BITS;
        self.slots[at..].iter_mut().for_each(|slot| *slot = slot.wrapping_add(shift));
    }

    /// Removes the cells `from..to`, and returns the bytes that they counted for.
    fn cut(&mut self, from: usize, to: usize) -> usize {
        let size = self.start(to) - self.start(from);
        self.resize(to, size, 0);
        self.slots.drain(from..to);
        self.note_head();
        size + (to - from) * size_of::<u32>()
    }

    /// Gives back spare capacity, but for about one retry record.
    fn shrink(&mut self) {
        // Asked to shrink by less than half, an allocator may keep the whole block.
        if self.bytes.capacity() > self.bytes.len() + LEAF_BYTES / 4 {
            let mut smaller = Vec::with_capacity(self.bytes.len() + 96);
            smaller.extend_from_slice(&self.bytes);
            self.bytes = smaller;
        }
        self.slots.shrink_to(self.slots.len() + 4);
    }

    fn split_off(&mut self, at: usize) -> Self {
        let start = self.start(at);
        let slots = self.slots.drain(at..).map(|slot| slot - ((start as u32) << TAG_BITS)).collect();
        let mut upper = Self { head: [0; 2], bytes: self.bytes.split_off(start), slots };
        upper.note_head();
        upper
    }

    fn note_head(&mut self) {
        self.head = self.slots.first().map_or([0; 2], |&first| head(self.key_in(first)));
    }
}

/// In two halves, since a `u128` would have every page padded to its alignment.
#[inline]
fn head(key: &[u8]) -> [u64; 2] {
    let head = key::head(key);
    [(head >> 64) as u64, head as u64]
}

#[inline]
fn tag(key: &[u8]) -> u32 {
    ((key::hash(key) >> (u64::BITS - TAG_BITS + KEY_BITS)) as u32) << KEY_BITS | (key.len() & Cells::MAX_KEY) as u32
}

/// Doubling would waste a third of all the memory that contexts take.
fn reserve_modestly<T>(items: &mut Vec<T>, more: usize) {
    if items.capacity() - items.len() < more {
        items.reserve_exact(more + items.len() / 4 + 64 / size_of::<T>());
    }
}
