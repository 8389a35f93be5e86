//! Makes, reads and converts an application's values.

use std::marker::PhantomData;

use rmp::Marker;
use serde::de::DeserializeSeed;
use serde::{Deserialize, Serialize};

use crate::json::Tree;
use crate::json_forms::{RAW_JSON, resembles_none};
use crate::message_pack::{Token, Tokens};
use crate::values::{Form, Guard, Sender, read_json, write};
use crate::{Encoding, Payload, VALUE_DEPTH, transcode};

/// A value that can't be encoded, or bytes that are not the value wanted.
///
/// ```
/// use loom_protocol::{BadPayload, Encoding, Payload};
///
/// let error: BadPayload = Payload::empty_object(Encoding::Json).to_value::<u32>().unwrap_err();
/// println!("{error}");
/// ```
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BadPayload(pub String);

impl BadPayload {
    fn from_error(error: impl ToString) -> Self {
        Self(error.to_string())
    }
}

impl Payload {
    /// `{}`, which is what missing arguments mean.
    pub fn empty_object(encoding: Encoding) -> Self {
        let bytes = match encoding {
            Encoding::Json => b"{}".to_vec(),
            Encoding::Binary => vec![0x80],
        };
        Self { encoding, bytes }
    }

    /// Encodes a value.
    pub fn from_value<T: Serialize + ?Sized>(encoding: Encoding, value: &T) -> Result<Self, BadPayload> {
        let mut bytes = Vec::with_capacity(128);
        match encoding {
            Encoding::Json => write_json(value, &mut bytes)?,
            Encoding::Binary => {
                // Nodes use the human-readable forms of serde in both encodings.
                let mut writer = rmp_serde::Serializer::new(&mut bytes).with_struct_map().with_human_readable();
                value.serialize(&mut writer).map_err(BadPayload::from_error)?;
            }
        }
        Ok(Self { encoding, bytes })
    }

    /// Encodes a call's arguments. In MessagePack, they say if a key among them means what it does in JSON.
    #[doc(hidden)]
    pub fn from_arguments<T: Serialize + ?Sized>(encoding: Encoding, args: &T) -> Result<Self, BadPayload> {
        let mut payload = Self::from_value(encoding, args)?;
        let mut members = Tokens::new(&payload.bytes);
        if encoding == Encoding::Binary
            && payload.bytes.windows(4).any(|word| word == b"null")
            && has_token(&payload.bytes, is_text_of_none)
            && payload.is_packed_json()
            && payload.to_json() == Self::from_value(Encoding::Json, args).and_then(|text| text.to_json())
            && let Some(Token::Map(count)) = members.read()
        {
            let header = ..payload.bytes.len() - members.bytes_left();
            payload.bytes.splice(header, [Marker::Map32.to_u8()].into_iter().chain(count.to_be_bytes()));
        }
        Ok(payload)
    }

    /// Whether these arguments are MessagePack in which the key `"null"` may stand for `None`, as it does in JSON. They say so by a
    /// header of 32 bits for a count that fits 16.
    #[doc(hidden)]
    #[inline]
    pub fn has_keys_of_json(&self) -> bool {
        self.bytes.starts_with(&[Marker::Map32.to_u8(), 0, 0]) && has_token(&self.bytes, is_text_of_none)
    }

    /// Decodes the value. A `serde_json::Value` gets each float as JSON has it, so one that is not finite is its name.
    pub fn to_value<'a, T: Deserialize<'a>>(&'a self) -> Result<T, BadPayload> {
        if self.encoding == Encoding::Binary {
            return self.to_value_with(Guard::of_node(PhantomData));
        }
        self.check_depth()?;
        let text = str::from_utf8(&self.bytes).map_err(BadPayload::from_error)?;
        read_json(text, Sender::Node).map_err(BadPayload::from_error)
    }

    fn check_depth(&self) -> Result<(), BadPayload> {
        if self.is_deeper_than(VALUE_DEPTH) {
            return Err(BadPayload(format!("the value nests more than {VALUE_DEPTH} deep")));
        }
        Ok(())
    }

    /// Shows the value, just as it is encoded, to a decoder that has state of its own.
    pub fn to_value_with<'a, S: DeserializeSeed<'a>>(&'a self, seed: S) -> Result<S::Value, BadPayload> {
        self.check_depth()?;
        match self.encoding {
            Encoding::Json => {
                let mut reader = serde_json::Deserializer::from_slice(&self.bytes);
                reader.disable_recursion_limit();
                seed.deserialize(&mut reader)
                    .and_then(|value| reader.end().map(|()| value))
                    .map_err(BadPayload::from_error)
            }
            Encoding::Binary => {
                let mut reader = rmp_serde::Deserializer::from_read_ref(&self.bytes).with_human_readable();
                seed.deserialize(&mut reader).map_err(BadPayload::from_error)
            }
        }
    }

    /// The value as a JSON client sees it. Unlike [`Payload::to_value`], this copes with keys that are not strings,
    /// and with the one that `serde_json` reserves.
    pub fn to_json(&self) -> Result<serde_json::Value, BadPayload> {
        self.in_json()?.to_value().map(|Tree(value)| value)
    }

