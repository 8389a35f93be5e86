//! Where everything is stored: the keys of pages, and of the cells in a context's page. This is a disk format.
//!
//! | page | holds |
//! | --- | --- |
//! | `PATH/` | a context's state, and what belongs to its address. A subtree is thus one range of keys |
//! | `PATH/#N` | the Nth chunk of its outputs |
//! | `PATH/#N`, where N has its top bit set | retry records for which `PATH/` has no room |
//! | `!…` | the shard's own tables |

mod cells;

use loom_pages::{ShortKey, Write, writes};
use loom_protocol::Path;
use loom_units::stable_hash;
use serde::Serialize;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;

pub(crate) use self::cells::value_checks;
pub use self::cells::*;

/// The committed pages can't be read. The engine stops, and another replica must lead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the shard's pages can't be read")]
pub struct Damaged;

pub type Key = SmallVec<[u8; 48]>;

/// What the keys of all the shard's tables start with.
pub const TABLES: &[u8] = b"!";
pub const SHARD_PAGE: &[u8] = b"!shard";
/// A cell of that page, beside the totals.
pub const EXPIRY: &[u8] = b"expiry";
/// Another: the version of the forms of all that the shard stores. It is [`PRESENT_FORM`], or else the shard must be upgraded.
pub const FORM: &[u8] = b"form";
/// The only one that an engine reads.
pub const PRESENT_FORM: u8 = 10;
/// Another: the latest date that a call may have whose retry record lies where no schema shows.
pub const LAST_OLD_CALL: &[u8] = b"last old call";
/// Another, at the root shard: the issuers of tokens.
pub const ISSUERS: &[u8] = b"issuers";
/// Another: the number of the first incarnation at a path that has no count of its own, unless that is 0.
pub const FIRST_INCARNATION: &[u8] = b"first incarnation";
/// Another: its [`Eras`](crate::addressee::Eras), unless those are all 0.
pub const ERAS: &[u8] = b"eras";
/// The cell of a shard that has closed, and so takes no subtree again.
pub const SHARD_CLOSED: &[u8] = b"closed";
/// In the root shard: a cell for each shard that has retired, in the page that a hash of its id names.
pub const RETIRED_PAGES: &[u8] = b"!retired";
/// The latest of those, with their dates.
pub const LATELY_RETIRED_PAGE: &[u8] = b"!lately retired";
pub const MAP_PAGE: &[u8] = b"!map";
pub const INTENTS_PAGE: &[u8] = b"!intents";
pub const DECISIONS_PAGE: &[u8] = b"!decisions";
pub const REMAINDERS_PAGE: &[u8] = b"!remainders";
pub const INCOMING_MOVES_PAGE: &[u8] = b"!arrivals";
/// The stored schema's kinds in JSON, by their digests.
pub const KINDS_PAGE: &[u8] = b"!kinds";
/// The head of the root shard's registry. Followed by a byte, it is a page of its rows.
pub const REGISTRY_PAGES: &[u8] = b"!registry";
pub const RELIANCES_PAGE: &[u8] = b"!reliances";
pub const SWEEP_PAGE: &[u8] = b"!sweep";
/// A cell of that page: since when the sweep may have something to forget.
pub const UNSWEPT: &[u8] = b"unswept";
/// A cell for each subtree that may have pages which the shard does not own.
pub const STRAYS_PAGE: &[u8] = b"!strays";
pub const REVIEW_PAGE: &[u8] = b"!review";
/// A cell of that page: its [`ReviewedSubtrees`](crate::records::ReviewedSubtrees).
pub const REVIEWED_SUBTREES: &[u8] = b"subtrees";
/// A cell for each context whose delayed outputs are free, and did not all fit one batch.
pub const RELEASES_PAGE: &[u8] = b"!releases";
/// A cell for each context that may be near a limit.
pub const NEARLY_FULL_PAGE: &[u8] = b"!full";
pub const ACCOUNT_PAGES: &[u8] = b"!accounts";
pub const FLOORS_PAGE: &[u8] = b"!floors";
pub const TIMER_INDEX_PAGES: &[u8] = b"!agenda";
/// This page holds the count of dead letters. Followed by a context's page key, it is an entry of their index.
pub const DEAD_LETTER_PAGES: &[u8] = b"!dead";
/// A cell for each context that has tasks.
pub const TASK_INDEX_PAGE: &[u8] = b"!tasks";

/// What the keys of a context's own cells start with, which go with it to a new owner. All others are of its address, and stay.
pub const STATE: &[u8] = &[0];
/// The version of the context's state. It is absent for version 1.
pub const VERSION_FIELD: FieldId = FieldId::of("$version");
/// The root's field that says which tables it has published.
pub const MANIFEST: FieldId = FieldId::of("$shared");
/// Counts the tasks that a context has started since it last had none. It is cleared with the shares.
pub const TASKS_STARTED: &[u8] = TASK_SHARE;
/// At `/`, from the founding on: the world's [`Lineage`](loom_protocol::backup::Lineage), for as long as that is known.
pub const LINEAGE: &[u8] = RESTORED_FROM;
/// Never stored, only locked: one client's turn to emit here.
pub const EMIT_LOCK: &[u8] = &[0x18];
/// Starts the name of a lock on a revision of the shared tables, and of no cell.
pub const REVISION_LOCK: &[u8] = &[0x1e];

