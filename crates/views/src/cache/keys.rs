//! The way to a member of a view, in a form that is quick to compare. A busy view spends most of its time looking those up.

use std::cmp::Ordering;
use std::ops::Deref;
use std::sync::Arc;

use compact_str::CompactString;

/// It sorts as its list of keys does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Keys {
    /// The keys' first bytes, which decide most comparisons without a look at other memory.
    head: [u64; 3],
    all: Arc<[CompactString]>,
}

impl Keys {
    /// The least keys that come after a member's, and after those of all that is in it.
    pub(super) fn beyond(member: &[CompactString]) -> Self {
        let mut keys = member.to_vec();
        keys.last_mut().expect("a member has a key").push('\0');
        Self::from(&keys[..])
    }

    pub(super) fn shared(&self) -> Arc<[CompactString]> {
        self.all.clone()
    }
}

impl From<&[CompactString]> for Keys {
    fn from(keys: &[CompactString]) -> Self {
        // UTF-8 has no byte 255, so adding one leaves 0 to end each key.
        let mut bytes = keys.iter().flat_map(|key| key.bytes().map(|byte| byte + 1).chain([0]));
        let head = [(); 3].map(|()| u64::from_be_bytes([(); 8].map(|()| bytes.next().unwrap_or(0))));
        Self { head, all: keys.into() }
    }
}

impl Deref for Keys {
    type Target = [CompactString];

    fn deref(&self) -> &[CompactString] {
        &self.all
    }
}

impl Ord for Keys {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let by_all = || if Arc::ptr_eq(&self.all, &other.all) { Ordering::Equal } else { self.all.cmp(&other.all) };
        self.head.cmp(&other.head).then_with(by_all)
    }
}

impl PartialOrd for Keys {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[test]
fn keys_sort_as_their_lists_do() {
    let words = ["", "\0", "a", "a\0", "ab", "\u{10ffff}", "twenty-three characters", "twenty-three characters!"];
    let mut lists = vec![Vec::new()];
    for first in words.map(CompactString::from) {
        lists.extend(words.map(|second| vec![first.clone(), second.into()]));
        lists.push(vec![first]);
    }
    for one in &lists {
        for other in &lists {
            assert_eq!(Keys::from(&one[..]).cmp(&Keys::from(&other[..])), one.cmp(other), "{one:?} and {other:?}");
        }
    }
}
