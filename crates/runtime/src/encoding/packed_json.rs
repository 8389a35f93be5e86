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

/// Serde can't read a member again without beginning its struct anew. Each new try begins with the member that has not fitted, and
/// comes to those before it last. So none is read more than three times, however many don't fit.
#[cold]
pub(super) fn decode_packed_json<T: DeserializeOwned>(args: &Payload) -> Option<T> {
    let mut tokens = Tokens::new(&Some(args).filter(|args| args.is_packed_json())?.bytes);
    let count = tokens.read()?.items() / 2;
    let (first, is_json_first, mut misfits) = (tokens, args.has_keys_of_json(), Vec::new());
    let mut next = Member { place: 0, tokens };
    loop {
        let mut members = Members { first, next, count, left: count, is_json_first, misfits, misfit: None };
        if let Ok(value) = T::deserialize(&mut members) {
            return Some(value);
        }
        misfits = members.misfits;
        match members.misfit {
            // What is no struct is one argument.
            None => return read_packed_json(PhantomData, &args.bytes).ok(),
            Some(misfit) if misfits.contains(&misfit.place) => return None,
            Some(misfit) => next = misfit,
        }
        misfits.push(next.place);
    }
}

#[derive(Clone, Copy)]
struct Member<'de> {
    place: u64,
    /// They begin with its key.
    tokens: Tokens<'de>,
}

struct Members<'de> {
    first: Tokens<'de>,
    next: Member<'de>,
    count: u64,
    /// How many have yet to be read in this try.
    left: u64,
    is_json_first: bool,
    /// The places of those that did not fit before, and are read the other way.
    misfits: Vec<u64>,
    /// The one that has not fitted this time.
    misfit: Option<Member<'de>>,
}

fn take<'de>(tokens: &mut Tokens<'de>) -> Result<&'de [u8], ReadError> {
    tokens.take_value().ok_or_else(|| ReadError::custom("the value is cut short"))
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

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, fields: &[&str], visitor: V) -> Result<V::Value, ReadError> {
        if self.misfits.len() > fields.len() {
            return Err(ReadError::custom("a member is there twice"));
        }
        visitor.visit_map(self)
    }
}

impl<'de> MapAccess<'de> for Members<'de> {
    type Error = ReadError;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, ReadError> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(Guard::new(&mut Decoder::new(take(&mut { self.next.tokens })?))).map(Some)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, ReadError> {
        let member @ Member { place, mut tokens } = self.next;
        let packed = take(&mut tokens).and_then(|_key| take(&mut tokens))?;
        let is_last = place + 1 == self.count;
        self.next = if is_last { Member { place: 0, tokens: self.first } } else { Member { place: place + 1, tokens } };
        let value = if self.is_json_first == self.misfits.contains(&place) {
            seed.deserialize(Guard::new(&mut Decoder::new(packed)))
        } else {
            read_packed_json(seed, packed).map_err(ReadError::custom)
        };
        value.inspect_err(|_| self.misfit = Some(member))
    }
}
