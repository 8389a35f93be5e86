//! Repeating timers that have missed periods.

use std::time::Duration;

use loom::prelude::*;
use loom::testing::{START_MS, Sandbox, json};

use crate::name;

const PERIOD: Duration = Duration::from_millis(50);

#[loom::context]
struct Arena {
    units: Children<Unit>,
    ticks: Outputs<(u64, u64)>,
}

#[loom::context(owner = Arena)]
struct Unit {
    age: Counter,
}

#[loom::events]
impl Arena {
    #[event]
    fn open(&self, cx: &Cx<Self>, skips: bool) {
        self.units.create(&name("a"));
        let timer = cx.timer("tick");
        if skips { timer.every(PERIOD) } else { timer.every_without_skipping(PERIOD) }.tick();
    }

    #[internal]
    fn tick(&self, cx: &Cx) {
        self.ticks.emit((cx.now_ms() - START_MS, cx.missed_periods()));
        self.units.at_once(|unit| unit.grow());
    }
}

#[loom::events]
impl Unit {
    #[event]
    fn grow(&self, cx: &Cx) -> i64 {
        self.age.add(1 + cx.missed_periods() as i64);
        self.age.get()
    }
}

#[test]
fn a_timer_skips_what_it_missed_tells_every_context_how_much_and_keeps_its_beat() {
    for arena in [Sandbox::<Arena>::new(), Sandbox::together()] {
        arena.root().open(true);
        arena.advance(PERIOD);
        arena.jump(Duration::from_millis(86_400_020));
        arena.advance(PERIOD);
        assert_eq!(arena.outputs("/"), [json!([50, 0]), json!([86_400_070, 1_727_999]), json!([86_400_100, 0])]);
        assert_eq!(arena.at::<Unit>("/unit:a").grow(), 1_728_002 + 1);
    }
}

#[test]
fn one_that_asks_for_every_period_gets_them_all() {
    let arena = Sandbox::<Arena>::new();
    arena.root().open(false);
    arena.jump(3 * PERIOD);
    assert_eq!(arena.outputs("/"), vec![json!([150, 0]); 3]);
}
