//! Bounds how many tries may go unanswered, however many peers are silent.
//!
//! Whoever hears nothing is tempted to ask again, and to ask others. If all do so, their questions fill the network, and nobody
//! hears anything ever again. So each try is paid for, and only an answer gives the price back.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::time::Duration;

use crate::{HashMap, Moment};

/// Each kind of [`Try`] has a line and a budget of its own, so that peers which have long been silent hold up no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Try {
    /// Nothing says that it will fail. The newest goes first, since many that came together may well share one cause.
    First,
    /// An earlier one has not helped. These take turns.
    Further,
}

/// The tries that wait to be made, each for one `T`, and what may be spent on them.
#[derive(Debug)]
pub struct Ration<T> {
    bursts: [u32; 2],
    price: Duration,
    /// For each kind, when the tries so far will have been paid for.
    paid_at: [Moment; 2],
    lines: [BTreeMap<u64, T>; 2],
    places: HashMap<T, (Try, u64)>,
    tickets: u64,
}

impl<T: Copy + Eq + Hash> Ration<T> {
    /// A `burst` of each kind of try may be made at once. After that, each kind has one try in the time of its `price`.
    pub fn new(burst: u32, price: Duration) -> Self {
        assert!(burst > 0, "no try could ever be made");
        let (paid_at, lines, places, tickets) = Default::default();
        Self { bursts: [burst; 2], price, paid_at, lines, places, tickets }
    }

    /// Gives [further](Try::Further) tries a burst of another size.
    pub fn with_further_burst(mut self, burst: u32) -> Self {
        assert!(burst > 0, "no further try could ever be made");
        self.bursts[Try::Further as usize] = burst;
        self
    }

    /// Has `item` wait for a try. If it waits for one of that kind already, it keeps its place.
    pub fn request(&mut self, item: T, kind: Try) {
        if self.places.get(&item).is_none_or(|place| place.0 != kind) {
            self.withdraw(item);
            self.tickets += 1;
            self.places.insert(item, (kind, self.tickets));
            self.lines[kind as usize].insert(self.tickets, item);
        }
    }

    /// Takes `item` out of its line, if it is in one.
    pub fn withdraw(&mut self, item: T) {
        if let Some((kind, ticket)) = self.places.remove(&item) {
            self.lines[kind as usize].remove(&ticket);
        }
    }

    /// Pays for the next try that may be made now.
    pub fn grant(&mut self, now: Moment) -> Option<(T, Try)> {
        let kind = [Try::First, Try::Further].into_iter().find(|&kind| self.due(kind) <= now)?;
        let line = &mut self.lines[kind as usize];
        let (_, item) = if kind == Try::First { line.pop_last() } else { line.pop_first() }?;
        self.places.remove(&item);
        self.paid_at[kind as usize] = self.paid_at[kind as usize].max(now) + self.price;
        Some((item, kind))
    }

    /// Gives back the price of so many tries. The burst is never exceeded.
    pub fn refund(&mut self, kind: Try, tries: u32) {
        self.paid_at[kind as usize] = self.paid_but_for(kind, tries);
    }

    /// When [`Self::grant`] next has a try.
    pub fn deadline(&self) -> Moment {
        self.due(Try::First).min(self.due(Try::Further))
    }

    /// How many wait.
    pub fn waiting(&self) -> usize {
        self.places.len()
    }

    fn due(&self, kind: Try) -> Moment {
        if self.lines[kind as usize].is_empty() {
            Moment::NEVER
        } else {
            self.paid_but_for(kind, self.bursts[kind as usize] - 1)
        }
    }

    /// When all but so many of the tries will have been paid for.
    fn paid_but_for(&self, kind: Try, tries: u32) -> Moment {
        Moment(self.paid_at[kind as usize].0.saturating_sub((self.price * tries).as_nanos() as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Moment = Moment(1 << 40);
    const PRICE: Duration = Duration::from_millis(500);

    fn granted(ration: &mut Ration<u32>, now: Moment) -> Vec<u32> {
        std::iter::from_fn(|| Some(ration.grant(now)?.0)).collect()
    }

    #[test]
    fn after_a_burst_only_time_and_refunds_allow_more() {
        let mut ration = Ration::new(3, PRICE);
        ration.refund(Try::Further, 100);
        (0..100).for_each(|item| ration.request(item, Try::Further));
        assert_eq!(granted(&mut ration, START), [0, 1, 2]);
        assert_eq!(ration.deadline(), START + PRICE);
        ration.refund(Try::Further, 2);
        assert_eq!(granted(&mut ration, START), [3, 4]);
        assert_eq!(granted(&mut ration, START + PRICE), [5]);
        assert_eq!(granted(&mut ration, START + Duration::from_secs(3600)), [6, 7, 8]);
    }

    #[test]
    fn a_new_first_try_waits_for_none_of_those_before_it() {
        let mut ration = Ration::new(1, PRICE);
        (0..100).for_each(|item| ration.request(item, if item < 50 { Try::First } else { Try::Further }));
        assert_eq!(granted(&mut ration, START), [49, 50]);
        ration.request(99, Try::First);
        ration.request(51, Try::Further);
        assert_eq!((granted(&mut ration, START + PRICE), ration.waiting()), (vec![99, 51], 96));
    }
}
