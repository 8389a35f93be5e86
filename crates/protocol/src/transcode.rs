//! Writes MessagePack as JSON in one pass, with no tree in between.
//!
//! Results are stored as MessagePack, so every reply to a JSON client passes through here. The text is what
//! `serde_json` would have written for the original value: bytes become an array of numbers, and keys become strings.
//! But a float that is not finite becomes its name in a string, since `null` would pass for `None`. There is no recursion, so no input can overflow the stack.

use std::io;

use rmp::Marker;
use smallvec::SmallVec;

use crate::json::{Tree, write_integer, write_string};
use crate::json_forms::{KEY_DEPTH, RAW_JSON, name_of_float, resembles_none};
use crate::message_pack::{SOME, Token, Tokens, as_text};
use crate::words::plain_word;

/// A key that is not a string is written as JSON and then quoted. Keys within keys would double it at each level. So it
/// may have so many bytes, or else so many for each byte of its MessagePack. No key within [`KEY_DEPTH`] needs more.
const MAX_QUOTED_KEY_BYTES: usize = 1024;
const MAX_KEY_GROWTH: usize = 2 << KEY_DEPTH;

/// So many bytes of the keys within a value's keys are quoted for a [`KeyWriter`], and so many more for each byte of that value.
const FREE_QUOTED_BYTES: usize = 16 << 10;
const QUOTED_BYTES_PER_BYTE: usize = 2;

/// Gives the strings that JSON has for the keys of one value, in a time that a small multiple of the value's size bounds.
#[derive(Default)]
pub struct KeyWriter {
    text: Vec<u8>,
    /// How many more bytes may be quoted.
    allowance: usize,
}

impl KeyWriter {
    /// For the keys of a value that has so many bytes of MessagePack.
    #[inline]
    pub fn new(bytes: usize) -> Self {
        Self { text: Vec::new(), allowance: FREE_QUOTED_BYTES + QUOTED_BYTES_PER_BYTE * bytes }
    }

    /// The string for a key that is none. None if JSON can't express it, or if keys within keys have used up the allowance.
    pub fn write(&mut self, key: &[u8]) -> Option<&str> {
        self.text.clear();
        write_within(key, &mut self.text, &mut self.allowance)?;
        if self.text[0] == b'"' {
            self.text = serde_json::from_slice::<String>(&self.text).ok()?.into_bytes();
        }
        as_text(&self.text).filter(|text| text.len() <= longest_key(key.len()))
    }
}

/// An array or a map that has been opened.
struct Container {
    is_map: bool,
    /// Keys count as items.
    items_left: u64,
    /// Where the current item begins in the output.
    item_start: usize,
    /// How much of the input was left at that point.
    input_left: usize,
}

/// Appends `all`, which must be exactly one value. After `None`, `out` ends in garbage.
pub(crate) fn write_as_json(all: &[u8], out: &mut Vec<u8>) -> Option<()> {
    write_within(all, out, &mut { usize::MAX })
}

/// The same. The keys that it quotes are taken off the `allowance`, by their bytes.
#[inline(always)]
fn write_within(all: &[u8], out: &mut Vec<u8>, allowance: &mut usize) -> Option<()> {
    let mut input = Tokens::new(all);
    let mut open = SmallVec::new();
    loop {
        write_token(&mut input, &mut open, out, allowance)?;
        if open.is_empty() {
            return (input.bytes_left() == 0).then_some(());
        }
        open.last_mut().into_iter().for_each(|container| write_simple_items(all, &mut input, container, out));
    }
}

/// Goes on through a container for as long as it has short, plain strings and small numbers, which most results are made of. It leaves
/// the last item.
#[inline]
fn write_simple_items(all: &[u8], input: &mut Tokens<'_>, container: &mut Container, out: &mut Vec<u8>) {
    let (mut items_left, mut rest) = (container.items_left, *input);
    while items_left > 1 {
        let is_key = container.is_map && items_left % 2 == 0;
        if !is_key && let Some(number) = rest.small_unsigned() {
            match number {
                0..10 => out.extend_from_slice(&[b'0' + number as u8, b',']),
                10..100 => out.extend_from_slice(&[b'0' + number as u8 / 10, b'0' + number as u8 % 10, b',']),
                _ => {
                    write_integer(number, out);
                    out.push(b',');
                }
            }
        } else if let Some(text) = rest.short_text()
            && let Some(word) = plain_word(&all[all.len() - rest.bytes_left() - text.len()..], text.len())
        {
            // A piece of a fixed size takes no call to copy it.
            let (mut piece, end) = ([b'"'; 16], out.len() + text.len() + 3);
            piece[1..9].copy_from_slice(&word.to_le_bytes());
            out.extend_from_slice(&piece);
            out[end - 2..end].copy_from_slice(&[b'"', if is_key { b':' } else { b',' }]);
            out.truncate(end);
        } else {
            break;
        }
        (*input, items_left) = (rest, items_left - 1);
    }
    (container.items_left, container.item_start, container.input_left) = (items_left, out.len(), input.bytes_left());
}

#[inline(always)]
fn write_token(
    input: &mut Tokens<'_>,
    open: &mut SmallVec<[Container; 8]>,
    out: &mut Vec<u8>,
    allowance: &mut usize,
) -> Option<()> {
    if let Some(container) = write_head(input, out)? {
        open.push(container);
        return Some(());
    }
    // A value is complete, which may complete its containers too.
    while let Some(container) = open.last_mut() {
        container.items_left -= 1;
        if container.items_left == 0 {
            out.push(if container.is_map { b'}' } else { b']' });
            open.pop();
            continue;
        }
        if container.is_map && container.items_left % 2 == 1 {
            quote_key(container.item_start, container.input_left - input.bytes_left(), out, allowance)?;
            out.push(b':');
        } else {
            out.push(b',');
        }
        (container.item_start, container.input_left) = (out.len(), input.bytes_left());
        break;
    }
    Some(())
}

