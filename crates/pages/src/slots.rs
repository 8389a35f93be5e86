//! A slab whose slots can be fetched into the cache ahead of their use, vacant ones too.
//!
//! An ordinary slab links its vacant slots through themselves, so each insertion first waits for a line that has long left the cache.

use std::ops::{Index, IndexMut};

use crate::prefetch::prefetch;

/// A vacant slot is fetched so many insertions before its turn.
const LOOKAHEAD: usize = 4;

/// Values, each with a number that stays the same until it is removed.
pub struct Slots<T> {
    values: Vec<Option<T>>,
    /// The last is filled first.
    vacant: Vec<usize>,
}

impl<T> Default for Slots<T> {
    fn default() -> Self {
        Self { values: Vec::new(), vacant: Vec::new() }
    }
}

impl<T> Slots<T> {
    /// How many values it has.
    #[inline]
    pub fn len(&self) -> usize {
        self.values.len() - self.vacant.len()
    }

    /// Whether it has none.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// No slot from this one on is in use.
    pub fn capacity(&self) -> usize {
        self.values.len()
    }

    /// The slot that the next value will get.
    #[inline]
    pub fn next_slot(&self) -> usize {
        self.vacant.last().copied().unwrap_or(self.values.len())
    }

    /// Returns the value's slot.
    #[inline(always)]
    pub fn insert(&mut self, value: T) -> usize {
        if let Some(&[later, ..]) = self.vacant.last_chunk::<LOOKAHEAD>() {
            self.prefetch(later);
        }
        let slot = self.vacant.pop().unwrap_or_else(|| self.add_slot());
        let place = &mut self.values[slot];
        assert!(place.is_none(), "only a vacant slot is filled");
        *place = Some(value);
        slot
    }

    #[cold]
    fn add_slot(&mut self) -> usize {
        self.values.push(None);
        self.values.len() - 1
    }

    /// Takes out a value that is there.
    #[inline]
    pub fn remove(&mut self, slot: usize) -> T {
        self.vacant.push(slot);
        self.values[slot].take().expect("only a slot that is in use is emptied")
    }

    /// The slot's value, if it has one.
    #[inline]
    pub fn get(&self, slot: usize) -> Option<&T> {
        self.values.get(slot)?.as_ref()
    }

    /// Starts to fetch a slot, without looking at it.
    #[inline]
    pub fn prefetch(&self, slot: usize) {
        if let Some(value) = self.values.get(slot) {
            prefetch(value);
        }
    }

    /// Each value, with its slot.
    pub fn iter(&self) -> impl Iterator<Item = (usize, &T)> {
        self.values.iter().enumerate().filter_map(|(slot, value)| Some((slot, value.as_ref()?)))
    }

    /// Gives back the memory after the last value.
    pub fn shrink_to_fit(&mut self) {
        while self.values.pop_if(|last| last.is_none()).is_some() {}
        self.values.shrink_to_fit();
        self.vacant = (0..self.values.len()).rev().filter(|&slot| self.values[slot].is_none()).collect();
    }
}

impl<T> Index<usize> for Slots<T> {
    type Output = T;

    #[inline]
    fn index(&self, slot: usize) -> &T {
        self.values[slot].as_ref().expect("the slot is in use")
    }
}

impl<T> IndexMut<usize> for Slots<T> {
    #[inline]
    fn index_mut(&mut self, slot: usize) -> &mut T {
        self.values[slot].as_mut().expect("the slot is in use")
    }
}

#[test]
fn values_keep_their_slots_through_removals_and_shrinking() {
    let (mut slots, mut model, mut random) =
        (Slots::default(), std::collections::BTreeMap::new(), loom_units::Random(1));
    for value in 0..5000 {
        let slot = random.below(40) as usize;
        if let Some(value) = model.remove(&slot) {
            assert_eq!(slots.remove(slot), value);
        } else {
            let next = slots.next_slot();
            assert_eq!((slots.insert(value), model.insert(next, value)), (next, None));
        }
        if value % 50 == 0 {
            slots.shrink_to_fit();
            assert_eq!(slots.capacity(), model.last_key_value().map_or(0, |(last, _)| last + 1));
        }
        assert!(slots.len() == model.len() && slots.iter().eq(model.iter().map(|(&slot, value)| (slot, value))));
    }
}
