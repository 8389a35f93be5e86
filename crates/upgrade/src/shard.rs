//! Walks a shard's pages in the order of their keys. Each batch logs how far it has come, so no cell is converted twice, whoever leads.

use std::collections::VecDeque;

use loom_engine::stored::read_table;
use loom_engine::{Committed, Damaged};
use loom_layout::layout::PRESENT_FORM;
use loom_layout::layout::{FORM, Key, SHARD_PAGE, decode, encode};
use loom_pages::{Batch, Cells, Write};
use loom_units::Term;
use serde::{Deserialize, Serialize};

use crate::page::{self, Page};
use crate::tables;

/// A cell of the shard's own page, while an upgrade is under way: its [`Cursor`].
const CURSOR: &[u8] = b"upgrade";
/// Cells of that page which salvages have left: the era of the last after which the shard corrected its map, and a list of eras.
const SURVEYED_ERA: &[u8] = b"surveyed";
const ERAS: &[u8] = b"eras";
/// One batch reads no further page once it has read so much, so that it takes a few milliseconds.
const READ_BYTES: usize = 1 << 20;
const KEYS_AT_ONCE: usize = 1024;
/// What finding a page counts for.
const PAGE_BYTES: usize = 1 << 10;

/// All that comes before it is new.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Cursor {
    /// The last page that was begun.
    page: Vec<u8>,
    /// Its first old cell, unless it is finished.
    cell: Option<Key>,
}

impl Cursor {
    /// None if the shard has nothing old, or else a form that only a later release knows.
    fn of(pages: &dyn Committed) -> Result<Option<Self>, Damaged> {
        let own = read_table(pages, SHARD_PAGE)?;
        if own.is_empty() || own.get(FORM).is_some() {
            return Ok(None);
        }
        Ok(Some(own.get(CURSOR).map(decode).transpose()?.unwrap_or_default()))
    }

    /// The key from which on a page's cells are old, if any may be.
    fn first_old_cell(&self, page: &[u8]) -> Option<&[u8]> {
        let first = if page == self.page { self.cell.as_deref() } else { (page > &self.page[..]).then_some(&[][..]) };
        first.filter(|_| page::changes(page))
    }
}

/// Whether an earlier release has salvaged a shard that is in `term`, and has not corrected its map since. That may lack moves, so
/// the shard would own what another owns too.
pub fn is_salvage_unfinished(term: Term, pages: &dyn Committed) -> Result<bool, Damaged> {
    let own = read_table(pages, SHARD_PAGE)?;
    Ok(own.get(FORM).is_none() && term.era() > own.get(SURVEYED_ERA).map(decode).transpose()?.unwrap_or(0))
}

/// What a leader has yet to propose before an engine can open its shard.
pub struct Upgrade {
    cursor: Cursor,
    /// The cursor's page, once it has been read and until it is finished.
    page: Option<Page>,
    /// The keys that follow it, as far as they have been listed, and whether there may be more.
    keys: VecDeque<Vec<u8>>,
    may_be_more: bool,
    is_finished: bool,
}

impl Upgrade {
    /// None if there is nothing to do. All that was committed before `term` must have been applied to the pages.
    pub fn of(term: Term, pages: &dyn Committed) -> Result<Option<Self>, Damaged> {
        if is_salvage_unfinished(term, pages)? {
            tracing::error!(
                "an earlier release has not finished salvaging this shard; finish that with it, or run `loom rescue`"
            );
            return Err(Damaged);
        }
        Ok(Cursor::of(pages)?.map(|cursor| {
            let keys = tables::CONVERSIONS.iter().map(|(table, _)| table.to_vec()).filter(|table| *table > cursor.page);
            Self { keys: keys.collect(), cursor, page: None, may_be_more: true, is_finished: false }
        }))
    }

    /// Whether the last batch has been made.
    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// The next batch, which has about `room` bytes at most, or one cell. It does not matter whether `pages` have the earlier ones yet.
    pub fn next_batch(&mut self, pages: &dyn Committed, room: usize) -> Result<Vec<u8>, Damaged> {
        assert!(!self.is_finished, "nothing is converted twice");
        let (mut batch, mut read) = (Batch::default(), 0);
        while batch.len() < room && read < READ_BYTES {
            if self.cursor.cell.is_none() {
                let Some(next) = self.next_key(pages)? else {
                    return self.finish(pages, batch);
                };
                read += PAGE_BYTES;
                self.cursor = Cursor { cell: page::changes(&next).then(Key::new), page: next };
            }
            let Some(from) = self.cursor.cell.take() else { continue };
            let mut page = match self.page.take() {
                Some(page) => page,
                None => Page::new(read_table(pages, &self.cursor.page).inspect(|cells| read += cells.bytes())?),
            };
            self.cursor.cell = page.convert(&self.cursor.page, &from, room - batch.len())?;
            if !page.run.is_empty() {
                batch.extend(&self.cursor.page, &std::mem::take(&mut page.run));
            }
            self.page = self.cursor.cell.is_some().then_some(page);
        }
        batch.write(SHARD_PAGE, Write::Put(CURSOR, &encode(&self.cursor)));
        Ok(batch.take())
    }

    fn next_key(&mut self, pages: &dyn Committed) -> Result<Option<Vec<u8>>, Damaged> {
        if self.keys.is_empty() && self.may_be_more {
            let after = Some(&self.cursor.page[..]).filter(|page| page.starts_with(b"/"));
            let listed = pages.some_keys(b"/", after, KEYS_AT_ONCE)?;
            (self.keys, self.may_be_more) = (listed.keys.into(), listed.may_be_more);
        }
        Ok(self.keys.pop_front())
    }

    fn finish(&mut self, pages: &dyn Committed, mut batch: Batch) -> Result<Vec<u8>, Damaged> {
        tables::add_chores(pages, &mut batch)?;
        for cell in [CURSOR, SURVEYED_ERA, ERAS] {
            batch.write(SHARD_PAGE, Write::Remove(cell));
        }
        batch.write(SHARD_PAGE, Write::Put(FORM, &[PRESENT_FORM]));
        self.is_finished = true;
        Ok(batch.take())
    }
}

/// Pages that nobody leads, whose contexts, intents and decisions are read as if the shard's upgrade had ended.
pub struct Upgraded<P> {
    pages: P,
    cursor: Option<Cursor>,
}

impl<P: Committed> Upgraded<P> {
    /// The upgrade may be under way, or may have ended or never begun.
    pub fn new(pages: P) -> Result<Self, Damaged> {
        Ok(Self { cursor: Cursor::of(&pages)?, pages })
    }
}

impl<P: Committed> Committed for Upgraded<P> {
    fn read(&self, key: &[u8]) -> Result<Vec<u8>, Damaged> {
        let mut run = self.pages.read(key)?;
        if let Some(from) = self.cursor.as_ref().and_then(|cursor| cursor.first_old_cell(key)) {
            let mut page = Page::new(Cells::from_run(&run).map_err(|_| Damaged)?);
            page.convert(key, from, usize::MAX)?;
            run.extend(page.run);
        }
        Ok(run)
    }

    fn keys(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Result<Vec<Vec<u8>>, Damaged> {
        self.pages.keys(prefix, after, limit)
    }
}
