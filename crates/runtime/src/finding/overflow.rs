//! Keeps a change of the directory small, however many contexts share a name.
//!
//! A name's entry takes a few paths. Each further one has an entry of its own, under the name and a digest of the path.

use std::ops::Bound::{Excluded, Included};

use loom_engine::{Collection, End, FieldId, Scope};
use loom_protocol::Path;

use super::Entry;
use crate::cell::Cell;

const OVERFLOW: FieldId = FieldId::of("overflow");
const PATHS_PER_ENTRY: usize = 16;

/// Changes the count of `path`, wherever that is kept. `entry` is that of the name `key`, which is not unique.
pub(super) fn change_count(bucket: &Scope, key: &str, entry: &mut Entry, path: Path, change: impl FnOnce(i64) -> i64) {
    let own_key = [key.as_bytes(), &[0], &loom_units::stable_digest(path.as_str().as_bytes()).to_be_bytes()].concat();
    let cell = Cell::new(bucket, OVERFLOW, &own_key);
    let own = || cell.take::<Entry>().or_else(|| (entry.len() >= PATHS_PER_ENTRY).then(Entry::new));
    let Some(mut own) = (!entry.contains_key(&path)).then(own).flatten() else { return set_count(entry, path, change) };
    set_count(&mut own, path, change);
    if !own.is_empty() {
        cell.write(&own);
    }
}

pub(super) fn set_count(entry: &mut Entry, path: Path, change: impl FnOnce(i64) -> i64) {
    let count = change(entry.remove(&path).unwrap_or(0));
    if count != 0 {
        entry.insert(path, count);
    }
}

/// The counts of the name `key` that are not in its entry.
pub(super) fn counts(bucket: &Scope, key: &str) -> impl Iterator<Item = (Path, i64)> {
    let [first, end] = [0, 1].map(|byte| [key.as_bytes(), &[byte]].concat());
    let mut rest = Collection::Entries(OVERFLOW).between(Included(&first), Excluded(&end));
    let keys = std::iter::from_fn(move || bucket.next(&mut rest, End::Front, |key, _| key.to_vec()));
    keys.flat_map(|key| Cell::new(bucket, OVERFLOW, &key).read::<Entry>().unwrap_or_default())
}
