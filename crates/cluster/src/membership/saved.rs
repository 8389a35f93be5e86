//! Saves the directory as node metadata, so that a node finds every other, and every shard, after all were stopped.

use std::collections::BTreeSet;
use std::time::Duration;

use loom_protocol::schema::SchemaId;
use loom_units::{GenerationId, Moment, NodeId, ShardId, Term};
use serde::{Deserialize, Serialize};

use super::Action;
use super::state::State;
use crate::{ClusterConfig, GateRecord, Health, Load, NodeRecord, Record, ShardFlags, ShardRecord};

/// The name of the node metadata in which the directory is saved.
pub const DIRECTORY_METADATA: &str = "cluster";
const FORMAT: u8 = 3;
/// The same bytes, but its config does not say whether the cluster is a closed fork.
const FORMAT_WITHOUT_PROOF: u8 = 2;
const SAVE_INTERVAL: Duration = Duration::from_millis(250);
/// The directory grows with the cluster, so it is saved less often in a large one.
const SAVE_INTERVAL_PER_NODE: Duration = Duration::from_millis(20);

/// The bytes that `postcard` begins a [`Record::Node`] and a [`Record::Shard`] with.
const NODE_TAG: u8 = 1;
const SHARD_TAG: u8 = 2;

/// On disk: the format, the name, the number of records, and each record as it is gossiped, but a node's as a [`SavedNode`], and a
/// shard's as a [`SavedShard`].
struct SavedDirectory {
    name: String,
    records: Vec<Record>,
}

/// A node's record on disk, without what holds only while the node runs.
#[derive(Serialize, Deserialize)]
struct SavedNode {
    name: String,
    version: u64,
    generation: GenerationId,
    health: Health,
    client_address: String,
    peer_address: String,
    machine: String,
    zone: Option<String>,
    lanes: usize,
    draining: bool,
    adopting: Vec<ShardId>,
    schema: Option<SchemaId>,
}

impl From<NodeRecord> for SavedNode {
    fn from(node: NodeRecord) -> Self {
        Self {
            name: node.name,
            version: node.version,
            generation: node.generation,
            health: if node.was_lost { node.health.max(Health::Lost) } else { node.health },
            client_address: node.client_address,
            peer_address: node.peer_address,
            machine: node.machine,
            zone: node.zone,
            lanes: node.lanes,
            draining: node.draining,
            adopting: node.adopting,
            schema: node.schema,
        }
    }
}

impl From<SavedNode> for NodeRecord {
    fn from(node: SavedNode) -> Self {
        Self {
            name: node.name,
            version: node.version,
            generation: node.generation,
            health: node.health,
            client_address: node.client_address,
            peer_address: node.peer_address,
            machine: node.machine,
            zone: node.zone,
            lanes: node.lanes,
            draining: node.draining,
            adopting: node.adopting,
            schema: node.schema,
            ..Self::default()
        }
    }
}

/// A shard's record on disk. It stays the same when the figures of load that are gossiped change.
#[derive(Serialize, Deserialize)]
struct SavedShard {
    id: ShardId,
    term: Term,
    counter: u64,
    members: Vec<NodeId>,
    learner: Option<NodeId>,
    leader: NodeId,
    preferred_leader: NodeId,
    flags: ShardFlags,
    strikes: u8,
    healthy: Vec<(NodeId, GenerationId)>,
    load: SavedLoad,
}

/// Only the number of contexts is worth remembering. The format has room for figures before and after that.
#[derive(Default, Serialize, Deserialize)]
struct SavedLoad {
    unused_before: (f32, f32),
    contexts: u64,
    unused_after: (u32, u64, f32, u64, u64),
}

impl From<ShardRecord> for SavedShard {
    fn from(shard: ShardRecord) -> Self {
        let ShardRecord {
            id,
            term,
            counter,
            members,
            learner,
            leader,
            preferred_leader,
            flags,
            strikes,
            healthy,
            load,
        } = shard;
        let load = SavedLoad { contexts: load.contexts, ..SavedLoad::default() };
        Self { id, term, counter, members, learner, leader, preferred_leader, flags, strikes, healthy, load }
    }
}

