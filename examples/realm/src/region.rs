//! Where heroes are. A hero's path changes when it travels, so everybody else knows it only by its name.

use loom::prelude::*;

use crate::Refusal;
use crate::hero::Hero;
use crate::world::World;

/// A part of the world.
#[loom::context(owner = World, placement = Apart)]
pub(crate) struct Region {
    heroes: Children<Hero>,
}

#[loom::events]
impl Region {
    #[internal]
    fn send_off(&self, hero: &Name, to: &Address<Region>) -> Result<Parcel<Hero>, Refusal> {
        self.heroes.detach(hero, to).ok_or(Refusal::NoHero)
    }

    #[internal]
    fn take_in(&self, hero: Parcel<Hero>) -> Result<(), Refusal> {
        self.heroes.attach(hero).map(drop).map_err(|_| Refusal::HasHero)
    }
}

#[loom::events]
impl crate::world::World {
    /// Takes the caller's hero to a region.
    #[event(home = to, allow = true)]
    fn travel(cx: &Cx<Self>, to: Address<Region>) -> Result<(), Refusal> {
        let hero = cx.address_of::<Hero>(&cx.caller_name()).ok_or(Refusal::NoHero)?;
        let from: Address<Region> = hero.owner().ok_or(Refusal::NoRegion)?;
        if from != to {
            let hero = cx.owned(&from).ok_or(Refusal::NoRegion)?.send_off(&cx.caller_name(), &to)?;
            cx.owned(&to).ok_or(Refusal::NoRegion)?.take_in(hero)?;
        }
        Ok(())
    }
}
