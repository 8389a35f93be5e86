//! What a group remembers of its members' disks: the lineage under which each last rejoined.

use loom_units::{LogIndex, NodeId};
use serde::{Deserialize, Serialize};

use crate::Members;
use crate::history::Branch;
use crate::log::Position;

/// No node has this id. An entry that names a lineage for it is a [`Branch`], and that lineage is its id.
pub(crate) const BRANCH: NodeId = NodeId(0);

/// The entry that let a node rejoin, and the lineage that it names. No other of that node's lineages counts after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rejoined {
    pub(crate) at: Position,
    pub(crate) lineage: u64,
}

/// The latest of those for each node, and every branch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lineages(Vec<(NodeId, Rejoined)>);

impl Lineages {
    pub(crate) fn of(&self, node: NodeId) -> Option<Rejoined> {
        self.0.iter().find(|(known, _)| *known == node).map(|(_, rejoined)| *rejoined)
    }

    /// Takes in what the entry at this position says.
    pub(crate) fn add(&mut self, at: Position, lineages: &[(NodeId, u64)]) {
        for &(node, lineage) in lineages {
            self.0.retain(|(known, _)| *known != node || node == BRANCH);
            self.0.push((node, Rejoined { at, lineage }));
        }
    }

    pub(crate) fn keep_only(&mut self, members: &Members) {
        self.0.retain(|(node, _)| members.contains(*node) || *node == BRANCH);
    }

    pub(crate) fn branches(&self) -> impl Iterator<Item = Branch> {
        branches_among(&self.0)
    }
}

/// What some of a log's entries say of lineages, in their order.
#[derive(Default)]
pub(crate) struct LoggedLineages(Vec<(NodeId, Rejoined)>);

impl LoggedLineages {
    /// Takes in what the entry at this position says, which replaces any from that index on.
    pub(crate) fn push(&mut self, at: Position, lineages: &[(NodeId, u64)]) {
        while self.0.pop_if(|(_, rejoined)| rejoined.at.index >= at.index).is_some() {}
        self.0.extend(lineages.iter().map(|&(node, lineage)| (node, Rejoined { at, lineage })));
    }

    /// The last entry after `index` that names a lineage of this node.
    pub(crate) fn last_after(&self, index: LogIndex, node: NodeId) -> Option<Rejoined> {
        let mut later = self.0.iter().rev().take_while(|(_, rejoined)| rejoined.at.index > index);
        later.find(|(named, _)| *named == node).map(|(_, rejoined)| *rejoined)
    }

    /// The branches after the index `after`, up to `last`.
    pub(crate) fn branches_within(&self, after: LogIndex, last: LogIndex) -> impl Iterator<Item = Branch> {
        branches_among(&self.0).filter(move |branch| after < branch.at.index && branch.at.index <= last)
    }

    pub(crate) fn has_any_after(&self, index: LogIndex) -> bool {
        self.0.last().is_some_and(|(_, rejoined)| rejoined.at.index > index)
    }

    pub(crate) fn trim(&mut self, index: LogIndex) {
        self.0.retain(|(_, rejoined)| rejoined.at.index > index);
    }
}

fn branches_among(named: &[(NodeId, Rejoined)]) -> impl Iterator<Item = Branch> {
    let branches = named.iter().filter(|(node, _)| *node == BRANCH);
    branches.map(|&(_, Rejoined { at, lineage })| Branch { at, id: lineage })
}
