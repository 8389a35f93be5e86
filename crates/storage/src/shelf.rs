//! How pages lie in a store's tables: neighbours share a compressed *block*.
//!
//! A checkpoint rewrites most pages of a busy shard, and `redb` costs far more for each row than for each byte. Neighbours
//! also look alike, so a block takes a fraction of the disk's time, which the log needs.
//!
//! The blocks tile the range of all keys. Each is stored under its start and names its end, under one checksum. So a page
//! counts as absent only if an intact block says so: `redb` checks its own checksums only when it repairs a file, and a
//! damaged key misleads a search.
//!
//! `redb` reads a row whole to get at it or at any row next to it. So a long page has a block to itself, and a long block
//! is kept in parts, in a table of their own.

use std::ops::Range;

use loom_pages::{push_run, runs};
use loom_replica::{DiskError, PageVisitor, Sorted};
use redb::{ReadOnlyTable, ReadTransaction, ReadableTable, Table, TableDefinition};

use crate::guard::{seal, unseal};
use crate::store::convert;

pub(crate) type Key = &'static [u8];

pub(crate) const BLOCKS: TableDefinition<Key, Key> = TableDefinition::new("blocks");
pub(crate) const PARTS: TableDefinition<Key, Key> = TableDefinition::new("parts");

/// A block is split when it passes this, before compression. Reading one page unpacks all of its block.
const BLOCK_BYTES: usize = 14 << 10;
/// A block that is rewritten takes in the next while it is smaller than this.
const SMALL_BLOCK_BYTES: usize = BLOCK_BYTES / 4;
/// How much one rewrite gathers, when many new pages fall into one block.
const REWRITE_BYTES: usize = 16 * BLOCK_BYTES;
/// A little under a power of two, which is the size that `redb` would round it up to.
const PART_BYTES: usize = 31 << 10;
/// A row starts with its block's size before compression, and its number of parts.
const HEADER_BYTES: usize = 12;

/// A store's pages, within one transaction.
pub(crate) struct Shelf<T> {
    pub(crate) blocks: T,
    pub(crate) parts: T,
}

/// The pages of a range of keys.
#[derive(Default)]
struct Block {
    start: Vec<u8>,
    /// An encoded `loom_pages::Batch` of the pages, in order. Before them comes an empty run under the range's end, or
    /// under an empty key if it has none.
    text: Vec<u8>,
    parts: u32,
}

impl Block {
    fn end(&self) -> Option<&[u8]> {
        runs(&self.text).next()?.ok().map(|(end, _)| end).filter(|end| !end.is_empty())
    }

    fn covers(&self, key: &[u8]) -> bool {
        &self.start[..] <= key && self.end().is_none_or(|end| key < end)
    }

    fn pages(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        runs(&self.text).skip(1).flatten()
    }
}

impl Shelf<ReadOnlyTable<Key, Key>> {
    pub(crate) fn open(transaction: &ReadTransaction) -> Result<Self, DiskError> {
        let open = |table| transaction.open_table(table).map_err(convert);
        Ok(Self { blocks: open(BLOCKS)?, parts: open(PARTS)? })
    }
}

impl<T: ReadableTable<Key, Key>> Shelf<T> {
    /// The page, which is empty if there is none.
    pub(crate) fn page(&self, key: &[u8]) -> Result<Vec<u8>, DiskError> {
        let mut block = Block::default();
        self.load(key, usize::MAX, &mut block)?;
        Ok(block.pages().find(|&(other, _)| other == key).map(|(_, page)| page.to_vec()).unwrap_or_default())
    }

    pub(crate) fn scan(&self, from: &[u8], visit: &mut PageVisitor<'_>) -> Result<(), DiskError> {
        let (mut block, mut next) = (Block::default(), Some(from.to_vec()));
        while let Some(from) = next {
            self.load(&from, usize::MAX, &mut block)?;
            let goes_on = block.pages().filter(|&(key, _)| key >= &from[..]).all(|(key, page)| visit(key, page));
            next = block.end().filter(|_| goes_on).map(<[u8]>::to_vec);
        }
        Ok(())
    }

    /// Reads the block that covers `key`, unless it is longer than `max_bytes`. Returns whether it did.
    fn load(&self, key: &[u8], max_bytes: usize, block: &mut Block) -> Result<bool, DiskError> {
        let damaged = |what: &str| DiskError::Damaged(format!("{what} at {}", key.escape_ascii()));
        let row = self.blocks.range(..=key).map_err(convert)?.next_back().ok_or_else(|| damaged("no block"))?;
        let (start, row) = row.map_err(convert)?;
        let (start, row) = (start.value(), unseal(start.value(), row.value())?);
        let (size, row) = row.split_first_chunk().ok_or_else(|| damaged("a short block"))?;
        let (parts, row) = row.split_first_chunk().ok_or_else(|| damaged("a short block"))?;
        let (size, parts) = (u64::from_le_bytes(*size) as usize, u32::from_le_bytes(*parts));
        if size > max_bytes {
            return Ok(false);
        }
        let mut joined = Vec::new();
        for key in (0..parts).map(|nth| part_key(start, nth)) {
            let part = self.parts.get(&key[..]).map_err(convert)?.ok_or_else(|| damaged("a missing part"))?;
            joined.extend_from_slice(unseal(&key, part.value())?);
        }
        block.text.resize(size, 0);
        let unpacked = lz4_flex::block::decompress_into(if parts == 0 { row } else { &joined }, &mut block.text);
        start.clone_into(&mut block.start);
        block.parts = parts;
        if unpacked.is_ok_and(|unpacked| unpacked == size) && block.covers(key) {
            Ok(true)
        } else {
            Err(damaged("a block out of place"))
        }
    }
}

