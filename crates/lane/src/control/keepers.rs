//! Reads and writes records of the directory so that a change outlasts a failure, and is seen by all that begins after its answer.
//!
//! Gossip alone would do neither, since it takes time and starts from one node's memory. So the nodes of the root shard's
//! replicas are the *keepers*. A reader asks a majority of them what they have. A writer does that too, and then has a majority
//! save its records. Gossip tells all other nodes, and so those that get such a replica later.
//!
//! A directory may name former keepers, and a disk may have lost what it saved. So a node counts only while its replica is a trusted
//! voter, and the majority is one of the latest members that any such replica has applied.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use loom_cluster::{Directory, Record, ShardRecord, Topic};
use loom_replica::Members;
use loom_units::{LaneKey, Moment, NodeId, ShardId, stable_hash};

use super::Effect;
use crate::network::control_message::{Message, TaskId};

/// How long an answer is awaited before the question is repeated, if that has one record or may have megabytes.
const SHORT_PAUSE: Duration = Duration::from_millis(25);
const LONG_PAUSE: Duration = Duration::from_millis(500);

/// One question to the keepers.
#[derive(Debug)]
pub(super) struct Round {
    errand: Errand,
    answered: BTreeSet<NodeId>,
    /// Those of them that count as keepers.
    counted: BTreeSet<NodeId>,
    /// The latest members that any of those has told of.
    keepers: Members,
    ask_at: BTreeMap<NodeId, Moment>,
}

#[derive(Debug)]
pub(super) enum Errand {
    Read(Topic),
    /// Asks the nodes of these shards instead of the keepers. Their leaders know every build that has written to them.
    ReadAt(Topic, Vec<ShardId>),
    Write(Vec<Record>),
    /// The same, but every node that is up must save them too.
    WriteEverywhere(Vec<Record>),
}

/// A node has saved the records, or else the directory has taken in what it has told.
pub(super) struct Answer {
    pub(super) node: NodeId,
    pub(super) has_saved: bool,
    /// The root shard's members, if the node is a trusted voter among them.
    pub(super) keepers: Option<Members>,
}

impl Round {
    pub(super) fn new(errand: Errand) -> Self {
        let (answered, counted, keepers, ask_at) = Default::default();
        Self { errand, answered, counted, keepers, ask_at }
    }

    pub(super) fn writes(&self) -> bool {
        !matches!(self.errand, Errand::Read(_) | Errand::ReadAt(..))
    }

    pub(super) fn handle_answer(&mut self, Answer { node, has_saved, keepers }: Answer) {
        if has_saved != self.writes() {
            return;
        }
        self.answered.insert(node);
        if let Some(keepers) = keepers {
            self.counted.insert(node);
            if keepers.version > self.keepers.version {
                self.keepers = keepers;
            }
        }
    }

    /// Returns whether enough nodes have answered.
    pub(super) fn advance(
        &mut self,
        now: Moment,
        task_id: TaskId,
        directory: &Directory,
        effects: &mut Vec<Effect>,
    ) -> bool {
        let groups = match &self.errand {
            Errand::ReadAt(_, shards) => shards.iter().map(|&shard| directory.shard(shard)).collect(),
            _ => root_of(directory).map(|root| vec![root]),
        };
        let Some(groups) = groups else { return false };
        let needed = match &self.errand {
            // It is the first to know of a build that has been let in.
            Errand::Read(Topic::Schemas) | Errand::ReadAt(..) => groups.iter().map(|group| group.leader).collect(),
            Errand::WriteEverywhere(_) => directory.nodes().filter(|(_, it)| it.is_up()).map(|(id, _)| id).collect(),
            _ => Vec::new(),
        };
        let is_silent = |node: &&NodeId| !self.answered.contains(node);
        let has_answered =
            |group: &&ShardRecord| group.members.iter().filter(is_silent).count() * 2 < group.members.len();
        let (has_majority, done, keepers) = match self.errand {
            Errand::ReadAt(..) => (groups.iter().all(has_answered), &self.answered, &[][..]),
            _ => (self.keepers.is_quorum(|node| self.counted.contains(&node)), &self.counted, &self.keepers.voters[..]),
        };
        if has_majority && !needed.iter().any(|it| is_silent(&it)) {
            return true;
        }
        let mut own_digest = None;
        let members = groups.iter().flat_map(|group| &group.members).chain(keepers);
        for &node in members.filter(|node| !done.contains(node)).chain(needed.iter().filter(is_silent)) {
            if self.ask_at.get(&node).is_some_and(|&at| now < at) {
                continue;
            }
            let (message, is_short) = match &self.errand {
                Errand::Read(topic) | Errand::ReadAt(topic, _) => {
                    let digest = *own_digest.get_or_insert_with(|| digest_of(&topic.records(directory)));
                    (
                        Message::Consult { task_id, topic: topic.clone(), digest },
                        !matches!(topic, Topic::Bans | Topic::Schemas),
                    )
                }
                Errand::Write(records) | Errand::WriteEverywhere(records) => {
                    (Message::Save { task_id, records: records.clone() }, records.len() == 1)
                }
            };
            self.ask_at.insert(node, now + if is_short { SHORT_PAUSE } else { LONG_PAUSE });
            effects.push(Effect::Send(node, LaneKey::FIRST, message));
        }
        false
    }
}

/// A keeper's answer to a reader whose own records have this digest.
pub(super) fn tell(topic: &Topic, digest: u64, directory: &Directory) -> Vec<Record> {
    let mut records = Some(topic.records(directory)).filter(|own| digest_of(own) != digest).unwrap_or_default();
    // The reader may have asked the keepers of an earlier time.
    records.extend(root_of(directory).cloned().map(Record::Shard));
    records
}

/// Whether most keepers are thought to be up.
pub(super) fn are_in_reach(directory: &Directory) -> bool {
    root_of(directory)
        .is_some_and(|root| root.members.iter().filter(|&&it| directory.is_up(it)).count() * 2 > root.members.len())
}

fn root_of(directory: &Directory) -> Option<&ShardRecord> {
    directory.shard(directory.root_shard()?)
}

/// The same in any order.
fn digest_of(records: &[Record]) -> u64 {
    let hashes = records.iter().map(|it| stable_hash(&postcard::to_stdvec(it).expect("a record always encodes")));
    hashes.fold(0, u64::wrapping_add)
}
