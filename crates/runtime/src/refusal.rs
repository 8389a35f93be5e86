//! The fields of a refusal that its client gets. Unless the author marks one, they tell nothing that the message does not.

use std::borrow::Cow;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddrV4};
use std::num::{NonZero, Saturating, Wrapping};
use std::rc::Rc;
use std::sync::Arc;

use loom_engine::limits::REJECTION_BYTES;
use loom_protocol::{ARGUMENT_DEPTH, Encoding, Path, Payload, Rejection};
use serde::Serialize;
use serde_json::{Map, Value};

use crate::encoding::try_encode_public;
use crate::{Address, Name, Text};

/// What a client is told of a refusal. The fields are left out if they are larger than a message may be.
pub fn rejection<const N: usize>(code: &str, message: String, fields: [(&str, Option<Value>); N]) -> Rejection {
    // No number takes more, with its punctuation.
    let bytes =
        fields.iter().map(|(name, value)| value.as_ref().is_none_or(Value::is_number).then_some(name.len() + 32));
    let is_surely_small = bytes.sum::<Option<usize>>().is_some_and(|bytes| bytes <= REJECTION_BYTES);
    let fields = Map::from_iter(fields.into_iter().filter_map(|(name, value)| Some((name.to_owned(), value?))));
    let fields = (!fields.is_empty()).then(|| Box::new(Value::Object(fields)));
    let fields = fields.filter(|fields| is_surely_small || fields.to_string().len() <= REJECTION_BYTES);
    Rejection { fields, ..Rejection::new(code, message) }
}

/// A field as clients see it. None if it nests too deeply to be read back with the rejection.
pub fn public_json(field: &impl Serialize) -> Option<Value> {
    let encoded = Payload { encoding: Encoding::Binary, bytes: try_encode_public(field)? };
    if encoded.is_deeper_than(ARGUMENT_DEPTH / 2) { None } else { encoded.to_json().ok() }
}

/// A field that the message quotes. The inherent `json` wins over [`PartlyQuoted`]'s.
pub struct Quoted<'a, T>(pub &'a T);

impl<T: DisplaysWhole> Quoted<'_, T> {
    /// The field as clients see it.
    pub fn json(&self) -> Option<Value> {
        public_json(self.0)
    }
}

/// The `Display` of any other type may hide a part of it, such as most of a card's number.
pub trait PartlyQuoted {
    /// Nothing.
    fn json(&self) -> Option<Value> {
        None
    }
}

impl<T> PartlyQuoted for Quoted<'_, T> {}

/// A type whose `Display` shows all of a value.
pub trait DisplaysWhole: Serialize {}

macro_rules! display_whole {
    ($($ty:ty)*) => { $(impl DisplaysWhole for $ty {})* };
}

macro_rules! integers {
    ($($ty:ty)*) => { display_whole!($($ty NonZero<$ty> Wrapping<$ty> Saturating<$ty>)*); };
}

integers!(u8 u16 u32 u64 u128 usize i8 i16 i32 i64 i128 isize);
display_whole!(f32 f64 serde_json::Number bool char str String Cow<'_, str> Name Path IpAddr Ipv4Addr Ipv6Addr SocketAddrV4);
#[cfg(feature = "rust_decimal")]
display_whole!(rust_decimal::Decimal);
#[cfg(feature = "uuid")]
display_whole!(uuid::Uuid);
impl<T: DisplaysWhole + ?Sized> DisplaysWhole for Box<T> {}
impl<T: DisplaysWhole + ?Sized> DisplaysWhole for Rc<T> {}
impl<T: DisplaysWhole + ?Sized> DisplaysWhole for Arc<T> {}
impl<const MAX: usize> DisplaysWhole for Text<MAX> {}
impl<C> DisplaysWhole for Address<C> {}
