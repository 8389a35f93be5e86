//! A shared table and heroes with unique names, and no facts, so that nothing passes between shards unasked but the table.

use loom::prelude::*;

#[loom::data]
struct Price(u32);

impl loom::Row for Price {
    type Key = u32;
    const TABLE: &str = "prices";
}

#[loom::context]
struct World {
    rooms: Children<Room>,
    prices: Shared<Price>,
}

#[loom::context(owner = World)]
struct Room {
    heroes: Children<Hero>,
    returned: Counter,
}

#[loom::context(owner = Room, unique)]
struct Hero {
    coins: Counter,
}

#[loom::events]
impl World {
    #[event]
    fn open(&self, room: Name) {
        self.rooms.create(&room);
    }

    #[event]
    fn publish(&self, price: u32) {
        self.prices.stage(&0, Price(price));
        self.prices.publish();
    }

    #[event]
    fn raise(&self, cx: &Cx<Self>, hero: Address<Hero>) -> bool {
        cx.create_unique(&hero).is_some()
    }

    /// Tells `detach` of one room and has the hero arrive at another, or the same. Gives where the event then finds the hero.
    #[event(home = from)]
    fn travel(
        cx: &Cx<Self>,
        hero: Name,
        from: Address<Room>,
        told: Address<Room>,
        to: Address<Room>,
    ) -> Option<Address<Hero>> {
        cx.owned(&to)?.arrive(cx.owned(&from)?.leave(&hero, &told)?);
        cx.address_of(&hero)
    }

    #[query]
    fn seek(&self, cx: &Cx<Self>, hero: Name) -> Option<Address<Hero>> {
        cx.address_of(&hero)
    }
}

#[loom::events]
impl Room {
    #[event]
    fn price(&self, cx: &Cx) -> Option<u32> {
        Some(cx.shared::<Price>().get(&0)?.0)
    }

    #[event]
    fn pay(&self, cx: &Cx, hero: Name) {
        cx.send_named::<Hero>(&hero).earn();
    }

    #[on_rejected(Hero::earn)]
    fn take_back(&self) {
        self.returned.add(1);
    }

    #[query]
    fn returned(&self) -> i64 {
        self.returned.get()
    }

    #[internal]
    fn leave(&self, hero: &Name, to: &Address<Self>) -> Option<Parcel<Hero>> {
        self.heroes.detach(hero, to)
    }

    #[internal]
    fn arrive(&self, hero: Parcel<Hero>) {
        assert!(self.heroes.attach(hero).is_ok(), "a name is unique");
    }
}

#[loom::events]
impl Hero {
    #[internal]
    fn earn(&self) {
        self.coins.add(1);
    }

    #[query]
    fn coins(&self) -> i64 {
        self.coins.get()
    }
}

fn main() -> std::process::ExitCode {
    loom::main::<World>()
}
