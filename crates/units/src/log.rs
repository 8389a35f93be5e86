//! The numbers by which a shard's replicas speak of its leaders and its log.
//!
//! Each is encoded and shown as the bare number. They come in packets and from disks, so their arithmetic saturates.

use std::fmt;
use std::ops::Add;

use serde::{Deserialize, Serialize};

/// A Raft term of one shard, from 1. It has one leader at most.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Term(pub u64);

impl Term {
    /// Comes before every term.
    pub const NONE: Self = Self(0);

    /// The term that follows.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// It is 0 unless an earlier release has salvaged the shard. That gave up committed entries, and went on in a term of a
    /// higher era. Nothing begins an era any more, but disks from before one may still turn up.
    pub fn era(self) -> u64 {
        self.0 >> 28
    }
}

/// An entry that its shard has committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Commit {
    /// Its place.
    pub index: LogIndex,
    /// Names the last recovery election before it. Copies of a shard's disks go on under other names.
    pub timeline: u32,
}

/// An entry's place in one shard's log, from 1.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct LogIndex(pub u64);

impl LogIndex {
    /// Comes before every entry.
    pub const NONE: Self = Self(0);

    /// The index that follows.
    pub fn next(self) -> Self {
        self + 1
    }

    /// The index before this, or [`Self::NONE`] if there is none.
    pub fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }

    /// The indexes from this up to, but not including, `end`.
    pub fn until(self, end: Self) -> impl Iterator<Item = Self> {
        (self.0..end.0).map(Self)
    }

    /// How many entries come after `earlier`, up to and including this. Zero if `earlier` is in fact later.
    pub fn entries_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<u64> for LogIndex {
    type Output = Self;

    fn add(self, entries: u64) -> Self {
        Self(self.0.saturating_add(entries))
    }
}

impl fmt::Display for Term {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.0, f)
    }
}

impl fmt::Debug for Term {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl fmt::Display for LogIndex {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.0, f)
    }
}

impl fmt::Debug for LogIndex {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
