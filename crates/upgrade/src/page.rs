//! Converts one page, a stretch at a time.

use std::collections::BTreeMap;

use loom_layout::layout::{
    DEAD_LETTER, DEAD_LETTER_TALLY, Damaged, EARLIER_FORWARDINGS, Key, ORPHANED_TASK, ORPHANED_TASK_BYTES, OwnPage,
    PRISTINE, STATE, digest_of_cell, encode, parse_page_key, write_counter,
};
use loom_layout::records::{DeadLetterTally, Record, StoredLetter, share_key};
use loom_pages::{Cells, Write};
use loom_protocol::Path;

use crate::cells::{self, Origin};
use crate::tables;

/// Whether any cell of the page with this key may change.
pub(crate) fn changes(page: &[u8]) -> bool {
    OwnPage::of(page).is_some() || tables::CONVERSIONS.iter().any(|(table, _)| *table == page)
}

/// A page whose cells are new before some key, and old from there on.
pub(crate) struct Page {
    cells: Cells,
    /// The writes that have not been taken yet.
    pub(crate) run: Vec<u8>,
}

impl Page {
    pub(crate) fn new(cells: Cells) -> Self {
        Self { cells, run: Vec::new() }
    }

    /// Converts the cells from the key `from` on, until the run has `room` bytes. Returns the key of the first that is left.
    pub(crate) fn convert(&mut self, page: &[u8], from: &[u8], room: usize) -> Result<Option<Key>, Damaged> {
        if let Some((_, conversion)) = tables::CONVERSIONS.iter().find(|(table, _)| *table == page) {
            return self.each(&[], from, room, |page, key, old| {
                page.write(Write::Put(key, &conversion(old)?));
                Ok(())
            });
        }
        let (address, _) = parse_page_key(page).ok_or(Damaged)?;
        for &(prefix, _) in cells::CONVERSIONS {
            let left = match prefix {
                EARLIER_FORWARDINGS if from > prefix => None,
                // One of these may become several with later keys, so all are read before any is written.
                EARLIER_FORWARDINGS => {
                    let all = Vec::from_iter(self.cells.scan(prefix).map(|(key, old)| (Key::from(key), old.to_vec())));
                    all.iter().try_for_each(|(key, old)| self.convert_cell(&address, key, old))?;
                    None
                }
                _ => self.each(prefix, from, room, |page, key, old| page.convert_cell(&address, key, old))?,
            };
            if left.is_some() {
                return Ok(left);
            }
        }
        self.add_sizes_up().map(|()| None)
    }

    fn each(
        &mut self,
        prefix: &[u8],
        from: &[u8],
        room: usize,
        mut convert: impl FnMut(&mut Self, &[u8], &[u8]) -> Result<(), Damaged>,
    ) -> Result<Option<Key>, Damaged> {
        let mut next = Key::from(from.max(prefix));
        loop {
            let cell = self.cells.scan_from(&next).next().filter(|(key, _)| key.starts_with(prefix));
            let Some((key, old)) = cell.map(|(key, old)| (Key::from(key), old.to_vec())) else { return Ok(None) };
            if self.run.len() >= room {
                return Ok(Some(key));
            }
            convert(self, &key, &old)?;
            next = key;
            next.push(0);
        }
    }

    fn convert_cell(&mut self, address: &Path, key: &[u8], old: &[u8]) -> Result<(), Damaged> {
        let new = cells::convert(Origin { address, backup_ms: None }, key, old)?;
        if new.iter().all(|(new_key, _)| **new_key != *key) {
            self.write(Write::Remove(key));
        }
        for (new_key, value) in new {
            self.write(Write::Put(&new_key, &value));
            // A root that was pristine stays so, and any other does not become so.
            if let Some(digest) = self.cells.get(PRISTINE).filter(|_| key.starts_with(STATE)) {
                let digest = u64::from_le_bytes(digest.try_into().map_err(|_| Damaged)?);
                let digest = digest.wrapping_sub(digest_of_cell(key, old)).wrapping_add(digest_of_cell(key, &value));
                self.write(Write::Put(PRISTINE, &digest.to_le_bytes()));
            }
        }
        Ok(())
    }

    /// The sums over dead letters and orphaned tasks count bytes, and must come to nothing with the last of them.
    fn add_sizes_up(&mut self) -> Result<(), Damaged> {
        let (mut tally, mut shares) = (DeadLetterTally::default(), BTreeMap::<u64, usize>::new());
        for (key, cell) in self.cells.scan(DEAD_LETTER) {
            (tally.count, tally.bytes) = (tally.count + 1, tally.bytes + key.len() + cell.len());
            *shares.entry(StoredLetter::from_cell(cell)?.pending.caller).or_default() += key.len() + cell.len();
        }
        if tally.count > 0 {
            self.write(Write::Put(DEAD_LETTER_TALLY, &tally.to_cell()));
        }
        for (&caller, bytes) in shares.range(1..) {
            self.write(Write::Put(&share_key(caller), &encode(bytes)));
        }
        let orphaned: usize = self.cells.scan(ORPHANED_TASK).map(|(key, cell)| key.len() + cell.len()).sum();
        if orphaned > 0 {
            self.write(Write::Put(ORPHANED_TASK_BYTES, write_counter(orphaned as i128).bytes()));
        }
        Ok(())
    }

    fn write(&mut self, write: Write<'_>) {
        self.cells.apply(write);
        write.encode(&mut self.run);
    }
}
