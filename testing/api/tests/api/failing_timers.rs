//! Timers whose handlers fail. What they were to do is not lost.

use std::time::Duration;

use loom::prelude::*;
use loom::testing::{Sandbox, json};

const PERIOD: Duration = Duration::from_secs(60);

#[loom::refusal]
enum Refusal {
    TooLate,
}

#[loom::context]
struct Lot {
    bids: Value<u32>,
    closings: Counter,
    periods: Counter,
    goods: Map<u32, String>,
}

#[loom::events]
impl Lot {
    #[event]
    fn open(&self, cx: &Cx<Self>, timer: String, note_bytes: usize) {
        cx.timer(&timer).after(PERIOD).close("x".repeat(note_bytes));
    }

    #[event]
    fn open_too_late(&self, cx: &Cx<Self>) {
        cx.timer("end").after(PERIOD).refuse();
    }

    #[event]
    fn start_clock(&self, cx: &Cx<Self>, skips: bool) {
        let timer = cx.timer("tick");
        if skips { timer.every(PERIOD) } else { timer.every_without_skipping(PERIOD) }.tick();
    }

    #[event]
    fn start_closing(&self, cx: &Cx<Self>) {
        cx.timer("close").every_without_skipping(PERIOD).close(String::new());
    }

    #[event]
    fn start_growing(&self, cx: &Cx<Self>, most_at_once: u64) {
        cx.timer("grow").every(PERIOD).grow(most_at_once);
    }

    /// Stands for a handler that works through each period, and so passes a limit if there are too many.
    #[internal]
    fn grow(&self, cx: &Cx, most_at_once: u64) {
        assert!(cx.missed_periods() <= most_at_once);
        self.periods.add(1 + cx.missed_periods() as i64);
    }

    #[event]
    fn stock(&self, bytes: usize) {
        self.goods.insert(&(self.goods.len() as u32), "x".repeat(bytes));
    }

    #[event]
    fn top_up(&self, bytes: usize) {
        self.goods.insert(&0, self.goods.get(&0).unwrap() + &"x".repeat(bytes));
    }

    #[event]
    fn sell_out(&self) {
        self.goods.clear();
    }

    #[event]
    fn set_bids(&self, bids: u32) {
        self.bids.set(bids);
    }

    #[internal]
    fn close(&self, _note: String) {
        self.closings.add((1 / self.bids.get()).into());
    }

    #[internal]
    fn refuse(&self) -> Result<(), Refusal> {
        Err(Refusal::TooLate)
    }

    #[internal]
    fn tick(&self, cx: &Cx) {
        self.periods.add((1 + cx.missed_periods() as i64) / i64::from(self.bids.get()));
    }
}

#[test]
fn a_timer_whose_handler_panics_is_kept_as_a_dead_letter() {
    let lot = Sandbox::<Lot>::new();
    lot.root().open("end".into(), 1);
    lot.advance(3 * PERIOD);
    let letters = lot.dead_letters();
    assert_eq!(letters.len(), 1);
    let members = ["to", "event", "args", "code"].map(|member| letters[0][member].clone());
    assert_eq!(members, [json!("/"), json!("close"), json!({"_note": "x"}), json!("handler_failed")]);
}

#[test]
fn a_timer_that_the_application_refuses_is_spent() {
    let lot = Sandbox::<Lot>::new();
    lot.root().open_too_late();
    lot.advance(3 * PERIOD);
    assert!(lot.dead_letters().is_empty());
}

#[test]
fn a_failing_timer_stays_set_once_its_context_has_too_many_dead_letters() {
    const TIMERS: i64 = 24;
    let lot = Sandbox::<Lot>::new();
    for timer in 0..TIMERS {
        lot.root().open(timer.to_string(), 1 << 20);
        lot.advance(PERIOD);
    }
    let kept = lot.dead_letters().len() as i64;
    assert_eq!(kept, 16, "16 MiB of them are kept");
    lot.root().set_bids(1);
    lot.advance(60 * PERIOD);
    assert_eq!(lot.inspect("/")["closings"], TIMERS - kept);
}

#[test]
fn a_repeating_timer_reports_the_periods_that_failed_as_missed() {
    for skips in [true, false] {
        let lot = Sandbox::<Lot>::new();
        lot.root().start_clock(skips);
        lot.advance(2 * PERIOD);
        lot.jump(3 * PERIOD);
        lot.root().set_bids(1);
        lot.advance(PERIOD);
        assert_eq!(lot.inspect("/")["periods"], 6);
        lot.advance(2 * PERIOD);
        assert_eq!(lot.inspect("/")["periods"], 8);
        assert!(lot.dead_letters().is_empty());
    }
}

#[test]
fn a_repeating_timer_that_fails_at_many_missed_periods_catches_up_in_parts() {
    for (most_at_once, outage) in [(100, 1000), (4, 10), (2, 50)] {
        let lot = Sandbox::<Lot>::new();
        lot.root().start_growing(most_at_once);
        lot.jump(outage * PERIOD);
        lot.advance(200 * PERIOD);
        assert_eq!(lot.inspect("/")["periods"], outage + 200);
    }
}

#[test]
fn a_repeating_timer_outlasts_a_time_in_which_its_context_is_full() {
    let lot = Sandbox::<Lot>::together();
    lot.root().start_clock(true);
    lot.root().stock(0);
    for (event, bytes) in [("stock", 1 << 20), ("stock", 1 << 14), ("stock", 1 << 8), ("top_up", 1)] {
        while lot.call("/", event, json!({"bytes": bytes})).is_ok() {}
    }
    lot.advance(1000 * PERIOD);
    lot.root().sell_out();
    lot.root().set_bids(1);
    lot.advance(100 * PERIOD);
    assert_eq!(lot.inspect("/")["periods"], 1100);
}

#[test]
fn each_period_of_a_timer_that_never_skips_gets_its_event_though_its_handler_fails_for_a_time() {
    let lot = Sandbox::<Lot>::new();
    lot.root().start_closing();
    lot.advance(5 * PERIOD);
    lot.root().set_bids(1);
    lot.advance(2 * PERIOD);
    assert_eq!(lot.inspect("/")["closings"], 7);
}
