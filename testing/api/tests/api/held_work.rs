//! A restore in place holds what it would repeat outside. However much that is, no event fails of it.

use std::time::Duration;

use loom::prelude::*;
use loom::testing::{START_MS, Value as Json, json};
use loom_engine::{Remedy, Standalone};
use loom_protocol::backup::{self, Extent, Import, Restore};
use loom_protocol::{Caller, Encoding, Outcome, Payload, Role};

const SECOND: Duration = Duration::from_secs(1);
const MILL: &str = "/mill:a";

#[loom::data]
struct Sack(String);

impl loom::Fact for Sack {
    const FEED: &str = "sacks";
}

#[loom::context]
struct Vale {
    mills: Children<Mill>,
}

#[loom::context(owner = Vale)]
struct Mill {
    sacks: Feed<Sack>,
    turns: Counter,
}

#[loom::events]
impl Vale {
    #[event]
    fn build(&self) {
        self.mills.get_or_create(&loom::name!("a")).start();
    }

    #[internal]
    fn hear(&self) {}
}

#[loom::events]
impl Mill {
    #[internal]
    fn start(&self, cx: &Cx<Self>) {
        cx.timer("turn").every_without_skipping(SECOND).turn();
    }

    #[internal]
    fn turn(&self, cx: &Cx) {
        self.sacks.push(Sack("x".repeat(1_000_000)));
        cx.send(&Address::<Vale>::root()).hear();
        self.turns.add(1);
    }

    #[event]
    fn turns(&self, cx: &Cx) -> i64 {
        cx.send(&Address::<Vale>::root()).hear();
        self.turns.get()
    }
}

fn call(vale: &mut Standalone, to: &str, event: &str, args: &impl serde::Serialize) -> Json {
    let args = Payload::from_value(Encoding::Binary, args).unwrap();
    match vale.call(&Caller::new("test", Role::Operator), &to.parse().unwrap(), event, args) {
        Outcome::Ok(_, result) => result.to_json().unwrap(),
        other => panic!("{event}: {other:?}"),
    }
}

/// A world in which the mill has just been restored from a backup that is so old.
fn restored_after(seconds: u64) -> Standalone {
    let mut vale = Standalone::new(loom::application::<Vale>(), START_MS);
    call(&mut vale, "/", "build", &json!({}));
    let (stamp, chunks) = vale.back_up(&MILL.parse().unwrap()).unwrap();
    let restore = Restore { extent: Extent::subtree(MILL.parse().unwrap()), ..Restore::default() };
    let import = Import { stamp, at: Some(START_MS), stopped_at: None, parts: chunks.concat(), restore };
    let mut vale = Standalone::new(loom::application::<Vale>(), START_MS + 1000 * seconds);
    call(&mut vale, MILL, backup::IMPORT_IN_PLACE, &import);
    call(&mut vale, MILL, backup::WAKE, &[MILL]);
    vale
}

#[test]
fn a_timer_runs_each_period_whose_facts_are_held_and_then_sends_as_before() {
    let vale = &mut restored_after(30);
    vale.advance(10 * SECOND);
    assert_eq!(call(vale, MILL, "turns", &json!({})), 40);
}

#[test]
fn at_the_bound_of_what_is_held_it_waits_for_the_operator_and_clients_go_on() {
    let vale = &mut restored_after(150);
    vale.advance(5 * SECOND);
    assert!((134..150).contains(&call(vale, MILL, "turns", &json!({})).as_u64().unwrap()));
    for letter in vale.dead_letters() {
        vale.remedy(&letter.id, Remedy::Discard);
    }
    vale.advance(5 * SECOND);
    assert_eq!(call(vale, MILL, "turns", &json!({})), 160);
}
