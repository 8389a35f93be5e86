//! Drops the writes that later ones undo. Every copy does this to every write, so it is kept lean.

use std::cmp::Ordering;

use crate::key;
use crate::write::{Malformed, Write};

/// The page that these runs build from nothing, one after another, as a run of sorted puts. Empty if no cell is left.
pub fn fold(runs: &[&[u8]]) -> Result<Vec<u8>, Malformed> {
    // The first run is usually a stored page, which is sorted already and mostly stays as it is.
    let (first, later) = runs.split_first().map_or((&[][..], runs), |(first, later)| (*first, later));
    match Latest::of(later)?.merge_into(first)? {
        Some(page) => Ok(page),
        None => Ok(Latest::of(runs)?.merge_into(&[])?.unwrap_or_default()),
    }
}

/// Appends to `shorter` a run with the same effect as `run` on any page, without the writes that later ones undo.
pub fn squash(run: &[u8], shorter: &mut Vec<u8>) -> Result<(), Malformed> {
    let latest = Latest::of(&[run])?;
    latest.clears.iter().for_each(|prefix| Write::Clear(prefix).encode(shorter));
    for &(key, encoded) in &latest.cells {
        match encoded {
            Some(put) => shorter.extend_from_slice(put),
            None if latest.is_cleared(key) => {}
            None => Write::Remove(key).encode(shorter),
        }
    }
    Ok(())
}

/// The prefixes that were cleared, and each cell's last write since then: its key, and its encoding if it is a put.
struct Latest<'a> {
    clears: Vec<&'a [u8]>,
    cells: Vec<(&'a [u8], Option<&'a [u8]>)>,
}

impl<'a> Latest<'a> {
    fn of(runs: &[&'a [u8]]) -> Result<Self, Malformed> {
        let expected = runs.iter().map(|run| run.len()).sum::<usize>() / 32 + 8;
        let mut latest = Self { clears: Vec::new(), cells: Vec::with_capacity(expected) };
        // Open addressing: each holds a place in `cells`, plus one.
        let mut table = vec![0_u32; (2 * expected).next_power_of_two()];
        for mut run in runs.iter().copied() {
            while !run.is_empty() {
                let whole = run;
                let (key, encoded) = match Write::decode(&mut run)? {
                    Write::Put(key, _) => (key, Some(&whole[..whole.len() - run.len()])),
                    Write::Remove(key) => (key, None),
                    Write::Clear(prefix) => {
                        latest.clear(prefix);
                        continue;
                    }
                };
                let at = latest.probe(&table, key);
                if let Some(known) = table[at].checked_sub(1) {
                    latest.cells[known as usize].1 = encoded;
                    continue;
                }
                latest.cells.push((key, encoded));
                table[at] = latest.cells.len() as u32;
                if 2 * latest.cells.len() > table.len() {
                    table = vec![0; 4 * table.len()];
                    for (&(key, _), place) in latest.cells.iter().zip(1..) {
                        let at = latest.probe(&table, key);
                        table[at] = place;
                    }
                }
            }
        }
        Ok(latest)
    }

    #[inline]
    fn probe(&self, table: &[u32], key: &[u8]) -> usize {
        let mut at = key::hash(key) as usize & (table.len() - 1);
        while table[at] != 0 && !key::same(self.cells[table[at] as usize - 1].0, key) {
            at = (at + 1) & (table.len() - 1);
        }
        at
    }

    fn clear(&mut self, prefix: &'a [u8]) {
        self.cells.iter_mut().filter(|(key, _)| key.starts_with(prefix)).for_each(|(_, put)| *put = None);
        self.clears.retain(|narrower| !narrower.starts_with(prefix));
        self.clears.push(prefix);
    }

    #[inline]
    fn is_cleared(&self, key: &[u8]) -> bool {
        self.clears.iter().any(|prefix| key.starts_with(prefix))
    }

    /// None if `stored` is not a run of sorted puts.
    fn merge_into(mut self, stored: &[u8]) -> Result<Option<Vec<u8>>, Malformed> {
        self.cells.retain(|(_, put)| put.is_some() || !stored.is_empty());
        self.cells.sort_unstable_by(|a, b| key::compare(a.0, b.0));
        let added: usize = self.cells.iter().flat_map(|(_, put)| put).map(|put| put.len()).sum();
        let mut page = Vec::with_capacity(stored.len() + added);
        let (mut changes, mut previous) = (self.cells.iter().peekable(), None);
        // The stored cells from `kept` up to `rest` stay, and are copied in one piece.
        let (mut kept, mut rest) = (stored, stored);
        while !rest.is_empty() {
            let before = rest;
            let Write::Put(key, _) = Write::decode(&mut rest)? else { return Ok(None) };
            if previous.replace(key).is_some_and(|previous| key::compare(previous, key) != Ordering::Less) {
                return Ok(None);
            }
            let mut replaced = self.is_cleared(key);
            while let Some(&(changed, put)) = changes.next_if(|change| key::compare(change.0, key) != Ordering::Greater)
            {
                page.extend_from_slice(&kept[..kept.len() - before.len()]);
                page.extend_from_slice(put.unwrap_or_default());
                (kept, replaced) = (before, replaced || key::same(changed, key));
            }
            if replaced {
                page.extend_from_slice(&kept[..kept.len() - before.len()]);
                kept = rest;
            }
        }
        page.extend_from_slice(kept);
        changes.flat_map(|(_, put)| put).for_each(|put| page.extend_from_slice(put));
        Ok(Some(page))
    }
}
