//! Values as bytes: MessagePack with named fields, so that old and new builds can read each other's.
//!
//! The human-readable forms of serde are used throughout, so that a value looks the same to a JSON client as to a
//! binary one.

use std::io;

use loom_protocol::{CallError, Encoding, ErrorCode, Payload};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// An empty MessagePack map.
pub(crate) const EMPTY_MAP: u8 = 0x80;

/// How deeply values may nest. The decoder recurses, and a client must not be able to exhaust a lane's stack.
const MAX_DEPTH: usize = 128;

/// How much of a decoder's complaint is passed on. It may quote the input.
const MAX_COMPLAINT_CHARS: usize = 300;

/// Shows `value`, encoded, to `consume`. Most stored values and outputs are small, and never leave the stack.
#[inline]
pub(crate) fn with_encoded(value: &impl Serialize, consume: impl FnOnce(&[u8])) {
    let mut buffer = Buffer { length: 0, small: [0; 128], large: Vec::new() };
    encode_into(&mut buffer, value);
    consume(buffer.small.get(..buffer.length).unwrap_or(&buffer.large));
}

/// The encoder writes a byte or two at a time. A `SmallVec` makes two calls to `memmove` of each such write.
struct Buffer {
    length: usize,
    small: [u8; 128],
    /// Holds everything, once `length` has passed the end of `small`.
    large: Vec<u8>,
}

impl Buffer {
    #[cold]
    fn spill(&mut self, bytes: &[u8]) {
        self.large.extend_from_slice(self.small.get(..self.length).unwrap_or_default());
        self.large.extend_from_slice(bytes);
    }
}

impl io::Write for Buffer {
    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        match self.small.get_mut(self.length..self.length + bytes.len()) {
            Some(room) => room.copy_from_slice(bytes),
            None => self.spill(bytes),
        }
        self.length += bytes.len();
        Ok(())
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[inline]
fn encode_into(bytes: &mut impl io::Write, value: &(impl Serialize + ?Sized)) {
    let mut serializer = rmp_serde::Serializer::new(bytes).with_struct_map().with_human_readable();
    // Only the author's own `Serialize` can fail here, and a panic is how a handler fails.
    value.serialize(&mut serializer).expect("a value could not be encoded");
}

/// One value as MessagePack.
#[inline]
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(64);
    encode_into(&mut bytes, value);
    bytes
}

#[inline]
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, rmp_serde::decode::Error> {
    let mut deserializer = rmp_serde::Deserializer::from_read_ref(bytes).with_human_readable();
    deserializer.set_max_depth(MAX_DEPTH);
    T::deserialize(&mut deserializer)
}

/// A call's arguments, which must be an object. Unknown fields are ignored, and no arguments are an empty object.
pub fn decode_arguments<T: DeserializeOwned>(args: &Payload) -> Result<T, CallError> {
    let bytes = if args.encoding == Encoding::Json { args.bytes.trim_ascii() } else { &args.bytes };
    match (args.encoding, bytes) {
        (Encoding::Json, [b'{', ..]) => match str::from_utf8(bytes) {
            Ok(text) => serde_json::from_str(text).map_err(bad_arguments),
            Err(error) => Err(bad_arguments(error)),
        },
        (Encoding::Binary, [0x80..=0x8f | 0xde | 0xdf, ..]) => decode(bytes).map_err(bad_arguments),
        (_, []) | (Encoding::Json, b"null") | (Encoding::Binary, [0xc0]) => decode(&[EMPTY_MAP]).map_err(bad_arguments),
        _ => Err(bad_arguments("they must be an object")),
    }
}

#[cold]
fn bad_arguments(reason: impl std::fmt::Display) -> CallError {
    CallError::new(ErrorCode::BadRequest, format!("bad arguments: {:.MAX_COMPLAINT_CHARS$}", reason.to_string()))
}

/// Writes a method's arguments, one by one, as a map.
pub struct Arguments(Vec<u8>);

impl Arguments {
    /// Starts a map of `count` arguments.
    pub fn new(count: u32) -> Self {
        let mut bytes = Vec::with_capacity(64);
        rmp::encode::write_map_len(&mut bytes, count).expect("a vector takes any write");
        Self(bytes)
    }

    /// Adds one.
    pub fn with(mut self, name: &str, value: &impl Serialize) -> Self {
        encode_into(&mut self.0, name);
        encode_into(&mut self.0, value);
        self
    }

    /// The map.
    pub fn finish(self) -> Vec<u8> {
        self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_encoded_alike_on_either_side_of_the_stack_buffers_end() {
        for length in 0..300 {
            let value = ("x".repeat(length), 70_000, "y");
            with_encoded(&value, |bytes| assert_eq!(bytes, encode(&value)));
        }
    }
}
