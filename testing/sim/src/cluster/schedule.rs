//! Simulated time: a queue of what is to happen. Things due at the same moment happen in the order of their adding.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use loom_units::Moment;
use slab::Slab;

pub(crate) struct Schedule<T> {
    pub(crate) now: Moment,
    /// The items stay out of the heap, which moves its elements about a lot.
    order: BinaryHeap<Reverse<(Moment, u64, usize)>>,
    items: Slab<T>,
    added: u64,
}

impl<T> Schedule<T> {
    pub(crate) fn new() -> Self {
        Self { now: Moment(0), order: BinaryHeap::new(), items: Slab::new(), added: 0 }
    }

    pub(crate) fn add(&mut self, at: Moment, item: T) {
        self.added += 1;
        self.order.push(Reverse((at.max(self.now), self.added, self.items.insert(item))));
    }

    /// Moves the time on to the next item and returns it, or else moves it to `limit`.
    pub(crate) fn next(&mut self, limit: Moment) -> Option<T> {
        let due = self.order.peek().map(|Reverse(next)| *next).filter(|&(at, ..)| at <= limit);
        self.now = due.map_or(limit.max(self.now), |(at, ..)| at);
        let (.., key) = due?;
        self.order.pop();
        Some(self.items.remove(key))
    }
}