impl From<SavedShard> for ShardRecord {
    fn from(shard: SavedShard) -> Self {
        let SavedShard { id, term, counter, members, learner, leader, preferred_leader, flags, strikes, healthy, load } =
            shard;
        let load = Load { contexts: load.contexts, ..Load::default() };
        Self { id, term, counter, members, learner, leader, preferred_leader, flags, strikes, healthy, load }
    }
}

impl SavedDirectory {
    fn encode(self) -> postcard::Result<Vec<u8>> {
        let head = postcard::to_stdvec(&(FORMAT, &self.name, self.records.len()))?;
        self.records.into_iter().try_fold(head, |bytes, record| match record {
            Record::Node(node) => postcard::to_extend(&(NODE_TAG, SavedNode::from(node)), bytes),
            Record::Shard(shard) => postcard::to_extend(&(SHARD_TAG, SavedShard::from(shard)), bytes),
            other => postcard::to_extend(&other, bytes),
        })
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (&format, bytes) =
            bytes.split_first().filter(|(format, _)| [FORMAT, FORMAT_WITHOUT_PROOF].contains(format))?;
        let ((name, count), mut rest) = postcard::take_from_bytes::<(String, usize)>(bytes).ok()?;
        let mut records = Vec::new();
        for _ in 0..count {
            let taken = match rest {
                [NODE_TAG, rest @ ..] => {
                    postcard::take_from_bytes::<SavedNode>(rest).map(|(it, rest)| (Record::Node(it.into()), rest))
                }
                [SHARD_TAG, rest @ ..] => {
                    postcard::take_from_bytes::<SavedShard>(rest).map(|(it, rest)| (Record::Shard(it.into()), rest))
                }
                _ => postcard::take_from_bytes(rest),
            };
            let (record, after) = taken.ok()?;
            records.push(record);
            rest = after;
        }
        let saved = Self { name, records };
        Some(if format == FORMAT { saved } else { saved.closed_unless_whole() })
    }

    /// A node that has joined a fork knew only its shards' records. Unless those prove the world whole, it may be a torn fork.
    fn closed_unless_whole(mut self) -> Self {
        if !self.seems_complete() || !ShardRecord::are_found_whole(self.shards()) {
            for record in &mut self.records {
                if let Record::Config(config) = *record {
                    *record = Record::UnprovenFork(config);
                }
            }
        }
        self
    }

    fn shards(&self) -> impl Iterator<Item = &ShardRecord> {
        self.records.iter().filter_map(|it| if let Record::Shard(shard) = it { Some(shard) } else { None })
    }

    /// A node that was killed as it joined has saved only the first message of gossip, which need not have the torn shard.
    fn seems_complete(&self) -> bool {
        let nodes = self.records.iter().filter_map(|it| if let Record::Node(node) = it { Some(node) } else { None });
        let known = BTreeSet::from_iter(nodes.clone().map(NodeRecord::id));
        let holders = BTreeSet::from_iter(self.shards().flat_map(ShardRecord::holders));
        let has_root = |record: &Record| matches!(record, Record::Config(config) if self.shards().any(|it| it.id == config.root_shard));
        let has_its_shards =
            |node: &NodeRecord| self.shards().filter(|it| it.preferred_leader == node.id()).count() >= node.lanes;
        holders.contains(&NodeId::of(&self.name))
            && holders.is_subset(&known)
            && self.records.iter().any(has_root)
            && nodes.filter(|node| node.health == Health::Up && !node.draining).all(has_its_shards)
    }
}

/// The records of a saved directory, unless this release can't read it.
pub fn saved_records(bytes: &[u8]) -> Option<Vec<Record>> {
    SavedDirectory::decode(bytes).map(|saved| saved.records)
}

