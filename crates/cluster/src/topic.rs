//! The parts of the directory that a node asks a leader for, when gossip is not sure enough.

use loom_units::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Cursor, Directory, Record};

/// Some of a directory's records.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Topic {
    /// The rules of placement that are in force.
    Rules,
    /// The rule of this target.
    Rule(String),
    /// All bans.
    Bans,
    /// The ban of this subject.
    Ban(String),
    /// What builds have stored, and which of them the nodes run.
    Schemas,
    /// Whom the cluster serves.
    Gate,
    /// This node.
    Node(NodeId),
}

impl Topic {
    /// What the directory has of it.
    pub fn records(&self, directory: &Directory) -> Vec<Record> {
        match self {
            Self::Rules => directory.rules().filter(|rule| rule.place.is_some()).cloned().map(Record::Rule).collect(),
            Self::Bans => directory.bans().cloned().map(Record::Ban).collect(),
            Self::Rule(_) | Self::Ban(_) | Self::Gate => Vec::from_iter(directory.directive(self).map(Record::from)),
            Self::Schemas => {
                let all = directory.changes_since(Cursor::default()).map(|(_, record)| record);
                all.filter(|record| matches!(record, Record::Kind(_) | Record::Build(_) | Record::Node(_))).collect()
            }
            &Self::Node(id) => Vec::from_iter(directory.node(id).cloned().map(Record::Node)),
        }
    }
}
