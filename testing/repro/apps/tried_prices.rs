//! A root that publishes prices, and may first try a sale that is undone.

use loom::prelude::*;

#[loom::data]
struct Price {
    coins: u32,
}

impl loom::Row for Price {
    type Key = Name;
    const TABLE: &str = "prices";
}

#[loom::refusal]
enum Refusal {
    /// There is no budget for a sale.
    NoBudget,
}

#[loom::context]
struct World {
    prices: Shared<Price>,
    budget: Value<u32>,
}

#[loom::events]
impl World {
    /// Adds an item to the price list, unless a sale can replace that.
    #[event]
    fn add(&self, cx: &Cx, item: Name, tries_sale: bool) {
        if tries_sale && self.sell_out().is_ok() {
            return;
        }
        for (name, price) in cx.shared::<Price>().entries() {
            self.prices.stage(&name, price);
        }
        self.prices.stage(&item, Price { coins: 5 });
        self.prices.publish();
    }

    #[internal]
    fn sell_out(&self) -> Result<(), Refusal> {
        self.prices.stage(&loom::name!("all"), Price { coins: 1 });
        self.prices.publish();
        self.budget.set(self.budget.get().checked_sub(1).ok_or(Refusal::NoBudget)?);
        Ok(())
    }

    #[query]
    fn items(&self, cx: &Cx) -> Vec<Name> {
        cx.shared::<Price>().entries().into_iter().map(|(name, _)| name).collect()
    }
}

fn main() -> std::process::ExitCode {
    loom::main::<World>()
}