/// A value of [`DORMANT`]: calls and follow-ups to the context here must wait too, and no view shows it.
pub const CLOSED: &[u8] = &[1];
/// Another: the same, for a context that has yet to be loaded.
pub const AWAITED: &[u8] = &[2];
/// A value of [`DOUBT`]: the restore may have undone the sending too, and nothing tells.
pub const MAY_BE_UNDONE: &[u8] = &[];
/// Another: it has, so the letter can only be discarded.
pub const UNDONE: &[u8] = &[1];
/// Another: it has not.
pub const STILL_SENT: &[u8] = &[2];

/// Tells a context from others of its name, wherever they go. It has up to eight bytes, and is 0 for the root and where it has none.
#[inline]
pub fn identity_of(cells: &loom_pages::Cells) -> u64 {
    cells.get(EXISTS).unwrap_or_default().iter().rev().fold(0, |identity, &byte| identity << 8 | u64::from(byte))
}

/// Whether a context is there or about to be, but only a restore may use it yet.
#[inline]
pub fn is_closed(cells: &loom_pages::Cells) -> bool {
    cells.get(DORMANT).is_some_and(|mark| mark == AWAITED || mark == CLOSED && cells.get(EXISTS).is_some())
}

/// What one of the root's cells adds to its [`PRISTINE`] digest.
pub fn digest_of_cell(key: &[u8], value: &[u8]) -> u64 {
    stable_hash(&[key, &stable_hash(value).to_le_bytes()].concat())
}

/// Names a field within its context. Its bytes are a zero and three of a hash, the first with its top bit set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FieldId(u32);

impl FieldId {
    /// The id of the field with this name. Two fields of a type must not share one.
    #[inline]
    pub const fn of(name: &str) -> Self {
        Self(u32::from_le_bytes(loom_protocol::schema::field_id(name)))
    }

    /// A second id, for a field that keeps two sets of cells.
    #[must_use]
    #[inline]
    pub const fn twin(self) -> Self {
        Self(u32::from_le_bytes(loom_protocol::schema::twin_id(self.prefix())))
    }

    /// The id as a number, to compare at compile time.
    #[inline]
    pub const fn number(self) -> u32 {
        self.0.swap_bytes()
    }

    /// What the keys of its cells start with.
    #[inline(always)]
    pub const fn prefix(self) -> [u8; 4] {
        self.0.to_le_bytes()
    }

    /// The field that a cell belongs to, and the rest of its key.
    #[inline]
    pub fn split(cell: &[u8]) -> Option<(Self, &[u8])> {
        let (&prefix, rest) = cell.split_first_chunk()?;
        (prefix[0] == 0 && prefix[1] >= 0x80).then(|| (Self(u32::from_le_bytes(prefix)), rest))
    }

    /// The key of a field of one cell.
    #[inline(always)]
    pub const fn key(self) -> ShortKey {
        ShortKey::starting_with_zero(self.prefix())
    }

    #[inline(always)]
    pub fn cell(self, key: &[u8]) -> Key {
        join(&[&self.prefix(), key])
    }

    #[inline]
    pub fn order_cell(self, key: &[u8]) -> Key {
        join(&[ORDER, &self.prefix()[1..], key])
    }
}

#[inline(always)]
pub fn join(parts: &[&[u8]]) -> Key {
    let (mut bytes, length) = ([0; 48], parts.iter().map(|part| part.len()).sum());
    let Some(mut rest) = bytes.get_mut(..length) else { return parts.concat().into() };
    for part in parts {
        rest.split_off_mut(..part.len()).expect("the lengths add up").copy_from_slice(part);
    }
    Key::from_buf_and_len(bytes, length)
}

/// What follows its field in the key of the entry with this number, in a ring of up to 65,536 entries.
#[inline]
pub fn ring_slot(number: u64, size: u32) -> [u8; 2] {
    ((number % u64::from(size)) as u16).to_be_bytes()
}

/// The key of a context's page, which is also the prefix of every page of its subtree.
#[inline]
pub fn page_key(path: &Path) -> Key {
    join(&[path.as_str().as_bytes(), if path.is_root() { b"" } else { b"/" }])
}

#[inline]
pub fn chunk_key(path: &Path, chunk: u64) -> Key {
    join(&[path.as_str().as_bytes(), if path.is_root() { b"#" } else { b"/#" }, &chunk.to_be_bytes()])
}

/// Set in the number of a page of retry records, and in no chunk's of outputs.
pub const RECORD_PAGE: u64 = 1 << 63;

