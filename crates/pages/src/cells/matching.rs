//! Compares eight words at once. Every access to a field does that, and the compiler makes thirty instructions of the plain form
//! where eight will do.

/// A bit for each of the words that is `wanted` within the `mask`, from the lowest bit on.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub(crate) fn matching(words: &[[u8; 4]; 8], mask: u32, wanted: u32) -> u8 {
    use std::arch::x86_64::{
        _mm_and_si128, _mm_cmpeq_epi32, _mm_loadu_si128, _mm_movemask_epi8, _mm_packs_epi16, _mm_packs_epi32,
        _mm_set1_epi32,
    };
    #[expect(unsafe_code, reason = "stable Rust has no safe vector instructions")]
    // SAFETY: every x86-64 processor has SSE2. Each load reads four of the eight words, and needs no alignment.
    unsafe {
        let (mask, wanted) = (_mm_set1_epi32(mask.cast_signed()), _mm_set1_epi32(wanted.cast_signed()));
        let lower = _mm_cmpeq_epi32(_mm_and_si128(_mm_loadu_si128(words.as_ptr().cast()), mask), wanted);
        let upper = _mm_cmpeq_epi32(_mm_and_si128(_mm_loadu_si128(words[4..].as_ptr().cast()), mask), wanted);
        let all = _mm_packs_epi32(lower, upper);
        _mm_movemask_epi8(_mm_packs_epi16(all, all)) as u8
    }
}

#[cfg(not(target_arch = "x86_64"))]
pub(crate) use self::matching_plainly as matching;

#[cfg(any(test, not(target_arch = "x86_64")))]
#[inline(always)]
pub(crate) fn matching_plainly(words: &[[u8; 4]; 8], mask: u32, wanted: u32) -> u8 {
    (0..8).fold(0, |found, place| found | u8::from(u32::from_ne_bytes(words[place]) & mask == wanted) << place)
}

#[test]
fn both_forms_agree() {
    let mut random = loom_units::Random(1);
    for _ in 0..10_000 {
        let words: [_; 8] = std::array::from_fn(|_| (random.next_u64() as u32 & 0x8010_0101).to_ne_bytes());
        let mask = random.next_u64() as u32;
        let wanted = u32::from_ne_bytes(words[random.below(8) as usize]) & (mask | random.below(2) as u32);
        assert_eq!(matching(&words, mask, wanted), matching_plainly(&words, mask, wanted));
    }
}
