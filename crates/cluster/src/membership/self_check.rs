//! Works out a node's own [`Fitness`], from what its lanes report and from whether others can dial it.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_units::{LaneKey, Moment, NodeId, Silence};

use super::dials::Dials;
use super::message::Body;
use super::state::State;
use crate::{Fitness, LaneFitness, Unfitness, Urgency};

/// How often each lane repeats its report.
pub(super) const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A node goes through several faults as it starts. It tells of the one that is left so long after it has learnt of its cluster.
const START_TAKES: Duration = Duration::from_secs(2);
/// How long after it was dialled a node asks to be dialled again, while some other says that it can't.
const RENEW_AFTER: Duration = Duration::from_secs(4);
/// It asks one node after another: first fellows and quickly, then any that has a replica.
const FIRST_ASKS: u32 = 4;
const FIRST_ASK_INTERVAL: Duration = Duration::from_millis(200);
const ASK_INTERVAL: Duration = Duration::from_secs(1);
/// After so many questions without an answer, an earlier dial no longer counts.
const MAX_UNANSWERED: u32 = 12;

#[derive(Debug, Default)]
pub(super) struct SelfCheck {
    /// The other lanes' latest reports, and when they came.
    reports: BTreeMap<LaneKey, (Moment, LaneFitness)>,
    last_turn: Moment,
    settled_at: Option<Moment>,
    was_dialled: bool,
    /// Whether another node says that it can't dial this one, as of that [`news`](crate::Directory::news).
    is_doubted: (bool, u64),
    unanswered: u32,
    /// Counts all questions, so that each goes to another node.
    asked: u64,
    next_ask: Moment,
}

impl SelfCheck {
    pub(super) fn note_report(&mut self, now: Moment, lane: LaneKey, report: LaneFitness) {
        self.reports.insert(lane, (now, report));
    }

    /// Another node has dialled this process. Newcomers may reach only each other, so it counts if that node has a replica.
    pub(super) fn note_dial(&mut self, now: Moment, from: NodeId, state: &State) {
        if state.directory.is_in_a_shard(from) {
            (self.was_dialled, self.unanswered, self.next_ask) = (true, 0, now + RENEW_AFTER);
        }
    }

    pub(super) fn turn(&mut self, now: Moment, state: &mut State, dials: &Dials) -> Moment {
        if now - std::mem::replace(&mut self.last_turn, now) > REPORT_INTERVAL * 3 / 2 {
            // This lane was paused, and the others may have been too.
            self.reports.values_mut().for_each(|(heard, _)| *heard = now);
        }
        let needs_dial = state.settled && self.ask(now, state, dials);
        let lanes = || self.reports.values().map(|(_, report)| report).chain([&state.lane_fitness]);
        let have_all_reported = self.reports.len() + 1 == state.own.lanes;
        let lacks_id = lanes().any(|lane| lane.lacks_id);
        // Until some node has the id, the cluster is being founded or restored, and its nodes are all that it has.
        let has_id_elsewhere = || state.directory.nodes().any(|(id, node)| id != state.id && !node.fitness.lacks_id);
        let faults = [
            (Unfitness::Stuck, self.reports.values().any(|&(heard, _)| now - heard > Silence::Stuck.after())),
            (Unfitness::Starting, !state.settled || !have_all_reported),
            (Unfitness::BuildUnchecked, !state.has_passed_schema_check()),
            (Unfitness::NotDialled, needs_dial),
            (Unfitness::LacksId, lacks_id && has_id_elsewhere()),
            (Unfitness::ClosedFork, state.directory.is_unproven_fork()),
        ];
        let faults = faults.into_iter().filter_map(|(fault, has_it)| has_it.then_some(fault));
        self.settled_at = self.settled_at.or(state.settled.then_some(now));
        let is_starting = state.own.fitness.unfit == Some(Unfitness::Starting)
            && self.settled_at.is_none_or(|then| now - then < START_TAKES);
        let unfit = faults.chain(lanes().filter_map(|lane| lane.unfit)).min();
        let replicas_left = lanes().map(|lane| lane.replicas_left.as_deref()).collect::<Option<Vec<_>>>();
        let fitness = Fitness {
            unfit: unfit.map(|why| if is_starting && why != Unfitness::DiskFull { Unfitness::Starting } else { why }),
            lacks_id,
            unreached: dials.unreached().collect(),
            replicas_left: replicas_left.filter(|_| have_all_reported).map(|lanes| lanes.concat()),
        };
        let disk_bytes = state.lane_fitness.disk_bytes.map(|bytes| bytes.saturating_mul(state.own.lanes as u64));
        if fitness != state.own.fitness || disk_bytes != state.own.disk_bytes {
            match fitness.unfit {
                unfit if unfit == state.own.fitness.unfit || is_starting && unfit.is_none() => {}
                None => tracing::info!("this node is fit for replicas"),
                Some(why) => tracing::warn!(?why, "this node is unfit for replicas: see `loom status`"),
            }
            (state.own.fitness, state.own.disk_bytes) = (fitness, disk_bytes);
            state.publish_own(now);
        }
        if state.settled && self.next_ask > now { self.next_ask } else { now + REPORT_INTERVAL }
    }

    /// Asks to be dialled if that is due. Returns whether some node could have done so, and none has.
    fn ask(&mut self, now: Moment, state: &mut State, dials: &Dials) -> bool {
        if self.is_doubted.1 != state.directory.news() {
            let mut unreached =
                state.directory.nodes().filter(|it| it.1.is_up()).flat_map(|it| &it.1.fitness.unreached);
            self.is_doubted = (unreached.any(|&it| it == (state.id, state.own.generation)), state.directory.news());
        }
        if now >= self.next_ask && (!self.was_dialled || self.is_doubted.0) {
            let turn = state.id.0.wrapping_add(self.asked) as usize;
            let is_early = self.unanswered < FIRST_ASKS;
            let fellows = Vec::from_iter(dials.fellows().filter(|&id| is_early && state.directory.is_up(id)));
            let fellow = turn.checked_rem(fellows.len()).map(|at| fellows[at]);
            if let Some(node) = fellow.or_else(|| dialler(state, turn)) {
                state.send(node, LaneKey::FIRST, Body::Dial(state.id, Urgency::Routine));
                (self.asked, self.unanswered) = (self.asked + 1, self.unanswered.saturating_add(1));
                self.was_dialled &= self.unanswered <= MAX_UNANSWERED;
                self.next_ask = now + if is_early { FIRST_ASK_INTERVAL } else { ASK_INTERVAL };
            } else {
                (self.unanswered, self.next_ask) = (0, now + FIRST_ASK_INTERVAL);
            }
        }
        !self.was_dialled && (self.unanswered > 0 || dialler(state, 0).is_some())
    }
}

/// Another node that runs and has a replica. Each `turn` gives another, if there is one.
fn dialler(state: &State, turn: usize) -> Option<NodeId> {
    let shards = state.directory.shards();
    let (start, round) = (turn.checked_rem(shards.len())?, turn / shards.len());
    shards.clone().skip(start).chain(shards.take(start)).find_map(|shard| {
        let others = shard.members.iter().copied().filter(|&id| id != state.id && state.directory.is_up(id));
        others.clone().nth(round.checked_rem(others.count())?)
    })
}
