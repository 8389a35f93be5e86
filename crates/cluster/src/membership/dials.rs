//! Finds out which nodes this one can dial.
//!
//! A link works both ways whoever dialled it, and only a leader talks to its followers. So neither gossip nor Raft shows
//! whether the followers could elect one of themselves. A node therefore dials its *fellows*, the nodes with which it shares a
//! shard, in turn and at a constant rate. It also dials any node that it is [asked](super::vetting) about.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use loom_units::{GenerationId, LaneKey, Moment, NodeId};

use super::message::Body;
use super::state::State;
use super::{Action, neighbours};
use crate::{NodeRecord, Urgency};

/// A node makes a routine dial no more often than this, and to one peer no more often than [`SHORTEST_ROUND`].
const DIAL_INTERVAL: Duration = Duration::from_millis(500);
const SHORTEST_ROUND: Duration = Duration::from_secs(2);
/// The pause after a failed dial to a fellow.
const RETRY: Duration = Duration::from_millis(500);
/// A dial answers the questions of so long after it.
const FRESH_FOR: Duration = Duration::from_secs(2);
/// A fellow has this much longer than gossip needs to miss it, so that a node which has failed costs no further records.
const BEYOND_GOSSIP: Duration = Duration::from_secs(2);
/// A repair may be waiting to hear of any other node, and can as well use the next. This is less than one silent dial takes.
const PATIENCE_WITH_STRANGERS: Duration = Duration::from_millis(1400);
/// How many nodes other than fellows stay in the record, so that placers don't try them again. A repair would wait for ever
/// for one that is left out, so the nodes that it asks about are listed beyond this.
const MAX_UNREACHED_STRANGERS: usize = 32;
/// Bounds how often the fellows are worked out.
const CHOICE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(super) struct Dials {
    targets: BTreeMap<NodeId, Target>,
    chosen_for_shape: u64,
    next_choice: Moment,
}

#[derive(Debug, Default)]
struct Target {
    /// All else is about this process.
    generation: GenerationId,
    is_fellow: bool,
    /// The lanes that wait for the next dial.
    askers: BTreeSet<(NodeId, LaneKey)>,
    /// The highest of any question.
    urgency: Urgency,
    kept_until: Moment,
    due: Moment,
    dialling_since: Option<Moment>,
    reached: Option<Moment>,
    /// When the first of the dials began that have since all failed.
    failing_since: Option<Moment>,
    is_unreached: bool,
}

impl Dials {
    /// The nodes with which this one shares a shard.
    pub(super) fn fellows(&self) -> impl Iterator<Item = NodeId> {
        self.targets.iter().filter(|(_, target)| target.is_fellow).map(|(&id, _)| id)
    }

    /// See [`Fitness::unreached`](crate::Fitness::unreached).
    pub(super) fn unreached(&self) -> impl Iterator<Item = (NodeId, GenerationId)> {
        self.targets.iter().filter(|(_, target)| target.is_unreached).map(|(&id, target)| (id, target.generation))
    }

    /// A lane wants to hear once this node has dialled `node`. It repeats its question, and a failure gets no answer.
    pub(super) fn ask(
        &mut self,
        now: Moment,
        asker: (NodeId, LaneKey),
        node: NodeId,
        urgency: Urgency,
        state: &mut State,
    ) {
        let Some(record) = state.directory.node(node).filter(|it| it.is_up() && node != state.id) else { return };
        let target = self.targets.entry(node).or_default();
        target.follow(record);
        (target.kept_until, target.urgency) = (now + FRESH_FOR, target.urgency.max(urgency));
        if target.reached.is_some_and(|then| now - then < FRESH_FOR) {
            state.send(asker.0, asker.1, Body::Dialled(node, target.generation));
        } else {
            target.askers.insert(asker);
        }
    }

    /// The end of an [`Action::Dial`], with the process that has answered.
    pub(super) fn end(&mut self, now: Moment, node: NodeId, found: Option<GenerationId>, state: &mut State) {
        let round = SHORTEST_ROUND.max(DIAL_INTERVAL * self.targets.len() as u32);
        let has_room =
            self.targets.values().filter(|it| it.is_unreached && !it.is_fellow).count() < MAX_UNREACHED_STRANGERS;
        let Some(target) = self.targets.get_mut(&node) else { return };
        let Some(began) = target.dialling_since.take() else { return };
        let askers = std::mem::take(&mut target.askers);
        if found == Some(target.generation) {
            (target.reached, target.failing_since, target.is_unreached) = (Some(now), None, false);
            target.due = now + round;
            askers.into_iter().for_each(|(to, lane)| state.send(to, lane, Body::Dialled(node, target.generation)));
            return;
        }
        let has_failed_before = target.failing_since.is_some();
        let failing_for = now - *target.failing_since.get_or_insert(began);
        let record = state.directory.node(node);
        target.is_unreached |= if target.is_fellow {
            let is_overdue = has_failed_before && failing_for >= neighbours::patience(state) + BEYOND_GOSSIP;
            is_overdue && record.is_some_and(NodeRecord::is_up)
        } else {
            // A node that knows itself to be unfit needs no mention in every other's record.
            let has_room = has_room || target.urgency == Urgency::Repair;
            failing_for >= PATIENCE_WITH_STRANGERS && has_room && record.is_some_and(NodeRecord::takes_work)
        };
        (target.reached, target.due) = (None, now + if target.is_fellow { RETRY } else { round });
    }

    /// A node that `is_isolated` blames no other for its failed dials, so it makes no routine ones. They resume one by one.
    pub(super) fn turn(&mut self, now: Moment, state: &mut State, is_isolated: bool) -> Moment {
        let mut deadline = self.choose(now, state);
        let mut resume_at = now;
        self.targets.retain(|&id, target| {
            let Some(record) = state.directory.node(id) else { return false };
            target.follow(record);
            if is_isolated {
                resume_at = resume_at + DIAL_INTERVAL;
                target.due = resume_at;
            }
            if is_isolated || !record.is_up() {
                target.failing_since = None;
            }
            let is_watched = target.is_fellow || target.is_unreached;
            if record.is_up() && target.dialling_since.is_none() {
                if !target.askers.is_empty() || is_watched && now >= target.due {
                    target.dialling_since = Some(now);
                    state.actions.push_back(Action::Dial(id));
                } else if is_watched {
                    deadline = deadline.min(target.due);
                }
            }
            is_watched || target.dialling_since.is_some() || now < target.kept_until
        });
        deadline
    }

    fn choose(&mut self, now: Moment, state: &State) -> Moment {
        if self.chosen_for_shape == state.directory.shape() || !state.settled {
            return Moment::NEVER;
        } else if now < self.next_choice {
            return self.next_choice;
        }
        (self.chosen_for_shape, self.next_choice) = (state.directory.shape(), now + CHOICE_INTERVAL);
        let shared = state.directory.shards().filter(|shard| shard.holders().any(|id| id == state.id));
        self.targets.values_mut().for_each(|target| target.is_fellow = false);
        for fellow in shared.flat_map(|shard| shard.holders()).filter(|&id| id != state.id) {
            self.targets.entry(fellow).or_default().is_fellow = true;
        }
        Moment::NEVER
    }
}

impl Target {
    /// Starts afresh if the node has restarted.
    fn follow(&mut self, record: &NodeRecord) {
        if std::mem::replace(&mut self.generation, record.generation) != record.generation {
            (self.reached, self.failing_since, self.is_unreached, self.due) = (None, None, false, Moment::default());
        }
    }
}
