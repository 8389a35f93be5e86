//! Comparing cell keys. They are a few bytes long, so a call to `memcmp` costs more than the comparison.

use std::cmp::Ordering;

#[inline]
pub(crate) fn compare(mut a: &[u8], mut b: &[u8]) -> Ordering {
    while let (Some((x, rest_a)), Some((y, rest_b))) = (a.split_first_chunk(), b.split_first_chunk()) {
        if x != y {
            return u64::from_be_bytes(*x).cmp(&u64::from_be_bytes(*y));
        }
        (a, b) = (rest_a, rest_b);
    }
    // One of them ends within this word. Where the words are equal, that one is the start of the other.
    word(a).cmp(&word(b)).then(a.len().cmp(&b.len()))
}

/// Whether two keys are equal.
#[inline(always)]
pub fn same(a: &[u8], b: &[u8]) -> bool {
    match a.len() {
        length if length != b.len() => false,
        0..4 => a.iter().zip(b).all(|(x, y)| x == y),
        4..=8 => a.first_chunk::<4>() == b.first_chunk() && a.last_chunk::<4>() == b.last_chunk(),
        9..=16 => a.first_chunk::<8>() == b.first_chunk() && a.last_chunk::<8>() == b.last_chunk(),
        17..=32 => a.first_chunk::<16>() == b.first_chunk() && a.last_chunk::<16>() == b.last_chunk(),
        33..=48 => {
            a.first_chunk::<16>() == b.first_chunk() && a[16..32] == b[16..32] && a.last_chunk::<16>() == b.last_chunk()
        }
        _ => a == b,
    }
}

#[inline]
pub(crate) fn starts_with(key: &[u8], prefix: &[u8]) -> bool {
    key.get(..prefix.len()).is_some_and(|start| same(start, prefix))
}

/// The least key that sorts after all those that start with `prefix`, if there is one.
pub fn after_all_with(prefix: &[u8]) -> Option<Vec<u8>> {
    let last = prefix.iter().rposition(|&byte| byte < u8::MAX)?;
    Some([&prefix[..last], &[prefix[last] + 1]].concat())
}

/// Up to eight of a key's first bytes, as the high bytes of a number.
#[inline(always)]
pub(crate) fn word(key: &[u8]) -> u64 {
    // Overlapping loads, since copying a slice of unknown length would be a call.
    if let Some(&first) = key.first_chunk() {
        u64::from_be_bytes(first)
    } else if let (Some(&first), Some(&last)) = (key.first_chunk(), key.last_chunk()) {
        u64::from(u32::from_be_bytes(first)) << 32 | u64::from(u32::from_be_bytes(last)) << (64 - 8 * key.len())
    } else {
        let byte = |at: usize| key.get(at).map_or(0, |&byte| u64::from(byte) << (56 - 8 * at));
        byte(0) | byte(1) | byte(2)
    }
}

/// A key's first sixteen bytes as a number. Where two of them differ, they order their keys.
#[inline(always)]
pub(crate) fn head(key: &[u8]) -> u128 {
    u128::from(word(key)) << 64 | u128::from(key.get(8..).map_or(0, word))
}
