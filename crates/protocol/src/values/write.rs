//! The encoder. The same code stores a value, sends it and measures it, so the three can't disagree about a limit.

use std::fmt::{self, Display};

use rmp::Marker;
use serde::ser::{self, Serialize, SerializeMap};

use super::depth::{Depth, TooDeep};
use super::order;
use super::sink::Sink;
use crate::json_forms::{KEY_DEPTH, RAW_JSON, resembles_none};
use crate::message_pack::SOME;

/// Who will read the bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Form {
    /// Loom, which must get the same value back.
    Exact,
    /// A client, who gets plain MessagePack. As in JSON, `Some(None)` is then null.
    Public,
}

/// Why a value can't be encoded.
#[derive(Debug, thiserror::Error)]
pub enum WriteError {
    #[error(transparent)]
    TooDeep(#[from] TooDeep),
    #[error("a value could not be encoded: {0}")]
    Other(Box<Box<str>>),
}

impl ser::Error for WriteError {
    #[cold]
    fn custom<T: Display>(reason: T) -> Self {
        Self::Other(Box::new(reason.to_string().into()))
    }
}

type Written = Result<(), WriteError>;

/// Appends `value`, which may nest `levels` deep.
#[inline]
pub fn write(sink: &mut impl Sink, value: &(impl Serialize + ?Sized), form: Form, levels: u16) -> Written {
    value.serialize(Encoder { sink, depth: Depth::limit(levels), form, somes: 0, is_key: false, keys: 0 })
}

/// Appends the header of a map.
#[inline]
pub fn write_map_header(sink: &mut impl Sink, entries: u32) {
    put_header(sink, Shape::Map, entries);
}

/// Writes one value.
struct Encoder<'a, S> {
    sink: &'a mut S,
    depth: Depth,
    form: Form,
    /// How many `Some`s lie directly around the value. They are written only if it turns out to be nil.
    somes: u8,
    is_key: bool,
    /// How many keys the value is, or lies within.
    keys: u16,
}

/// What has a length.
#[derive(Clone, Copy)]
enum Shape {
    Text,
    Bytes,
    Array,
    Map,
}

/// Writes a marker and the number that follows it, in one piece.
macro_rules! put_marked {
    ($sink:expr, $marker:ident, $number:expr) => {{
        let number = $number.to_be_bytes();
        let mut bytes = [Marker::$marker.to_u8(); 9];
        bytes[1..=number.len()].copy_from_slice(&number);
        $sink.put(&bytes[..=number.len()])
    }};
}

#[inline(always)]
fn put_header<S: Sink>(sink: &mut S, shape: Shape, length: u32) {
    match (shape, length) {
        _ if S::ONLY_COUNTS => put_marked!(sink, Map32, length),
        (Shape::Text, ..32) => sink.put(&[Marker::FixStr(length as u8).to_u8()]),
        (Shape::Array, ..16) => sink.put(&[Marker::FixArray(length as u8).to_u8()]),
        (Shape::Map, ..16) => sink.put(&[Marker::FixMap(length as u8).to_u8()]),
        _ => put_long_header(sink, shape, length),
    }
}

#[inline(never)]
fn put_long_header(sink: &mut impl Sink, shape: Shape, length: u32) {
    match (shape, length) {
        (Shape::Text, ..=0xff) => put_marked!(sink, Str8, length as u8),
        (Shape::Text, ..=0xffff) => put_marked!(sink, Str16, length as u16),
        (Shape::Text, _) => put_marked!(sink, Str32, length),
        (Shape::Bytes, ..=0xff) => put_marked!(sink, Bin8, length as u8),
        (Shape::Bytes, ..=0xffff) => put_marked!(sink, Bin16, length as u16),
        (Shape::Bytes, _) => put_marked!(sink, Bin32, length),
        (Shape::Array, ..=0xffff) => put_marked!(sink, Array16, length as u16),
        (Shape::Array, _) => put_marked!(sink, Array32, length),
        (Shape::Map, ..=0xffff) => put_marked!(sink, Map16, length as u16),
        (Shape::Map, _) => put_marked!(sink, Map32, length),
    }
}

#[inline(always)]
fn put_length(sink: &mut impl Sink, shape: Shape, length: usize) -> Written {
    let length = u32::try_from(length).map_err(|_| refuse("it is too long"))?;
    put_header(sink, shape, length);
    Ok(())
}

/// Gives a header to the body that begins at `body` and has just ended.
#[inline]
fn put_length_before(sink: &mut impl Sink, body: usize, shape: Shape, length: usize) -> Written {
    let header = sink.length();
    put_length(sink, shape, length)?;
    sink.move_header(body, header);
    Ok(())
}

