//! Reads arguments that a binary client has made from JSON, in which a number that is a key, for one, is a string.
//!
//! Some bytes mean one value as MessagePack and another as JSON. An access rule decodes only the arguments that it names, and must
//! see what the handler will. So how one argument is read never depends on whether another fits.

use std::marker::PhantomData;

use loom_protocol::Payload;
use loom_protocol::message_pack::Tokens;
use loom_protocol::values::{Guard, read_packed_json};
use serde::de::{DeserializeOwned, DeserializeSeed, Deserializer, Error as _, MapAccess, Visitor};
use serde::forward_to_deserialize_any;

use super::read::{Decoder, ReadError};

#[cold]
pub(super) fn decode_packed_json<T: DeserializeOwned>(args: &Payload) -> Option<T> {
    let mut tokens = Tokens::new(&Some(args).filter(|args| args.is_packed_json())?.bytes);
    let count = tokens.read()?.items() / 2;
    let rest = &args.bytes[args.bytes.len() - tokens.bytes_left()..];
    let (is_json_first, mut misfits) = (args.has_keys_of_json(), Vec::new());
    loop {
        let mut members = Members { rest, left: count, is_json_first, misfits: &misfits, misfit: None };
        if let Ok(value) = T::deserialize(&mut members) {
            return Some(value);
        }
        match members.misfit {
            // What is no struct is one argument.
            None => return read_packed_json(PhantomData, &args.bytes).ok(),
            Some(misfit) if misfits.contains(&misfit) => return None,
            Some(misfit) => misfits.push(misfit),
        }
    }
}

/// A member is known by how many are left after it.
struct Members<'de> {
    rest: &'de [u8],
    left: u64,
    is_json_first: bool,
    /// Those that did not fit before, and are read the other way.
    misfits: &'de [u64],
    /// The one that has not fitted this time.
    misfit: Option<u64>,
}

impl<'de> Members<'de> {
    fn take(&mut self) -> Result<&'de [u8], ReadError> {
        let mut tokens = Tokens::new(self.rest);
        let value = tokens.skip().and_then(|()| self.rest.split_off(..self.rest.len() - tokens.bytes_left()));
        value.ok_or_else(|| ReadError::custom("the value is cut short"))
    }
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
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(Guard::new(&mut Decoder::new(self.take()?))).map(Some)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, ReadError> {
        let packed = self.take()?;
        let value = if self.is_json_first == self.misfits.contains(&self.left) {
            seed.deserialize(Guard::new(&mut Decoder::new(packed)))
        } else {
            read_packed_json(seed, packed).map_err(ReadError::custom)
        };
        value.inspect_err(|_| self.misfit = Some(self.left))
    }
}
