//! Values as bytes: MessagePack with named fields, so that old and new builds can read each other's.
//!
//! The human-readable forms of serde are used throughout, so that a value looks the same to a JSON client as to a
//! binary one.

mod depth;
mod sink;
mod write;

use loom_protocol::{CallError, Encoding, ErrorCode, Payload};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::depth::TooDeep;
use self::sink::{Buffer, Sink, Tally};
use self::write::{Form, WriteError, write, write_map_header};

/// An empty MessagePack map.
pub(crate) const EMPTY_MAP: u8 = 0x80;

/// How deeply values may nest. The decoder recurses, and a client must not be able to exhaust a lane's stack.
const MAX_DEPTH: usize = 128;

/// How much of a decoder's complaint is passed on. It may quote the input.
const MAX_COMPLAINT_CHARS: usize = 300;

/// Says that the nil after it is inside a `Some`. MessagePack never uses this byte.
const SOME: u8 = 0xc1;

/// The key by which `serde_json` marks text that is JSON already. Its `Value` parses whatever stands under this key.
const RAW_JSON: &str = "$serde_json::private::RawValue";

/// How deeply a value may nest that is passed, returned or emitted.
const VALUE_DEPTH: u16 = 100;

/// At least as many bytes as `value` takes as an argument or a result of a call to another shard. If this succeeds,
/// so does encoding it there, and decoding it. Nothing is allocated or written.
///
/// # Panics
/// If the value's own `Serialize` fails, as encoding it would.
#[inline]
pub fn measure(value: &(impl Serialize + ?Sized)) -> Result<usize, TooDeep> {
    let mut tally = Tally::default();
    match write(&mut tally, value, Form::Exact, VALUE_DEPTH) {
        Ok(()) => Ok(tally.length()),
        Err(WriteError::TooDeep(too_deep)) => Err(too_deep),
        Err(error) => panic!("{error}"),
    }
}

/// Shows `value`, encoded, to `consume`. Most stored values and outputs are small, and never leave the stack.
#[inline]
pub(crate) fn with_encoded(value: &impl Serialize, consume: impl FnOnce(&[u8])) {
    let mut buffer = Buffer::new();
    encode_into(&mut buffer, value);
    consume(buffer.bytes());
}

#[inline]
fn encode_into(bytes: &mut impl Sink, value: &(impl Serialize + ?Sized)) {
    // A panic is how a handler fails.
    write(bytes, value, Form::Public, u16::MAX).unwrap_or_else(|error| panic!("{error}"));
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
        write_map_header(&mut bytes, count);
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