/// The buffers of a rewrite, which the next one uses again.
#[derive(Default)]
pub(crate) struct Workbench {
    block: Block,
    /// The pages as they will be, like a block's; and where each one's key and page lie in there.
    merged: Vec<u8>,
    places: Vec<Range<usize>>,
    page: Vec<u8>,
    text: Vec<u8>,
    packed: Vec<u8>,
}

impl Workbench {
    /// Adds the block's pages, with the changes from the `next` on that fall into it, as far as there is room for those.
    fn merge(&mut self, changes: &Sorted, next: &mut usize) -> Result<(), DiskError> {
        let Self { block, merged, places, page, .. } = self;
        let (end, mut stored) = (block.end(), block.pages().peekable());
        loop {
            let changed =
                changes.key(*next).filter(|&key| merged.len() < REWRITE_BYTES && end.is_none_or(|end| key < end));
            let start = merged.len();
            if let Some((key, kept)) = stored.next_if(|&(key, _)| changed.is_none_or(|changed| key < changed)) {
                push_run(merged, key, kept);
            } else if let Some(key) = changed {
                page.clear();
                changes.fold(*next, stored.next_if(|old| old.0 == key).map_or(&[], |(_, old)| old), page)?;
                *next += 1;
                if page.is_empty() {
                    continue;
                }
                push_run(merged, key, page);
            } else {
                return Ok(());
            }
            places.push(start..merged.len());
        }
    }

    fn key(&self, nth: usize) -> &[u8] {
        runs(&self.merged[self.places[nth].clone()]).flatten().next().map_or(&[], |(key, _)| key)
    }

    /// Cuts the merged pages into blocks, and returns the start of each with where its pages begin.
    fn cut(&self, start: Vec<u8>, end: Option<&[u8]>) -> Vec<(Vec<u8>, usize)> {
        let even = self.merged.len() / self.merged.len().div_ceil(BLOCK_BYTES).max(1);
        let mut cuts = vec![(start, 0)];
        for (nth, place) in self.places.iter().enumerate() {
            let (is_long, (start, from)) = (place.len() > PART_BYTES, &cuts[cuts.len() - 1]);
            let is_full = place.start > *from && place.start.midpoint(place.end) - from > even;
            if (is_full || is_long) && self.key(nth) > &start[..] {
                cuts.push((self.key(nth).to_vec(), place.start));
            }
            if is_long {
                let beyond = [self.key(nth), &[0]].concat();
                cuts.extend((end != Some(&beyond)).then_some((beyond, place.end)));
            }
        }
        cuts
    }
}

impl Shelf<Table<'_, Key, Key>> {
    /// Gives a new store its one empty block.
    pub(crate) fn create(&mut self) -> Result<(), DiskError> {
        self.save(&[], None, 0..0, &mut Workbench::default()).map(drop)
    }

    /// Rewrites the block of the `next` changed page, and moves `next` past the pages that this took in. Returns how many
    /// bytes it wrote.
    pub(crate) fn rewrite(
        &mut self,
        changes: &Sorted,
        next: &mut usize,
        bench: &mut Workbench,
    ) -> Result<usize, DiskError> {
        let Some(key) = changes.key(*next) else { return Ok(0) };
        self.load(key, usize::MAX, &mut bench.block)?;
        bench.merged.clear();
        bench.places.clear();
        let start = bench.block.start.clone();
        let end = loop {
            bench.merge(changes, next)?;
            for nth in 0..bench.block.parts {
                self.parts.remove(&part_key(&bench.block.start, nth)[..]).map_err(convert)?;
            }
            match bench.block.end().map(<[u8]>::to_vec) {
                Some(end)
                    if bench.merged.len() < SMALL_BLOCK_BYTES && self.load(&end, PART_BYTES, &mut bench.block)? =>
                {
                    self.blocks.remove(&end[..]).map_err(convert)?;
                }
                end => break end,
            }
        };
        let (cuts, mut written) = (bench.cut(start, end.as_deref()), 0);
        for (nth, (start, from)) in cuts.iter().enumerate() {
            let (end, to) =
                cuts.get(nth + 1).map_or((end.as_deref(), bench.merged.len()), |(end, to)| (Some(end), *to));
            written += self.save(start, end, *from..to, bench)?;
        }
        Ok(written)
    }

    fn save(
        &mut self,
        start: &[u8],
        end: Option<&[u8]>,
        pages: Range<usize>,
        bench: &mut Workbench,
    ) -> Result<usize, DiskError> {
        let Workbench { merged, text, packed, .. } = bench;
        text.clear();
        push_run(text, end.unwrap_or_default(), &[]);
        text.extend_from_slice(&merged[pages]);
        packed.resize(packed.len().max(lz4_flex::block::get_maximum_output_size(text.len())), 0);
        let size = lz4_flex::block::compress_into(text, packed).expect("there is room for the worst case");
        let (inline, parted) = packed[..size].split_at(if size > PART_BYTES { 0 } else { size });
        for (part, nth) in parted.chunks(PART_BYTES).zip(0..) {
            let key = part_key(start, nth);
            self.parts.insert(&key[..], &seal(&key, part.to_vec())[..]).map_err(convert)?;
        }
        let mut row = Vec::with_capacity(HEADER_BYTES + inline.len() + size_of::<u32>());
        row.extend_from_slice(&(text.len() as u64).to_le_bytes());
        row.extend_from_slice(&(parted.len().div_ceil(PART_BYTES) as u32).to_le_bytes());
        row.extend_from_slice(inline);
        self.blocks.insert(start, &seal(start, row)[..]).map_err(convert)?;
        Ok(size)
    }
}

fn part_key(start: &[u8], nth: u32) -> Vec<u8> {
    [start, &nth.to_be_bytes()].concat()
}
