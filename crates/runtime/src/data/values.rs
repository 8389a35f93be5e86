//! Argument types that check themselves, so that a handler never sees a malformed value: the caller gets `bad_request`.

use std::borrow::{Borrow, Cow};
use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::str::FromStr;

use compact_str::CompactString;
use loom_protocol::schema::Type;
use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Serialize, Serializer};

use super::letters::Letters;
use crate::data::plain_code::{plainly, put_integer, put_text, take_integer, take_string, take_text};
use crate::data::{Exact, KeyForm, Omissible, Types, plain, text};

const NAME_PATTERN: &str = "^[A-Za-z0-9_.-]{1,64}$";

/// What may name a context: 1 to 64 of `A-Z a-z 0-9 _ . -`. Up to 24 bytes take no allocation.
///
/// ```
/// use loom::Name;
///
/// let name: Name = "ada".parse()?;
/// assert_eq!(name.len(), 3);
/// assert!("ada lovelace".parse::<Name>().is_err());
/// # Ok::<(), loom::OutOfRange>(())
/// ```
#[derive(Clone, Deserialize)]
#[serde(try_from = "CompactString")]
pub struct Name(Letters);

impl Name {
    #[inline(always)]
    pub(crate) fn from_bytes(text: &[u8]) -> Option<Self> {
        Letters::of(text).map(Self)
    }
}

/// Text of at most `MAX` bytes.
///
/// ```
/// use loom::Text;
///
/// assert!("hello".parse::<Text<5>>().is_ok());
/// assert!("héllo".parse::<Text<5>>().is_err()); // Five letters, but six bytes.
/// ```
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "CompactString")]
pub struct Text<const MAX: usize>(CompactString);

/// An integer from `MIN` to `MAX`, both included.
///
/// ```
/// type Percent = loom::Bounded<0, 100>;
///
/// assert_eq!(Percent::try_from(20)?.get(), 20);
/// assert!(Percent::try_from(101).is_err());
/// # Ok::<(), loom::OutOfRange>(())
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "i64")]
pub struct Bounded<const MIN: i64, const MAX: i64>(i64);

/// A value that a [`Name`], a [`Text`] or a [`Bounded`] can't hold.
///
/// ```
/// use loom::{OutOfRange, Text};
///
/// assert_eq!("hello".parse::<Text<4>>(), Err(OutOfRange::Text(4)));
/// ```
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OutOfRange {
    /// Not a name.
    #[error("a name is 1 to 64 of `A-Z a-z 0-9 _ . -`")]
    Name,
    /// Longer than this.
    #[error("the text is longer than {0} bytes")]
    Text(usize),
    /// Not between these.
    #[error("the number is not from {0} to {1}")]
    Number(i64, i64),
}

impl TryFrom<CompactString> for Name {
    type Error = OutOfRange;

    #[inline]
    fn try_from(text: CompactString) -> Result<Self, OutOfRange> {
        text.parse()
    }
}

impl<const MAX: usize> TryFrom<CompactString> for Text<MAX> {
    type Error = OutOfRange;

    #[inline]
    fn try_from(text: CompactString) -> Result<Self, OutOfRange> {
        if text.len() <= MAX { Ok(Self(text)) } else { Err(OutOfRange::Text(MAX)) }
    }
}

impl FromStr for Name {
    type Err = OutOfRange;

    /// The text is checked where it is, since a read of a fresh copy waits until the copy has been written.
    #[inline(always)]
    fn from_str(text: &str) -> Result<Self, OutOfRange> {
        Self::from_bytes(text.as_bytes()).ok_or(OutOfRange::Name)
    }
}

impl<const MAX: usize> FromStr for Text<MAX> {
    type Err = OutOfRange;

    #[inline]
    fn from_str(text: &str) -> Result<Self, OutOfRange> {
        CompactString::new(text).try_into()
    }
}

// Names compare as text does. They are so short that a call to `memcmp` would cost several times the comparison.
impl Ord for Name {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.compare(&other.0)
    }
}

