//! The engine's outgoing messages. Those that tell of a batch's writes wait here until it has committed.

use std::collections::VecDeque;

use loom_pages::CutMark;
use loom_units::ShardId;

use crate::message::{Address, BetweenShards, GatewayId, Multicast, Outgoing, ReplyTo, Response, ToGateway};
use crate::task::TaskTry;
use crate::wait_log::{WaitLog, WaitReport};

/// Emptied lists that are kept for their capacity.
const MAX_SPARE_LISTS: usize = 4;

/// Messages on their way out.
#[derive(Default)]
pub(crate) struct Outbox {
    ready: Vec<Outgoing>,
    for_open_batch: Vec<Outgoing>,
    /// Whether one of those is for a shard, where a lock or a frozen subtree may be waiting for it.
    holds_up_shard: bool,
    /// Whether the lane itself waits for the open batch.
    pub(crate) is_commit_wanted: bool,
    /// The marks that are to follow the open batch in the log, and the messages that wait for it to be sealed.
    open_marks: Vec<CutMark>,
    until_seal: Vec<Outgoing>,
    /// The marks that follow the last sealed batch.
    pub(crate) sealed_marks: Vec<CutMark>,
    /// For each batch that is sealed and not yet committed.
    for_sealed_batches: VecDeque<Vec<Outgoing>>,
    spare: Vec<Vec<Outgoing>>,
    wait_reports: Vec<WaitReport>,
}

#[expect(clippy::wrong_self_convention, reason = "`to` names the receiver, and converts nothing")]
impl Outbox {
    pub(crate) fn to_shard(&mut self, shard: ShardId, message: BetweenShards) {
        self.ready.push(Outgoing::Shard(shard, message));
    }

    pub(crate) fn to_shard_after_commit(&mut self, shard: ShardId, message: BetweenShards) {
        self.holds_up_shard = true;
        self.for_open_batch.push(Outgoing::Shard(shard, message));
    }

    /// Has a mark logged after the open batch.
    pub(crate) fn mark_cut(&mut self, mark: CutMark) {
        self.holds_up_shard = true;
        self.open_marks.push(mark);
    }

    /// Sends a message once the marks that have been asked for have their places in the log.
    pub(crate) fn to_shard_after_marks(&mut self, shard: ShardId, message: BetweenShards) {
        let list = if self.open_marks.is_empty() { &mut self.ready } else { &mut self.until_seal };
        list.push(Outgoing::Shard(shard, message));
    }

    pub(crate) fn to_gateway(&mut self, gateway: GatewayId, message: ToGateway) {
        self.ready.push(Outgoing::Gateway(gateway, message));
    }

    pub(crate) fn to_gateway_after_commit(&mut self, gateway: GatewayId, message: ToGateway) {
        self.for_open_batch.push(Outgoing::Gateway(gateway, message));
    }

    pub(crate) fn to_gateways_after_commit(&mut self, multicast: Multicast) {
        self.for_open_batch.push(Outgoing::Gateways(Box::new(multicast)));
    }

    pub(crate) fn try_task_after_commit(&mut self, task: TaskTry) {
        self.for_open_batch.push(Outgoing::Task(Box::new(task)));
    }

    pub(crate) fn respond(&mut self, reply_to: ReplyTo, response: Response) {
        self.ready.push(reply_to.response(response));
    }

    #[inline]
    pub(crate) fn respond_after_commit(&mut self, reply_to: ReplyTo, response: Response) {
        self.for_open_batch.push(reply_to.response(response));
    }

    /// Tells the lane what held up the response that is about to be made.
    #[inline]
    pub(crate) fn report_waits(&mut self, reply_to: &[ReplyTo], waits: &WaitLog) {
        if waits.spans().is_empty() {
            return;
        }
        for sender in reply_to {
            if let Address::Gateway(gateway) = sender.address {
                self.wait_reports.push((gateway, sender.request, waits.clone()));
            }
        }
    }

    pub(crate) fn wait_reports(&mut self) -> &mut Vec<WaitReport> {
        &mut self.wait_reports
    }

    pub(crate) fn waits_for_open_batch(&self) -> bool {
        !self.for_open_batch.is_empty() || !self.open_marks.is_empty() || self.is_commit_wanted
    }

    pub(crate) fn held_for_open_batch(&self) -> (usize, bool) {
        (self.for_open_batch.len(), self.holds_up_shard)
    }

    /// The open batch has been sealed.
    pub(crate) fn seal(&mut self) {
        (self.holds_up_shard, self.is_commit_wanted) = (false, false);
        self.sealed_marks = std::mem::take(&mut self.open_marks);
        self.ready.append(&mut self.until_seal);
        let fresh = self.spare.pop().unwrap_or_default();
        self.for_sealed_batches.push_back(std::mem::replace(&mut self.for_open_batch, fresh));
    }

    /// The oldest sealed batch has committed.
    pub(crate) fn release(&mut self) {
        let mut messages = self.for_sealed_batches.pop_front().expect("only a sealed batch can commit");
        if self.ready.is_empty() {
            std::mem::swap(&mut self.ready, &mut messages);
        }
        self.ready.append(&mut messages);
        if self.spare.len() < MAX_SPARE_LISTS {
            self.spare.push(messages);
        }
    }

    pub(crate) fn ready(&mut self) -> &mut Vec<Outgoing> {
        &mut self.ready
    }
}
