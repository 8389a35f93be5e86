//! `init`, which must succeed once in a cluster's life, though it may be sent to many nodes at once or to a wiped one.
//!
//! The founder asks its seeds and the nodes that it has met for a pledge, and needs every one. A node pledges to one
//! attempt at a time, never if it knows of a cluster, and stays pledged until that attempt's founder releases it: no
//! timer does. Of two attempts that collide, the higher gives up, and soon hears the charter of the lower.

use std::collections::BTreeSet;
use std::time::Duration;

use loom_units::{LaneKey, Moment, NodeId, ShardId};

use super::Action;
use super::message::{Body, Pledge};
use super::seeds::Seeds;
use super::state::State;
use crate::ring::Spread;
use crate::{Charter, Record, ShardRecord};

const RETRY: Duration = Duration::from_millis(50);
const REMINDER: Duration = Duration::from_millis(250);
/// How long `init` waits for more machines and for silent seeds.
const MEETING: Duration = Duration::from_secs(2);
/// How long it waits in all.
const PATIENCE: Duration = Duration::from_secs(4);
/// A node without seeds can't ask anyone whether it was wiped. Its old neighbours try it more often than this.
const TIME_TO_BE_FOUND: Duration = Duration::from_millis(1500);
/// Bounds the founder's connections. Rival founders ask the lowest ids that they know, so their witnesses overlap.
const MAX_WITNESSES: usize = 32;

/// Why `init` founded nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InitError {
    /// It has been done before.
    #[error("the cluster is already founded. New nodes join by themselves")]
    AlreadyFounded,
    /// It has been done before, and this node has lost what it knew of that cluster.
    #[error(
        "This node belongs to a cluster that is already founded, but its log was damaged or removed. It rejoins by \
         itself once it meets a node with an intact disk. If there is none, keep the files in each data folder's \
         `set-aside`, start the nodes with empty data folders, and run `loom init` and `loom restore`."
    )]
    LogLost,
    /// Too few machines have met.
    #[error(
        "{needed} machines are needed, and {met} have met. Start more nodes, each with its own --machine, or tolerate fewer losses"
    )]
    TooFewMachines {
        /// How many have.
        met: usize,
        /// How many must.
        needed: usize,
    },
    /// Most seeds have not answered, and may belong to a founded cluster.
    #[error("these seeds have not answered, and may have founded the cluster already: {}", .0.join(", "))]
    SeedsSilent(Vec<String>),
    /// Some node gave no pledge in time.
    #[error(
        "a node is silent, or waits for another `init` whose node is. Try again; if that node is gone, restart the others"
    )]
    Contested,
}

#[derive(Debug, Default)]
pub(super) struct Founding {
    /// The attempt that we are pledged to, and its founder.
    pledged: Option<(u64, NodeId)>,
    request: Option<Request>,
    next_step: Moment,
}

#[derive(Debug)]
struct Request {
    tolerate: u8,
    since: Moment,
    attempt: Option<Attempt>,
}

#[derive(Debug)]
struct Attempt {
    id: u64,
    awaited: BTreeSet<NodeId>,
}

impl Founding {
    /// Begins an `init`, unless one is under way.
    pub(super) fn request(&mut self, now: Moment, tolerate: u8) {
        self.request.get_or_insert(Request { tolerate, since: now, attempt: None });
        self.next_step = now;
    }

    /// Some node belongs to a cluster, and its charter will reach us soon unless every log is lost.
    pub(super) fn heard_of_cluster(&mut self, state: &mut State) {
        let error = if state.has_lost_log() { InitError::LogLost } else { InitError::AlreadyFounded };
        self.end(state, Err(error));
    }

