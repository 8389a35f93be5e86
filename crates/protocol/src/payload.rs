//! Makes, reads and converts an application's values.

use std::marker::PhantomData;

use serde::de::DeserializeSeed;
use serde::{Deserialize, Serialize};

use crate::json::Tree;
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
            Encoding::Json => serde_json::to_writer(&mut bytes, value).map_err(BadPayload::from_error)?,
            Encoding::Binary => {
                // Nodes use the human-readable forms of serde in both encodings.
                let mut writer = rmp_serde::Serializer::new(&mut bytes).with_struct_map().with_human_readable();
                value.serialize(&mut writer).map_err(BadPayload::from_error)?;
            }
        }
        Ok(Self { encoding, bytes })
    }

    /// Decodes the value.
    pub fn to_value<'a, T: Deserialize<'a>>(&'a self) -> Result<T, BadPayload> {
        self.to_value_with(PhantomData)
    }

    /// The same, by a decoder that has state of its own.
    pub fn to_value_with<'a, S: DeserializeSeed<'a>>(&'a self, seed: S) -> Result<S::Value, BadPayload> {
        if self.is_deeper_than(VALUE_DEPTH) {
            return Err(BadPayload(format!("the value nests more than {VALUE_DEPTH} deep")));
        }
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
        let mut text = Self { encoding: Encoding::Json, bytes: Vec::new() };
        self.write_as(Encoding::Json, &mut text.bytes)?;
        text.to_value().map(|Tree(value)| value)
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
