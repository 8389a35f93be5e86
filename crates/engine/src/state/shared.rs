//! A shard's own copy of the tables that the root has published. This is a disk format.
//!
//! The shard's *floor* is the number of the one revision that its events read. It only rises, and is logged before anything that rests
//! on it. The shard may also hold a later revision, which has yet to take effect, and a part of one that it is fetching.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use loom_pages::{Cells, Write};
use serde::{Deserialize, Serialize};

use super::layout::{FieldId, Key, decode, encode, join};
use super::{Blocker, Committed, Damaged, Log, read_table};
use crate::message::JobId;

/// The root's field that holds its [`Manifest`].
pub(crate) const MANIFEST: FieldId = FieldId::of("$shared");
/// What a run waits for, if the shard lacks the revision at its floor. No load of a page has this number.
pub(crate) const FETCH: Blocker = Blocker::Load(u64::MAX);

/// This page has the floor, and a [`Stored`] for each revision. Followed by a revision and a number, it is a piece of that revision.
const PAGES: &[u8] = b"!tables";
const FLOOR: &[u8] = b"floor";

/// What the root has published last.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// Zero until it publishes.
    pub(crate) revision: u64,
    /// What the keys of the published cells start with.
    pub(crate) fields: BTreeSet<[u8; 4]>,
}

impl Manifest {
    pub(crate) fn from_cell(cell: Option<&[u8]>) -> Self {
        cell.and_then(|cell| decode(cell).ok()).unwrap_or_default()
    }

    pub(crate) fn of(root: &Cells) -> Self {
        Self::from_cell(root.get(&MANIFEST.cell(&[])))
    }

    /// A run that puts about `max_bytes` of the published cells after the key `after`, and whether those are the last.
    pub(crate) fn piece(&self, root: &Cells, after: &[u8], max_bytes: usize) -> (Vec<u8>, bool) {
        let (mut piece, start) = (Cells::default(), join(&[after, &[0]]));
        let fields = self.fields.iter().map(|field| (field, root.scan_from(start.as_slice().max(field.as_slice()))));
        let mut cells =
            fields.flat_map(|(field, onward)| onward.take_while(move |(key, _)| key.starts_with(field))).peekable();
        while let Some((key, value)) = cells.next_if(|_| piece.bytes() < max_bytes) {
            piece.apply(Write::Put(key, value));
        }
        let mut run = Vec::new();
        piece.encode(&[], &mut run);
        (run, cells.peek().is_none())
    }
}

/// The cells of one revision.
#[derive(Default)]
pub(crate) struct Revision {
    pub(crate) number: u64,
    /// In order, each with its last key. None is empty.
    pieces: Vec<(Key, Cells)>,
}

/// How many pieces of a revision are stored, and whether those are all.
type Stored = (u64, bool);

impl Revision {
    pub(crate) fn new(number: u64) -> Self {
        Self { number, pieces: Vec::new() }
    }

    /// Adds the next piece, unless that is empty.
    pub(crate) fn push(&mut self, cells: Cells) {
        let last = cells.last_before(&[1]).map(|(key, _)| Key::from_slice(key));
        self.pieces.extend(last.map(|last| (last, cells)));
    }

    pub(crate) fn last_key(&self) -> &[u8] {
        self.pieces.last().map_or(&[], |(last, _)| last)
    }

    pub(crate) fn scan_from<'a>(&'a self, start: &'a [u8]) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        let first = self.pieces.partition_point(|(last, _)| last[..] < *start);
        self.pieces[first..].iter().flat_map(|(_, cells)| cells.scan_from(start))
    }

    fn page(&self, piece: usize) -> Key {
        join(&[PAGES, &self.number.to_be_bytes(), &(piece as u64).to_be_bytes()])
    }

    fn erase(&self, log: &mut Log) {
        (0..self.pieces.len()).for_each(|piece| log.write_table(&self.page(piece), Write::ERASE));
        log.write_table(PAGES, Write::Remove(&self.number.to_be_bytes()));
    }
}

