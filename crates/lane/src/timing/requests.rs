//! A shard's part in a call: from reading a gateway's request until the response leaves.
//!
//! Requests that came in one packet and commit in one batch have the same stages. So those are worked out and sent once,
//! ahead of the responses that they explain. The engine adds only the waits of the few calls that it had to park.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use loom_engine::{AttemptId, GatewayId, RequestId, WaitLog, WaitedFor};
use loom_protocol::timing::{Cause, Span, Stage};
use loom_replica::Members;
use loom_units::{HashMap, LogIndex, Moment, NodeId, ShardId};

use super::batches::{Batches, CommittedBatch};
use super::threshold::Threshold;
use super::{Answer, Receipt, Served, Stages, Timing, micros_between};

/// Some requests are never answered. Their gateways have given up well before this.
const FORGET_AFTER: Duration = loom_protocol::Timeouts::STANDARD.forgotten();

/// A gateway, and its number for one sending of a call.
type RequestKey = (GatewayId, RequestId);

/// What a shard's leader keeps for one term.
#[derive(Default)]
pub(crate) struct ShardTimes {
    /// The open requests, oldest first. Most are answered in that order, and so are never looked up.
    in_order: VecDeque<(RequestKey, Receipt)>,
    /// The open requests that later ones have passed.
    overtaken: HashMap<RequestKey, Receipt>,
    /// The waits of calls whose responses have not left yet.
    waits: HashMap<RequestKey, WaitLog>,
    next_sweep: Moment,
    engine_started: Moment,
    batches: Batches,
    /// The batches whose responses are in the engine's outbox, with their places there.
    released: VecDeque<(Range<usize>, CommittedBatch)>,
    /// What the last stages were about: the gateway, when the requests came, and where their batch's responses end.
    last_explained: Option<(GatewayId, Moment, Option<usize>)>,
    ration: Ration,
}

/// Decides which groups of responses are explained. They are usually few. But a queue mixes calls of all ages, so that each
/// is a group of its own, and explaining it would cost more than running it. Then the slowest are chosen, since their
/// gateways will ask for no others.
struct Ration {
    /// How many groups have come since the outbox was last empty.
    groups: usize,
    threshold: Threshold,
}

impl Default for Ration {
    fn default() -> Self {
        Self { groups: 0, threshold: Threshold::new(Duration::from_millis(1)) }
    }
}

impl Ration {
    const FREE_GROUPS: usize = 16;

    #[inline]
    fn admits(&mut self, now: Moment, came: Moment) -> bool {
        self.groups += 1;
        if self.groups <= Self::FREE_GROUPS {
            return true;
        }
        self.threshold.review(now);
        self.threshold.is_slow(micros_between(came, now))
    }
}

impl ShardTimes {
    #[inline]
    pub(crate) fn note_request(&mut self, gateway: GatewayId, id: RequestId, receipt: Receipt) {
        self.in_order.push_back(((gateway, id), receipt));
        if receipt.at >= self.next_sweep {
            self.next_sweep = receipt.at + FORGET_AFTER / 4;
            while self.in_order.pop_front_if(|(_, old)| receipt.at - old.at > FORGET_AFTER).is_some() {}
            self.overtaken.retain(|_, old| receipt.at - old.at <= FORGET_AFTER);
        }
    }

    /// The response to this request, which is yet to leave, was held up by these waits.
    pub(crate) fn note_waits(&mut self, key: RequestKey, waits: WaitLog) {
        self.waits.insert(key, waits);
    }

    /// The response to this request needs no explanation.
    #[inline]
    pub(crate) fn forget_waits(&mut self, key: RequestKey) {
        if !self.waits.is_empty() {
            self.waits.remove(&key);
        }
    }

    pub(crate) fn note_engine_start(&mut self, timing: &Timing) {
        self.engine_started = timing.now();
    }

    pub(crate) fn note_seal(&mut self, timing: &Timing, index: LogIndex) {
        self.batches.note_seal(timing.now(), index);
    }

    /// The follower has been sent the entries up to `index`.
    pub(crate) fn note_sent(&mut self, timing: &Timing, follower: NodeId, index: LogIndex) {
        self.batches.note_sent(timing.now(), follower, index);
    }

    /// This node's disk has the entries up to `index`.
    pub(crate) fn note_flush(&mut self, timing: &Timing, index: LogIndex) {
        self.batches.note_own_flush(timing.me, index, timing.flush);
    }

    /// A follower's disk has the entries up to `index`.
    pub(crate) fn note_acknowledged(&mut self, index: LogIndex, answer: Answer) {
        self.batches.note_acknowledged(index, answer);
    }

    /// The oldest batch has committed, which has put its messages at these `places` of the engine's outbox.
    pub(crate) fn note_commit(&mut self, timing: &Timing, members: &Members, places: Range<usize>) {
        self.released.push_back((places, self.batches.commit(timing, members)));
    }

