//! What an event leaves for later: follow-ups and timers.

use std::time::Duration;

use loom::prelude::*;
use loom::testing::{START_MS, Sandbox, json};

use crate::name;

const SECOND: Duration = Duration::from_secs(1);

#[loom::refusal]
enum Refusal {
    Odd,
}

#[loom::context]
struct Town {
    houses: Children<House>,
}

#[loom::context(owner = Town)]
struct House {
    diary: Outputs<String>,
}

#[loom::events]
impl Town {
    #[event]
    fn build(&self, house: Name) {
        self.houses.create(&house);
    }

    #[event]
    fn raze(&self, house: Name) {
        self.houses.delete(&house);
    }
}

#[loom::events]
impl House {
    #[event]
    fn post(&self, cx: &Cx, to: Address<Self>, numbers: Vec<u8>, #[default] fail: bool) -> Result<(), Refusal> {
        numbers.into_iter().for_each(|number| cx.send(&to).letter(number));
        if fail { Err(Refusal::Odd) } else { Ok(()) }
    }

    #[internal]
    fn letter(&self, cx: &Cx, number: u8) -> Result<(), Refusal> {
        self.diary.emit(format!("{number} from {}", cx.caller().subject));
        if number % 2 == 1 { Err(Refusal::Odd) } else { Ok(()) }
    }

    #[on_rejected]
    fn lost(&self, undelivered: &Undelivered) {
        self.diary.emit(format!("{} at {}: {}", undelivered.event(), undelivered.to(), undelivered.rejection().code));
    }

    #[on_rejected(House::letter)]
    fn returned(&self, undelivered: &Undelivered, number: u8) {
        self.diary.emit(format!("{number} came back: {}", undelivered.rejection().code));
    }

    #[event]
    fn wake(&self, cx: &Cx, house: Address<Self>) {
        cx.send(&house).ring("knock");
    }

    #[event]
    fn wind(&self, cx: &Cx<Self>, timer: &str, delay: Duration, repeat: bool) {
        let alarm = if repeat { cx.timer(timer).every(delay) } else { cx.timer(timer).after(delay) };
        alarm.ring(timer);
    }

    #[event]
    fn flood(&self, cx: &Cx<Self>, timers: bool) {
        for number in 0..=100_000 {
            match timers {
                true => cx.timer(&number.to_string()).after(SECOND).ring(""),
                false => cx.send(&cx.address()).ring(""),
            }
        }
    }

    #[event]
    fn stop(&self, cx: &Cx<Self>, timer: &str) -> bool {
        cx.timer(timer).cancel()
    }

    #[internal]
    fn ring(&self, cx: &Cx, what: &str) {
        self.diary.emit(format!("{what} at {}", (cx.now_ms() - START_MS) / 1000));
    }
}

const A: &str = "/house:a";
const B: &str = "/house:b";

fn town() -> Sandbox<Town> {
    let town = Sandbox::<Town>::new();
    town.root().build(name("a"));
    town.root().build(name("b"));
    town
}

#[test]
fn follow_ups_leave_on_commit_arrive_in_order_and_come_back_if_rejected() {
    let town = town();
    town.call(A, "post", json!({"to": B, "numbers": [8], "fail": true})).unwrap_err();
    town.call(A, "post", json!({"to": B, "numbers": [4, 3, 2]})).unwrap();
    town.call(A, "post", json!({"to": "/house:none", "numbers": [6]})).unwrap();
    town.call(A, "wake", json!({"house": "/house:none"})).unwrap();
    assert_eq!(town.outputs(B), ["4 from /house:a", "2 from /house:a"]);
    let reports = ["3 came back: odd", "6 came back: no_such_context", "ring at /house:none: no_such_context"];
    assert_eq!(town.outputs(A), reports);
}

#[test]
fn timers_fire_once_or_repeat_and_can_be_replaced_or_cancelled() {
    let town = town();
    let house = || town.at::<House>(A);
    house().wind("tea", SECOND, false);
    house().wind("tea", 3 * SECOND, false);
    house().wind("clock", 2 * SECOND, true);
    house().wind("never", SECOND, false);
    assert!(house().stop("never"));
    town.advance(5 * SECOND);
    assert!(house().stop("clock") && !house().stop("tea"));
    town.advance(60 * SECOND);
    assert_eq!(town.outputs(A), ["clock at 2", "tea at 3", "clock at 4"]);
}

#[test]
fn timers_die_with_their_context() {
    let town = town();
    town.at::<House>(A).wind("tea", SECOND, false);
    town.root().raze(name("a"));
    town.root().build(name("a"));
    town.advance(5 * SECOND);
    assert!(town.outputs(A).is_empty());
}

#[test]
fn too_many_timers_or_follow_ups_reject_the_event_and_name_the_limit() {
    for (timers, limit) in [(true, "TIMERS"), (false, "PENDING_FOLLOW_UPS")] {
        let declined = town().call(A, "flood", json!({ "timers": timers })).unwrap_err();
        assert!(declined.code == "handler_failed" && declined.message.contains(limit), "{declined}");
    }
}
