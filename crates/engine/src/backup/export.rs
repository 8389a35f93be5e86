//! Turns a shard's pages, as they were at a cut, into the parts of a backup. It needs no engine, so any replica can do it.

use std::collections::VecDeque;

use loom_pages::Cells;
use loom_protocol::backup::{Extent, Part, Progress, Stage, Stretch, UNSETTLED};
use loom_protocol::{Path, Rejection};
use loom_units::ShardId;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{CHUNK_BYTES, Fragment, is_from_outside, malformed};
use crate::background::{arrival_for_backup, leads_to_a_context};
use crate::expiry::Expiry;
use crate::records::{Damage, Record};
use crate::state::layout::{
    self, Backup, CHANGE_OF_HANDS, EXISTS, EXPIRED_BEFORE, EXPIRED_STRETCHES, EXPIRY, INCARNATIONS, RESTORED_ARRIVAL,
    RESTORING, SHARD_FLOORS, SHARD_PAGE, VERSION_FIELD, is_closed, is_record_page, page_key, parse_page_key,
    read_counter, rules_of,
};
use crate::state::{Committed, Damaged, Map, ShardFloors, read_map, read_table};

/// A chunk of a backup is closed at so many pages.
pub const PAGES_PER_CHUNK: usize = 128;
/// Listing keys costs about the same for few or many.
const KEYS_AT_ONCE: usize = 8192;

/// Reads one shard's share of the backup of a subtree.
pub struct Export {
    shard: ShardId,
    extent: Extent,
    /// Where the last read ended. The rest only spares a read from there some work.
    cursor: Cursor,
    /// The keys that follow the cursor's page, as far as they have been listed.
    keys: VecDeque<Vec<u8>>,
    /// The cursor's page, if it is unfinished.
    cells: Option<Cells>,
}

/// The first byte that has not been read. It means the same at every replica.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Cursor {
    /// The last page that was begun.
    page: Vec<u8>,
    unfinished: Option<Place>,
}

/// A cell's key, and an offset into its value.
type Place = (Vec<u8>, usize);

/// Why an [`Export`] gave nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ExportError {
    /// This replica can't give the pages, though another may.
    Unreadable,
    /// No backup can be made of them. With a code, and a message.
    Refused(String, String),
    /// This replica can give the pages once other backups have ended.
    Busy,
}

impl From<Damaged> for ExportError {
    fn from(_: Damaged) -> Self {
        Self::Unreadable
    }
}

impl From<Rejection> for ExportError {
    fn from(rejection: Rejection) -> Self {
        Self::Refused(rejection.code.to_string(), rejection.message)
    }
}

impl Export {
    /// For the share that `shard` has of the subtree at `root`.
    pub fn new(shard: ShardId, root: Path) -> Self {
        Self { shard, extent: Extent::subtree(root), cursor: Cursor::default(), keys: VecDeque::new(), cells: None }
    }

    /// Reads about `bytes`, from the start or from an earlier [`Stretch::next`]. `pages` must be the same each time.
    pub fn read(&mut self, pages: &dyn Committed, from: Option<&[u8]>, bytes: usize) -> Result<Stretch, ExportError> {
        let cursor: Cursor = from.map(postcard::from_bytes).transpose().map_err(malformed)?.unwrap_or_default();
        // After an error, nothing is left that the next read could rely on.
        let mut export = std::mem::replace(self, Self::new(self.shard, self.extent.root.clone()));
        if cursor != export.cursor {
            (export.cursor, export.keys, export.cells) = (cursor, VecDeque::new(), None);
        }
        let (map, mut read) = (Map::of(self.shard, &read_map(pages)?), Gathered::default());
        if from.is_none() {
            export.begin(pages, &map, &mut read)?;
        }
        while export.read_part(pages, &map, &mut read)? {
            if read.bytes >= bytes {
                read.stretch.next = Some(layout::encode(&export.cursor).into_vec().into());
                *self = export;
                break;
            }
        }
        Ok(read.stretch)
    }

    /// Checks that the root exists, and gives the expired dates of each subtree that the shard has.
    fn begin(&self, pages: &dyn Committed, map: &Map, read: &mut Gathered) -> Result<(), ExportError> {
        let root = &self.extent.root;
        if map.owns(root) && !root.is_root() && read_table(pages, &page_key(root))?.get(EXISTS).is_none() {
            return Err(Rejection::new("no_such_context", format!("there is no context {root}")).into());
        }
        let expiry = read_table(pages, SHARD_PAGE)?.get(EXPIRY).map(layout::decode).transpose()?.unwrap_or_default();
        let floors = ShardFloors::load(pages)?;
        let is_top = |path: &&Path| path.parent().is_some_and(|owner| !map.owns(&owner));
        let tops = std::iter::once(root).chain(map.beneath(root).map(|route| &route.prefix).filter(is_top));
        for part in tops.filter(|top| map.owns(top)).filter_map(|top| expiry_part(&expiry, &floors, top)) {
            read.add(part);
        }
        Ok(())
    }

