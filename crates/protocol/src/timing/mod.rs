//! Where a slow call's time went (`docs/monitoring.md`).
//!
//! A call's [`Stages`] are spans that add up to its latency. Each says where the call was, what took the time, and on
//! which node. A [`Profile`] sums many calls' spans, so that the slowest 1% can be picked out afterwards.

mod names;
mod profile;

use compact_str::CompactString;
pub use names::{Cause, Stage};
pub use profile::{Profile, Share, Slowest};
use serde::{Deserialize, Serialize};

/// A condensed call has no more spans than this.
const MAX_SPANS: usize = 48;
/// A span under this part of the whole is too small to be worth its bytes.
const SLIVER: u64 = 64;

/// A stretch of one call's time. Clients know a node by its name, and nodes by its id.
///
/// ```
/// use loom_protocol::timing::{Cause, Span, Stage};
///
/// let span = Span::new(Stage::Blocked, Cause::Lock, "n2", 1_500).on("/room:hall");
/// assert_eq!(span.micros, 1_500);
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span<Node = CompactString> {
    /// Where the call was.
    pub stage: Stage,
    /// What took the time.
    pub cause: Cause,
    /// The node that took the time, or that was waited for.
    pub node: Node,
    /// How long, in microseconds.
    pub micros: u32,
    /// What exactly was waited for, such as `call 16`.
    pub on: Option<Box<str>>,
}

impl<Node> Span<Node> {
    /// A span that names nothing more exact than its cause.
    pub fn new(stage: Stage, cause: Cause, node: Node, micros: u64) -> Self {
        Self { stage, cause, node, micros: micros.try_into().unwrap_or(u32::MAX), on: None }
    }

    /// The same span, naming what it waited for.
    pub fn on(self, what: impl Into<Box<str>>) -> Self {
        Self { on: Some(what.into()), ..self }
    }
}

/// Spans of one call, earliest first. None of them is empty.
///
/// ```
/// use loom_protocol::timing::{Cause, Span, Stage, Stages};
///
/// let mut stages = Stages::default();
/// stages.push(Span::new(Stage::Transit, Cause::Network, "n0", 300));
/// stages.push(Span::new(Stage::Replicating, Cause::Flush, "n2", 900));
/// assert_eq!(stages.micros(), 1_200);
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stages<Node = CompactString>(Vec<Span<Node>>);

impl<Node> Default for Stages<Node> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<Node: Clone + PartialEq> Stages<Node> {
    /// No spans yet, but room for those of an ordinary call.
    pub fn with_spare_capacity() -> Self {
        Self(Vec::with_capacity(24))
    }

    /// The spans.
    pub fn spans(&self) -> &[Span<Node>] {
        &self.0
    }

    /// The time of all spans together.
    pub fn micros(&self) -> u64 {
        self.0.iter().map(|span| u64::from(span.micros)).sum()
    }

    /// Adds a span at the end.
    pub fn push(&mut self, span: Span<Node>) {
        if span.micros > 0 {
            self.0.push(span);
        }
    }

    /// Adds another's spans at the end.
    pub fn append(&mut self, later: &Self) {
        self.0.extend_from_slice(&later.0);
    }

    /// Shortens the spans to a round trip that was measured around them, and returns how much of it they leave over.
    ///
    /// [`Stage::Unread`] spans are upper bounds, so they give way first. If the others are still too long, they were
    /// measured for something that began earlier and ended with this call, and the earliest are cut.
    pub fn fit(&mut self, round_trip: u64) -> u64 {
        let total = self.micros();
        let Some(mut excess) = total.checked_sub(round_trip) else { return round_trip - total };
        let is_bound = |span: &Span<Node>| span.stage == Stage::Unread;
        let mut bounds: u64 = self.0.iter().filter(|span| is_bound(span)).map(|span| u64::from(span.micros)).sum();
        for span in self.0.iter_mut().filter(|span| span.micros > 0 && is_bound(span)) {
            let length = u64::from(span.micros);
            let cut = (u128::from(length) * u128::from(excess.min(bounds)) / u128::from(bounds)) as u64;
            span.micros -= cut as u32;
            excess -= cut;
            bounds -= length;
        }
        for span in &mut self.0 {
            let cut = excess.min(span.micros.into());
            span.micros -= cut as u32;
            excess -= cut;
        }
        self.0.retain(|span| span.micros > 0);
        0
    }

    /// Files every span under one stage.
    pub fn set_stage(&mut self, stage: Stage) {
        for span in &mut self.0 {
            span.stage = stage;
        }
    }

