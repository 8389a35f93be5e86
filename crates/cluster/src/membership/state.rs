//! What all parts of a membership share: the directory, the node's own record, and the actions for the driver.

use std::collections::VecDeque;
use std::sync::Arc;

use loom_protocol::schema::{Build, SchemaId};
use loom_units::{LaneKey, Moment, NodeId, Now, Random};

use super::message::{Body, Message};
use super::vetting::Vetting;
use super::{Action, FormerCluster, Identity};
use crate::{ClusterId, Directory, Fitness, Health, LaneFitness, NodeRecord, Record, Unfitness, Urgency};

/// A node that returns skips to the next multiple of this. So it also outranks the last versions of its earlier run, which only a
/// node that is cut off may know, and may have called lost.
const VERSIONS_PER_RUN: u64 = 1 << 10;

#[derive(Debug)]
pub(super) struct State {
    pub(super) id: NodeId,
    pub(super) lane: LaneKey,
    pub(super) started: Moment,
    /// The first lane publishes this. On other lanes it has only what never changes.
    pub(super) own: NodeRecord,
    pub(super) directory: Directory,
    /// What the disk said at the start, apart from the saved directory.
    pub(super) former: Option<FormerCluster>,
    /// See [`Identity::cluster`] and [`Identity::fork`].
    pub(super) given: Option<ClusterId>,
    pub(super) fork: Option<ClusterId>,
    /// See [`Identity::is_unproven_fork`].
    pub(super) is_marked_unproven: bool,
    /// See [`Identity::even_if_torn`].
    pub(super) even_if_torn: Option<ClusterId>,
    /// Whether the directory has the cluster config, and all that the cluster knew when we joined.
    pub(super) settled: bool,
    /// What this node's build stores, and the id of that.
    pub(super) build: Arc<Build>,
    pub(super) schema: SchemaId,
    /// How often it has met an outdated ban or rule, and told of the newer one again.
    pub(super) restated: u64,
    /// What this lane was last told of itself.
    pub(super) lane_fitness: LaneFitness,
    pub(super) vetting: Vetting,
    pub(super) random: Random,
    /// Emptied by the driver after every turn.
    pub(super) actions: VecDeque<Action>,
}

impl State {
    pub(super) fn new(now: Now, identity: &Identity, lane: LaneKey) -> Self {
        let own = NodeRecord {
            name: identity.name.clone(),
            generation: identity.generation,
            client_address: identity.client_address.clone(),
            peer_address: identity.peer_address.clone(),
            machine: identity.machine.clone(),
            zone: identity.zone.clone(),
            lanes: identity.lanes,
            fitness: Fitness { unfit: Some(Unfitness::Starting), ..Fitness::default() },
            ..NodeRecord::default()
        };
        Self {
            id: own.id(),
            lane,
            started: now.moment,
            random: Random(identity.generation.0 ^ own.id().0),
            own,
            directory: Directory::default(),
            former: None,
            given: identity.cluster,
            fork: identity.fork,
            is_marked_unproven: identity.is_unproven_fork,
            even_if_torn: identity.even_if_torn,
            settled: false,
            restated: 0,
            build: identity.build.clone(),
            schema: identity.build.id(),
            lane_fitness: LaneFitness::default(),
            vetting: Vetting::default(),
            actions: VecDeque::new(),
        }
    }

    pub(super) fn cluster(&self) -> Option<ClusterId> {
        let former = self.fork.or(self.former.and_then(|former| former.id));
        self.directory.config().map(|config| config.cluster).or(former).or(self.given)
    }

    /// Whether this node has ever known a cluster, even if it can't tell which.
    pub(super) fn is_founded(&self) -> bool {
        self.directory.config().is_some() || self.former.is_some() || self.given.is_some()
    }

    /// Whether it belongs to a cluster of which it knows nothing else.
    pub(super) fn has_lost_log(&self) -> bool {
        self.directory.config().is_none() && self.is_founded()
    }

