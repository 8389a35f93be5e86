//! Which types are *exact*: known to be decoded just as they were encoded.
//!
//! An exact value is stored without a check, and a call within one shard passes it as it is. Any other is first encoded,
//! decoded and [compared](crate::likeness). A type that is not known to be exact therefore costs only time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::marker::PhantomData;

use loom_protocol::Path;

use crate::{Address, Bounded, Name, Parcel, Text};

/// How many `#[loom::data]` types may lie inside each other in an exact type. This ends the search in a recursive one.
pub const EXACT_LEVELS: u8 = 8;

/// A type that is exact if its parts are. Written by `#[loom::data]`.
pub trait Exact {
    /// Whether it is exact, with no more than `levels` of `#[loom::data]` types. The compiler folds this to a constant.
    fn is_exact(levels: u8) -> bool;
}

/// Asks any type whether it is exact: the inherent function wins over [`Inexact`]'s where there is one.
pub struct Exactness<T: ?Sized>(PhantomData<T>);

impl<T: Exact + ?Sized> Exactness<T> {
    /// See [`Exact::is_exact`].
    #[inline]
    pub fn is_exact(levels: u8) -> bool {
        T::is_exact(levels)
    }
}

/// The function of [`Exactness`], for a type of which nothing is known.
pub trait Inexact {
    /// False.
    #[inline]
    fn is_exact(_levels: u8) -> bool {
        false
    }
}

impl<T: ?Sized> Inexact for Exactness<T> {}

macro_rules! always_exact {
    ([$($generics:tt)*] $ty:ty) => {
        impl<$($generics)*> Exact for $ty {
            #[inline]
            fn is_exact(_: u8) -> bool {
                true
            }
        }
    };
    ($($ty:ty),*) => { $(always_exact!([] $ty);)* };
}

always_exact!(u8, u16, u32, u64, u128, usize, i8, i16, i32, i64, i128, isize, f32, f64);
always_exact!((), bool, char, String, Name, Path);
always_exact!([const MAX: usize] Text<MAX>);
always_exact!([const MIN: i64, const MAX: i64] Bounded<MIN, MAX>);
always_exact!([C] Address<C>);
always_exact!([C] Parcel<C>);

macro_rules! exact_with_its_parts {
    ($([$($part:ident),*] $ty:ty),*) => {$(
        impl<$($part: Exact),*> Exact for $ty {
            #[inline]
            fn is_exact(levels: u8) -> bool {
                $($part::is_exact(levels))&&*
            }
        }
    )*};
}

// Hash tables are left out, because they come back in another order.
exact_with_its_parts!([T] Option<T>, [T, E] Result<T, E>, [T] Box<T>);
exact_with_its_parts!([T] Vec<T>, [T] VecDeque<T>, [T] BTreeSet<T>, [K, V] BTreeMap<K, V>);
exact_with_its_parts!([A](A,), [A, B](A, B), [A, B, C](A, B, C), [A, B, C, D](A, B, C, D));
exact_with_its_parts!([A, B, C, D, E](A, B, C, D, E), [A, B, C, D, E, F](A, B, C, D, E, F));

impl<T: Exact, const LENGTH: usize> Exact for [T; LENGTH] {
    #[inline]
    fn is_exact(levels: u8) -> bool {
        T::is_exact(levels)
    }
}
