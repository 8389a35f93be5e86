//! Traits that exist only to make the compiler explain a mistake.

use crate::data::{Data, Exact};
use crate::{Left, Visit};

/// Compiles only for [`Data`].
pub const fn check_data<T: Data>() {}

/// Compiles only for [`Exact`].
pub const fn check_internal_data<T: Exact>() {}

/// What an `#[on_leave]` method is given as a `T`. As another type, it would fail at every visit's end.
#[diagnostic::on_unimplemented(
    message = "an `#[on_leave]` method may take `visit: Visit` and `why: Left`, not `{Self}`"
)]
pub trait GivenAs<T> {}

#[diagnostic::do_not_recommend]
impl<T> GivenAs<T> for T {}

/// Compiles only for a [`Visit`].
pub const fn check_visit<T: GivenAs<Visit>>() {}

/// Compiles only for a [`Left`].
pub const fn check_why<T: GivenAs<Left>>() {}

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

/// A main `#[loom::events]` block implements this. The compiler's error for a second one can't be reworded, but it does
/// quote the trait's name.
pub trait OnlyOneMainEventsBlockForEachContext {}

/// The context's main block names the further block whose marker is `B`. Otherwise nobody could call that block's methods.
#[diagnostic::on_unimplemented(
    message = "the main block of `{Self}` does not name this module",
    note = "write `#[loom::events(with = [MODULE])]` on the block beside the struct"
)]
pub trait HasBlock<B> {}

/// Compiles only for [`HasBlock`].
pub const fn check_block<C: HasBlock<B>, B>() {}