impl PartialOrd for Name {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Name {
    #[inline(always)]
    fn eq(&self, other: &Self) -> bool {
        self.0.is(&other.0)
    }
}

impl Eq for Name {}

impl Hash for Name {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (*self.0).hash(hasher);
    }
}

impl Serialize for Name {
    #[inline(always)]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self)
    }
}

impl<const MIN: i64, const MAX: i64> TryFrom<i64> for Bounded<MIN, MAX> {
    type Error = OutOfRange;

    fn try_from(number: i64) -> Result<Self, OutOfRange> {
        if (MIN..=MAX).contains(&number) { Ok(Self(number)) } else { Err(OutOfRange::Number(MIN, MAX)) }
    }
}

impl<const MIN: i64, const MAX: i64> Bounded<MIN, MAX> {
    /// The number.
    pub fn get(self) -> i64 {
        self.0
    }
}

impl Name {
    /// The name that stands for a token's subject. A subject that is a name is its own, and no two subjects share one.
    pub fn of_subject(subject: &str) -> Self {
        loom_protocol::name_of_subject(subject).parse().expect("it is a name")
    }
}

impl From<u64> for Name {
    fn from(number: u64) -> Self {
        compact_str::ToCompactString::to_compact_string(&number).parse().expect("digits are a name")
    }
}

macro_rules! behaves_like_str {
    ([$($generics:tt)*] $ty:ty) => {
        impl<$($generics)*> Deref for $ty {
            type Target = str;

            #[inline]
            fn deref(&self) -> &str {
                &self.0
            }
        }

        impl<$($generics)*> AsRef<str> for $ty {
            fn as_ref(&self) -> &str {
                self
            }
        }

        impl<$($generics)*> Borrow<str> for $ty {
            fn borrow(&self) -> &str {
                self
            }
        }

        impl<$($generics)*> fmt::Display for $ty {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(self)
            }
        }

        impl<$($generics)*> fmt::Debug for $ty {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Debug::fmt(&*self.0, f)
            }
        }
    };
}

behaves_like_str!([] Name);
behaves_like_str!([const MAX: usize] Text<MAX>);

macro_rules! has_schema {
    ([$($generics:tt)*] $ty:ty, $schema:tt) => {
        impl<$($generics)*> JsonSchema for $ty {
            fn inline_schema() -> bool {
                true
            }

            fn schema_name() -> Cow<'static, str> {
                std::any::type_name::<Self>().into()
            }

            fn json_schema(_: &mut SchemaGenerator) -> Schema {
                json_schema!($schema)
            }
        }
    };
}

has_schema!([] Name, { "type": "string", "pattern": NAME_PATTERN });
has_schema!([const MAX: usize] Text<MAX>, { "type": "string", "maxLength": MAX });
has_schema!([const MIN: i64, const MAX: i64] Bounded<MIN, MAX>, { "type": "integer", "minimum": MIN, "maximum": MAX });

plain! {
    Name => text(None, Some(NAME_PATTERN)), {
        const IS_PLAIN_KEY: bool = true;
        plainly!(|name, ink| name.0.write(ink), |bytes| Self::from_bytes(take_string(bytes)?));
    };
    [const MAX: usize] Text<MAX> => text(Some(MAX as u64), None), {
        plainly!(|text, ink| put_text(text, ink), |bytes| take_text(bytes)?.parse().ok());
    };
}

#[diagnostic::do_not_recommend]
impl<const MAX: usize> Omissible for Text<MAX> {}

impl<const MIN: i64, const MAX: i64> Exact for Bounded<MIN, MAX> {
    type Schema = Self;

    const KEY_FORM: KeyForm = i64::KEY_FORM;
    const IS_NUMERIC: bool = true;

    plainly!(|number, ink| put_integer(number.0.into(), ink), |bytes| take_integer::<i64>(bytes)?.try_into().ok());

    fn describe(_: &mut Types) -> Type {
        Type::Integer { min: MIN.into(), max: MAX.into() }
    }
}
