//! The writes that have not been proposed yet.

use loom_pages::{Batch, Write, same_key, writes};
use loom_protocol::Path;
use loom_units::HashMap;

use super::layout::{DEAD_LETTER_TALLY, EXISTS, Key, page_key};
use super::{Piece, Share};
use crate::AttemptId;
use crate::upkeep::Tally;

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
    pub(crate) taps: Vec<Tap>,
}

/// Copies every write to a piece that is being moved.
pub(crate) struct Tap {
    pub(crate) attempt: AttemptId,
    pub(crate) piece: Piece,
    pub(crate) batch: Batch,
    /// Every page that went through, and whether it holds a context that exists.
    pub(crate) pages: HashMap<Key, bool>,
    /// How many dead letters those pages have that have any.
    pub(crate) dead_letters: HashMap<Key, u64>,
    pub(crate) share: Share,
}

impl Tap {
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
                self.dead_letters.insert(page.into(), Tally::from_cell(Some(tally)).count);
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

    /// Writes to the page of the context at `path`.
    #[inline]
    pub(crate) fn write(&mut self, path: &Path, write: Write<'_>) {
        let text = path.as_str().as_bytes();
        if !same_key(self.page.split_last().map_or(&[], |(_, path)| path), text) {
            self.page = page_key(path);
        }
        self.batch.write(&self.page, write);
        if !self.taps.is_empty() {
            self.tap(path.as_str(), &page_key(path), write);
        }
    }

    /// Writes to a chunk of the outputs of the context at `path`, or to a page of its retry records.
    #[inline]
    pub(crate) fn write_output(&mut self, path: &str, page: &[u8], write: Write<'_>) {
        self.outputs.write(page, write);
        self.tap(path, page, write);
    }

    #[inline]
    fn tap(&mut self, path: &str, page: &[u8], write: Write<'_>) {
        for tap in self.taps.iter_mut().filter(|tap| tap.piece.covers(path)) {
            tap.write(page, write);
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
