//! The usual join, which raises the floor and adds one later item, in one reading of the cell.

use std::num::NonZero;

use super::{PACKED_BITS, pack};
use crate::pad::{Pad, Pen, first_word};

/// The pad begins with room for the start of a series.
const START: usize = 8;
/// A floor with no more bits leaves two bytes of that.
const FLOOR_BITS: u32 = 42;
/// The number zero.
const ZERO: u8 = 1;

/// All that a writer needs to know of a series without flags, in order to raise its floor and add a later item.
#[derive(Clone, Copy, Debug, Default)]
pub struct Survey {
    /// The floor as it is.
    pub floor: u64,
    /// The highest number of an item, or 0.
    pub last: u64,
    /// The bytes of all items.
    pub item_bytes: u32,
    /// The bytes of those that stay.
    kept_bytes: u32,
    /// The floor of the series that is to be joined.
    raised: u64,
    /// The time after that.
    time: u64,
}

/// A series with its new item.
pub struct Appended<'a> {
    pad: &'a mut [u8],
    /// Where the item begins.
    item: usize,
    raised: (u64, usize),
}

/// None if it has over [`PACKED_BITS`].
#[inline(always)]
fn number(cell: &[u8], at: &mut usize) -> Option<u64> {
    let word = first_word(cell.get(*at..)?);
    let length = NonZero::new(word as u8)?.trailing_zeros() + 1;
    *at = at.wrapping_add(length as usize);
    Some(word.wrapping_shl(64 - 8 * length).wrapping_shr(64 - 7 * length))
}

/// Passes over all items from `at` on, and reads only their lengths.
#[inline(never)]
fn last_number(cell: &[u8], at: &mut usize) -> Option<u64> {
    let pass = |at: usize| Some(at.wrapping_add(NonZero::new(*cell.get(at)?)?.trailing_zeros() as usize + 1));
    let (mut last, mut next) = (*at, *at);
    while next < cell.len() {
        last = next;
        next = pass(pass(next)?)?;
        let length = match *cell.get(next)? {
            short if short & 1 == 1 => {
                next = next.wrapping_add(1);
                usize::from(short >> 1)
            }
            _ => number(cell, &mut next)? as usize,
        };
        next = next.wrapping_add(length);
    }
    *at = next;
    number(cell, &mut last)
}

#[inline(always)]
fn put_number(pen: &mut Pen<'_>, number: u64) {
    let (word, length) = pack(number);
    pen.piece(word.to_le_bytes(), length);
}

impl Survey {
    /// Reads a cell, to which a series with the floor `raised` is to be joined. None if it has flags, or anything unusual.
    #[inline(always)]
    pub fn of(cell: Option<&[u8]>, raised: u64) -> Option<Self> {
        let Some(cell) = cell else { return Some(Self { raised, ..Self::default() }) };
        let at = &mut 0;
        let (floor, mut time, mut last) = (number(cell, at)?, number(cell, at)?, 0);
        (*cell.get(*at)? == ZERO).then(|| *at += 1)?;
        let item_bytes = u32::try_from(cell.len().wrapping_sub(*at)).ok()?;
        let mut kept_bytes = 0;
        while *at < cell.len() {
            let start = *at;
            last = number(cell, at)?;
            if last > raised.max(floor) {
                kept_bytes = cell.len().wrapping_sub(start) as u32;
                *at = start;
                last = last_number(cell, at)?;
                break;
            }
            time = time.max(number(cell, at)?);
            let length = number(cell, at)?;
            *at = at.wrapping_add(length as usize);
        }
        (*at == cell.len()).then_some(Self { floor, last, item_bytes, kept_bytes, raised, time })
    }

    /// Adds an item above all others and above both floors. `write` gives its `length` bytes. None if the result is too long for
    /// the pad, or has a very large number.
    #[inline(always)]
    pub fn append<'a>(
        &self,
        cell: &[u8],
        (number, time, length): (u64, u64, usize),
        pad: &'a mut Pad,
        write: impl FnOnce(&mut Pen<'_>),
    ) -> Option<Appended<'a>> {
        let floor = self.floor.max(self.raised);
        debug_assert!(number > floor.max(self.last));
        if floor >> FLOOR_BITS | (number | time) >> PACKED_BITS != 0 {
            return None;
        }
        let mut pen = pad.pen(START);
        put_number(&mut pen, floor);
        put_number(&mut pen, self.time);
        pen.piece([ZERO], 1);
        if self.kept_bytes > 0 {
            pen.bytes(&cell[cell.len() - self.kept_bytes as usize..]);
        }
        let item = pen.at();
        put_number(&mut pen, number);
        put_number(&mut pen, time);
        put_number(&mut pen, length as u64);
        write(&mut pen);
        Some(Appended { pad: pen.finish()?, item, raised: pack(self.raised) })
    }
}

impl<'a> Appended<'a> {
    /// The whole series.
    #[inline(always)]
    pub fn cell(&self) -> &[u8] {
        &self.pad[START..]
    }

    /// The length of the [change](Self::into_change).
    #[inline(always)]
    pub fn change_bytes(&self) -> usize {
        self.pad.len().wrapping_sub(self.item).wrapping_add(self.raised.1 + 2)
    }

    /// The series whose join to the old cell gives the new one.
    #[inline(always)]
    pub fn into_change(self) -> &'a [u8] {
        let (start, (floor, floor_bytes)) = (self.pad.len().wrapping_sub(self.change_bytes()), self.raised);
        // Its floor, time and flags are written before the item, in one piece.
        let word = floor.wrapping_shl(8 * (6 - floor_bytes as u32)) | u64::from(u16::from_le_bytes([ZERO; 2])) << 48;
        self.pad[self.item - START..self.item].copy_from_slice(&word.to_le_bytes());
        &self.pad[start..]
    }
}

#[test]
fn an_append_gives_what_a_join_would() {
    use super::{Series, SeriesItem, join};

    let (mut random, mut pad, mut appended) = (loom_units::Random(1), Pad::default(), 0);
    for _ in 0..3000 {
        let (mut cell, mut number) = (None::<Vec<u8>>, random.next_u64() >> (10 + random.below(54)));
        for _ in 0..20 {
            number += 1 + random.below(3);
            let (raised, time) =
                (number.saturating_sub(1 + random.below(9)), random.next_u64() >> (6 + random.below(58)));
            let bytes = vec![number as u8; (random.below(3000) >> random.below(12)) as usize];
            let mut change = Vec::new();
            Series::new(raised, 0, 0).encode(&mut change);
            SeriesItem { number, time, bytes: &bytes }.encode(&mut change);
            let (joined, old) = (join(cell.as_deref(), &change), cell.as_deref().unwrap_or_default());
            if let Some(survey) = Survey::of(cell.as_deref(), raised)
                && let Some(new) = survey.append(old, (number, time, bytes.len()), &mut pad, |pen| pen.bytes(&bytes))
            {
                assert_eq!((new.cell(), new.change_bytes()), (&joined[..], change.len()));
                assert_eq!(new.into_change(), change);
                appended += 1;
            }
            cell = Some(joined);
        }
    }
    assert!(appended > 20_000, "{appended}");
}
