//! What an event read and changed, from which its conflicts follow.
//!
//! Two events conflict when swapping them could change a reply or the state. The cells here are the *least* that any
//! implementation must order, not the fields of one: an `audit` does not conflict with a trade, which keeps the sum
//! of gold; a write that changes nothing is a read; a rejection reads only what decided it. Claiming one conflict
//! too many could raise a false alarm, since stamps may order all other events in any way.

use crate::{Name, Room};

/// One fact about the world.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Cell {
    Minted,
    /// What `audit` says at the world.
    WorldTotals,
    RegionExists(Name),
    /// What `audit` says at a region.
    RegionTotals(Name),
    RoomCount(Name),
    Treasury(Name),
    /// A region and its rooms always have the same tax.
    Tax(Name),
    /// The sum of a region's tills.
    Tills(Name),
    RoomExists(Room),
    /// How many players a room has, and their gold summed.
    Crowd(Room),
    Till(Room),
    Ledger(Room),
    /// Whether a player is in a room. Every other event on the player reads it, so a change orders them all.
    Presence(Room, Name),
    Steps(Room, Name),
    Gold(Room, Name),
    /// All of a player's items.
    Inventory(Room, Name),
    /// A player's count of one item.
    Item(Room, Name, Name),
}

/// How a cell was used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mode {
    Read,
    /// Changed without being seen, in a way that commutes with other such changes.
    Add,
    Write,
}

impl Mode {
    pub(crate) fn conflicts_with(self, other: Self) -> bool {
        self != other || self == Self::Write
    }
}

/// The cells of one event, each at most once.
#[derive(Default)]
pub(crate) struct Footprint(pub(crate) Vec<(Cell, Mode)>);

impl Footprint {
    pub(crate) fn read(&mut self, cell: Cell) {
        self.note(cell, Mode::Read);
    }

    pub(crate) fn write(&mut self, cell: Cell) {
        self.note(cell, Mode::Write);
    }

    pub(crate) fn update(&mut self, cell: Cell, changed: bool) {
        self.note(cell, if changed { Mode::Write } else { Mode::Read });
    }

    pub(crate) fn add(&mut self, cell: Cell, amount: u64) {
        if amount != 0 {
            self.note(cell, Mode::Add);
        }
    }

    fn note(&mut self, cell: Cell, mode: Mode) {
        // Only a wide `collect` has a long footprint, and it names no cell twice.
        const SEARCHED: usize = 12;
        match self.0.iter_mut().take(SEARCHED).find(|(known, _)| *known == cell) {
            Some((_, known)) if *known != mode => *known = Mode::Write,
            Some(_) => {}
            None => self.0.push((cell, mode)),
        }
    }
}
