//! Splits JSON text into the texts of its members and items, and leaves the syntax of each to `serde_json`.
//!
//! Its `RawValue` can't do this. That refuses any value with an object whose first key is the one that `serde_json`
//! reserves for itself, and such a value is valid JSON, which any player can supply.

use std::borrow::Cow;

use serde::de::IgnoredAny;

use crate::BadFrame;
use crate::message_pack::as_text;
use crate::words::find_special;

/// A value that nests more deeply is not plain.
const PLAIN_DEPTH: u8 = 6;

pub(crate) struct Scanner<'a> {
    text: &'a [u8],
    at: usize,
}

impl<'a> Scanner<'a> {
    pub(crate) fn new(text: &'a [u8]) -> Self {
        Self { text, at: 0 }
    }

    /// How many bytes it has gone over.
    pub(crate) fn offset(&self) -> usize {
        self.at
    }

    /// The next byte that is not white space.
    #[inline]
    pub(crate) fn peek(&mut self) -> Option<u8> {
        while matches!(self.text.get(self.at), Some(b' ' | b'\t' | b'\n' | b'\r')) {
            self.at += 1;
        }
        self.text.get(self.at).copied()
    }

    /// The text of the next value.
    #[inline]
    pub(crate) fn value(&mut self) -> Result<&'a str, BadFrame> {
        self.peek();
        let rest = &self.text[self.at..];
        let length = match plain_length(rest) {
            Some(length) => length,
            None => checked_length(rest)?,
        };
        self.at += length;
        as_text(&rest[..length]).ok_or_else(|| not_json("the text is not UTF-8"))
    }

    /// Goes over an array. `each` must take one item.
    #[inline]
    pub(crate) fn items(&mut self, each: impl FnMut(&mut Self) -> Result<(), BadFrame>) -> Result<(), BadFrame> {
        self.list(b'[', b']', each)
    }

    /// Goes over an object, and passes on the texts of each key, with its quotes, and of its value.
    #[inline]
    pub(crate) fn members(&mut self, mut each: impl FnMut(&'a str, &'a str)) -> Result<(), BadFrame> {
        self.list(b'{', b'}', |scanner| {
            if scanner.peek() != Some(b'"') {
                return Err(not_json("a key must be a string"));
            }
            let key = scanner.value()?;
            scanner.expect(b':')?;
            each(key, scanner.value()?);
            Ok(())
        })
    }

    pub(crate) fn end(&mut self) -> Result<(), BadFrame> {
        self.peek().map_or(Ok(()), |_| Err(not_json("something follows the value")))
    }

    #[inline]
    fn list(
        &mut self,
        open: u8,
        close: u8,
        mut each: impl FnMut(&mut Self) -> Result<(), BadFrame>,
    ) -> Result<(), BadFrame> {
        self.expect(open)?;
        if self.peek() != Some(close) {
            each(self)?;
            while self.peek() == Some(b',') {
                self.at += 1;
                each(self)?;
            }
        }
        self.expect(close)
    }

    #[inline]
    fn expect(&mut self, byte: u8) -> Result<(), BadFrame> {
        if self.peek() != Some(byte) {
            return Err(not_json(format_args!("expected `{}`", char::from(byte))));
        }
        self.at += 1;
        Ok(())
    }
}

/// The length of the value that `text` begins with, if that has no white space, escape or fraction, and is followed by what may follow an
/// item. Nearly all keys and values of a call are such, and a parser costs more to set up than they do to read.
#[inline]
pub(super) fn plain_length(text: &[u8]) -> Option<usize> {
    let rest = after_plain_value(text, PLAIN_DEPTH)?;
    matches!(rest.first(), Some(b',' | b':' | b'}' | b']')).then_some(text.len() - rest.len())
}

/// The contents of the string without escapes that `text` begins with, and what follows it.
#[inline(always)]
pub(super) fn plain_text(text: &[u8]) -> Option<(&[u8], &[u8])> {
    let text = text.strip_prefix(b"\"")?;
    let (contents, rest) = text.split_at_checked(find_special(text)?)?;
    Some((contents, rest.strip_prefix(b"\"")?))
}

