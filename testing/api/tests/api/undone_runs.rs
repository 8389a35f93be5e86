//! The runs of a handler that wait for other shards, and are undone: what they see, and how much they do.

use std::cell::Cell;

use loom::prelude::*;
use loom::testing::{Sandbox, json};

thread_local! {
    static COUNT: Cell<u64> = const { Cell::new(0) };
}

#[loom::context]
struct Guild {
    members: Children<Member>,
    pool: Value<u64>,
}

#[loom::context(owner = Guild)]
struct Member {
    gold: Value<u64>,
}

#[loom::events]
impl Guild {
    #[event]
    fn found(&self, members: u64) {
        (0..members).for_each(|number| self.members.get_or_create(&number.into()).pay(0));
    }

    /// Counts the gold for which it has gone on to work.
    #[event]
    fn sell(&self, prices: Vec<u64>) {
        for (number, price) in (0_u64..).zip(prices) {
            self.members.get_or_create(&number.into()).pay(price);
            COUNT.set(COUNT.get() + price);
        }
    }

    #[event]
    fn sell_to_all(&self, price: u64) {
        self.members.at_once(|member| member.pay(price));
        COUNT.set(COUNT.get() + price);
    }

    #[event]
    fn share_out(&self, pool: u64) -> u64 {
        self.pool.set(pool);
        self.members.at_once(|member| self.pool.set(self.pool.get() - member.take(self.pool.get())));
        self.pool.get()
    }
}

#[loom::events]
impl Member {
    #[internal]
    fn pay(&self, price: u64) {
        self.gold.set(self.gold.get().checked_sub(price).expect("too little gold"));
    }

    /// Counts its runs.
    #[internal]
    fn take(&self, pool: u64) -> u64 {
        COUNT.set(COUNT.get() + 1);
        self.gold.set(pool.min(1));
        pool.min(1)
    }
}

fn work_for_unpaid(prices: &[u64]) -> u64 {
    let world = Sandbox::<Guild>::new();
    world.root().found(prices.len() as u64);
    let declined = world.call("/", "sell", json!({"prices": prices})).unwrap_err();
    assert!(declined.to_string().contains("too little gold"), "{declined}");
    COUNT.take()
}

#[test]
fn a_caller_does_not_go_on_past_a_call_that_fails() {
    assert_eq!(work_for_unpaid(&[5000]), 0);
    assert_eq!(work_for_unpaid(&[0, 0, 0, 0, 0, 0, 0, 5000]), 0);
}

#[test]
fn a_caller_does_not_go_on_past_an_at_once_in_which_a_call_fails() {
    let world = Sandbox::<Guild>::new();
    world.root().found(20);
    let declined = world.call("/", "sell_to_all", json!({"price": 5000})).unwrap_err();
    assert!(declined.to_string().contains("too little gold"), "{declined}");
    assert_eq!(COUNT.take(), 0);
}

#[test]
#[should_panic(expected = "it has worked for gold that was not paid")]
fn a_long_loop_does_not_go_on_past_a_call_that_fails() {
    assert_eq!(work_for_unpaid(&[0, 0, 0, 0, 0, 0, 0, 0, 5000]), 0, "it has worked for gold that was not paid");
}

#[test]
fn items_that_depend_on_each_other_make_a_linear_number_of_calls() {
    for members in [20, 200] {
        let world = Sandbox::<Guild>::new();
        world.root().found(members);
        assert_eq!(world.root().share_out(1000), 1000 - members);
        let calls = COUNT.take();
        assert!(calls < 20 * members, "{calls} calls to {members} members");
    }
}
