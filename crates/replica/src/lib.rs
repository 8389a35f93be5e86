//! One replica of a shard: its Raft log and its committed pages, free of I/O.
//!
//! A lane owns one [`Replica`] for each shard that it holds, and joins it to the network and to a [`Disk`].
//! `docs/replication.md` describes the protocol, above all how a replica whose disk may be old gets its vote back.

mod changes;
mod consensus;
mod disk;
#[doc(hidden)]
pub mod fuzzing;
mod log;
mod message;
mod outbox;
mod pages;
mod payload;
#[cfg(feature = "planted")]
pub mod planted;
mod replica;
mod saved;
mod settings;
mod view;

pub use changes::Changes;
pub use disk::{
    CLUSTER_ID_METADATA, Completion, Disk, DiskError, FlushMark, LogEntry, LogJob, Outcome, PageJob, PageVisitor,
    SavedReplica, SetAside,
};
pub use message::{Append, Message};
pub use pages::Pages;
pub use replica::Replica;
pub use settings::{Host, Replication, Settings};
pub use view::{CommandError, Counters, Members, RecoveryElectionView, RecoveryStatus, ReplicaView, View};
