//! A shard's part in a call: from reading a gateway's request until the response leaves.
//!
//! Requests that came in one packet and commit in one batch have the same stages. So those are worked out and sent once,
//! ahead of the responses that they explain. The engine adds only the waits of the few calls that it had to park.
//!
//! The lane's own gateway shares its ledger, so it is given only the moments, and works out the stages of just the slow calls.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use loom_engine::{AttemptId, GatewayId, RequestId, WaitLog, WaitedFor};
use loom_protocol::timing::{Cause, Span, Stage};
use loom_replica::Members;
use loom_units::{HashMap, LogIndex, Moment, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use super::batches::{Batches, CommittedBatch};
use super::receipts::Receipts;
use super::threshold::Threshold;
use super::{Answer, Receipt, Stages, Timing, micros_between};

/// A gateway, and its number for one sending of a call.
type RequestKey = (GatewayId, RequestId);

/// What a shard's leader keeps for one term.
#[derive(Default)]
pub struct ShardTimes {
    receipts: Receipts,
    /// The waits of calls whose responses have not left yet.
    waits: HashMap<RequestKey, WaitLog>,
    engine_started: Moment,
    batches: Batches,
    /// The batches whose responses are in the engine's outbox, with their places there.
    released: VecDeque<(Range<usize>, Rc<CommittedBatch>)>,
    /// What each gateway was last told of since the outbox was empty: when the requests came, and where their batch's responses end.
    last_told: Vec<(GatewayId, Option<Group>)>,
    /// Where the batch's responses end that the lane's own gateway was last told of.
    own_group_end: usize,
    ration: Ration,
}

type Group = (Moment, Option<usize>);

/// A shard's part in the calls whose responses follow this in a packet.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Served {
    /// None if it has forgotten when the requests came.
    pub(super) stages: Option<Stages>,
}

/// What a shard's part in some calls depends on, beside when their requests came.
pub struct ShardPart {
    engine_started: Moment,
    /// Each with the node that had to end it.
    waits: Vec<(WaitedFor, NodeId, Range<Moment>)>,
    /// A response without a batch was given at once, such as a redirect.
    batch: Option<Rc<CommittedBatch>>,
    /// When the turn began in which the responses left.
    responded: Moment,
}

/// Decides which groups of responses are explained to other lanes. They are usually few. But a queue mixes calls of all ages,
/// so that each is a group of its own, and explaining it would cost more than running it. Then the slowest are chosen, since
/// their gateways will ask for no others.
struct Ration {
    /// When the groups that were explained without a look at their latency will have been paid for.
    paid_at: Moment,
    threshold: Threshold,
}

impl Default for Ration {
    fn default() -> Self {
        Self { paid_at: Moment(0), threshold: Threshold::new(Duration::from_millis(1)) }
    }
}

impl Ration {
    const TIME_FOR_A_GROUP: Duration = Duration::from_millis(1);
    const BURST: Duration = Duration::from_secs(1);

    #[inline]
    fn admits(&mut self, now: Moment, came: Moment) -> bool {
        self.threshold.review(now);
        let latency = micros_between(came, now);
        let is_admitted = (self.threshold.is_slow(latency) && self.threshold.may_work_out(latency))
            || self.paid_at < now + Self::BURST;
        if is_admitted {
            self.paid_at = (self.paid_at.max(now) + Self::TIME_FOR_A_GROUP).min(now + 2 * Self::BURST);
        }
        is_admitted
    }
}

impl ShardTimes {
    /// A run of requests has come from another lane.
    #[inline]
    pub fn note_requests(&mut self, gateway: GatewayId, ids: impl Iterator<Item = RequestId>, receipt: Receipt) {
        self.receipts.note(gateway, ids, receipt);
    }

    /// The response to this request, which is yet to leave, was held up by these waits.
    #[inline]
    pub fn note_waits(&mut self, key: RequestKey, waits: WaitLog) {
        self.waits.insert(key, waits);
    }

    pub fn note_engine_start(&mut self, timing: &Timing) {
        self.engine_started = timing.now();
    }

    #[inline]
    pub fn note_seal(&mut self, timing: &Timing, index: LogIndex) {
        self.batches.note_seal(timing.now(), index);
    }

