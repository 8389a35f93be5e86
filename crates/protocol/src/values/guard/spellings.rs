//! Reads a number of JSON as its digits say, where the nearest double does not tell.
//!
//! The parser, and Serde's buffers, give only that double. It is enough unless it lies halfway between two singles, or is a zero with
//! a sign, which may be an integer. Both are rare. Only then are the digits looked up in the text, which is read again.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

thread_local! {
    static NEEDS_TEXT: Cell<bool> = const { Cell::new(false) };
    /// While a text is read again: the single for each of its ties, by the double's bits. None if its spellings disagree.
    static TIES: RefCell<BTreeMap<u64, Option<f32>>> = const { RefCell::new(BTreeMap::new()) };
    /// While a text is read again: whether it writes every zero that has a sign as `-0`.
    static ARE_ZEROS_INTEGERS: Cell<bool> = const { Cell::new(false) };
}

/// Keeps [`TIES`] and [`ARE_ZEROS_INTEGERS`] filled.
struct KnownSpellings;

/// Returns what `read` makes of `text`, with each single rounded by its digits there.
#[inline]
pub(super) fn reading<T>(text: &str, read: impl Fn() -> T) -> T {
    let mut known = None;
    loop {
        let value = read();
        if !NEEDS_TEXT.take() || known.is_some() {
            return value;
        }
        known = Some(KnownSpellings::of(text));
    }
}

/// The single for a number that has been parsed as this double. None if the text has it twice, for two different singles.
#[inline]
pub(super) fn round(number: f64) -> Option<f32> {
    if is_tie(number) { break_tie(number) } else { Some(number as f32) }
}

/// Whether a zero with a sign is an integer where any value is wanted. JavaScript writes `-0` for a number that its programs can't
/// tell from 0, and languages that have floats write `-0.0`.
#[cold]
pub(super) fn are_zeros_integers() -> bool {
    NEEDS_TEXT.set(true);
    ARE_ZEROS_INTEGERS.get()
}

/// The numbers of a text of JSON.
fn numbers_of(text: &str) -> impl Iterator<Item = &str> {
    let (mut is_in_string, mut is_escaped) = (false, false);
    let is_no_part = move |letter| {
        is_in_string ^= letter == '"' && !is_escaped;
        is_escaped = letter == '\\' && !is_escaped;
        is_in_string || !matches!(letter, '0'..='9' | '-' | '+' | '.' | 'e' | 'E')
    };
    text.split(is_no_part).filter(|digits| !digits.is_empty())
}

#[inline]
fn is_tie(number: f64) -> bool {
    number.next_down() as f32 != number.next_up() as f32
}

#[cold]
fn break_tie(number: f64) -> Option<f32> {
    NEEDS_TEXT.set(true);
    // JSON that is made from MessagePack has the shortest digits.
    TIES.with_borrow(|ties| ties.get(&number.to_bits()).copied()).unwrap_or_else(|| number.to_string().parse().ok())
}

impl KnownSpellings {
    #[cold]
    fn of(text: &str) -> Self {
        let mut ties = BTreeMap::new();
        for digits in text.split(|letter| !matches!(letter, '0'..='9' | '-' | '+' | '.' | 'e' | 'E')) {
            if let Some(number) = digits.parse().ok().filter(|&number| is_tie(number)) {
                let single = digits.parse().ok();
                ties.entry(f64::to_bits(number)).or_insert(single).take_if(|agreed| Some(*agreed) != single);
            }
        }
        TIES.set(ties);
        let is_float_zero = |digits: &str| digits != "-0" && digits.starts_with('-') && digits.parse() == Ok(0.0);
        ARE_ZEROS_INTEGERS.set(!numbers_of(text).any(is_float_zero));
        Self
    }
}

impl Drop for KnownSpellings {
    fn drop(&mut self) {
        TIES.take();
        ARE_ZEROS_INTEGERS.set(false);
    }
}
