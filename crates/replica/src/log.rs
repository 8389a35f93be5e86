//! A replica's log: every entry's term, the newest entries' data, and the way to the rest on disk.
//!
//! It changes only through [`crate::consensus::Consensus`], which owns it.

use std::collections::VecDeque;
use std::rc::Rc;

use loom_units::{LogIndex, ShardId, Term};
use serde::{Deserialize, Serialize};

use crate::{Disk, DiskError, LogEntry};

/// Counted for each entry beyond its data, so that a bound in bytes also bounds empty entries.
pub(crate) const ENTRY_OVERHEAD_BYTES: usize = 32;

/// An entry's identity. Of two logs, the one whose last position is greater is the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub(crate) term: Term,
    pub(crate) index: LogIndex,
}

impl Position {
    /// No log reaches it.
    pub(crate) const UNREACHED: Self = Self { term: Term(u64::MAX), index: LogIndex(u64::MAX) };
}

/// The first entry of every log, which lists the founding voters.
pub(crate) const FOUNDING: Position = Position { term: Term(1), index: LogIndex(1) };

pub(crate) struct Log {
    disk: Rc<dyn Disk>,
    shard: ShardId,
    /// Where each term starts. The first is the *compaction index*: the last entry that has been trimmed.
    terms: Vec<Position>,
    last_index: LogIndex,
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
    pub(crate) fn recover(&mut self, last_index: LogIndex) -> Result<(), DiskError> {
        while self.last_index < last_index {
            let start = self.stored_position(self.last_index.next())?;
            let (mut inside, mut beyond) = (start.index, last_index.next());
            while beyond.entries_since(inside) > 1 {
                let middle = LogIndex(inside.0.midpoint(beyond.0));
                if self.stored_position(middle)?.term == start.term {
                    inside = middle;
                } else {
                    beyond = middle;
                }
            }
            self.terms.push(start);
            self.last_index = inside;
        }
        Ok(())
    }

    pub(crate) fn stored_position(&self, index: LogIndex) -> Result<Position, DiskError> {
        Ok(Position { term: self.read_stored(index, index, 1)?[0].term, index })
    }

    pub(crate) fn shard(&self) -> ShardId {
        self.shard
    }

    pub(crate) fn compaction_index(&self) -> LogIndex {
        self.terms[0].index
    }

    /// The index of each entry up to `last` that begins a term.
    pub(crate) fn term_starts(&self, last: LogIndex) -> Vec<LogIndex> {
        self.terms[1..].iter().map(|start| start.index).take_while(|&index| index <= last).collect()
    }

    pub(crate) fn last(&self) -> Position {
        Position { term: self.terms[self.terms.len() - 1].term, index: self.last_index }
    }

    /// The position of an entry from the compaction index to the last.
    pub(crate) fn position(&self, index: LogIndex) -> Position {
        assert!((self.compaction_index()..=self.last_index).contains(&index), "entry {index} is outside the log");
        let later = self.terms.partition_point(|start| start.index <= index);
        Position { term: self.terms[later - 1].term, index }
    }

    /// The last entry, at or before `hint`, at which a log that holds `hint` could agree with this one; or the
    /// compaction index.
    pub(crate) fn last_possible_match(&self, hint: Position) -> LogIndex {
        let newer = self.terms.iter().find(|start| start.term > hint.term);
        let end = newer.map_or(self.last_index, |start| start.index.previous());
        end.min(hint.index).max(self.compaction_index())
    }

    /// Adds an entry, in place of any at or after its index.
    pub(crate) fn push(&mut self, entry: LogEntry) {
        assert!(
            entry.index > self.compaction_index() && entry.index <= self.last_index.next(),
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
    pub(crate) fn read(&self, first: LogIndex, last: LogIndex, max_bytes: usize) -> Result<Vec<LogEntry>, DiskError> {
        let is_within = self.compaction_index() < first && first <= last && last <= self.last_index;
        assert!(is_within, "entries {first} to {last} are not all in the log");
        if first < self.first_cached() {
            return self.read_stored(first, last.min(self.first_cached().previous()), max_bytes);
        }
        let skipped = first.entries_since(self.first_cached());
        let start = self.cache[skipped as usize].1;
        let wanted = self.cache.range(skipped as usize..).take_while(|(entry, before)| {
            entry.index <= last && (entry.index == first || before - start < max_bytes as u64)
        });
        Ok(wanted.map(|(entry, _)| entry.clone()).collect())
    }

    fn read_stored(&self, first: LogIndex, last: LogIndex, max_bytes: usize) -> Result<Vec<LogEntry>, DiskError> {
        let entries = self.disk.read_entries(self.shard, first..last.next(), max_bytes)?;
        if entries.is_empty() || !entries.iter().map(|entry| entry.index).eq(first.until(first + entries.len() as u64))
        {
            return Err(DiskError::Damaged(format!("entries from {first} are missing")));
        }
        Ok(entries)
    }

    pub(crate) fn first_cached(&self) -> LogIndex {
        self.cache.front().map_or(self.last_index.next(), |(entry, _)| entry.index)
    }

    /// The size of the entries after `index`, unless some of them have left memory.
    pub(crate) fn bytes_after(&self, index: LogIndex) -> Option<usize> {
        if index.next() < self.first_cached() {
            return None;
        }
        let skipped = index.next().entries_since(self.first_cached());
        Some(self.cache.get(skipped as usize).map_or(0, |(_, before)| (self.size - before) as usize))
    }

    /// Lets flushed entries leave memory: those up to `unwanted`, and more while the rest exceed `max_bytes`.
    pub(crate) fn evict(&mut self, flushed: LogIndex, unwanted: LogIndex, max_bytes: usize) {
        while let Some((entry, before)) = self.cache.front()
            && entry.index <= flushed
            && (entry.index <= unwanted || self.size - before > max_bytes as u64)
        {
            self.cache.pop_front();
        }
    }

    /// Raises the compaction index.
    pub(crate) fn trim(&mut self, index: LogIndex) {
        let position = self.position(index);
        self.terms.retain(|start| start.index > index);
        self.terms.insert(0, position);
        self.evict(index, index, 0);
    }
}
