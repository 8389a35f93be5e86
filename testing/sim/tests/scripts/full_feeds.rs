//! A shard that can't reach a feed keeps every fact, and has the events wait that would record more.

use loom_engine::Standalone;
use loom_lane::Tuning;
use loom_protocol::backup::{self, Import, Restore};
use loom_protocol::{Caller, Encoding, ErrorCode, Outcome, Payload, Role};
use loom_rescue::Rescue;
use loom_sim::{Shape, Simulation, Violation};
use serde_json::{Value, json};

use crate::belfry::Belfry;
use crate::rolling::{call, result, send};
use crate::stage::{Verdict, is_between_shards, ms, path};

mod build {
    use std::time::Duration;

    use loom::prelude::*;

    #[loom::data]
    struct Film(String);

    impl loom::Fact for Film {
        const FEED: &str = "films";
    }

    #[loom::context]
    pub(super) struct Town {
        studios: Children<Studio>,
        orders: Counter,
    }

    #[loom::context(owner = Town)]
    struct Studio {
        films: Feed<Film>,
        made: Counter,
    }

    #[loom::events]
    impl Town {
        #[event]
        fn build(&self) {
            self.studios.create(&loom::name!("a"));
        }

        #[event]
        fn order(&self) {
            self.orders.add(1);
            self.studios.at_once(|studio| studio.film(1));
        }

        #[event]
        fn order_later(&self, cx: &Cx<Self>) {
            cx.timer("order").after(Duration::from_millis(1)).order();
        }

        #[query]
        fn orders(&self) -> i64 {
            self.orders.get()
        }

        #[event]
        fn write(&self, cx: &Cx, studio: Address<Studio>) {
            cx.send(&studio).film(1);
        }
    }

    #[loom::events]
    impl Studio {
        #[event]
        fn film(&self, bytes: usize) {
            self.made.add(1);
            self.films.push(Film("x".repeat(bytes)));
        }

        #[event]
        fn plan(&self, cx: &Cx<Self>) {
            cx.timer("film").after(Duration::from_millis(1)).film(1);
        }

        #[query]
        fn made(&self) -> i64 {
            self.made.get()
        }
    }
}

type Town = Simulation<Belfry<build::Town>>;

const FILMS: &str = "/loom.feed:films";
const STUDIO: &str = "/studio:a";

fn ask(town: &mut Town, to: &str, event: &str, args: Value) -> Result<Outcome, Violation> {
    let call = call(town, &format!("at{}", town.cluster.time().0), (to, event, args));
    send(town, 0, &call)
}

fn get(town: &mut Town, to: &str, event: &str) -> Result<Value, Violation> {
    Ok(result(&ask(town, to, event, json!({}))?))
}

fn waits_for_the_feed(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Error(it) if it.code == ErrorCode::Unavailable && it.message.contains("films"))
}

/// The root is at node 0, the studio at node 1 and the feed, which is out of reach, at node 3. Gives the number of films.
fn with_a_full_spool() -> Result<(Town, u64), Violation> {
    let mut town = Town::found(&Shape { tolerate: 0, tuning: Tuning::default(), ..Shape::of(4) }, 1)?;
    get(&mut town, "/", "build")?;
    result(&ask(&mut town, STUDIO, "film", json!({"bytes": 1}))?);
    town.run_for(ms(2000))?;
    for (context, node) in [("/", 0), (STUDIO, 1), (FILMS, 3)] {
        town.place(&path(context), node)?;
    }
    town.cluster.hold(|packet| packet.to == 3 && is_between_shards(packet));
    for made in 1..140 {
        if waits_for_the_feed(&ask(&mut town, STUDIO, "film", json!({"bytes": 1_000_000}))?) {
            assert!(made > 130, "only {made} were taken");
            return Ok((town, made));
        }
    }
    panic!("no event was refused");
}

fn assert_all_arrive(town: &mut Town, made: u64) -> Verdict {
    town.cluster.stop_holding();
    town.run_for(ms(40_000))?;
    result(&ask(town, STUDIO, "film", json!({"bytes": 1}))?);
    town.run_for(ms(1000))?;
    assert_eq!(get(town, STUDIO, "made")?, made + 1);
    let (mut cursor, mut read) = (Value::Null, 0);
    while read <= made {
        let mut batch = result(&ask(town, FILMS, "loom.feed.read", json!({"consumer": "ada", "cursor": cursor}))?);
        let records = batch["records"].as_array().unwrap().len() as u64;
        assert!(records > 0 && batch["missed"] == 0, "after {read} records, {} are missed", batch["missed"]);
        (cursor, read) = (batch["cursor"].take(), read + records);
        assert_eq!(batch["behind"], made + 1 - read);
    }
    assert_eq!(town.dead_letters()?, [Value::Null; 0]);
    Ok(())
}

