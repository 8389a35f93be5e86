//! Keeps a lane's [`Directory`] current.
//!
//! A node's first lane gossips with a constant number of other nodes, and speaks for the node. Its other lanes gossip
//! with the first, in just the same way. So what a node sends and receives does not grow with the cluster.

mod dials;
mod founding;
mod link;
mod message;
mod neighbours;
mod own_shards;
mod saved;
mod schema_check;
mod seeds;
mod self_check;
mod state;
mod vetting;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use loom_protocol::schema::{Build, Kind, SchemaId};
use loom_replica::History;
use loom_units::{GenerationId, LaneKey, Moment, NodeId, Now, ShardId};

pub use founding::InitError;
pub use message::Message;
pub use saved::{DIRECTORY_METADATA, saved_records};

use crate::record::LANES;
use crate::{
    ClusterId, Directory, GateRecord, Health, HistoryRecord, LaneFitness, Record, ShardRecord, Standing, Urgency,
};
use dials::Dials;
use founding::Founding;
use link::{Link, Pace};
use message::{Body, Delta, FoundingVote};
use neighbours::Neighbours;
use own_shards::OwnShards;
use saved::Saver;
use schema_check::SchemaCheck;
use seeds::Seeds;
use self_check::SelfCheck;
use state::State;

/// Between the lanes of a node, heartbeats only mend a lost packet.
const LANE_PACE: Pace = Pace { heartbeat: Duration::from_secs(1), price: Duration::ZERO, gap: Duration::ZERO };
const FORGETTING_INTERVAL: Duration = Duration::from_secs(60);
/// A node that has heard nothing newer for this long after its start goes by the directory that it saved.
const SAVED_SUFFICES_AFTER: Duration = Duration::from_millis(300);

/// Who a node is, from its command line.
#[derive(Clone, Debug, Default)]
pub struct Identity {
    /// Unique in the cluster.
    pub name: String,
    /// The `host:port` that clients dial.
    pub client_address: String,
    /// The `host:port` that nodes dial.
    pub peer_address: String,
    /// The unit of failure.
    pub machine: String,
    /// A larger unit of failure.
    pub zone: Option<String>,
    /// Some nodes' peer addresses.
    pub seeds: Vec<String>,
    /// How many lanes it runs.
    pub lanes: usize,
    /// Drawn anew at every start.
    pub generation: GenerationId,
    /// What its application stores.
    pub build: Arc<Build>,
    /// A stored schema with which it may join, whatever the cluster remembers.
    pub forced_schema: Option<SchemaId>,
    /// The cluster that its settings name. They outlive its disk, so it founds none and joins no other, even if that is empty.
    pub cluster: Option<ClusterId>,
    /// The id of the new cluster that an operator has made of its disk, which is a copy.
    pub fork: Option<ClusterId>,
    /// Whether its disk says that this cluster has yet to be found whole. The [directory](Directory::is_unproven_fork) may know better.
    pub is_unproven_fork: bool,
    /// A cluster that the operator wants to serve players, though it has not been found whole.
    pub even_if_torn: Option<ClusterId>,
}

/// The cluster that a node belonged to before this start. Its disk remembers that even when the log is lost.
#[derive(Clone, Copy, Debug)]
pub struct FormerCluster {
    /// Its id, unless that is lost too.
    pub id: Option<ClusterId>,
}

/// What a [`Membership`] asks of its lane.
#[derive(Debug)]
pub enum Action {
    /// Hand `message` to the membership of a lane of a node, perhaps this node.
    Send {
        /// The node.
        to: NodeId,
        /// Its lane.
        lane: LaneKey,
        /// For [`Membership::handle_message`].
        message: Message,
    },
    /// Find out who is at this address, for [`Membership::handle_greeted`].
    Greet(String),
    /// Open a new connection to this node and shake hands, for [`Membership::handle_dialled`].
    Dial(NodeId),
    /// A node's peer port is here.
    LearnAddress(NodeId, String),
    /// A subject is banned from this node until this Unix time in ms, which may have passed.
    Ban(Arc<str>, u64),
    /// Keep this on disk in place of the last, for [`Membership::new`].
    Save(Vec<u8>),
    /// The outcome of [`Membership::init`].
    InitEnded(Result<(), InitError>),
    /// Ask the root shard's leader to log the kinds of this node's build, and then to [tell](Membership::remember_kind) of them.
    Enroll,
    /// The node must stop. This tells its operator what to do.
    Halt(String),
}

