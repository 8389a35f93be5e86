//! Open calls in the order in which something happened to them, so that the oldest are found without a search.

use std::ops::Range;

const VACANT: u32 = u32::MAX;
/// A ring has room for at least so many calls, and gives back none below the second number.
const FEWEST: usize = 64;
const KEPT: usize = 8192;

/// A place in a [`Ring`]. Each is given out once, in rising order.
pub(super) type Place = u64;

/// The part of a [`Place`] that its call keeps. No ring is so long that two of its places have the same.
#[derive(Clone, Copy)]
pub(super) struct Ticket(u32);

/// The slots of calls. One that leaves leaves a hole, until the older ones have left too and the ring is [trimmed](Self::trim).
#[derive(Default)]
pub(super) struct Ring {
    /// Its length is a power of two, or zero.
    slots: Vec<u32>,
    places: Range<Place>,
}

impl Ring {
    /// From no later than the oldest call's place to the one that is given out next.
    pub(super) fn places(&self) -> Range<Place> {
        self.places.clone()
    }

    /// Drops the holes before the oldest call, and returns its slot.
    pub(super) fn trim(&mut self) -> Option<usize> {
        let oldest = self.places().find(|&place| self.slots[self.index(place)] != VACANT);
        self.places.start = oldest.unwrap_or(self.places.end);
        self.get(oldest?)
    }

    pub(super) fn get(&self, place: Place) -> Option<usize> {
        let slot = *self.slots.get(self.index(place)).filter(|_| self.places.contains(&place))?;
        (slot != VACANT).then_some(slot as usize)
    }

    pub(super) fn place_of(&self, Ticket(low): Ticket) -> Place {
        self.places.start + Place::from(low.wrapping_sub(self.places.start as u32))
    }

    #[inline]
    pub(super) fn push(&mut self, slot: usize) -> Ticket {
        if self.span() == self.slots.len() {
            self.make_room();
        }
        let (place, index) = (self.places.end, self.index(self.places.end));
        (self.slots[index], self.places.end) = (slot as u32, place.wrapping_add(1));
        Ticket(place as u32)
    }

    #[inline]
    pub(super) fn remove(&mut self, Ticket(low): Ticket) {
        let index = self.index(low.into());
        assert!(std::mem::replace(&mut self.slots[index], VACANT) != VACANT, "a call leaves its ring once");
    }

    /// The first calls in `places`, up to `most`. They are taken off that range, though not out of the ring.
    pub(super) fn next_part(&self, places: &mut Range<Place>, most: usize) -> Vec<(Place, usize)> {
        places.start = places.start.max(self.places.start);
        places.filter_map(|place| Some((place, self.get(place)?))).take(most).collect()
    }

    /// Gives back the memory of a backlog that has gone.
    pub(super) fn shrink(&mut self) {
        self.trim();
        if self.slots.len() > KEPT + 8 * self.span() {
            self.resize(KEPT.max(2 * self.span()));
        }
    }

    #[inline]
    fn span(&self) -> usize {
        self.places.end.wrapping_sub(self.places.start) as usize
    }

    #[inline]
    fn index(&self, place: Place) -> usize {
        place as usize & self.slots.len().wrapping_sub(1)
    }

    #[cold]
    fn make_room(&mut self) {
        self.trim();
        if 2 * self.span() >= self.slots.len() {
            self.resize(2 * self.slots.len());
        }
    }

    fn resize(&mut self, least: usize) {
        let mut slots = vec![VACANT; least.next_power_of_two().max(FEWEST)];
        let mask = slots.len() - 1;
        self.places().for_each(|place| slots[place as usize & mask] = self.slots[self.index(place)]);
        self.slots = slots;
    }
}

#[test]
fn a_ring_gives_its_calls_in_order_however_they_leave() {
    let (mut ring, mut model, mut random) = (Ring::default(), Vec::new(), loom_units::Random(1));
    ring.places = Place::from(u32::MAX - 1000)..Place::from(u32::MAX - 1000);
    for slot in 0..5000 {
        if random.below(40) < model.len() as u64 {
            let (place, _) = model.remove(random.below(model.len() as u64) as usize);
            ring.remove(Ticket(place as u32));
            assert_eq!(ring.get(place), None);
        } else {
            let ticket = ring.push(slot);
            model.push((ring.place_of(ticket), slot));
        }
        let mut places = 0..ring.places().end;
        assert_eq!([3, usize::MAX].map(|most| ring.next_part(&mut places, most)).concat(), model);
        if slot % 97 == 0 {
            assert_eq!(ring.trim(), model.first().map(|&(_, slot)| slot));
        }
    }
}
