//! Open calls in the order in which something happened to them, so that the oldest are found without a search.

use std::collections::VecDeque;
use std::ops::Range;

const VACANT: u32 = u32::MAX;
/// An empty ring keeps room for so many calls.
const KEPT: usize = 8192;

/// A place in a [`Ring`]. Each is given out once, in rising order.
pub(super) type Place = u64;

/// The slots of calls. One that leaves early leaves a hole, until the older ones have left too.
#[derive(Default)]
pub(super) struct Ring {
    /// The first is not vacant.
    slots: VecDeque<u32>,
    start: Place,
}

impl Ring {
    pub(super) fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// From the oldest call's place to the one that is given out next.
    #[inline]
    pub(super) fn places(&self) -> Range<Place> {
        self.start..self.start + self.slots.len() as Place
    }

    pub(super) fn oldest(&self) -> Option<usize> {
        self.slots.front().map(|&slot| slot as usize)
    }

    pub(super) fn get(&self, place: Place) -> Option<usize> {
        let slot = *self.slots.get(place.checked_sub(self.start)? as usize)?;
        (slot != VACANT).then_some(slot as usize)
    }

    #[inline]
    pub(super) fn push(&mut self, slot: usize) -> Place {
        self.slots.push_back(slot as u32);
        self.places().end - 1
    }

    #[inline]
    pub(super) fn remove(&mut self, place: Place) {
        let slot = std::mem::replace(&mut self.slots[(place - self.start) as usize], VACANT);
        assert_ne!(slot, VACANT, "a call leaves its ring once");
        while self.slots.pop_front_if(|slot| *slot == VACANT).is_some() {
            self.start += 1;
        }
    }

    /// The first calls in `places`, up to `most`. They are taken off that range, though not out of the ring.
    pub(super) fn next_part(&self, places: &mut Range<Place>, most: usize) -> Vec<(Place, usize)> {
        places.start = places.start.max(self.start);
        places.filter_map(|place| Some((place, self.get(place)?))).take(most).collect()
    }

    /// Gives back the memory of a backlog that has gone.
    pub(super) fn shrink(&mut self) {
        if self.slots.capacity() > KEPT + 8 * self.slots.len() {
            self.slots.shrink_to(KEPT + self.slots.len());
        }
    }
}

#[test]
fn a_ring_gives_its_calls_in_order_however_they_leave() {
    let (mut ring, mut model, mut random) = (Ring::default(), Vec::new(), loom_units::Random(1));
    for slot in 0..5000 {
        if random.below(40) < model.len() as u64 {
            let (place, _) = model.remove(random.below(model.len() as u64) as usize);
            ring.remove(place);
            assert_eq!(ring.get(place), None);
        } else {
            model.push((ring.push(slot), slot));
        }
        let mut places = 0..ring.places().end;
        assert_eq!([3, usize::MAX].map(|most| ring.next_part(&mut places, most)).concat(), model);
        assert_eq!(ring.oldest(), model.first().map(|&(_, slot)| slot));
    }
}
