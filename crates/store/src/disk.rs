//! What a replica asks of its disk. A node implements this on files, and the simulator in memory.
//!
//! For each shard a disk keeps two independent things: a *log* (entries and a small state) and a *page store*
//! (segments and a small record). All are opaque to it. It must notice damage to entries, states and records, while
//! segments have checksums of their own.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use bytes::Bytes;
use loom_units::{LogIndex, ShardId, Term};
use serde::{Deserialize, Serialize};

/// The reads of a disk. They block, and see at least every job that was reported done.
pub trait Reader {
    /// The entries with these indexes, stopping after the one that brings their data to `max_bytes`.
    /// Never empty: a missing entry is [`DiskError::Damaged`].
    fn read_entries(
        &self,
        shard: ShardId,
        indexes: Range<LogIndex>,
        max_bytes: usize,
    ) -> Result<Vec<LogEntry>, DiskError>;
    /// These bytes of a segment. If any are missing, that is [`DiskError::Damaged`].
    fn read_segment(&self, shard: ShardId, segment: SegmentId, range: Range<u64>) -> Result<Vec<u8>, DiskError>;
    /// The CPU time that the calling thread has used. Without threads, work takes none.
    fn cpu_time(&self) -> Duration {
        Duration::ZERO
    }
}

/// One lane's handle on its node's disk.
///
/// Writes return at once, and end with a [`Completion`] that the driver hands to the lane. One shard's log jobs are
/// done and reported in order, and so are its page jobs, but neither queue waits for the other. Replicas bound what
/// they submit.
pub trait Disk: Reader {
    /// The replicas of this lane that have a log state. Called once, at the start.
    fn saved_replicas(&self) -> Result<Vec<SavedReplica>, DiskError>;
    /// Queues a write to a shard's log. [`Completion::Log`] follows.
    fn submit_log(&self, shard: ShardId, job: LogJob);
    /// Queues a write to a shard's page store. [`Completion::Pages`] follows.
    fn submit_pages(&self, shard: ShardId, job: PageJob);
    /// Has a side job run away from the lane, in no order with anything else. [`Completion::SideJob`] follows.
    fn submit_side_job(&self, shard: ShardId, side_job: SideJob);
    /// As [`Reader::read_segment`], but `None` if that would have to wait for the device. A disk that can't tell waits.
    fn read_cached(&self, shard: ShardId, segment: SegmentId, range: Range<u64>) -> Result<Option<Vec<u8>>, DiskError> {
        self.read_segment(shard, segment, range).map(Some)
    }
    /// As [`Reader::read_segment`], for a pass through the segment from its start: what the system had cached before that pass
    /// got there is read from the device again. A disk without a cache just reads.
    fn read_anew(&self, shard: ShardId, segment: SegmentId, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        self.read_segment(shard, segment, range)
    }
    /// This lane's share of the node's disk. It does not block. A disk that can't tell takes writes until they fail.
    fn space(&self) -> Option<Space> {
        None
    }
    /// Asks that the room of trimmed entries be given back soon, even if others must be copied for that. Nothing follows.
    fn reclaim_log(&self) {}
    /// The shard's replica has found damage. Its page store is to be set aside when it is cleared, even after a restart.
    fn mark_damaged(&self, _shard: ShardId) {}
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

/// How much a disk may hold, and how much of that is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    /// The budget: what the node's data takes, and what it may still take.
    pub bytes: u64,
    /// What it may still take.
    pub free_bytes: u64,
    /// What the log takes, with the trimmed entries whose room has not been given back.
    pub log_bytes: u64,
}

impl Space {
    /// How much room a disk keeps from other programs. New data is written twice more, as images and to segments, and the log may
    /// have to copy those images. A replica also leaves a part of any room unused.
    pub const RESERVE_PER_LOG_BYTE: u64 = 8;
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

/// Work that would hold a lane up: reading, unpacking, sorting or freeing.
pub struct SideJob {
    work: Box<Work>,
    gives_way: bool,
}

type Work = dyn FnOnce(&dyn Reader) + Send;

impl SideJob {
    /// The side job that does `work`.
    pub fn new(work: impl FnOnce(&dyn Reader) + Send + 'static) -> Self {
        Self { work: Box::new(work), gives_way: false }
    }

