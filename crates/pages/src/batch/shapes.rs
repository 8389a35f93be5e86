//! Packs a batch by its layout. Events of one kind log runs that differ in a few bytes, so each item is stored as its difference
//! from the last one that had its length and its first byte. Nothing is searched for.
//!
//! ```text
//! packed = items
//! item   = its head and any length, as in the batch; its first byte, if it has any; a block for each 64 bytes after that
//! block  = a bit for each word of 8 bytes that differs; for each such word a bit for each byte that differs; those bytes
//! ```
//!
//! The earlier item may be in any earlier batch of the same numbering, which a reader has to go through anyway. Which items count
//! as alike, and how much of each is remembered, is part of the format.

mod portable;
#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod wide;

use self::portable::Portable;
use super::{DEFINITION, LONG, RESTART};
use crate::write::{Malformed, take_length};

const HEAD_BYTES: usize = 4;
const BLOCK_BYTES: usize = 64;
/// The room that packing a block may scribble on.
const BLOCK_ROOM: usize = 2 * BLOCK_BYTES;
/// Items share so many memories, by a hash. Long ones have a few of their own, which keeps the whole within a megabyte.
const SHORT_SHAPES: usize = 2048;
const LONG_SHAPES: usize = 256;
/// The later blocks of a longer item are held against its own earlier ones.
const REMEMBERED_BLOCKS: usize = 32;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Block([u8; BLOCK_BYTES]);

/// The last item of each shape in the present numbering. It must be given all of that numbering's batches in order, each to one of
/// its methods. After an error it is of no use until the next numbering.
#[derive(Clone, Default)]
pub struct Shapes {
    /// Empty until the first batch.
    memories: Vec<Vec<Block>>,
}

/// One way to do a block. Both leave the block's own bytes at the start of `like`.
trait Blocks: Copy {
    /// Returns how much of `out` it has used.
    fn pack(self, own: &[u8], like: &mut Block, out: &mut [u8; BLOCK_ROOM]) -> usize;
    /// Returns how much of `packed` it has used.
    fn unpack(self, packed: &[u8], like: &mut Block) -> Result<usize, Malformed>;
}

