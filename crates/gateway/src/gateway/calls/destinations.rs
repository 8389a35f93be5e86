//! The open calls by the shard to which each was last sent. Whatever happens to a shard so touches only its own calls.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::{Index, IndexMut, Range};
use std::time::Duration;

use loom_pages::Slots;
use loom_units::{HashMap, Moment, ShardId};

use super::ring::{Place, Ring, Ticket};

/// The two sorts wait for very different times, and the holes behind a slow call take memory. So they share no ring.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Sort {
    Event,
    Admin,
}

impl Sort {
    pub(super) const ALL: [Self; 2] = [Self::Event, Self::Admin];
}

/// A shard's calls of one sort.
pub(super) struct Destination {
    pub(super) shard: ShardId,
    pub(super) sort: Sort,
    /// In the order of their last sendings. A call stays when its sending has come back, until it is sent again.
    pub(super) sendings: Ring,
    pub(super) arrears: Arrears,
    pub(super) outage: Option<Outage>,
}

/// The places of a shard's calls that changes have left to be dealt with.
#[derive(Default)]
pub(super) struct Arrears {
    pub(super) lost: Range<Place>,
    /// These were sent by routes that may have changed.
    pub(super) to_route: Range<Place>,
    pub(super) suspicion: Option<Suspicion>,
}

/// The sendings before `end`, or their responses, may have been lost with a link.
pub(super) struct Suspicion {
    pub(super) end: Place,
    /// The first copies have the places from `end` to here.
    pub(super) copies_end: Place,
    /// When that was found, or when one of them was last answered.
    pub(super) since: Moment,
}

impl Arrears {
    #[inline]
    pub(super) fn has_suspicion(&self) -> bool {
        self.suspicion.is_some()
    }

    /// A call whose last sending is at `place` has had a response, which perhaps `is_to_it`. Returns whether that shows a loss.
    pub(super) fn note_response(&mut self, now: Moment, place: Place, is_to_it: bool) -> bool {
        let Some(suspicion) = &mut self.suspicion else { return false };
        if place < suspicion.end {
            suspicion.since = now;
        } else if place < suspicion.copies_end && is_to_it {
            (self.lost, self.suspicion) = (0..suspicion.end, None);
        }
        self.suspicion.is_none()
    }

    pub(super) fn is_due(&self) -> bool {
        !self.lost.is_empty() || !self.to_route.is_empty()
    }
}

/// A time in which a shard is so silent that its calls are given up. Each of them is looked at once, and again when it is due.
pub(super) struct Outage {
    /// No call is given up before it has waited for so long.
    pub(super) least_wait: Duration,
    /// The place of the first sending that has not been looked at.
    pub(super) unseen: Place,
    pub(super) due: BinaryHeap<Reverse<(Moment, Place)>>,
    pub(super) has_held_calls: bool,
}

/// Where a call is among the [`Destinations`].
#[derive(Clone, Copy)]
pub(super) struct Listing {
    pub(super) destination: u32,
    pub(super) ticket: Ticket,
}

/// Each has a number, which is good until the next [sweep](Self::sweep).
#[derive(Default)]
pub(super) struct Destinations {
    all: Slots<Destination>,
    /// For each [`Sort`].
    numbers: [HashMap<ShardId, usize>; 2],
}

impl Destinations {
    pub(super) fn find(&self, shard: ShardId, sort: Sort) -> Option<usize> {
        self.numbers[sort as usize].get(&shard).copied()
    }

    pub(super) fn numbers(&self) -> Vec<usize> {
        self.all.iter().map(|(number, _)| number).collect()
    }

    pub(super) fn open(&mut self, shard: ShardId, sort: Sort) -> usize {
        *self.numbers[sort as usize].entry(shard).or_insert_with(|| {
            let (sendings, arrears) = Default::default();
            self.all.insert(Destination { shard, sort, sendings, arrears, outage: None })
        })
    }

    #[inline(always)]
    pub(super) fn add(&mut self, destination: u32, slot: usize) -> Listing {
        Listing { destination, ticket: self.all[destination as usize].sendings.push(slot) }
    }

    #[inline]
    pub(super) fn remove(&mut self, listing: Listing) {
        self.all[listing.destination as usize].sendings.remove(listing.ticket);
    }

    /// Forgets those that have no calls.
    pub(super) fn sweep(&mut self) {
        for number in self.numbers() {
            let Destination { shard, sort, sendings, .. } = &mut self.all[number];
            sendings.shrink();
            if sendings.places().is_empty() {
                self.numbers[*sort as usize].remove(shard);
                self.all.remove(number);
            }
        }
    }
}

impl Index<usize> for Destinations {
    type Output = Destination;

    #[inline]
    fn index(&self, number: usize) -> &Destination {
        &self.all[number]
    }
}

impl IndexMut<usize> for Destinations {
    #[inline]
    fn index_mut(&mut self, number: usize) -> &mut Destination {
        &mut self.all[number]
    }
}
