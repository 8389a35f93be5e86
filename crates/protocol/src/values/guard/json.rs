//! Reads back all that `transcode` writes. Only the type that is wanted tells what a string or a list stands for.

use std::any::type_name;
use std::cell::Cell;
use std::fmt;

use serde::de::{self, Deserialize, DeserializeSeed, Deserializer, Error as _, IntoDeserializer, Unexpected, Visitor};
use serde::forward_to_deserialize_any;
use serde_json::de::{IoRead, Read};
use serde_json::value::RawValue;

use super::buffer::{by_way_of_buffer, is_of_buffer};
use super::{Depth, Guard, Names, Place, Sender, spellings};
use crate::json::Tree;
use crate::json_forms::{KEY_DEPTH, RAW_JSON, float_named, resembles_none};
use crate::transcode::JsonStream;

/// No scan of the whole text sees how deeply a key nests within its string.
const LEVELS_IN_KEY: u16 = 128;

/// Serde's buffers carry nothing of the parser that filled them, so this is kept beside it.
#[derive(Clone, Copy)]
struct Reading {
    sender: Sender,
    keys_left: u8,
}

thread_local! {
    static READING: Cell<Option<Reading>> = const { Cell::new(None) };
}

type Parser<'a, R> = Guard<&'a mut serde_json::Deserializer<R>, true>;
type Parsed<T> = serde_json::Result<T>;

impl Reading {
    #[inline]
    fn parse<'de, R: Read<'de>, T>(
        self,
        text: R,
        place: Place<true>,
        read: impl FnOnce(Parser<'_, R>) -> Parsed<T>,
    ) -> Parsed<T> {
        struct Outer(Option<Reading>);

        impl Drop for Outer {
            #[inline]
            fn drop(&mut self) {
                READING.set(self.0);
            }
        }

        let _outer = Outer(READING.replace(Some(self)));
        let mut parser = serde_json::Deserializer::new(text);
        parser.disable_recursion_limit();
        let value = read(place.guard(&mut parser))?;
        parser.end().map(|()| value)
    }
}

/// Decodes one value, in the form that Serde or a node gives it.
#[inline]
pub fn read_json<'de, T: Deserialize<'de>>(text: &'de str, sender: Sender) -> Parsed<T> {
    let reading = Reading { sender, keys_left: KEY_DEPTH };
    spellings::reading(text, || {
        reading.parse(serde_json::de::StrRead::new(text), Place::top(sender), |parser| T::deserialize(parser))
    })
}

/// Decodes a client's MessagePack, whose keys are all strings, as the JSON from which it was made.
pub fn read_packed_json<'de, S: DeserializeSeed<'de>>(seed: S, packed: &[u8]) -> Parsed<S::Value> {
    let reading = Reading { sender: Sender::Client, keys_left: KEY_DEPTH };
    reading.parse(IoRead::new(JsonStream::new(packed)), Place::top(reading.sender), |parser| seed.deserialize(parser))
}

/// Decodes a part of a tagged enum. If Serde has buffered it from JSON, the buffer is guarded as the parser was.
#[inline]
pub fn read_buffered<'de, D: Deserializer<'de>, T: Deserialize<'de>>(part: D) -> Result<T, D::Error> {
    struct Guarded<T>(T);

    impl<'de, T: Deserialize<'de>> Deserialize<'de> for Guarded<T> {
        fn deserialize<D: Deserializer<'de>>(buffer: D) -> Result<Self, D::Error> {
            let sender = READING.get().map_or(Sender::Client, |reading| reading.sender);
            T::deserialize(Place::<true>::top(sender).guard(buffer)).map(Self)
        }
    }

    if is_of_buffer::<D>() && READING.get().is_some() {
        return by_way_of_buffer(part).map(|Guarded(value)| value);
    }
    T::deserialize(part)
}

/// Reads a `RawValue`. A buffer has not kept its text, which is then written again.
pub(super) fn raw_value<'de, D: Deserializer<'de>, V: Visitor<'de>>(
    parser: D,
    visitor: V,
) -> Result<V::Value, D::Error> {
    if !is_of_buffer::<D>() {
        return parser.deserialize_newtype_struct(RAW_JSON, visitor);
    }
    Tree::deserialize(parser)?.0.deserialize_newtype_struct(RAW_JSON, visitor).map_err(D::Error::custom)
}

