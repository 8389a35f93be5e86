//! One segment: images of pages in the order of their keys, and the way to find one of them.
//!
//! ```text
//! segment = pieces, a block with the index         the index has each piece's last key, and a filter of all keys
//! piece   = blocks of images, a block with their directory
//! ```
//!
//! Each piece, and the index, is one log entry. Listing and counting read directories, and unpack no images.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use loom_pages::prefetch;
use loom_units::{HashMap, ShardId, stable_digest};
use sbbf_rs_safe::Filter;
use serde::{Deserialize, Serialize};

use super::block::{self, BLOCK_BYTES, BULK_BLOCKS};
use super::directory::{Directory, Encoding, Item, Kind};
use super::listing::successor;
use super::locator::Locator;
use crate::segment_file::SegmentFile;
use crate::{DiskError, Reader};

/// A cursor keeps the last block that it has read, unless that is longer than this.
const MAX_KEPT_BLOCK: usize = 2 * BULK_BLOCKS * BLOCK_BYTES;
/// The keys of a shard's tables come before this one.
const FIRST_CONTEXT_KEY: &[u8] = b"/";
/// A [head](Segment::read_head) has at most so many keys.
const MAX_HEAD_KEYS: usize = 1024;

/// From data format 7 on, the [`Encoding`] of the directories follows it, and from format 8 on, the weight of the tombstones.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Index {
    pub(super) pieces: Vec<Piece>,
    /// A split-block Bloom filter, as Parquet defines it, of each key's [`filter_hash`].
    pub(super) filter: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Piece {
    pub(super) last_key: Box<[u8]>,
    /// The offsets in the segment at which its directory starts and ends.
    pub(super) directory: (u64, u64),
    /// The weight of its items and of all before them.
    pub(super) weight_through: u64,
}

/// Clients choose keys, and one that is taken for another's costs a needless read.
pub(super) fn filter_hash(key: &[u8]) -> u64 {
    stable_digest(key)
}

/// What a leader keeps in memory of a segment: about three bytes for each page.
pub struct Segment {
    shard: ShardId,
    file: SegmentFile,
    pieces: Vec<Piece>,
    filter: Filter,
    encoding: Encoding,
    tombstone_weight: u64,
    /// Its first keys, each with whether it is a tombstone, if they have been read.
    head: Vec<(Box<[u8]>, bool)>,
}

impl Segment {
    pub fn load(reader: &dyn Reader, shard: ShardId, file: SegmentFile) -> Result<Self, DiskError> {
        let damaged = || block::damaged(file.id, file.index_offset);
        let content = block::read(reader, shard, file.id, file.index_offset..file.bytes)?;
        let (Index { pieces, filter }, rest) = postcard::take_from_bytes(&content).map_err(|_| damaged())?;
        // The zeros are the defaults of what an earlier format lacks.
        let (encoding, tombstone_weight) = postcard::from_bytes(&[rest, &[0; 2]].concat()).map_err(|_| damaged())?;
        Ok(Self {
            shard,
            file,
            pieces,
            filter: Filter::from_bytes(&filter).ok_or_else(damaged)?,
            encoding,
            tombstone_weight,
            head: Vec::new(),
        })
    }

    /// Reads the keys of its tables, and the first beyond them. An engine lists those on its lane when it opens, which would
    /// otherwise take a read for each segment.
    pub fn read_head(mut self, reader: &dyn Reader) -> Result<Self, DiskError> {
        for piece in 0..self.pieces.len() {
            let directory = self.read_directory(reader, piece)?;
            for item in directory.items.iter().filter(|item| item.kind != Kind::Continued) {
                self.head.push((directory.key(item).into(), item.is_tombstone()));
                if directory.key(item) >= FIRST_CONTEXT_KEY || self.head.len() == MAX_HEAD_KEYS {
                    return Ok(self);
                }
            }
        }
        Ok(self)
    }

    pub fn file(&self) -> SegmentFile {
        self.file
    }

    /// About how many bytes its items take before compression.
    pub fn weight(&self) -> u64 {
        self.pieces.last().map_or(0, |piece| piece.weight_through)
    }

    /// How much of that is tombstones.
    pub(super) fn tombstone_weight(&self) -> u64 {
        self.tombstone_weight
    }

    pub(super) fn may_hold(&self, hash: u64) -> bool {
        self.filter.contains_hash(hash)
    }

    /// Starts to fetch the block of the filter that [`Self::may_hold`] will read.
    pub(super) fn prefetch_filter(&self, hash: u64) {
        let (blocks, _) = self.filter.as_bytes().as_chunks::<32>();
        blocks.get((((hash >> 32) * blocks.len() as u64) >> 32) as usize).into_iter().for_each(prefetch);
    }

    pub(super) fn pieces(&self) -> usize {
        self.pieces.len()
    }

    /// The keys with which its pieces end, each once. Every page that has a long image is among them.
    pub(super) fn last_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.pieces.chunk_by(|one, other| one.last_key == other.last_key).map(|pieces| &*pieces[0].last_key)
    }

    pub(super) fn read_directory(&self, reader: &dyn Reader, piece: usize) -> Result<Directory, DiskError> {
        let (start, end) = self.pieces[piece].directory;
        let content = block::read(reader, self.shard, self.file.id, start..end)?;
        Directory::decode(&content, self.encoding).ok_or_else(|| block::damaged(self.file.id, start))
    }

    pub(super) fn first_piece_reaching(&self, key: &[u8]) -> usize {
        self.pieces.partition_point(|piece| *piece.last_key < *key)
    }
}

