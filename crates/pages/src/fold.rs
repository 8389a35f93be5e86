//! Drops the writes that later ones undo.

use std::borrow::Cow;
use std::collections::BTreeMap;

use crate::write::{Malformed, Write, writes};
use crate::{Cells, series};

/// The page that these runs build from nothing, one after another, as a run of sorted puts. Empty if no cell is left.
pub fn fold(runs: &[&[u8]]) -> Result<Vec<u8>, Malformed> {
    let mut cells = Cells::default();
    for run in runs {
        cells.apply_run(run)?;
    }
    let mut page = Vec::with_capacity(cells.bytes());
    cells.encode(&[], &mut page);
    Ok(page)
}

/// What the writes since the last clearing come to, for one cell.
enum Latest<'a> {
    Put(Cow<'a, [u8]>),
    Remove,
    Join(Cow<'a, [u8]>),
}

/// Appends to `shorter` a run with the same effect as `run` on any page, without the writes that later ones undo.
pub fn squash(run: &[u8], shorter: &mut Vec<u8>) -> Result<(), Malformed> {
    let mut clears: Vec<&[u8]> = Vec::new();
    let mut cells = BTreeMap::new();
    for write in writes(run) {
        match write? {
            Write::Put(key, value) => drop(cells.insert(key, Latest::Put(value.into()))),
            Write::Remove(key) => drop(cells.insert(key, Latest::Remove)),
            Write::Join(key, other) => {
                let joined = |cell: Option<&[u8]>| series::join(cell, other).into();
                let latest = match cells.get(key) {
                    Some(Latest::Put(cell)) => Latest::Put(joined(Some(cell))),
                    Some(Latest::Remove) => Latest::Put(joined(None)),
                    Some(Latest::Join(earlier)) => Latest::Join(joined(Some(earlier))),
                    None => Latest::Join(other.into()),
                };
                cells.insert(key, latest);
            }
            Write::Clear(prefix) => {
                let cleared = cells.range(prefix..).map(|(&key, _)| key).take_while(|key| key.starts_with(prefix));
                for key in cleared.collect::<Vec<_>>() {
                    cells.remove(key);
                }
                clears.retain(|narrower| !narrower.starts_with(prefix));
                clears.push(prefix);
            }
        }
    }
    for prefix in &clears {
        Write::Clear(prefix).encode(shorter);
    }
    for (key, latest) in &cells {
        match latest {
            Latest::Put(value) => Write::Put(key, value).encode(shorter),
            Latest::Join(series) => Write::Join(key, series).encode(shorter),
            Latest::Remove if clears.iter().any(|prefix| key.starts_with(prefix)) => {}
            Latest::Remove => Write::Remove(key).encode(shorter),
        }
    }
    Ok(())
}
