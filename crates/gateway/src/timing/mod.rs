//! Accounts for a lane's time, and explains each slow call by it (`docs/monitoring.md`).
//!
//! Nothing here reads the clock for a call. The other parts of the lane note the [`Ledger`]'s latest reading when a call or
//! a batch changes hands, and the ledger later says what the lane did between two such moments. No two nodes' clocks are
//! ever compared. Each end of a round trip measures its own part, and what both leave over was spent on the network.
//!
//! | where | module | measures |
//! | --- | --- | --- |
//! | a follower | [`log`] | from reading an entry to acknowledging it |
//! | a leader | [`batches`] | from sealing a batch to its commit |
//! | a leader | [`requests`] | from reading a request to its response |
//! | a gateway | [`calls`] | from reading a call to its reply, and keeps the slow ones in [`slow_calls`] |
//!
//! Moments are noted for batches, and are turned into stages only for a call that has been slow, or for another lane.
//!
//! No decision of the lane depends on any of this, and what is missing or out of order only makes a cause unknown.

mod batches;
mod calls;
mod ledger;
mod log;
mod receipts;
mod report;
mod requests;
mod slow_calls;
mod threshold;

use std::time::Duration;

pub(crate) use calls::{CallClock, ExplanationNumber};
pub use calls::{CallTimes, Explanation};
use ledger::micros_between;
pub use ledger::{Activity, Ledger, ThreadMeter, ThreadTimes, Usage};
pub use log::Flush;
pub use log::LogTimes;
use loom_engine::Stopwatch;
use loom_protocol::timing::{Cause, Span, Stage};
use loom_units::{Moment, NodeId};
pub use report::why;
pub use requests::{Served, ShardTimes};
pub use slow_calls::MachineTimes;
pub use slow_calls::{LaneReport, SlowCalls, WhyQuestion};

/// Stages as nodes keep them and tell each other.
pub(crate) type Stages = loom_protocol::timing::Stages<NodeId>;

/// What a driver knows of the waits that a packet has had outside the two lanes.
#[derive(Clone, Copy, Debug, Default)]
pub struct PacketDelay {
    /// At its sender, from the end of the turn until it was written to the link.
    pub unsent: Duration,
    /// At most this long at another lane of this node, which has the link.
    pub relayed: Duration,
    /// At most this long while this lane could have read it.
    pub unread: Duration,
}

/// The coming of one packet, or of the envelopes that a lane has sent itself.
#[derive(Clone, Copy)]
pub struct Receipt {
    from: NodeId,
    at: Moment,
    unsent: u32,
    relayed: u32,
    unread: u32,
}

/// A lane's ledger, and its means of turning times into spans.
pub struct Timing {
    pub ledger: Ledger,
    me: NodeId,
    /// The envelopes that a turn sends are explained up to this moment. Their packet's header tells the rest.
    turn_began: Moment,
    /// The flush whose completions are being handled.
    pub flush: Flush,
}

impl Timing {
    pub fn new(now: Moment, me: NodeId, stopwatch: Stopwatch, meter: ThreadMeter) -> Self {
        let ledger = Ledger::new(now, stopwatch, meter);
        Self { turn_began: ledger.now(), ledger, me, flush: Flush::default() }
    }

    #[inline]
    pub fn now(&self) -> Moment {
        self.ledger.now()
    }

    #[inline]
    pub fn begin_turn(&mut self, now: Moment) {
        self.ledger.advance(now);
        self.turn_began = self.now();
    }

    #[inline]
    pub fn end_turn(&mut self) {
        self.ledger.switch_to(Activity::Peers);
        self.ledger.end_turn();
    }

    /// What the lane has done since the turn began.
    #[inline]
    pub fn usage_in_turn(&self) -> Usage {
        self.ledger.between(self.turn_began, self.now())
    }

    #[inline]
    pub fn receipt(&self, from: NodeId, delay: PacketDelay) -> Receipt {
        let micros = |delay: Duration| delay.as_micros().try_into().unwrap_or(u32::MAX);
        let PacketDelay { unsent, relayed, unread } = delay;
        Receipt { from, at: self.now(), unsent: micros(unsent), relayed: micros(relayed), unread: micros(unread) }
    }

    /// Adds the time in which something waited for this lane.
    fn explain(&self, stages: &mut Stages, stage: Stage, from: Moment, to: Moment) {
        add_usage(stages, stage, self.me, &self.ledger.between(from, to));
    }

    /// Adds the at most `micros` for which something lay unread until `read`.
    fn explain_unread(&self, stages: &mut Stages, micros: u32, read: Moment) {
        self.explain(stages, Stage::Unread, Moment(read.0.saturating_sub(u64::from(micros) * 1000)), read);
    }

    /// Adds a packet's waits from the end of its sender's turn until it was read.
    fn explain_receipt(&self, stages: &mut Stages, receipt: &Receipt) {
        stages.push(Span::new(Stage::Transit, Cause::Relay, receipt.from, receipt.unsent.into()));
        stages.push(Span::new(Stage::Unread, Cause::Relay, self.me, receipt.relayed.into()));
        self.explain_unread(stages, receipt.unread, receipt.at);
    }

    /// Explains the time from making an envelope for another lane until its answer was read.
    fn explain_round_trip(&self, sent: Moment, answer: &Answer) -> Stages {
        let Answer { stages: theirs, their_turn, receipt } = answer;
        let mut stages = Stages::with_spare_capacity();
        self.explain(&mut stages, Stage::Transit, sent, self.ledger.end_of_turn_at(sent).min(receipt.at));
        stages.append(theirs);
        add_usage(&mut stages, Stage::Writing, receipt.from, their_turn);
        self.explain_receipt(&mut stages, receipt);
        let between_lanes = stages.fit(micros_between(sent, receipt.at));
        let cause = if receipt.from == self.me { Cause::Relay } else { Cause::Network };
        stages.push(Span::new(Stage::Transit, cause, receipt.from, between_lanes));
        stages
    }
}

/// What another lane says of its part in a round trip, and how that came.
pub struct Answer {
    /// From when the question can have reached it until the turn began in which it answered.
    pub stages: Stages,
    pub their_turn: Usage,
    pub receipt: Receipt,
}

/// The idle moments within a wait for a lane are those in which it let calls gather, or only looked for input.
fn add_usage(stages: &mut Stages, stage: Stage, node: NodeId, usage: &Usage) {
    for (activity, micros) in usage.parts() {
        stages.push(Span::new(stage, activity.cause().unwrap_or(Cause::Pacing), node, micros));
    }
}
