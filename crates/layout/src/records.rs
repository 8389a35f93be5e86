//! The values that an engine stores in cells of its own. These are disk formats.
//!
//! Each is one struct behind a byte with its version. To change one, raise its [`Record::VERSION`] and
//! [`PRESENT_FORM`](crate::layout::PRESENT_FORM), and have `loom-upgrade` convert the old form. Nothing here reads any other.

mod address;
mod dead_letter;
mod follow_up;
mod shard;
mod soundness;
mod task;
mod timer;

use std::cell::Cell;
use std::ops::Deref;

use loom_pages::Cells;
use loom_protocol::backup::{Progress, Source};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use self::address::*;
pub use self::dead_letter::*;
pub use self::follow_up::*;
pub use self::shard::*;
pub use self::soundness::is_sound_cell;
pub use self::task::*;
pub use self::timer::*;
use crate::layout::{Damaged, encode, read_counter};
use crate::replay::Replay;

/// The bytes of a [`Record`].
pub type Stored = SmallVec<[u8; 192]>;

/// What a cell holds, as postcard behind its version.
pub trait Record<'a>: Serialize + Deserialize<'a> {
    const VERSION: u8 = 1;

    fn to_cell(&self) -> Stored {
        encode(&(Self::VERSION, self))
    }

    /// The cell must have this version, and nothing behind the record.
    fn from_cell(cell: &'a [u8]) -> Result<Self, Damaged> {
        match postcard::take_from_bytes(cell.strip_prefix(&[Self::VERSION]).ok_or(Damaged)?) {
            Ok((record, [])) => Ok(record),
            _ => Err(Damaged),
        }
    }
}

impl Record<'_> for Replay {}
impl Record<'_> for Progress {}
impl Record<'_> for Source {}

/// Remembers that something could not be read. Whatever its reader has done since must never be logged or shown.
#[derive(Default)]
pub struct Damage(Cell<bool>);

impl Damage {
    #[inline]
    pub fn is_found(&self) -> bool {
        self.0.get()
    }

    #[cold]
    pub fn note(&self, what: &str) {
        if !self.0.replace(true) {
            tracing::error!(what, "a shard's pages hold something that can't be read");
        }
    }

    /// What was read, or else nothing once the damage is noted.
    #[inline]
    pub fn check<T>(&self, read: Result<T, Damaged>) -> Option<T> {
        read.inspect_err(|_| self.note(std::any::type_name::<T>())).ok()
    }

    /// The same for the record in a cell.
    #[inline]
    pub fn read<'a, T: Record<'a>>(&self, cell: &'a [u8]) -> Option<T> {
        self.check(T::from_cell(cell))
    }

    /// For a reader that has no engine to stop: its result, unless it has met damage.
    pub fn unless_found<T>(cells: &Cells, read: impl FnOnce(Records<'_>) -> T) -> Result<T, Damaged> {
        let damage = Self::default();
        let result = read(Records::new(cells, &damage));
        if damage.is_found() { Err(Damaged) } else { Ok(result) }
    }
}

/// A context's own page, whose records can't be taken for absent without the [`Damage`] being noted.
#[derive(Clone, Copy)]
pub struct Records<'a> {
    cells: &'a Cells,
    pub damage: &'a Damage,
}

impl<'a> Records<'a> {
    #[inline]
    pub fn new(cells: &'a Cells, damage: &'a Damage) -> Self {
        Self { cells, damage }
    }

    #[inline]
    pub fn read<T: Record<'a>>(self, key: &[u8]) -> Option<T> {
        self.damage.read(self.cells.get(key)?)
    }

    /// The value of one of the engine's counters.
    #[inline]
    pub fn count(self, key: &[u8]) -> i128 {
        self.damage.check(read_counter(self.cells.get(key)).ok_or(Damaged)).unwrap_or(0)
    }

    /// Those whose keys start with `prefix`, in order.
    #[inline]
    pub fn read_all<T: Record<'a>>(self, prefix: &'a [u8]) -> impl Iterator<Item = (&'a [u8], T)> {
        self.cells.scan(prefix).filter_map(move |(key, cell)| Some((key, self.damage.read(cell)?)))
    }
}

impl Deref for Records<'_> {
    type Target = Cells;

    #[inline]
    fn deref(&self) -> &Cells {
        self.cells
    }
}

#[test]
fn a_record_that_is_cut_short_too_long_or_of_another_version_is_damage() {
    let whole = Timer::once(7, "m", vec![0x80]).to_cell();
    let cut = (0..whole.len()).map(|length| whole[..length].to_vec());
    let others = [[&whole[..], &[0]].concat(), [&[2], &whole[1..]].concat(), whole[1..].to_vec()];
    for cell in cut.chain(others) {
        let mut cells = Cells::default();
        cells.put(b"k", &cell, |_| {});
        assert_eq!(Damage::unless_found(&cells, |page| page.read::<Timer>(b"k").is_some()), Err(Damaged), "{cell:?}");
        assert_eq!(Damage::unless_found(&cells, |page| page.read::<Timer>(b"other").is_some()), Ok(false));
    }
}