#[test]
fn calls_are_refused_and_timers_and_follow_ups_wait_until_the_feed_is_back() -> Verdict {
    let (mut town, made) = with_a_full_spool()?;
    assert!(waits_for_the_feed(&ask(&mut town, "/", "order", json!({}))?));
    get(&mut town, STUDIO, "plan")?;
    result(&ask(&mut town, "/", "write", json!({"studio": STUDIO}))?);
    town.run_for(ms(5000))?;
    assert_eq!([get(&mut town, STUDIO, "made")?, get(&mut town, "/", "orders")?], [made, 0]);
    assert_all_arrive(&mut town, made + 2)
}

#[test]
fn a_new_leader_and_a_new_shard_know_that_there_is_no_room() -> Verdict {
    let (mut town, made) = with_a_full_spool()?;
    town.cluster.kill(1);
    town.cluster.start(1);
    town.run_for(ms(5000))?;
    assert!(waits_for_the_feed(&ask(&mut town, STUDIO, "film", json!({"bytes": 1}))?));
    town.place(&path(STUDIO), 2)?;
    town.run_for(ms(1000))?;
    assert!(waits_for_the_feed(&ask(&mut town, STUDIO, "film", json!({"bytes": 1}))?));
    assert_all_arrive(&mut town, made)
}

#[test]
fn a_feed_that_comes_to_a_shard_without_room_takes_its_facts() -> Verdict {
    let (mut town, made) = with_a_full_spool()?;
    town.cluster.stop_holding();
    town.place(&path(FILMS), 1)?;
    assert_all_arrive(&mut town, made)
}

/// A restore runs upgrades before it wakes anything, and those may record.
#[test]
fn facts_that_a_restore_has_yet_to_wake_hold_up_no_event() -> Verdict {
    fn run(world: &mut Standalone, to: &str, event: &str, args: &impl serde::Serialize) -> Value {
        let args = Payload::from_value(Encoding::Binary, args).unwrap();
        result(&world.call(&Caller::new("restorer", Role::Operator), &path(to), event, args))
    }

    let (mut town, made) = with_a_full_spool()?;
    let rescued = town.cluster.rescue();
    let world = &mut Standalone::new(loom::application::<build::Town>(), town.cluster.unix_ms());
    for parts in rescued.chunks.clone() {
        let restore = Restore { id: 1, run: 0, extent: Rescue::extent() };
        run(world, "/", backup::IMPORT, &Import { stamp: rescued.stamp, at: None, stopped_at: None, parts, restore });
    }
    for _ in 0..2 {
        run(world, STUDIO, "film", &json!({"bytes": 1}));
    }
    for sleeper in rescued.chunks.iter().flatten().filter(|part| part.sleeps) {
        run(world, "/", backup::WAKE, &[&sleeper.context]);
    }
    world.advance(ms(1000));
    let batch = run(world, FILMS, "loom.feed.read", &json!({"consumer": "ada"}));
    assert_eq!(batch["records"].as_array().unwrap().len() as u64 + batch["behind"].as_u64().unwrap(), made + 2);
    Ok(())
}

/// As every call that has to wait, it gets an outcome before its id expires.
#[test]
fn a_call_that_has_waited_for_half_a_retry_window_is_rejected() -> Verdict {
    let (mut town, made) = with_a_full_spool()?;
    let mut late = call(&town, "late", (STUDIO, "film", json!({"bytes": 1})));
    late.at -= Tuning::default().retry_window.as_millis() as u64 / 2 + 1000;
    let outcome = send(&mut town, 0, &late)?;
    assert!(matches!(&outcome, Outcome::Rejected(_, why) if why.code == "handler_failed"), "{outcome:?}");
    assert_all_arrive(&mut town, made)
}

/// The waiting event is the root's, on a shard that has room.
#[test]
fn a_timer_whose_callee_has_no_room_waits_through_a_failover_and_runs_once() -> Verdict {
    let (mut town, made) = with_a_full_spool()?;
    get(&mut town, "/", "order_later")?;
    town.run_for(ms(2000))?;
    town.cluster.kill(0);
    town.cluster.start(0);
    town.run_for(ms(5000))?;
    assert_eq!(get(&mut town, "/", "orders")?, 0);
    assert_all_arrive(&mut town, made + 1)?;
    assert_eq!(get(&mut town, "/", "orders")?, 1);
    Ok(())
}
