//! The market: one map, whose keys sort the offers as buyers want to see them.

use loom::prelude::*;

use crate::Refusal;
use crate::hero::Hero;
use crate::trade::Trade;
use crate::world::World;

const PAGE: usize = 20;

/// An item, its price, and an id. Ids sort by time, so the older of two equal offers comes first.
pub(crate) type OfferKey = (Name, u32, Name);

/// Where heroes sell to each other.
#[loom::context(owner = World, placement = Apart)]
pub(crate) struct Market {
    sellers: Map<OfferKey, Name>,
    trades: Feed<Trade>,
}

/// One item that is for sale.
#[loom::data]
pub(crate) struct Offer {
    /// Its item, its price and its id.
    pub(crate) key: OfferKey,
    seller: Name,
}

#[loom::events]
impl Market {
    /// A page of an item's offers, the cheapest first. For the next page, give the last one's key as `after`.
    #[query(allow = true)]
    pub(crate) fn search(&self, item: Name, after: Option<OfferKey>) -> Vec<Offer> {
        let offers = self.sellers.starting_with(&item).after(after.as_ref());
        offers.take(PAGE).map(|(key, seller)| Offer { key, seller }).collect()
    }

    #[internal]
    pub(crate) fn list(&self, cx: &Cx, seller: Name, item: Name, price: u32) -> OfferKey {
        let key = (item, price, cx.unique_id());
        self.sellers.insert(&key, seller);
        key
    }

    #[internal]
    pub(crate) fn settle(&self, cx: &Cx, offer: &OfferKey) -> Result<(), Refusal> {
        let seller = self.sellers.remove(offer).ok_or(Refusal::Sold)?;
        let (item, price, _) = offer.clone();
        cx.send_named::<Hero>(&seller).earn(price.into());
        self.trades.push(Trade { item, price, seller, buyer: cx.caller_name() });
        Ok(())
    }
}
