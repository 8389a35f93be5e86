//! A node's storage in a temporary directory, with calls that wait for their completions.

use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use bytes::Bytes;
use loom_replica::{
    Completion, Disk, DiskError, FlushMark, LogEntry, LogJob, Outcome, PageJob, Reader, SegmentId, SegmentPart,
};
use loom_storage::{LaneDisk, Options, Storage, Vanished};
use loom_units::{LogIndex, ShardId, Term};

pub(crate) const SHARD: ShardId = ShardId(0x100);

pub(crate) struct Machine(tempfile::TempDir);

pub(crate) struct Running {
    pub(crate) disk: LaneDisk,
    completions: Receiver<Completion>,
    storage: Storage,
}

impl Machine {
    pub(crate) fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub(crate) fn options(&self) -> Options {
        Options {
            rollback_guard_directory: self.path("guard"),
            log_file_bytes: 256 << 10,
            log_files_per_lane: 2,
            purge_spacing: Duration::ZERO,
            ..Options::new(self.path("data"), "n1", 1)
        }
    }

    pub(crate) fn start(&self) -> Running {
        Running::new(self.options())
    }
}

impl Running {
    pub(crate) fn new(options: Options) -> Self {
        let (sender, completions) = mpsc::channel();
        let report = move |_, done: Vec<_>| done.into_iter().for_each(|completion| drop(sender.send(completion)));
        let storage = Storage::open(options, report).unwrap();
        Self { disk: storage.disk(0), completions, storage }
    }

    #[allow(dead_code, reason = "only some test programs ask")]
    pub(crate) fn vanished(&self) -> Option<Vanished> {
        self.storage.vanished()
    }

    #[allow(dead_code, reason = "only some test programs ask")]
    pub(crate) fn has_purged(&self) -> bool {
        self.storage.counters().log_purges.load(Ordering::Relaxed) > 0
    }

    pub(crate) fn outcome(&self) -> Outcome {
        self.disk.dispatch();
        match self.completions.recv().unwrap() {
            Completion::Log(_, outcome) | Completion::Pages(_, outcome) | Completion::Metadata(_, outcome) => outcome,
            Completion::SideJob(_) => Outcome::Done,
        }
    }

    /// The first bytes of a segment.
    pub(crate) fn read(&self, number: u64, bytes: usize) -> Result<Vec<u8>, DiskError> {
        self.disk.read_segment(SHARD, segment(number), 0..bytes as u64)
    }

    pub(crate) fn log(&self, job: LogJob) -> Outcome {
        self.disk.submit_log(SHARD, job);
        self.outcome()
    }

    pub(crate) fn pages(&self, job: PageJob) -> Outcome {
        self.disk.submit_pages(SHARD, job);
        self.outcome()
    }
}

pub(crate) fn entry(index: u64, term: u64) -> LogEntry {
    let data = format!("entry {index:06} of term {term};").repeat(40).into();
    LogEntry { index: LogIndex(index), term: Term(term), data }
}

/// An append whose state and mark both tell `serial`.
pub(crate) fn append(indexes: impl IntoIterator<Item = u64>, term: u64, serial: u64) -> LogJob {
    let entries = indexes.into_iter().map(|index| entry(index, term)).collect();
    LogJob::Append {
        entries,
        state: format!("state {serial:06}").into(),
        mark: Some(FlushMark { lineage: 7, serial }),
        is_only_copy: false,
    }
}

pub(crate) fn segment(number: u64) -> SegmentId {
    SegmentId { term: Term(1), number }
}

pub(crate) fn part(number: u64, offset: u64, data: &[u8]) -> SegmentPart {
    SegmentPart { segment: segment(number), offset, pages: 1, data: Bytes::copy_from_slice(data) }
}

/// A checkpoint that writes the same to each of these segments.
pub(crate) fn checkpoint(segments: impl IntoIterator<Item = u64>, data: &[u8], record: &'static str) -> PageJob {
    let parts = segments.into_iter().map(|number| part(number, 0, data)).collect();
    PageJob::Write { parts, record: Some(Bytes::from(record)) }
}
