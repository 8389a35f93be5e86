//! Turns images, in the order of their keys, into the parts of segments.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use loom_pages::{Write, writes};
use loom_units::Term;
use sbbf_rs_safe::Filter;

use super::block::{self, BLOCK_BYTES, BULK_BLOCKS, Codec};
use super::directory::{Directory, Encoding, Item, Kind, MAX_ITEMS};
use super::segment::{Index, Piece, filter_hash};
use crate::segment_file::SegmentFile;
use crate::{SegmentId, SegmentPart};

/// About one key in a thousand then passes a filter that it is not in.
const FILTER_BITS_PER_KEY: usize = 16;
/// An instalment grows to this share of those before it.
const INSTALMENT_SHARE: u64 = 4;

/// The sizes, before compression, at which each thing is closed.
#[derive(Clone, Copy)]
pub struct Sizes {
    pub block: usize,
    pub piece: usize,
    pub segment: u64,
    /// A page's image in one segment. It is at least as large.
    pub image: u64,
}

impl Sizes {
    /// For messages and checkpoints of these sizes.
    pub fn new(message_bytes: usize, checkpoint_log_bytes: usize) -> Self {
        let piece = message_bytes.div_ceil(2).max(1);
        Self {
            block: BLOCK_BYTES.min(piece),
            piece,
            segment: checkpoint_log_bytes.max(8 * piece) as u64,
            image: u64::MAX,
        }
    }

    /// The same for pages that stay in memory, and that the next checkpoint will image again.
    #[must_use]
    pub fn in_bulk(self) -> Self {
        Self { block: (BULK_BLOCKS * self.block).min(self.piece), ..self }
    }
}

/// Names one term's segments. Its clones share the count.
#[derive(Clone)]
pub struct SegmentIds {
    term: Term,
    used: Arc<AtomicU64>,
}

impl SegmentIds {
    pub fn new(term: Term) -> Self {
        Self { term, used: Arc::default() }
    }

    fn next(&self) -> SegmentId {
        SegmentId { term: self.term, number: self.used.fetch_add(1, Ordering::Relaxed) }
    }
}

/// The content of one log entry.
pub struct Built {
    pub part: SegmentPart,
    /// About its size before compression.
    pub weight: usize,
    /// If it ends an [instalment](super::instalments): all the segments that have been closed so far.
    pub instalments: Option<Vec<SegmentFile>>,
}

pub struct Builder {
    ids: SegmentIds,
    sizes: Sizes,
    open: Option<OpenSegment>,
    /// How much that has of the last page.
    page_bytes: usize,
    built: VecDeque<Built>,
    files: Vec<SegmentFile>,
    closed_weight: u64,
    /// The weight of the first instalment, while each segment is one.
    first_instalment: Option<u64>,
}

struct OpenSegment {
    id: SegmentId,
    codec: Codec,
    pieces: Vec<Piece>,
    hashes: Vec<u64>,
    /// The length and the weight of those pieces.
    offset: u64,
    weight: u64,
    tombstone_weight: u64,
    piece: OpenPiece,
}

#[derive(Default)]
struct OpenPiece {
    keys: Vec<u8>,
    items: Vec<Item>,
    weight: usize,
    /// The blocks that are closed, and the offset of each.
    blocks: Vec<u8>,
    block_starts: Vec<u64>,
    /// The content of the next block.
    content: Vec<u8>,
}

impl Builder {
    pub fn new(ids: SegmentIds, sizes: Sizes) -> Self {
        let (open, page_bytes, built, files, closed_weight, first_instalment) = Default::default();
        Self { ids, sizes, open, page_bytes, built, files, closed_weight, first_instalment }
    }

    /// From now on each segment is an [instalment](super::instalments), from this weight up; or none is.
    pub(super) fn set_instalments(&mut self, first_bytes: Option<u64>) {
        self.first_instalment = first_bytes;
    }

    /// Adds an image of which no manifest may list only a part.
    pub(super) fn add_indivisible(&mut self, key: &[u8], kind: Kind, is_settled: bool, run: &[u8]) {
        self.close_if_full();
        let first_instalment = self.first_instalment.take();
        self.add_marked(key, kind, is_settled, run);
        self.first_instalment = first_instalment;
    }

