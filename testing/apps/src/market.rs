//! A market whose owner calls its stall in ways that must give the same answers wherever the stall lives.

use loom::prelude::*;

/// The root.
#[loom::context]
pub struct Market {
    stalls: Children<Stall>,
}

#[loom::context(owner = Market)]
struct Stall {
    shelves: Children<Shelf>,
    till: Value<u64>,
}

#[loom::context(owner = Stall)]
struct Shelf {
    sold: Value<u64>,
}

impl Market {
    fn stall(&self) -> Ref<Stall> {
        self.stalls.get_or_create(&0.into())
    }
}

#[loom::events]
impl Market {
    /// Gives the stall the shelves from 0 up to `shelves`.
    #[event]
    fn open(&self, shelves: u64) {
        for shelf in 0..shelves {
            self.stall().add_shelf(shelf.into());
        }
    }

    /// Has the stall roll a very large die twice.
    #[event]
    fn dice(&self) -> (u64, u64) {
        (self.stall().roll(), self.stall().roll())
    }

    /// Searches for the first number that no shelf has.
    #[event(read_only)]
    fn first_free(&self, cx: &Cx<Self>, stall: Address<Stall>) -> Option<u64> {
        (0..u64::MAX).find(|&number| cx.owned(&stall.child::<Shelf>(&number.into())).is_none())
    }

    /// Pays the stall one coin at a time, until it has `goal`. Returns how many that took.
    #[event]
    fn pay_until(&self, goal: u64) -> u64 {
        let mut coins = 1;
        while self.stall().take_coin() < goal {
            coins += 1;
        }
        coins
    }

    /// Has the stall sell from its first shelf, one thing at a time. Returns how many that shelf has sold.
    #[event]
    fn sell(&self, things: u64) -> u64 {
        self.stall().sell(things)
    }

    /// Pays a stall that it has just closed.
    #[event]
    fn pay_too_late(&self) -> u64 {
        let stall = self.stall();
        self.stalls.delete("0");
        stall.take_coin()
    }
}

#[loom::events]
impl Stall {
    #[internal]
    fn add_shelf(&self, name: Name) {
        self.shelves.create(&name);
    }

    #[internal]
    fn roll(&self, cx: &Cx) -> u64 {
        cx.random_below(1 << 50)
    }

    #[internal]
    fn take_coin(&self) -> u64 {
        self.till.set(self.till.get() + 1);
        self.till.get()
    }

    #[internal]
    fn sell(&self, things: u64) -> u64 {
        let shelf = self.shelves.get_or_create(&0.into());
        (0..things).map(|_| shelf.sell_one()).max().unwrap_or(0)
    }
}

#[loom::events]
impl Shelf {
    #[internal]
    fn sell_one(&self) -> u64 {
        self.sold.set(self.sold.get() + 1);
        self.sold.get()
    }
}
