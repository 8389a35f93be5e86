//! The two small values that a replica keeps on disk beside its entries and segments. The disk adds the checksums.

use std::ops::RangeInclusive;

use bytes::Bytes;
use loom_store::SegmentFile;
use loom_store::renewal::Renewal;
use loom_units::{LogIndex, Term};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::ancestry::Ancestry;
use crate::lineages::Lineages;
use crate::log::Position;
use crate::{DiskError, FlushMark, Members, RecoveryStatus, Sightings};

const FORMAT_VERSION: u8 = 1;

/// Written with every append, so that it is lost exactly when entries are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct State {
    pub(crate) mark: FlushMark,
    pub(crate) hard_state: HardState,
    pub(crate) committed: LogIndex,
    pub(crate) last_index: LogIndex,
    /// States from before data format 6 end without it, and without what follows.
    pub(crate) ancestry: Ancestry,
    /// Whether the rollback guard still has another lineage's mark, so that no guard has heard of this one.
    pub(crate) is_unguarded: bool,
    /// Earlier formats end without it.
    pub(crate) sightings: Sightings,
}

impl State {
    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        // The zeros are the defaults of the fields that an earlier format lacks, and are not read otherwise.
        decode(&[bytes, &[0; 3]].concat())
    }

    /// Whether the `stored` entries, whose positions `position` reads, go on from a checkpoint that covers `base`.
    ///
    /// Some may be trimmed entries that the disk has brought back, and even ones that had been overwritten: see
    /// [`LogJob::Trim`](crate::LogJob::Trim). Those prove nothing against a log whose state agrees with the checkpoint.
    pub(crate) fn continues_checkpoint(
        &self,
        base: Position,
        stored: &RangeInclusive<LogIndex>,
        position: impl Fn(LogIndex) -> Result<Position, DiskError>,
    ) -> Result<bool, DiskError> {
        let end = *stored.end();
        if end < base.index || end > base.index && self.last_index <= base.index {
            return Ok(false);
        }
        if !stored.contains(&base.index) || position(base.index)? == base {
            return Ok(true);
        }
        if end == base.index {
            return Ok(false);
        }
        // The entry that this log really had there was the checkpoint's if the next is of its term. It also was if it was
        // committed, unless an earlier release's salvage has given it up, which an earlier term shows.
        let next_term = position(base.index.next())?.term;
        Ok(next_term == base.term || next_term > base.term && self.committed >= base.index)
    }
}

/// The part of the state whose change is worth a flush of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HardState {
    pub(crate) term: Term,
    /// A node's id, or zero for none.
    pub(crate) vote: u64,
    pub(crate) recovery_status: RecoveryStatus,
    pub(crate) contents: Contents,
    /// The entry that this replica's last rejoin grant named. Older memberships say nothing about it.
    pub(crate) rejoined_at: LogIndex,
    pub(crate) members_version: LogIndex,
    /// The base of the last snapshot that this replica gave up its log for. It votes for nobody whose log is worse, as
    /// it would not have with that log: a candidate with an old membership may not have to ask anyone who knows better.
    /// Or else the first entry of a recovery election's winner, if it had to pledge that before it could take it.
    /// Or the entry as of which it was last told that it is no member.
    pub(crate) least_candidate: Position,
}

impl HardState {
    pub(crate) const NONE: Self = Self {
        term: Term::NONE,
        vote: 0,
        recovery_status: RecoveryStatus::Stale,
        contents: Contents::Whole,
        rejoined_at: LogIndex::NONE,
        members_version: LogIndex::NONE,
        least_candidate: Position { term: Term::NONE, index: LogIndex::NONE },
    };
}

/// Whether the stored entries and pages mean anything. If not, the replica acts as an empty one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Contents {
    Whole,
    /// They are left as they are until a leader's rejoin grant shows that the group can do without them.
    Damaged,
    /// They are being cleared, or are part of a snapshot.
    Partial,
    /// There are none: the state is a [`Tombstone`](crate::Tombstone). Since data format 9.
    Erased,
}

/// What ends a checkpoint: an entry of the log, and then the page store's record. The default stands for none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// Its own place in the log.
    pub(crate) entry: Position,
    /// The segments hold every write up to this entry, and perhaps later committed ones. A numbering ends here.
    pub(crate) covers: Position,
    /// As of that entry.
    pub(crate) members: Members,
    /// Oldest first.
    pub(crate) segments: Vec<SegmentFile>,
    /// A run that builds the public page as of that entry.
    pub(crate) public_page: Bytes,
    /// As of that entry. Manifests from before data format 5 end without it.
    pub(crate) lineages: Lineages,
    /// Manifests from before data format 6 end without it.
    pub(crate) renewal: Renewal,
    /// For each segment, the weight of the images that no page needs. It is empty if that has yet to be counted: before data
    /// format 8, or after a checkpoint that could not read.
    pub(crate) garbage: Vec<u64>,
}

impl Manifest {
    /// From a page store's record.
    pub(crate) fn decode(record: &[u8]) -> Option<Self> {
        Self::from_fields(record.strip_prefix(&[FORMAT_VERSION])?)
    }

    /// Whether it only lists [instalments](loom_store::Instalments), and covers what the last one did. Any other covers an entry of
    /// its own term.
    pub(crate) fn is_interim(&self) -> bool {
        self.covers.term < self.entry.term
    }

    /// How many of its newest segments are instalments.
    pub(crate) fn instalments(&self) -> usize {
        self.segments.iter().rev().take_while(|file| file.id.term > self.covers.term).count()
    }

    /// One that covers nothing has no members yet.
    pub(crate) fn is_well_formed(&self) -> bool {
        self.members.is_well_formed() || self.covers == Position::default() && self.members == Members::default()
    }

    /// The length of its segments.
    pub(crate) fn bytes(&self) -> u64 {
        self.segments.iter().map(|file| file.bytes).sum()
    }

    /// That of all its segments, if it has been counted.
    pub(crate) fn garbage_weight(&self) -> Option<u64> {
        (self.garbage.len() == self.segments.len()).then(|| self.garbage.iter().sum())
    }

    pub(crate) fn from_fields(fields: &[u8]) -> Option<Self> {
        // The zeros are the defaults of the fields that an earlier format lacks, and are not read otherwise.
        postcard::from_bytes(&[fields, &[0; 7]].concat()).ok()
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    let mut bytes = Vec::with_capacity(64);
    bytes.push(FORMAT_VERSION);
    postcard::to_extend(value, bytes).expect("a vector takes any value").into()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes.strip_prefix(&[FORMAT_VERSION])?).ok()
}
