//! Reads this shard's share of a snapshot, a chunk at a time.
//!
//! The subtrees tile the subtree, because a shard loses its snapshot when its share changes.

use loom_pages::Cells;
use loom_protocol::backup::{Chunk, Extent, Part, Read, Stage, UNSETTLED};
use loom_protocol::{Path, Payload, Rejection};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{Fragment, arguments, attempt_of, is_from_outside, lost, malformed, noted_progress, result};
use crate::expiry::Expiry;
use crate::state::layout::{
    self, EXISTS, EXPIRED_BEFORE, EXPIRED_STRETCHES, FOLLOW_UP, SHARD_FLOORS, TIMER, VERSION_FIELD, is_closed,
    is_record_page, page_key, parse_page_key, read_counter,
};
use crate::state::{Listing, ShardFloors, Snapshot, SomeKeys, State, Subtree};
use crate::txn::{SnapshotReads, SnapshotStatus};

/// No event runs while a chunk is read, so it is small, and takes few pages from the disk.
pub(crate) const CHUNK_BYTES: usize = 128 << 10;
pub(crate) const PAGES_PER_CHUNK: usize = 128;
/// Listing keys costs about the same for few or many.
const KEYS_AT_ONCE: usize = 8192;

/// The first byte that has not been read. A read can be repeated, since the reader keeps this.
#[derive(Default, Serialize, Deserialize)]
struct Cursor {
    /// The last page that was begun.
    page: Vec<u8>,
    unfinished: Option<Place>,
}

/// What the command of 0.1.0 may ask for. If it were ignored, that command would write a file that no restore takes.
#[derive(Deserialize)]
struct LeftOut {
    #[serde(default)]
    without: Vec<String>,
}

/// A cell's key, and an offset into its value.
type Place = (Vec<u8>, usize);

/// Runs the event that reads a chunk of the snapshot of `root`, and returns its result.
pub(crate) fn read_chunk(
    state: &mut State,
    reads: &SnapshotReads,
    root: &Path,
    args: &Payload,
) -> Result<Payload, Rejection> {
    let Read { snapshot, from } = arguments(args)?;
    if !arguments::<LeftOut>(args)?.without.is_empty() {
        return Err(Rejection::new(
            "bad_request",
            "a backup leaves no kinds out any more; take it again, with no --without",
        ));
    }
    let attempt = attempt_of(&snapshot)?;
    let mut cursor: Cursor =
        from.map(|from| postcard::from_bytes(&from)).transpose().map_err(malformed)?.unwrap_or_default();
    let index = state.snapshots.iter().position(|it| it.attempt == attempt && it.prefix.contains(root));
    let index = index.ok_or_else(lost)?;
    let extent = Extent::subtree(state.snapshots[index].prefix.clone());
    let (subtree, mut chunk, mut room) = (state.map.subtree(root), Chunk::default(), CHUNK_BYTES);
    // Pages can be listed only once they are committed. The reader comes again after this answer's commit.
    let is_ready =
        reads.status(attempt) == SnapshotStatus::Readable && state.log.committed >= state.snapshots[index].batch;
    if is_ready && cursor.page.is_empty() {
        chunk.parts.extend(expiry_part(&state.expiry, &state.floors, root));
        (chunk.beyond, chunk.beyond_shards) =
            subtree.holes.iter().map(|hole| (hole.prefix.clone(), hole.shard.0)).unzip();
    }
    for _ in (0..PAGES_PER_CHUNK).filter(|_| is_ready) {
        if cursor.unfinished.is_none() {
            let Some(page) = page_after(state, index, root, &cursor.page) else {
                state.snapshots[index].listings.remove(root);
                return Ok(result(&chunk));
            };
            cursor.page = page;
        }
        if let Some((part, version)) = read_page(state, index, &subtree, &extent, &mut cursor, &mut room)? {
            if let Some((kind, _)) = part.context.last().filter(|_| part.exists) {
                let least = chunk.least_versions.entry(kind.into()).or_insert(version);
                *least = version.min(*least);
            }
            chunk.parts.push(part);
        }
        if cursor.unfinished.is_some() {
            break;
        }
    }
    Ok(result(&Chunk { next: Some(layout::encode(&cursor).into_vec().into()), ..chunk }))
}

