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
    /// An era has room for a term every second of four years, at the least.
    const ERA_BITS: u32 = 28;
    /// An era's first term has the number of the shard's earlier salvages above these bits.
    const SALVAGE_BITS: u32 = 20;
    const MAX_EARLIER_SALVAGES: u64 = 1 << (Self::ERA_BITS - Self::SALVAGE_BITS - 1);

    /// The term that follows.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// Which stretch of the shard's history the term belongs to: 0 until the shard is first salvaged, and higher after each
    /// salvage. Within one era no committed entry is ever given up.
    pub fn era(self) -> u64 {
        self.0 >> Self::ERA_BITS
    }

    /// How often the shard has been salvaged. A million elections in one era count as one more, which does no harm.
    pub fn salvages(self) -> u64 {
        if self.era() == 0 { 0 } else { 1 + ((self.0 % (1 << Self::ERA_BITS)) >> Self::SALVAGE_BITS) }
    }

    /// The first term of this one's era that has had as many salvages. Ordinary elections don't change it.
    pub fn beginning(self) -> Self {
        if self.era() == 0 { Self::NONE } else { Self(self.0 >> Self::SALVAGE_BITS << Self::SALVAGE_BITS) }
    }

    /// The era of a cluster whose shards are in these terms: the highest, and one more for each salvage.
    ///
    /// The highest follows the clock, so a salvage raises it even if earlier ones have been forgotten. The count rises even
    /// if a salvage, by a node that is behind on both news and time, does not get the highest era.
    pub fn cluster_era(terms: impl Iterator<Item = Self> + Clone) -> u64 {
        terms.clone().map(Self::era).max().unwrap_or(0) + terms.map(Self::salvages).sum::<u64>()
    }

    /// The term with which a salvage goes on from this one. Its era is a later one, and at least `least_era`.
    pub fn after_salvage(self, least_era: u64) -> Self {
        let first = least_era.max(self.era() + 1).saturating_mul(1 << Self::ERA_BITS);
        Self(first | self.salvages().min(Self::MAX_EARLIER_SALVAGES) << Self::SALVAGE_BITS)
    }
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

#[test]
fn every_salvage_raises_the_clusters_era_though_another_shard_has_the_highest() {
    let (other, mut own) = (Term(5).after_salvage(1_800_000_000), Term(7));
    for _ in 0..100 {
        let before = Term::cluster_era([other, own].into_iter());
        own = own.after_salvage(0).next();
        assert!(Term::cluster_era([other, own].into_iter()) > before);
        assert_eq!(own.beginning().salvages(), own.salvages());
    }
}
