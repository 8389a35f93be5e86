//! Players. Only its room changes a player's gold, so that the room can keep the sum.

use std::collections::BTreeMap;

use loom::prelude::*;

use crate::{Gold, Refusal, Room};

/// Somebody who plays.
#[loom::context(owner = Room, placement = WithOwner)]
pub struct Player {
    gold: Value<Gold>,
    items: Map<Name, u64>,
    /// `x`, `y` and the count of steps, which change together.
    position: Value<(i32, i32, u64)>,
}

/// The result of a walk.
#[loom::data]
pub struct Walked {
    /// How many steps the player has ever taken.
    pub steps: u64,
}

/// All about a player.
#[loom::data]
pub struct Sheet {
    /// Its gold.
    pub gold: Gold,
    /// How many it has of each item.
    pub items: BTreeMap<Name, u64>,
    /// Where it stands.
    pub x: i32,
    /// Where it stands.
    pub y: i32,
    /// How many steps it has ever taken.
    pub steps: u64,
}

#[loom::events]
impl Player {
    /// Steps to a position.
    #[event(allow = caller.is_target())]
    pub fn walk(&self, x: i32, y: i32) -> Walked {
        self.position.update(|position| {
            let steps = position.2 + 1;
            *position = (x, y, steps);
            Walked { steps }
        })
    }

    /// Tells all about the player.
    #[event(read_only, allow = caller.is_target())]
    pub fn inspect(&self) -> Sheet {
        let (x, y, steps) = self.position.get();
        Sheet { gold: self.gold.get(), items: self.items.entries().into_iter().collect(), x, y, steps }
    }

    #[internal]
    pub(crate) fn equip(&self, gold: Gold, items: &BTreeMap<Name, u32>) {
        self.gold.set(gold);
        for (item, &count) in items {
            self.receive(item, count);
        }
    }

    #[internal]
    pub(crate) fn balance(&self) -> Gold {
        self.gold.get()
    }

    /// Returns the new balance, as `sell` and `buy` do.
    #[internal]
    pub(crate) fn earn(&self, amount: Gold) -> Gold {
        self.gold.update(|gold| {
            *gold += amount;
            *gold
        })
    }

    #[internal]
    pub(crate) fn sell(&self, item: &Name, count: u32, proceeds: Gold) -> Result<Gold, Refusal> {
        match self.items.get(item).unwrap_or(0).checked_sub(count.into()).ok_or(Refusal::NotEnoughItems)? {
            0 => self.items.remove(item),
            left => self.items.insert(item, left),
        };
        Ok(self.earn(proceeds))
    }

    #[internal]
    pub(crate) fn buy(&self, item: &Name, count: u32, price: Gold) -> Result<Gold, Refusal> {
        let left = self.earn(-price);
        if left < 0 {
            return Err(Refusal::NotEnoughGold);
        }
        self.receive(item, count);
        Ok(left)
    }

    fn receive(&self, item: &Name, count: u32) {
        if count > 0 {
            self.items.update(item, |held| *held += u64::from(count));
        }
    }
}
