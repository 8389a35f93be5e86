//! Writes MessagePack as JSON in one pass, with no tree in between.
//!
//! Results are stored as MessagePack, so every reply to a JSON client passes through here. The text is what
//! `serde_json` would have written for the original value: bytes become an array of numbers, keys become strings,
//! and a float that is not finite becomes `null`. There is no recursion, so no input can overflow the stack.

use smallvec::SmallVec;

use crate::json::{write_integer, write_string};

/// A key that is not a string is written as JSON and then quoted. Keys within keys would double it at each level.
const MAX_QUOTED_KEY_BYTES: usize = 1024;

/// An array or a map that has been opened.
struct Container {
    is_map: bool,
    /// Keys count as items.
    items_left: u64,
    /// Where the current item begins in the output.
    item_start: usize,
}

/// Appends `input`, which must be exactly one value. After `None`, `out` ends in garbage.
pub(crate) fn write_as_json(input: &[u8], out: &mut Vec<u8>) -> Option<()> {
    let mut input = Input(input);
    let mut open = SmallVec::<[Container; 8]>::new();
    loop {
        if let Some(container) = write_head(&mut input, out)? {
            open.push(container);
            continue;
        }
        // A value is complete, which may complete its containers too.
        loop {
            let Some(container) = open.last_mut() else { return input.0.is_empty().then_some(()) };
            container.items_left -= 1;
            if container.items_left == 0 {
                out.push(if container.is_map { b'}' } else { b']' });
                open.pop();
                continue;
            }
            if container.is_map && container.items_left % 2 == 1 {
                quote_key(container.item_start, out)?;
                out.push(b':');
            } else {
                out.push(b',');
            }
            container.item_start = out.len();
            break;
        }
    }
}

/// Writes a whole value, or only the opening of a container that has items.
#[inline]
fn write_head(input: &mut Input<'_>, out: &mut Vec<u8>) -> Option<Option<Container>> {
    let [marker] = input.array()?;
    match marker {
        0x00..=0x7f => write_integer(marker, out),
        0x80..=0x8f => return Some(open_container(true, usize::from(marker & 0x0f), out)),
        0x90..=0x9f => return Some(open_container(false, usize::from(marker & 0x0f), out)),
        0xa0..=0xbf => write_string(str::from_utf8(input.take(usize::from(marker & 0x1f))?).ok()?, out),
        0xc0 => out.extend_from_slice(b"null"),
        0xc2 => out.extend_from_slice(b"false"),
        0xc3 => out.extend_from_slice(b"true"),
        0xc4..=0xc6 => serde_json::to_writer(out, input.sized(marker - 0xc4)?).ok()?,
        0xca => serde_json::to_writer(out, &f32::from_be_bytes(input.array()?)).ok()?,
        0xcb => serde_json::to_writer(out, &f64::from_be_bytes(input.array()?)).ok()?,
        0xcc => write_integer(u8::from_be_bytes(input.array()?), out),
        0xcd => write_integer(u16::from_be_bytes(input.array()?), out),
        0xce => write_integer(u32::from_be_bytes(input.array()?), out),
        0xcf => write_integer(u64::from_be_bytes(input.array()?), out),
        0xd0 => write_integer(i8::from_be_bytes(input.array()?), out),
        0xd1 => write_integer(i16::from_be_bytes(input.array()?), out),
        0xd2 => write_integer(i32::from_be_bytes(input.array()?), out),
        0xd3 => write_integer(i64::from_be_bytes(input.array()?), out),
        0xd9..=0xdb => write_string(str::from_utf8(input.sized(marker - 0xd9)?).ok()?, out),
        0xdc | 0xdd => return Some(open_container(false, input.length(marker - 0xdb)?, out)),
        0xde | 0xdf => return Some(open_container(true, input.length(marker - 0xdd)?, out)),
        0xe0..=0xff => write_integer(marker as i8, out),
        // The reserved marker, and extension types.
        0xc1 | 0xc7..=0xc9 | 0xd4..=0xd8 => return None,
    }
    Some(None)
}

fn open_container(is_map: bool, length: usize, out: &mut Vec<u8>) -> Option<Container> {
    if length == 0 {
        out.extend_from_slice(if is_map { b"{}" } else { b"[]" });
        return None;
    }
    out.push(if is_map { b'{' } else { b'[' });
    Some(Container { is_map, items_left: (length as u64) << u8::from(is_map), item_start: out.len() })
}

fn quote_key(start: usize, out: &mut Vec<u8>) -> Option<()> {
    if out[start] != b'"' {
        let key = SmallVec::<[u8; 32]>::from_slice(&out[start..]);
        out.truncate(start);
        write_string(str::from_utf8(&key).ok().filter(|key| key.len() <= MAX_QUOTED_KEY_BYTES)?, out);
    }
    Some(())
}

struct Input<'a>(&'a [u8]);

impl<'a> Input<'a> {
    fn take(&mut self, length: usize) -> Option<&'a [u8]> {
        self.0.split_off(..length)
    }

    fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.take(N)?.try_into().ok()
    }

    /// A length of `1 << width` bytes.
    fn length(&mut self, width: u8) -> Option<usize> {
        Some(self.take(1 << width)?.iter().fold(0, |sum, &byte| sum << 8 | usize::from(byte)))
    }

    /// A length, and that many bytes.
    fn sized(&mut self, width: u8) -> Option<&'a [u8]> {
        let length = self.length(width)?;
        self.take(length)
    }
}