/// A page's image in one segment.
#[derive(Clone, Copy)]
pub(super) struct Found {
    pub(super) is_whole: bool,
    pub(super) is_settled: bool,
    pub(super) bytes: usize,
    piece: usize,
    /// Its first item, and where the block of that starts and ends.
    item: Item,
    block: (u64, u64),
    /// How many of the following pieces start with more of it.
    continuations: usize,
}

impl Found {
    /// That of all its items.
    pub(super) fn weight(&self) -> u64 {
        Item { bytes: 0, ..self.item }.weight() * (1 + self.continuations as u64) + self.bytes as u64
    }
}

/// Reads a segment, and keeps the last directory and block, since keys often come in order.
pub(super) struct Cursor {
    pub(super) segment: Arc<Segment>,
    directory: Option<(usize, Directory)>,
    block: Option<(u64, Vec<u8>)>,
    /// By piece, and the memory that they take.
    locators: HashMap<usize, Locator>,
    pub(super) locator_bytes: usize,
}

impl Cursor {
    pub(super) fn new(segment: Arc<Segment>) -> Self {
        Self { segment, directory: None, block: None, locators: HashMap::default(), locator_bytes: 0 }
    }

    /// With `keeps_locator`, a later search in the same piece reads nothing.
    pub(super) fn find(
        &mut self,
        reader: &dyn Reader,
        key: &[u8],
        hash: u64,
        keeps_locator: bool,
    ) -> Result<Option<Found>, DiskError> {
        if !self.segment.may_hold(hash) {
            return Ok(None);
        }
        let (piece, pieces) = (self.segment.first_piece_reaching(key), self.segment.pieces.len());
        if piece == pieces {
            return Ok(None);
        }
        if keeps_locator && !self.locators.contains_key(&piece) {
            let locator = Locator::new(self.segment.read_directory(reader, piece)?);
            self.locator_bytes += locator.bytes();
            self.locators.insert(piece, locator);
        }
        let (item, directory) = match self.locators.get(&piece) {
            Some(locator) => (locator.find(key), &locator.directory),
            None => self.directory(reader, piece).map(|directory| (directory.find(key), directory))?,
        };
        let Some(item @ Item { kind, bytes, is_settled, .. }) = item else { return Ok(None) };
        let (is_whole, Range { start, end }) = (kind == Kind::Whole, directory.block(&item));
        let mut found =
            Found { is_whole, is_settled, bytes: bytes as usize, piece, item, block: (start, end), continuations: 0 };
        for next in piece + 1..pieces {
            if *self.segment.pieces[next - 1].last_key != *key {
                break;
            }
            let first = self.directory(reader, next)?.items[0];
            if first.kind == Kind::Continued {
                found.bytes += first.bytes as usize;
                found.continuations += 1;
            }
        }
        Ok(Some(found))
    }

    /// Appends an image's run to `run`.
    pub(super) fn read(&mut self, reader: &dyn Reader, found: Found, run: &mut Vec<u8>) -> Result<(), DiskError> {
        self.read_item(reader, found.item, found.block.0..found.block.1, run)?;
        for piece in found.piece + 1..=found.piece + found.continuations {
            let directory = self.directory(reader, piece)?;
            let item = directory.items[0];
            let block = directory.block(&item);
            self.read_item(reader, item, block, run)?;
        }
        Ok(())
    }

    /// The same for one item, whose block takes up `range`.
    pub(super) fn read_item(
        &mut self,
        reader: &dyn Reader,
        item: Item,
        range: Range<u64>,
        run: &mut Vec<u8>,
    ) -> Result<(), DiskError> {
        let (shard, id) = (self.segment.shard, self.segment.file.id);
        let content = match self.block.take() {
            Some((offset, content)) if offset == range.start => content,
            _ => block::read(reader, shard, id, range.clone())?,
        };
        let part = content.get(item.start as usize..item.start as usize + item.bytes as usize);
        run.extend_from_slice(part.ok_or_else(|| block::damaged(id, range.start))?);
        if content.len() <= MAX_KEPT_BLOCK {
            self.block = Some((range.start, content));
        }
        Ok(())
    }

    /// Shows `visit` each key from `from` on, and whether its item is a tombstone, until it returns false.
    pub(super) fn visit_keys(
        &mut self,
        reader: &dyn Reader,
        from: &[u8],
        mut visit: impl FnMut(&[u8], bool) -> bool,
    ) -> Result<(), DiskError> {
        let head = &self.segment.head;
        if !head[head.partition_point(|(key, _)| **key < *from)..].iter().all(|(key, is_gone)| visit(key, *is_gone)) {
            return Ok(());
        }
        let beyond_head = head.last().map(|(last, _)| successor(last)).unwrap_or_default();
        let from = from.max(&beyond_head);
        for piece in self.segment.first_piece_reaching(from)..self.segment.pieces.len() {
            let directory = self.directory(reader, piece)?;
            let skipped = directory.items.partition_point(|item| directory.key(item) < from);
            for item in &directory.items[skipped..] {
                if item.kind != Kind::Continued && !visit(directory.key(item), item.is_tombstone()) {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    fn directory(&mut self, reader: &dyn Reader, piece: usize) -> Result<&Directory, DiskError> {
        let directory = match self.directory.take() {
            Some((kept, directory)) if kept == piece => directory,
            _ => self.segment.read_directory(reader, piece)?,
        };
        Ok(&self.directory.insert((piece, directory)).1)
    }
}
