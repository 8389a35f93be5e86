//! The bytes of a [`Name`](crate::Name), in a form that is made, compared and written a word at a time.

use std::cmp::Ordering;
use std::num::NonZero;
use std::ops::Deref;

use loom_pages::{copy_short, first_word};

use crate::data::plain_code::{Ink, put_text};

const SHORT_BYTES: usize = 24;
const MAX_BYTES: usize = 64;
const EACH: u64 = 0x0101_0101_0101_0101;
const TOP_BITS: u64 = EACH * 0x80;

#[derive(Clone)]
pub(super) struct Letters(Form);

/// The bytes of names are ASCII and never zero. So padded ones compare as numbers do.
#[derive(Clone)]
enum Form {
    /// So many, and then zeros.
    Short(NonZero<usize>, [u8; SHORT_BYTES]),
    Long(Box<str>),
}

/// The top bit of each byte that a name may have.
#[inline(always)]
fn letters_in(word: u64) -> u64 {
    let from = |word: u64, least: u8| word.wrapping_add(EACH * u64::from(0x80 - least));
    let within = |word: u64, least: u8, most: u8| from(word, least) & !from(word, most + 1);
    let others = within(word, b'-', b'.') | within(word, b'0', b'9') | within(word, b'_', b'_');
    (others | within(word | (EACH * 0x20), b'a', b'z')) & !word & TOP_BITS
}

impl Letters {
    /// None unless the text is a name.
    #[inline(always)]
    pub(super) fn of(text: &[u8]) -> Option<Self> {
        let length = NonZero::new(text.len())?;
        if text.len() > 8 {
            return Self::of_many(text, length);
        }
        let (word, mut bytes) = (first_word(text), [0; SHORT_BYTES]);
        bytes[..8].copy_from_slice(&word.to_le_bytes());
        (letters_in(word) == TOP_BITS >> (64 - 8 * text.len())).then_some(Self(Form::Short(length, bytes)))
    }

    #[inline(never)]
    fn of_many(text: &[u8], length: NonZero<usize>) -> Option<Self> {
        let (mut words, mut bytes) = (text.as_chunks().0.iter().chain(text.last_chunk()), [0; SHORT_BYTES]);
        if text.len() > MAX_BYTES || !words.all(|&word| letters_in(u64::from_le_bytes(word)) == TOP_BITS) {
            return None;
        } else if text.len() > SHORT_BYTES {
            return Some(Self(Form::Long(str::from_utf8(text).ok()?.into())));
        }
        copy_short(&mut bytes, text);
        Some(Self(Form::Short(length, bytes)))
    }

    #[inline(always)]
    pub(super) fn is(&self, other: &Self) -> bool {
        match (&self.0, &other.0) {
            (Form::Short(_, one), Form::Short(_, other)) => one[..8] == other[..8] && one[8..] == other[8..],
            _ => **self == **other,
        }
    }

    #[inline(always)]
    pub(super) fn compare(&self, other: &Self) -> Ordering {
        let word = |bytes: &[u8; SHORT_BYTES]| u64::from_be_bytes(bytes.as_chunks().0[0]);
        match (&self.0, &other.0) {
            (Form::Short(_, one), Form::Short(_, other)) if word(one) != word(other) => word(one).cmp(&word(other)),
            _ => self.as_bytes().cmp(other.as_bytes()),
        }
    }

    #[inline(always)]
    pub(super) fn write(&self, ink: &mut impl Ink) {
        match &self.0 {
            Form::Short(length, bytes) => {
                ink.piece([0xa0 | length.get() as u8], 1);
                ink.piece(*bytes, length.get());
            }
            Form::Long(text) => put_text(text, ink),
        }
    }
}

impl Deref for Letters {
    type Target = str;

    #[inline(always)]
    fn deref(&self) -> &str {
        match &self.0 {
            #[expect(unsafe_code, reason = "stable Rust has no safe way from ASCII to text without a second check")]
            // SAFETY: only this module makes the short form, and only of bytes that `letters_in` has found to be ASCII.
            Form::Short(length, bytes) => unsafe { str::from_utf8_unchecked(&bytes[..length.get().min(SHORT_BYTES)]) },
            Form::Long(text) => text,
        }
    }
}

#[test]
fn a_name_has_only_the_letters_of_names_and_sorts_as_text() {
    use crate::Name;

    let mut names = Vec::new();
    for (length, letter) in
        [1, 2, 3, 4, 7, 8, 9, 16, 17, 24, 25, 64, 65].into_iter().flat_map(|it| (0..256).map(move |code| (it, code)))
    {
        for place in [0, length / 2, length - 1] {
            let text = String::from_iter(
                (0..length).map(|at| if at == place { char::from_u32(letter).unwrap() } else { 'a' }),
            );
            assert_eq!(text.parse::<Name>().is_ok(), loom_protocol::is_name(&text), "{text:?}");
            names.extend(text.parse::<Name>().inspect(|name| assert_eq!(**name, text)));
        }
    }
    names.sort();
    assert!(names.is_sorted_by(|one, other| **one <= **other && (one == other) == (**one == **other)));
}
