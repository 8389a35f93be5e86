//! One copy of a shard: its Raft log and its committed pages.
#![allow(unused)]

mod changes;
mod disk;
#[cfg(feature = "planted")]
pub mod planted;
mod settings;
mod view;

pub use changes::Changes;
pub use disk::*;
pub use settings::{Host, Replication, Settings};
pub use view::*;

use loom_units::{Moment, NodeId, ShardId};

/// From one copy to another of the same shard. The lane adds the shard's id.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Message(u8);

impl Message {
    /// Whether a node with no copy of the shard should make one with [`Replica::empty`]. If not, it drops this.
    pub fn creates_copy(&self) -> bool {
        todo!()
    }
}

/// A cheap handle on a copy's committed pages.
#[derive(Clone)]
pub struct Pages(std::rc::Rc<()>);

impl Pages {
    /// The page as a run of sorted puts, which is empty if there is no such page.
    pub fn read(&self, key: &[u8]) -> Result<Vec<u8>, DiskError> {
        todo!()
    }
    /// In order, the first `limit` keys of pages that start with `prefix` and are greater than `after`.
    pub fn keys(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Result<Vec<Vec<u8>>, DiskError> {
        todo!()
    }
}

/// One copy of a shard. Call any `handle_*` methods and commands, then [`Self::poll`].
pub struct Replica;

impl Replica {
    /// Starts a copy that the disk holds. `seed` must differ at every call, also across restarts: the nonce comes from it.
    pub fn open(now: Moment, host: Host, saved: SavedCopy, seed: u64) -> Self {
        todo!()
    }
    /// Starts a new shard, on one of its voters. The others make their copies when they hear from it; all must answer.
    pub fn found(now: Moment, host: Host, shard: ShardId, voters: &[NodeId], seed: u64) -> Self {
        todo!()
    }
    /// Starts a copy that holds nothing, for a message that [`Message::creates_copy`].
    pub fn empty(now: Moment, host: Host, shard: ShardId, seed: u64) -> Self {
        todo!()
    }
    /// A message from another copy.
    pub fn handle_message(&mut self, now: Moment, from: NodeId, message: Message) {}
    /// A completion whose [`Completion::shard`] is this copy's.
    pub fn handle_disk(&mut self, now: Moment, completion: Completion) {}
    /// The node's process is certainly gone.
    pub fn handle_refused(&mut self, now: Moment, node: NodeId) {}
    /// Writes, applies and sends what is due. Returns when to call again at the latest, which may be now.
    pub fn poll(&mut self, now: Moment, out: &mut Vec<(NodeId, Message)>) -> Moment {
        Moment::NEVER
    }
    /// Appends an encoded `loom_pages::Batch`, which may be empty, and returns its index. It is committed once
    /// [`Self::applied`] reaches that index while [`Self::serving_term`] is unchanged.
    pub fn propose(&mut self, batch: &[u8]) -> Result<u64, Refusal> {
        todo!()
    }
    /// Whether a leader's backlog is within its bound. A proposal is taken even if not.
    pub fn has_room(&self) -> bool {
        todo!()
    }
    /// The term, if this copy leads and has applied an entry of that term. Once it ends, a term never serves again.
    pub fn serving_term(&self) -> Option<u64> {
        todo!()
    }
    /// The last entry that [`Self::pages`] reflects. It rises only in [`Self::poll`].
    pub fn applied(&self) -> u64 {
        todo!()
    }
    /// Who leads, as far as this copy knows.
    pub fn leader(&self) -> Option<NodeId> {
        todo!()
    }
    /// Whose copy this is.
    pub fn shard(&self) -> ShardId {
        todo!()
    }
    /// The committed membership.
    pub fn members(&self) -> &Members {
        todo!()
    }
    /// A handle that stays good for this copy's life. Only a serving leader's pages are sure to be whole and current.
    pub fn pages(&self) -> Pages {
        todo!()
    }
    /// What this copy knows of its group.
    pub fn view(&self, now: Moment) -> View {
        todo!()
    }
    /// Adds `new` as a learner, makes it a voter once it has caught up, then removes `old`. Later leaders carry it on.
    pub fn replace_copy(&mut self, old: NodeId, new: NodeId) -> Result<(), Refusal> {
        todo!()
    }
    /// Adds a learner, and makes it a voter once it has caught up.
    pub fn add_copy(&mut self, new: NodeId) -> Result<(), Refusal> {
        todo!()
    }
    /// Removes a voter; or the learner, which calls off its addition or replacement.
    pub fn remove_copy(&mut self, old: NodeId) -> Result<(), Refusal> {
        todo!()
    }
    /// An operator's word that these nodes' disks are gone for good. Any one copy may be told. It holds until the
    /// group has a leader.
    pub fn declare_lost(&mut self, nodes: &[NodeId]) {}
    /// Hands leadership to `to`, or to the best follower. Proposals are refused from now on; those already made are
    /// first committed and applied, and then [`Self::serving_term`] ends. If the follower does not catch up in time,
    /// [`Self::is_transferring`] turns false and the term goes on.
    pub fn transfer_leadership(&mut self, now: Moment, to: Option<NodeId>) -> Result<(), Refusal> {
        todo!()
    }
    /// Whether a transfer is under way.
    pub fn is_transferring(&self) -> bool {
        todo!()
    }
    /// Erases this copy, as it does by itself on learning that it was removed from the group.
    pub fn destroy(&mut self) {}
    /// Whether this copy has been erased from the disk. The lane then drops it.
    pub fn is_destroyed(&self) -> bool {
        todo!()
    }
}
