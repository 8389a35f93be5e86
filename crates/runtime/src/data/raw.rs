//! A value of any form.

use std::fmt;

use loom_protocol::schema::Type;
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::de::{self, DeserializeOwned, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Exact, JsonForm, Types};
use crate::encoding::{decode, rewrite};

/// Any value at all. It reads whatever any type has stored, and writes the same bytes again. Its default is null.
///
/// It holds a type that is not [`Data`](crate::Data), such as an untagged enum or one of a library. The handler converts it, and
/// that type's Serde code then runs like the handler's other code: Loom does not know whether it gives the same value back, and
/// no deploy is held to its form.
///
/// ```
/// use loom::Raw;
/// use loom::serde::{Deserialize, Serialize};
///
/// #[derive(Debug, PartialEq, Serialize, Deserialize)]
/// #[serde(crate = "loom::serde", untagged)]
/// enum Price {
///     Coins(u32),
///     Barter(String),
/// }
///
/// let stored = Raw::encode(&Price::Coins(5))?;
/// assert_eq!(stored.decode::<Price>()?, Price::Coins(5));
/// assert_eq!(stored.decode::<u8>()?, 5);
/// assert!(stored.decode::<String>().is_err());
/// # Ok::<(), loom::BadRaw>(())
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Raw(Node);

/// A value that can't be put in a [`Raw`], or a [`Raw`] that does not hold the wanted type.
///
/// ```
/// let error: loom::BadRaw = loom::Raw::default().decode::<u32>().unwrap_err();
/// assert!(error.to_string().contains("expected u32"));
/// ```
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BadRaw(String);

/// The values of MessagePack. Each has one encoding, and floats are kept as their bits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Node {
    #[default]
    Nil,
    /// Holds only nil, or another of these. Around any other value a `Some` is not written.
    Some(Box<Node>),
    Bool(bool),
    Unsigned(u64),
    Negative(i64),
    F32(u32),
    F64(u64),
    Text(String),
    Bytes(Vec<u8>),
    Array(Vec<Node>),
    Map(Vec<(Node, Node)>),
}

impl Raw {
    /// The form in which Loom would store `value`.
    ///
    /// # Errors
    /// If the value's `Serialize` fails, or it nests too deeply.
    pub fn encode(value: &(impl Serialize + ?Sized)) -> Result<Self, BadRaw> {
        convert(value)
    }

    /// Reads it as a `T`.
    ///
    /// # Errors
    /// If it is no `T`.
    pub fn decode<T: DeserializeOwned>(&self) -> Result<T, BadRaw> {
        convert(self)
    }
}

fn convert<T: DeserializeOwned>(value: &(impl Serialize + ?Sized)) -> Result<T, BadRaw> {
    let bytes = rewrite(value).map_err(BadRaw)?;
    decode(&bytes).map_err(|error| BadRaw(error.to_string()))
}

/// A default as a stored schema records it, if JSON can say it. It goes by way of the encoder, which sorts hash tables.
pub fn default_json<T: Exact>(default: &T) -> Option<String> {
    serde_json::to_value(Raw::encode(default).ok()?).ok().map(|json| json.to_string())
}

impl Exact for Raw {
    type Schema = Self;

    const MAY_BE_ABSENT: bool = true;
    const JSON_FORM: JsonForm = JsonForm::Any;

    fn describe(_: &mut Types) -> Type {
        Type::Any
    }
}

impl JsonSchema for Raw {
    fn inline_schema() -> bool {
        true
    }

    fn schema_name() -> std::borrow::Cow<'static, str> {
        "Raw".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        true.into()
    }
}

impl Serialize for Raw {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(serializer)
    }
}

impl Serialize for Node {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Nil => serializer.serialize_unit(),
            Self::Some(nil) => serializer.serialize_some(nil),
            Self::Bool(truth) => serializer.serialize_bool(*truth),
            Self::Unsigned(number) => serializer.serialize_u64(*number),
            Self::Negative(number) => serializer.serialize_i64(*number),
            Self::F32(bits) => serializer.serialize_f32(f32::from_bits(*bits)),
            Self::F64(bits) => serializer.serialize_f64(f64::from_bits(*bits)),
            Self::Text(text) => serializer.serialize_str(text),
            Self::Bytes(bytes) => serializer.serialize_bytes(bytes),
            Self::Array(items) => serializer.collect_seq(items),
            Self::Map(entries) => serializer.collect_map(entries.iter().map(|(key, value)| (key, value))),
        }
    }
}

impl<'de> Deserialize<'de> for Raw {
    /// It asks for an option, so that it also reads a member that is missing, as null.
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_option(AnyNode).map(Self)
    }
}

impl<'de> Deserialize<'de> for Node {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(AnyNode)
    }
}

struct AnyNode;

macro_rules! takes {
    ($($method:ident($($value:ident: $ty:ty)?) => $node:expr;)*) => {$(
        fn $method<E: de::Error>(self, $($value: $ty)?) -> Result<Node, E> {
            Ok($node)
        }
    )*};
}

impl<'de> Visitor<'de> for AnyNode {
    type Value = Node;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("any value")
    }

    takes! {
        visit_unit() => Node::Nil;
        visit_none() => Node::Nil;
        visit_bool(truth: bool) => Node::Bool(truth);
        visit_u64(number: u64) => Node::Unsigned(number);
        visit_i64(number: i64) => u64::try_from(number).map_or(Node::Negative(number), Node::Unsigned);
        visit_f32(number: f32) => Node::F32(number.to_bits());
        visit_f64(number: f64) => Node::F64(number.to_bits());
        visit_str(text: &str) => Node::Text(text.to_owned());
        visit_bytes(bytes: &[u8]) => Node::Bytes(bytes.to_vec());
    }

    fn visit_some<D: Deserializer<'de>>(self, deserializer: D) -> Result<Node, D::Error> {
        let inner = Node::deserialize(deserializer)?;
        Ok(if matches!(inner, Node::Nil | Node::Some(_)) { Node::Some(Box::new(inner)) } else { inner })
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Node, A::Error> {
        std::iter::from_fn(|| items.next_element().transpose()).collect::<Result<_, _>>().map(Node::Array)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Node, A::Error> {
        std::iter::from_fn(|| entries.next_entry().transpose()).collect::<Result<_, _>>().map(Node::Map)
    }
}