/// A position within a part would pass for one in the whole text.
#[cold]
fn without_position<E: de::Error>(error: serde_json::Error) -> E {
    let (message, position) = (error.to_string(), format!(" at line {} column {}", error.line(), error.column()));
    E::custom(message.strip_suffix(&position).unwrap_or(&message))
}

/// Reads an integer, or `-0`, which the parser takes for a float. JavaScript has one type for both, and can't know which is wanted.
#[inline]
pub(super) fn integer<'de, D: Deserializer<'de>, V: Visitor<'de>>(parser: D, visitor: V) -> Result<V::Value, D::Error> {
    parser.deserialize_any(Integer(visitor))
}

struct Integer<V>(V);

impl<'de, V: Visitor<'de>> Visitor<'de> for Integer<V> {
    type Value = V::Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.expecting(f)
    }

    #[inline]
    fn visit_u64<E: de::Error>(self, number: u64) -> Result<V::Value, E> {
        self.0.visit_u64(number)
    }

    #[inline]
    fn visit_i64<E: de::Error>(self, number: i64) -> Result<V::Value, E> {
        self.0.visit_i64(number)
    }

    fn visit_f64<E: de::Error>(self, number: f64) -> Result<V::Value, E> {
        if number == 0.0 && number.is_sign_negative() { self.0.visit_u64(0) } else { self.0.visit_f64(number) }
    }
}

/// Reads a number, or the name of one that is not finite.
#[inline]
pub(super) fn float<'de, const IS_SINGLE: bool, D: Deserializer<'de>, V: Visitor<'de>>(
    parser: D,
    visitor: V,
) -> Result<V::Value, D::Error> {
    parser.deserialize_any(Float::<V, IS_SINGLE>(visitor))
}

struct Float<V, const IS_SINGLE: bool>(V);

impl<'de, V: Visitor<'de>, const IS_SINGLE: bool> Visitor<'de> for Float<V, IS_SINGLE> {
    type Value = V::Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.expecting(f)
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<V::Value, E> {
        self.0.visit_u64(number)
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<V::Value, E> {
        self.0.visit_i64(number)
    }

    fn visit_f64<E: de::Error>(self, number: f64) -> Result<V::Value, E> {
        if !IS_SINGLE {
            return self.0.visit_f64(number);
        }
        let unclear = || E::custom("two numbers differ only beyond a double's precision: write fewer digits");
        let single = spellings::round(number).ok_or_else(unclear)?;
        if single.is_finite() { self.0.visit_f32(single) } else { Err(E::custom("number out of range")) }
    }

    fn visit_str<E: de::Error>(self, name: &str) -> Result<V::Value, E> {
        let number = float_named(name).ok_or_else(|| E::invalid_type(Unexpected::Str(name), &self))?;
        self.0.visit_f64(number)
    }
}

/// Reads a number, or its sixteen bytes.
pub(super) fn wide_integer<'de, const IS_SIGNED: bool, D: Deserializer<'de>, V: Visitor<'de>>(
    parser: D,
    visitor: V,
) -> Result<V::Value, D::Error> {
    let bits = match Box::<RawValue>::deserialize(Place::<true>::top(Sender::Node).guard(parser))?.get() {
        "-0" | "-0.0" => Ok(0),
        bytes if bytes.starts_with('[') => serde_json::from_str(bytes).map(u128::from_be_bytes),
        digits if IS_SIGNED => serde_json::from_str(digits).map(i128::cast_unsigned),
        digits => serde_json::from_str(digits),
    };
    let bits = bits.map_err(without_position)?;
    if IS_SIGNED { visitor.visit_i128(bits.cast_signed()) } else { visitor.visit_u128(bits) }
}

/// Reads null, or an empty list.
pub(super) fn unit_struct<'de, D: Deserializer<'de>, V: Visitor<'de>>(
    parser: D,
    visitor: V,
) -> Result<V::Value, D::Error> {
    Option::<[(); 0]>::deserialize(parser)?;
    visitor.visit_unit()
}

/// Reads a key of any type from its string.
pub(super) struct KeySeed<S>(pub(super) S, pub(super) Place<true>);

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for KeySeed<S> {
    type Value = S::Value;

    #[inline]
    fn deserialize<D: Deserializer<'de>>(self, parser: D) -> Result<S::Value, D::Error> {
        parser.deserialize_str(self)
    }
}