/// Reads what was saved into the directory. An error is advice for the operator.
pub(super) fn restore(now: Moment, bytes: &[u8], state: &mut State) -> Result<(), String> {
    let saved = SavedDirectory::decode(bytes)
        .ok_or("this data directory was written by another version of Loom. Run that one, or empty it")?;
    if saved.name != state.own.name {
        return Err(format!(
            "this data directory belongs to the node `{}`. Start it with that --name, or give `{}` another --data",
            saved.name, state.own.name
        ));
    }
    let is_of_original = |record: &Record| match record {
        Record::Config(config) | Record::UnprovenFork(config) => Some(config.cluster) != state.fork,
        _ => false,
    };
    let fork = state.fork.filter(|_| saved.records.iter().any(is_of_original));
    for record in saved.records {
        let record = match (record, fork) {
            // Where a directory has been forked, its own mark counts, since an operator may remove that.
            (Record::Config(config) | Record::UnprovenFork(config), _) if let Some(cluster) = state.fork => {
                let config = ClusterConfig { cluster, ..config };
                if state.is_marked_unproven { Record::UnprovenFork(config) } else { Record::Config(config) }
            }
            // The original's nodes are there.
            (Record::Node(node), Some(_)) => {
                Record::Node(NodeRecord { peer_address: String::new(), client_address: String::new(), ..node })
            }
            // They may be later than the snapshots of the shard's own disks, and must not outrank what the fork makes of those.
            (Record::History(_) | Record::Issuers(_) | Record::Retired(_), Some(_)) => continue,
            (Record::Shard(shard), Some(_)) => Record::Shard(ShardRecord { term: shard.term.min(Term(1)), ..shard }),
            (record, _) => record,
        };
        // Addresses and members are worth remembering. Who was well is not, so all of it ranks below any live record.
        let record = match record {
            Record::UnprovenFork(config) if state.even_if_torn == Some(config.cluster) => Record::Config(config),
            Record::Node(node) if node.health == Health::Forgotten => continue,
            Record::Node(node) if node.name != saved.name => Record::Node(NodeRecord {
                version: 0,
                health: Health::Down,
                was_lost: node.health == Health::Lost,
                ..node
            }),
            Record::Shard(shard) => Record::Shard(ShardRecord { counter: 0, healthy: Vec::new(), ..shard }),
            other => other,
        };
        state.learn(now, record);
    }
    Ok(())
}

/// Saves the directory whenever the cluster has changed shape. Its bans and rules are [saved apart](crate::SavedDirectives).
#[derive(Debug, Default)]
pub(super) struct Saver {
    saved_shape: u64,
    saved_nodes: BTreeSet<NodeId>,
    /// How many kinds were saved, and with which schema of this node's own.
    saved_schemas: (usize, Option<SchemaId>),
    saved_gate: GateRecord,
    /// A restart goes by whatever was saved. So what a new or wiped node has learnt is saved as soon as it is complete.
    was_settled: bool,
    /// The last shape that was found able to wait for the next save.
    deferred_shape: u64,
    next_save: Moment,
}

impl Saver {
    pub(super) fn turn(&mut self, now: Moment, state: &mut State) -> Moment {
        let directory = &state.directory;
        // These can't wait, since state is about to be stored that only they describe.
        let schemas = (directory.kind_count(), state.own.schema);
        if directory.config().is_none() || self.saved_shape == directory.shape() {
            return Moment::NEVER;
        } else if now < self.next_save
            && schemas == self.saved_schemas
            && state.settled == self.was_settled
            && !self.has_unsaved_gate_or_kind(state)
            && (self.deferred_shape == directory.shape() || !self.has_unsaved_fellow(state))
        {
            self.deferred_shape = directory.shape();
            return self.next_save;
        }
        self.saved_nodes = directory.nodes().map(|(id, _)| id).collect();
        self.saved_shape = directory.shape();
        (self.saved_schemas, self.was_settled) = (schemas, state.settled);
        self.saved_gate = directory.gate();
        self.next_save = now + SAVE_INTERVAL.max(SAVE_INTERVAL_PER_NODE * directory.nodes().len() as u32);
        let records = directory.all_but_bans_and_rules().collect();
        let saved = SavedDirectory { name: state.own.name.clone(), records };
        let bytes = saved.encode().expect("a directory has nothing that postcard can't write");
        state.actions.push_back(Action::Save(bytes));
        Moment::NEVER
    }

    /// The gate or a kind can't wait, since an operator may be waiting for it to be saved.
    pub(super) fn has_unsaved_gate_or_kind(&self, state: &State) -> bool {
        self.saved_gate != state.directory.gate() || self.saved_schemas.0 != state.directory.kind_count()
    }

