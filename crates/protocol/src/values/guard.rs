//! Bounds the recursion of a decoder, in either encoding.
//!
//! A scan of the bytes can't do that alone. Options and newtypes recurse without taking a byte, and `serde_json::Value`
//! starts a new parser on the string under [`RAW_JSON`].
//!
//! Around a parser of JSON, a guard also reads the [forms](crate::json_forms) that a plain parser does not know.

mod buffer;
mod json;
mod spellings;

use std::any::type_name;
use std::cell::Cell;
use std::fmt;

use serde::de::{self, Deserialize, DeserializeSeed, Deserializer, Visitor};

pub use self::json::{read_buffered, read_json, read_packed_json};
use super::READ_DEPTH;
use super::depth::{Depth, TooDeep};
use crate::json_forms::{RAW_JSON, name_of_float};

/// Wraps a deserializer, and in turn all that it is given and hands out, to carry the depth along.
pub struct Guard<T, const JSON: bool = false> {
    inner: T,
    place: Place<JSON>,
}

/// Who has written a value. A client may not use the reserved key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sender {
    Client,
    Node,
}

#[derive(Clone, Copy)]
struct Place<const JSON: bool> {
    depth: Depth,
    is_key: bool,
    sender: Sender,
}

impl<T> Guard<T> {
    #[inline]
    pub fn new(deserializer: T) -> Self {
        Place::top(Sender::Client).guard(deserializer)
    }

    /// Around a seed that reads what a node has sent. A `serde_json::Value` then gets the floats that it would in JSON.
    pub(crate) fn of_node(seed: T) -> Self {
        Place::top(Sender::Node).guard(seed)
    }
}

impl<const JSON: bool> Place<JSON> {
    #[inline]
    fn top(sender: Sender) -> Self {
        Self { depth: Depth::limit(READ_DEPTH), is_key: false, sender }
    }

    #[inline]
    fn guard<T>(self, inner: T) -> Guard<T, JSON> {
        Guard { inner, place: self }
    }

    #[inline]
    fn enter<E: de::Error>(self) -> Result<Self, E> {
        Ok(Self { depth: self.depth.enter().map_err(too_deep)?, is_key: false, ..self })
    }

    #[inline]
    fn wrap<E: de::Error>(self) -> Result<Self, E> {
        Ok(Self { depth: self.depth.wrap().map_err(too_deep)?, ..self })
    }

    /// By itself, a `serde_json::Value` would make `null` of a float that is not finite, which passes for `None`.
    #[inline]
    fn wants_floats_of_json<T>(self) -> bool {
        !JSON && self.sender == Sender::Node && type_name::<T>() == type_name::<serde_json::Value>()
    }

    #[inline]
    fn check_text<E: de::Error>(self, text: &str) -> Result<(), E> {
        if self.is_key && text == RAW_JSON && self.sender == Sender::Client {
            return Err(E::custom(format_args!("the key `{RAW_JSON}` is reserved")));
        }
        Ok(())
    }
}

#[cold]
fn too_deep<E: de::Error>(_: TooDeep) -> E {
    E::custom("the value nests too deeply")
}

/// Decodes a boxed field that a type may reach without taking any input, as the only field of a struct.
///
/// Serde decodes a tagged enum from a buffer of its own, out of a [`Guard`]'s sight. So `#[loom::data]` has such fields count
/// their own nesting.
pub fn decode_boxed<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<T, D::Error> {
    thread_local! {
        static OPEN: Cell<u16> = const { Cell::new(0) };
    }

    struct Open;

    impl Drop for Open {
        fn drop(&mut self) {
            OPEN.set(OPEN.get() - 1);
        }
    }

    let open = OPEN.get();
    if open == READ_DEPTH {
        return Err(too_deep(TooDeep));
    }
    OPEN.set(open + 1);
    let _open = Open;
    T::deserialize(deserializer)
}

macro_rules! guards_the_visitor {
    ($($method:ident($($name:ident: $ty:ty),*))*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, $($name: $ty,)* visitor: V) -> Result<V::Value, Self::Error> {
            self.inner.$method($($name,)* self.place.guard(visitor))
        }
    )*};
}

macro_rules! has_a_form_in_json {
    ($($method:ident($($name:ident: $ty:ty)?) => $read:expr,)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, $($name: $ty,)? visitor: V) -> Result<V::Value, Self::Error> {
            if JSON { $read(self.inner, visitor) } else { self.inner.$method($($name,)? self.place.guard(visitor)) }
        }
    )*};
}

type Names = &'static [&'static str];

impl<'de, D: Deserializer<'de>, const JSON: bool> Deserializer<'de> for Guard<D, JSON> {
    type Error = D::Error;

    guards_the_visitor! {
        deserialize_any() deserialize_ignored_any() deserialize_bool()
        deserialize_char() deserialize_str() deserialize_string() deserialize_identifier()
        deserialize_bytes() deserialize_byte_buf() deserialize_option() deserialize_seq() deserialize_map()
        deserialize_unit()
        deserialize_tuple(length: usize) deserialize_tuple_struct(name: &'static str, length: usize)
        deserialize_struct(name: &'static str, fields: Names) deserialize_enum(name: &'static str, variants: Names)
    }

    has_a_form_in_json! {
        deserialize_u8() => json::integer,
        deserialize_u16() => json::integer,
        deserialize_u32() => json::integer,
        deserialize_u64() => json::integer,
        deserialize_i8() => json::integer,
        deserialize_i16() => json::integer,
        deserialize_i32() => json::integer,
        deserialize_i64() => json::integer,
        deserialize_f32() => json::float::<true, _, _>,
        deserialize_f64() => json::float::<false, _, _>,
        deserialize_u128() => json::wide_integer::<false, _, _>,
        deserialize_i128() => json::wide_integer::<true, _, _>,
        deserialize_unit_struct(name: &'static str) => json::unit_struct,
    }

    #[inline]
    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: &'static str, visitor: V) -> Result<V::Value, D::Error> {
        // A `RawValue` is the rightful user of the reserved key, and only keeps the text.
        if JSON && name == RAW_JSON {
            json::raw_value(self.inner, visitor)
        } else if name == RAW_JSON {
            self.inner.deserialize_newtype_struct(name, visitor)
        } else {
            self.inner.deserialize_newtype_struct(name, self.place.guard(visitor))
        }
    }
}

