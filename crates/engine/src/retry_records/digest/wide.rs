//! The forms of an integer of 128 bits: a number, a float, or its sixteen bytes.

pub(super) const BYTES: usize = size_of::<u128>();
/// Up to this size, the shortest digits of a whole float are exactly its value.
pub(super) const EXACT_FLOATS: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

/// The bits of the integer that has the shortest digits of a float beyond [`EXACT_FLOATS`], and then zeros. No two floats have one.
pub(super) fn of_float(number: f64) -> Option<u128> {
    let mut text = smallvec::SmallVec::<[u8; 32]>::new();
    serde_json::to_writer(&mut text, &number.abs()).ok()?;
    let text = str::from_utf8(&text).ok()?;
    let (digits, exponent) = text.split_once('e').unwrap_or((text, "0"));
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let fraction = fraction.trim_end_matches('0');
    let zeros = exponent.parse::<u32>().ok()?.checked_sub(fraction.len() as u32)?;
    let digits = whole.bytes().chain(fraction.bytes());
    let size =
        digits.fold(0, |sum, digit| 10 * sum + u128::from(digit - b'0')).checked_mul(10_u128.checked_pow(zeros)?)?;
    if number < 0.0 { 0_i128.checked_sub_unsigned(size).map(i128::cast_unsigned) } else { Some(size) }
}

/// The bits of an integer that needs 65 to 128 of them, and that JSON's reader therefore rounds.
pub(super) fn long_integer(word: &[u8]) -> Option<u128> {
    let word = str::from_utf8(Some(word).filter(|word| word.len() > BYTES)?).ok()?;
    let negative = || word.parse::<i128>().ok().filter(|&it| it < i64::MIN.into()).map(i128::cast_unsigned);
    word.parse::<u128>().ok().filter(|&it| it > u64::MAX.into()).or_else(negative)
}

/// The same JSON, with a list of bytes in place of each long integer.
pub(super) fn as_bytes(json: &[u8]) -> Vec<u8> {
    let is_of_number = |byte: &u8| byte.is_ascii_digit() || b"+-.eE".contains(byte);
    let (mut written, mut is_in_string, mut is_escaped) = (Vec::with_capacity(json.len()), false, false);
    for word in json.chunk_by(|one, next| is_of_number(one) && is_of_number(next)) {
        is_in_string ^= word == b"\"" && !is_escaped;
        is_escaped = word == b"\\" && !is_escaped;
        match Some(word).filter(|_| !is_in_string).and_then(long_integer) {
            Some(bits) => serde_json::to_writer(&mut written, &bits.to_be_bytes()).expect("a vector takes all"),
            None => written.extend_from_slice(word),
        }
    }
    written
}

/// The integer that a key in JSON may stand for, if the key is a list of bytes, or a number that no `i128` holds.
#[inline(always)]
pub(super) fn of_key(key: &str) -> Option<i128> {
    if key.len() > 2 * BYTES { of_long_key(key) } else { None }
}

fn of_long_key(key: &str) -> Option<i128> {
    match key.as_bytes()[0] {
        b'[' => serde_json::from_str(key).ok().map(i128::from_be_bytes),
        b'1'..=b'3' => key.parse().ok().map(u128::cast_signed).filter(|&number| number < 0),
        _ => None,
    }
}
