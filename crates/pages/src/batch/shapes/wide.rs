//! Blocks with AVX-512, which compares and compresses all 64 bytes at once. That is three to five times as fast.

#![expect(unsafe_code, reason = "stable Rust has no safe way to choose instructions at run time, or to load by a mask")]

use std::arch::x86_64::{
    __m512i, _bzhi_u64, _mm512_cmpneq_epi8_mask, _mm512_cmpneq_epi64_mask, _mm512_mask_expand_epi8,
    _mm512_mask_loadu_epi8, _mm512_maskz_compress_epi8, _mm512_setzero_si512, _mm512_storeu_si512, _pdep_u64,
    _pext_u64,
};
use std::mem::transmute;

use super::{BLOCK_BYTES, BLOCK_ROOM, Block, Blocks, Portable, Shapes};
use crate::Malformed;

/// The proof that the processor has the instructions of this module.
#[derive(Clone, Copy)]
pub(super) struct Wide(());

impl Wide {
    #[inline]
    pub(super) fn detect() -> Option<Self> {
        let has_vectors = is_x86_feature_detected!("avx512vbmi2") && is_x86_feature_detected!("avx512bw");
        (has_vectors && is_x86_feature_detected!("bmi2") && is_x86_feature_detected!("popcnt")).then_some(Self(()))
    }

    pub(super) fn pack_batch(self, shapes: &mut Shapes, batch: &[u8], out: &mut [u8]) -> Result<usize, Malformed> {
        #[target_feature(enable = "avx512vbmi2,avx512bw,bmi2,popcnt")]
        fn pack(wide: Wide, shapes: &mut Shapes, batch: &[u8], out: &mut [u8]) -> Result<usize, Malformed> {
            shapes.pack_with(wide, batch, out)
        }
        // SAFETY: `self` proves that the instructions are there.
        unsafe { pack(self, shapes, batch, out) }
    }

    pub(super) fn unpack_batch(self, shapes: &mut Shapes, packed: &[u8], length: usize) -> Result<Vec<u8>, Malformed> {
        #[target_feature(enable = "avx512vbmi2,avx512bw,bmi2,popcnt")]
        fn unpack(wide: Wide, shapes: &mut Shapes, packed: &[u8], length: usize) -> Result<Vec<u8>, Malformed> {
            shapes.unpack_with(wide, packed, length)
        }
        // SAFETY: the same.
        unsafe { unpack(self, shapes, packed, length) }
    }

    /// `rest`, with up to a block of `bytes` at its start.
    #[inline(always)]
    fn load(self, rest: __m512i, bytes: &[u8]) -> __m512i {
        // SAFETY: `self` proves that the instructions are there, and a masked load touches no byte beyond the slice.
        unsafe {
            let mask = _bzhi_u64(u64::MAX, bytes.len().min(BLOCK_BYTES) as u32);
            _mm512_mask_loadu_epi8(rest, mask, bytes.as_ptr().cast())
        }
    }

    /// A byte of ones for each bit that is set.
    #[inline(always)]
    fn spread(self, bits: u8) -> u64 {
        // SAFETY: `self` proves that the instruction is there.
        unsafe { _pdep_u64(bits.into(), 0x0101_0101_0101_0101) }.wrapping_mul(0xff)
    }
}

impl Blocks for Wide {
    #[inline(always)]
    fn pack(self, own: &[u8], like: &mut Block, out: &mut [u8; BLOCK_ROOM]) -> usize {
        // SAFETY: `self` proves that the instructions are there. Any 64 bytes are a vector, and the reverse. The store ends within
        // the first 73 bytes of `out`.
        unsafe {
            let old = transmute::<Block, __m512i>(*like);
            let new = self.load(old, own);
            *like = transmute::<__m512i, Block>(new);
            let (differing, words) = (_mm512_cmpneq_epi8_mask(new, old), _mm512_cmpneq_epi64_mask(new, old));
            out[0] = words;
            out[1..9].copy_from_slice(&_pext_u64(differing, self.spread(words)).to_le_bytes());
            let start = 1 + words.count_ones() as usize;
            _mm512_storeu_si512(out.as_mut_ptr().add(start).cast(), _mm512_maskz_compress_epi8(differing, new));
            start + differing.count_ones() as usize
        }
    }

    #[inline(always)]
    fn unpack(self, packed: &[u8], like: &mut Block) -> Result<usize, Malformed> {
        let Some(&[words, ref masks @ ..]) = packed.first_chunk::<9>() else { return Portable.unpack(packed, like) };
        // SAFETY: `self` proves that the instructions are there. Any 64 bytes are a vector, and the reverse.
        unsafe {
            let differing = _pdep_u64(u64::from_le_bytes(*masks), self.spread(words));
            let start = 1 + words.count_ones() as usize;
            let end = start + differing.count_ones() as usize;
            let bytes = self.load(_mm512_setzero_si512(), packed.get(start..end).ok_or(Malformed)?);
            let new = _mm512_mask_expand_epi8(transmute::<Block, __m512i>(*like), differing, bytes);
            *like = transmute::<__m512i, Block>(new);
            Ok(end)
        }
    }
}
