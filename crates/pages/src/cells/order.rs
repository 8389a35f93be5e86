//! What rests on the order of a page's cells: counting them, finding one by its place, and cutting out a stretch.
//!
//! None of this visits the cells that it passes over.

use super::leaf::Sought;
use super::leaves::{LeafId, Leaves};
use super::{CELL_OVERHEAD, Cells};
use crate::key;

impl Cells {
    /// How many cells have keys that are `start` or later, and sort before `end`.
    pub fn count_between(&self, start: &[u8], end: &[u8]) -> usize {
        if start >= end {
            return 0;
        }
        let others = self.outside_leaves().filter(|(key, _)| (start..end).contains(key)).count();
        let Some(((first, from), (last, to))) = self.seek(start).zip(self.seek(end)) else { return others };
        others + self.leaves.sum_between(first, last).cells + to - from
    }

    /// The last cell whose key sorts before `end`.
    pub fn last_before(&self, end: &[u8]) -> Option<(&[u8], &[u8])> {
        let in_leaves = self.seek(end).and_then(|(id, at)| match at {
            0 => self.leaves.before(id).map(|id| self.leaves[id].cell(self.leaves[id].len() - 1)),
            _ => Some(self.leaves[id].cell(at - 1)),
        });
        self.outside_leaves().filter(|(key, _)| *key < end).chain(in_leaves).max_by(|a, b| key::compare(a.0, b.0))
    }

    /// The key of the cell that `scan_from(start).nth(n)` would give.
    pub fn nth_from(&self, start: &[u8], n: usize) -> Option<&[u8]> {
        // The cells outside the leaves may belong anywhere, so the last few steps are taken one by one.
        let leap = n.saturating_sub(self.outside_leaves().count());
        if leap == 0 {
            return self.scan_from(start).nth(n).map(|(key, _)| key);
        }
        let (id, at) = self.seek(start)?;
        let near = self.leaves.nth_from(id, at.checked_add(leap)?)?;
        self.scan_from(near).nth(n - self.count_between(start, near)).map(|(key, _)| key)
    }

    /// Whether [`Self::take`] is much cheaper than a walk over the cells could be.
    #[inline]
    pub fn is_large(&self) -> bool {
        matches!(self.leaves, Leaves::Many(_))
    }

    /// Removes and returns the cells whose keys start with `prefix`.
    pub fn take(&mut self, prefix: &[u8]) -> Self {
        if self.front_starts_with(prefix) {
            self.move_front_to_leaves();
        }
        let mut leaves = self.leaves.split_off(prefix);
        if let Some(end) = key::after_all_with(prefix) {
            self.leaves.append(leaves.split_off(&end));
        }
        let sum = leaves.sum();
        let bytes = sum.live + sum.cells * CELL_OVERHEAD;
        self.bytes -= bytes;
        let mut taken = Self { leaves, bytes, short_keys_in_leaves: self.short_keys_in_leaves, ..Self::default() };
        for key in self.short_keys_with(prefix) {
            taken.put_short(key, self.get_short(key).expect("it has just been listed"));
            self.remove_from_place(key);
        }
        taken
    }

    /// Undoes [`Self::take`]. No cell with its prefix may have been put since.
    pub fn put_back(&mut self, taken: Self) {
        if let Some(first) = taken.leaves.first() {
            let (later, sum) = (self.leaves.split_off(first.key(0)), taken.leaves.sum());
            self.leaves.append(taken.leaves);
            self.leaves.append(later);
            self.bytes += sum.live + sum.cells * CELL_OVERHEAD;
            self.short_keys_in_leaves |= taken.short_keys_in_leaves;
        }
        for (key, value) in taken.places.iter() {
            self.put(key, value, |_| {});
        }
    }

    /// Frees some of the last cells, in a few microseconds. To drop millions at once would hold up a thread.
    pub fn free_some(&mut self) {
        let sum = self.leaves.drop_row();
        self.bytes -= sum.live + sum.cells * CELL_OVERHEAD;
    }

    /// The leaf where `key` belongs, and how many of that leaf's keys sort before it.
    #[inline]
    pub(super) fn seek(&self, key: &[u8]) -> Option<(LeafId, usize)> {
        self.leaves.leaf_for(Sought::new(key)).map(|(id, leaf)| (id, leaf.count_below(key)))
    }
}
