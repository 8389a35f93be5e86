//! Saves the directory as node metadata, so that a node finds every other, and every shard, after all were stopped.

use std::collections::BTreeSet;
use std::time::Duration;

use loom_protocol::schema::SchemaId;
use loom_units::{Moment, NodeId};
use serde::{Deserialize, Serialize};

use super::Action;
use super::state::State;
use crate::{ClusterConfig, Cursor, Health, Load, NodeRecord, Record, ShardRecord};

const FORMAT: u8 = 2;
const SAVE_INTERVAL: Duration = Duration::from_millis(250);
/// The directory grows with the cluster, so it is saved less often in a large one.
const SAVE_INTERVAL_PER_NODE: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
struct SavedDirectory {
    name: String,
    records: Vec<Record>,
}

/// Reads what was saved into the directory. An error is advice for the operator.
pub(super) fn restore(now: Moment, bytes: &[u8], state: &mut State) -> Result<(), String> {
    let saved = match bytes.split_first() {
        Some((&FORMAT, rest)) => postcard::from_bytes::<SavedDirectory>(rest).ok(),
        _ => None,
    };
    let saved = saved.ok_or("this data directory was written by another version of Loom. Run that one, or empty it")?;
    if saved.name != state.own.name {
        return Err(format!(
            "this data directory belongs to the node `{}`. Start it with that --name, or give `{}` another --data",
            saved.name, state.own.name
        ));
    }
    let is_of_original =
        |record: &Record| matches!(record, Record::Config(config) if Some(config.cluster) != state.fork);
    let fork = state.fork.filter(|_| saved.records.iter().any(is_of_original));
    for record in saved.records {
        let record = match (record, fork) {
            (Record::Config(config), Some(cluster)) => Record::Config(ClusterConfig { cluster, ..config }),
            // The original's nodes are there.
            (Record::Node(node), Some(_)) => {
                Record::Node(NodeRecord { peer_address: String::new(), client_address: String::new(), ..node })
            }
            (record, _) => record,
        };
        // Addresses and members are worth remembering. Who was well is not, so all of it ranks below any live record.
        let record = match record {
            Record::Node(node) if node.name != saved.name => {
                Record::Node(NodeRecord { version: 0, health: Health::Down, ..node })
            }
            Record::Shard(shard) => {
                let load = Load { contexts: shard.load.contexts, ..Load::default() };
                Record::Shard(ShardRecord { counter: 0, healthy: Vec::new(), load, ..shard })
            }
            other => other,
        };
        state.learn(now, record);
    }
    Ok(())
}

/// Saves the directory whenever the cluster has changed shape.
#[derive(Debug, Default)]
pub(super) struct Saver {
    saved_shape: u64,
    saved_nodes: BTreeSet<NodeId>,
    /// How many kinds were saved, and with which schema of this node's own.
    saved_schemas: (usize, Option<SchemaId>),
    saved_rule_changes: u64,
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
            && !self.has_unsaved_rules(state)
            && (self.deferred_shape == directory.shape() || !self.has_unsaved_fellow(state))
        {
            self.deferred_shape = directory.shape();
            return self.next_save;
        }
        self.saved_nodes = directory.nodes().map(|(id, _)| id).collect();
        self.saved_shape = directory.shape();
        self.saved_schemas = schemas;
        self.saved_rule_changes = directory.rule_changes();
        self.next_save = now + SAVE_INTERVAL.max(SAVE_INTERVAL_PER_NODE * directory.nodes().len() as u32);
        let records = directory.changes_since(Cursor::default()).map(|(_, record)| record).collect();
        let saved = SavedDirectory { name: state.own.name.clone(), records };
        let bytes =
            postcard::to_extend(&saved, vec![FORMAT]).expect("a directory has nothing that postcard can't write");
        state.actions.push_back(Action::Save(bytes));
        Moment::NEVER
    }

    /// A rule can't wait, since an operator may be waiting for it to be saved.
    pub(super) fn has_unsaved_rules(&self, state: &State) -> bool {
        self.saved_rule_changes != state.directory.rule_changes()
    }

    /// Whether this node shares a shard with one that has appeared since the last save. That can't wait: after a
    /// blackout the shard may await that node, and an operator can declare lost only a name that is known.
    fn has_unsaved_fellow(&self, state: &State) -> bool {
        let directory = &state.directory;
        let is_unsaved = |id| directory.node(id).is_some() && !self.saved_nodes.contains(&id);
        let is_shared = |shard: &ShardRecord| {
            let mut nodes = shard.members.iter().copied().chain(shard.learner);
            nodes.clone().any(|node| node == state.id) && nodes.any(is_unsaved)
        };
        directory.nodes().any(|(node, _)| is_unsaved(node)) && directory.shards().any(is_shared)
    }
}