    /// Says what the spans of one cause were waiting for.
    pub fn name_waits(&mut self, cause: Cause, what: impl Fn() -> String) {
        for span in self.0.iter_mut().filter(|span| span.cause == cause) {
            span.on = Some(what().into());
        }
    }

    /// Makes the list short, and keeps its sum. Spans that differ only in length become one, and a sliver joins the longest
    /// span of its stage and node. Time of unknown cause is never hidden in that way.
    pub fn condense(&mut self) {
        let sliver = self.micros() / SLIVER;
        let spans = &mut self.0;
        // For each stage, the causes that it has had. Most spans are the first of their kind, and need no search.
        let mut seen = [0_u64; Stage::ALL.len()];
        for later in 0..spans.len() {
            let span = &spans[later];
            let (causes, cause) = (&mut seen[span.stage as usize % Stage::ALL.len()], 1 << (span.cause as u8 % 64));
            if std::mem::replace(causes, *causes | cause) & cause == 0 {
                continue;
            }
            let is_same = |other: &Span<Node>| {
                (other.stage, other.cause) == (span.stage, span.cause) && other.node == span.node && other.on == span.on
            };
            if let Some(first) = spans[..later].iter().position(is_same) {
                join(spans, later, first);
            }
        }
        spans.retain(|span| span.micros > 0);
        for small in 0..spans.len() {
            let span = &spans[small];
            if u64::from(span.micros) >= sliver || span.cause == Cause::Unknown {
                continue;
            }
            let peers = (0..spans.len()).filter(|&at| spans[at].stage == span.stage && spans[at].node == span.node);
            if let Some(longest) = peers.max_by_key(|&at| spans[at].micros).filter(|&at| at != small) {
                join(spans, small, longest);
            }
        }
        spans.retain(|span| span.micros > 0);
        if spans.len() > MAX_SPANS {
            spans.sort_by_key(|span| std::cmp::Reverse(span.micros));
            let rest = Self(spans.split_off(MAX_SPANS - 1));
            spans.push(Span::new(rest.0[0].stage, Cause::Unknown, rest.0[0].node.clone(), rest.micros()));
        }
    }

    /// The same spans, with their nodes known in another way.
    pub fn rename<Other>(&self, mut name: impl FnMut(&Node) -> Other) -> Stages<Other> {
        let rename = |span: &Span<Node>| Span {
            stage: span.stage,
            cause: span.cause,
            node: name(&span.node),
            micros: span.micros,
            on: span.on.clone(),
        };
        Stages(self.0.iter().map(rename).collect())
    }
}

/// Moves one span's time to another.
fn join<Node>(spans: &mut [Span<Node>], from: usize, to: usize) {
    let micros = std::mem::take(&mut spans[from].micros);
    spans[to].micros = spans[to].micros.saturating_add(micros);
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn stages(spans: &[(Stage, Cause, u64)]) -> Stages<u8> {
        let mut stages = Stages::default();
        for &(stage, cause, micros) in spans {
            stages.push(Span::new(stage, cause, 0, micros));
        }
        stages
    }

    #[test]
    fn upper_bounds_give_way_before_what_was_measured() {
        let flush = (Stage::Replicating, Cause::Flush, 100);
        let mut call = stages(&[flush, (Stage::Unread, Cause::Core, 300), (Stage::Unread, Cause::Events, 100)]);
        assert_eq!(call.fit(600), 100);
        assert_eq!(call.fit(200), 0);
        assert_eq!(call, stages(&[flush, (Stage::Unread, Cause::Core, 75), (Stage::Unread, Cause::Events, 25)]));
        assert_eq!(call.fit(60), 0);
        assert_eq!(call, stages(&[(Stage::Replicating, Cause::Flush, 60)]));
    }

    proptest! {
        #[test]
        fn fitting_and_condensing_keep_the_sum_and_hide_nothing_unknown(
            spans in prop::collection::vec((0..Stage::ALL.len(), 0..Cause::ALL.len(), 0..3_u8, 0..5000_u64), 0..120),
            round_trip in 0..400_000_u64,
        ) {
            let mut call = Stages::default();
            for (stage, cause, node, micros) in spans {
                call.push(Span::new(Stage::ALL[stage], Cause::ALL[cause], node, micros));
            }
            let left = call.fit(round_trip);
            let unknown = |call: &Stages<u8>| {
                call.spans().iter().filter(|span| span.cause == Cause::Unknown).map(|span| span.micros).sum::<u32>()
            };
            let unknown_before = unknown(&call);
            call.condense();
            prop_assert_eq!(call.micros() + left, round_trip);
            prop_assert!(call.spans().len() <= MAX_SPANS && unknown(&call) >= unknown_before);
        }
    }
}