    /// The follower has been sent the entries up to `index`.
    #[inline]
    pub fn note_sent(&mut self, timing: &Timing, follower: NodeId, index: LogIndex) {
        self.batches.note_sent(timing.now(), follower, index);
    }

    /// This node's disk has the entries up to `index`.
    pub fn note_flush(&mut self, timing: &Timing, index: LogIndex) {
        self.batches.note_own_flush(timing.me, index, timing.flush);
    }

    /// A follower's disk has the entries up to `index`.
    #[inline]
    pub fn note_acknowledged(&mut self, index: LogIndex, answer: Answer) {
        self.batches.note_acknowledged(index, answer);
    }

    /// The oldest batch has committed, which has put its messages at these `places` of the engine's outbox.
    #[inline]
    pub fn note_commit(&mut self, timing: &Timing, members: &Members, places: Range<usize>) {
        self.released.push_back((places, Rc::new(self.batches.commit(timing, members))));
    }

    /// Takes the response at `place` in the outbox, which is for this lane's own gateway. Returns the shard's part, unless that
    /// is as for the gateway's response before.
    #[inline(always)]
    pub fn note_own_response(
        &mut self,
        timing: &Timing,
        place: usize,
        key: RequestKey,
        leader_of: &dyn Fn(ShardId) -> Option<NodeId>,
    ) -> Option<ShardPart> {
        if place < self.own_group_end && (self.waits.is_empty() || !self.waits.contains_key(&key)) {
            return None;
        }
        self.begin_own_group(timing, place, key, leader_of)
    }

    fn begin_own_group(
        &mut self,
        timing: &Timing,
        place: usize,
        key: RequestKey,
        leader_of: &dyn Fn(ShardId) -> Option<NodeId>,
    ) -> Option<ShardPart> {
        let waits = self.begin_group(place, key, Moment(0))?;
        self.own_group_end =
            self.batch_at(place).filter(|_| waits.spans().is_empty()).map_or(0, |(places, _)| places.end);
        Some(self.part(timing, place, &waits, leader_of))
    }

    /// The same for a response to another lane.
    #[inline]
    pub fn note_response(
        &mut self,
        timing: &Timing,
        place: usize,
        key: RequestKey,
        leader_of: &dyn Fn(ShardId) -> Option<NodeId>,
    ) -> Option<Served> {
        let receipt = self.receipts.take(key.0, key.1);
        let waits = self.begin_group(place, key, receipt.map_or(Moment::NEVER, |receipt| receipt.at))?;
        let stages = receipt.map(|receipt| {
            if self.ration.admits(timing.now(), receipt.at) {
                return self.part(timing, place, &waits, leader_of).explain(timing, &receipt);
            }
            // The gateway can then still tell how much of the time was spent on the way.
            let mut stages = Stages::default();
            let held = micros_between(receipt.at, timing.turn_began);
            stages.push(Span::new(Stage::Queued, Cause::Unknown, timing.me, held));
            stages
        });
        Some(Served { stages })
    }

    /// Returns the call's waits, unless its response is of one group with its gateway's last.
    #[inline]
    fn begin_group(&mut self, place: usize, key: RequestKey, came: Moment) -> Option<WaitLog> {
        let waits = if self.waits.is_empty() { None } else { self.waits.remove(&key) };
        while self.released.pop_front_if(|(places, _)| places.end <= place).is_some() {}
        let group = waits.is_none().then(|| (came, self.batch_at(place).map(|(places, _)| places.end)));
        match self.last_told.iter_mut().find(|(gateway, _)| *gateway == key.0) {
            Some((_, last)) if *last == group && group.is_some() => return None,
            Some((_, last)) => *last = group,
            None => self.last_told.push((key.0, group)),
        }
        Some(waits.unwrap_or_default())
    }

    #[inline]
    fn batch_at(&self, place: usize) -> Option<&(Range<usize>, Rc<CommittedBatch>)> {
        self.released.front().filter(|(places, _)| places.contains(&place))
    }