macro_rules! passes_on {
    ($($method:ident($($value:ident: $ty:ty)?))*) => {$(
        #[inline]
        fn $method<E: de::Error>(self, $($value: $ty)?) -> Result<V::Value, E> {
            self.inner.$method($($value)?)
        }
    )*};
}

macro_rules! checks_text {
    ($($method:ident($ty:ty))*) => {$(
        #[inline]
        fn $method<E: de::Error>(self, text: $ty) -> Result<V::Value, E> {
            self.place.check_text(&text)?;
            self.inner.$method(text)
        }
    )*};
}

macro_rules! descends {
    ($($method:ident($trait:ident) => $step:ident,)*) => {$(
        #[inline]
        fn $method<A: de::$trait<'de>>(self, access: A) -> Result<V::Value, A::Error> {
            self.inner.$method(self.place.$step()?.guard(access))
        }
    )*};
}

impl<'de, V: Visitor<'de>, const JSON: bool> Visitor<'de> for Guard<V, JSON> {
    type Value = V::Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.expecting(f)
    }

    passes_on! {
        visit_unit() visit_none() visit_bool(it: bool) visit_char(it: char)
        visit_u8(it: u8) visit_u16(it: u16) visit_u32(it: u32) visit_u64(it: u64) visit_u128(it: u128)
        visit_i8(it: i8) visit_i16(it: i16) visit_i32(it: i32) visit_i64(it: i64) visit_i128(it: i128)
        visit_bytes(it: &[u8]) visit_borrowed_bytes(it: &'de [u8]) visit_byte_buf(it: Vec<u8>)
    }

    #[inline]
    fn visit_f32<E: de::Error>(self, number: f32) -> Result<V::Value, E> {
        if self.place.wants_floats_of_json::<V::Value>() {
            // JSON has the shortest digits that tell it from other singles.
            return self.visit_f64(number.to_string().parse().map_err(E::custom)?);
        }
        self.inner.visit_f32(number)
    }

    /// A type of integers or of floats has its own way to a number in JSON. So here any value is wanted, or a buffer takes it for later.
    #[inline]
    fn visit_f64<E: de::Error>(self, number: f64) -> Result<V::Value, E> {
        let is_minus_zero = JSON && number == 0.0 && number.is_sign_negative();
        if is_minus_zero && !buffer::is_of_buffer::<V>() && spellings::are_zeros_integers() {
            return self.inner.visit_u64(0);
        }
        if self.place.wants_floats_of_json::<V::Value>() && !number.is_finite() {
            return self.inner.visit_str(name_of_float(number));
        }
        self.inner.visit_f64(number)
    }

    checks_text!(visit_str(&str) visit_borrowed_str(&'de str) visit_string(String));

    descends! {
        visit_some(Deserializer) => wrap,
        visit_newtype_struct(Deserializer) => wrap,
        visit_seq(SeqAccess) => enter,
        visit_map(MapAccess) => enter,
        visit_enum(EnumAccess) => enter,
    }
}

impl<'de, S: DeserializeSeed<'de>, const JSON: bool> DeserializeSeed<'de> for Guard<S, JSON> {
    type Value = S::Value;

    #[inline]
    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<S::Value, D::Error> {
        // One buffer hands another its part whole. Through a guard, that would be copied for each tag around it.
        if JSON && buffer::is_of_buffer::<S>() && buffer::is_of_buffer::<D>() {
            return self.inner.deserialize(deserializer);
        }
        self.inner.deserialize(self.place.guard(deserializer))
    }
}

impl<'de, A: de::SeqAccess<'de>, const JSON: bool> de::SeqAccess<'de> for Guard<A, JSON> {
    type Error = A::Error;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        self.inner.next_element_seed(self.place.guard(seed))
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint()
    }
}

impl<'de, A: de::MapAccess<'de>, const JSON: bool> de::MapAccess<'de> for Guard<A, JSON> {
    type Error = A::Error;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        if JSON {
            let Place { depth, sender, .. } = self.place;
            self.inner.next_key_seed(json::KeySeed(seed, Place { depth, is_key: true, sender }))
        } else {
            self.inner.next_key_seed(Place { is_key: true, ..self.place }.guard(seed))
        }
    }

    #[inline]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.inner.next_value_seed(self.place.guard(seed))
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint()
    }
}

impl<'de, A: de::EnumAccess<'de>, const JSON: bool> de::EnumAccess<'de> for Guard<A, JSON> {
    type Error = A::Error;
    type Variant = Guard<A::Variant, JSON>;

    #[inline]
    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self::Variant), A::Error> {
        let (name, variant) = self.inner.variant_seed(self.place.guard(seed))?;
        Ok((name, self.place.guard(variant)))
    }
}

impl<'de, A: de::VariantAccess<'de>, const JSON: bool> de::VariantAccess<'de> for Guard<A, JSON> {
    type Error = A::Error;

    guards_the_visitor!(tuple_variant(length: usize) struct_variant(fields: Names));

    #[inline]
    fn unit_variant(self) -> Result<(), A::Error> {
        self.inner.unit_variant()
    }

    #[inline]
    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        self.inner.newtype_variant_seed(self.place.guard(seed))
    }
}