/// Calls that were forgotten here must stay `expired` after a restore, even into a cluster with a longer window.
/// This comes first in its subtree, and moves take it along from there.
pub(crate) fn expiry_part(expiry: &Expiry, floors: &ShardFloors, root: &Path) -> Option<Part> {
    let (mut cells, floors) = (Vec::new(), floors.list());
    let mut add = |key: &[u8], value: &[u8]| cells.extend(layout::encode(&Fragment { key, value, is_last: true }));
    if expiry.end() > 0 {
        add(EXPIRED_BEFORE, &layout::encode(&expiry.end()));
        add(EXPIRED_STRETCHES, &layout::encode(&expiry.expired_stretches()));
    }
    if !floors.is_empty() {
        add(SHARD_FLOORS, &layout::encode(&floors));
    }
    (!cells.is_empty()).then(|| Part { context: root.clone(), exists: false, sleeps: false, cells: cells.into() })
}

/// A part whose import expires the calls to the subtree of `root` that are dated before `unix_ms`, unless they have records.
pub fn part_that_expires(root: &Path, unix_ms: u64) -> Part {
    let cells = layout::encode(&Fragment { key: EXPIRED_BEFORE, value: &layout::encode(&unix_ms), is_last: true });
    Part { context: root.clone(), exists: false, sleeps: false, cells: cells.into_vec().into() }
}

fn page_after(state: &mut State, snapshot: usize, root: &Path, after: &[u8]) -> Option<Vec<u8>> {
    if let Some(next) = state.snapshots[snapshot].listings.get(root).and_then(|listing| listing.following(after)) {
        return next.cloned();
    }
    let prefix = page_key(root).into_vec();
    let keys = state.committed.some_keys(&prefix, Some(after).filter(|after| !after.is_empty()), KEYS_AT_ONCE);
    let SomeKeys { mut keys, may_be_more } = state.checked(keys);
    let last = keys.last().filter(|_| may_be_more).cloned();
    // A page that has been erased since the cut is no longer listed, but it was copied first.
    let Snapshot { before, records_before, listings, .. } = &mut state.snapshots[snapshot];
    let copied = before.keys().filter(|path| root.contains(path)).map(|path| page_key(path).into_vec());
    let copied = copied.chain(records_before.keys().filter(|key| key.starts_with(&prefix)).map(|key| key.to_vec()));
    keys.extend(copied.filter(|key| after < key.as_slice() && last.as_ref().is_none_or(|last| key <= last)));
    keys.sort();
    keys.dedup();
    let first = keys.first().cloned();
    listings.insert(root.clone(), Listing { after: after.into(), keys, reaches_end: last.is_none() });
    first
}

/// Also returns the version of the state in that page.
fn read_page(
    state: &mut State,
    snapshot: usize,
    subtree: &Subtree,
    extent: &Extent,
    cursor: &mut Cursor,
    room: &mut usize,
) -> Result<Option<(Part, u32)>, Rejection> {
    let from = cursor.unfinished.take().unwrap_or_default();
    let page = parse_page_key(&cursor.page)
        .filter(|(path, number)| number.is_none_or(is_record_page) && subtree.covers(path.as_str()));
    let Some((path, number)) = page else { return Ok(None) };
    let was_used = match number {
        Some(number) => state.was_record_page_used(&path, number),
        None => state.was_used(&path),
    };
    let Some(home) = state.open(&path) else { return Ok(None) };
    let slot = number.map_or(home, |number| state.open_record_page(home, number));
    let attempt = state.snapshots[snapshot].attempt;
    if number.is_none() {
        check_restored(state.cells_at_cut(attempt, slot), &path, extent)?;
    }
    *room = room.saturating_sub(cursor.page.len());
    let mut part = Part { context: path, exists: false, sleeps: false, cells: ByteBuf::new() };
    let cells = state.cells_at_cut(attempt, slot);
    let version = read_counter(cells.get(&VERSION_FIELD.prefix())).unwrap_or(0).clamp(1, u32::MAX.into()) as u32;
    cursor.unfinished = copy_cells(cells, extent, from, room, &mut part);
    // A backup must not push the pages that are in use out of memory.
    state.end_look(slot, was_used, !was_used && cursor.unfinished.is_none());
    Ok((!part.cells.is_empty()).then_some((part, version)))
}