impl<'de, S: DeserializeSeed<'de>> Visitor<'de> for KeySeed<S> {
    type Value = S::Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a key")
    }

    #[inline]
    fn visit_str<E: de::Error>(self, text: &str) -> Result<S::Value, E> {
        self.0.deserialize(Key { text, lent: None, place: self.1 }).map_err(without_position)
    }

    #[inline]
    fn visit_borrowed_str<E: de::Error>(self, text: &'de str) -> Result<S::Value, E> {
        self.0.deserialize(Key { text, lent: Some(text), place: self.1 }).map_err(without_position)
    }
}

/// A text for a type that is written as one, and JSON for any other.
struct Key<'a, 'de> {
    text: &'a str,
    /// The same, if a value may borrow it.
    lent: Option<&'de str>,
    place: Place<true>,
}

impl<'a> Key<'a, '_> {
    fn parse<T>(self, read: impl FnOnce(Parser<'_, IoRead<&'a [u8]>>) -> Parsed<T>) -> Parsed<T> {
        let outer = READING.get().expect("only a parser of JSON has such keys");
        let keys_left = outer.keys_left.checked_sub(1).ok_or_else(|| de::Error::custom("keys nest too deeply"))?;
        let place = Place { is_key: false, depth: Depth::limit(LEVELS_IN_KEY), ..self.place };
        Reading { keys_left, ..outer }.parse(IoRead::new(self.text.as_bytes()), place, read)
    }
}

macro_rules! parses_the_text {
    ($($method:ident($($name:ident: $ty:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($name: $ty,)* visitor: V) -> Parsed<V::Value> {
            self.parse(|parser| parser.$method($($name,)* visitor))
        }
    )*};
}

impl<'de> Deserializer<'de> for Key<'_, 'de> {
    type Error = serde_json::Error;

    forward_to_deserialize_any!(char str string identifier ignored_any);

    parses_the_text! {
        deserialize_bool() deserialize_f32() deserialize_f64() deserialize_unit() deserialize_seq() deserialize_map()
        deserialize_u8() deserialize_i8() deserialize_u16() deserialize_i16() deserialize_u32() deserialize_i32()
        deserialize_u64() deserialize_i64() deserialize_u128() deserialize_i128() deserialize_tuple(length: usize)
        deserialize_unit_struct(name: &'static str) deserialize_tuple_struct(name: &'static str, length: usize)
        deserialize_struct(name: &'static str, fields: Names)
    }

    #[inline]
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Parsed<V::Value> {
        // An internally tagged enum asks for any value, as those types do that take a key for its text.
        if self.text.starts_with('{') && type_name::<V>().contains("TaggedContentVisitor") {
            return self.parse(|parser| parser.deserialize_any(visitor));
        }
        self.place.check_text(self.text)?;
        match self.lent {
            Some(text) => visitor.visit_borrowed_str(text),
            None => visitor.visit_str(self.text),
        }
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Parsed<V::Value> {
        if self.text == "null" {
            return visitor.visit_none();
        }
        let unquoted = self.text.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
        let key = unquoted.filter(|text| resembles_none(text)).map_or(Self { ..self }, |text| Self {
            text,
            lent: None,
            ..self
        });
        visitor.visit_some(Self { place: self.place.wrap()?, ..key })
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &'static str, visitor: V) -> Parsed<V::Value> {
        visitor.visit_newtype_struct(Self { place: self.place.wrap()?, ..self })
    }

    fn deserialize_enum<V: Visitor<'de>>(self, name: &'static str, variants: Names, visitor: V) -> Parsed<V::Value> {
        if self.text.starts_with('{') && !variants.contains(&self.text) {
            self.parse(|parser| parser.deserialize_enum(name, variants, visitor))
        } else {
            visitor.visit_enum(self.text.into_deserializer())
        }
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Parsed<V::Value> {
        match serde_json::from_str(self.text) {
            Ok(bytes) => visitor.visit_byte_buf(bytes),
            Err(_) => visitor.visit_bytes(self.text.as_bytes()),
        }
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Parsed<V::Value> {
        self.deserialize_bytes(visitor)
    }
}
