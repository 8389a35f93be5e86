//! How far into a value an encoder or a decoder has gone. Both recurse, and neither may exhaust a lane's stack.

/// How many options and newtypes may lie directly within one another. They take no bytes, so without this bound a
/// type such as `struct List(Option<Box<List>>)` would be decoded for ever from a single number.
const MAX_WRAPPERS: u16 = 32;

/// A value that nests more deeply than it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("passed the limit VALUE_DEPTH")]
pub struct TooDeep;

/// The nesting that is still allowed at one place in a value.
#[derive(Clone, Copy)]
pub(super) struct Depth {
    levels_left: u16,
    wrappers: u16,
}

impl Depth {
    /// The top of a value that may have this many levels.
    #[inline]
    pub(super) fn limit(levels: u16) -> Self {
        Self { levels_left: levels, wrappers: 0 }
    }

    /// The place inside an array, a map, or a variant with contents.
    #[inline]
    pub(super) fn enter(self) -> Result<Self, TooDeep> {
        self.levels_left.checked_sub(1).map(Self::limit).ok_or(TooDeep)
    }

    /// The place inside a `Some` or a newtype.
    #[inline]
    pub(super) fn wrap(self) -> Result<Self, TooDeep> {
        if self.wrappers < MAX_WRAPPERS { Ok(Self { wrappers: self.wrappers + 1, ..self }) } else { Err(TooDeep) }
    }
}
