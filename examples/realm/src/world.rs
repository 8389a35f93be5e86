//! The root.

use loom::prelude::*;

use crate::Refusal;
use crate::bestiary::Monster;
use crate::hall::Hall;
use crate::hero::Hero;
use crate::market::Market;
use crate::region::Region;
use crate::tavern::Tavern;

/// The whole game.
#[loom::context]
pub(crate) struct World {
    pub(crate) bestiary: Shared<Monster>,
    regions: Children<Region>,
    taverns: Children<Tavern>,
    markets: Children<Market>,
    halls: Children<Hall>,
}

/// Where a player's client finds everything.
#[loom::data]
struct Places {
    regions: Vec<Address<Region>>,
    tavern: Address<Tavern>,
    market: Address<Market>,
    hall: Address<Hall>,
}

#[loom::events(with = [crate::bestiary, crate::region, crate::trade])]
impl World {
    /// Gives the caller a hero.
    #[event(allow = true)]
    fn sign_up(&self, cx: &Cx<Self>) -> Result<Places, Refusal> {
        let (world, name, main) = (cx.address(), cx.caller_name(), loom::name!("main"));
        let regions = [loom::name!("meadow"), loom::name!("forest")].map(|region| {
            self.regions.get_or_create(&region);
            world.child::<Region>(&region)
        });
        cx.create_unique(&regions[0].child::<Hero>(&name)).ok_or(Refusal::HasHero)?.earn(100);
        self.taverns.get_or_create(&main);
        self.markets.get_or_create(&main);
        self.halls.get_or_create(&main);
        Ok(Places {
            regions: regions.into(),
            tavern: world.child(&main),
            market: world.child(&main),
            hall: world.child(&main),
        })
    }
}
