//! What a replica asks of its disk. A node implements this on files, and the simulator in memory.
//!
//! For each shard a disk keeps two independent things: a *log* (entries and a small state) and a *page store* (pages
//! and a small record). States and records are opaque to it. It must notice damage to anything that it returns.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use loom_units::{LogIndex, ShardId, Term};
use serde::{Deserialize, Serialize};

use crate::Changes;

/// One lane's handle on its node's disk.
///
/// Writes return at once, and end with a [`Completion`] that the driver hands to the lane. One shard's log jobs are
/// done and reported in order, and so are its page jobs, but neither queue waits for the other. Replicas bound what
/// they submit. Reads block, and see at least every job that was reported done.
pub trait Disk {
    /// The replicas of this lane that have a log state. Called once, at the start.
    fn saved_replicas(&self) -> Result<Vec<SavedReplica>, DiskError>;
    /// Queues a write to a shard's log. [`Completion::Log`] follows.
    fn submit_log(&self, shard: ShardId, job: LogJob);
    /// Queues a write to a shard's page store. [`Completion::Pages`] follows.
    fn submit_pages(&self, shard: ShardId, job: PageJob);
    /// The entries with these indexes, stopping after the one that brings their data to `max_bytes`.
    /// Never empty: a missing entry is [`DiskError::Damaged`].
    fn read_entries(
        &self,
        shard: ShardId,
        indexes: Range<LogIndex>,
        max_bytes: usize,
    ) -> Result<Vec<LogEntry>, DiskError>;
    /// A stored page, or nothing (an empty vector) if there is none.
    fn read_page(&self, shard: ShardId, key: &[u8]) -> Result<Vec<u8>, DiskError>;
    /// Shows `visit` each stored page whose key is at least `from`, in order, until it returns false.
    fn scan_pages(&self, shard: ShardId, from: &[u8], visit: &mut PageVisitor<'_>) -> Result<(), DiskError>;
    /// An item of node metadata: a small named value that belongs to the node as a whole.
    fn read_metadata(&self, name: &str) -> Result<Option<Vec<u8>>, DiskError>;
    /// Replaces one of those, atomically and durably, in order with the others. [`Completion::Metadata`] follows.
    fn write_metadata(&self, name: &str, value: Vec<u8>);
    /// The damaged files that the node keeps, for all its lanes. A disk without files keeps none.
    fn set_aside(&self) -> Vec<SetAside> {
        Vec::new()
    }
    /// Queues the removal of one of those. Nothing follows, and asking twice does no harm.
    fn discard(&self, _item: SetAside) {}
}

/// The one item of node metadata that outlives damage to the log, which takes the others with it. Writing it is slow.
/// If it is lost too, reading it gives [`DiskError::Damaged`].
pub const CLUSTER_ID_METADATA: &str = "cluster-id";

/// A damaged log or page store that is no longer used, and is kept until its replicas have been rebuilt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SetAside {
    /// Tells it from the others.
    pub number: u64,
    /// Whose page store it is, or `None` for a log, which held all of the node's shards.
    pub shard: Option<ShardId>,
}

/// Takes a page's key and the page, and says whether to go on.
pub type PageVisitor<'a> = dyn FnMut(&[u8], &[u8]) -> bool + 'a;

/// A write to one shard's log. Each is atomic, and flushed before it is reported done; a trim need not be flushed.
#[derive(Clone, Debug)]
pub enum LogJob {
    /// Replaces the state and appends entries, in one atomic write. After the flush and *before* the completion, the
    /// driver records `mark` in the rollback guard: see [`SavedReplica::guarded_mark`].
    Append {
        /// Consecutive, and perhaps none. They replace every stored entry at or after the first one's index. They
        /// leave no gap, but an empty log may start at any index.
        entries: Vec<LogEntry>,
        /// The new [`SavedReplica::state`].
        state: Bytes,
        /// The new [`SavedReplica::guarded_mark`].
        mark: FlushMark,
    },
    /// Drops the entries up to and including this index.
    Trim(LogIndex),
    /// Drops every entry, and keeps the state.
    Clear,
    /// Drops every entry, the state and the guarded mark. The replica is no longer among the saved ones.
    Remove,
}

/// A write to one shard's page store. It need not be atomic, and is flushed before it is reported done.
#[derive(Clone, Debug)]
pub enum PageJob {
    /// Replaces each changed page with `loom_pages::fold(&[stored, run])`, deleting it if that is empty, in as many
    /// transactions as suit the disk.
    Fold {
        /// The runs.
        changes: Arc<Changes>,
        /// The new [`SavedReplica::record`], if any. It must not become durable before all the pages are.
        record: Option<Bytes>,
        /// True for a checkpoint, which is spread over a few seconds so as not to delay the log's flushes. False for
        /// a chunk of a snapshot, which its sender has paced.
        paced: bool,
    },
    /// Drops the record and every page. A store in which the disk has found damage is set aside.
    Clear,
}

/// The end of a write.
#[derive(Clone, Debug)]
pub enum Completion {
    /// Of this shard's oldest open [`LogJob`].
    Log(ShardId, Outcome),
    /// Of this shard's oldest open [`PageJob`].
    Pages(ShardId, Outcome),
    /// Of the oldest open write of the metadata with this name.
    Metadata(String, Outcome),
}

impl Completion {
    /// The shard whose replica must be told, unless this is about node metadata.
    pub fn shard(&self) -> Option<ShardId> {
        match self {
            Self::Log(shard, _) | Self::Pages(shard, _) => Some(*shard),
            Self::Metadata(..) => None,
        }
    }
}

/// How a write went.
#[derive(Clone, Debug)]
pub enum Outcome {
    /// It is durable.
    Done,
    /// It failed, as on a full disk, and *stays open* at the head of its queue. The disk tries it again a few times a
    /// second, and reports [`Self::Done`] when it succeeds. This may be reported any number of times before that.
    Stalled(String),
    /// A [`PageJob::Fold`] met a damaged page, and was given up without writing its record.
    Damaged(String),
}

/// Why a read failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    /// What was stored is missing or fails its checksum.
    #[error("stored data is damaged: {0}")]
    Damaged(String),
    /// The read may succeed later.
    #[error("stored data can't be read now: {0}")]
    Unavailable(String),
}

/// One entry of a shard's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    /// Its place in the log, from 1.
    pub index: LogIndex,
    /// The term of the leader that made it.
    pub term: Term,
    /// Opaque to the disk, already compressed, and perhaps empty.
    pub data: Bytes,
}

/// How far a replica's log has been flushed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlushMark {
    /// Drawn anew whenever the replica starts from a disk that is not proven intact.
    pub lineage: u64,
    /// Counts the appends.
    pub serial: u64,
}

/// What a disk holds of one replica at the start.
#[derive(Clone, Debug)]
pub struct SavedReplica {
    /// Whose replica it is.
    pub shard: ShardId,
    /// From the last [`LogJob::Append`] that survived. Empty if it is damaged.
    pub state: Bytes,
    /// The indexes of the stored entries, if there are any.
    pub entries: Option<RangeInclusive<LogIndex>>,
    /// From the last [`PageJob::Fold`] that had one. `Some` of nothing if it is damaged.
    pub record: Option<Bytes>,
    /// The last mark recorded in the rollback guard, which is outside the data directory, or `None` after a reboot. The
    /// replica compares it with its state to learn whether its disk is intact, unverified or stale.
    pub guarded_mark: Option<FlushMark>,
}