    /// Sets whether it [gives way](Self::gives_way).
    #[must_use]
    pub fn giving_way_if(self, gives_way: bool) -> Self {
        Self { gives_way, ..self }
    }

    /// Whether it should get little of a core that a lane wants too, since no call waits for it.
    pub fn gives_way(&self) -> bool {
        self.gives_way
    }

    /// Does the work, on the caller's thread.
    pub fn run(self, reader: &dyn Reader) {
        (self.work)(reader);
    }
}

/// Names a segment, which has the same bytes at every replica of its shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentId {
    /// The term of the leader that made it.
    pub term: Term,
    /// Counts that term's segments.
    pub number: u64,
}

impl fmt::Display for SegmentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.term.0, self.number)
    }
}

/// Some bytes of a segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentPart {
    /// Whose they are.
    pub segment: SegmentId,
    /// Where they go. All before them have been written, and after a restart they may have been too.
    pub offset: u64,
    /// How many pages a checkpoint has imaged in them, for metrics.
    pub pages: u32,
    /// Opaque to the disk.
    pub data: Bytes,
}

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
        /// The new [`SavedReplica::guarded_mark`]. With none, the guard is left as it is.
        mark: Option<FlushMark>,
        /// No other replica need have these entries before they count as committed. So after a loss of power, damage
        /// to this write must not pass for a write that was torn.
        is_only_copy: bool,
    },
    /// Drops the entries up to and including this index.
    ///
    /// A start may find dropped entries again, as it does in a log of format 4: just before those that are left, or
    /// anywhere if none are. They may be as they were before an append replaced them.
    Trim(LogIndex),
    /// Drops every entry, and keeps the state.
    Clear,
    /// Drops every entry, the state and the guarded mark. The replica is no longer among the saved ones.
    Remove,
}

/// A write to one shard's page store. It need not be atomic.
#[derive(Clone, Debug)]
pub enum PageJob {
    /// Writes to segments, which it creates if need be. It is flushed before it is reported done only if it has a record.
    Write {
        /// In order.
        parts: Vec<SegmentPart>,
        /// The new [`SavedReplica::record`], if any. It replaces the old one atomically, and must not become durable
        /// before these parts and all earlier ones are.
        record: Option<Bytes>,
    },
    /// Drops these segments, if they exist. It need not be flushed.
    Remove(Vec<SegmentId>),
    /// Drops the record and every segment, durably. A store that is marked as damaged is set aside.
    Clear,
}

/// The end of a write.
#[derive(Clone, Debug)]
pub enum Completion {
    /// Of this shard's oldest open [`LogJob`].
    Log(ShardId, Outcome),
    /// Of this shard's oldest open [`PageJob`].
    Pages(ShardId, Outcome),
    /// Of one of this shard's side jobs.
    SideJob(ShardId),
    /// Of the oldest open write of the metadata with this name.
    Metadata(String, Outcome),
}

impl Completion {
    /// The shard whose replica must be told, unless this is about node metadata.
    pub fn shard(&self) -> Option<ShardId> {
        match self {
            Self::Log(shard, _) | Self::Pages(shard, _) | Self::SideJob(shard) => Some(*shard),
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
    /// The device itself has failed the read. That may pass, or be a bad sector.
    #[error("the disk fails to read {0:?}")]
    Unreadable(Place),
}

/// Where a read has failed, among the data of one replica.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Place {
    /// At this entry of the log.
    Entry(LogIndex),
    /// Somewhere in these bytes of this segment.
    Segment(SegmentId, Range<u64>),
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
    /// From the last [`PageJob::Write`] that had one. `Some` of nothing if it is damaged.
    pub record: Option<Bytes>,
    /// The length of each segment that the page store has.
    pub segments: BTreeMap<SegmentId, u64>,
    /// The last mark recorded in the rollback guard, which is outside the data directory, or `None` after a reboot. The
    /// replica compares it with its state to learn whether its disk is intact, unverified or stale.
    pub guarded_mark: Option<FlushMark>,
}