/// One lane's part in the cluster's gossip.
///
/// After any other calls, call [`Self::turn`] and then [`Self::poll_action`] until it is empty. Call `turn` again by
/// the deadline that it returned. Whatever speaks for the whole node is ignored on any lane but the first.
#[derive(Debug)]
pub struct Membership {
    state: State,
    /// The first lane has a link to each other lane, and those have one to the first.
    lanes: BTreeMap<LaneKey, Link>,
    speaker: Option<Speaker>,
    next_forgetting: Moment,
    /// When a lane other than the first next tells that one of its fitness.
    next_report: Moment,
}

/// The parts that only the first lane runs.
#[derive(Debug)]
struct Speaker {
    neighbours: Neighbours,
    dials: Dials,
    self_check: SelfCheck,
    seeds: Seeds,
    founding: Founding,
    schema_check: SchemaCheck,
    own_shards: OwnShards,
    saver: Saver,
    was_restored: bool,
    /// When the node takes back an absence that it has announced, since it is still there.
    absence_lapses: Option<Moment>,
}

impl Membership {
    /// Starts the membership of lane `lane`, from what it last asked to [`Action::Save`].
    pub fn new(started: Now, identity: &Identity, lane: usize, saved: Option<&[u8]>) -> Self {
        assert!(LANES.contains(&identity.lanes) && lane < identity.lanes, "lane {lane} of {}", identity.lanes);
        let (mut state, now) = (State::new(started, identity, LaneKey(lane as u8)), started.moment);
        let linked = if lane == 0 { 1..identity.lanes } else { 0..1 };
        let lanes = linked.map(|lane| (LaneKey(lane as u8), Link::default())).collect();
        let speaker = (lane == 0).then(|| {
            if let Some(Err(advice)) = saved.map(|bytes| saved::restore(now, bytes, &mut state)) {
                state.actions.push_back(Action::Halt(advice));
                return None;
            }
            state.publish_own(now);
            let (neighbours, dials, self_check, founding, own_shards, saver) = Default::default();
            let seeds = Seeds::new(&identity.seeds, &mut state);
            let schema_check = SchemaCheck::new(identity.forced_schema);
            Some(Speaker {
                neighbours,
                dials,
                self_check,
                seeds,
                founding,
                schema_check,
                own_shards,
                saver,
                was_restored: saved.is_some(),
                absence_lapses: None,
            })
        });
        Self { state, lanes, speaker: speaker.flatten(), next_forgetting: now, next_report: now }
    }

    /// Call this before the first turn. The node will never help to found a cluster, nor join another.
    pub fn set_former_cluster(&mut self, former: FormerCluster) {
        assert!(!self.state.settled, "the former cluster must be known before the first turn");
        self.state.former = Some(former);
    }

    /// As [`Identity::cluster`], for a node that runs already. It does not take the node out of a cluster that it has joined.
    pub fn set_given_cluster(&mut self, cluster: ClusterId) {
        self.state.given = Some(cluster);
    }

    /// Whether the node belongs to a cluster but has lost its saved directory, and no other node has told it all again.
    pub fn has_lost_log(&self) -> bool {
        self.state.has_lost_log()
    }

    /// Why such a node founds nothing.
    pub fn awaited_cluster(&self) -> Option<InitError> {
        founding::awaited_cluster(&self.state)
    }

    /// What gossip has told this lane of its cluster's histories, unless that is the same as when it last set `version`.
    pub fn standing_since(&self, now: Moment, version: &mut Option<(u64, bool)>) -> Option<Standing> {
        let is_isolated = self.is_isolated(now);
        let latest = (self.directory().news(), is_isolated);
        (version.replace(latest) != Some(latest))
            .then(|| Standing::of(self.state.cluster(), self.directory(), is_isolated))
    }

    /// What this lane knows of the cluster.
    pub fn directory(&self) -> &Directory {
        &self.state.directory
    }

