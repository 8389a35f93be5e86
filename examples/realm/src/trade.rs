//! The events that need a hero and the market at once. They belong to the root, which owns both, and run at the market.

use loom::prelude::*;

use crate::Refusal;
use crate::hero::Hero;
use crate::market::{Market, OfferKey};
use crate::world::World;

/// One item that has changed hands.
#[loom::data]
pub(crate) struct Trade {
    pub(crate) item: Name,
    pub(crate) price: u32,
    pub(crate) seller: Name,
    pub(crate) buyer: Name,
}

impl loom::Fact for Trade {
    const FEED: &str = "trades";
}

#[loom::events]
impl crate::world::World {
    /// Takes an item out of the caller's bag, and offers it.
    #[event(home = market, allow = true)]
    fn sell(cx: &Cx<Self>, market: Address<Market>, item: Name, price: u32) -> Result<OfferKey, Refusal> {
        callers_hero(cx)?.give_up(&item)?;
        Ok(cx.owned(&market).ok_or(Refusal::NoMarket)?.list(cx.caller_name(), item, price))
    }

    /// Buys an offer. Its seller is paid a moment later.
    #[event(home = market, allow = true)]
    fn buy(cx: &Cx<Self>, market: Address<Market>, offer: OfferKey) -> Result<(), Refusal> {
        cx.owned(&market).ok_or(Refusal::NoMarket)?.settle(&offer)?;
        let (item, price, _) = offer;
        callers_hero(cx)?.pay_for(&item, price.into())
    }
}

fn callers_hero(cx: &Cx<World>) -> Result<Ref<Hero>, Refusal> {
    cx.named::<Hero>(&cx.caller_name()).ok_or(Refusal::NoHero)
}
