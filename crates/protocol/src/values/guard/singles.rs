//! Rounds a number of JSON to an `f32` as its digits say.
//!
//! The parser, and Serde's buffers, give only the nearest double. That is enough unless it lies halfway between two singles, which
//! is rare. Only then are the digits looked up in the text, which is read again.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

thread_local! {
    static HAS_MET_TIE: Cell<bool> = const { Cell::new(false) };
    /// While a text is read again: the single for each of its ties, by the double's bits. None if its spellings disagree.
    static TIES: RefCell<BTreeMap<u64, Option<f32>>> = const { RefCell::new(BTreeMap::new()) };
}

/// Keeps [`TIES`] filled.
struct KnownTies;

/// Returns what `read` makes of `text`, with each single rounded by its digits there.
#[inline]
pub(super) fn reading<T>(text: &str, read: impl Fn() -> T) -> T {
    let mut known = None;
    loop {
        let value = read();
        if !HAS_MET_TIE.take() || known.is_some() {
            return value;
        }
        known = Some(KnownTies::of(text));
    }
}

/// The single for a number that has been parsed as this double. None if the text has it twice, for two different singles.
#[inline]
pub(super) fn round(number: f64) -> Option<f32> {
    if is_tie(number) { break_tie(number) } else { Some(number as f32) }
}

#[inline]
fn is_tie(number: f64) -> bool {
    number.next_down() as f32 != number.next_up() as f32
}

#[cold]
fn break_tie(number: f64) -> Option<f32> {
    HAS_MET_TIE.set(true);
    // JSON that is made from MessagePack has the shortest digits.
    TIES.with_borrow(|ties| ties.get(&number.to_bits()).copied()).unwrap_or_else(|| number.to_string().parse().ok())
}

impl KnownTies {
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
        Self
    }
}

impl Drop for KnownTies {
    fn drop(&mut self) {
        TIES.take();
    }
}
