//! How an output names the players who alone may get it. This is a disk format.
//!
//! The event that emits the output chooses them, so they are exactly those of its stamp. Shards store and send the names as part of
//! the output, and the gateway takes them off.

use compact_str::CompactString;

/// No MessagePack value starts with this.
const MARK: u8 = 0xc1;
/// No name has either of these.
const AFTER_EACH: u8 = b' ';
const AFTER_ALL: u8 = b'\n';

/// Who may get an output, beside servers and operators.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Receivers {
    /// Every subscriber.
    #[default]
    All,
    /// The players with these names, which are sorted.
    Only(Vec<CompactString>),
}

impl Receivers {
    /// The stored form of an output for these names.
    pub fn join<'a>(names: impl IntoIterator<Item = &'a str>, data: &[u8]) -> Vec<u8> {
        let names = names.into_iter().flat_map(|name| name.bytes().chain([AFTER_EACH]));
        [MARK].into_iter().chain(names).chain([AFTER_ALL]).chain(data.iter().copied()).collect()
    }

    /// The receivers of a stored output, and its MessagePack.
    #[inline]
    pub fn split(mut stored: Vec<u8>) -> (Self, Vec<u8>) {
        if stored.first() != Some(&MARK) {
            return (Self::All, stored);
        }
        let data = stored.split_off(stored.iter().position(|&byte| byte == AFTER_ALL).map_or(1, |end| end + 1));
        let names = stored[1..].split(|&byte| byte == AFTER_EACH || byte == AFTER_ALL).filter(|name| !name.is_empty());
        let mut names: Vec<_> = names.map(CompactString::from_utf8_lossy).collect();
        names.sort_unstable();
        (Self::Only(names), data)
    }

    /// The memory that the names take.
    pub fn bytes(&self) -> usize {
        if let Self::Only(names) = self { size_of_val(&names[..]) } else { 0 }
    }

    /// Whether the output goes to the player with this name. `None` stands for a server or an operator.
    #[inline]
    pub fn include(&self, player: Option<&str>) -> bool {
        match (self, player) {
            (Self::Only(names), Some(player)) => names.binary_search_by(|name| name.as_str().cmp(player)).is_ok(),
            _ => true,
        }
    }
}
