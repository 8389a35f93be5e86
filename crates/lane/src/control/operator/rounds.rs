//! The two ways in which a [consultation](super::records) waits for other nodes. Each repeats its message until it is answered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use loom_cluster::{Directory, Record, ShardRecord, Topic};
use loom_gateway::network::control_message::{Errand, Message, TaskId};
use loom_units::{LaneKey, Moment, NodeId, ShardId, Term};

use crate::control::Effect;

/// How long an answer is awaited before the message is repeated, if both are short or if one may have megabytes.
const SHORT_PAUSE: Duration = Duration::from_millis(100);
const LONG_PAUSE: Duration = Duration::from_millis(500);

/// An errand for the leaders of some shards.
#[derive(Debug, Default)]
pub(super) struct Inquiry {
    pub(super) errand: Errand,
    /// Tells its answers from late ones to the earlier inquiries of its task.
    step: u32,
    /// Each with the term whose leader was last asked, and when to ask that again.
    awaited: BTreeMap<ShardId, (Term, Moment)>,
    /// How many copies of the errand were sent.
    pub(super) copies: usize,
    pub(super) told: Vec<Record>,
}

impl Inquiry {
    pub(super) fn new(step: u32, shards: impl IntoIterator<Item = ShardId>, errand: Errand) -> Self {
        let awaited = shards.into_iter().map(|shard| (shard, Default::default())).collect();
        Self { errand, step, awaited, copies: 0, told: Vec::new() }
    }

    pub(super) fn handle_answer(&mut self, step: u32, shard: ShardId, records: Vec<Record>) {
        if step == self.step && self.awaited.remove(&shard).is_some() {
            self.told.extend(records);
        }
    }

    /// Returns whether all have answered.
    pub(super) fn advance(
        &mut self,
        now: Moment,
        task_id: TaskId,
        directory: &Directory,
        effects: &mut Vec<Effect>,
    ) -> bool {
        let is_long =
            self.errand.is_large() || self.errand.topics.iter().any(|it| matches!(it, Topic::Bans | Topic::Schemas));
        for (&shard, (asked_in, ask_at)) in &mut self.awaited {
            if let Some(record) = directory.shard(shard).filter(|record| record.term != *asked_in || now >= *ask_at) {
                (*asked_in, *ask_at) = (record.term, now + if is_long { LONG_PAUSE } else { SHORT_PAUSE });
                let message = Message::Errand { task_id, step: self.step, shard, errand: self.errand.clone() };
                effects.push(Effect::Send(record.leader, shard.lane(), message));
                self.copies += 1;
            }
        }
        self.awaited.is_empty()
    }
}

/// Has nodes save committed records ahead of gossip. That decides nothing. It has a ban enforced after a loss of power too, even
/// while the root shard has no leader.
#[derive(Debug)]
pub(super) struct Spreading {
    records: Vec<Record>,
    /// Whether every node that is up must save them. Otherwise most of the root shard's members do.
    is_for_all: bool,
    saved: BTreeSet<NodeId>,
    ask_at: Moment,
}

impl Spreading {
    pub(super) fn new(records: Vec<Record>, is_for_all: bool) -> Self {
        Self { records, is_for_all, saved: BTreeSet::new(), ask_at: Moment::default() }
    }

    pub(super) fn handle_answer(&mut self, node: NodeId) {
        self.saved.insert(node);
    }

    /// Returns whether enough have saved them.
    pub(super) fn advance(
        &mut self,
        now: Moment,
        task_id: TaskId,
        directory: &Directory,
        effects: &mut Vec<Effect>,
    ) -> bool {
        let Some(root) = root_of(directory) else { return false };
        let is_awaited = |node: &NodeId| !self.saved.contains(node);
        let mut awaited = BTreeSet::from_iter(root.members.iter().copied().filter(is_awaited));
        if awaited.len() * 2 < root.members.len() {
            awaited.clear();
        }
        if self.is_for_all {
            awaited.extend(directory.nodes().filter(|(_, it)| it.is_up()).map(|(id, _)| id).filter(is_awaited));
        }
        if now >= self.ask_at {
            self.ask_at = now + if self.records.len() > 1 { LONG_PAUSE } else { SHORT_PAUSE };
            let message = || Message::Save { task_id, records: self.records.clone() };
            effects.extend(awaited.iter().map(|&node| Effect::Send(node, LaneKey::FIRST, message())));
        }
        awaited.is_empty()
    }
}

/// Whether most of the root shard's members are thought to be up.
pub(super) fn is_root_in_reach(directory: &Directory) -> bool {
    root_of(directory)
        .is_some_and(|root| root.members.iter().filter(|&&it| directory.is_up(it)).count() * 2 > root.members.len())
}

fn root_of(directory: &Directory) -> Option<&ShardRecord> {
    directory.shard(directory.root_shard()?)
}
