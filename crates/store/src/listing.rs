//! Gathers the first few keys of several sources.

use std::collections::BTreeMap;

/// The first `limit` keys that start with a prefix, from some key on.
pub(super) struct Listing<'a> {
    prefix: &'a [u8],
    from: &'a [u8],
    limit: usize,
    /// Each with whether its page is known to be gone.
    keys: BTreeMap<Vec<u8>, bool>,
}

impl<'a> Listing<'a> {
    pub(super) fn new(prefix: &'a [u8], from: &'a [u8], limit: usize) -> Self {
        Self { prefix, from: from.max(prefix), limit, keys: BTreeMap::new() }
    }

    pub(super) fn from(&self) -> &'a [u8] {
        self.from
    }

    /// Takes a key that is not before [`Self::from`]. Sources must come newest first, since the first word on a key
    /// counts. Returns false if no later key can be among the first.
    pub(super) fn offer(&mut self, key: &[u8], is_gone: bool) -> bool {
        self.offer_with(key, || is_gone)
    }

    /// The same, where it takes time to find out whether the page is gone.
    pub(super) fn offer_with(&mut self, key: &[u8], is_gone: impl FnOnce() -> bool) -> bool {
        let is_beyond = self.is_full() && self.keys.last_key_value().is_none_or(|(last, _)| key > &last[..]);
        if is_beyond || !key.starts_with(self.prefix) {
            return false;
        }
        if !self.keys.contains_key(key) {
            if self.is_full() {
                self.keys.pop_last();
            }
            self.keys.insert(key.to_vec(), is_gone());
        }
        true
    }

    pub(super) fn is_full(&self) -> bool {
        self.keys.len() >= self.limit
    }

    pub(super) fn into_keys(self) -> BTreeMap<Vec<u8>, bool> {
        self.keys
    }
}

/// The least key that is greater.
pub(super) fn successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}
