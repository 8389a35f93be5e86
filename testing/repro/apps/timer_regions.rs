//! Regions whose timers pay their rooms, for `checks/background/crowds_of_timers.py`.

use std::time::Duration;

use loom::prelude::*;

#[loom::context]
struct World {
    regions: Children<Region>,
}

#[loom::context(owner = World)]
struct Region {
    rooms: Children<Room>,
    rings: Counter,
    paid: Counter,
}

#[loom::context(owner = Region)]
struct Room {
    gold: Value<i64>,
}

#[loom::events]
impl World {
    #[event]
    fn open(&self, region: Name, rooms: u64) {
        self.regions.get_or_create(&region).build(rooms);
    }
}

#[loom::events]
impl Region {
    #[internal]
    fn build(&self, rooms: u64) {
        for room in 0..rooms {
            self.rooms.create(&room.into());
        }
    }

    /// Sets `count` timers for the same moment.
    #[event]
    fn alarm(&self, cx: &Cx<Self>, count: u64, ms: u64) {
        for timer in 0..count {
            cx.timer(&timer.to_string()).after(Duration::from_millis(ms)).ring();
        }
    }

    /// A period of 0 cancels them.
    #[event]
    fn beat(&self, cx: &Cx<Self>, count: u64, ms: u64) {
        for timer in (0..count).map(|timer| timer.to_string()) {
            if ms == 0 {
                cx.timer(&timer).cancel();
            } else {
                cx.timer(&timer).every(Duration::from_millis(ms)).ring();
            }
        }
    }

    #[internal]
    fn ring(&self) {
        self.rings.add(1);
        self.pay_all();
    }

    #[event]
    fn pay_all(&self) {
        self.paid.add(self.rooms.at_once(|room| room.pay(1)).len() as i64);
    }

    /// Uses no state.
    #[event]
    fn nod(&self) {}

    #[query]
    fn totals(&self) -> (i64, i64) {
        (self.rings.get(), self.paid.get())
    }

    #[query]
    fn audit(&self) -> (i64, Vec<i64>) {
        (self.paid.get(), self.rooms.at_once(|room| room.purse()))
    }
}

#[loom::events]
impl Room {
    #[event]
    fn pay(&self, gold: i64) -> i64 {
        self.gold.set(self.gold.get() + gold);
        self.gold.get()
    }

    #[query]
    fn purse(&self) -> i64 {
        self.gold.get()
    }
}

fn main() -> std::process::ExitCode {
    loom::main::<World>()
}