#[inline(always)]
fn put_string(sink: &mut impl Sink, shape: Shape, bytes: &[u8]) -> Written {
    put_length(sink, shape, bytes.len())?;
    sink.put(bytes);
    Ok(())
}

#[cold]
fn refuse(reason: impl Display) -> WriteError {
    ser::Error::custom(reason)
}

impl<'a, S: Sink> Encoder<'a, S> {
    /// Begins the map of one entry that holds a variant's contents, and returns the encoder of those.
    #[inline]
    fn variant(self, name: &str) -> Result<Self, WriteError> {
        put_header(self.sink, Shape::Map, 1);
        put_string(self.sink, Shape::Text, name.as_bytes())?;
        Ok(Self { depth: self.depth.enter()?, somes: 0, is_key: false, ..self })
    }

    #[inline]
    fn open(self, shape: Shape, declared: Option<usize>) -> Result<Items<'a, S>, WriteError> {
        let Self { sink, depth, form, keys, .. } = self;
        if let Some(length) = declared {
            put_length(sink, shape, length)?;
        }
        Ok(Items { body: sink.length(), sink, depth: depth.enter()?, form, keys, shape, declared, written: 0 })
    }

    #[inline]
    fn is_optional_key(&self) -> bool {
        self.is_key && self.somes > 0 && self.form == Form::Public
    }

    #[inline(always)]
    fn text(self, text: &str) -> Written {
        if self.is_optional_key() && resembles_none(text) {
            let length = u16::try_from(text.len()).map_err(|_| refuse("a key has too many quotes"))?;
            put_marked!(self.sink, Str32, u32::from(length));
            self.sink.put(text.as_bytes());
            return Ok(());
        }
        put_string(self.sink, Shape::Text, text.as_bytes())
    }
}

/// Whether `T` is a reference to a `HashMap` or a `HashSet`. Serde tells those from ordered collections in no other way.
#[inline]
fn is_hash_table<T>() -> bool {
    std::any::type_name::<T>().starts_with("&std::collections::hash::")
}

/// How many items there are, if that is known.
#[inline]
fn exact_length(items: &impl Iterator) -> Option<usize> {
    let (least, most) = items.size_hint();
    most.filter(|&most| most == least)
}

macro_rules! widen {
    ($($method:ident($ty:ty) => $wide:ident),*) => {$(
        #[inline]
        fn $method(self, number: $ty) -> Written {
            if S::ONLY_COUNTS {
                self.sink.put(&[0; 1 + size_of::<$ty>()]);
                return Ok(());
            }
            self.$wide(number.into())
        }
    )*};
}

impl<'a, S: Sink> ser::Serializer for Encoder<'a, S> {
    type Ok = ();
    type Error = WriteError;
    type SerializeSeq = Items<'a, S>;
    type SerializeTuple = Items<'a, S>;
    type SerializeTupleStruct = Items<'a, S>;
    type SerializeTupleVariant = Items<'a, S>;
    type SerializeMap = Items<'a, S>;
    type SerializeStruct = Items<'a, S>;
    type SerializeStructVariant = Items<'a, S>;

    widen!(serialize_u8(u8) => serialize_u64, serialize_u16(u16) => serialize_u64, serialize_u32(u32) => serialize_u64);
    widen!(serialize_i8(i8) => serialize_i64, serialize_i16(i16) => serialize_i64, serialize_i32(i32) => serialize_i64);

    #[inline]
    fn serialize_bool(self, truth: bool) -> Written {
        self.sink.put(&[if truth { Marker::True } else { Marker::False }.to_u8()]);
        Ok(())
    }

    #[inline]
    fn serialize_u64(self, number: u64) -> Written {
        match number {
            _ if S::ONLY_COUNTS => put_marked!(self.sink, U64, number),
            ..=0x7f => self.sink.put(&[number as u8]),
            0x80..=0xff => put_marked!(self.sink, U8, number as u8),
            0x100..=0xffff => put_marked!(self.sink, U16, number as u16),
            0x1_0000..=0xffff_ffff => put_marked!(self.sink, U32, number as u32),
            _ => put_marked!(self.sink, U64, number),
        }
        Ok(())
    }

    #[inline]
    fn serialize_i64(self, number: i64) -> Written {
        match number {
            _ if S::ONLY_COUNTS => put_marked!(self.sink, I64, number),
            0.. => return self.serialize_u64(number as u64),
            -0x20.. => self.sink.put(&[number as u8]),
            -0x80.. => put_marked!(self.sink, I8, number as i8),
            -0x8000.. => put_marked!(self.sink, I16, number as i16),
            -0x8000_0000.. => put_marked!(self.sink, I32, number as i32),
            _ => put_marked!(self.sink, I64, number),
        }
        Ok(())
    }