    /// The text that a JSON client gets.
    #[doc(hidden)]
    pub fn in_json(&self) -> Result<Self, BadPayload> {
        let mut bytes = Vec::new();
        self.write_as(Encoding::Json, &mut bytes).map(|()| Self { encoding: Encoding::Json, bytes })
    }

    /// Whether this is MessagePack that has nothing but what JSON has, as when it was made from JSON.
    #[doc(hidden)]
    pub fn is_packed_json(&self) -> bool {
        let is_foreign = |token| {
            matches!(token, Token::Bytes(_) | Token::Some | Token::Extension)
                || is_not_finite(token)
                || token == Token::Text(RAW_JSON.as_bytes())
        };
        self.encoding == Encoding::Binary
            && !has_token(&self.bytes, is_foreign)
            && skip_with_text_keys(&mut Tokens::new(&self.bytes), VALUE_DEPTH).is_some()
    }

    /// Appends the value in `encoding`, converting it only if it is in the other. On failure `out` is unchanged.
    pub fn write_as(&self, encoding: Encoding, out: &mut Vec<u8>) -> Result<(), BadPayload> {
        let start = out.len();
        let written = match (self.encoding, encoding) {
            (Encoding::Binary, Encoding::Json) => transcode::write_as_json(&self.bytes, out)
                .ok_or_else(|| BadPayload("not one MessagePack value that JSON can express".into())),
            (Encoding::Json, Encoding::Binary) => self
                .to_value()
                .and_then(|Tree(value)| rmp_serde::encode::write(out, &value).map_err(BadPayload::from_error)),
            _ => {
                out.extend_from_slice(&self.bytes);
                Ok(())
            }
        };
        written.inspect_err(|_| out.truncate(start))
    }
}

/// Writes what `serde_json` does, unless that loses something. It refuses most keys that are no strings, writes a float that
/// is not finite as `null`, and writes the key `Some("null")` as a node would `None`.
fn write_json<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) -> Result<(), BadPayload> {
    let is_written = serde_json::to_writer(&mut *out, value).is_ok();
    let has = |word: &[u8]| out.windows(word.len()).any(|it| it == word);
    if is_written && !has(b"null") {
        return Ok(());
    }
    let mut packed = Payload { encoding: Encoding::Binary, bytes: Vec::new() };
    write(&mut packed.bytes, value, Form::Public, u16::MAX).map_err(BadPayload::from_error)?;
    if is_written && !has(b"null\"") && !has(b"null\\") && !has_token(&packed.bytes, is_not_finite) {
        return Ok(());
    }
    out.clear();
    packed.write_as(Encoding::Json, out)
}

/// Passes over a value of so many `levels` at most, if all its keys are strings.
fn skip_with_text_keys(tokens: &mut Tokens<'_>, levels: u16) -> Option<()> {
    let first = tokens.read()?;
    (0..first.items()).try_for_each(|place| match first {
        Token::Map(_) if place % 2 == 0 => tokens.text().map(drop),
        _ => skip_with_text_keys(tokens, levels.checked_sub(1)?),
    })
}

fn has_token<'a>(bytes: &'a [u8], is_sought: impl FnMut(Token<'a>) -> bool) -> bool {
    let mut tokens = Tokens::new(bytes);
    std::iter::from_fn(|| tokens.read()).any(is_sought)
}

fn is_text_of_none(token: Token<'_>) -> bool {
    matches!(token, Token::Text(text) if str::from_utf8(text).is_ok_and(resembles_none))
}

fn is_not_finite(token: Token<'_>) -> bool {
    matches!(token, Token::F32(it) if !it.is_finite()) || matches!(token, Token::F64(it) if !it.is_finite())
}

#[test]
fn a_value_of_any_form_has_the_same_floats_in_both_encodings() {
    use serde_json::{Value, json};

    let floats = (vec![f64::INFINITY, f64::NEG_INFINITY, f64::NAN, 0.1], [f32::INFINITY, 0.1], f64::INFINITY);
    for encoding in [Encoding::Json, Encoding::Binary] {
        let read: (Value, Vec<Value>, f64) = Payload::from_value(encoding, &floats).unwrap().to_value().unwrap();
        let (doubles, singles) = (json!(["Infinity", "-Infinity", "NaN", 0.1]), vec![json!("Infinity"), json!(0.1)]);
        assert_eq!(read, (doubles, singles, f64::INFINITY), "{encoding:?}");
    }
}

/// Serde reads a tagged enum from a buffer of its own, out of a guard's sight.
#[test]
#[should_panic(expected = "plug-3")]
fn a_value_of_any_form_within_a_tagged_enum_keeps_an_infinite_float() {
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum News<T> {
        Rated { ratio: T },
    }

    let payload = Payload::from_value(Encoding::Binary, &News::Rated { ratio: f64::INFINITY }).unwrap();
    let News::Rated { ratio } = payload.to_value::<News<serde_json::Value>>().unwrap();
    assert_eq!(ratio, "Infinity", "plug-3: it is read as null");
}
