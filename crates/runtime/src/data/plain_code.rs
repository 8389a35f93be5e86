//! Direct code for the commonest types, beside Serde's.
//!
//! A *plain* writer gives the bytes that the [encoder](loom_protocol::values::write) does, in either form. A plain reader takes
//! only a value that has all its members and no other, though a call may leave out an argument that is an `Option`. It leaves anything else to the decoder, and with that every complaint.
//! So a value that has been read plainly has nothing of another build's in it.

use loom_engine::Scope;
use loom_pages::{Pen, ShortValue};
use loom_protocol::message_pack::{as_text, pack_integer, unpack_integer};
use loom_protocol::{Encoding, Payload};

use crate::data::Exact;

/// Takes a plain writer's bytes.
pub trait Ink {
    /// Takes so many of the low bytes, from the lowest on. The others are zero.
    fn number(&mut self, bits: u64, length: usize);
    /// Takes so many of the first bytes.
    fn piece<const N: usize>(&mut self, piece: [u8; N], length: usize);
    /// Takes them all.
    fn bytes(&mut self, bytes: &[u8]);
    /// Whether so many more bytes may fit. Once it has said no, nothing does.
    fn has_room_for(&mut self, _bytes: usize) -> bool {
        true
    }
}

/// The items of an `Exact` that is plain if `$is_plain`.
macro_rules! plainly {
    (if $is_plain:expr, flat: $is_flat:expr; |$this:ident, $ink:ident| $write:expr, |$bytes:ident| $read:expr) => {
        const IS_PLAIN: bool = $is_plain;
        const IS_FLAT: bool = $is_flat;

        #[inline(always)]
        fn write_plain(&self, $ink: &mut impl $crate::data::plain_code::Ink) {
            if const { Self::IS_PLAIN } {
                let $this = self;
                $write;
            }
        }

        #[inline(always)]
        fn read_plain($bytes: &mut &[u8]) -> Option<Self> {
            if const { Self::IS_PLAIN } { $read } else { None }
        }
    };
    ($($rest:tt)*) => { $crate::data::plain_code::plainly!(if true, flat: true; $($rest)*); };
}

pub(crate) use plainly;

pub(crate) const NIL: u8 = 0xc0;
/// The markers of an empty array, and of one whose length has two bytes. No longer one fits a pad.
pub(crate) const ARRAY: (u8, u8) = (0x90, 0xdc);
pub(crate) const MAP: (u8, u8) = (0x80, 0xde);

impl Ink for Pen<'_> {
    #[inline(always)]
    fn number(&mut self, bits: u64, length: usize) {
        Pen::piece(self, bits.to_le_bytes(), length);
    }

    #[inline(always)]
    fn piece<const N: usize>(&mut self, piece: [u8; N], length: usize) {
        Pen::piece(self, piece, length);
    }

    #[inline(always)]
    fn bytes(&mut self, bytes: &[u8]) {
        Pen::bytes(self, bytes);
    }

    #[inline(always)]
    fn has_room_for(&mut self, bytes: usize) -> bool {
        Pen::has_room_for(self, bytes)
    }
}

/// Keeps a few numbers in registers.
#[derive(Default)]
struct Packed {
    bits: u128,
    length: usize,
}

impl Ink for Packed {
    #[inline(always)]
    fn number(&mut self, bits: u64, length: usize) {
        self.bits |= u128::from(bits).wrapping_shl((self.length as u32).wrapping_mul(8));
        self.length = self.length.wrapping_add(length);
    }

    fn piece<const N: usize>(&mut self, _: [u8; N], _: usize) {
        unreachable!("only numbers are packed")
    }

    fn bytes(&mut self, _: &[u8]) {
        unreachable!("only numbers are packed")
    }
}

/// The value, if it is a few small numbers.
#[inline(always)]
pub(crate) fn short<T: Exact>(value: &T) -> Option<ShortValue> {
    if const { !T::IS_NUMERIC } {
        return None;
    }
    let mut packed = Packed::default();
    value.write_plain(&mut packed);
    ShortValue::from_bits(packed.bits, packed.length)
}

/// Shows the value's bytes to `then`, unless it is not plain or is long. `then` must write no other value.
#[inline(always)]
pub(crate) fn with_bytes<T: Exact, R>(scope: &Scope, value: &T, then: impl FnOnce(&[u8]) -> R) -> Option<R> {
    if const { !T::IS_PLAIN } {
        return None;
    }
    let mut pad = scope.pad();
    let mut pen = pad.pen(0);
    value.write_plain(&mut pen);
    pen.finish().map(|bytes| then(bytes))
}

/// Reads all of `bytes`.
#[inline(always)]
pub(crate) fn read_whole<T: Exact>(bytes: &[u8]) -> Option<T> {
    if const { !T::IS_PLAIN } {
        return None;
    }
    T::read_all_plainly(bytes)
}

