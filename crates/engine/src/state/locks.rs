//! What can make a run wait: locks on cells, and barriers around subtrees.
//!
//! Only an intent's locks are needed for correctness, since a run is atomic. Claims exist so that nobody starves.

use std::collections::BTreeMap;
use std::ops::Bound;

use serde::{Deserialize, Serialize};

use super::layout::{Key, join};
use super::read_ranges::Stretches;
use super::subtree::Subtree;
use crate::message::{AttemptId, IntentId, JobId, Priority};

/// Claims of local events, on one page.
const CROWD_OF_CLAIMS: usize = 32;

/// How a run uses a cell, all the cells with a prefix, or those between two keys. Intents store this.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Access {
    pub(crate) key: Key,
    pub(crate) usage: Usage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Usage {
    Read,
    Add,
    Write,
    ReadAll,
    WriteAll,
    /// Its access has [two keys in one](Access::between).
    ReadBetween,
}

impl Access {
    /// A read of the keys from `start` on and before `end`.
    pub(crate) fn between(start: &[u8], end: &[u8]) -> Self {
        let start_bytes = u16::try_from(start.len()).expect("a bound is about as short as a key");
        Self { key: join(&[start, end, &start_bytes.to_le_bytes()]), usage: Usage::ReadBetween }
    }

    /// What [`Self::between`] was given.
    pub(crate) fn bounds(&self) -> (&[u8], &[u8]) {
        bounds(&self.key)
    }
}

fn bounds(key: &[u8]) -> (&[u8], &[u8]) {
    let (both, &start_bytes) = key.split_last_chunk().expect("it ends with a length");
    both.split_at(u16::from_le_bytes(start_bytes).into())
}

impl Usage {
    pub(crate) fn is_read(self) -> bool {
        matches!(self, Self::Read | Self::ReadAll | Self::ReadBetween)
    }

    fn is_prefix(self) -> bool {
        matches!(self, Self::ReadAll | Self::WriteAll)
    }

    fn commutes(self, other: Self) -> bool {
        (self.is_read() && other.is_read()) || (self == Self::Add && other == Self::Add)
    }

    /// Whether this use of `key` reaches `cell`.
    fn covers(self, key: &[u8], cell: &[u8]) -> bool {
        match self {
            Self::Read | Self::Add | Self::Write => cell == key,
            Self::ReadAll | Self::WriteAll => cell.starts_with(key),
            Self::ReadBetween => (bounds(key).0..bounds(key).1).contains(&cell),
        }
    }

    /// The least key that this use of `key` reaches. Two uses overlap if one covers the other's.
    fn first(self, key: &[u8]) -> &[u8] {
        if self == Self::ReadBetween { bounds(key).0 } else { key }
    }
}

/// The locks on one page. A crowded room can have hundreds of intents open, and every one of its events looks here,
/// so an access meets only the locks that conflict with it.
#[derive(Default)]
pub(crate) struct Locks(Option<Box<Table>>);

#[derive(Default)]
struct Table {
    /// Holders in the order that they came, for `Read`, `Add` and `Write`.
    cells: BTreeMap<Key, [Vec<Holder>; 3]>,
    prefixes: Vec<(Access, Holder)>,
    /// One for each holder, which counts as one lock.
    stretches: Vec<(Stretches, Holder)>,
    local_claims: usize,
    pending: Pending,
}

/// The most that the open intents on a page could add to it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pending {
    /// To its bytes.
    pub(crate) bytes: usize,
    /// To any one of the counts that have a limit, each of which rises by one at a time.
    pub(crate) additions: usize,
}

impl Locks {
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    #[inline]
    pub(crate) fn pending(&self) -> Pending {
        self.0.as_ref().map(|table| table.pending).unwrap_or_default()
    }

    /// An intent that has a lock here has this effect.
    pub(crate) fn add_pending(&mut self, effect: Pending) {
        let pending = &mut self.0.as_mut().expect("an intent locks every page that it writes").pending;
        pending.bytes += effect.bytes;
        pending.additions += effect.additions;
    }

    /// That intent is about to lose its locks.
    pub(crate) fn remove_pending(&mut self, effect: Pending) {
        let pending = &mut self.0.as_mut().expect("an intent locks every page that it writes").pending;
        pending.bytes -= effect.bytes;
        pending.additions -= effect.additions;
    }

    /// Whether a local event of this priority can do without a claim. Every access looks through a cell's claims, so on a
    /// crowded page an event leaves it to an older one that waits for the same thing, and gets through when that does.
    pub(crate) fn is_claimed_for(&self, access: &Access, priority: Priority) -> bool {
        let Some(table) = self.0.as_ref().filter(|table| table.local_claims >= CROWD_OF_CLAIMS) else { return false };
        let is_older =
            |holder: &Holder| matches!(holder, Holder::Claim { priority: other, local: true, .. } if *other < priority);
        if access.usage == Usage::ReadBetween {
            let (start, end) = access.bounds();
            table.stretches.iter().any(|(held, holder)| is_older(holder) && held.contains(start, end))
        } else if access.usage.is_prefix() {
            table.prefixes.iter().any(|(held, holder)| held == access && is_older(holder))
        } else {
            table.cells.get(&access.key).is_some_and(|by_usage| by_usage[access.usage as usize].iter().any(is_older))
        }
    }

    pub(crate) fn add(&mut self, access: &Access, holder: Holder) {
        let table = self.0.get_or_insert_default();
        if access.usage == Usage::ReadBetween {
            let (start, end) = access.bounds();
            if let Some((held, _)) = table.stretches.iter_mut().rfind(|(_, other)| *other == holder) {
                return held.add(start, end);
            }
            let mut held = Stretches::default();
            held.add(start, end);
            table.stretches.push((held, holder));
        } else if access.usage.is_prefix() {
            table.prefixes.push((access.clone(), holder));
        } else {
            table.cells.entry(access.key.clone()).or_default()[access.usage as usize].push(holder);
        }
        table.local_claims += usize::from(matches!(holder, Holder::Claim { local: true, .. }));
    }

