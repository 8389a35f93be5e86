//! The writes that have not been proposed yet.

use loom_pages::{Batch, Write, same_key, writes};
use loom_protocol::Path;
use loom_units::HashMap;

use super::layout::{DEAD_LETTER_TALLY, DeadLetterTally, EXISTS, Key, page_key};
use super::{Share, Subtree};
use crate::message::AttemptId;

/// No job runs while the open batch is this large. A batch is one entry and an entry one packet, so one that no link
/// carries would stop the shard for good.
const FULL_BATCH_BYTES: usize = 16 << 20;

/// Gathers the next log entry. Batches are numbered from 1 within an engine's life.
#[derive(Default)]
pub(crate) struct Log {
    batch: Batch,
    /// Writes to pages of outputs and of retry records, kept apart so that they don't break up a context's own run of writes.
    outputs: Batch,
    /// The key of the context's page that was last written.
    page: Key,
    sealed: u64,
    pub(crate) committed: u64,
    pub(crate) captures: Vec<Capture>,
}

/// Copies every write to a subtree that is being moved.
pub(crate) struct Capture {
    pub(crate) attempt: AttemptId,
    pub(crate) subtree: Subtree,
    pub(crate) batch: Batch,
    /// Every page that went through, and whether it holds a context that exists.
    pub(crate) pages: HashMap<Key, bool>,
    /// How many dead letters those pages have that have any.
    pub(crate) dead_letters: HashMap<Key, u64>,
    pub(crate) share: Share,
}

impl Capture {
    /// Takes a whole page, as sorted puts.
    pub(crate) fn copy(&mut self, page: &[u8], run: &[u8]) {
        self.batch.extend(page, run);
        let mut keys = writes(run).flatten().map(Write::key).take_while(|&key| key <= EXISTS);
        *self.pages.entry_ref(page).or_default() |= keys.any(|key| key == EXISTS);
        for write in writes(run).flatten() {
            self.note_dead_letters(page, write);
        }
    }

    fn note_dead_letters(&mut self, page: &[u8], write: Write<'_>) {
        match write {
            Write::Put(DEAD_LETTER_TALLY, tally) => {
                self.dead_letters.insert(page.into(), DeadLetterTally::from_cell(Some(tally)).count);
            }
            Write::Remove(DEAD_LETTER_TALLY) => {
                self.dead_letters.remove(page);
            }
            _ => {}
        }
    }

    pub(crate) fn write(&mut self, page: &[u8], write: Write<'_>) {
        self.batch.write(page, write);
        self.note_dead_letters(page, write);
        let exists = self.pages.entry_ref(page).or_default();
        match write {
            Write::Put(EXISTS, _) => *exists = true,
            Write::Clear(prefix) if EXISTS.starts_with(prefix) => *exists = false,
            _ => {}
        }
    }
}

impl Log {
    /// The number of the batch that is being gathered.
    pub(crate) fn open(&self) -> u64 {
        self.sealed + 1
    }

    pub(crate) fn bytes(&self) -> usize {
        self.batch.len() + self.outputs.len()
    }

    pub(crate) fn capture_of(&mut self, attempt: AttemptId) -> &mut Capture {
        self.captures.iter_mut().find(|capture| capture.attempt == attempt).expect("a move that copies has a capture")
    }

    pub(crate) fn is_full(&self) -> bool {
        self.bytes() >= FULL_BATCH_BYTES
    }

    /// The oldest sealed batch has committed.
    pub(crate) fn note_commit(&mut self) {
        assert!(self.committed < self.sealed, "only a sealed batch can commit");
        self.committed += 1;
    }

    /// Writes to the page of the context at `path`.
    #[inline]
    pub(crate) fn write(&mut self, path: &Path, write: Write<'_>) {
        let text = path.as_str().as_bytes();
        if !same_key(self.page.split_last().map_or(&[], |(_, path)| path), text) {
            self.page = page_key(path);
        }
        self.batch.write(&self.page, write);
        if !self.captures.is_empty() {
            self.capture(path.as_str(), &page_key(path), write);
        }
    }

    /// Writes to a chunk of the outputs of the context at `path`, or to a page of its retry records.
    #[inline]
    pub(crate) fn write_output(&mut self, path: &str, page: &[u8], write: Write<'_>) {
        self.outputs.write(page, write);
        self.capture(path, page, write);
    }

    #[inline]
    fn capture(&mut self, path: &str, page: &[u8], write: Write<'_>) {
        for capture in self.captures.iter_mut().filter(|capture| capture.subtree.covers(path)) {
            capture.write(page, write);
        }
    }

    /// Writes to a page that no move carries away.
    pub(crate) fn write_table(&mut self, page: &[u8], write: Write<'_>) {
        self.batch.write(page, write);
    }

    pub(super) fn extend(&mut self, page: &[u8], run: &[u8]) {
        self.batch.extend(page, run);
    }

    pub(super) fn seal(&mut self) -> Vec<u8> {
        self.sealed += 1;
        // Outputs come first: the same batch may erase their pages, after a move.
        let mut batch = self.outputs.take();
        self.batch.take_into(&mut batch);
        batch
    }
}