    /// Takes the response at `place` in the outbox. Returns its stages, unless they are those of the response before it.
    /// A `direct` call has not been noted, and brings its receipt.
    #[inline]
    pub(crate) fn note_response(
        &mut self,
        timing: &Timing,
        place: usize,
        key: RequestKey,
        direct: Option<Receipt>,
        leader_of: &dyn Fn(ShardId) -> Option<NodeId>,
    ) -> Option<Served> {
        let waits = if self.waits.is_empty() { None } else { self.waits.remove(&key) };
        while self.released.pop_front_if(|(places, _)| places.end <= place).is_some() {}
        let Some(receipt) = direct.or_else(|| self.take_receipt(key)) else {
            self.last_explained = None;
            return Some(Served::default());
        };
        let batch = self.released.front().filter(|(places, _)| places.contains(&place));
        let group = waits.is_none().then(|| (key.0, receipt.at, batch.map(|(places, _)| places.end)));
        if std::mem::replace(&mut self.last_explained, group) == group && group.is_some() {
            return None;
        }
        if direct.is_none() && waits.is_none() && batch.is_some() && !self.ration.admits(timing.now(), receipt.at) {
            self.last_explained = None;
            return Some(Served::default());
        }
        Some(self.explain(timing, &receipt, batch.map(|(_, batch)| batch), &waits.unwrap_or_default(), leader_of))
    }

    pub(crate) fn note_empty_outbox(&mut self) {
        self.released.clear();
        self.ration.groups = 0;
        self.last_explained = None;
    }

    #[inline]
    fn take_receipt(&mut self, key: RequestKey) -> Option<Receipt> {
        if let Some((_, receipt)) = self.in_order.pop_front_if(|(first, _)| *first == key) {
            return Some(receipt);
        }
        if let Some(receipt) = self.overtaken.remove(&key) {
            return Some(receipt);
        }
        loop {
            let (first, receipt) = self.in_order.pop_front()?;
            if first == key {
                return Some(receipt);
            }
            self.overtaken.insert(first, receipt);
        }
    }

    /// A response without a batch was given at once, such as a redirect.
    fn explain(
        &self,
        timing: &Timing,
        receipt: &Receipt,
        batch: Option<&CommittedBatch>,
        waits: &WaitLog,
        leader_of: &dyn Fn(ShardId) -> Option<NodeId>,
    ) -> Served {
        let until = timing.turn_began.max(receipt.at);
        let sealed = batch.map_or(until, |batch| batch.sealed).max(receipt.at);
        let started = self.engine_started.clamp(receipt.at, sealed);
        let opened = batch.map_or(sealed, |batch| batch.opened).clamp(started, sealed);

        let mut stages = Stages::with_room();
        // A request that repeats a waiting call takes over that call's waits.
        let mut explained = waits.spans().first().map_or(Moment::NEVER, |(_, during)| during.start);
        if explained >= timing.ledger.start_of_turn_at(receipt.at) {
            timing.explain_receipt(&mut stages, receipt);
            stages.push(Span::new(Stage::Queued, Cause::Election, timing.me, micros_between(receipt.at, started)));
            explained = started;
        }
        for (awaited, during) in waits.spans() {
            let began = during.start.clamp(explained, sealed);
            let ended = during.end.clamp(began, sealed);
            explain_queue(timing, &mut stages, explained, began);
            stages.push(blocked(*awaited, micros_between(began, ended), timing.me, leader_of));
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
            stages.append(&batch.stages);
        }
        Served { stages: Some(stages), during: receipt.at..until }
    }
}

/// A lane that sleeps while a call is queued is not allowed to start it.
fn explain_queue(timing: &Timing, stages: &mut Stages, from: Moment, to: Moment) {
    for (activity, micros) in timing.ledger.between(from, to).parts() {
        stages.push(Span::new(Stage::Queued, activity.cause().unwrap_or(Cause::Admission), timing.me, micros));
    }
}

/// A wait is put down to the node that has to end it, as far as this lane knows.
fn blocked(awaited: WaitedFor, micros: u64, me: NodeId, leader_of: &dyn Fn(ShardId) -> Option<NodeId>) -> Span<NodeId> {
    let plain = |cause| Span::new(Stage::Blocked, cause, me, micros);
    let named = |cause, shard, AttemptId { shard: coordinator, term, number }| {
        let span = Span::new(Stage::Blocked, cause, leader_of(shard).unwrap_or(me), micros);
        span.on(format!("attempt {:016x}.{term}.{number}", coordinator.0))
    };
    match awaited {
        WaitedFor::Lock(Some(attempt)) => named(Cause::Lock, attempt.shard, attempt),
        WaitedFor::Lock(None) => plain(Cause::Lock),
        WaitedFor::Move(attempt) => named(Cause::Move, attempt.shard, attempt),
        WaitedFor::SnapshotRead(attempt) => named(Cause::SnapshotRead, attempt.shard, attempt),
        WaitedFor::OtherShard(shard, attempt) => named(Cause::OtherShard, shard, attempt),
        WaitedFor::EarlierCall => plain(Cause::EarlierCall),
        WaitedFor::Quarantine => plain(Cause::Quarantine),
        WaitedFor::Disk => plain(Cause::Blocked),
        WaitedFor::Log => plain(Cause::Admission),
    }
}
