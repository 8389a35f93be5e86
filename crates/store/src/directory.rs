//! The directory of one piece of a segment: its keys, and where each image lies.
//!
//! Most images are short deltas, so a directory holds nothing that follows from the rest. Each key is stored as what it adds
//! to a prefix of the one before, and places are sums of lengths.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A directory has at most so many items, in every data format.
pub(super) const MAX_ITEMS: usize = 256;
/// What an item counts for beyond its key and its run, so that a bound in bytes also bounds tombstones.
const ITEM_OVERHEAD_BYTES: u64 = 32;

/// What an item's run means.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// It builds the page from nothing. An empty one is a *tombstone*.
    Whole,
    /// It changes what older segments hold.
    Delta,
    /// It is more of the item before it, which ended the previous piece.
    Continued,
}

/// How a segment's directories are encoded.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Encoding {
    /// As a [`Directory`], up to data format 6.
    Rows,
    /// As [`Columns`].
    Columns,
}

#[derive(Default, Deserialize)]
pub(super) struct Directory {
    /// End to end.
    pub(super) keys: Vec<u8>,
    pub(super) items: Vec<Item>,
    /// The offset in the segment at which each block starts, and that at which the last ends.
    pub(super) block_bounds: Vec<u64>,
}

#[derive(Clone, Copy, Deserialize)]
pub(super) struct Item {
    pub(super) key_start: u32,
    pub(super) key_bytes: u32,
    pub(super) kind: Kind,
    /// See [`loom_pages::Write::SETTLE`].
    #[serde(skip)]
    pub(super) is_settled: bool,
    pub(super) block: u32,
    /// Where its run lies in that block's content.
    pub(super) start: u32,
    pub(super) bytes: u32,
}

#[derive(Serialize, Deserialize)]
struct Columns<'a> {
    start: u64,
    /// For each block, its length and how many items it holds.
    blocks: Vec<(u32, u16)>,
    /// For each item: its kind, whether it is settled, the length of its run, and how many bytes its key shares with the last
    /// one and adds to those.
    kinds: Vec<(Kind, bool)>,
    lengths: Vec<u32>,
    keys: Vec<(u32, u32)>,
    added: &'a [u8],
}

impl Item {
    pub(super) fn weight(&self) -> u64 {
        u64::from(self.key_bytes) + u64::from(self.bytes) + ITEM_OVERHEAD_BYTES
    }

    pub(super) fn is_tombstone(&self) -> bool {
        self.kind == Kind::Whole && self.bytes == 0
    }
}

impl Directory {
    #[inline]
    pub(super) fn key(&self, item: &Item) -> &[u8] {
        &self.keys[item.key_start as usize..][..item.key_bytes as usize]
    }

    pub(super) fn find(&self, key: &[u8]) -> Option<Item> {
        self.items.binary_search_by(|item| self.key(item).cmp(key)).ok().map(|nth| self.items[nth])
    }

    /// Where an item's block lies in the segment.
    #[inline]
    pub(super) fn block(&self, item: &Item) -> Range<u64> {
        self.block_bounds[item.block as usize]..self.block_bounds[item.block as usize + 1]
    }

    /// As [`Encoding::Columns`].
    pub(super) fn encode(&self) -> Vec<u8> {
        let (mut keys, mut added, mut last) = (Vec::with_capacity(self.items.len()), Vec::new(), &[][..]);
        for key in self.items.iter().map(|item| self.key(item)) {
            let shared = std::iter::zip(last, key).take_while(|(one, other)| one == other).count();
            keys.push((shared as u32, (key.len() - shared) as u32));
            added.extend_from_slice(&key[shared..]);
            last = key;
        }
        let counts = self.items.chunk_by(|item, next| item.block == next.block).map(|items| items.len() as u16);
        let columns = Columns {
            start: self.block_bounds[0],
            blocks: self.block_bounds.windows(2).map(|bounds| (bounds[1] - bounds[0]) as u32).zip(counts).collect(),
            kinds: self.items.iter().map(|item| (item.kind, item.is_settled)).collect(),
            lengths: self.items.iter().map(|item| item.bytes).collect(),
            keys,
            added: &added,
        };
        postcard::to_stdvec(&columns).expect("a vector takes any value")
    }

    pub(super) fn decode(content: &[u8], encoding: Encoding) -> Option<Self> {
        let directory = match encoding {
            Encoding::Rows => postcard::from_bytes(content).ok(),
            Encoding::Columns => Self::from_columns(postcard::from_bytes(content).ok()?),
        };
        directory.filter(Self::is_consistent)
    }

    fn from_columns(mut columns: Columns<'_>) -> Option<Self> {
        let key_bytes = columns.keys.iter().map(|&(shared, added)| shared as usize + added as usize).sum::<usize>();
        let mut keys = Vec::with_capacity(key_bytes.min(MAX_ITEMS * columns.added.len()));
        let (mut items, mut block_bounds) = (Vec::with_capacity(columns.kinds.len()), vec![columns.start]);
        let (mut rows, mut last_start) = (columns.kinds.into_iter().zip(columns.lengths).zip(columns.keys), 0);
        for (block, (length, count)) in (0..).zip(columns.blocks) {
            block_bounds.push(block_bounds[block as usize].checked_add(length.into())?);
            let mut start = 0;
            for _ in 0..count {
                let (((kind, is_settled), bytes), (shared, added)) = rows.next()?;
                let key_start = keys.len();
                if shared as usize > key_start - last_start {
                    return None;
                }
                keys.extend_from_within(last_start..last_start + shared as usize);
                keys.extend_from_slice(columns.added.split_off(..added as usize)?);
                items.push(Item {
                    key_start: key_start as u32,
                    key_bytes: shared + added,
                    kind,
                    is_settled,
                    block,
                    start,
                    bytes,
                });
                (last_start, start) = (key_start, start.checked_add(bytes)?);
            }
        }
        Some(Self { keys, items, block_bounds })
    }

    fn is_consistent(&self) -> bool {
        let fits = |item: &Item| {
            item.key_start as usize + item.key_bytes as usize <= self.keys.len()
                && item.block as usize + 1 < self.block_bounds.len()
        };
        (1..=MAX_ITEMS).contains(&self.items.len()) && self.items.iter().all(fits) && self.block_bounds.is_sorted()
    }
}
