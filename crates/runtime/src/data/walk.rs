//! Visits the parts of a value that has been read: to run their checks, and to count the items of their collections.

use std::fmt::Display;

use loom_protocol::CallError;

use super::{Data, Exact};
use crate::encoding::bad_arguments;

/// What has been found in a value so far.
#[derive(Default)]
pub struct Walk {
    /// How many items its lists, sets and maps have.
    items: usize,
    is_checking: bool,
    /// Whether it has a time that would be written as another.
    has_stray_leap_second: bool,
    complaint: Option<String>,
}

/// What the function of `#[loom::data(check = FUNCTION)]` may return.
#[diagnostic::on_unimplemented(message = "a `check` returns a `bool` or a `Result<(), impl Display>`, not `{Self}`")]
pub trait Verdict {
    /// What the client is told, if its value of the type with this `name` is refused.
    fn complaint(self, name: &str) -> Option<String>;
}

impl Verdict for bool {
    fn complaint(self, name: &str) -> Option<String> {
        (!self).then(|| format!("not a valid `{name}`"))
    }
}

impl<E: Display> Verdict for Result<(), E> {
    fn complaint(self, name: &str) -> Option<String> {
        self.err().map(|why| format!("not a valid `{name}`: {why}"))
    }
}

impl Walk {
    #[inline]
    pub(super) fn items_in(value: &impl Exact) -> usize {
        let mut walk = Self::default();
        value.walk::<false>(&mut walk);
        walk.items
    }

    #[inline]
    pub(super) fn count(&mut self, items: usize) {
        self.items += items;
    }

    /// `chrono` can put a leap second on any second, and writes it as the next one unless that ends a minute.
    #[cfg(feature = "chrono")]
    #[inline]
    pub(super) fn note_time(&mut self, time: &impl chrono::Timelike) {
        self.has_stray_leap_second |= time.nanosecond() >= 1_000_000_000 && time.second() != 59;
    }

    /// Checks a `value` whose parts have been visited, and have passed their own checks.
    #[inline]
    pub fn check<T, V: Verdict>(&mut self, name: &str, value: &T, check: impl FnOnce(&T) -> V) {
        if self.is_checking && self.complaint.is_none() {
            self.complaint = check(value).complaint(name);
        }
    }
}

/// Visits a part of a `#[loom::data]` type.
#[inline]
pub fn walk<const BUFFERED: bool, T: Data>(part: &T, walk: &mut Walk) {
    part.walk::<BUFFERED>(walk);
}

/// Compiles only if Serde can read all the parts of a `T` where they are. Their assertions hold in each `walk` that the program has.
#[inline]
pub fn assert_readable<T: Exact>() {
    std::hint::black_box(T::walk::<false> as fn(&T, &mut Walk));
}

/// A `T`, or a reference that a method may take in its place.
pub trait Lent<T> {
    /// Visits what it holds.
    fn walk_lent(&self, walk: &mut Walk);
}

macro_rules! lent {
    ($([$($generics:tt)*] $ty:ty as $owned:ty: |$this:ident, $walk:pat_param| $visit:expr;)*) => {$(
        impl<$($generics)*> Lent<$owned> for $ty {
            #[inline]
            fn walk_lent(&self, $walk: &mut Walk) {
                let $this = self;
                $visit
            }
        }
    )*};
}

lent! {
    [T: Exact] T as T: |value, walk| T::walk::<false>(value, walk);
    [T: Exact] &T as T: |value, walk| T::walk::<false>(value, walk);
    [T: Exact] &[T] as Vec<T>: |items, walk| items.iter().for_each(|item| item.walk::<false>(walk));
    [] &str as String: |_text, _| ();
}

/// Precedes the storing, passing or returning of a value. Without the feature `chrono` every value is written as it is.
///
/// # Panics
/// If the value would be read as another. That fails its handler, as any other value does that can't be encoded.
#[inline]
pub fn assert_writable<T>(value: &impl Lent<T>) {
    if cfg!(feature = "chrono") {
        let mut walk = Walk::default();
        value.walk_lent(&mut walk);
        assert!(
            !walk.has_stray_leap_second,
            "a time has a leap second that does not end a minute, and would be read as the next second: give \
             `with_nanosecond` less than a billion"
        );
    }
}

/// Runs every `check` within an argument that a client has sent.
#[inline]
pub fn check_argument(argument: &impl Exact) -> Result<(), CallError> {
    let mut walk = Walk { is_checking: true, ..Walk::default() };
    argument.walk::<false>(&mut walk);
    walk.complaint.map_or(Ok(()), |complaint| Err(bad_arguments(complaint)))
}
