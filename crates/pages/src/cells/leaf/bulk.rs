//! Copies many cells between a leaf and a run.
//!
//! Most keys and values are a few bytes long, and a copy of unknown length is a call. So each is copied as one piece of a fixed
//! size, and what follows it is written over the excess.

use std::ops::Range;

use super::{HEADER_BYTES, LEAF_BYTES, Leaf, Slot, Sought, TAG_BITS, header};
use crate::cells::CELL_OVERHEAD;
use crate::key;
use crate::write::Write;

const PIECE: usize = 16;
/// Holds a cell whose key and value are a piece each, in either form.
const WINDOW: usize = HEADER_BYTES + 2 * PIECE;

/// The cells of a leaf that is being built in order.
pub(in crate::cells) struct Draft {
    cells: [u8; LEAF_BYTES],
    end: usize,
    slots: Vec<Slot>,
}

impl Default for Draft {
    fn default() -> Self {
        Self { cells: [0; LEAF_BYTES], end: 0, slots: Vec::new() }
    }
}

impl Draft {
    #[inline]
    pub(in crate::cells) fn last_key(&self) -> Option<&[u8]> {
        self.slots.last().map(|&slot| &self.cells[Leaf::key_range(u32::from_ne_bytes(slot))])
    }

    /// Adds a cell that sorts after the others. False if there is no room for it.
    pub(in crate::cells) fn push(&mut self, key: &[u8], value: &[u8]) -> bool {
        let Some(space) = self.cells[self.end..].get_mut(..HEADER_BYTES + key.len() + value.len()) else {
            return false;
        };
        space[..HEADER_BYTES].copy_from_slice(&header(value.len(), 0));
        space[HEADER_BYTES..][..key.len()].copy_from_slice(key);
        space[HEADER_BYTES + key.len()..].copy_from_slice(value);
        self.slots.push(((self.end as u32) << TAG_BITS | Sought::new(key).tag()).to_ne_bytes());
        self.end += space.len();
        true
    }

    /// Takes from the start of a run for as long as it puts small cells that come next, and whose keys are neither short
    /// nor found elsewhere. Returns what they count for.
    #[inline]
    pub(in crate::cells) fn take_small_puts(&mut self, run: &mut &[u8], is_elsewhere: impl Fn(&[u8]) -> bool) -> usize {
        let Some(mut last) = self.last_key().map(key::head) else { return 0 };
        let (mut rest, mut end, count) = (*run, self.end, self.slots.len());
        while let Some(from) = rest.first_chunk::<WINDOW>()
            && let Some(to) = self.cells[end..].first_chunk_mut::<WINDOW>()
            && let Some(key_bytes @ 5..=PIECE) = Write::key_bytes_of_small_put(from[0])
            && let value_bytes @ ..=PIECE = usize::from(from[1 + key_bytes])
        {
            let (key, piece) = (&from[1..=key_bytes], *from[1..].first_chunk::<PIECE>().expect("a window is longer"));
            let head = u128::from_be_bytes(piece) & u128::MAX << (8 * (PIECE - key_bytes));
            if head <= last || is_elsewhere(key) {
                break;
            }
            to[..HEADER_BYTES].copy_from_slice(&header(value_bytes, 0));
            to[HEADER_BYTES..][..PIECE].copy_from_slice(&piece);
            to[HEADER_BYTES + key_bytes..][..PIECE].copy_from_slice(&from[2 + key_bytes..][..PIECE]);
            self.slots.push(((end as u32) << TAG_BITS | Sought::new(key).tag()).to_ne_bytes());
            end += HEADER_BYTES + key_bytes + value_bytes;
            (rest, last) = (&rest[2 + key_bytes + value_bytes..], head);
        }
        *run = rest;
        end - std::mem::replace(&mut self.end, end) + (self.slots.len() - count) * (CELL_OVERHEAD - HEADER_BYTES)
    }

    /// The leaf, if there is any cell. The draft is empty afterwards.
    #[inline]
    pub(in crate::cells) fn finish(&mut self) -> Option<Leaf> {
        if self.slots.is_empty() {
            return None;
        }
        let leaf = Leaf::holding(&self.cells[..self.end], &self.slots, self.end - HEADER_BYTES * self.slots.len(), 0);
        self.slots.clear();
        self.end = 0;
        Some(leaf)
    }
}

impl Leaf {
    /// A bound on what [`Self::encode`] appends, and on what it writes beyond that.
    #[inline]
    pub(in crate::cells) fn max_encoded_bytes(&self) -> usize {
        self.live() + 4 * self.len() + WINDOW
    }

    /// Appends puts of some cells.
    pub(in crate::cells) fn encode(&self, cells: Range<usize>, run: &mut Vec<u8>) {
        let mut end = run.len();
        // The room after the cells saves growing the run for the few short ones that may follow.
        run.reserve(self.max_encoded_bytes() + 4 * WINDOW);
        run.resize(end + self.max_encoded_bytes(), 0);
        let space = &mut run[..];
        for slot in self.slots()[cells].iter().map(|&slot| u32::from_ne_bytes(slot)) {
            let key = Self::key_range(slot);
            if let key_bytes @ ..=PIECE = key.len()
                && let Some(from) = self.buffer[key.start - HEADER_BYTES..].first_chunk::<WINDOW>()
                && let value_bytes @ ..=PIECE = Self::read_header(from).0
            {
                let to = space[end..].first_chunk_mut::<WINDOW>().expect("the bound allows for a window");
                to[0] = Write::start_of_small_put(key_bytes);
                to[1..][..PIECE].copy_from_slice(&from[HEADER_BYTES..][..PIECE]);
                to[1 + key_bytes] = value_bytes as u8;
                to[2 + key_bytes..][..PIECE].copy_from_slice(&from[HEADER_BYTES + key_bytes..][..PIECE]);
                end += 2 + key_bytes + value_bytes;
            } else {
                end += Write::encode_put_into(
                    &self.buffer[key],
                    &self.buffer[self.value_range(slot).0],
                    &mut space[end..],
                );
            }
        }
        run.truncate(end);
    }
}
