//! A root that works off its shops' orders. Every handler is deterministic, and takes a few milliseconds on any true state.

use std::time::{Duration, Instant};

use loom::prelude::*;

#[loom::context]
struct World {
    shops: Children<Shop>,
}

#[loom::context(owner = World)]
struct Shop {
    orders: Value<u64>,
    crate_size: Value<u64>,
}

/// Stands for any computation that takes so long.
fn compute(ms: u64) {
    let began = Instant::now();
    while began.elapsed() < Duration::from_millis(ms) {}
}

#[loom::events]
impl World {
    #[event]
    fn open(&self, shop: Name, orders: u64) {
        self.shops.get_or_create(&shop).order(orders);
    }

    /// Takes each shop's orders until it has none, and spends 2 ms on each. Returns how many there were.
    #[event]
    fn work_off(&self, shops: Vec<Name>) -> u64 {
        let mut done = 0;
        for shop in shops.iter().filter_map(|name| self.shops.get(name)) {
            while shop.take_order() {
                compute(2);
                done += 1;
            }
        }
        done
    }

    /// Gives each shop crates for four, and has it pack ten goods. Returns how many crates that took.
    #[event]
    fn ship(&self, shops: Vec<Name>) -> usize {
        let mut crates = 0;
        for shop in shops.iter().filter_map(|name| self.shops.get(name)) {
            shop.set_crate_size(4);
            crates += shop.pack(10).len();
        }
        crates
    }

    /// Takes so many orders, which fails if the shop has fewer, and then spends 2 ms on each.
    #[event]
    fn fulfil(&self, shop: Name, count: u64) {
        self.shops.get_or_create(&shop).take_orders(count);
        compute(2 * count);
    }
}

#[loom::events]
impl Shop {
    #[internal]
    fn order(&self, count: u64) {
        self.orders.update(|orders| *orders += count);
    }

    #[internal]
    fn take_order(&self) -> bool {
        let orders = self.orders.get();
        self.orders.set(orders.saturating_sub(1));
        orders > 0
    }

    #[internal]
    fn take_orders(&self, count: u64) {
        self.orders.set(self.orders.get().checked_sub(count).expect("too few orders"));
    }

    #[internal]
    fn set_crate_size(&self, size: u64) {
        self.crate_size.set(size);
    }

    #[internal]
    fn pack(&self, goods: u64) -> Vec<u64> {
        let (size, mut left, mut crates) = (self.crate_size.get(), goods, Vec::new());
        while left > 0 {
            compute(1);
            crates.push(left.min(size));
            left -= left.min(size);
        }
        crates
    }
}

fn main() -> std::process::ExitCode {
    loom::main::<World>()
}
