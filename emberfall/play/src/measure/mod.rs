//! The raw figures of a run. Those of several threads or machines add up without losing the tail.

mod histogram;

use std::collections::BTreeMap;

pub(crate) use histogram::{Histogram, NEVER_MS};
use loom_protocol::timing::Profile;
use serde::{Deserialize, Serialize};

use crate::scenario::Kind;

pub(crate) const WINDOW_SECONDS: usize = 10;
/// The resolution of [`Tally::longest_waits_us`].
pub(crate) const SLICES_PER_SECOND: f64 = 100.0;
/// A node's messages may name a context, and so be all different.
const MAX_INCIDENTS: usize = 20;

/// What clients saw. An event is filed under the time when it was due, unless a field says otherwise.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub streams: Vec<StreamTally>,
    /// By the second in which the reply came.
    pub answered: Vec<u64>,
    /// By the node that an event was first sent to, and second.
    pub nodes: BTreeMap<String, Vec<Histogram>>,
    /// By second, during failures: the events that had a reason to wait.
    pub affected: Vec<Histogram>,
    /// By second, during failures: all others.
    pub bystanders: Vec<Histogram>,
    /// By second: how long after it was due the runner sent an event.
    pub own_lag: Vec<Histogram>,
    /// How long after an event's reply its output came; zero if it came first.
    pub output_lag: Histogram,
    /// For each update of a mirror: how long after the reply to the first event that it reflects it came.
    #[serde(default)]
    pub mirror_lag: Histogram,
    /// By second: how long after a `say` was due each watcher in a crowd had its output.
    #[serde(default)]
    pub crowd_delay: Vec<Histogram>,
    /// For each place that the scenario moves, by slice of time.
    pub longest_waits_us: BTreeMap<String, Vec<u32>>,
    /// How often each rejection, error or mishap occurred.
    pub incidents: BTreeMap<String, u64>,
    /// By window: the slow events' time, by cause and node.
    #[serde(default)]
    pub profiles: Vec<Profile>,
    /// By second: of the load thread that was worst off.
    #[serde(default)]
    pub efforts: Vec<Effort>,
    /// By second: of the load machine that was worst off.
    #[serde(default)]
    pub traffic: Vec<Traffic>,
}

/// How a load thread spent a second, in shares of it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Effort {
    pub working: f64,
    /// It had work, and no processor.
    pub kept_waiting: f64,
}

/// All that a load machine sent and received in a second.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Traffic {
    /// Of the busiest interface, in its busier direction.
    pub mbit_per_s: f64,
    /// Zero if the link's speed is unknown.
    pub share_of_link: f64,
    pub segments: u64,
    pub segments_repeated: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StreamTally {
    pub seconds: Vec<Histogram>,
    /// By second: the events that were given up or left unsent.
    #[serde(default)]
    pub dropped: Vec<u64>,
    /// By kind and window.
    pub kinds: BTreeMap<Kind, Vec<Outcomes>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outcomes {
    /// Of every event that was sent and not given up. One that was never answered counts with the time until the runner gave up.
    pub latency: Histogram,
    pub rejected: u64,
    /// Ended with a final error, or never answered.
    pub failed: u64,
    /// Due but not sent, since the client had too many events open.
    pub unsent: u64,
    /// Declined, or held back past its deadline.
    #[serde(default)]
    pub given_up: u64,
}

/// Something that adds up.
pub(crate) trait Absorb {
    fn absorb(&mut self, other: &Self);
}

impl Absorb for u64 {
    fn absorb(&mut self, other: &Self) {
        *self += other;
    }
}

impl Absorb for Effort {
    fn absorb(&mut self, other: &Self) {
        self.working = self.working.max(other.working);
        self.kept_waiting = self.kept_waiting.max(other.kept_waiting);
    }
}

impl Absorb for Traffic {
    fn absorb(&mut self, other: &Self) {
        self.mbit_per_s = self.mbit_per_s.max(other.mbit_per_s);
        self.share_of_link = self.share_of_link.max(other.share_of_link);
        if (other.segments_repeated, other.segments) > (self.segments_repeated, self.segments) {
            self.segments = other.segments;
            self.segments_repeated = other.segments_repeated;
        }
    }
}

impl Absorb for Histogram {
    fn absorb(&mut self, other: &Self) {
        Histogram::absorb(self, other);
    }
}

impl Absorb for Profile {
    fn absorb(&mut self, other: &Self) {
        Profile::absorb(self, other);
    }
}

impl<T: Absorb + Default> Absorb for Vec<T> {
    fn absorb(&mut self, other: &Self) {
        other.iter().enumerate().for_each(|(index, item)| slot(self, index).absorb(item));
    }
}

impl<K: Ord + Clone, T: Absorb + Default> Absorb for BTreeMap<K, T> {
    fn absorb(&mut self, other: &Self) {
        other.iter().for_each(|(key, item)| self.entry(key.clone()).or_default().absorb(item));
    }
}

impl Absorb for Outcomes {
    fn absorb(&mut self, other: &Self) {
        self.latency.absorb(&other.latency);
        self.rejected += other.rejected;
        self.failed += other.failed;
        self.unsent += other.unsent;
        self.given_up += other.given_up;
    }
}

impl Absorb for StreamTally {
    fn absorb(&mut self, other: &Self) {
        self.seconds.absorb(&other.seconds);
        self.dropped.absorb(&other.dropped);
        self.kinds.absorb(&other.kinds);
    }
}

impl Absorb for Tally {
    fn absorb(&mut self, other: &Self) {
        self.streams.absorb(&other.streams);
        self.answered.absorb(&other.answered);
        self.nodes.absorb(&other.nodes);
        self.affected.absorb(&other.affected);
        self.bystanders.absorb(&other.bystanders);
        self.own_lag.absorb(&other.own_lag);
        self.output_lag.absorb(&other.output_lag);
        self.mirror_lag.absorb(&other.mirror_lag);
        self.crowd_delay.absorb(&other.crowd_delay);
        self.incidents.absorb(&other.incidents);
        self.profiles.absorb(&other.profiles);
        self.efforts.absorb(&other.efforts);
        self.traffic.absorb(&other.traffic);
        for (place, waits) in &other.longest_waits_us {
            let own = self.longest_waits_us.entry(place.clone()).or_default();
            own.resize(own.len().max(waits.len()), 0);
            own.iter_mut().zip(waits).for_each(|(own, &wait)| *own = wait.max(*own));
        }
    }
}

impl Tally {
    pub(crate) fn note(&mut self, incident: &str, times: u64) {
        let is_room = self.incidents.len() < MAX_INCIDENTS || self.incidents.contains_key(incident);
        let incident = if is_room { incident } else { "others" };
        match self.incidents.get_mut(incident) {
            Some(count) => *count += times,
            None if times > 0 => drop(self.incidents.insert(incident.to_owned(), times)),
            None => {}
        }
    }
}

/// The item at `index` of a series, which grows to reach it.
pub(crate) fn slot<T: Default>(series: &mut Vec<T>, index: usize) -> &mut T {
    if index >= series.len() {
        series.resize_with(index + 1, T::default);
    }
    &mut series[index]
}
