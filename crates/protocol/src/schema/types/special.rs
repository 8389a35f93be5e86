//! Types whose values are not just those of the form that release 0.1.0 recorded for them.
//!
//! A record of that release does not tell such a type from a plain one of its form, so against that only the forms are compared.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::Type;

/// What sets a [`Type::Special`] apart from its form.
///
/// ```
/// use loom_protocol::schema::{Special, Type};
///
/// // That of a `NonZero<i8>`.
/// let delta = Special::NonZero.of(Type::Integer { min: -128, max: 127 });
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Special {
    /// One character, of up to four bytes.
    Char,
    /// An IPv4 address with a port.
    Socket,
    /// An integer other than zero.
    NonZero,
    /// The part of a time that is less than a second.
    Nanoseconds,
    /// A string of bytes, which also reads text.
    Bytes,
    /// A decimal fraction, which also reads some floats.
    Decimal,
    /// An integer or a finite float.
    Number,
    /// A value that JSON has.
    Json,
    /// JSON that is kept as text, under a key that no other type may read.
    JsonText,
}

impl Special {
    /// The type that has this `form`, which holds no other type.
    pub fn of(self, form: Type) -> Type {
        Type::Special(self, Box::new(form))
    }

    /// A plain type that has all the values of this one, whose `form` is given.
    pub(super) fn within(self, form: &Type) -> Option<&Type> {
        match self {
            Self::Char => Some(&Type::Text { max: Some(4), form: None }),
            Self::Socket | Self::NonZero | Self::Nanoseconds | Self::Bytes => Some(form),
            Self::Decimal | Self::Number | Self::Json | Self::JsonText => None,
        }
    }
}

impl Type {
    /// This type, or its form if it is [special](Special).
    pub fn form(&self) -> &Self {
        if let Self::Special(_, form) = self { form } else { self }
    }

    /// Whether JSON has all its values, provided that it has those of its parts.
    pub(super) fn is_json(&self) -> bool {
        match self {
            Self::Any | Self::Float(_) | Self::Other(_) => false,
            Self::Map { key, .. } => key.as_deref().is_none_or(|key| matches!(key.form(), Self::Text { .. })),
            Self::Special(Special::Bytes | Special::JsonText, _) => false,
            Self::Special(Special::NonZero, form) => form.is_json(),
            _ => true,
        }
    }

    /// Leaves out what release 0.1.0 did not record of this type itself.
    pub(in crate::schema) fn forget_specials(&mut self) {
        match self {
            Self::Special(_, form) => *self = (**form).clone(),
            Self::OneOf(options) if options.iter().any(|option| *option.form() == Self::Any) => *self = Self::Any,
            Self::OneOf(options) => options.retain(|it| !matches!(it, Self::Other(name) if name.starts_with("Some("))),
            _ => {}
        }
    }
}

impl fmt::Display for Special {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Char => "char",
            Self::Socket => "an IPv4 address with a port",
            Self::NonZero => "a number other than 0",
            Self::Nanoseconds => "a fraction of a second",
            Self::Bytes => "bytes",
            Self::Decimal => "a decimal",
            Self::Number => "a number of JSON",
            Self::Json => "JSON, which lacks NaN, bytes and keys that are not text (a `loom::Raw` has those)",
            Self::JsonText => "JSON as text",
        })
    }
}
