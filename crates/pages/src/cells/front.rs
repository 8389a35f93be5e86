//! The place in a page itself for one cell that is often joined to.
//!
//! Most contexts are called by one client, and each call reads and rewrites that client's retry records. Here they are found
//! without a visit to any leaf, and a long result comes and goes without moving the context's fields.

use super::leaf::Sought;

/// With the rest of a [`Front`], this makes two lines of the cache.
const INLINE_BYTES: usize = 108;
/// Another cell takes the place over once it has been joined to so often in a row.
const JOINS_TO_TAKE_OVER: u8 = 4;

#[derive(Clone, Debug)]
pub(super) struct Front {
    /// Zero while the place is empty.
    key_bytes: u8,
    /// Of a value that is inline.
    value_bytes: u8,
    /// A hash of the key of the cell in a leaf that was last joined to, and how often in a row that was.
    rival: (u8, u8),
    /// The key, and then the value if that fits.
    inline: [u8; INLINE_BYTES],
    long: Option<Box<[u8]>>,
}

impl Default for Front {
    fn default() -> Self {
        Self { key_bytes: 0, value_bytes: 0, rival: (0, 0), inline: [0; INLINE_BYTES], long: None }
    }
}

impl Front {
    #[inline(always)]
    fn key(&self) -> &[u8] {
        &self.inline[..self.key_bytes.into()]
    }

    #[inline(always)]
    pub(super) fn value(&self) -> &[u8] {
        self.long.as_deref().unwrap_or_else(|| &self.inline[self.key_bytes.into()..][..self.value_bytes.into()])
    }

    /// The value, if it lies outside the page.
    #[inline(always)]
    pub(super) fn long_value(&self) -> Option<&[u8]> {
        self.long.as_deref()
    }

    #[inline(always)]
    pub(super) fn cell(&self) -> Option<(&[u8], &[u8])> {
        (self.key_bytes > 0).then(|| (self.key(), self.value()))
    }

    #[inline(always)]
    pub(super) fn has(&self, sought: Sought<'_>) -> bool {
        sought.len() == usize::from(self.key_bytes) && self.key_bytes > 0 && sought.is(self.key())
    }

    /// Notes a join to another cell, and returns whether that is to have the place.
    #[inline]
    pub(super) fn yields_to(&mut self, key: &[u8]) -> bool {
        if !(5..=INLINE_BYTES).contains(&key.len()) {
            return false;
        }
        let hash = Sought::new(key).hash();
        self.rival = (hash, if self.rival.0 == hash { self.rival.1 + 1 } else { 1 });
        self.key_bytes == 0 || self.rival.1 >= JOINS_TO_TAKE_OVER
    }

    /// Holds a cell to which it has [yielded](Self::yields_to), in place of any other.
    pub(super) fn set(&mut self, key: &[u8], value: &[u8]) {
        self.inline[..key.len()].copy_from_slice(key);
        self.key_bytes = key.len() as u8;
        self.set_value(value);
    }

    #[inline]
    pub(super) fn set_value(&mut self, value: &[u8]) {
        self.rival.1 = 0;
        match self.inline[self.key_bytes.into()..].get_mut(..value.len()) {
            Some(space) => {
                space.copy_from_slice(value);
                self.value_bytes = value.len() as u8;
                if self.long.is_some() {
                    self.long = None;
                }
            }
            None => self.long = Some(value.into()),
        }
    }
}
