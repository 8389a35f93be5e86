//! A shard's own copy of the tables that the root has published. This is a disk format.
//!
//! The shard's *floor* is the number of the one revision that its events read. It only rises, and is logged before anything that rests
//! on it. The shard may also hold a later revision, which has yet to take effect. Revisions share the editions that they have in common.

use std::collections::BTreeMap;
use std::rc::Rc;

use loom_pages::{Cells, Write};
use loom_units::Moment;

use super::layout::{Key, decode, encode, join};
use super::manifest::Manifest;
use super::{Committed, Damaged, Log, read_table};
use crate::message::JobId;
use crate::records::Records;

/// This page has the floor, the manifests, and a [`Stored`] for each edition. Followed by an edition and a number, it is a piece of that.
const PAGES: &[u8] = b"!tables";
const FLOOR: &[u8] = b"floor";
const MANIFESTS: &[u8] = b"manifests";

/// The cells that one publishing has given a table.
pub(crate) struct Edition {
    pub(crate) id: u64,
    /// In order, each with its last key. None is empty.
    pieces: Vec<(Key, Cells)>,
}

/// Whole editions, by their ids.
pub(crate) type Editions = BTreeMap<u64, Rc<Edition>>;

/// How many pieces of an edition are stored, and whether those are all.
type Stored = (u64, bool);

/// A run that puts about `max_bytes` of these cells, and whether those are all.
pub(crate) fn piece_of<'a>(cells: impl Iterator<Item = (&'a [u8], &'a [u8])>, max_bytes: usize) -> (Vec<u8>, bool) {
    let (mut cells, mut run) = (cells.peekable(), Vec::new());
    while let Some((key, value)) = cells.next_if(|_| run.len() < max_bytes) {
        Write::Put(key, value).encode(&mut run);
    }
    (run, cells.peek().is_none())
}

impl Edition {
    fn new(id: u64) -> Self {
        Self { id, pieces: Vec::new() }
    }

    /// Adds the next piece, unless that is empty.
    fn push(&mut self, cells: Cells) {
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
        join(&[PAGES, &self.id.to_be_bytes(), &(piece as u64).to_be_bytes()])
    }

    fn erase(&self, log: &mut Log) {
        (0..self.pieces.len()).for_each(|piece| log.write_table(&self.page(piece), Write::ERASE));
        log.write_table(PAGES, Write::Remove(&self.id.to_be_bytes()));
    }
}

/// A manifest, with all its editions.
#[derive(Default)]
pub(crate) struct Revision {
    pub(crate) manifest: Manifest,
    pub(crate) editions: Editions,
}

impl Revision {
    /// What the root has published last. Only the editions that are not `at_hand` are copied.
    pub(crate) fn of(root: Records<'_>, at_hand: &Editions) -> Self {
        let manifest = Manifest::of(root);
        let copy = |id| {
            let (mut edition, (run, _)) = (Edition::new(id), piece_of(manifest.cells_of(id, &root, &[]), usize::MAX));
            edition.push(Cells::from_run(&run).expect("it has just been encoded"));
            Rc::new(edition)
        };
        let editions = manifest.editions().into_iter();
        let editions = editions.map(|id| (id, at_hand.get(&id).cloned().unwrap_or_else(|| copy(id)))).collect();
        Self { manifest, editions }
    }

    /// None if an edition is not at hand.
    fn assemble(manifest: Manifest, at_hand: &Editions) -> Option<Rc<Self>> {
        let editions = manifest.editions().into_iter().map(|id| Some((id, at_hand.get(&id)?.clone())));
        Some(Rc::new(Self { editions: editions.collect::<Option<_>>()?, manifest }))
    }
}

#[derive(Default)]
pub(crate) struct SharedTables {
    floor: u64,
    /// The whole revisions: the one at the floor and the latest, as far as they have come.
    held: BTreeMap<u64, Rc<Revision>>,
    /// Those of the revisions that it holds, and of the one that it is fetching.
    editions: Editions,
    pub(crate) partial: Option<Edition>,
    pub(crate) now: Moment,
    /// The process may be paused within a turn, and read calls afterwards. So the turn's time proves nothing.
    pub(crate) stopwatch: Option<fn() -> Moment>,
    /// From then on, a later revision may have taken effect without this shard.
    pub(crate) confirmed_until: Moment,
    /// A job then reads only once the root has answered a question from after the job's start. So it does at floor zero, where the
    /// world may be a restored one that has tables. These are the latest job that waits for that, and the latest that has been told.
    pub(crate) latest_asker: Option<JobId>,
    pub(crate) latest_told: Option<JobId>,
    /// The version that the root had when it said so.
    pub(crate) told_version: u32,
    /// Since the last question to the root, a reader has found that older than its own build.
    pub(crate) needs_upgrade: bool,
}

impl SharedTables {
    pub(super) fn load(committed: &dyn Committed) -> Result<Self, Damaged> {
        // A shard that has no manifests keeps its editions, and the root tells it what they are.
        let (mut tables, mut manifests) = (Self::default(), Vec::<Manifest>::new());
        for (key, value) in read_table(committed, PAGES)?.scan(&[]) {
            match key {
                FLOOR => tables.floor = decode(value)?,
                MANIFESTS => manifests = decode(value)?,
                _ => {
                    let (pieces, is_whole): Stored = decode(value)?;
                    let mut edition = Edition::new(u64::from_be_bytes(key.try_into().map_err(|_| Damaged)?));
                    for piece in 0..pieces as usize {
                        edition.push(read_table(committed, &edition.page(piece))?);
                    }
                    tables.keep(edition, is_whole);
                }
            }
        }
        for manifest in manifests {
            tables.held.insert(manifest.revision, Revision::assemble(manifest, &tables.editions).ok_or(Damaged)?);
        }
        Ok(tables)
    }

