//! Searches short texts eight bytes at a time. A library's search takes longer to set up than a name or a path takes to read.

const EACH_BYTE: u64 = 0x0101_0101_0101_0101;
const LOW_BITS: u64 = EACH_BYTE * 0x7f;

/// Has the highest bit set in each byte that is zero in `word`.
#[inline(always)]
fn zero_bytes(word: u64) -> u64 {
    !((word & LOW_BITS).wrapping_add(LOW_BITS) | word | LOW_BITS)
}

#[inline(always)]
fn bytes_like(word: u64, byte: u8) -> u64 {
    zero_bytes(word ^ (EACH_BYTE * u64::from(byte)))
}

/// Has the highest bit set in the first byte that a JSON string can't hold as it is, and in none before that.
#[inline(always)]
fn special_bytes(word: u64) -> u64 {
    let below = |word: u64, bound: u8| word.wrapping_sub(EACH_BYTE * u64::from(bound));
    // That flips the bit by which a quote differs from a blank, and leaves the control bytes among themselves.
    (below(word ^ (EACH_BYTE * 2), b' ' + 1) | below(word ^ (EACH_BYTE * u64::from(b'\\')), 1)) & !word & !LOW_BITS
}

/// The first `length` bytes of `text`, if there are eight in all, and those are ASCII that a JSON string can hold.
#[inline(always)]
pub(crate) fn plain_word(text: &[u8], length: usize) -> Option<u64> {
    let (word, mask) =
        (u64::from_le_bytes(*text.first_chunk()?), u64::MAX.checked_shr(64_usize.checked_sub(8 * length)? as u32)?);
    ((special_bytes(word) | word) & !LOW_BITS & mask == 0).then_some(word & mask)
}

/// Where `byte` last occurs.
#[inline(always)]
pub(crate) fn find_last(mut text: &[u8], byte: u8) -> Option<usize> {
    while let Some((before, &word)) = text.split_last_chunk() {
        if let Some(bit) = bytes_like(u64::from_le_bytes(word), byte).checked_ilog2() {
            return Some(before.len() + bit as usize / 8);
        }
        text = before;
    }
    text.iter().rposition(|&other| other == byte)
}

/// Where the first byte is that a JSON string can't hold as it is.
#[inline(always)]
pub(crate) fn find_special(text: &[u8]) -> Option<usize> {
    let mut rest = text;
    while let Some((&word, after)) = rest.split_first_chunk() {
        let found = special_bytes(u64::from_le_bytes(word));
        if found != 0 {
            return Some(text.len() - rest.len() + found.trailing_zeros() as usize / 8);
        }
        rest = after;
    }
    Some(text.len() - rest.len() + rest.iter().position(|&byte| byte < b' ' || byte == b'"' || byte == b'\\')?)
}

/// Joins the low seven bits of each byte, as a number of the binary encoding has them.
#[inline(always)]
pub(crate) fn join_sevens(word: u64) -> u64 {
    let word = word & 0x007f_007f_007f_007f | (word & 0x7f00_7f00_7f00_7f00) >> 1;
    let word = word & 0x0000_3fff_0000_3fff | (word & 0x3fff_0000_3fff_0000) >> 2;
    word & 0x0fff_ffff | (word & 0x0fff_ffff_0000_0000) >> 4
}

#[test]
fn each_search_finds_what_a_plain_one_does() {
    for (length, filler) in (0..20).flat_map(|length| [b' ', b'!', b'#', b';', 0xff].map(|filler| (length, filler))) {
        for (at, byte) in (0..length).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
            let mut text = vec![filler; length];
            (text[at], text[at / 2]) = (byte, byte);
            assert_eq!(find_last(&text, b':'), text.iter().rposition(|&byte| byte == b':'));
            let is_plain = |text: &[u8]| text.is_ascii() && find_special(text).is_none();
            let is_word = length >= 8 && (1..=8).contains(&at) && is_plain(&text[..at]);
            assert_eq!(
                plain_word(&text, at).map(|word| word.to_le_bytes()[..at].to_vec()),
                is_word.then(|| text[..at].to_vec())
            );
            assert_eq!(find_special(&text), text.iter().position(|&byte| byte < b' ' || b"\"\\".contains(&byte)));
        }
    }
}
