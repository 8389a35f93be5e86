//! Blocks on any processor, a word at a time.

use super::{BLOCK_BYTES, BLOCK_ROOM, Block, Blocks};
use crate::Malformed;

#[derive(Clone, Copy)]
pub(super) struct Portable;

/// A bit for each byte that is not zero.
#[inline(always)]
fn nonzero_bytes(word: u64) -> u8 {
    const LOW_BITS: u64 = 0x7f7f_7f7f_7f7f_7f7f;
    /// Moves each byte's top bit into the top byte.
    const GATHER: u64 = 0x0002_0408_1020_4081;
    let top_bits = ((word & LOW_BITS).wrapping_add(LOW_BITS) | word) & !LOW_BITS;
    (top_bits.wrapping_mul(GATHER) >> 56) as u8
}

// The remainders in the indexes change nothing, and spare the checks of bounds.
impl Blocks for Portable {
    #[inline(always)]
    fn pack(self, own: &[u8], Block(like): &mut Block, out: &mut [u8; BLOCK_ROOM]) -> usize {
        let old = *like;
        like[..own.len()].copy_from_slice(own);
        let (mut words, mut differing, mut used) = (0, 0_u64, 1);
        for (nth, (new, old)) in like.as_chunks().0.iter().zip(old.as_chunks().0).enumerate() {
            let mask = nonzero_bytes(u64::from_le_bytes(*new) ^ u64::from_le_bytes(*old));
            out[used % BLOCK_ROOM] = mask;
            used += usize::from(mask != 0);
            words |= u8::from(mask != 0) << nth;
            differing |= u64::from(mask) << (8 * nth);
        }
        out[0] = words;
        while differing != 0 {
            out[used % BLOCK_ROOM] = like[differing.trailing_zeros() as usize % BLOCK_BYTES];
            (differing, used) = (differing & (differing - 1), used + 1);
        }
        used
    }

    #[inline(always)]
    fn unpack(self, packed: &[u8], Block(like): &mut Block) -> Result<usize, Malformed> {
        let (mut words, mut differing) = (*packed.first().ok_or(Malformed)?, 0_u64);
        let start = 1 + words.count_ones() as usize;
        for &mask in packed.get(1..start).ok_or(Malformed)? {
            differing |= u64::from(mask) << (8 * words.trailing_zeros());
            words &= words - 1;
        }
        let end = start + differing.count_ones() as usize;
        for &byte in packed.get(start..end).ok_or(Malformed)? {
            like[differing.trailing_zeros() as usize % BLOCK_BYTES] = byte;
            differing &= differing - 1;
        }
        Ok(end)
    }
}