    /// Does nothing if there is no such lock. A holder gives up all its locks together, so its stretches go with the first.
    pub(crate) fn remove(&mut self, access: &Access, holder: Holder) {
        let Some(table) = &mut self.0 else { return };
        let removed = if access.usage == Usage::ReadBetween {
            table.stretches.extract_if(.., |lock| lock.1 == holder).count()
        } else if access.usage.is_prefix() {
            table.prefixes.extract_if(.., |lock| lock.1 == holder && lock.0 == *access).count()
        } else if let Some(by_usage) = table.cells.get_mut(&access.key) {
            let holders = &mut by_usage[access.usage as usize];
            let removed = holders.iter().position(|other| *other == holder).map(|at| holders.remove(at));
            if by_usage.iter().all(Vec::is_empty) {
                table.cells.remove(&access.key);
            }
            usize::from(removed.is_some())
        } else {
            0
        };
        table.local_claims -= if matches!(holder, Holder::Claim { local: true, .. }) { removed } else { 0 };
        self.0.take_if(|table| table.cells.is_empty() && table.prefixes.is_empty() && table.stretches.is_empty());
    }

    /// The holders of the locks that conflict with an access. Of those on one cell, the newest come first.
    pub(crate) fn conflicting<'a>(&'a self, key: &'a [u8], usage: Usage) -> impl Iterator<Item = Holder> + 'a {
        self.0.iter().flat_map(move |table| {
            let from_key = table.cells.range::<[u8], _>((Bound::Included(usage.first(key)), Bound::Unbounded));
            let cells = from_key.take_while(move |(cell, _)| usage.covers(key, cell)).flat_map(move |(_, by_usage)| {
                let held =
                    [Usage::Read, Usage::Add, Usage::Write].into_iter().filter(move |held| !held.commutes(usage));
                held.flat_map(|held| by_usage[held as usize].iter().rev())
            });
            let prefixes = table.prefixes.iter().filter(move |(held, _)| {
                !held.usage.commutes(usage)
                    && (held.usage.covers(&held.key, usage.first(key)) || usage.covers(key, &held.key))
            });
            let stretches = if usage.is_read() { &[] } else { &table.stretches[..] };
            let stretches = stretches
                .iter()
                .filter(move |(held, _)| held.first_from(key).is_some_and(|first| usage.covers(key, first)));
            cells.chain(prefixes.map(|lock| &lock.1)).chain(stretches.map(|lock| &lock.1)).copied()
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Holder {
    /// Stops every other attempt.
    Intent { id: IntentId, attempt: AttemptId },
    /// A waiting job's place in the queue. It stops younger jobs from making intents. If `protects_reads`, it also stops younger
    /// local events from writing. They otherwise pass: they hold nothing, so they can't keep anybody waiting.
    Claim { job: JobId, priority: Priority, protects_reads: bool, local: bool },
}

/// The ids of the oldest open intents in a subtree. Where there is none, it is `u64::MAX`.
#[derive(Clone, Copy)]
pub(crate) struct OldestIntents {
    /// Of those that will change something there.
    pub(crate) writing: u64,
    pub(crate) any: u64,
}

/// Keeps runs out of a subtree of the tree, for a move or a snapshot read.
pub(crate) struct Barrier {
    pub(crate) owner: AttemptId,
    pub(crate) subtree: Subtree,
    pub(crate) priority: Priority,
    pub(crate) stops: Stops,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stops {
    /// Younger attempts that have no intent on this shard yet.
    NewIntents,
    /// All intents and snapshot reads, so that only this shard's own events use the subtree.
    OtherShards,
    Writes,
    Everything,
}

/// What a job waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Blocker {
    Intent(AttemptId),
    /// The claims of this job.
    Claim(JobId),
    /// Its turn, among many branches that wait for the same cell, or among sweeps of the same contexts.
    Line,
    Barrier(AttemptId),
    /// The end of this job, which is the same client's previous event.
    Predecessor(JobId),
    /// A watchdog's finding on its handler.
    Quarantine,
    /// The sealing of a batch that is full, or that the disks allow to get no larger.
    Batch,
    /// Space on the disks for what the job would add.
    DiskSpace,
    /// The end of a full tail, beside which only small calls start.
    Tail,
    /// The loading of a page from the disk.
    Load(u64),
    /// A revision of the shared tables.
    Tables,
}

impl Blocker {
    /// Whether it is something that the whole shard may lack for long, and that only a handler's run can find lacking.
    pub(crate) fn is_shortage(self) -> bool {
        matches!(self, Self::DiskSpace | Self::Tables)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn on_a_crowded_page_only_an_older_claim_to_the_same_thing_stands_in_for_ones_own() {
        let read = |key: &[u8]| Access { key: key.into(), usage: Usage::Read };
        let priority = |clock| Priority { clock, shard: 1 };
        let mut locks = Locks::default();
        for job in 100..100 + CROWD_OF_CLAIMS as u64 {
            assert!(!locks.is_claimed_for(&read(b"wealth"), priority(job)));
            locks.add(
                &read(b"wealth"),
                Holder::Claim { job: JobId(job), priority: priority(job), protects_reads: false, local: true },
            );
        }
        assert!(locks.is_claimed_for(&read(b"wealth"), priority(500)));
        assert!(!locks.is_claimed_for(&read(b"wealth"), priority(50)));
        assert!(!locks.is_claimed_for(&read(b"tax"), priority(500)));
    }
}
