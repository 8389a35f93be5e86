//! Tells whether a value that has been read back is the one that was written.
//!
//! Their encodings can't tell, since two variants of an untagged enum may be written alike. Nor can `==`, to which a value
//! that holds a NaN differs from itself. So `#[loom::data]` writes a comparison of its own, which takes any NaN for any
//! other. For other types there is `==`, and where that is missing or no help, the encodings are compared after all,
//! unless the type's schema gives cause for [doubt](mod@crate::doubt).

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::hash::{BuildHasher, Hash};
use std::marker::PhantomData;
use std::rc::Rc;
use std::sync::Arc;

use loom_protocol::Path;

use crate::{Bounded, Name, Text};

/// How two values compare. Two that have parts are as alike as their least alike parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Likeness {
    /// They differ.
    Different,
    /// They may be different variants that are written alike, and nothing can tell.
    Doubtful,
    /// Their type can't tell.
    Unknown,
    /// They are the same.
    Same,
}

impl Likeness {
    pub(crate) fn of(is_same: bool) -> Self {
        if is_same { Self::Same } else { Self::Different }
    }

    fn of_all(parts: impl Iterator<Item = Self>) -> Self {
        parts.min().unwrap_or(Self::Same)
    }
}

/// A type whose values can be compared even if they hold a NaN. Written by `#[loom::data]`.
pub trait Compare {
    /// How alike the two are.
    fn compare(&self, other: &Self) -> Likeness;
}

/// How to compare two values of a type.
pub(crate) type Comparison<T> = fn(&T, &T) -> Likeness;

/// Asks any type for its best comparison, as `(&&&Comparer::<T>::NEW).comparison()`. Of the three traits that have that
/// method, the compiler takes the first that applies.
pub struct Comparer<T: ?Sized>(PhantomData<T>);

impl<T: ?Sized> Comparer<T> {
    /// It has no state.
    pub const NEW: Self = Self(PhantomData);
}

/// The first choice of a [`Comparer`].
pub trait ByCompare<T: ?Sized> {
    /// [`Compare::compare`].
    fn comparison(&self) -> Comparison<T>;
}

impl<T: Compare + ?Sized> ByCompare<T> for &&Comparer<T> {
    #[inline]
    fn comparison(&self) -> Comparison<T> {
        T::compare
    }
}

/// The second.
pub trait ByEquality<T: ?Sized> {
    /// `==`, as far as that goes.
    fn comparison(&self) -> Comparison<T>;
}

impl<T: PartialEq + ?Sized> ByEquality<T> for &Comparer<T> {
    #[inline]
    fn comparison(&self) -> Comparison<T> {
        |one, other| match T::eq(one, other) {
            false if T::ne(one, one) && T::ne(other, other) => Likeness::Unknown,
            is_equal => Likeness::of(is_equal),
        }
    }
}

/// The last.
pub trait ByNothing<T: ?Sized> {
    /// One that can never tell.
    #[inline]
    fn comparison(&self) -> Comparison<T> {
        |_, _| Likeness::Unknown
    }
}

impl<T: ?Sized> ByNothing<T> for Comparer<T> {}

/// How a value is checked before it is stored or handed on. The macros work it out, since they know the very type.
pub enum RoundTrip<T> {
    /// Its type is exact, so it is not.
    Exact,
    /// It is read back, and compared.
    Checked(Comparison<T>),
}

impl<T> RoundTrip<T> {
    /// For a type of which this much is known.
    #[inline]
    pub fn new(is_exact: bool, comparison: Comparison<T>) -> Self {
        if is_exact { Self::Exact } else { Self::Checked(comparison) }
    }

    /// None if no value needs checking.
    #[inline]
    pub(crate) fn comparison(&self) -> Option<Comparison<T>> {
        if let Self::Checked(comparison) = self { Some(*comparison) } else { None }
    }
}

macro_rules! compare_by {
    ($one:ident, $other:ident => $likeness:expr, for $([$($generics:tt)*] $ty:ty),*) => {$(
        impl<$($generics)*> Compare for $ty {
            fn compare(&self, $other: &Self) -> Likeness {
                let $one = self;
                $likeness
            }
        }
    )*};
}

compare_by!(one, other => Likeness::of(one == other), for
    [] u8, [] u16, [] u32, [] u64, [] u128, [] usize, [] i8, [] i16, [] i32, [] i64, [] i128, [] isize,
    [] (), [] bool, [] char, [] str, [] String, [] Name, [] Path, [] serde_json::Value,
    [const MAX: usize] Text<MAX>, [const MIN: i64, const MAX: i64] Bounded<MIN, MAX>,
    [T: Ord] BTreeSet<T>, [T: Eq + Hash, S: BuildHasher] HashSet<T, S>);

compare_by!(one, other => Likeness::of(one == other || (one.is_nan() && other.is_nan())), for [] f32, [] f64);

compare_by!(one, other => T::compare(one, other), for
    [T: Compare + ?Sized] Box<T>, [T: Compare + ?Sized] Rc<T>, [T: Compare + ?Sized] Arc<T>);

compare_by!(one, other => {
    let items = one.iter().zip(other.iter()).map(|(one, other)| one.compare(other));
    Likeness::of(one.len() == other.len()).min(Likeness::of_all(items))
}, for [T: Compare] [T], [T: Compare] Vec<T>, [T: Compare] VecDeque<T>, [T: Compare, const LENGTH: usize] [T; LENGTH]);

compare_by!(one, other => {
    let entries = one.iter().map(|(key, one)| other.get(key).map_or(Likeness::Different, |other| one.compare(other)));
    Likeness::of(one.len() == other.len()).min(Likeness::of_all(entries))
}, for [K: Ord, V: Compare] BTreeMap<K, V>, [K: Eq + Hash, V: Compare, S: BuildHasher] HashMap<K, V, S>);

compare_by!(one, other => match (one, other) {
    (Some(one), Some(other)) => one.compare(other),
    _ => Likeness::of(one.is_none() && other.is_none()),
}, for [T: Compare] Option<T>);

compare_by!(one, other => match (one, other) {
    (Ok(one), Ok(other)) => one.compare(other),
    (Err(one), Err(other)) => one.compare(other),
    _ => Likeness::Different,
}, for [T: Compare, E: Compare] Result<T, E>);

macro_rules! compare_tuples {
    ($(($($part:ident $place:tt),*)),*) => {$(
        compare_by!(one, other => Likeness::Same$(.min(one.$place.compare(&other.$place)))*, for
            [$($part: Compare),*] ($($part,)*));
    )*};
}

compare_tuples!((A 0), (A 0, B 1), (A 0, B 1, C 2), (A 0, B 1, C 2, D 3), (A 0, B 1, C 2, D 3, E 4));
compare_tuples!((A 0, B 1, C 2, D 3, E 4, F 5));