/// Reads all of a call's arguments, if they are binary and an object.
#[inline(always)]
pub fn read_arguments<T>(args: &Payload, read: impl FnOnce(&mut &[u8]) -> Option<T>) -> Option<T> {
    let (Encoding::Binary, mut bytes @ [0x80..=0x8f, ..]) = (args.encoding, &args.bytes[..]) else { return None };
    read(&mut bytes).filter(|_| bytes.is_empty())
}

/// Takes this byte, if it is next.
#[inline(always)]
pub(crate) fn take_marker(bytes: &mut &[u8], marker: u8) -> Option<()> {
    (*bytes.split_off_first()? == marker).then_some(())
}

/// Takes a string of up to 31 bytes.
#[inline(always)]
pub fn take_key<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = bytes.split_off_first()?.wrapping_sub(0xa0);
    if length < 32 { bytes.split_off(..usize::from(length)) } else { None }
}

#[inline(always)]
pub(crate) fn take_string<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = match *bytes.split_off_first()? {
        marker @ 0xa0..=0xbf => (marker & 0x1f).into(),
        0xd9 => (*bytes.split_off_first()?).into(),
        0xda => u16::from_be_bytes(*bytes.split_off(..2)?.first_chunk()?),
        _ => return None,
    };
    bytes.split_off(..usize::from(length))
}

#[inline(always)]
pub(crate) fn take_text<'a>(bytes: &mut &'a [u8]) -> Option<&'a str> {
    as_text(take_string(bytes)?)
}

#[inline(always)]
pub(crate) fn take_integer<T: TryFrom<i64>>(bytes: &mut &[u8]) -> Option<T> {
    unpack_integer(bytes)?.try_into().ok()
}

#[inline(always)]
pub(crate) fn put_integer(number: i128, ink: &mut impl Ink) {
    match i64::try_from(number).ok().and_then(pack_integer) {
        Some((bits, length)) => ink.number(bits, length),
        None => {
            ink.number(if number < 0 { 0xd3 } else { 0xcf }, 1);
            ink.number((number as u64).swap_bytes(), 8);
        }
    }
}

/// Writes an array or a map.
#[inline(always)]
pub(crate) fn put_items<I: Ink, T>(
    (fixed, wide): (u8, u8),
    items: impl ExactSizeIterator<Item = T>,
    ink: &mut I,
    mut put: impl FnMut(T, &mut I),
) {
    match items.len() as u64 {
        length @ ..16 => ink.number(u64::from(fixed) | length, 1),
        length => ink.number(u64::from(wide) | u64::from((length as u16).swap_bytes()) << 8, 3),
    }
    if ink.has_room_for(items.len()) {
        items.for_each(|item| put(item, ink));
    }
}

/// Takes the length of an array or a map, which has a byte for each item at least.
#[inline(always)]
pub(crate) fn take_length((fixed, wide): (u8, u8), bytes: &mut &[u8]) -> Option<usize> {
    let length = match *bytes.split_off_first()? {
        marker if marker & 0xf0 == fixed => usize::from(marker & 0xf),
        marker if marker == wide => u16::from_be_bytes(*bytes.split_off(..2)?.first_chunk()?).into(),
        _ => return None,
    };
    (length <= bytes.len()).then_some(length)
}

/// Takes the header of a map of up to so many members, and returns how many it has.
#[inline(always)]
pub fn take_members(bytes: &mut &[u8], most: u8) -> Option<u8> {
    Some(bytes.split_off_first()?.wrapping_sub(MAP.0)).filter(|&count| count <= most)
}

/// Takes the name of a variant, and tells whether its contents follow.
#[inline(always)]
pub fn take_variant<'a>(bytes: &mut &'a [u8]) -> Option<(bool, &'a [u8])> {
    let has_contents = bytes.first() == Some(&(MAP.0 | 1));
    *bytes = &bytes[has_contents.into()..];
    Some((has_contents, take_key(bytes)?))
}

/// Passes over a member that is not needed, if it is a simple one.
#[inline(always)]
pub fn pass_over(bytes: &mut &[u8]) -> Option<serde::de::IgnoredAny> {
    let is_passed = match bytes.first()? {
        0xa0..=0xbf | 0xd9 | 0xda => take_text(bytes).is_some(),
        &NIL | 0xc2 | 0xc3 => bytes.split_off_first().is_some(),
        _ => unpack_integer(bytes).is_some(),
    };
    is_passed.then_some(serde::de::IgnoredAny)
}

/// Takes the bytes of a float with this marker.
#[inline(always)]
pub(crate) fn take_float<const N: usize>(bytes: &mut &[u8], marker: u8) -> Option<[u8; N]> {
    take_marker(bytes, marker)?;
    bytes.split_off(..N)?.first_chunk().copied()
}

#[inline(always)]
pub(crate) fn put_text(text: &str, ink: &mut impl Ink) {
    match text.len() as u64 {
        length @ ..32 => ink.number(0xa0 | length, 1),
        length @ ..256 => ink.number(0xd9 | length << 8, 2),
        length => ink.number(0xda | u64::from((length as u16).swap_bytes()) << 8, 3),
    }
    ink.bytes(text.as_bytes());
}