#[inline]
pub fn is_record_page(number: u64) -> bool {
    number & RECORD_PAGE != 0
}

/// Whether an engine holds this page in memory once it has used it: a context's own page, or one of its retry records.
pub fn is_resident_page(key: &[u8]) -> bool {
    let number = key.iter().position(|&byte| byte == b'#').and_then(|at| key[at + 1..].try_into().ok());
    key.starts_with(b"/") && number.is_none_or(|number| is_record_page(u64::from_be_bytes(number)))
}

/// The key of a context's own page. The keys of cells mean there what this module says, and something else in any other page: an
/// output's is one byte of its number. So code that meets pages of every kind takes this before it reads a cell's key.
#[derive(Clone, Copy)]
pub struct OwnPage<'a>(&'a [u8]);

impl<'a> OwnPage<'a> {
    /// None for any other page. The number that ends a chunk's key can end in any byte.
    #[inline]
    pub fn of(key: &'a [u8]) -> Option<Self> {
        (key.starts_with(b"/") && !key.contains(&b'#')).then_some(Self(key))
    }

    #[inline]
    pub fn key(self) -> &'a [u8] {
        self.0
    }
}

/// The context that a page belongs to, and the page's number if it is one of outputs or of retry records.
pub fn parse_page_key(key: &[u8]) -> Option<(Path, Option<u64>)> {
    let (page, chunk) = match key.iter().position(|&byte| byte == b'#') {
        Some(at) => (&key[..at], Some(u64::from_be_bytes(key[at + 1..].try_into().ok()?))),
        None => (key, None),
    };
    let path = std::str::from_utf8(page).ok()?.strip_suffix('/')?;
    Some((if path.is_empty() { Path::root() } else { path.parse().ok()? }, chunk))
}

/// The engine's own values are postcard. One that may ever change is a [`Record`](crate::records::Record).
pub fn encode(value: &impl Serialize) -> SmallVec<[u8; 192]> {
    let mut bytes = [0; 192];
    match postcard::to_slice(value, &mut bytes).map(|encoded| encoded.len()) {
        Ok(length) => SmallVec::from_buf_and_len(bytes, length),
        Err(_) => postcard::to_stdvec(value).expect("the engine's own types always encode").into(),
    }
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Damaged> {
    postcard::from_bytes(bytes).map_err(|_| Damaged)
}

/// Begins a sum beyond `i64`, which is stored as any `i128` is: as MessagePack's string of sixteen bytes.
const WIDE_COUNTER: [u8; 2] = [0xc4, 16];

/// The length of the longest counter's cell.
pub const COUNTER_BYTES: usize = WIDE_COUNTER.len() + size_of::<i128>();

/// What a counter's cell holds.
pub struct CounterCell {
    bytes: [u8; COUNTER_BYTES],
    length: usize,
}

impl CounterCell {
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

/// A counter's value. One that holds something else counts as unreadable.
#[inline]
pub fn read_counter(value: Option<&[u8]>) -> Option<i128> {
    value.map_or(Some(0), |mut bytes| match bytes.strip_prefix(&WIDE_COUNTER) {
        Some(wide) => wide.try_into().ok().map(i128::from_be_bytes),
        None => rmp::decode::read_int(&mut bytes).ok(),
    })
}

/// A counter's new cell, with the exact sum. It takes 2^64 additions to reach an end of `i128`.
#[inline]
pub fn write_counter(value: i128) -> CounterCell {
    let mut bytes = [0; COUNTER_BYTES];
    let mut rest = &mut bytes[..];
    let is_written = match i64::try_from(value) {
        Ok(value) => rmp::encode::write_sint(&mut rest, value).is_ok(),
        Err(_) => rmp::encode::write_bin(&mut rest, &value.to_be_bytes()).is_ok(),
    };
    assert!(is_written, "there is room for the longest sum");
    CounterCell { length: COUNTER_BYTES - rest.len(), bytes }
}

/// The cells that a run of writes puts.
pub fn puts(run: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    writes(run).filter_map(|write| if let Ok(Write::Put(key, value)) = write { Some((key, value)) } else { None })
}

/// A key that is made differently finds nothing on an old disk, and the state would seem to be empty.
#[test]
fn the_keys_are_pinned() {
    let space: Path = "/room:a".parse().unwrap();
    assert_eq!([&page_key(&Path::root())[..], &page_key(&space)], [&b"/"[..], b"/room:a/"]);
    assert_eq!(&chunk_key(&space, 258)[..], b"/room:a/#\0\0\0\0\0\0\x01\x02");
    assert_eq!(FieldId::of("gold").cell(b"k")[..], [0, 231, 217, 123, b'k']);
    assert_eq!(FieldId::of("gold").order_cell(b"k")[..], [0, 0x60, 231, 217, 123, b'k']);
    assert_eq!(write_counter(-300).bytes(), [0xd1, 0xfe, 0xd4]);
}