impl Shapes {
    /// Packs the next batch into `room`, which it enlarges if need be. Text and random bytes grow by up to a seventh.
    pub fn pack<'a>(&mut self, batch: &[u8], room: &'a mut Vec<u8>) -> Result<&'a [u8], Malformed> {
        let most = batch.len() + batch.len() / 2 + 2 * BLOCK_ROOM;
        if room.len() < most {
            room.resize(most, 0);
        }
        #[cfg(target_arch = "x86_64")]
        if let Some(wide) = wide::Wide::detect() {
            return wide.pack_batch(self, batch, room).map(|length| &room[..length]);
        }
        self.pack_with(Portable, batch, room).map(|length| &room[..length])
    }

    /// Unpacks the next batch, which is to have this length.
    pub fn unpack(&mut self, packed: &[u8], length: usize) -> Result<Vec<u8>, Malformed> {
        // No byte stands for more than a block, so a longer claim is not worth allocating for.
        if length > packed.len().saturating_mul(BLOCK_BYTES) {
            return Err(Malformed);
        }
        #[cfg(target_arch = "x86_64")]
        if let Some(wide) = wide::Wide::detect() {
            return wide.unpack_batch(self, packed, length);
        }
        self.unpack_with(Portable, packed, length)
    }

    /// Takes note of the next batch, which has been stored in some other way.
    pub fn learn(&mut self, mut batch: &[u8]) -> Result<(), Malformed> {
        self.begin_batch(batch);
        while !batch.is_empty() {
            let (lead, rest) = measure(batch)?;
            let like = self.like(batch.split_off(..lead).ok_or(Malformed)?, rest);
            for (nth, own) in batch.split_off(..rest).ok_or(Malformed)?.chunks(BLOCK_BYTES).enumerate() {
                like[nth % REMEMBERED_BLOCKS].0[..own.len()].copy_from_slice(own);
            }
        }
        Ok(())
    }

    /// A restart is the same when packed.
    fn begin_batch(&mut self, start: &[u8]) {
        if start.starts_with(&(RESTART << 8).to_le_bytes()) {
            self.memories.clear();
        }
        if !start.is_empty() {
            self.memories.resize_with(SHORT_SHAPES + LONG_SHAPES, Vec::new);
        }
    }

    /// The memory for an item with this lead, and so many bytes after it.
    #[inline(always)]
    fn like(&mut self, lead: &[u8], rest: usize) -> &mut [Block] {
        let hash = (((rest as u32) << 8 | u32::from(lead[lead.len() - 1])).wrapping_mul(0x9e37_79b1) >> 21) as usize;
        let like = &mut self.memories[if rest < LONG { hash } else { SHORT_SHAPES + hash % LONG_SHAPES }];
        let blocks = rest.div_ceil(BLOCK_BYTES).min(REMEMBERED_BLOCKS);
        if like.len() < blocks {
            lengthen(like, blocks);
        }
        like
    }

    #[inline(always)]
    fn pack_with(&mut self, blocks: impl Blocks, mut batch: &[u8], out: &mut [u8]) -> Result<usize, Malformed> {
        self.begin_batch(batch);
        let mut end = 0;
        while !batch.is_empty() {
            let (lead, rest) = measure(batch)?;
            // A copy of a fixed size needs no call.
            match batch.first_chunk::<16>() {
                Some(start) => out[end..end + 16].copy_from_slice(start),
                None => out[end..end + batch.len()].copy_from_slice(batch),
            }
            end += lead;
            let like = self.like(batch.split_off(..lead).ok_or(Malformed)?, rest);
            for (nth, own) in batch.split_off(..rest).ok_or(Malformed)?.chunks(BLOCK_BYTES).enumerate() {
                let room = out[end..].first_chunk_mut().expect("there is room for the worst case");
                end += blocks.pack(own, &mut like[nth % REMEMBERED_BLOCKS], room);
            }
        }
        Ok(end)
    }

    #[inline(always)]
    fn unpack_with(&mut self, blocks: impl Blocks, mut packed: &[u8], length: usize) -> Result<Vec<u8>, Malformed> {
        self.begin_batch(packed);
        let mut batch = Vec::with_capacity(length + BLOCK_BYTES);
        while !packed.is_empty() {
            let (lead, rest) = measure(packed)?;
            let (start, end) = (batch.len() + lead, batch.len() + lead + rest);
            if end > length {
                return Err(Malformed);
            }
            match packed.first_chunk::<16>() {
                Some(start) => batch.extend_from_slice(start),
                None => batch.extend_from_slice(packed),
            }
            batch.truncate(start);
            let like = self.like(packed.split_off(..lead).ok_or(Malformed)?, rest);
            for nth in 0..rest.div_ceil(BLOCK_BYTES) {
                let block = &mut like[nth % REMEMBERED_BLOCKS];
                packed = &packed[blocks.unpack(packed, block)?..];
                batch.extend_from_slice(&block.0);
            }
            batch.truncate(end);
        }
        if batch.len() == length { Ok(batch) } else { Err(Malformed) }
    }
}

#[cold]
fn lengthen(like: &mut Vec<Block>, blocks: usize) {
    like.reserve_exact(blocks - like.len());
    like.resize(blocks, Block([0; BLOCK_BYTES]));
}

/// For the item at the start of `bytes`: the length of its *lead*, which is stored as it is, and that of the rest.
#[inline(always)]
fn measure(bytes: &[u8]) -> Result<(usize, usize), Malformed> {
    let (head, mut after) = bytes.split_first_chunk::<HEAD_BYTES>().ok_or(Malformed)?;
    let has_length = usize::from(head[0]) == LONG || u32::from_le_bytes(*head) >> 8 == DEFINITION;
    let length = if has_length { take_length(&mut after)? } else { usize::from(head[0]) };
    let first = length.min(1);
    Ok((bytes.len() - after.len() + first, length - first))
}
