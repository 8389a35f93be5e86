//! The types of other libraries that are [`Data`](super::Data). `tests/libraries.rs` pins the bytes of each.
//!
//! Those of `indexmap` are with the [standard](super::standard) collections.

use loom_protocol::schema::{Special, Type};

use super::flaws::Cause;
use super::{Exact, JsonForm, Types, Walk, plain, text};

plain! {
    serde_json::Map<String, serde_json::Value> => Types::default().map::<Self, String, serde_json::Value>();
}

impl Exact for serde_json::Value {
    type Schema = Self;

    const JSON_FORM: JsonForm = JsonForm::Any;

    fn describe(_: &mut Types) -> Type {
        Special::Json.of(Type::Any)
    }
}

impl Exact for serde_json::Number {
    type Schema = Self;

    const JSON_FORM: JsonForm = JsonForm::Number;

    fn describe(_: &mut Types) -> Type {
        Special::Number.of(Type::Float(64))
    }
}

impl Exact for Box<serde_json::value::RawValue> {
    type Schema = Self;

    const JSON_FORM: JsonForm = JsonForm::Any;

    fn describe(types: &mut Types) -> Type {
        types.flaws.note::<Self>(Cause::JsonText);
        Special::JsonText.of(Type::Any)
    }

    #[inline]
    fn walk<const BUFFERED: bool>(&self, _: &mut Walk) {
        const {
            assert!(
                !BUFFERED,
                "Serde can't read a `RawValue` within an internally tagged enum: use `loom::Raw`, or add `content = \"…\"` to its `tag`"
            );
        }
    }
}

/// Each also reads a list of bytes and a string, and its type says so. That keeps a list from taking its place, since not every list reads bytes.
macro_rules! byte_strings {
    ($($ty:ty),*) => {$(
        impl Exact for $ty {
            type Schema = Vec<u8>;

            fn describe(types: &mut Types) -> Type {
                types.named::<Self>("Bytes", |types| Type::OneOf(vec![types.list::<u8>(false), Special::Bytes.of(text(None, None))]))
            }
        }
    )*};
}

byte_strings!(bytes::Bytes, serde_bytes::ByteBuf);

#[cfg(feature = "uuid")]
plain! {
    uuid::Uuid => text(None, Some("uuid"));
}

// `DateTime<FixedOffset>` is left out, since Serde rounds its offset to minutes.
#[cfg(feature = "chrono")]
plain! {
    chrono::NaiveDate => text(None, Some("date"));
    chrono::TimeDelta => Type::Tuple([i64::MIN, 0].map(|min| Type::Integer { min: min.into(), max: i64::MAX.into() }).into());
    chrono::Weekday => Type::OneOf(
        ["Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"].map(|day| super::Spelling::plain(day).constant()).into()
    );
}

#[cfg(feature = "chrono")]
macro_rules! times_of_day {
    ($($ty:ty => $form:literal),*) => {$(
        impl Exact for $ty {
            type Schema = Self;

            fn describe(_: &mut Types) -> Type {
                text(None, Some($form))
            }

            #[inline]
            fn walk<const BUFFERED: bool>(&self, walk: &mut Walk) {
                walk.note_time(self);
            }
        }
    )*};
}

#[cfg(feature = "chrono")]
times_of_day! {
    chrono::DateTime<chrono::Utc> => "date-time",
    chrono::NaiveTime => "partial-time",
    chrono::NaiveDateTime => "partial-date-time"
}

// The feature turns on `serde-human-readable`, so that no other crate of a program decides between text and tuples.
#[cfg(feature = "time")]
plain! {
    time::OffsetDateTime as String => text(None, Some("time::OffsetDateTime"));
    time::UtcDateTime as String => text(None, Some("time::UtcDateTime"));
    time::PrimitiveDateTime as String => text(None, Some("time::PrimitiveDateTime"));
    time::Date as String => text(None, Some("time::Date"));
    time::Time as String => text(None, Some("time::Time"));
}

#[cfg(feature = "rust_decimal")]
plain! {
    rust_decimal::Decimal as String => {
        // Any crate of a program can turn that feature on, and Cargo gives no way to forbid it.
        assert!(
            serde_json::to_value(rust_decimal::Decimal::ONE).is_ok_and(|written| written.is_string()),
            "a `Decimal` would be stored as a float, and lose digits: turn off the feature `serde-float` of rust_decimal"
        );
        Type::OneOf(vec![text(None, Some(r"^-?\d+(\.\d+)?([eE]\d+)?$")), Special::Decimal.of(Type::Float(64))])
    };
}

/// Each is written as an array of its numbers.
#[cfg(feature = "glam")]
macro_rules! arrays {
    ($($number:ty: $($ty:ident $length:literal),*;)*) => {
        plain!($($(glam::$ty as [$number; $length] => <[$number; $length]>::describe(&mut Types::default());)*)*);
    };
}

#[cfg(feature = "glam")]
arrays! {
    f32: Vec2 2, Vec3 3, Vec3A 3, Vec4 4, Quat 4, Mat2 4, Mat3 9, Mat3A 9, Mat4 16;
    f64: DVec2 2, DVec3 3, DVec4 4, DQuat 4, DMat2 4, DMat3 9, DMat4 16;
    i32: IVec2 2, IVec3 3, IVec4 4;
    u32: UVec2 2, UVec3 3, UVec4 4;
}