#[derive(Default)]
pub(crate) struct SharedTables {
    floor: u64,
    /// The whole revisions: the one at the floor and the latest, as far as they have come.
    held: BTreeMap<u64, Rc<Revision>>,
    pub(crate) partial: Option<Revision>,
    /// At floor zero, the world may be a restored one that has tables. So a job reads none only once the root has said so, in answer
    /// to a question from after the job's start. These are the latest job that waits for that, and the latest that has been told.
    pub(crate) latest_asker: Option<JobId>,
    pub(crate) latest_told: Option<JobId>,
}

impl SharedTables {
    pub(super) fn load(committed: &dyn Committed) -> Result<Self, Damaged> {
        let mut tables = Self::default();
        for (key, value) in read_table(committed, PAGES)?.scan(&[]) {
            if key == FLOOR {
                tables.floor = decode(value)?;
                continue;
            }
            let (pieces, is_whole): Stored = decode(value)?;
            let mut revision = Revision::new(u64::from_be_bytes(key.try_into().map_err(|_| Damaged)?));
            for piece in 0..pieces as usize {
                revision.push(read_table(committed, &revision.page(piece))?);
            }
            if is_whole {
                tables.held.insert(revision.number, Rc::new(revision));
            } else {
                tables.partial = Some(revision);
            }
        }
        Ok(tables)
    }

    /// The tables of a shard in a standalone world, which is given each revision whole.
    pub(crate) fn standalone(revision: &Rc<Revision>) -> Self {
        let held = [(revision.number, revision.clone())].into();
        Self { floor: revision.number, held, ..Self::default() }
    }

    #[inline]
    pub(crate) fn floor(&self) -> u64 {
        self.floor
    }

    /// The number of the latest revision that it has whole.
    pub(crate) fn latest(&self) -> Option<u64> {
        self.held.last_key_value().map(|(&number, _)| number)
    }

    /// What the job is to read, unless it must wait for that.
    pub(crate) fn revision_for(&mut self, job: JobId) -> Option<Rc<Revision>> {
        let held = self.held.get(&self.floor).cloned();
        if held.is_none() && self.floor == 0 {
            self.latest_asker = self.latest_asker.max(Some(job));
            return (Some(job) <= self.latest_told).then(Rc::default);
        }
        held
    }

    /// Has a revision take effect here. If the shard lacks it but has a later one, that one does. Returns whether the floor rose.
    #[inline]
    pub(crate) fn raise(&mut self, floor: u64, log: &mut Log) -> bool {
        floor > self.floor && self.settle(floor, log)
    }

    #[cold]
    fn settle(&mut self, least: u64, log: &mut Log) -> bool {
        let floor = self.held.range(least..).next().map_or(least, |(&number, _)| number);
        self.held.extract_if(..floor, |_, _| true).for_each(|(_, old)| old.erase(log));
        log.write_table(PAGES, Write::Put(FLOOR, &encode(&floor)));
        std::mem::replace(&mut self.floor, floor) < floor
    }

    /// Stores the next piece of the revision `number`, or its first.
    pub(crate) fn add_piece(&mut self, number: u64, cells: Cells, is_last: bool, log: &mut Log) {
        self.partial.take_if(|partial| partial.number != number).inspect(|outdated| outdated.erase(log));
        let revision = self.partial.get_or_insert_with(|| Revision::new(number));
        let page = revision.page(revision.pieces.len());
        cells.scan(&[]).for_each(|(key, value)| log.write_table(&page, Write::Put(key, value)));
        revision.push(cells);
        let stored: Stored = (revision.pieces.len() as u64, is_last);
        log.write_table(PAGES, Write::Put(&number.to_be_bytes(), &encode(&stored)));
        if let Some(whole) = self.partial.take_if(|_| is_last) {
            self.held.extract_if(self.floor + 1.., |_, _| true).for_each(|(_, skipped)| skipped.erase(log));
            self.held.insert(number, Rc::new(whole));
            if self.floor > 0 && !self.held.contains_key(&self.floor) {
                self.settle(self.floor, log);
            }
        }
    }
}
