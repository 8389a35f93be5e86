//! The backend of a small role-playing game. Heroes travel, hunt, sell their loot at a market, meet in a tavern, and are ranked
//! by their fame.

mod bestiary;
mod hall;
mod hero;
mod market;
mod region;
mod tavern;
#[cfg(test)]
mod tests;
mod trade;
mod world;

use loom::Name;

/// Why an event changed nothing.
#[loom::refusal]
enum Refusal {
    /// This player has a hero already.
    HasHero,
    /// This player has no hero yet.
    NoHero,
    /// There is no such market.
    NoMarket,
    /// There is no such region.
    NoRegion,
    /// The bestiary has no {monster}.
    NoMonster { monster: Name },
    /// Only a guest of the tavern may speak there.
    NotHere,
    /// The hero has no {item}.
    NotInBag { item: Name },
    /// The hero has {gold} gold, and needs {needed}.
    TooPoor { gold: u64, needed: u64 },
    /// That offer is gone.
    Sold,
}

fn main() -> std::process::ExitCode {
    loom::main::<world::World>()
}
