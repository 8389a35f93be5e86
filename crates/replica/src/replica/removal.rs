//! How a replica learns that it is no member, and what it leaves behind.
//!
//! A recovery election is safe because some replica of each past quorum is asked, and refuses a log that lacks the commit. A
//! removed replica may be that one, at any later time, for replicas that have missed the change or whose old disks come back. So
//! it erases its contents, and never its promises: those stay, as a [`Tombstone`].

use loom_units::{LogIndex, Moment, NodeId, Term};

use super::{Lifecycle, Replica};
use crate::RecoveryStatus;
use crate::log::Position;
use crate::message::Body;
use crate::saved::State;

/// What an erased replica has promised. The node's next replica of that shard is bound by it.
pub struct Tombstone(pub(super) State);

impl Replica {
    /// What the lane must keep of a [destroyed](Self::is_destroyed) replica, for [`Self::empty`]. The disk has it too.
    pub fn tombstone(&self) -> Option<Tombstone> {
        (self.lifecycle == Lifecycle::Destroyed && self.needs_tombstone()).then(|| Tombstone(self.state()))
    }

    /// The shard has retired. The replica erases itself, and leaves no tombstone: to a replica that has not heard, it is a wiped disk.
    pub fn retire(&mut self, now: Moment) {
        if self.lifecycle == Lifecycle::Running {
            self.least_candidate = Position::default();
            self.destroy_at(now);
        }
    }

    /// Only for a fork whose shard elects nobody. Its disks were copied at different moments, and this one's tombstone may be
    /// all that is left of a later group. An empty replica then votes as a wiped one.
    pub fn revoke_removal(&mut self) {
        if self.members.version == LogIndex::NONE
            && self.recovery_status == RecoveryStatus::Stale
            && self.leader().is_none()
        {
            (self.least_candidate, self.rejoined_at) = (Position::default(), LogIndex::NONE);
        }
    }

    /// Only a replica that never was removed goes without: one that stayed empty, or whose shard was never founded.
    pub(super) fn needs_tombstone(&self) -> bool {
        self.least_candidate > Position::default()
    }

    /// Not before every voter has flushed that the change is committed. Until then some may count on the removed replica after
    /// a restart, and its erasure would be one more lost disk to them.
    pub(super) fn tell_if_removed(&mut self, node: NodeId) {
        let as_of = self.log().position(self.applied());
        // A salvage may have given up the change, unless this replica has applied what came after that.
        let is_settled = self.settled_version >= self.members.version && as_of.term.era() == self.term().era();
        if !self.members.contains(node) && is_settled {
            self.send(node, Body::Removed { version: self.members.version, as_of });
        }
    }

    pub(super) fn handle_removed(&mut self, now: Moment, term: Term, version: LogIndex, as_of: Position) {
        if term.era() < self.term().era() {
            return;
        }
        if self.is_in_doubt(term, self.log().last().index) {
            // The salvage is committed without this disk. It may have given up the entry by which this node joined, so
            // their versions can't be compared.
            self.least_candidate = self.least_candidate.max(as_of);
            return self.give_up_contents(now, "it is no member since a salvage");
        }
        // A membership from before this replica joined leaves it out too. Replay, or a snapshot, may yet show that it joined again.
        let is_replaying = self.applied() < self.committed() && self.committed() > version;
        let is_outdated = version < self.members.version || is_replaying || as_of < self.least_candidate;
        if !is_outdated && as_of.index >= self.rejoined_at {
            tracing::info!(shard = ?self.shard, "this replica was removed from its group");
            self.least_candidate = as_of;
            self.destroy_at(now);
        }
    }
}
