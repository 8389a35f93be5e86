//! The engine's outgoing messages. Those that tell of a batch's writes wait here until it has committed, and until the
//! follow-ups that were sent before them are [bound](crate::binder).

use std::collections::{BTreeMap, VecDeque};

use loom_pages::CutMark;
use loom_protocol::Path;
use loom_units::ShardId;

use crate::message::binding::Binding;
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
    /// How many messages the sealed batches have had so far, and the committed ones. That numbers them.
    sealed_count: usize,
    committed_count: usize,
    /// For the clock of each open question, the number of the first message that waits for it.
    holds: BTreeMap<u64, usize>,
    /// The messages that wait only for those.
    held: VecDeque<(usize, Outgoing)>,
    /// The addresses that have changed hands while a question was open, each with the clock of that event.
    held_news: BTreeMap<Path, u64>,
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
        self.sealed_count += self.for_open_batch.len();
        let fresh = self.spare.pop().unwrap_or_default();
        self.for_sealed_batches.push_back(std::mem::replace(&mut self.for_open_batch, fresh));
    }

    /// The oldest sealed batch has committed.
    pub(crate) fn release(&mut self) {
        let mut messages = self.for_sealed_batches.pop_front().expect("only a sealed batch can commit");
        let first = self.committed_count;
        self.committed_count += messages.len();
        if let Some(&from) = self.holds.values().next() {
            let free = from.saturating_sub(first).min(messages.len());
            for (number, message) in (first + free..).zip(messages.drain(free..)) {
                if passes_holds(&message) { self.ready.push(message) } else { self.held.push_back((number, message)) }
            }
        }
        if self.ready.is_empty() {
            std::mem::swap(&mut self.ready, &mut messages);
        }
        self.ready.append(&mut messages);
        if self.spare.len() < MAX_SPARE_LISTS {
            self.spare.push(messages);
        }
    }

    /// Whatever is sent after commit from now on also waits for the end of the question with this clock.
    pub(crate) fn hold(&mut self, clock: u64) {
        self.holds.insert(clock, self.sealed_count + self.for_open_batch.len());
    }

    pub(crate) fn end_hold(&mut self, clock: u64) {
        self.holds.remove(&clock);
        let (oldest, from) =
            self.holds.first_key_value().map_or((u64::MAX, usize::MAX), |(&clock, &from)| (clock, from));
        while let Some((_, message)) = self.held.pop_front_if(|(number, _)| *number < from) {
            self.ready.push(message);
        }
        self.held_news.retain(|_, changed| *changed >= oldest);
    }

    /// An event that this shard has decided at `clock` has had an address change hands.
    pub(crate) fn note_news_of(&mut self, address: &Path, clock: u64) {
        if self.holds.keys().next().is_some_and(|&oldest| oldest <= clock) {
            self.held_news.insert(address.clone(), clock);
        }
    }

    pub(crate) fn holds_news_of(&self, address: &Path) -> bool {
        self.held_news.contains_key(address)
    }

    pub(crate) fn ready(&mut self) -> &mut Vec<Outgoing> {
        &mut self.ready
    }
}

/// Two shards that ask each other would otherwise both wait in vain.
fn passes_holds(message: &Outgoing) -> bool {
    matches!(message, Outgoing::Shard(_, BetweenShards::Binding(it)) if matches!(**it, Binding::Findings(..)))
}