    pub(super) fn has_passed_schema_check(&self) -> bool {
        let own = self.directory.node(self.id);
        own.is_some_and(|own| own.generation == self.own.generation && own.schema == Some(self.schema))
    }

    pub(super) fn send(&mut self, to: NodeId, lane: LaneKey, body: Body) {
        let may_send = to == self.id || self.lane == LaneKey::FIRST || matches!(body, Body::Dial(..));
        assert!(may_send, "only the first lane speaks for the node");
        let message = Message { cluster: self.cluster(), generation: self.own.generation, lane: self.lane, body };
        self.actions.push_back(Action::Send { to, lane, message });
    }

    /// Whether the first node of each pair has lately dialled the second. Those that have not said so are asked to.
    pub(super) fn vet(
        &mut self,
        now: Moment,
        links: impl IntoIterator<Item = (NodeId, NodeId)>,
        urgency: Urgency,
    ) -> bool {
        let mut are_all_proven = true;
        for link @ (dialler, target) in links {
            if !self.vetting.is_proven(now, link, self.directory.node(target).map(|node| node.generation)) {
                are_all_proven = false;
                if self.vetting.ask(now, link) {
                    self.send(dialler, LaneKey::FIRST, Body::Dial(target, urgency));
                }
            }
        }
        are_all_proven
    }

    /// Publishes a new version of our own record.
    pub(super) fn publish_own(&mut self, now: Moment) {
        assert_eq!(self.lane, LaneKey::FIRST, "only the first lane speaks for the node");
        self.own.version = self.own.version.saturating_add(1);
        self.directory.merge(now, Record::Node(self.own.clone()));
    }

    /// Worsens the health of another node's present record.
    pub(super) fn accuse(&mut self, now: Moment, node: NodeId, health: Health) {
        if let Some(record) = self.directory.node(node).filter(|record| record.health < health) {
            tracing::info!(node = record.name, ?health, "a node is missed");
            self.learn(now, Record::Node(NodeRecord { health, ..record.clone() }));
        }
    }

    /// Merges a record from anywhere, unless it is about ourselves: then it is refuted. A malformed one is dropped.
    pub(super) fn learn(&mut self, now: Moment, record: Record) {
        if !record.is_well_formed() {
            return;
        }
        if let Some(topic) = self.directory.topic_if_outdated(&record) {
            self.restated += 1;
            return self.directory.restate(&topic);
        }
        if let Record::Ban(ban) = &record
            && self.lane == LaneKey::FIRST
            && self.directory.ban(&ban.subject).is_none_or(|known| known.rank() < ban.rank())
        {
            self.actions.push_back(Action::Ban(ban.subject.clone(), ban.until_ms));
        }
        if let Record::Node(node) = &record
            && self.lane == LaneKey::FIRST
        {
            let id = node.id();
            if id == self.id {
                return self.refute(now, node);
            }
            let known = self.directory.node_or_forgotten(id);
            // A forgotten node may return at its last address, which would then be no news.
            let is_new = known.map_or(node.health != Health::Forgotten, |known| {
                known.rank() < node.rank() && known.peer_address != node.peer_address
            });
            if is_new && !node.peer_address.is_empty() {
                self.actions.push_back(Action::LearnAddress(id, node.peer_address.clone()));
            }
        }
        self.directory.merge(now, record);
    }

    fn refute(&mut self, now: Moment, heard: &NodeRecord) {
        let is_of_another_run = heard.generation != self.own.generation;
        let version = if is_of_another_run { heard.version | (VERSIONS_PER_RUN - 1) } else { heard.version };
        if (version, heard.generation, heard.health) <= self.own.rank() {
            return;
        }
        if self.own.schema != Some(self.schema) {
            self.own.schema = heard.schema.or(self.own.schema);
        }
        self.own.version = version;
        self.publish_own(now);
    }
}
