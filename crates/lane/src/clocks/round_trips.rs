//! Tells a clock that is ahead of its peers' from one that only hears them late.
//!
//! A peer's reading is never early, so it bounds the peer's clock from below. The answer to a question was given after
//! the asking, so it bounds that clock from above. A node believes its own clock until most answers rule it out.

use std::time::Duration;

use loom_gateway::network::packet::ClockQuestion;
use loom_units::{HashMap, Moment, NodeId, Now};

use super::{JITTER, Offset, READINGS_LAST, offset};

const ASK_EVERY: Duration = Duration::from_secs(1);
/// The same once enough peers have answered. Their bounds are then replaced just in time.
const RENEW_EVERY: Duration = Duration::from_secs(4);
/// With its own that makes five clocks, of which two may be wrong.
const PEERS_ASKED: usize = 4;

pub(super) struct RoundTrips {
    /// The latest that each peer's clock may be, and when that was learnt.
    bounds: HashMap<NodeId, (Offset, Moment)>,
    /// Differs after each start and each sleep, across which moments can't be compared.
    epoch: u64,
    ask_at: Moment,
    /// This node's clock, without a step forward that its peers have had no time to rule out.
    steady: Offset,
    stepped_at: Option<Moment>,
}

impl RoundTrips {
    pub(super) fn new(now: Now) -> Self {
        let steady = offset(now.unix_ms, now.moment);
        Self { bounds: HashMap::default(), epoch: now.unix_ms, ask_at: now.moment, steady, stepped_at: None }
    }

    /// A question and the peers to put it to, if it is time for one. Those are the ones that were `heard` last.
    pub(super) fn ask(
        &mut self,
        now: Moment,
        heard: impl Iterator<Item = (Moment, NodeId)>,
    ) -> Option<(ClockQuestion, Vec<NodeId>)> {
        if now < self.ask_at {
            return None;
        }
        let mut heard = Vec::from_iter(heard);
        self.ask_at = now + if self.bounds.len() < heard.len().min(PEERS_ASKED) { ASK_EVERY } else { RENEW_EVERY };
        heard.sort_unstable();
        let peers = heard.iter().rev().take(PEERS_ASKED).map(|&(_, node)| node).collect();
        Some((ClockQuestion { epoch: self.epoch, asked_ns: now.0 }, peers))
    }

    pub(super) fn hear_answer(&mut self, now: Moment, node: NodeId, question: ClockQuestion, unix_ms: u64) {
        if question.epoch != self.epoch || question.asked_ns > now.0 {
            return;
        }
        let bound = offset(unix_ms, Moment(question.asked_ns));
        // The tightest is kept for a while, but replaced before it lapses.
        if self.bounds.get(&node).is_none_or(|&(old, since)| bound <= old || now - since >= READINGS_LAST / 2) {
            self.bounds.insert(node, (bound, now));
        }
    }

    /// The monotonic clock has stood still for so long.
    pub(super) fn handle_sleep(&mut self, slept: Offset) {
        self.bounds.clear();
        self.epoch = self.epoch.wrapping_add(1);
        self.steady += slept;
    }

    /// Drops the bounds that are old, or that a peer's `reading` has passed because its clock was set.
    pub(super) fn revise(&mut self, now: Moment, own: Offset, reading: impl Fn(NodeId) -> Option<Offset>) {
        self.bounds.retain(|&node, &mut (bound, since)| {
            now - since < READINGS_LAST && reading(node).is_some_and(|reading| reading <= bound + JITTER)
        });
        if own <= self.steady + JITTER || now - *self.stepped_at.get_or_insert(now) >= READINGS_LAST {
            (self.steady, self.stepped_at) = (own, None);
        }
    }

    /// This node's `own` clock, or the latest that most clocks allow if that is earlier. It hears so many `peers`.
    /// One that has yet to answer is taken to agree with it, unless it is beyond the `plausible`.
    pub(super) fn limit(&self, own: Offset, peers: usize, plausible: impl Fn(Offset) -> Offset) -> Offset {
        let mut bounds = Vec::from_iter(self.bounds.values().map(|&(bound, _)| bound));
        bounds.resize(bounds.len().max(peers.min(PEERS_ASKED)), plausible(self.steady));
        bounds.push(own);
        bounds.sort_unstable();
        own.min(bounds[(bounds.len() - 1) / 2])
    }
}