    /// Reads the next part, or passes over a page that has none. False at the end.
    ///
    /// A page is divided into parts without regard to the pages before it. So one that has not changed gives the same parts in
    /// every backup.
    fn read_part(&mut self, pages: &dyn Committed, map: &Map, read: &mut Gathered) -> Result<bool, ExportError> {
        let Self { extent, cursor, keys, .. } = self;
        if cursor.unfinished.is_none() {
            if keys.is_empty() {
                let after = Some(&cursor.page[..]).filter(|page| !page.is_empty());
                *keys = pages.keys(&page_key(&extent.root), after, KEYS_AT_ONCE)?.into();
            }
            let Some(page) = keys.pop_front() else { return Ok(false) };
            cursor.page = page;
        }
        read.bytes += cursor.page.len();
        let from = cursor.unfinished.take().unwrap_or_default();
        // The shard also has pages of subtrees that are arriving, or have left.
        let is_share = |path: &Path| extent.contains(path) && map.owns(path);
        let page = parse_page_key(&cursor.page).filter(|(path, it)| it.is_none_or(is_record_page) && is_share(path));
        let Some((path, number)) = page else { return Ok(true) };
        let cells = self.cells.take().map_or_else(|| read_table(pages, &cursor.page), Ok)?;
        if number.is_none() {
            check_restored(&cells, &path, extent)?;
        }
        let mut part = Part { context: path, exists: false, sleeps: false, cells: ByteBuf::new() };
        cursor.unfinished = copy_cells(&cells, extent, from, &mut { CHUNK_BYTES }, &mut part)?;
        if let Some((kind, _)) = part.context.last().filter(|_| part.exists) {
            let version =
                read_counter(cells.get(&VERSION_FIELD.prefix())).unwrap_or(0).clamp(1, u32::MAX.into()) as u32;
            let least = read.stretch.least_versions.entry(kind.into()).or_insert(version);
            *least = version.min(*least);
        }
        self.cells = cursor.unfinished.is_some().then_some(cells);
        if !part.cells.is_empty() {
            read.add(part);
        }
        Ok(true)
    }
}

/// What one read has so far.
#[derive(Default)]
struct Gathered {
    stretch: Stretch,
    bytes: usize,
    last_chunk_bytes: usize,
}

impl Gathered {
    fn add(&mut self, part: Part) {
        let bytes = part.cells.len() + part.context.as_str().len();
        self.bytes += bytes;
        self.last_chunk_bytes += bytes;
        match self.stretch.chunks.last_mut() {
            Some(chunk) if chunk.len() < PAGES_PER_CHUNK && self.last_chunk_bytes <= CHUNK_BYTES => chunk.push(part),
            _ => {
                self.stretch.chunks.push(vec![part]);
                self.last_chunk_bytes = bytes;
            }
        }
    }
}

/// Calls that were forgotten here must stay `expired` after a restore, even into a cluster with a longer window.
/// This comes first in its subtree, and moves take it along from there.
pub fn expiry_part(expiry: &Expiry, floors: &ShardFloors, root: &Path) -> Option<Part> {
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

/// A backup has no marks, so what a restore has only half loaded or not yet listed would come back open.
fn check_restored(cells: &Cells, path: &Path, extent: &Extent) -> Result<(), ExportError> {
    let noted = cells.get(RESTORING).map(Progress::from_cell).transpose()?;
    let has_begun = noted.is_some_and(|noted| (Stage::Naming..Stage::Waking).contains(&noted.stage));
    if has_begun || (*path == extent.root && is_closed(cells)) {
        return Err(Rejection::new(
            UNSETTLED,
            format!("a restore has not finished with {path}; wait for it, or resume it"),
        )
        .into());
    }
    Ok(())
}

/// Fills `part` from a place in the page on. If the room runs out, returns the place where it did.
pub fn copy_cells(
    cells: &Cells,
    extent: &Extent,
    (first, mut offset): Place,
    space: &mut usize,
    part: &mut Part,
) -> Result<Option<Place>, Damaged> {
    // Of an address's incarnations, only the latest arrival is kept. No key lies between that cell's and theirs.
    let arrival = Damage::unless_found(cells, arrival_for_backup)?.map(|arrival| arrival.to_cell());
    let mut arrival = arrival.as_deref().map(|cell| (RESTORED_ARRIVAL, cell));
    let backed_up = cells.scan_from(&first).filter_map(|(key, value)| match key {
        RESTORED_ARRIVAL | INCARNATIONS => arrival.take(),
        CHANGE_OF_HANDS if !leads_to_a_context(cells) => None,
        _ => is_backed_up(extent, key).then_some((key, value)),
    });
    for (key, value) in backed_up {
        let rest = value.get(offset..).unwrap_or_default();
        let taken = &rest[..rest.len().min(*space)];
        let is_last = taken.len() == rest.len();
        // A cell is split only if no chunk could hold it whole.
        if *space > 0 && (is_last || value.len() > CHUNK_BYTES / 2) {
            let fragment = layout::encode(&Fragment { key, value: taken, is_last });
            part.cells.extend_from_slice(&fragment);
            part.exists |= key == EXISTS;
            part.sleeps |= rules_of(key).sleeps;
            (*space, offset) = (space.saturating_sub(fragment.len()), offset + taken.len());
            if is_last {
                offset = 0;
                continue;
            }
        }
        return Ok(Some((key.into(), offset)));
    }
    Ok(None)
}

fn is_backed_up(extent: &Extent, key: &[u8]) -> bool {
    rules_of(key).backup != Backup::Never && !is_from_outside(extent, key)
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

        for first_space in [0, 1, 999, CHUNK_BYTES] {
            let (mut next, mut space) = (Some(Place::default()), first_space);
            let (mut read, mut staged) = (Vec::new(), Vec::new());
            while let Some(from) = next {
                let mut part = Part { context: Path::root(), exists: false, sleeps: false, cells: ByteBuf::new() };
                next = copy_cells(&cells, &Extent::default(), from, &mut space, &mut part).unwrap();
                assert!(part.cells.len() < CHUNK_BYTES + 100);
                let mut rest = &part.cells[..];
                while let Ok((Fragment { key, value, is_last }, later)) = postcard::take_from_bytes(rest) {
                    staged.extend_from_slice(value);
                    read.extend(is_last.then(|| (key.to_vec(), std::mem::take(&mut staged))));
                    rest = later;
                }
                space = CHUNK_BYTES;
            }
            assert!(read == whole);
        }
    }
}
