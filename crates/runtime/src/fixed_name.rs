//! The `name!` macro.

/// A [`Name`](crate::Name) that is written in the code, and checked by the compiler.
///
/// ```
/// assert_eq!(&*loom::name!("global"), "global");
/// ```
#[macro_export]
macro_rules! name {
    ($text:expr) => {{
        const _: () = assert!($crate::generated::is_name($text), "a name is 1 to 64 of `A-Z a-z 0-9 _ . -`");
        <$crate::Name as ::std::str::FromStr>::from_str($text).expect("the compiler has checked it")
    }};
}
