//! Many calls' time by cause and node.
//!
//! Which calls are the slowest 1% is known only once all threads, lanes or machines have been heard. So sums are kept for
//! each class of latency, and the classes are counted off from the top at the end.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use super::{Cause, Span};

/// [`Profile::slowest`] is about one call in this many.
const ONE_IN: u64 = 100;

/// Sums that can be added to others without losing the tail. Its size is bounded by the number of causes and nodes.
///
/// ```
/// use loom_protocol::timing::{Cause, Profile, Span, Stage};
///
/// let mut profile = Profile::default();
/// profile.count(100);
/// profile.record(&[Span::new(Stage::Replicating, Cause::Flush, "n2", 80_000)]);
/// assert_eq!(profile.slowest().causes[0].cause, Cause::Flush);
/// ```
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Profile<Node = CompactString> {
    /// All calls, slow or not.
    calls: u64,
    /// The slow ones, in four classes to each doubling of latency.
    classes: BTreeMap<u8, Class<Node>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Class<Node> {
    calls: u64,
    /// Microseconds, sorted by cause and node.
    times: Vec<(Cause, Node, u64)>,
}

/// The slowest 1% of some calls, or all the slow ones if those are fewer.
///
/// ```
/// # fn example(profile: loom_protocol::timing::Profile) {
/// let slowest = profile.slowest();
/// println!("{} of {} calls took over {} ms.", slowest.calls, slowest.of_calls, slowest.over_ms);
/// # }
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Slowest<Node = CompactString> {
    /// How many calls there were in all.
    pub of_calls: u64,
    /// How many of them this is about.
    pub calls: u64,
    /// Each of these took at least so long.
    pub over_ms: f64,
    /// Their mean latency.
    pub mean_ms: f64,
    /// The part of their time, 0 to 1, whose cause is unknown.
    pub unattributed: f64,
    /// Their time by cause and node, the largest part first.
    pub causes: Vec<Share<Node>>,
}

/// One cause on one node.
///
/// ```
/// # fn example(slowest: loom_protocol::timing::Slowest) {
/// for part in slowest.causes {
///     println!("{:.0}% went to {} at {}.", 100.0 * part.share, part.cause.as_str(), part.node);
/// }
/// # }
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Share<Node = CompactString> {
    /// What took the time.
    pub cause: Cause,
    /// Where.
    pub node: Node,
    /// Its part of the calls' time, 0 to 1.
    pub share: f64,
    /// What it adds to their mean latency.
    pub mean_ms: f64,
}

impl<Node> Default for Profile<Node> {
    fn default() -> Self {
        Self { calls: 0, classes: BTreeMap::new() }
    }
}

impl<Node> Default for Class<Node> {
    fn default() -> Self {
        Self { calls: 0, times: Vec::new() }
    }
}

impl<Node: Clone + Ord> Profile<Node> {
    /// Counts calls, whether they were slow or not.
    pub fn count(&mut self, calls: u64) {
        self.calls = self.calls.saturating_add(calls);
    }

    /// Adds the spans of a slow call, which is also to be counted.
    pub fn record(&mut self, spans: &[Span<Node>]) {
        self.record_sample(spans, 1);
    }

    /// Adds the spans of a slow call that stands for so many `calls`.
    pub fn record_sample(&mut self, spans: &[Span<Node>], calls: u64) {
        let latency = spans.iter().map(|span| u64::from(span.micros)).sum::<u64>().max(4);
        let doublings = latency.ilog2() - 2;
        let class = self.classes.entry((doublings * 4) as u8 + (latency >> doublings & 3) as u8).or_default();
        class.calls += calls;
        for span in spans {
            class.add(span.cause, &span.node, calls * u64::from(span.micros));
        }
    }

    /// Adds all of another's calls.
    pub fn absorb(&mut self, other: &Self) {
        self.count(other.calls);
        for (&number, theirs) in &other.classes {
            let ours = self.classes.entry(number).or_default();
            ours.calls = ours.calls.saturating_add(theirs.calls);
            for (cause, node, micros) in &theirs.times {
                ours.add(*cause, node, *micros);
            }
        }
    }

    /// The class in which the slowest 1% end counts in proportion.
    pub fn slowest(&self) -> Slowest<Node> {
        self.sum_up(self.calls.div_ceil(ONE_IN))
    }

    /// The same for all the calls that were recorded.
    pub fn recorded(&self) -> Slowest<Node> {
        self.sum_up(self.calls)
    }

    fn sum_up(&self, wanted: u64) -> Slowest<Node> {
        let mut taken = Class::default();
        let mut over_ms = 0.0;
        for (&number, class) in self.classes.iter().rev() {
            let calls = class.calls.min(wanted - taken.calls);
            if calls == 0 {
                break;
            }
            taken.calls += calls;
            over_ms = f64::from(4 + number % 4) * 2_f64.powi((number / 4).into()) / 1e3;
            for (cause, node, micros) in &class.times {
                taken.add(*cause, node, (*micros as f64 * calls as f64 / class.calls as f64) as u64);
            }
        }
        taken.times.sort_by_key(|&(.., micros)| Reverse(micros));
        let total = taken.times.iter().map(|&(.., micros)| micros as f64).sum::<f64>();
        let mean_ms = |micros: f64| (micros / taken.calls.max(1) as f64).round() / 1e3;
        let mut causes = Vec::new();
        let mut unattributed = 0.0;
        for (cause, node, micros) in taken.times.iter().filter(|&&(.., micros)| micros > 0) {
            let share = *micros as f64 / total;
            causes.push(Share { cause: *cause, node: node.clone(), share, mean_ms: mean_ms(*micros as f64) });
            if *cause == Cause::Unknown {
                unattributed += share;
            }
        }
        Slowest { of_calls: self.calls, calls: taken.calls, over_ms, mean_ms: mean_ms(total), unattributed, causes }
    }
}

impl<Node: Clone + Ord> Class<Node> {
    fn add(&mut self, cause: Cause, node: &Node, micros: u64) {
        match self.times.binary_search_by(|time| time.0.cmp(&cause).then_with(|| time.1.cmp(node))) {
            Ok(at) => self.times[at].2 = self.times[at].2.saturating_add(micros),
            Err(at) => self.times.insert(at, (cause, node.clone(), micros)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::Stage;

    #[test]
    fn the_slowest_hundredth_is_picked_from_all_parts_together() {
        let span = |cause, node, micros| Span::new(Stage::Replicating, cause, node, micros);
        let (mut one, mut other) = (Profile::default(), Profile::default());
        one.count(150);
        one.record(&[span(Cause::Flush, 1, 60_000), span(Cause::Unknown, 1, 10_000)]);
        one.record(&[span(Cause::Events, 1, 6_000)]);
        other.count(50);
        other.record(&[span(Cause::Network, 2, 30_000)]);
        other.record(&[span(Cause::Network, 2, 30_000)]);
        one.absorb(&other);

        let slowest = one.slowest();
        assert_eq!((slowest.calls, slowest.mean_ms, slowest.unattributed, slowest.over_ms), (2, 50.0, 0.1, 28.672));
        let causes: Vec<_> = slowest.causes.iter().map(|part| (part.cause, part.node, part.share)).collect();
        assert_eq!(causes, [(Cause::Flush, 1, 0.6), (Cause::Network, 2, 0.3), (Cause::Unknown, 1, 0.1)]);
    }
}
