//! The leaderboard.

use loom::prelude::*;

use crate::world::World;

/// The hall of fame, which ranks the heroes of this season.
#[loom::context(owner = World, placement = Apart)]
pub(crate) struct Hall {
    fame: Ranked<Name, u64>,
}

#[loom::events]
impl Hall {
    /// Twenty lines, from this rank on.
    #[query(allow = true)]
    pub(crate) fn page(&self, from: u64) -> Vec<Standing<Name, u64>> {
        self.fame.page(from, 20)
    }

    /// A hero's line among its four nearest, or nothing if the hero has no fame.
    #[query(allow = true)]
    pub(crate) fn around(&self, hero: Name) -> Vec<Standing<Name, u64>> {
        self.fame.rank(&hero).map_or_else(Vec::new, |rank| self.fame.page(rank.saturating_sub(2), 5))
    }

    /// Starts the next season, and returns the best three of the last. Only a server may send it.
    #[event]
    pub(crate) fn end_season(&self) -> Vec<Standing<Name, u64>> {
        let podium = self.fame.page(1, 3);
        self.fame.clear();
        podium
    }

    #[internal]
    pub(crate) fn honour(&self, hero: Name, fame: u64) {
        self.fame.update(&hero, |sum| *sum += fame);
    }
}
