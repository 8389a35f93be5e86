//! `init`, which must succeed only once for a cluster, though it may be sent to many nodes at once or to a wiped one.
//!
//! The founder asks its seeds and the nodes that it has met to vote for its proposal, and needs every vote. A node
//! votes for one proposal at a time, never if it knows of a cluster, and stays bound until that proposal's founder
//! releases it: no timer does. Of two proposals that collide, the higher gives up, and soon hears the cluster config
//! of the lower.

use std::collections::BTreeSet;
use std::time::Duration;

use loom_units::{LaneKey, Moment, NodeId, ShardId};

use super::Action;
use super::message::{Body, FoundingVote};
use super::seeds::Seeds;
use super::state::State;
use crate::spread::Spread;
use crate::{ClusterConfig, ClusterId, GateRecord, Record, ShardRecord};

const RETRY: Duration = Duration::from_millis(50);
const REMINDER: Duration = Duration::from_millis(250);
/// How long `init` waits for more machines and for silent seeds.
const MEETING: Duration = Duration::from_secs(2);
/// How long it waits in all.
const PATIENCE: Duration = Duration::from_secs(4);
/// A node without seeds can't ask anyone whether it was wiped. Its old neighbours try it more often than this.
const TIME_TO_BE_FOUND: Duration = Duration::from_millis(1500);
/// Bounds the founder's connections. Rival founders ask the lowest ids that they know, so their voters overlap.
const MAX_VOTERS: usize = 32;

/// Why `init` founded nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InitError {
    /// It has been done before.
    #[error("the cluster is already founded. New nodes join by themselves")]
    AlreadyFounded,
    /// It has been done before, and this node has lost what it knew of that cluster.
    #[error(
        "This node belongs to a cluster that is already founded, but its log was damaged or removed. It rejoins by \
         itself once it meets a node with an intact disk. If there is none, keep the files in each data directory's \
         `set-aside`, start the nodes with empty data directories and without the cluster's id, and run `loom restore`."
    )]
    LogLost,
    /// This node's settings name a cluster, which it has not met since its data directory was emptied.
    #[error(
        "This node belongs to the cluster {0}, and joins it once it meets one of its nodes. If that cluster is gone for \
         good, take its id from every node: --cluster, and `cluster.id` among the keys. Then restart them, \
         and run `loom restore` or `loom init`."
    )]
    HasId(ClusterId),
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
    /// Half of the seeds or more have not answered, and may belong to a founded cluster.
    #[error("these seeds have not answered, and may have founded the cluster already: {}", .0.join(", "))]
    SeedsSilent(Vec<String>),
    /// Some node gave no vote in time.
    #[error(
        "a node is silent, or waits for another `init` whose node is. Try again; if that node is gone, restart the others"
    )]
    Contested,
}

#[derive(Debug, Default)]
pub(super) struct Founding {
    /// The proposal that we have voted for, and its founder.
    voted_for: Option<(ClusterId, NodeId)>,
    request: Option<Request>,
    next_step: Moment,
}

#[derive(Debug)]
struct Request {
    tolerate: u8,
    is_for_restore: bool,
    since: Moment,
    proposal: Option<Proposal>,
}

#[derive(Debug)]
struct Proposal {
    id: ClusterId,
    awaited: BTreeSet<NodeId>,
}

impl Founding {
    /// Begins an `init`, unless one is under way.
    pub(super) fn request(&mut self, now: Moment, tolerate: u8, is_for_restore: bool) {
        self.request.get_or_insert(Request { tolerate, is_for_restore, since: now, proposal: None });
        self.next_step = now;
    }

    /// Some node belongs to a cluster, and its config will reach us soon unless every log is lost.
    pub(super) fn heard_of_cluster(&mut self, state: &mut State) {
        let error = awaited_cluster(state).unwrap_or(InitError::AlreadyFounded);
        self.end(state, Err(error));
    }