    fn within_instalment(&self, bytes: u64) -> u64 {
        self.first_instalment.map_or(bytes, |first| first.max(self.closed_weight / INSTALMENT_SHARE).min(bytes))
    }

    fn most_of_page(&self) -> usize {
        usize::try_from(self.within_instalment(self.sizes.image)).unwrap_or(usize::MAX)
    }

    fn close_if_full(&mut self) {
        if self.open.as_ref().is_some_and(|open| open.weight >= self.within_instalment(self.sizes.segment)) {
            self.close_segment();
        }
    }

    /// Adds a page's image, or with [`Kind::Continued`] more of the last one.
    ///
    /// A long image goes on as deltas in further segments, so that none is too large to clean.
    pub fn add(&mut self, key: &[u8], kind: Kind, run: &[u8]) {
        self.add_marked(key, kind, false, run);
    }

    /// The same for a page that may be [settled](loom_pages::Write::SETTLE).
    pub(super) fn add_marked(&mut self, key: &[u8], mut kind: Kind, is_settled: bool, mut run: &[u8]) {
        loop {
            if kind == Kind::Continued && self.page_bytes >= self.most_of_page() {
                self.close_segment();
                kind = Kind::Delta;
            }
            if kind != Kind::Continued {
                self.page_bytes = 0;
            }
            let (part, rest) = run.split_at(end_of_write_at(run, self.most_of_page() - self.page_bytes));
            self.add_to_one_segment(key, kind, is_settled, part);
            self.page_bytes += part.len();
            if rest.is_empty() {
                return;
            }
            (kind, run) = (Kind::Continued, rest);
        }
    }

    fn add_to_one_segment(&mut self, key: &[u8], mut kind: Kind, is_settled: bool, mut run: &[u8]) {
        if kind != Kind::Continued {
            self.close_if_full();
        }
        let open = self.open.get_or_insert_with(|| OpenSegment::new(self.ids.next(), self.sizes));
        if kind != Kind::Continued {
            assert!(open.last_key() < Some(key), "a segment's keys would be out of order");
            open.hashes.push(filter_hash(key));
        }
        loop {
            if kind == Kind::Continued {
                self.built.extend(open.close_piece());
            }
            let (part, rest) = run.split_at(run.len().min(self.sizes.piece));
            open.add(key, kind, is_settled, part, self.sizes.block);
            if open.piece.weight >= self.sizes.piece || open.piece.items.len() >= MAX_ITEMS {
                self.built.extend(open.close_piece());
            }
            if rest.is_empty() {
                return;
            }
            kind = Kind::Continued;
            run = rest;
        }
    }

    /// Ends the open segment, if there is one. The next may start with any key.
    pub fn close_segment(&mut self) {
        let Some(mut open) = self.open.take() else { return };
        self.built.extend(open.close_piece());
        let mut filter = Filter::new(FILTER_BITS_PER_KEY, open.hashes.len());
        for &hash in &open.hashes {
            filter.insert_hash(hash);
        }
        let index = Index { pieces: open.pieces, filter: Bytes::copy_from_slice(filter.as_bytes()) };
        let index =
            postcard::to_stdvec(&(index, Encoding::Columns, open.tombstone_weight)).expect("a vector takes any value");
        let mut data = Vec::new();
        block::append(open.id, open.offset, Codec::Lz4, &index, &mut data);
        self.files.push(SegmentFile { id: open.id, index_offset: open.offset, bytes: open.offset + data.len() as u64 });
        let part = SegmentPart { segment: open.id, offset: open.offset, pages: 0, data: data.into() };
        self.closed_weight += open.weight;
        let instalments = self.first_instalment.map(|_| self.files.clone());
        self.built.push_back(Built { part, weight: index.len(), instalments });
    }

    /// Forgets all that was added. No manifest will list the parts that have been taken.
    pub(crate) fn start_over(&mut self) {
        *self = Self::new(self.ids.clone(), self.sizes);
    }

    /// The parts that are ready for the log, in order. The caller empties it.
    pub fn built(&mut self) -> &mut VecDeque<Built> {
        &mut self.built
    }

