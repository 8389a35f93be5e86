//! What a replica hears of its shard from outside its group.
//!
//! A wiped disk has lost its [tombstones](super::Tombstone), and a group may have moved on so far that a left-over replica knows
//! none of it. Hearsay fills both gaps. It only ever withholds a vote, or adds somebody to ask.

use loom_units::NodeId;

use super::Replica;
use crate::log::Position;

/// It is kept in memory alone.
#[derive(Default)]
pub(super) struct Hearsay {
    /// The shard's voters by the node's directory. None until that has learnt what the cluster knows.
    voters: Option<Vec<NodeId>>,
    committed: Position,
}

impl Replica {
    /// The shard's voters, by a directory that has learnt what the cluster knows. Until this is called, the replica has no part
    /// in a recovery election.
    pub fn hear_of_voters(&mut self, voters: &[NodeId]) {
        voters.clone_into(self.hearsay.voters.get_or_insert_default());
    }

    /// The shard has committed this entry, so the replica votes for no log that ends before it.
    pub fn hear_of_commit(&mut self, entry: Position) {
        self.hearsay.committed = self.hearsay.committed.max(entry);
    }

    /// It votes for no log that ends before this, whatever its own log holds.
    pub(super) fn floor(&self) -> Position {
        self.least_candidate.max(self.hearsay.committed)
    }

    /// In a recovery election, it votes for no log that ends before this.
    pub(super) fn recovery_floor(&self) -> Position {
        if self.hearsay.voters.is_some() { self.floor().max(self.log().last()) } else { Position::UNREACHED }
    }

    /// Shows itself to the voters that it knows only by hearsay. They tell it if it has been removed.
    pub(super) fn greet_strangers(&mut self) {
        for node in self.hearsay.voters.clone().unwrap_or_default() {
            if node != self.host.node && !self.members.contains(node) {
                self.send_status(node, false);
            }
        }
    }
}