/// The natural number that `text` begins with, and what follows it. A fraction or an exponent is left there, where a comma should be.
#[inline(always)]
pub(super) fn plain_natural(text: &[u8]) -> Option<(u64, &[u8])> {
    if let [b'0', rest @ ..] = text {
        return Some((0, rest));
    }
    let (mut value, mut rest) = (0_u64, text);
    while let [digit @ b'0'..=b'9', after @ ..] = rest {
        (value, rest) = (value.wrapping_mul(10).wrapping_add((digit - b'0').into()), after);
    }
    // So many digits always fit.
    (1..20).contains(&(text.len() - rest.len())).then_some((value, rest))
}

#[inline(always)]
fn after_plain_value(text: &[u8], levels: u8) -> Option<&[u8]> {
    match text {
        [b'"', ..] => Some(plain_text(text)?.1),
        [b'1'..=b'9', rest @ ..] | [b'-', b'1'..=b'9', rest @ ..] => {
            Some(&rest[rest.iter().position(|byte| !byte.is_ascii_digit())?..])
        }
        [b'0', rest @ ..] | [b'{', b'}', rest @ ..] | [b'[', b']', rest @ ..] => Some(rest),
        [b'{', rest @ ..] => after_plain_items(rest, b'}', levels.checked_sub(1)?),
        [b'[', rest @ ..] => after_plain_items(rest, b']', levels.checked_sub(1)?),
        _ => text.strip_prefix(b"true").or(text.strip_prefix(b"false")).or(text.strip_prefix(b"null")),
    }
}

fn after_plain_items(mut text: &[u8], close: u8, levels: u8) -> Option<&[u8]> {
    loop {
        if close == b'}' {
            text = plain_text(text)?.1.strip_prefix(b":")?;
        }
        match after_plain_value(text, levels)?.split_first()? {
            (b',', rest) => text = rest,
            (&byte, rest) => return (byte == close).then_some(rest),
        }
    }
}

/// The length of any value that `text` begins with.
fn checked_length(text: &[u8]) -> Result<usize, BadFrame> {
    let mut values = serde_json::Deserializer::from_slice(text).into_iter::<IgnoredAny>();
    values.next().ok_or_else(|| not_json("a value is missing"))?.map_err(not_json)?;
    Ok(values.byte_offset())
}

/// The string that a value's text stands for, if it is one. It is borrowed unless it has escapes.
#[inline]
pub(super) fn unquote(raw: &str) -> Option<Cow<'_, str>> {
    match raw.strip_prefix('"')?.strip_suffix('"')? {
        plain if !plain.as_bytes().contains(&b'\\') => Some(Cow::Borrowed(plain)),
        _ => serde_json::from_str(raw).ok().map(Cow::Owned),
    }
}

#[cold]
pub(super) fn not_json(why: impl std::fmt::Display) -> BadFrame {
    BadFrame(format!("not JSON: {why}"))
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn a_plain_value_is_as_long_as_the_parser_finds_it(text in r#"["0-9]["0-9a\\,}.e\n é]{0,8}"#) {
        if let Some(length) = plain_length(text.as_bytes()) {
            proptest::prop_assert_eq!(checked_length(text.as_bytes()), Ok(length));
        }
    }

    #[test]
    fn so_is_a_plain_array_or_object(text in r#"[\[{]([\[\]{},,]|"a":|"b",|-?[01]{1,2},?|1\.5|true|nul|\}\}|\]\]){0,8}"#) {
        for end in ["", "],", "},", "0],", "0},", "0}],", "0]},"] {
            let text = format!("{text}{end}");
            if let Some(length) = plain_length(text.as_bytes()) {
                proptest::prop_assert_eq!(checked_length(text.as_bytes()), Ok(length));
            }
        }
    }
}
