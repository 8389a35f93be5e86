//! Checks the cells that come from outside, by the table of their kinds.

use std::ops::Range;

use super::{
    Arrival, ChangeOfHands, DeadLetterTally, Forwarding, Pending, Record, StoredLetter, StoredTask, Succession, Timer,
    Travels,
};
use crate::layout::{CellKind, decode, is_sound_key, read_counter, value_checks};
use crate::replay::Replay;

const IS_VALUE: &[fn(&[u8]) -> bool] = value_checks!();

/// Whether an engine could have written this cell. Each that comes from a backup or a parcel is asked, so a stored one that
/// can't be read is damage.
pub fn is_sound_cell(key: &[u8], value: &[u8]) -> bool {
    is_sound_key(key) && IS_VALUE[CellKind::of(key) as usize](value)
}

fn any(_: &[u8]) -> bool {
    true
}

fn holds<T: for<'a> Record<'a>>(cell: &[u8]) -> bool {
    T::from_cell(cell).is_ok()
}

fn task(cell: &[u8]) -> bool {
    StoredTask::from_cell(cell).is_ok()
}

fn counter(cell: &[u8]) -> bool {
    read_counter(Some(cell)).is_some()
}

fn tally(cell: &[u8]) -> bool {
    DeadLetterTally::from_cell(cell).is_ok_and(DeadLetterTally::is_possible)
}
