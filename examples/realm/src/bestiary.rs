//! The numbers that designers change without a deploy.

use std::collections::BTreeMap;

use loom::prelude::*;

/// What a hero can hunt.
#[loom::data]
pub(crate) struct Monster {
    /// The item that it leaves.
    pub(crate) loot: Name,
    /// The most fame that slaying it brings.
    pub(crate) fame: u32,
}

impl loom::Row for Monster {
    type Key = Name;
    const TABLE: &str = "bestiary";
}

#[loom::events]
impl crate::world::World {
    /// Takes one part of a new bestiary, counted from 1. The last part replaces the old bestiary. Only a server may send it.
    #[event]
    fn tune(&self, part: u32, parts: u32, monsters: BTreeMap<Name, Monster>) {
        if part == 1 {
            self.bestiary.discard_draft();
        }
        monsters.into_iter().for_each(|(name, monster)| self.bestiary.stage(&name, monster));
        if part == parts {
            self.bestiary.publish();
        }
    }
}
