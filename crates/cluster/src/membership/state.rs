//! What all parts of a membership share: the directory, the node's own record, and the actions for the driver.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use loom_protocol::schema::{Build, SchemaId};
use loom_units::{GenerationId, LaneKey, Moment, NodeId, Now, Random};

use super::message::{Body, Message};
use super::{Action, FormerCluster, Identity, InitError};
use crate::{ClusterId, Date, Directory, Health, NodeRecord, Record};

#[derive(Debug)]
pub(super) struct State {
    pub(super) id: NodeId,
    pub(super) lane: LaneKey,
    pub(super) started: Moment,
    /// The wall clock at that time.
    pub(super) started_unix_ms: u64,
    /// The first lane publishes this. On other lanes it has only what never changes.
    pub(super) own: NodeRecord,
    pub(super) directory: Directory,
    /// The version that each other node's record had in the saved directory.
    pub(super) saved_versions: BTreeMap<NodeId, u64>,
    /// For other nodes, a generation of which the directory may tell no more, and when that was last thought to be running. A date from
    /// the disk is right only if the wall clock has not jumped since the last start.
    pub(super) saved_lives: BTreeMap<NodeId, (GenerationId, Date)>,
    /// When gossip last came from another node. One that hears nobody accuses nobody, so that it thinks a node is up shows nothing.
    pub(super) last_heard: Moment,
    /// What the disk said at the start, apart from the saved directory.
    pub(super) former: Option<FormerCluster>,
    /// See [`Identity::cluster`] and [`Identity::fork`].
    pub(super) given: Option<ClusterId>,
    pub(super) fork: Option<ClusterId>,
    /// Whether the directory has the cluster config, and all that the cluster knew when we joined.
    pub(super) settled: bool,
    /// What this node's build stores, and the id of that.
    pub(super) build: Arc<Build>,
    pub(super) schema: SchemaId,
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
            ..NodeRecord::default()
        };
        Self {
            id: own.id(),
            lane,
            started: now.moment,
            started_unix_ms: now.unix_ms,
            random: Random(identity.generation.0 ^ own.id().0),
            own,
            directory: Directory::default(),
            saved_versions: BTreeMap::new(),
            saved_lives: BTreeMap::new(),
            last_heard: now.moment,
            former: None,
            given: identity.cluster,
            fork: identity.fork,
            settled: false,
            build: identity.build.clone(),
            schema: identity.build.id(),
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

    /// Why such a node founds nothing.
    pub(super) fn awaited_cluster(&self) -> Option<InitError> {
        let given = self.given.filter(|_| self.former.is_none());
        self.has_lost_log().then(|| given.map_or(InitError::LogLost, InitError::HasId))
    }

    pub(super) fn has_passed_schema_check(&self) -> bool {
        let own = self.directory.node(self.id);
        own.is_some_and(|own| own.generation == self.own.generation && own.schema == Some(self.schema))
    }

    pub(super) fn send(&mut self, to: NodeId, lane: LaneKey, body: Body) {
        assert!(to == self.id || self.lane == LaneKey::FIRST, "only the first lane talks to other nodes");
        let message = Message { cluster: self.cluster(), generation: self.own.generation, lane: self.lane, body };
        self.actions.push_back(Action::Send { to, lane, message });
    }

    /// Publishes a new version of our own record.
    pub(super) fn publish_own(&mut self, now: Moment) {
        assert_eq!(self.lane, LaneKey::FIRST, "only the first lane speaks for the node");
        self.own.version = self.own.version.saturating_add(1);
        self.own.published = Some(Date::of(now));
        self.directory.merge(now, Record::Node(self.own.clone()));
    }

    /// Worsens the health of another node's present record.
    pub(super) fn accuse(&mut self, now: Moment, node: NodeId, health: Health) {
        if let Some(record) = self.directory.node(node).filter(|record| record.health < health) {
            tracing::info!(node = record.name, ?health, "a node is missed");
            let published = if record.version == 0 { Some(Date::of(now)) } else { record.published };
            self.learn(now, Record::Node(NodeRecord { health, published, ..record.clone() }));
        }
    }

    pub(super) fn saved_version(&self, node: NodeId) -> u64 {
        self.saved_versions.get(&node).copied().unwrap_or(0)
    }

    /// The node's latest known generation, and when that was last thought to be running.
    pub(super) fn latest_life(&self, node: NodeId) -> Option<(GenerationId, Date)> {
        let last_up = self.directory.last_up(self.last_heard, node).map(Date::of);
        let life = self.directory.node(node).and_then(NodeRecord::life);
        let life = life.map(|(generation, date)| (generation, last_up.map_or(date, |up| date.max(up))));
        self.saved_lives.get(&node).copied().into_iter().chain(life).max_by_key(|&(_, date)| date)
    }

    /// What to believe instead, if we would come to believe that a node is lost though we know of a later life of it. That
    /// says that it is down, and has an age by which a declarer can tell whether the life may have followed its declaration.
    ///
    /// A record of version 0 was itself read from a disk, so only its date tells when the node was declared lost.
    pub(super) fn correct_loss(&self, heard: &NodeRecord) -> Option<NodeRecord> {
        if heard.health != Health::Lost || self.lane != LaneKey::FIRST {
            return None;
        }
        let id = heard.id();
        let known = self.directory.node(id).filter(|known| id != self.id && known.rank() < heard.rank())?;
        let saved = self.saved_version(id);
        // A node that returns without hearing of its last version goes on from a lower one.
        let if_later = |(generation, date): (GenerationId, Date)| {
            let is_later = (heard.version == 0 || generation != heard.generation) && Some(date) > heard.published;
            let version = saved.max(heard.version.saturating_add(1));
            is_later.then(|| NodeRecord { version, generation, published: Some(date), ..known.clone() })
        };
        let later = if let Some(later) = known.life().and_then(if_later) {
            later
        } else if (1..saved).contains(&heard.version) {
            // All that is certain of a saved record's age is that it was published before this node started.
            NodeRecord { version: saved, published: heard.published.max(Some(Date::of(self.started))), ..heard.clone() }
        } else {
            // Where versions tell nothing, the wall clock may.
            if_later(*self.saved_lives.get(&id)?)?
        };
        Some(NodeRecord { health: Health::Down, ..later })
    }

    /// Merges a record from anywhere, unless it is about ourselves: then it is refuted. A malformed one is dropped.
    pub(super) fn learn(&mut self, now: Moment, record: Record) {
        if !record.is_well_formed() {
            return;
        }
        if let Record::Node(node) = &record
            && self.lane == LaneKey::FIRST
        {
            let id = node.id();
            if id == self.id {
                return self.refute(now, node);
            }
            let known = self.directory.node(id);
            let is_new =
                known.is_none_or(|known| known.rank() < node.rank() && known.peer_address != node.peer_address);
            if is_new && !node.peer_address.is_empty() {
                self.actions.push_back(Action::LearnAddress(id, node.peer_address.clone()));
            }
            // A node that returns below its last version is outranked by the record of its earlier life.
            let is_displaced = |known: &NodeRecord| {
                known.rank() < node.rank() && known.generation != node.generation && known.published > node.published
            };
            if known.is_some_and(is_displaced) {
                self.saved_lives.extend(self.latest_life(id).map(|life| (id, life)));
            }
        }
        self.directory.merge(now, record);
    }

    fn refute(&mut self, now: Moment, heard: &NodeRecord) {
        if heard.rank() <= self.own.rank() {
            return;
        }
        if self.own.schema != Some(self.schema) {
            self.own.schema = heard.schema.or(self.own.schema);
        }
        self.own.version = heard.version;
        self.publish_own(now);
    }
}
