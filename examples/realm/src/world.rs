//! The root.

use loom::prelude::*;

use crate::Refusal;
use crate::hall::Hall;
use crate::hero::Hero;
use crate::market::Market;

/// The whole game.
#[loom::context]
pub(crate) struct World {
    heroes: Children<Hero>,
    markets: Children<Market>,
    halls: Children<Hall>,
}

/// Where a player's client finds everything.
#[loom::data]
struct Places {
    hero: Address<Hero>,
    market: Address<Market>,
    hall: Address<Hall>,
}

#[loom::events(with = [crate::trade])]
impl World {
    /// Gives the caller a hero.
    #[event(allow = true)]
    fn sign_up(&self, cx: &Cx<Self>) -> Result<Places, Refusal> {
        let (world, name, main) = (cx.address(), cx.caller_name(), loom::name!("main"));
        self.heroes.create(&name).ok_or(Refusal::HasHero)?.earn(100);
        self.markets.get_or_create(&main);
        self.halls.get_or_create(&main);
        Ok(Places { hero: world.child(&name), market: world.child(&main), hall: world.child(&main) })
    }
}