    /// A wait is put down to the node that has to end it, as far as this lane knows.
    fn part(
        &self,
        timing: &Timing,
        place: usize,
        waits: &WaitLog,
        leader_of: &dyn Fn(ShardId) -> Option<NodeId>,
    ) -> ShardPart {
        let node_of = |awaited| match awaited {
            WaitedFor::Lock(Some(attempt)) | WaitedFor::Move(attempt) | WaitedFor::SnapshotRead(attempt) => {
                leader_of(attempt.shard)
            }
            WaitedFor::OtherShard(shard, _) => leader_of(shard),
            _ => None,
        };
        let waits = waits.spans().iter().map(|(it, during)| (*it, node_of(*it).unwrap_or(timing.me), during.clone()));
        ShardPart {
            engine_started: self.engine_started,
            waits: waits.collect(),
            batch: self.batch_at(place).map(|(_, batch)| batch.clone()),
            responded: timing.turn_began,
        }
    }

    #[inline]
    pub fn note_empty_outbox(&mut self) {
        self.released.clear();
        self.last_told.clear();
        self.own_group_end = 0;
    }
}

impl ShardPart {
    /// Where the stages of a request end that `came` then.
    pub(super) fn end(&self, came: Moment) -> Moment {
        self.responded.max(came)
    }

    pub(super) fn explain(&self, timing: &Timing, receipt: &Receipt) -> Stages {
        let batch = self.batch.as_deref();
        let sealed = batch.map_or(self.responded, CommittedBatch::sealed).max(receipt.at);
        let started = self.engine_started.clamp(receipt.at, sealed);
        let opened = batch.map_or(sealed, CommittedBatch::opened).clamp(started, sealed);

        let mut stages = Stages::with_spare_capacity();
        // A request that repeats a waiting call takes over that call's waits.
        let mut explained = self.waits.first().map_or(Moment::NEVER, |(.., during)| during.start);
        if explained >= timing.ledger.start_of_turn_at(receipt.at) {
            timing.explain_receipt(&mut stages, receipt);
            stages.push(Span::new(Stage::Queued, Cause::Election, timing.me, micros_between(receipt.at, started)));
            explained = started;
        }
        for (awaited, node, during) in &self.waits {
            let began = during.start.clamp(explained, sealed);
            let ended = during.end.clamp(began, sealed);
            explain_queue(timing, &mut stages, explained, began);
            stages.push(blocked(*awaited, micros_between(began, ended), *node));
            explained = ended;
        }
        let joined_batch = opened.max(explained);
        explain_queue(timing, &mut stages, explained, joined_batch);
        for (activity, micros) in timing.ledger.between(joined_batch, sealed).parts() {
            let cause = activity.cause().unwrap_or(Cause::BatchWindow);
            let stage = if cause == Cause::Events { Stage::Running } else { Stage::Sealing };
            stages.push(Span::new(stage, cause, timing.me, micros));
        }
        stages.condense();
        if let Some(batch) = batch {
            stages.append(batch.stages(timing));
        }
        stages
    }
}

/// A lane that sleeps while a call is queued is not allowed to start it.
fn explain_queue(timing: &Timing, stages: &mut Stages, from: Moment, to: Moment) {
    for (activity, micros) in timing.ledger.between(from, to).parts() {
        stages.push(Span::new(Stage::Queued, activity.cause().unwrap_or(Cause::Admission), timing.me, micros));
    }
}

fn blocked(awaited: WaitedFor, micros: u64, node: NodeId) -> Span<NodeId> {
    let plain = |cause| Span::new(Stage::Blocked, cause, node, micros);
    let named =
        |cause, AttemptId { shard, term, number }| plain(cause).on(format!("attempt {:016x}.{term}.{number}", shard.0));
    match awaited {
        WaitedFor::Lock(Some(attempt)) => named(Cause::Lock, attempt),
        WaitedFor::Lock(None) => plain(Cause::Lock),
        WaitedFor::Move(attempt) => named(Cause::Move, attempt),
        WaitedFor::SnapshotRead(attempt) => named(Cause::SnapshotRead, attempt),
        WaitedFor::OtherShard(_, attempt) => named(Cause::OtherShard, attempt),
        WaitedFor::EarlierCall => plain(Cause::EarlierCall),
        WaitedFor::Quarantine => plain(Cause::Quarantine),
        WaitedFor::Disk => plain(Cause::Blocked),
        WaitedFor::Log => plain(Cause::Admission),
    }
}
