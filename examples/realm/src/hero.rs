//! One player's character.

use loom::prelude::*;

use crate::Refusal;
use crate::bestiary::Monster;
use crate::hall::Hall;
use crate::region::Region;
use crate::world::World;

/// A hero, which has its player's name. Only that player sees its purse and its bag.
#[loom::context(owner = Region, unique, findable = caller.is_target(), mirror = caller.is_target())]
pub(crate) struct Hero {
    #[visible]
    gold: Value<u64>,
    #[visible]
    bag: Map<Name, u32>,
}

#[loom::events]
impl Hero {
    /// Slays a monster for its loot. Returns the fame that this brings.
    #[event(allow = caller.is_target())]
    pub(crate) fn hunt(&self, cx: &Cx<Self>, monster: Name) -> Result<u64, Refusal> {
        let prey = cx.shared::<Monster>().get(&monster).ok_or(Refusal::NoMonster { monster })?;
        let fame = 1 + cx.random_below(prey.fame.into());
        self.bag.update(&prey.loot, |count| *count += 1);
        let hall = Address::<World>::root().child::<Hall>(&loom::name!("main"));
        cx.send(&hall).honour(cx.address().to_name(), fame);
        Ok(fame)
    }

    #[internal]
    pub(crate) fn earn(&self, gold: u64) {
        self.gold.update(|purse| *purse += gold);
    }

    #[internal]
    pub(crate) fn give_up(&self, item: &Name) -> Result<(), Refusal> {
        let count = self.bag.remove(item).ok_or_else(|| Refusal::NotInBag { item: item.clone() })?;
        if count > 1 {
            self.bag.insert(item, count - 1);
        }
        Ok(())
    }

    #[internal]
    pub(crate) fn pay_for(&self, item: &Name, price: u64) -> Result<(), Refusal> {
        let gold = self.gold.get();
        self.gold.set(gold.checked_sub(price).ok_or(Refusal::TooPoor { gold, needed: price })?);
        self.bag.update(item, |count| *count += 1);
        Ok(())
    }
}
