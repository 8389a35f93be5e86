//! Makes a page of its stored form and later writes. Every copy does this to every write, so it is kept lean.

use smallvec::{SmallVec, smallvec};

use crate::key;
use crate::write::{Malformed, Write, writes};

/// Most pages have this few cells written between two folds, and then need no allocation.
const FEW_CELLS: usize = 32;

/// The page that these runs build from nothing, one after another, as a run of sorted puts. Empty if no cell is left.
pub fn fold(runs: &[&[u8]]) -> Result<Vec<u8>, Malformed> {
    let (stored, later) = match runs {
        [first, later @ ..] if is_folded(first) => (*first, later),
        _ => (&[][..], runs),
    };
    let mut page = Vec::new();
    fold_onto(stored, later.iter().copied(), &mut page)?;
    Ok(page)
}

/// Appends to `page` what `runs` make of `stored`, which must itself be the result of a fold.
pub fn fold_onto<'a>(stored: &[u8], runs: impl Iterator<Item = &'a [u8]>, page: &mut Vec<u8>) -> Result<(), Malformed> {
    let mut latest = Latest { clears: SmallVec::new(), cells: SmallVec::new(), table: smallvec![0; 2 * FEW_CELLS] };
    for mut run in runs {
        while !run.is_empty() {
            let whole = run;
            match Write::decode(&mut run)? {
                Write::Put(key, _) => latest.set(key, &whole[..whole.len() - run.len()]),
                Write::Remove(key) => latest.set(key, &[]),
                Write::Clear(prefix) => latest.clear(prefix),
            }
        }
    }
    latest.merge(stored, page)
}

fn is_folded(run: &[u8]) -> bool {
    let mut previous = None;
    writes(run).all(|write| matches!(write, Ok(Write::Put(key, _)) if previous.replace(key) < Some(key)))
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

    fn merge(&mut self, stored: &[u8], page: &mut Vec<u8>) -> Result<(), Malformed> {
        let (clears, cells) = (&self.clears[..], &mut self.cells[..]);
        cells.sort_unstable_by(|a, b| key::compare(a.0, b.0));
        let mut changes = &cells[..];
        // The stored cells from `kept` up to `rest` stay, and are copied in one piece.
        let mut kept = if clears.iter().any(|prefix| prefix.is_empty()) { &[] } else { stored };
        let mut rest = kept;
        while !rest.is_empty() && (!changes.is_empty() || !clears.is_empty()) {
            let before = rest;
            let Write::Put(key, _) = Write::decode(&mut rest)? else { return Err(Malformed) };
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
        Ok(())
    }
}

#[inline]
fn probe(table: &[u32], cells: &[(&[u8], &[u8])], key: &[u8]) -> usize {
    let mut at = key::hash(key) as usize & (table.len() - 1);
    while table[at] != 0 && !key::same(cells[table[at] as usize - 1].0, key) {
        at = (at + 1) & (table.len() - 1);
    }
    at
}
