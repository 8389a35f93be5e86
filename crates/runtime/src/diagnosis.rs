//! Traits that exist only to make the compiler explain a mistake.

use schemars::JsonSchema;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// What may pass between a client and an event.
#[diagnostic::on_unimplemented(
    message = "`{Self}` can't be an argument or a result of an event",
    label = "it must be data",
    note = "put `#[loom::data]` on its struct or enum, and on each of yours inside it"
)]
pub trait Data: Serialize + DeserializeOwned + JsonSchema {}

#[diagnostic::do_not_recommend]
impl<T: Serialize + DeserializeOwned + JsonSchema> Data for T {}

/// What may pass between contexts, which needs no schema.
#[diagnostic::on_unimplemented(
    message = "`{Self}` can't be an argument or a result of a handler",
    label = "it must be data",
    note = "put `#[loom::data]` on its struct or enum, and on each of yours inside it"
)]
pub trait InternalData: Serialize + DeserializeOwned {}

#[diagnostic::do_not_recommend]
impl<T: Serialize + DeserializeOwned> InternalData for T {}

/// Compiles only for [`Data`].
pub const fn check_data<T: Data>() {}

/// Compiles only for [`InternalData`].
pub const fn check_internal_data<T: InternalData>() {}

/// Names a type by way of a constant that has checked it. If the check does not compile, the compiler knows nothing of
/// the type so named, and keeps quiet about the half dozen other places where it would not do.
pub trait Checked<const PASSED: bool> {
    /// The type itself.
    type Type: ?Sized;
}

impl<T: ?Sized> Checked<true> for T {
    type Type = T;
}

/// A value as it is, with its type named as [`Checked`] does.
#[inline]
pub fn checked<const PASSED: bool, T: Checked<PASSED, Type = T>>(value: &T) -> &<T as Checked<PASSED>>::Type {
    value
}

/// Each `#[loom::events]` block implements this. The compiler's error for a second one can't be reworded, but it does
/// quote the trait's name.
pub trait OnlyOneEventsBlockForEachContext {}