    pub(super) fn receive(&mut self, now: Moment, from: NodeId, pledge: Pledge, state: &mut State) {
        let mut answer = |pledge| state.send(from, LaneKey::FIRST, Body::Pledge(pledge));
        let attempt = self.request.as_mut().and_then(|request| request.attempt.as_mut());
        match (pledge, attempt) {
            (Pledge::Ask(id), _) => {
                let (pledged, _) = *self.pledged.get_or_insert((id, from));
                answer(if pledged == id { Pledge::Give(id) } else { Pledge::Taken(pledged) });
            }
            (Pledge::Give(id), Some(attempt)) if attempt.id == id => {
                attempt.awaited.remove(&from);
                if attempt.awaited.is_empty() {
                    self.next_step = now;
                }
            }
            (Pledge::Give(id), _) => answer(Pledge::Release(id)),
            (Pledge::Taken(0), _) => self.heard_of_cluster(state),
            (Pledge::Taken(rival), Some(attempt)) if rival < attempt.id => {
                self.abandon();
                self.next_step = now + REMINDER;
            }
            (Pledge::Taken(_), _) => {}
            (Pledge::Release(id), _) => drop(self.pledged.take_if(|&mut (pledged, _)| pledged == id)),
        }
    }

    pub(super) fn turn(&mut self, now: Moment, state: &mut State, seeds: &Seeds) -> Moment {
        if state.is_founded() {
            self.heard_of_cluster(state);
            return Moment::NEVER;
        } else if self.request.is_none() && self.pledged.is_none() {
            return Moment::NEVER;
        } else if now < self.next_step {
            return self.next_step;
        }
        self.next_step = now + if self.request.is_some() { RETRY } else { REMINDER };
        if let Some((id, founder)) = self.pledged.filter(|&(_, founder)| founder != state.id) {
            state.send(founder, LaneKey::FIRST, Body::Pledge(Pledge::Give(id)));
        }
        if let Some(outcome) = self.step(now, state, seeds) {
            self.end(state, outcome);
        }
        self.next_step
    }

    fn step(&mut self, now: Moment, state: &mut State, seeds: &Seeds) -> Option<Result<(), InitError>> {
        let request = self.request.as_mut()?;
        let waited = now - request.since;
        if waited >= PATIENCE {
            return Some(Err(InitError::Contested));
        }
        let needed = usize::from(request.tolerate) * 2 + 1;
        let members = Spread::new(&state.directory, needed).choose(state.id, |_, node| node.is_up());
        let silent: Vec<_> =
            seeds.others(state).filter(|(_, node)| node.is_none()).map(|(seed, _)| seed.into()).collect();
        if waited < MEETING && (members.len() < needed || !silent.is_empty()) {
            return None;
        } else if members.len() < needed {
            return Some(Err(InitError::TooFewMachines { met: members.len(), needed }));
        } else if silent.len() * 2 > seeds.others(state).count() {
            return Some(Err(InitError::SeedsSilent(silent)));
        }
        if request.attempt.is_none() {
            let is_alone = state.directory.nodes().len() == 1;
            if self.pledged.is_some() || (is_alone && now - state.started < TIME_TO_BE_FOUND) {
                return None;
            }
            let met = state.directory.nodes().filter(|(_, node)| node.is_up()).map(|(id, _)| id).take(MAX_WITNESSES);
            let seeds = seeds.others(state).filter_map(|(_, node)| node).take(MAX_WITNESSES);
            let awaited = met.chain(seeds).filter(|&node| node != state.id).collect();
            let id = state.random.next_u64().max(1);
            request.attempt = Some(Attempt { id, awaited });
            self.pledged = Some((id, state.id));
        }
        let attempt = request.attempt.as_ref()?;
        for &witness in &attempt.awaited {
            state.send(witness, LaneKey::FIRST, Body::Pledge(Pledge::Ask(attempt.id)));
        }
        attempt.awaited.is_empty().then(|| {
            let root_shard = ShardId::draw(&mut state.random, LaneKey::FIRST);
            // The root's record goes first, so that no node holds the charter without it.
            state.learn(now, Record::Shard(ShardRecord::founding(root_shard, state.id, members)));
            state.learn(now, Record::Charter(Charter { cluster: attempt.id, root_shard, tolerate: request.tolerate }));
            state.settled = true;
            Ok(())
        })
    }

    /// Gives up our attempt. Those who pledged to it are released when they remind us.
    fn abandon(&mut self) {
        if self.request.as_mut().and_then(|request| request.attempt.take()).is_some() {
            self.pledged = None;
        }
    }

    fn end(&mut self, state: &mut State, outcome: Result<(), InitError>) {
        self.abandon();
        if self.request.take().is_some() {
            state.actions.push_back(Action::InitEnded(outcome));
        }
    }
}
