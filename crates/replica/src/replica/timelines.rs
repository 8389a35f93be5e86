//! Keeps a replica from hearing one whose [history](crate::history) is not its shard's.
//!
//! Nodes compare histories before they link. This covers the links that are older than the divergence.

use loom_units::{LogIndex, Moment, NodeId, Term};

use super::Replica;
use crate::history::{Branch, Tip};
use crate::lineages::BRANCH;
use crate::log::FOUNDING;
use crate::message::Message;
use crate::{History, Kinship};

impl Replica {
    /// What it knows its shard to have committed.
    pub fn history(&self) -> History {
        History { branches: self.branches().collect(), committed: self.log().position(self.committed()) }
    }

    /// The term of the leader that it is, or still hears from.
    pub fn served_term(&self, now: Moment) -> Option<Term> {
        self.has_living_leader(now).then(|| self.term())
    }

    /// The branch that its log has beyond what it knows to be committed. Its leader may have committed that already.
    pub fn open_branch(&self) -> Option<Branch> {
        let (logged, committed) = (self.consensus.lineages(), self.committed());
        logged.has_any_after(committed).then(|| logged.branches_within(committed, self.log().last().index).next())?
    }

    pub(super) fn tip(&self) -> Tip {
        Tip { branch: self.branches().last().unwrap_or_default(), committed: self.log().position(self.committed()) }
    }

    /// The branch that the winner of a recovery election logs beside its voters' lineages. A founding has nothing to branch from.
    pub(super) fn new_branch(&self, has_lost_disks: bool) -> Option<(NodeId, u64)> {
        let open = self.log().last().index.entries_since(self.committed());
        (self.log().last() > FOUNDING)
            .then_some((BRANCH, Branch::draw_id(self.outbox.generation.0, has_lost_disks, open)))
    }

    /// Whether a message may count. One that may not changes nothing here, not even the term.
    pub(super) fn shares_history(&mut self, now: Moment, from: NodeId, message: &Message) -> bool {
        let committed = self.log().position(self.committed());
        match message.tip.judged_by(self.branches(), committed, self.served_term(now)) {
            Kinship::Shared => true,
            // Only the sender can tell whether we left its history at an earlier branch. If so, it never learns our generation.
            Kinship::Ahead => {
                let is_judged = message.to_generation == self.outbox.generation || committed.index == LogIndex::NONE;
                if !is_judged {
                    self.send_status(from, true);
                }
                is_judged
            }
            Kinship::Contested => false,
            Kinship::Diverged => {
                if !std::mem::replace(&mut self.has_met_copy, true) {
                    tracing::error!(shard = ?self.shard, ?from, "ignoring a replica with another history: one side was started from copied disks");
                }
                false
            }
        }
    }

    /// Those that are committed, oldest first.
    fn branches(&self) -> impl Iterator<Item = Branch> {
        let unapplied = self.consensus.lineages().branches_within(self.applied(), self.committed());
        self.lineages.branches().chain(unapplied)
    }
}