    /// Whether the cluster is founded, and this lane has learnt what the cluster knows.
    pub fn is_settled(&self) -> bool {
        self.state.settled
    }

    /// Whether this node's disk is a copy that an operator has made part of a new cluster.
    pub fn is_fork(&self) -> bool {
        self.state.fork.is_some()
    }

    /// Whether this node's build can take over what the cluster has stored. Until it is known to, it must run no event.
    pub fn has_passed_schema_check(&self) -> bool {
        self.state.has_passed_schema_check()
    }

    /// What this node's build stores.
    pub fn build(&self) -> &Arc<Build> {
        &self.state.build
    }

    /// Tells the cluster that it holds state of this kind, which came from a backup or is in a shard's log.
    pub fn remember_kind(&mut self, now: Moment, kind: &Kind) {
        self.state.learn(now, Record::Kind(kind.into()));
    }

    /// Whether this node hears none of the nodes that it thinks are up, so that its directory can't be trusted.
    pub fn is_isolated(&self, now: Moment) -> bool {
        self.speaker.as_ref().is_some_and(|speaker| speaker.neighbours.is_isolated(now, &self.state))
    }

    /// Tries to found the cluster. [`Action::InitEnded`] follows, once for all calls made in the meantime.
    pub fn init(&mut self, now: Moment, tolerate: u8) {
        if let Some(speaker) = &mut self.speaker {
            speaker.founding.request(now, tolerate, false);
        }
    }

    /// The same for a cluster that serves nobody until a restore has ended.
    pub fn init_for_restore(&mut self, now: Moment, tolerate: u8) {
        if let Some(speaker) = &mut self.speaker {
            speaker.founding.request(now, tolerate, true);
        }
    }

    /// The gate's record, which has come ahead of gossip.
    pub fn handle_gate(&mut self, now: Moment, gate: GateRecord) {
        self.state.learn(now, Record::Gate(gate));
    }

    /// Tells the cluster that this node is giving up its work. Only a restart undoes it.
    pub fn start_draining(&mut self, now: Moment) {
        if self.speaker.is_some() && !self.state.own.draining {
            self.state.own.draining = true;
            self.state.publish_own(now);
        }
    }

    /// Tells the cluster that this node may go down within so many seconds, and will then be back within as many.
    pub fn announce_absence(&mut self, now: Moment, seconds: u32) {
        if let Some(speaker) = &mut self.speaker {
            speaker.absence_lapses = (seconds > 0).then(|| now + Duration::from_secs(seconds.into()));
            self.state.own.absence_s = seconds;
            self.state.publish_own(now);
        }
    }

    /// Whether this lane has heard that its node drains.
    pub fn is_draining(&self) -> bool {
        let own = self.directory().node(self.state.id);
        own.is_some_and(|own| own.generation == self.state.own.generation && own.draining)
    }

    /// What this lane knows of its node's fitness. Call it before each turn.
    pub fn set_fitness(&mut self, now: Moment, fitness: LaneFitness) {
        if self.state.lane_fitness != fitness {
            (self.state.lane_fitness, self.next_report) = (fitness, now);
        }
    }

    /// Whether the first node of each pair has lately dialled the second. If not, they are asked to: call again soon.
    pub fn vet(&mut self, now: Moment, links: Vec<(NodeId, NodeId)>, urgency: Urgency) -> bool {
        self.state.vet(now, links, urgency)
    }

    /// An [`Action::Dial`] has ended, and has `found` this process of the node.
    pub fn handle_dialled(&mut self, now: Moment, node: NodeId, found: Option<GenerationId>) {
        if let Some(speaker) = &mut self.speaker {
            speaker.dials.end(now, node, found, &mut self.state);
        }
    }

    /// Tells the cluster that a node which is down will not come back with its disk, so that its replicas are replaced at once.
    /// That is only a hint, and any later record of the node ends it.
    pub fn declare_lost(&mut self, now: Moment, node: NodeId) {
        if self.speaker.is_some() {
            self.state.accuse(now, node, Health::Lost);
        }
    }

    /// Tells the cluster to drop a node that is down and in no shard.
    pub fn forget(&mut self, now: Moment, node: NodeId) {
        if self.speaker.is_some() {
            self.state.accuse(now, node, Health::Forgotten);
        }
    }