    #[inline]
    fn serialize_u128(self, number: u128) -> Written {
        self.serialize_bytes(&number.to_be_bytes())
    }

    #[inline]
    fn serialize_i128(self, number: i128) -> Written {
        self.serialize_u128(number as u128)
    }

    #[inline]
    fn serialize_f32(self, number: f32) -> Written {
        put_marked!(self.sink, F32, number);
        Ok(())
    }

    #[inline]
    fn serialize_f64(self, number: f64) -> Written {
        put_marked!(self.sink, F64, number);
        Ok(())
    }

    #[inline]
    fn serialize_char(self, letter: char) -> Written {
        self.serialize_str(letter.encode_utf8(&mut [0; 4]))
    }

    #[inline]
    fn serialize_str(self, text: &str) -> Written {
        if self.is_key && text == RAW_JSON {
            return Err(refuse(format_args!("the key `{RAW_JSON}` is reserved")));
        }
        self.text(text)
    }

    fn collect_str<T: Display + ?Sized>(self, text: &T) -> Written {
        struct Text<'a, S>(&'a mut S);

        impl<S: Sink> fmt::Write for Text<'_, S> {
            fn write_str(&mut self, piece: &str) -> fmt::Result {
                self.0.put(piece.as_bytes());
                Ok(())
            }
        }

        if self.is_optional_key() {
            return self.serialize_str(&text.to_string());
        }
        let body = self.sink.length();
        fmt::write(&mut Text(self.sink), format_args!("{text}")).map_err(refuse)?;
        let length = self.sink.length() - body;
        put_length_before(self.sink, body, Shape::Text, length)
    }

    #[inline]
    fn serialize_bytes(self, bytes: &[u8]) -> Written {
        put_string(self.sink, Shape::Bytes, bytes)
    }

    #[inline]
    fn serialize_unit(self) -> Written {
        if self.form != Form::Public {
            for _ in 0..self.somes {
                self.sink.put(&[SOME]);
            }
        } else if self.somes > 0 && self.keys > 0 {
            return Err(refuse("a key holds `Some` of nothing, which clients could not tell from `None`"));
        }
        self.sink.put(&[Marker::Null.to_u8()]);
        Ok(())
    }

    #[inline]
    fn serialize_none(self) -> Written {
        self.serialize_unit()
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Written {
        value.serialize(Self { depth: self.depth.wrap()?, somes: self.somes + 1, ..self })
    }

    /// Clients have always been sent an empty array, but serde can't read that back inside an internally tagged enum.
    #[inline]
    fn serialize_unit_struct(self, _: &'static str) -> Written {
        match self.form {
            Form::Exact => self.serialize_unit(),
            Form::Public => self.open(Shape::Array, Some(0))?.close(),
        }
    }

    #[inline]
    fn serialize_unit_variant(self, _: &'static str, _: u32, variant: &'static str) -> Written {
        self.text(variant)
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &'static str, value: &T) -> Written {
        value.serialize(Self { depth: self.depth.wrap()?, ..self })
    }

    #[inline]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(self, _: &str, _: u32, variant: &str, value: &T) -> Written {
        value.serialize(self.variant(variant)?)
    }

    #[inline]
    fn serialize_seq(self, length: Option<usize>) -> Result<Items<'a, S>, WriteError> {
        self.open(Shape::Array, length)
    }

    #[inline]
    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, items: I) -> Written {
        let mut items = items.into_iter();
        let mut array = self.open(Shape::Array, exact_length(&items))?;
        if !S::ONLY_COUNTS && is_hash_table::<I>() {
            array.add_sorted(items, |alone, item| alone.add(&item))?;
        } else {
            items.try_for_each(|item| array.add(&item))?;
        }
        array.close()
    }

    #[inline]
    fn collect_map<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>>(self, entries: I) -> Written {
        let mut entries = entries.into_iter();
        let mut map = self.open(Shape::Map, exact_length(&entries))?;
        if !S::ONLY_COUNTS && is_hash_table::<I>() {
            map.add_sorted(entries, |alone, (key, value)| alone.serialize_entry(&key, &value))?;
        } else {
            entries.try_for_each(|(key, value)| map.serialize_entry(&key, &value))?;
        }
        map.close()
    }

    #[inline]
    fn serialize_tuple(self, length: usize) -> Result<Items<'a, S>, WriteError> {
        self.open(Shape::Array, Some(length))
    }

    #[inline]
    fn serialize_tuple_struct(self, _: &str, length: usize) -> Result<Items<'a, S>, WriteError> {
        self.open(Shape::Array, Some(length))
    }

    #[inline]
    fn serialize_tuple_variant(self, _: &str, _: u32, name: &str, length: usize) -> Result<Items<'a, S>, WriteError> {
        self.variant(name)?.open(Shape::Array, Some(length))
    }

    #[inline]
    fn serialize_map(self, length: Option<usize>) -> Result<Items<'a, S>, WriteError> {
        self.open(Shape::Map, length)
    }

    #[inline]
    fn serialize_struct(self, _: &str, length: usize) -> Result<Items<'a, S>, WriteError> {
        self.open(Shape::Map, Some(length))
    }

    #[inline]
    fn serialize_struct_variant(self, _: &str, _: u32, name: &str, length: usize) -> Result<Items<'a, S>, WriteError> {
        self.variant(name)?.open(Shape::Map, Some(length))
    }
}

