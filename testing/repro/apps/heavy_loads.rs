//! An ordinary application for the `known_` checks.

use std::time::Duration;

use loom::prelude::*;

#[loom::context]
struct World {
    shops: Children<Shop>,
}

#[loom::context(owner = World)]
struct Shop {
    notes: Map<u64, Vec<u64>>,
    served: Counter,
}

/// About `kib` KiB that don't compress.
fn noise(cx: &Cx, kib: u64) -> Vec<u64> {
    (0..kib * 114).map(|_| cx.random_below(u64::MAX)).collect()
}

#[loom::events]
impl World {
    #[event]
    fn open(&self, shop: Name) {
        self.shops.create(&shop);
    }

    /// Opens so many shops, each of which sends `count` follow-ups to this one.
    #[event]
    fn rush(&self, shop: Address<Shop>, senders: u64, count: u64, ms: u64) {
        (0..senders).for_each(|n| self.shops.get_or_create(&n.into()).send_orders(shop.clone(), count, ms));
    }
}

#[loom::events]
impl Shop {
    /// Stores nothing, and has a result of 100 KiB.
    #[event(allow = true)]
    fn browse(&self, cx: &Cx) -> Vec<u64> {
        noise(cx, 100)
    }

    #[event]
    fn note(&self, cx: &Cx, key: u64) {
        self.notes.insert(&key, noise(cx, 4));
    }

    #[internal]
    fn send_orders(&self, cx: &Cx, shop: Address<Shop>, count: u64, ms: u64) {
        (0..count).for_each(|_| cx.send(&shop).serve(ms));
    }

    /// Sleeping stands for computing, so that the load is the same on every machine.
    #[event]
    fn serve(&self, ms: u64) {
        std::thread::sleep(Duration::from_millis(ms));
        self.served.add(1);
    }
}

fn main() -> std::process::ExitCode {
    loom::main::<World>()
}