    fn forget_the_long_gone(&mut self, now: Moment) {
        self.next_forgetting = now + FORGETTING_INTERVAL;
        self.state.directory.drop_long_forgotten(now);
        if self.speaker.is_some() {
            self.directory().long_gone(now).into_iter().for_each(|node| self.forget(now, node));
        }
    }

    /// A record that has come ahead of gossip.
    pub fn handle_record(&mut self, now: Moment, record: Record) {
        self.state.learn(now, record);
    }

    /// Call this now and then, with the cluster's time. Returns whether any has gone.
    pub fn forget_old_directives(&mut self, unix_ms: u64) -> bool {
        self.state.directory.forget_old_retirements(unix_ms);
        !self.state.directory.forget_old_directives(unix_ms).is_empty()
    }

    /// Whether every kind in the directory, and its gate, has been in an [`Action::Save`].
    pub fn has_saved_gate_and_kinds(&self) -> bool {
        self.speaker.as_ref().is_some_and(|speaker| !speaker.saver.has_unsaved_gate_or_kind(&self.state))
    }

    /// Tells the cluster about a shard that this lane leads.
    pub fn publish_shard(&mut self, now: Moment, record: ShardRecord) {
        assert!(record.is_founded() && record.counter > 0, "not a leader's record: {record:?}");
        self.state.learn(now, Record::Shard(record));
    }

    /// Tells the cluster what a shard has committed that this lane has begun to serve.
    pub fn publish_history(&mut self, now: Moment, shard: ShardId, history: History) {
        self.state.learn(now, Record::History(HistoryRecord { shard, history }));
    }

    /// A node of another cluster answered an [`Action::Greet`]. It has run for `uptime`, and is `in_company` if it has met its own.
    pub fn handle_other_cluster(&mut self, now: Moment, address: &str, in_company: bool, uptime: Duration) {
        if let Some(speaker) = &mut self.speaker {
            speaker.seeds.turned_away_at(now, address, in_company, uptime, &self.state);
        }
    }

    /// Someone answered an [`Action::Greet`].
    pub fn handle_greeted(&mut self, now: Moment, address: &str, node: NodeId) {
        if let Some(Speaker { seeds, neighbours, .. }) = &mut self.speaker {
            seeds.greeted(now, address, node, &self.state, neighbours);
        }
    }

    /// A node's port refuses connections.
    pub fn handle_refused(&mut self, now: Moment, node: NodeId) {
        if self.speaker.is_some() {
            self.state.accuse(now, node, Health::Down);
        }
    }

    /// A message from another node, or another lane of this one.
    pub fn handle_message(&mut self, now: Moment, from: NodeId, message: Message) {
        let Message { cluster, generation, lane, body } = message;
        let state = &mut self.state;
        // What an earlier generation of this node sent comes late, and is dropped.
        if from == state.id && generation != state.own.generation {
            return;
        }
        let is_foreign = cluster.zip(state.cluster()).is_some_and(|(theirs, ours)| theirs != ours);
        let body = match (body, &mut self.speaker) {
            (Body::Dial(node, urgency), Some(speaker)) if !is_foreign => {
                return speaker.dials.ask(now, (from, lane), node, urgency, state);
            }
            (Body::Dialled(node, found), speaker) if !is_foreign => {
                if let Some(speaker) = speaker {
                    speaker.own_shards.hurry();
                    if (node, found) == (state.id, state.own.generation) {
                        speaker.self_check.note_dial(now, from, state);
                    }
                }
                return state.vetting.note(now, (from, node), found);
            }
            (Body::Fitness(report), Some(speaker)) if from == state.id && self.lanes.contains_key(&lane) => {
                return speaker.self_check.note_report(now, lane, report);
            }
            (body, _) => body,
        };
        if from == state.id {
            if let (Body::Gossip(mut delta), Some(link)) = (body, self.lanes.get_mut(&lane)) {
                let merged = merge(now, state, &mut delta);
                let is_current = link.receive(now, generation, &delta, merged);
                if lane == LaneKey::FIRST {
                    state.settled |= is_current && delta.complete;
                }
            }
            return;
        }
        // Other nodes talk to the first lane only, which has no speaker if it has asked the node to halt.
        let Some(speaker) = &mut self.speaker else { return };
        if cluster.is_some() {
            speaker.founding.heard_of_cluster(state);
        }
        match body {
            Body::Foreign { in_company, uptime_ms } if is_foreign => {
                speaker.seeds.turned_away(now, from, in_company, Duration::from_millis(uptime_ms), state);
            }
            Body::Foreign { .. } | Body::Dial(..) | Body::Dialled(..) | Body::Fitness(_) => {}
            _ if is_foreign => {
                let uptime_ms = (now - state.started).as_millis() as u64;
                state.send(from, lane, Body::Foreign { in_company: speaker.seeds.in_company(), uptime_ms });
            }
            Body::Gossip(mut delta) => {
                let merged = merge(now, state, &mut delta);
                let is_current = speaker.neighbours.receive(now, from, generation, &delta, merged);
                state.settled |= is_current && delta.complete;
                speaker.seeds.heard(from, cluster.is_some() && !state.has_lost_log());
            }
            Body::Vote(FoundingVote::Request(_)) if state.is_founded() => {
                state.send(from, lane, Body::Vote(FoundingVote::Taken(ClusterId::NONE)));
            }
            // Once either side is founded, a vote is never released: the cluster config is on its way.
            Body::Vote(_) if cluster.is_some() || state.is_founded() => {}
            Body::Vote(vote) => speaker.founding.receive(now, from, vote, state),
        }
    }