    pub fn closed_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.bytes).sum()
    }

    /// The segments that have been closed, in order.
    pub fn files(&self) -> &[SegmentFile] {
        &self.files
    }
}

/// The first place from `offset` on at which `run` can be cut, or else its end.
fn end_of_write_at(run: &[u8], offset: usize) -> usize {
    if run.len() <= offset {
        return run.len();
    }
    let mut ends = writes(run).flatten().map(Write::encoded_len).scan(0, |end, bytes| {
        *end += bytes;
        Some(*end)
    });
    ends.find(|&end| end >= offset).unwrap_or(run.len())
}

impl OpenSegment {
    fn new(id: SegmentId, sizes: Sizes) -> Self {
        Self {
            id,
            codec: if sizes.block > BLOCK_BYTES { Codec::QuickZstandard } else { Codec::Zstandard },
            pieces: Vec::new(),
            hashes: Vec::new(),
            offset: 0,
            weight: 0,
            tombstone_weight: 0,
            piece: OpenPiece::default(),
        }
    }

    fn last_key(&self) -> Option<&[u8]> {
        match self.piece.items.last() {
            Some(item) => Some(&self.piece.keys[item.key_start as usize..]),
            None => self.pieces.last().map(|piece| &piece.last_key[..]),
        }
    }

    fn add(&mut self, key: &[u8], kind: Kind, is_settled: bool, run: &[u8], block_bytes: usize) {
        // A long run gets a block of its own, so that its short neighbours are quick to read.
        let filled = self.piece.content.len();
        if filled >= block_bytes || filled > 0 && run.len() >= block_bytes {
            self.close_block();
        }
        let piece = &mut self.piece;
        let item = Item {
            key_start: piece.keys.len() as u32,
            key_bytes: key.len() as u32,
            kind,
            is_settled,
            block: piece.block_starts.len() as u32,
            start: piece.content.len() as u32,
            bytes: run.len() as u32,
        };
        piece.items.push(item);
        piece.keys.extend_from_slice(key);
        piece.content.extend_from_slice(run);
        piece.weight += item.weight() as usize;
        if item.is_tombstone() {
            self.tombstone_weight += item.weight();
        }
    }

    fn close_block(&mut self) {
        let piece = &mut self.piece;
        piece.block_starts.push(self.offset + piece.blocks.len() as u64);
        block::append(self.id, self.offset, self.codec, &piece.content, &mut piece.blocks);
        piece.content.clear();
    }

    fn close_piece(&mut self) -> Option<Built> {
        if self.piece.items.is_empty() {
            return None;
        }
        let last_key = self.last_key()?.into();
        self.close_block();
        let OpenPiece { keys, items, weight, blocks: mut data, block_starts: mut block_bounds, content } =
            std::mem::take(&mut self.piece);
        self.piece.content = content;
        let pages = items.iter().filter(|item| item.kind != Kind::Continued).count() as u32;
        let (offset, directory_offset) = (self.offset, self.offset + data.len() as u64);
        block_bounds.push(directory_offset);
        block::append(self.id, offset, Codec::Lz4, &Directory { keys, items, block_bounds }.encode(), &mut data);
        self.offset += data.len() as u64;
        self.weight += weight as u64;
        self.pieces.push(Piece { last_key, directory: (directory_offset, self.offset), weight_through: self.weight });
        let part = SegmentPart { segment: self.id, offset, pages, data: data.into() };
        Some(Built { part, weight, instalments: None })
    }
}

/// Logs and segments hold these bytes, so a change to them is a new disk format. The filter's must also be the same on
/// every kind of processor.
#[test]
fn the_format_is_pinned() {
    let mut builder =
        Builder::new(SegmentIds::new(Term(3)), Sizes { block: 4, piece: 100, segment: 1000, image: 1000 });
    builder.add(b"a", Kind::Whole, b"first");
    builder.add(b"b", Kind::Delta, b"second");
    builder.close_segment();
    let bytes: Vec<u8> = builder.built().iter().flat_map(|built| built.part.data.clone()).collect();
    assert_eq!((bytes.len(), crc32fast::hash(&bytes)), (144, 327_554_634));
}
