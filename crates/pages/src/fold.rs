//! Drops the writes that later ones undo. Every copy does this to every write, so it is kept lean.

use loom_units::table_hash;
use smallvec::{SmallVec, smallvec};

use crate::key;
use crate::write::{Malformed, Write};

/// Most pages have this few cells written between two squashes, and then need no allocation.
const FEW_CELLS: usize = 32;

/// The page that these runs build from nothing, one after another, as a run of sorted puts. Empty if no cell is left.
pub fn fold(runs: &[&[u8]]) -> Result<Vec<u8>, Malformed> {
    // The first run is usually a stored page, which is sorted already and mostly stays as it is.
    let (first, later) = runs.split_first().map_or((&[][..], runs), |(first, later)| (*first, later));
    let mut latest = Latest::new();
    later.iter().try_for_each(|run| latest.take(run))?;
    if let Some(page) = latest.merge_into(first)? {
        return Ok(page);
    }
    let mut latest = Latest::new();
    runs.iter().try_for_each(|run| latest.take(run))?;
    Ok(latest.merge_into(&[])?.unwrap_or_default())
}

/// Appends to `shorter` a run with the same effect as `run` on any page, without the writes that later ones undo.
pub fn squash(run: &[u8], shorter: &mut Vec<u8>) -> Result<(), Malformed> {
    let mut latest = Latest::new();
    latest.take(run)?;
    latest.clears.iter().for_each(|prefix| Write::Clear(prefix).encode(shorter));
    for &(key, put) in &latest.cells {
        if !put.is_empty() {
            shorter.extend_from_slice(put);
        } else if !latest.clears.iter().any(|prefix| key.starts_with(prefix)) {
            Write::Remove(key).encode(shorter);
        }
    }
    Ok(())
}

/// The prefixes that were cleared, and each cell's last write since then.
struct Latest<'a> {
    clears: SmallVec<[&'a [u8]; 2]>,
    /// Each one's key, and its encoded put or nothing.
    cells: SmallVec<[(&'a [u8], &'a [u8]); FEW_CELLS]>,
    /// Open addressing: each holds a place in `cells`, plus one.
    table: SmallVec<[u32; 2 * FEW_CELLS]>,
}

impl<'a> Latest<'a> {
    #[inline]
    fn new() -> Self {
        Self { clears: SmallVec::new(), cells: SmallVec::new(), table: SmallVec::from_buf([0; 2 * FEW_CELLS]) }
    }

    fn take(&mut self, mut run: &'a [u8]) -> Result<(), Malformed> {
        while !run.is_empty() {
            let whole = run;
            match Write::decode(&mut run)? {
                Write::Put(key, _) => self.set(key, &whole[..whole.len() - run.len()]),
                Write::Remove(key) => self.set(key, &[]),
                Write::Clear(prefix) => self.clear(prefix),
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn set(&mut self, key: &'a [u8], put: &'a [u8]) {
        let (table, cells) = (&mut self.table[..], &mut self.cells[..]);
        let at = probe(table, cells, key);
        if let Some(known) = table[at].checked_sub(1) {
            cells[known as usize].1 = put;
            return;
        }
        table[at] = cells.len() as u32 + 1;
        self.cells.push((key, put));
        if 2 * self.cells.len() > self.table.len() {
            self.grow();
        }
    }

    #[cold]
    fn grow(&mut self) {
        self.table = smallvec![0; 8 * self.table.len()];
        self.cells.reserve(self.table.len() / 2 - self.cells.len());
        for (&(key, _), place) in self.cells.iter().zip(1..) {
            let at = probe(&self.table, &self.cells, key);
            self.table[at] = place;
        }
    }

    fn clear(&mut self, prefix: &'a [u8]) {
        self.cells.iter_mut().filter(|(key, _)| key.starts_with(prefix)).for_each(|(_, put)| *put = &[]);
        self.clears.retain(|narrower| !narrower.starts_with(prefix));
        self.clears.push(prefix);
    }

    /// None if `stored` is not a run of sorted puts.
    fn merge_into(&mut self, stored: &[u8]) -> Result<Option<Vec<u8>>, Malformed> {
        let (clears, cells) = (&self.clears[..], &mut self.cells[..]);
        cells.sort_unstable_by(|a, b| key::compare(a.0, b.0));
        let mut page = Vec::with_capacity(stored.len() + cells.iter().map(|(_, put)| put.len()).sum::<usize>());
        let (mut changes, mut previous) = (&cells[..], None);
        // The stored cells from `kept` up to `rest` stay, and are copied in one piece.
        let (mut kept, mut rest) = (stored, stored);
        while !rest.is_empty() {
            let before = rest;
            let Write::Put(key, _) = Write::decode(&mut rest)? else { return Ok(None) };
            if previous.replace(key).is_some_and(|previous| key::compare(previous, key).is_ge()) {
                return Ok(None);
            }
            let mut is_replaced = clears.iter().any(|prefix| key.starts_with(prefix));
            while let [(changed, put), later @ ..] = changes
                && key::compare(changed, key).is_le()
            {
                page.extend_from_slice(&kept[..kept.len() - before.len()]);
                page.extend_from_slice(put);
                (kept, changes, is_replaced) = (before, later, is_replaced || key::same(changed, key));
            }
            if is_replaced {
                page.extend_from_slice(&kept[..kept.len() - before.len()]);
                kept = rest;
            }
        }
        page.extend_from_slice(kept);
        changes.iter().for_each(|(_, put)| page.extend_from_slice(put));
        Ok(Some(page))
    }
}

#[inline]
fn probe(table: &[u32], cells: &[(&[u8], &[u8])], key: &[u8]) -> usize {
    let mut at = table_hash(key) as usize & (table.len() - 1);
    while table[at] != 0 && !key::same(cells[table[at] as usize - 1].0, key) {
        at = (at + 1) & (table.len() - 1);
    }
    at
}
