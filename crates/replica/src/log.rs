//! A replica's log: every entry's term, the newest entries' data, and the way to the rest on disk.
//!
//! `raft` is shown indexes and terms only. It decides votes, conflicts and commits; the data never passes through it.

use std::collections::VecDeque;
use std::rc::Rc;

use loom_units::ShardId;
use raft::eraftpb::{Entry, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use serde::{Deserialize, Serialize};

use crate::{Disk, DiskError, LogEntry};

/// Counted for each entry beyond its data, so that a bound in bytes also bounds empty entries.
pub(crate) const ENTRY_OVERHEAD_BYTES: usize = 32;

/// An entry's identity. Of two logs, the one whose last position is greater is the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub(crate) term: u64,
    pub(crate) index: u64,
}

pub(crate) struct Log {
    disk: Rc<dyn Disk>,
    shard: ShardId,
    /// Where each term starts. The first is the *compaction index*: the last entry that has been trimmed.
    terms: Vec<Position>,
    last_index: u64,
    /// The newest entries, among them all that are not flushed, each with the log's size before it.
    cache: VecDeque<(LogEntry, u64)>,
    size: u64,
}

impl Log {
    /// A log with no entries after `compaction_index`.
    pub(crate) fn new(disk: Rc<dyn Disk>, shard: ShardId, compaction_index: Position) -> Self {
        Self {
            disk,
            shard,
            terms: vec![compaction_index],
            last_index: compaction_index.index,
            cache: VecDeque::new(),
            size: 0,
        }
    }

    /// Takes in the stored entries up to `last_index`, finding where terms change by bisection.
    pub(crate) fn recover(&mut self, last_index: u64) -> Result<(), DiskError> {
        while self.last_index < last_index {
            let start = self.stored_position(self.last_index + 1)?;
            let (mut inside, mut beyond) = (start.index, last_index + 1);
            while beyond - inside > 1 {
                let middle = inside.midpoint(beyond);
                *if self.stored_position(middle)?.term == start.term { &mut inside } else { &mut beyond } = middle;
            }
            self.terms.push(start);
            self.last_index = inside;
        }
        Ok(())
    }

    pub(crate) fn stored_position(&self, index: u64) -> Result<Position, DiskError> {
        Ok(Position { term: self.read_stored(index, index, 1)?[0].term, index })
    }

    pub(crate) fn compaction_index(&self) -> u64 {
        self.terms[0].index
    }

    pub(crate) fn last(&self) -> Position {
        Position { term: self.terms[self.terms.len() - 1].term, index: self.last_index }
    }

    /// The position of an entry from the compaction index to the last.
    pub(crate) fn position(&self, index: u64) -> Position {
        assert!((self.compaction_index()..=self.last_index).contains(&index), "entry {index} is outside the log");
        let later = self.terms.partition_point(|start| start.index <= index);
        Position { term: self.terms[later - 1].term, index }
    }

    /// The last entry, at or before `hint`, at which a log that holds `hint` could agree with this one; or the compaction index.
    pub(crate) fn last_possible_match(&self, hint: Position) -> u64 {
        let newer = self.terms.iter().find(|start| start.term > hint.term);
        let end = newer.map_or(self.last_index, |start| start.index.saturating_sub(1));
        end.min(hint.index).max(self.compaction_index())
    }

    /// Adds an entry, in place of any at or after its index.
    pub(crate) fn push(&mut self, entry: LogEntry) {
        assert!(
            entry.index > self.compaction_index() && entry.index <= self.last_index + 1,
            "the log would have a gap"
        );
        if entry.index <= self.last_index {
            self.terms.retain(|start| start.index < entry.index);
            while let Some((_, before)) = self.cache.pop_back_if(|(cached, _)| cached.index >= entry.index) {
                self.size = before;
            }
        }
        if self.last().term != entry.term {
            self.terms.push(Position { term: entry.term, index: entry.index });
        }
        self.last_index = entry.index;
        let before = self.size;
        self.size += (entry.data.len() + ENTRY_OVERHEAD_BYTES) as u64;
        self.cache.push_back((entry, before));
    }

    /// Entries from `first` to at most `last`, and at least one, closing at `max_bytes`.
    pub(crate) fn read(&self, first: u64, last: u64, max_bytes: usize) -> Result<Vec<LogEntry>, DiskError> {
        let Some(skipped) = first.checked_sub(self.first_cached()) else {
            return self.read_stored(first, last.min(self.first_cached() - 1), max_bytes);
        };
        let start = self.cache[skipped as usize].1;
        let wanted = self.cache.range(skipped as usize..).take_while(|(entry, before)| {
            entry.index <= last && (entry.index == first || before - start < max_bytes as u64)
        });
        Ok(wanted.map(|(entry, _)| entry.clone()).collect())
    }

    fn read_stored(&self, first: u64, last: u64, max_bytes: usize) -> Result<Vec<LogEntry>, DiskError> {
        let entries = self.disk.read_entries(self.shard, first..last + 1, max_bytes)?;
        if entries.is_empty() || !entries.iter().map(|entry| entry.index).eq(first..first + entries.len() as u64) {
            return Err(DiskError::Damaged(format!("entries from {first} are missing")));
        }
        Ok(entries)
    }

    pub(crate) fn first_cached(&self) -> u64 {
        self.last_index + 1 - self.cache.len() as u64
    }

    /// The size of the entries after `index`, unless some of them have left memory.
    pub(crate) fn bytes_after(&self, index: u64) -> Option<usize> {
        let skipped = (index + 1).checked_sub(self.first_cached())?;
        Some(self.cache.get(skipped as usize).map_or(0, |(_, before)| (self.size - before) as usize))
    }

    /// Lets flushed entries leave memory: those up to `unwanted`, and more while the rest exceed `max_bytes`.
    pub(crate) fn evict(&mut self, flushed: u64, unwanted: u64, max_bytes: usize) {
        while let Some((entry, before)) = self.cache.front()
            && entry.index <= flushed
            && (entry.index <= unwanted || self.size - before > max_bytes as u64)
        {
            self.cache.pop_front();
        }
    }

    /// Raises the compaction index.
    pub(crate) fn trim(&mut self, compaction_index: u64) {
        let compaction_index = self.position(compaction_index);
        self.terms.retain(|start| start.index > compaction_index.index);
        self.terms.insert(0, compaction_index);
        self.evict(compaction_index.index, compaction_index.index, 0);
    }
}

/// An entry as `raft` sees it.
pub(crate) fn outline(Position { term, index }: Position) -> Entry {
    Entry { term, index, ..Entry::default() }
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::default())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        _: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        // `raft` may wait only when it reads in order to send, which the leader's own flow control does in its place.
        if context.can_async() {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        Ok((low..high).map(|index| outline(self.position(index))).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index {
            _ if index < self.compaction_index() => Err(StorageError::Compacted.into()),
            _ if index > self.last_index => Err(StorageError::Unavailable.into()),
            _ => Ok(self.position(index).term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.compaction_index() + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last_index)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