    /// Whether this node shares a shard with one that has appeared since the last save. That can't wait: after a
    /// blackout the shard may await that node, and an operator can declare lost only a name that is known.
    fn has_unsaved_fellow(&self, state: &State) -> bool {
        let directory = &state.directory;
        let is_unsaved = |id| directory.node(id).is_some() && !self.saved_nodes.contains(&id);
        let is_shared =
            |shard: &ShardRecord| shard.holders().any(|node| node == state.id) && shard.holders().any(is_unsaved);
        directory.nodes().any(|(node, _)| is_unsaved(node)) && directory.shards().any(is_shared)
    }
}

#[test]
fn a_directory_that_was_saved_with_the_loads_of_its_shards_is_read() {
    let head = [FORMAT, 1, b'n', 2];
    let shard = [2, 2, 0, 1, 1, 4, 0, 5, 3, 0, 6, 1, 7, 8, 0, 0, 0, 63, 0, 0, 0, 64, 9, 10, 11, 0, 0, 0, 0, 12, 13];
    let saved = SavedDirectory::decode(&[&head[..], &shard, &[0, 4, 3, 2]].concat()).unwrap();
    let records = saved.records.clone();
    let [Record::Shard(shard), Record::Config(config)] = &records[..] else { panic!("{records:?}") };
    assert_eq!((shard.id, shard.leader, shard.strikes, shard.load.contexts), (ShardId(2), NodeId(5), 6, 9));
    assert_eq!(config.root_shard, ShardId(3));
    assert_eq!(SavedDirectory::decode(&saved.encode().unwrap()).unwrap().records, records);
}

#[cfg(test)]
mod tests {
    use super::*;

    const CONFIG: ClusterConfig = ClusterConfig { cluster: crate::ClusterId(4), root_shard: ShardId(0), tolerate: 1 };

    /// Three nodes, each with a shard that the next has too.
    fn world() -> Vec<Record> {
        let names = ["a", "b", "c"];
        let shards = (0..3).map(|place| {
            let members = Vec::from([place, (place + 1) % 3].map(|it| NodeId::of(names[it])));
            let founding = ShardRecord::founding(ShardId(place as u64), members[0], members);
            Record::Shard(ShardRecord { term: Term(1), counter: 1, ..founding })
        });
        let nodes = names.map(|name| Record::Node(NodeRecord { name: name.into(), lanes: 1, ..NodeRecord::default() }));
        shards.chain(nodes).collect()
    }

    fn is_open(format: u8, name: &str, records: Vec<Record>) -> bool {
        let records = [Record::Config(CONFIG)].into_iter().chain(records).collect();
        let mut bytes = SavedDirectory { name: name.into(), records }.encode().unwrap();
        bytes[0] = format;
        saved_records(&bytes).unwrap()[0] == Record::Config(CONFIG)
    }

    #[test]
    fn a_config_without_proof_is_open_only_if_its_shards_were_found_whole() {
        let changes: [fn(&mut ShardRecord); 4] =
            [|_| {}, |it| it.counter = 0, |it| it.flags.torn = true, |it| it.flags.maybe_torn = true];
        let worlds = changes.map(|change| {
            let mut records = world();
            let Record::Shard(shard) = &mut records[0] else { unreachable!() };
            change(shard);
            records
        });
        assert_eq!(worlds.clone().map(|it| is_open(FORMAT_WITHOUT_PROOF, "a", it)), [true, false, false, false]);
        assert_eq!(worlds.map(|it| is_open(FORMAT, "a", it)), [true; 4]);
    }

    #[test]
    fn no_part_of_a_directory_is_proof_and_neither_is_a_newcomers() {
        assert!(!is_open(FORMAT_WITHOUT_PROOF, "d", world()));
        for missing in 1..1 << 6 {
            let part = world().into_iter().enumerate().filter(|(place, _)| missing & 1 << place == 0);
            let part = Vec::from_iter(part.map(|(_, record)| record));
            assert!(!is_open(FORMAT_WITHOUT_PROOF, "a", part.clone()), "{part:?}");
        }
    }
}