/// The JSON of a value whose keys are all strings. It is written only as it is read, since it may be six times as long.
pub(crate) struct JsonStream<'a> {
    input: Tokens<'a>,
    open: SmallVec<[Container; 8]>,
    text: io::Cursor<Vec<u8>>,
}

impl<'a> JsonStream<'a> {
    pub(crate) fn new(input: &'a [u8]) -> Self {
        Self { input: Tokens::new(input), open: SmallVec::new(), text: io::Cursor::default() }
    }
}

impl io::Read for JsonStream<'_> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if self.text.position() == self.text.get_ref().len() as u64 && self.input.bytes_left() > 0 {
            self.text.get_mut().clear();
            self.text.set_position(0);
            if let Some(container) = self.open.last_mut() {
                container.item_start = 0;
            }
            write_token(&mut self.input, &mut self.open, self.text.get_mut(), &mut 0)
                .ok_or(io::ErrorKind::InvalidData)?;
        }
        self.text.read(out)
    }
}

/// Writes a whole value, or only the opening of a container that has items.
#[inline]
fn write_head(input: &mut Tokens<'_>, out: &mut Vec<u8>) -> Option<Option<Container>> {
    let is_long_text = input.peek() == Some(Marker::Str32.to_u8());
    match input.read()? {
        Token::Nil => out.extend_from_slice(b"null"),
        Token::Some => {
            while input.peek() == Some(SOME) {
                input.read()?;
            }
            input.read().filter(|token| *token == Token::Nil)?;
            out.extend_from_slice(b"null");
        }
        Token::Bool(false) => out.extend_from_slice(b"false"),
        Token::Bool(true) => out.extend_from_slice(b"true"),
        Token::Unsigned(number) => write_integer(number, out),
        Token::Signed(number) => write_integer(number, out),
        Token::F32(number) if !number.is_finite() => write_string(name_of_float(number.into()), out),
        Token::F64(number) if !number.is_finite() => write_string(name_of_float(number), out),
        Token::F32(number) => serde_json::to_writer(out, &number).ok()?,
        Token::F64(number) => serde_json::to_writer(out, &number).ok()?,
        Token::Text(text) => match as_text(text)? {
            key if is_long_text && u16::try_from(key.len()).is_ok() && resembles_none(key) => {
                write_string(&format!("\"{key}\""), out);
            }
            text => write_string(text, out),
        },
        Token::Bytes(bytes) => serde_json::to_writer(out, bytes).ok()?,
        Token::Array(length) => return Some(open_container(false, length, input, out)),
        Token::Map(1) => match take_raw_json(input) {
            Some(text) => out.extend_from_slice(text.as_bytes()),
            None => return Some(open_container(true, 1, input, out)),
        },
        Token::Map(length) => return Some(open_container(true, length, input, out)),
        Token::Extension => return None,
    }
    Some(None)
}

/// Takes the rest of a map of one entry, if that is a `RawValue` whose text every client can parse.
#[inline]
fn take_raw_json<'a>(input: &mut Tokens<'a>) -> Option<&'a str> {
    let mut rest = *input;
    rest.read().filter(|key| *key == Token::Text(RAW_JSON.as_bytes()))?;
    let text = rest.text().filter(|text| serde_json::from_str::<Tree>(text).is_ok())?;
    *input = rest;
    Some(text.trim_ascii())
}

fn open_container(is_map: bool, length: u32, input: &Tokens<'_>, out: &mut Vec<u8>) -> Option<Container> {
    if length == 0 {
        out.extend_from_slice(if is_map { b"{}" } else { b"[]" });
        return None;
    }
    out.push(if is_map { b'{' } else { b'[' });
    let items_left = u64::from(length) << u8::from(is_map);
    Some(Container { is_map, items_left, item_start: out.len(), input_left: input.bytes_left() })
}

fn longest_key(input_bytes: usize) -> usize {
    MAX_QUOTED_KEY_BYTES.max(input_bytes.saturating_mul(MAX_KEY_GROWTH))
}

fn quote_key(start: usize, input_bytes: usize, out: &mut Vec<u8>, allowance: &mut usize) -> Option<()> {
    if out[start] != b'"' {
        *allowance = allowance.checked_sub(out.len() - start)?;
        let key = SmallVec::<[u8; 32]>::from_slice(&out[start..]);
        out.truncate(start);
        write_string(str::from_utf8(&key).ok().filter(|key| key.len() <= longest_key(input_bytes))?, out);
    }
    Some(())
}

#[test]
fn a_long_key_that_is_no_string_is_written_but_keys_within_keys_are_bounded() {
    use std::collections::BTreeMap;

    let key = (7, "\u{1}".repeat(5000), vec![false; 5000]);
    let (input, mut text) = (rmp_serde::to_vec(&BTreeMap::from([(&key, 1)])).unwrap(), Vec::new());
    assert_eq!(write_as_json(&input, &mut text), Some(()));
    let seen: BTreeMap<String, u32> = serde_json::from_slice(&text).unwrap();
    assert!(seen == BTreeMap::from([(serde_json::to_string(&key).unwrap(), 1)]));

    let (maps_as_keys, mut text) = ([[0x81; 100].as_slice(), &[0; 101]].concat(), Vec::new());
    assert_eq!(write_as_json(&maps_as_keys, &mut text), None);
    assert!(text.len() < 8 * MAX_QUOTED_KEY_BYTES);
}
