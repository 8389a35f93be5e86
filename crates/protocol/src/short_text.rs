//! Text that takes no allocation up to the usual length of a path.

use std::hash::{Hash, Hasher};
use std::ops::Deref;

use smallvec::SmallVec;

/// It compares and hashes as a `str` does. Only whole `str`s are ever put in.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ShortText(SmallVec<[u8; 48]>);

impl ShortText {
    #[inline]
    pub(crate) fn push_str(&mut self, text: &str) {
        self.0.extend_from_slice(text.as_bytes());
    }

    #[inline]
    pub(crate) fn clear(&mut self) {
        self.0.clear();
    }

    #[inline]
    pub(crate) fn capacity(&self) -> usize {
        self.0.capacity()
    }
}

impl From<&str> for ShortText {
    #[inline]
    fn from(text: &str) -> Self {
        Self(SmallVec::from_slice(text.as_bytes()))
    }
}

impl Deref for ShortText {
    type Target = str;

    #[inline]
    fn deref(&self) -> &str {
        #[expect(unsafe_code, reason = "a check at each use would cost every event several times")]
        // SAFETY: the bytes are whole `str`s, end to end.
        unsafe {
            str::from_utf8_unchecked(&self.0)
        }
    }
}

impl Hash for ShortText {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        (**self).hash(state);
    }
}
