//! Splits a JSON frame into messages, and each message into the raw text of its fields.
//!
//! Only the syntax is checked here. A field of the wrong type is found later, when it can be blamed on its own
//! message, and an application's value is never parsed into a tree.

use std::borrow::Cow;
use std::fmt;

use serde::de::{Deserialize, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;

use crate::BadFrame;

/// Defines [`Fields`] and the lookup by key from one list of names.
macro_rules! fields {
    ($($name:ident)*) => {
        /// The text of each field that any message has. All are absent if the message is not an object.
        #[derive(Default)]
        pub(crate) struct Fields<'a> {
            $(pub(super) $name: Option<&'a str>,)*
            /// The message's size, without white space between its fields.
            pub(super) bytes: usize,
        }

        impl<'a> Fields<'a> {
            #[inline]
            fn set(&mut self, key: &str, value: &'a str) {
                self.bytes += key.len() + value.len() + r#""":,"#.len();
                match key {
                    $(stringify!($name) => self.$name = Some(value),)*
                    _ => {}
                }
            }
        }
    };
}

fields!(op client seq at ack to event args stamp ok rejected error via lane stages context from next n data token node time incarnation ended window calls id changes synced);

/// Passes each message of a frame to `each`, as soon as it is read.
pub(crate) fn read_frame<'a>(frame: &'a [u8], mut each: impl FnMut(Fields<'a>)) -> Result<(), BadFrame> {
    let text = str::from_utf8(frame).map_err(|_| BadFrame("the text is not UTF-8".into()))?;
    let mut reader = serde_json::Deserializer::from_str(text);
    let result = if text.trim_ascii_start().starts_with('[') {
        reader.deserialize_seq(EachMessage(each)).and_then(|()| reader.end())
    } else {
        Fields::deserialize(&mut reader).and_then(|fields| reader.end().map(|()| each(fields)))
    };
    result.map_err(not_json)
}

/// Reads a text that is one message.
pub(crate) fn read_message(text: &[u8]) -> Result<Fields<'_>, BadFrame> {
    serde_json::from_slice(text).map_err(not_json)
}

pub(super) fn not_json(error: serde_json::Error) -> BadFrame {
    BadFrame(format!("not JSON: {error}"))
}

struct EachMessage<F>(F);

impl<'a, F: FnMut(Fields<'a>)> Visitor<'a> for EachMessage<F> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an array of messages")
    }

    fn visit_seq<A: SeqAccess<'a>>(mut self, mut messages: A) -> Result<(), A::Error> {
        while let Some(fields) = messages.next_element()? {
            (self.0)(fields);
        }
        Ok(())
    }
}

impl<'a> Deserialize<'a> for Fields<'a> {
    fn deserialize<D: Deserializer<'a>>(reader: D) -> Result<Self, D::Error> {
        reader.deserialize_any(AnyValue)
    }
}

/// Accepts every JSON value, so that a stray one does not end the frame.
struct AnyValue;

macro_rules! has_no_fields {
    ($($visit:ident($($value:ty)?))*) => {
        $(fn $visit<E>(self $(, _: $value)?) -> Result<Fields<'a>, E> {
            Ok(Fields::default())
        })*
    };
}

impl<'a> Visitor<'a> for AnyValue {
    type Value = Fields<'a>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a message")
    }

    fn visit_map<A: MapAccess<'a>>(self, mut object: A) -> Result<Fields<'a>, A::Error> {
        let mut fields = Fields { bytes: "{".len(), ..Fields::default() };
        while let Some(key) = object.next_key_seed(Key)? {
            fields.set(&key, object.next_value::<&RawValue>()?.get());
        }
        Ok(fields)
    }

    fn visit_seq<A: SeqAccess<'a>>(self, items: A) -> Result<Fields<'a>, A::Error> {
        IgnoredAny.visit_seq(items).map(|_| Fields::default())
    }

    has_no_fields!(visit_unit() visit_bool(bool) visit_i64(i64) visit_u64(u64) visit_f64(f64) visit_str(&str));
}

/// Borrows a key unless it has escapes.
struct Key;

impl<'a> DeserializeSeed<'a> for Key {
    type Value = Cow<'a, str>;

    fn deserialize<D: Deserializer<'a>>(self, reader: D) -> Result<Self::Value, D::Error> {
        reader.deserialize_str(self)
    }
}

impl<'a> Visitor<'a> for Key {
    type Value = Cow<'a, str>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a key")
    }

    fn visit_borrowed_str<E>(self, key: &'a str) -> Result<Self::Value, E> {
        Ok(key.into())
    }

    fn visit_str<E>(self, key: &str) -> Result<Self::Value, E> {
        Ok(key.to_owned().into())
    }
}