/// A backup has no marks, so what a restore has only half loaded or not yet listed would come back open.
fn check_restored(cells: &Cells, path: &Path, extent: &Extent) -> Result<(), Rejection> {
    let has_begun = noted_progress(cells).is_some_and(|noted| (Stage::Naming..Stage::Waking).contains(&noted.stage));
    if has_begun || (*path == extent.root && is_closed(cells)) {
        return Err(Rejection::new(
            UNSETTLED,
            format!("a restore has not finished with {path}; wait for it, or resume it"),
        ));
    }
    Ok(())
}

/// Fills `part` from a place in the page on. If the room runs out, returns the place where it did.
pub(crate) fn copy_cells(
    cells: &Cells,
    extent: &Extent,
    (first, mut offset): Place,
    room: &mut usize,
    part: &mut Part,
) -> Option<Place> {
    for (key, value) in cells.scan_from(&first).filter(|(key, _)| is_backed_up(extent, key)) {
        let rest = value.get(offset..).unwrap_or_default();
        let taken = &rest[..rest.len().min(*room)];
        let is_last = taken.len() == rest.len();
        // A cell is split only if no chunk could hold it whole.
        if *room > 0 && (is_last || value.len() > CHUNK_BYTES / 2) {
            let fragment = layout::encode(&Fragment { key, value: taken, is_last });
            part.cells.extend_from_slice(&fragment);
            part.exists |= key == EXISTS;
            part.sleeps |= key.starts_with(TIMER) || key.starts_with(FOLLOW_UP);
            (*room, offset) = (room.saturating_sub(fragment.len()), offset + taken.len());
            if is_last {
                offset = 0;
                continue;
            }
        }
        return Some((key.into(), offset));
    }
    None
}

fn is_backed_up(extent: &Extent, key: &[u8]) -> bool {
    !layout::is_never_backed_up(key) && !is_from_outside(extent, key)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::layout::OUTPUTS;

    #[test]
    fn chunks_of_any_size_add_up_to_the_page() {
        let mut cells = Cells::default();
        let sizes = [0, 1, 3 * CHUNK_BYTES, 1000, CHUNK_BYTES / 2, 0, CHUNK_BYTES, 7];
        let whole: Vec<_> = (0..).zip(sizes).map(|(n, size)| (vec![0, 0x80, n], vec![n; size])).collect();
        whole.iter().for_each(|(key, value)| cells.put(key, value, |_| {}));
        cells.put(OUTPUTS, b"left out", |_| {});

        for first_room in [0, 1, 999, CHUNK_BYTES] {
            let (mut next, mut room) = (Some(Place::default()), first_room);
            let (mut read, mut staged) = (Vec::new(), Vec::new());
            while let Some(from) = next {
                let mut part = Part { context: Path::root(), exists: false, sleeps: false, cells: ByteBuf::new() };
                next = copy_cells(&cells, &Extent::default(), from, &mut room, &mut part);
                assert!(part.cells.len() < CHUNK_BYTES + 100);
                let mut rest = &part.cells[..];
                while let Ok((Fragment { key, value, is_last }, later)) = postcard::take_from_bytes(rest) {
                    staged.extend_from_slice(value);
                    read.extend(is_last.then(|| (key.to_vec(), std::mem::take(&mut staged))));
                    rest = later;
                }
                room = CHUNK_BYTES;
            }
            assert!(read == whole);
        }
    }
}
