//! The sandbox with a shard for each context, and with one for all.

use std::cell::Cell;
use std::time::Duration;

use loom::prelude::*;
use loom::testing::{Sandbox, json};

thread_local! {
    // These break the rules, to see how much of a handler is run.
    static RUNS: Cell<u32> = const { Cell::new(0) };
    static PROBES: Cell<u32> = const { Cell::new(0) };
}

#[loom::context]
struct Hive {
    bees: Children<Bee>,
    heard: Outputs<(String, u64, u64)>,
}

#[loom::context(owner = Hive, findable = true)]
struct Bee {
    flights: Counter,
}

#[loom::events]
impl Hive {
    #[event]
    fn hatch(&self, bee: Name, period_ms: u64) -> i64 {
        RUNS.set(RUNS.get() + 1);
        self.bees.get_or_create(&bee).start(period_ms)
    }

    /// Looks at ten numbers at a time.
    #[event]
    fn first_free_number(&self, cx: &Cx<Self>) -> u64 {
        let is_free = |number: u64| {
            PROBES.set(PROBES.get() + 1);
            cx.owned(&cx.address().child::<Bee>(&number.into())).is_none()
        };
        let mut first = 0;
        loop {
            match cx.at_once(first..first + 10, is_free).iter().position(|&is_free| is_free) {
                Some(place) => return first + place as u64,
                None => first += 10,
            }
        }
    }

    #[event(read_only)]
    fn flights(&self) -> i64 {
        self.bees.at_once(|bee| bee.flights()).into_iter().sum()
    }

    #[internal]
    fn hear(&self, cx: &Cx, pollen: u64) {
        self.heard.emit((cx.caller().subject.into(), cx.now_ms(), pollen ^ cx.random()));
    }
}

#[loom::events]
impl Bee {
    #[internal]
    fn start(&self, cx: &Cx<Self>, period_ms: u64) -> i64 {
        cx.timer("fly").every(Duration::from_millis(period_ms)).fly();
        self.flights.get()
    }

    #[internal]
    fn fly(&self, cx: &Cx) {
        self.flights.add(1);
        cx.send(&Address::<Hive>::root()).hear(cx.random());
    }

    #[event(read_only)]
    fn flights(&self) -> i64 {
        self.flights.get()
    }
}

#[test]
fn a_context_is_apart_from_its_owner_in_the_event_that_creates_it() {
    let runs_to_hatch = |hive: Sandbox<Hive>| {
        RUNS.set(0);
        hive.root().hatch(crate::name("first"), 1000);
        RUNS.get()
    };
    assert_eq!(runs_to_hatch(Sandbox::together()), 1);
    assert!(runs_to_hatch(Sandbox::new()) > 1);
}

#[test]
fn timers_and_follow_ups_have_the_same_order_times_and_random_numbers_in_both() {
    let heard = |hive: Sandbox<Hive>| {
        for bee in 0..10 {
            hive.root().hatch(bee.into(), 1000 * (1 + bee % 3));
        }
        hive.advance(Duration::from_secs(6));
        hive.outputs("/")
    };
    let together = heard(Sandbox::together());
    assert_eq!(together.len(), 4 * 6 + 3 * 3 + 3 * 2);
    assert_eq!(heard(Sandbox::new()), together);
}

#[test]
fn thousands_of_shards_can_wait_for_months() {
    const MONTH: Duration = Duration::from_secs(30 * 24 * 3600);
    let hive = Sandbox::<Hive>::new();
    for bee in 0..3000 {
        hive.root().hatch(bee.into(), MONTH.as_millis() as u64 + bee);
    }
    hive.advance(MONTH * 5 / 2);
    assert_eq!(hive.root().flights(), 6000);
    let found = hive.call("/", "loom.find", json!({"kind": "bee", "name": "2999"})).unwrap();
    assert_eq!(found["paths"], json!(["/bee:2999"]));
}

#[test]
fn a_search_in_batches_does_not_run_far_ahead_of_its_answers() {
    let hive = Sandbox::<Hive>::new();
    for bee in 0..25_u64 {
        hive.root().hatch(bee.into(), 1000);
    }
    assert_eq!(hive.root().first_free_number(), 25);
    assert!(PROBES.get() < 200, "{} names were looked at", PROBES.get());
}