    pub(super) fn receive(&mut self, now: Moment, from: NodeId, vote: FoundingVote, state: &mut State) {
        let mut answer = |vote| state.send(from, LaneKey::FIRST, Body::Vote(vote));
        let proposal = self.request.as_mut().and_then(|request| request.proposal.as_mut());
        match (vote, proposal) {
            (FoundingVote::Request(ClusterId::NONE), _) => {}
            (FoundingVote::Request(id), _) => {
                let (chosen, _) = *self.voted_for.get_or_insert((id, from));
                answer(if chosen == id { FoundingVote::Grant(id) } else { FoundingVote::Taken(chosen) });
            }
            (FoundingVote::Grant(id), Some(proposal)) if proposal.id == id => {
                proposal.awaited.remove(&from);
                if proposal.awaited.is_empty() {
                    self.next_step = now;
                }
            }
            (FoundingVote::Grant(id), _) => answer(FoundingVote::Release(id)),
            (FoundingVote::Taken(ClusterId::NONE), _) => self.heard_of_cluster(state),
            (FoundingVote::Taken(rival), Some(proposal)) if rival < proposal.id => {
                self.abandon();
                self.next_step = now + REMINDER;
            }
            (FoundingVote::Taken(_), _) => {}
            (FoundingVote::Release(id), _) => drop(self.voted_for.take_if(|&mut vote| vote == (id, from))),
        }
    }

    pub(super) fn turn(&mut self, now: Moment, state: &mut State, seeds: &Seeds) -> Moment {
        if state.is_founded() {
            self.heard_of_cluster(state);
            return Moment::NEVER;
        } else if self.request.is_none() && self.voted_for.is_none() {
            return Moment::NEVER;
        } else if now < self.next_step {
            return self.next_step;
        }
        self.next_step = now + if self.request.is_some() { RETRY } else { REMINDER };
        if let Some((id, founder)) = self.voted_for.filter(|&(_, founder)| founder != state.id) {
            state.send(founder, LaneKey::FIRST, Body::Vote(FoundingVote::Grant(id)));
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
        let members =
            Spread::new(now, &state.directory, needed).choose(state.id, LaneKey::FIRST, |_, node| node.is_up());
        let silent: Vec<_> =
            seeds.others(state).filter(|(_, node)| node.is_none()).map(|(seed, _)| seed.into()).collect();
        if waited < MEETING && (members.len() < needed || !silent.is_empty()) {
            return None;
        } else if members.len() < needed {
            return Some(Err(InitError::TooFewMachines { met: members.len(), needed }));
        } else if !seeds.have_mostly_answered(silent.len()) {
            return Some(Err(InitError::SeedsSilent(silent)));
        }
        if request.proposal.is_none() {
            let is_alone = state.directory.nodes().len() == 1;
            if self.voted_for.is_some() || (is_alone && now - state.started < TIME_TO_BE_FOUND) {
                return None;
            }
            let met = state.directory.nodes().filter(|(_, node)| node.is_up()).map(|(id, _)| id).take(MAX_VOTERS);
            let seeds = seeds.others(state).filter_map(|(_, node)| node).take(MAX_VOTERS);
            let awaited = met.chain(seeds).filter(|&node| node != state.id).collect();
            let id = ClusterId(state.random.next_u64().max(1));
            request.proposal = Some(Proposal { id, awaited });
            self.voted_for = Some((id, state.id));
        }
        let proposal = request.proposal.as_ref().expect("it was just made");
        assert_eq!(self.voted_for, Some((proposal.id, state.id)), "a founder votes for its own proposal");
        for &voter in &proposal.awaited {
            state.send(voter, LaneKey::FIRST, Body::Vote(FoundingVote::Request(proposal.id)));
        }
        proposal.awaited.is_empty().then(|| {
            assert!(!state.is_founded(), "a node that has known a cluster founds no other");
            assert_eq!(members[0], state.id, "a shard's founder is its first member");
            let root_shard = ShardId::draw(&mut state.random, LaneKey::FIRST);
            // These two go first, so that no node has the cluster config without them.
            state.learn(
                now,
                Record::Gate(GateRecord { version: 1, is_restoring: request.is_for_restore, needs_id: true }),
            );
            state.learn(now, Record::Shard(ShardRecord::founding(root_shard, state.id, members)));
            state.learn(
                now,
                Record::Config(ClusterConfig { cluster: proposal.id, root_shard, tolerate: request.tolerate }),
            );
            state.settled = true;
            Ok(())
        })
    }

    /// Gives up our proposal. Those who voted for it are released when they remind us.
    fn abandon(&mut self) {
        if self.request.as_mut().and_then(|request| request.proposal.take()).is_some() {
            self.voted_for = None;
        }
    }

    fn end(&mut self, state: &mut State, outcome: Result<(), InitError>) {
        self.abandon();
        if self.request.take().is_some() {
            state.actions.push_back(Action::InitEnded(outcome));
        }
    }
}

/// Why a node founds nothing that belongs to a cluster of which it knows nothing else.
pub(super) fn awaited_cluster(state: &State) -> Option<InitError> {
    let given = state.given.filter(|_| state.former.is_none());
    state.has_lost_log().then(|| given.map_or(InitError::LogLost, InitError::HasId))
}
