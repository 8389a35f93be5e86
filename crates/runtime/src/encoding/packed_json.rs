//! Reads arguments that a binary client has made from JSON, in which a number that is a key, for one, is a string.
//!
//! Some bytes mean one value as MessagePack and another as JSON. An access rule decodes only the arguments that it names, and must
//! see what the handler will. So how one argument is read never depends on whether another fits.

use loom_protocol::message_pack::Tokens;
use loom_protocol::values::{Guard, Sender, read_json, read_json_with};
use loom_protocol::{Encoding, Payload};
use serde::de::{DeserializeOwned, DeserializeSeed, Deserializer, Error as _, MapAccess, Visitor};
use serde::forward_to_deserialize_any;

use super::read::{Decoder, ReadError};

#[cold]
pub(super) fn decode_packed_json<T: DeserializeOwned>(args: &Payload) -> Option<T> {
    let (_, items) = Tokens::new(&Some(args).filter(|args| args.is_packed_json())?.bytes).split()?;
    let is_json = args.has_keys_of_json();
    let member =
        |&[name, packed]: &[_; 2]| Some(Member { name, packed, json: json_of(packed)?, is_json, has_failed: false });
    let mut members: Vec<_> = items.as_chunks().0.iter().map(member).collect::<Option<_>>()?;
    loop {
        let mut reading = Members { all: &members, next: 0, misfit: None };
        if let Ok(value) = T::deserialize(&mut reading) {
            return Some(value);
        }
        // What is no struct is one argument.
        let Some(misfit) = reading.misfit else { return read_json(&json_of(&args.bytes)?, Sender::Client).ok() };
        if std::mem::replace(&mut members[misfit].has_failed, true) {
            return None;
        }
        members[misfit].is_json = !is_json;
    }
}

fn json_of(packed: &[u8]) -> Option<String> {
    String::from_utf8(Payload { encoding: Encoding::Binary, bytes: packed.to_vec() }.in_json().ok()?.bytes).ok()
}

struct Member<'a> {
    name: &'a [u8],
    packed: &'a [u8],
    json: String,
    is_json: bool,
    has_failed: bool,
}

struct Members<'de> {
    all: &'de [Member<'de>],
    next: usize,
    /// The one whose value did not fit.
    misfit: Option<usize>,
}

impl<'de> Deserializer<'de> for &mut Members<'de> {
    type Error = ReadError;

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit unit_struct newtype_struct seq tuple
        tuple_struct map enum identifier ignored_any
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, ReadError> {
        Err(ReadError::custom("only a struct has members"))
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value, ReadError> {
        visitor.visit_map(self)
    }
}

impl<'de> MapAccess<'de> for Members<'de> {
    type Error = ReadError;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, ReadError> {
        self.all.get(self.next).map(|member| seed.deserialize(Guard::new(&mut Decoder::new(member.name)))).transpose()
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, ReadError> {
        let (place, member) = (self.next, &self.all[self.next]);
        self.next += 1;
        let value = if member.is_json {
            read_json_with(seed, &member.json, Sender::Client).map_err(ReadError::custom)
        } else {
            seed.deserialize(Guard::new(&mut Decoder::new(member.packed)))
        };
        value.inspect_err(|_| self.misfit = Some(place))
    }
}
