//! What a node keeps on disk about its cluster, so that it finds every node and shard again after all were stopped.

use std::collections::BTreeSet;
use std::time::Duration;

use loom_units::{Moment, NodeId};
use serde::{Deserialize, Serialize};

use super::Action;
use super::state::State;
use crate::{Cursor, Health, Load, NodeRecord, Record, ShardRecord};

const FORMAT: u8 = 1;
const SAVE_INTERVAL: Duration = Duration::from_millis(250);
/// The note grows with the cluster, so it is written less often in a large one.
const SAVE_INTERVAL_PER_NODE: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
struct Note {
    name: String,
    records: Vec<Record>,
}

/// Reads a note into the directory. An error is advice for the operator.
pub(super) fn restore(now: Moment, bytes: &[u8], state: &mut State) -> Result<(), String> {
    let note = match bytes.split_first() {
        Some((&FORMAT, rest)) => postcard::from_bytes::<Note>(rest).ok(),
        _ => None,
    };
    let note = note.ok_or("this data folder was written by another version of Loom. Run that one, or empty it")?;
    if note.name != state.own.name {
        return Err(format!(
            "this data folder belongs to the node `{}`. Start it with that --name, or give `{}` another --data",
            note.name, state.own.name
        ));
    }
    for record in note.records {
        // Addresses and members are worth remembering. Who was well is not, so all of it ranks below any live word.
        // Nor is who was lost: the node may have come back since, and then hold writes that only it can vouch for.
        let record = match record {
            Record::Node(node) if node.name != note.name => {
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

/// Writes the note whenever the cluster has changed shape.
#[derive(Debug, Default)]
pub(super) struct Scribe {
    saved_shape: u64,
    saved_nodes: BTreeSet<NodeId>,
    /// The last shape that was found able to wait for the next save.
    deferred_shape: u64,
    next_save: Moment,
}

impl Scribe {
    pub(super) fn turn(&mut self, now: Moment, state: &mut State) -> Moment {
        let directory = &state.directory;
        if directory.charter().is_none() || self.saved_shape == directory.shape() {
            return Moment::NEVER;
        } else if now < self.next_save && (self.deferred_shape == directory.shape() || !self.has_unsaved_fellow(state))
        {
            self.deferred_shape = directory.shape();
            return self.next_save;
        }
        self.saved_nodes = directory.nodes().map(|(id, _)| id).collect();
        self.saved_shape = directory.shape();
        self.next_save = now + SAVE_INTERVAL.max(SAVE_INTERVAL_PER_NODE * directory.nodes().len() as u32);
        let records = directory.changes_since(Cursor::default()).map(|(_, record)| record).collect();
        let note = Note { name: state.own.name.clone(), records };
        let bytes = postcard::to_extend(&note, vec![FORMAT]).expect("a note has nothing that postcard can't write");
        state.actions.push_back(Action::Save(bytes));
        Moment::NEVER
    }

    /// Whether this node shares a shard with one that its note lacks. That can't wait: after a blackout the shard
    /// may await that node, and an operator can declare lost only a name that is known.
    fn has_unsaved_fellow(&self, state: &State) -> bool {
        let directory = &state.directory;
        let is_unsaved = |node| !self.saved_nodes.contains(&node) && directory.node(node).is_some();
        let is_shared = |shard: &ShardRecord| {
            let mut holders = shard.members.iter().copied().chain(shard.learner);
            holders.clone().any(|node| node == state.id) && holders.any(is_unsaved)
        };
        self.saved_nodes.len() < directory.nodes().len() && directory.shards().any(is_shared)
    }
}