    fn keep(&mut self, edition: Edition, is_whole: bool) {
        if is_whole {
            self.editions.insert(edition.id, Rc::new(edition));
        } else {
            self.partial = Some(edition);
        }
    }

    /// A shard in a standalone world is given each revision whole.
    pub(crate) fn provide(&mut self, revision: &Rc<Revision>) {
        self.confirmed_until = Moment::NEVER;
        if !self.in_effect().is_some_and(|held| Rc::ptr_eq(held, revision)) {
            self.floor = revision.manifest.revision;
            self.held = [(self.floor, revision.clone())].into();
        }
    }

    #[inline]
    pub(crate) fn floor(&self) -> u64 {
        self.floor
    }

    /// The revision at the floor, if the shard has it.
    pub(crate) fn in_effect(&self) -> Option<&Rc<Revision>> {
        self.held.get(&self.floor)
    }

    /// The number of the latest revision that it has whole.
    pub(crate) fn latest(&self) -> Option<u64> {
        self.held.last_key_value().map(|(&number, _)| number)
    }

    pub(crate) fn editions(&self) -> &Editions {
        &self.editions
    }

    /// Whether a context that reads this revision elsewhere would wait here for all the tables, or for one of several pieces.
    pub(crate) fn is_far_from(&self, revision: u64) -> bool {
        self.latest().is_none_or(|latest| latest < revision && self.partial.is_some())
    }

    /// What the job is to read, unless it must wait for that.
    pub(crate) fn revision_for(&mut self, job: JobId) -> Option<Rc<Revision>> {
        let mut held = self.in_effect().cloned();
        if held.is_none() && self.floor == 0 {
            held = Revision::assemble(Manifest::new(None, self.told_version), &self.editions);
        } else if self.is_confirmed() {
            return held;
        } else if job == JobId(0) {
            // A straight call has no number yet, and is later than every job that has been told.
            return None;
        }
        self.latest_asker = self.latest_asker.max(Some(job));
        held.filter(|_| Some(job) <= self.latest_told)
    }

    pub(crate) fn is_confirmed(&self) -> bool {
        self.now < self.confirmed_until && self.stopwatch.is_none_or(|present| present() < self.confirmed_until)
    }

    /// Has a revision take effect here. If the shard lacks it but has a later one, that one does. Returns whether the floor rose.
    #[inline]
    pub(crate) fn raise(&mut self, floor: u64, log: &mut Log) -> bool {
        floor > self.floor && self.settle(floor, log)
    }

    /// Has readers wait for a later revision than any that the shard knows of, and than `other`.
    pub(crate) fn outdate(&mut self, other: u64, log: &mut Log) {
        let known = self.floor.max(self.latest().unwrap_or(0)).max(other);
        if known > 0 {
            self.raise(known.saturating_add(1), log);
        }
    }

    /// The earlier revisions stay until there is one to read, since that may need their editions.
    #[cold]
    fn settle(&mut self, least: u64, log: &mut Log) -> bool {
        let floor = self.held.range(least..).next().map_or(least, |(&number, _)| number);
        if self.held.contains_key(&floor) {
            self.forget(|number| number < floor, log);
        }
        log.write_table(PAGES, Write::Put(FLOOR, &encode(&floor)));
        std::mem::replace(&mut self.floor, floor) < floor
    }

    /// Drops some revisions, with the editions that only they have, and logs which are left.
    fn forget(&mut self, is_dropped: impl Fn(u64) -> bool, log: &mut Log) {
        let dropped = Vec::from_iter(self.held.extract_if(.., |&number, _| is_dropped(number)));
        self.erase_unheld(|id| dropped.iter().any(|(_, revision)| revision.editions.contains_key(&id)), log);
        let manifests = Vec::from_iter(self.held.values().map(|revision| &revision.manifest));
        log.write_table(PAGES, Write::Put(MANIFESTS, &encode(&manifests)));
    }

    fn erase_unheld(&mut self, is_erased: impl Fn(u64) -> bool, log: &mut Log) {
        let is_held = |id: &u64| self.held.values().any(|revision| revision.editions.contains_key(id));
        self.editions.extract_if(.., |id, _| is_erased(*id) && !is_held(id)).for_each(|(_, old)| old.erase(log));
    }

    /// Stores the next piece of an edition, or its first.
    pub(crate) fn add_piece(&mut self, id: u64, cells: Cells, is_last: bool, log: &mut Log) {
        self.partial.take_if(|partial| partial.id != id).inspect(|outdated| outdated.erase(log));
        let mut edition = self.partial.take().unwrap_or_else(|| Edition::new(id));
        let page = edition.page(edition.pieces.len());
        cells.scan(&[]).for_each(|(key, value)| log.write_table(&page, Write::Put(key, value)));
        edition.push(cells);
        let stored: Stored = (edition.pieces.len() as u64, is_last);
        log.write_table(PAGES, Write::Put(&id.to_be_bytes(), &encode(&stored)));
        self.keep(edition, is_last);
    }

    /// Holds the revision that it is fetching, if it has all the editions of that. Returns whether it does.
    pub(crate) fn hold_if_whole(&mut self, manifest: Manifest, log: &mut Log) -> bool {
        let (number, floor, needed) = (manifest.revision, self.floor, manifest.editions());
        self.erase_unheld(|id| !needed.contains(&id), log);
        let Some(revision) = Revision::assemble(manifest, &self.editions) else { return false };
        self.partial.take().inspect(|outdated| outdated.erase(log));
        self.held.insert(number, revision);
        self.forget(|other| other != floor && other != number, log);
        if floor > 0 && self.in_effect().is_none() {
            self.settle(floor, log);
        }
        true
    }
}
