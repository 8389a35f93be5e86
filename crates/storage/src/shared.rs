//! What the lanes and the storage's threads have in common.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::Duration;

use loom_replica::{Completion, DiskError, LogEntry, Reader, SegmentId};
use loom_units::{LogIndex, ShardId};

use crate::data_directory::DataDirectory;
use crate::log::Log;
use crate::set_aside::SetAsideDirectory;
use crate::store::Stores;
use crate::usage::Usage;

/// How long a failed write waits before it is tried again.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Counts since the start.
#[derive(Debug, Default)]
pub struct Counters {
    /// Flushes of the log.
    pub log_flushes: AtomicU64,
    /// The time that they took, in microseconds.
    pub log_flush_micros: AtomicU64,
    /// Bytes written to the log.
    pub log_bytes: AtomicU64,
    /// Purges of the log that have ended, with or without freeing a file.
    pub log_purges: AtomicU64,
    /// Images of pages written to the page stores.
    pub pages_written: AtomicU64,
    /// Bytes written to the page stores.
    pub segment_bytes: AtomicU64,
    /// Writes that failed and had to be tried again.
    pub failed_writes: AtomicU64,
}

/// Files of the data directory have been removed, renamed or replaced under the running node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vanished {
    /// Names one of them.
    pub reason: String,
    /// Whether every replica here can be rebuilt from other nodes, which a restart brings about. If not, the node waits
    /// for its files to be put back.
    pub can_be_rebuilt: bool,
}

/// What the lanes and the threads use.
pub(crate) struct Shared {
    pub(crate) log: Log,
    pub(crate) stores: Stores,
    pub(crate) set_aside: SetAsideDirectory,
    pub(crate) usage: Usage,
    /// Whether some lane's request to reclaim the log's room is waiting, or being carried out.
    pub(crate) is_reclaim_asked: AtomicBool,
    pub(crate) lanes: usize,
    pub(crate) report: Box<dyn Fn(usize, Vec<Completion>) + Send + Sync>,
    pub(crate) flush_observer: OnceLock<Box<dyn Fn(Duration) + Send + Sync>>,
    pub(crate) counters: Counters,
    pub(crate) stopping: AtomicBool,
    /// What the watcher found at its last look.
    pub(crate) vanished: Mutex<Option<Vanished>>,
    /// Whether some shard has no replica but this node's.
    pub(crate) has_only_copy: AtomicBool,
    /// Last, so that the lock outlives the open files.
    pub(crate) directory: DataDirectory,
}

impl Reader for Shared {
    fn read_entries(&self, shard: ShardId, indexes: Range<LogIndex>, most: usize) -> Result<Vec<LogEntry>, DiskError> {
        self.log.entries(shard, indexes, most)
    }

    fn read_segment(&self, shard: ShardId, segment: SegmentId, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        self.stores.read(shard, segment, range)
    }

    fn cpu_time(&self) -> Duration {
        rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
    }
}

impl Shared {
    pub(crate) fn lane_of(&self, shard: ShardId) -> usize {
        shard.lane().index(self.lanes)
    }

    pub(crate) fn vanished(&self) -> Option<Vanished> {
        self.vanished.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.stopping.load(Ordering::Relaxed)
    }
}
