//! What retry records count for against their subjects' bounds.

use std::collections::BTreeMap;

use loom_protocol::Path;
use loom_units::HashSet;

use super::layout::Key;
use super::record_key::account_of;

/// Charges are multiples of this. So the usual call, whose record replaces a like one, changes no account.
const CHARGE_UNIT: usize = 256;

/// What a record counts for. It includes the path, since a record may be the only reason that its address has a page.
#[inline]
pub(crate) fn charge(home: &Path, key: &[u8], value: &[u8]) -> u64 {
    charge_by_length(home, key, value.len())
}

/// The same for a value of so many bytes.
#[inline]
pub(crate) fn charge_by_length(home: &Path, key: &[u8], value_bytes: usize) -> u64 {
    (home.as_str().len().wrapping_add(key.len()).wrapping_add(value_bytes).wrapping_add(CHARGE_UNIT - 1)
        & !(CHARGE_UNIT - 1)) as u64
}

/// What the records of a departing subtree count for, as far as its pages have been copied or written to.
#[derive(Default)]
pub(crate) struct Share {
    pub(super) charges: BTreeMap<Key, u64>,
    /// Every record of these pages is counted, and none of any other.
    pages: HashSet<Key>,
}

impl Share {
    /// Counts the records among a page's cells as they are now, unless that page is counted already.
    pub(crate) fn include<'a>(&mut self, home: &Path, page: &[u8], cells: impl Iterator<Item = (&'a [u8], &'a [u8])>) {
        if self.pages.insert(Key::from_slice(page)) {
            for (key, value) in cells {
                if let Some(account) = account_of(key) {
                    self.change(account, 0, charge(home, key, value));
                }
            }
        }
    }

    pub(super) fn change(&mut self, account: &[u8], old: u64, new: u64) {
        let sum = self.charges.entry(Key::from_slice(account)).or_default();
        *sum = *sum + new - old;
    }

    /// Each account's part.
    pub(crate) fn charges(&self) -> impl Iterator<Item = (&[u8], u64)> {
        self.charges.iter().map(|(account, &bytes)| (&account[..], bytes))
    }
}
