//! Tells apart the variants of an untagged enum that are written alike, in a value that can't be compared.

use std::any::type_name;
use std::cell::Cell;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

thread_local! {
    /// While [`watch`] runs: the sum of the hashes of the variants that have been written.
    static WRITTEN: Cell<Option<u64>> = const { Cell::new(None) };
}

/// An untagged `#[loom::data]` enum is about to write `value`.
#[inline]
pub fn note_variant<T>(value: &T) {
    if let Some(sum) = WRITTEN.get() {
        let variant = (type_name::<T>(), std::mem::discriminant(value));
        WRITTEN.set(Some(sum.wrapping_add(BuildHasherDefault::<DefaultHasher>::default().hash_one(variant))));
    }
}

/// What `write` returns, and a hash of the variants that it has written, in any order. One is only ever read as an earlier one,
/// so no two changes cancel out.
pub(super) fn watch<R>(write: impl FnOnce() -> R) -> (R, Option<u64>) {
    WRITTEN.set(Some(0));
    (write(), WRITTEN.take())
}
