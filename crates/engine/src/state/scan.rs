//! A walk over the keys of committed pages that can be left and taken up again.

use super::layout::Key;
use super::{SomeKeys, State};

/// Listing keys reads their pages, on the lane's own thread.
const KEYS_AT_ONCE: usize = 256;

pub(crate) struct Scan {
    prefix: Key,
    /// Waits for this batch, so that it meets every page that was written before it was made.
    after_batch: u64,
    /// In reverse.
    listed: Vec<Vec<u8>>,
    last_listed: Option<Vec<u8>>,
    listed_all: bool,
}

impl Scan {
    pub(crate) fn new(state: &State, prefix: Key) -> Self {
        let after_batch = state.log.open() - u64::from(state.log.bytes() == 0);
        Self { prefix, after_batch, listed: Vec::new(), last_listed: None, listed_all: false }
    }

    /// Leaves out the keys up to this one.
    pub(crate) fn after(self, key: Vec<u8>) -> Self {
        Self { last_listed: Some(key), ..self }
    }

    pub(crate) fn is_ready(&self, state: &State) -> bool {
        state.log.committed >= self.after_batch
    }

    pub(crate) fn next(&mut self, state: &mut State) -> Option<Vec<u8>> {
        if self.listed.is_empty() && !self.listed_all {
            let keys = state.committed.some_keys(&self.prefix, self.last_listed.as_deref(), KEYS_AT_ONCE);
            let SomeKeys { keys, may_be_more } = state.checked(keys);
            self.listed = keys;
            self.listed_all = !may_be_more;
            self.last_listed = self.listed.last().cloned();
            self.listed.reverse();
        }
        self.listed.pop()
    }
}