    /// Does what is due, and returns when to call again at the latest.
    pub fn turn(&mut self, now: Moment) -> Moment {
        if now >= self.next_forgetting && self.is_settled() && !self.is_isolated(now) {
            self.forget_the_long_gone(now);
        }
        if self.speaker.as_ref().and_then(|speaker| speaker.absence_lapses).is_some_and(|then| now >= then) {
            self.announce_absence(now, 0);
        }
        let state = &mut self.state;
        let mut deadline = Moment::NEVER;
        if let Some(speaker) = &mut self.speaker {
            let own = state.directory.node(state.id);
            let is_own = own.is_some_and(|own| own.is_up() && own.generation == state.own.generation);
            assert!(is_own, "a node takes no other's record of itself: {own:?}");
            if speaker.was_restored && !state.settled {
                let suffices_at = state.started + SAVED_SUFFICES_AFTER;
                state.settled = now >= suffices_at;
                deadline = deadline.min(suffices_at);
            }
            let is_isolated = speaker.neighbours.is_isolated(now, state);
            deadline = deadline
                .min(speaker.seeds.turn(now, state, is_isolated))
                .min(speaker.founding.turn(now, state, &speaker.seeds))
                .min(speaker.schema_check.turn(now, state))
                .min(speaker.dials.turn(now, state, is_isolated))
                .min(speaker.self_check.turn(now, state, &speaker.dials))
                .min(speaker.own_shards.turn(now, state))
                .min(speaker.neighbours.turn(now, state))
                .min(speaker.saver.turn(now, state));
        } else if state.lane != LaneKey::FIRST {
            if now >= self.next_report {
                self.next_report = now + self_check::REPORT_INTERVAL;
                state.send(state.id, LaneKey::FIRST, Body::Fitness(state.lane_fitness.clone()));
            }
            deadline = self.next_report;
        }
        for (&lane, link) in &mut self.lanes {
            if let Some(delta) = link.poll(now, &state.directory, state.settled, LANE_PACE) {
                state.send(state.id, lane, Body::Gossip(delta));
            }
            deadline = deadline.min(link.due(&state.directory, state.settled, LANE_PACE));
        }
        deadline
    }

    /// The next thing for the lane to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.state.actions.pop_front()
    }
}

/// Merges a delta's records, and returns the stretch of our history that its sender need not be told.
fn merge(now: Moment, state: &mut State, delta: &mut Delta) -> (crate::Cursor, crate::Cursor) {
    let (before, objections) = (state.directory.cursor(), (state.own.version, state.restated));
    for record in delta.records.drain(..) {
        state.learn(now, record);
    }
    let refuted = (state.own.version, state.restated) != objections;
    (before, if refuted { before } else { state.directory.cursor() })
}