/// Writes the items of an array, or the entries of a map.
struct Items<'a, S> {
    sink: &'a mut S,
    depth: Depth,
    form: Form,
    keys: u16,
    shape: Shape,
    /// Where the first item begins.
    body: usize,
    /// The length in the header. Without one, the header is written last.
    declared: Option<usize>,
    written: usize,
}

impl<S: Sink> Items<'_, S> {
    #[inline]
    fn encoder(&mut self, is_key: bool) -> Encoder<'_, S> {
        Encoder {
            sink: self.sink,
            depth: self.depth,
            form: self.form,
            somes: 0,
            is_key,
            keys: self.keys + u16::from(is_key),
        }
    }

    /// Writes an array's item, or the value that completes a map's entry.
    #[inline]
    fn add(&mut self, value: &(impl Serialize + ?Sized)) -> Written {
        self.written += 1;
        value.serialize(self.encoder(false))
    }

    /// Writes the items of a hash table in the order of their keys, so that every run and every replica has the same bytes.
    fn add_sorted<T>(
        &mut self,
        items: impl Iterator<Item = T>,
        add: impl Fn(&mut Items<'_, Vec<u8>>, T) -> Written,
    ) -> Written {
        let Self { depth, form, keys, shape, .. } = *self;
        let mut encoded = Vec::new();
        for item in items {
            let mut bytes = Vec::new();
            add(&mut Items { sink: &mut bytes, depth, form, keys, shape, body: 0, declared: None, written: 0 }, item)?;
            encoded.push(bytes);
        }
        encoded.sort_unstable_by(|one, other| order::compare(one, other));
        self.written += encoded.len();
        encoded.iter().for_each(|bytes| self.sink.put(bytes));
        Ok(())
    }

    #[inline(always)]
    fn add_field(&mut self, name: &str, value: &(impl Serialize + ?Sized)) -> Written {
        put_string(self.sink, Shape::Text, name.as_bytes())?;
        self.add(value)
    }

    #[inline]
    fn close(self) -> Written {
        match self.declared {
            Some(length) if length == self.written => Ok(()),
            Some(_) => Err(refuse("a collection has another length than it declared")),
            None => put_length_before(self.sink, self.body, self.shape, self.written),
        }
    }
}

macro_rules! writes_items {
    ($($trait:ident::$method:ident($($name:ident)?) => $add:ident,)*) => {$(
        impl<S: Sink> ser::$trait for Items<'_, S> {
            type Ok = ();
            type Error = WriteError;

            #[inline(always)]
            fn $method<T: Serialize + ?Sized>(&mut self, $($name: &'static str,)? value: &T) -> Written {
                self.$add($($name,)? value)
            }

            #[inline]
            fn end(self) -> Written {
                self.close()
            }
        }
    )*};
}

writes_items! {
    SerializeSeq::serialize_element() => add,
    SerializeTuple::serialize_element() => add,
    SerializeTupleStruct::serialize_field() => add,
    SerializeTupleVariant::serialize_field() => add,
    SerializeStruct::serialize_field(name) => add_field,
    SerializeStructVariant::serialize_field(name) => add_field,
}

impl<S: Sink> SerializeMap for Items<'_, S> {
    type Ok = ();
    type Error = WriteError;

    #[inline]
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Written {
        if self.form == Form::Public && self.keys >= KEY_DEPTH.into() {
            return Err(refuse(format_args!(
                "clients can't read keys that lie within keys more than {KEY_DEPTH} deep"
            )));
        }
        key.serialize(self.encoder(true))
    }

    #[inline]
    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Written {
        self.add(value)
    }

    #[inline]
    fn end(self) -> Written {
        self.close()
    }
}
