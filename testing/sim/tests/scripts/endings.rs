//! Every accepted call ends: no read, move or slow callee starves behind other work, or waits for a shard that it does not need.

use std::time::Duration;

use loom_sim::{EventHandle, Shape, Simulation, Violation};
use serde_json::{Value, json};

use crate::belfry::{Belfry, NORTH, SOUTH};
use crate::stage::*;

mod application {
    use loom::prelude::*;

    #[loom::context]
    pub(super) struct Town {
        towers: Children<Tower>,
    }

    #[loom::context(owner = [Town, Self])]
    struct Tower {
        coins: Value<u64>,
        stones: Map<u32, String>,
        towers: Children<Tower>,
    }

    #[loom::events]
    impl Town {
        #[event]
        fn build(&self, tower: Name) {
            self.towers.get_or_create(&tower).crown();
        }

        #[event(read_only)]
        fn audit(&self, rounds: u64) -> u64 {
            (0..rounds).flat_map(|round| self.towers.at_once(|tower| tower.count(round))).sum()
        }

        #[query(home = me, allow = true)]
        fn compare(cx: &Cx<Self>, me: Address<Tower>, others: Vec<Address<Tower>>) -> Vec<Option<u64>> {
            cx.at_once(others.iter().chain([&me]), |tower| cx.owned(tower).map(|tower| tower.count(0)))
        }

        #[event]
        fn employ(&self, bytes: usize) -> usize {
            self.towers.get("north").map_or(0, |tower| tower.work(bytes).len())
        }

        #[event]
        fn pay_later(&self, cx: &Cx<Self>, towers: Vec<Name>, timers: u64) {
            (0..timers)
                .for_each(|timer| cx.timer(&format!("{timer}-{timers}")).after(super::ms(100)).pay(towers.clone()));
        }

        #[event]
        fn pay(&self, cx: &Cx<Self>, towers: Vec<Name>) {
            cx.at_once(&towers, |tower| self.towers.get(tower).map(|tower| tower.pay_top()));
        }
    }

    #[loom::events]
    impl Tower {
        #[event]
        fn earn(&self) {
            self.coins.update(|coins| *coins += 1);
        }

        #[event]
        fn pile(&self, stones: u32) {
            (0..stones).for_each(|stone| _ = self.stones.insert(&stone, "x".repeat(1000)));
        }

        #[internal]
        fn crown(&self) {
            self.towers.create(&loom::name!("top"));
        }

        #[internal]
        fn pay_top(&self) {
            self.towers.at_once(|top| top.earn());
        }

        #[internal]
        fn count(&self, round: u64) -> u64 {
            self.coins.get() + round
        }

        #[internal]
        fn work(&self, bytes: usize) -> String {
            self.earn();
            "x".repeat(bytes)
        }
    }
}

type Town = Simulation<Belfry<application::Town>>;

fn shape() -> Shape {
    let mut shape = Shape { latency: ms(1), ..Shape::of(7) };
    shape.tuning.stopwatch = Some(loom_sim::stopwatch);
    shape.tuning.is_balancing_off = true;
    // The check of stages takes a turn for a moment, so it can't judge slow calls.
    shape.tuning.slow_call = Duration::from_secs(3600);
    shape
}

fn town(shape: &Shape) -> Result<Town, Violation> {
    let mut town = Town::found(shape, 1)?;
    for (context, node) in [("/", WORLD), (NORTH, FIRST), (SOUTH, SECOND)] {
        town.place(&path(context), node)?;
    }
    Ok(town)
}

fn build(town: &mut Town, tower: &str, node: usize) -> Verdict {
    town.call(("/", "build", json!({"tower": tower})))?;
    town.place(&path(&format!("/tower:{tower}")), node)
}

/// How long the events take to commit, or a little over 10 s. `meanwhile` is done every 10 ms.
fn time_of(town: &mut Town, events: &[EventHandle], mut meanwhile: impl FnMut(&mut Town)) -> Duration {
    let began = town.cluster.time();
    while !events.iter().all(|&event| town.outcome(event).is_some_and(committed))
        && town.cluster.time() - began <= ms(10_000)
    {
        meanwhile(town);
        town.run_for(ms(10)).unwrap();
    }
    town.cluster.time() - began
}

/// Audits while a tower of so many KB is written. Returns the most writes that were open at once.
fn audit_amid_writes(stones: u32, snapshot_bytes: usize) -> Result<usize, Violation> {
    let mut shape = shape();
    (shape.tuning.memory.snapshot_reads, shape.tuning.resident_bytes) = (snapshot_bytes, 1 << 30);
    shape.tuning.replicas.checkpoint_log_bytes = 64 << 20;
    let (mut town, mut open, mut most) = (town(&shape)?, Vec::new(), 0);
    town.call((NORTH, "pile", json!({"stones": stones})))?;
    let audit = town.send(("/", "audit", json!({"rounds": 100})));
    let took = time_of(&mut town, &[audit], |town| {
        open.retain(|&write| town.outcome(write).is_none());
        open.push(town.send((NORTH, "earn", json!({}))));
        most = most.max(open.len());
    });
    assert!(took < ms(3000), "the audit took {took:?}");
    town.finish().map(|()| most)
}

#[test]
fn a_snapshot_outlasts_small_writes_to_a_context_that_is_larger_than_its_memory() {
    assert!(audit_amid_writes(4000, 2 << 20).unwrap() <= 3, "writers have waited for the read");
}

#[test]
fn a_read_whose_snapshots_never_fit_their_memory_ends() {
    audit_amid_writes(100, 10 << 10).unwrap();
}

#[test]
fn long_reads_that_overlap_do_not_keep_a_context_from_moving() -> Verdict {
    let mut town = town(&shape())?;
    let mut audits = Vec::new();
    let mut read_for = |town: &mut Town, seconds: u64| {
        (0..seconds).try_for_each(|_| {
            audits.push(town.send(("/", "audit", json!({"rounds": 1200}))));
            town.run_for(ms(1000))
        })
    };
    read_for(&mut town, 2)?;
    let request = town.ask(GATEWAY, "move", json!({"context": NORTH, "node": "n4"}));
    read_for(&mut town, 6)?;
    assert_eq!(town.answer(request).map(|answer| answer.status), Some(200));
    assert!(time_of(&mut town, &audits, |_| {}) < ms(10_000));
    town.finish()
}

/// The failed node has another tower, or the query's target.
#[test]
fn a_query_waits_for_no_failed_node_that_has_none_of_its_contexts() -> Verdict {
    for failed in [SPARE, WORLD] {
        let mut town = town(&Shape { tolerate: 0, ..shape() })?;
        build(&mut town, "far", SPARE)?;
        let compare = |town: &mut Town, other| town.send(("/", "compare", json!({"me": NORTH, "others": [other]})));
        let first = compare(&mut town, SOUTH);
        town.reply(first)?;
        town.cluster.set_paused(failed, true);
        let other = compare(&mut town, "/tower:far");
        let mut all = Duration::ZERO;
        for _ in 0..100 {
            let query = compare(&mut town, SOUTH);
            let took = time_of(&mut town, &[query], |_| {});
            assert!(took < ms(400), "a query took {took:?} while n{failed} was paused");
            all += took;
        }
        assert!(all < ms(5000), "{all:?}");
        town.cluster.set_paused(failed, false);
        assert!(committed(&town.reply(other)?));
        town.finish()?;
    }
    Ok(())
}

#[test]
fn a_slow_callee_whose_result_is_larger_than_the_memory_for_answers_is_not_run_for_each_repeat() -> Verdict {
    let mut shape = shape();
    shape.tuning.memory.queues = 100 << 10;
    let mut town = town(&shape)?;
    town.cluster.slow_down("^work", ms(1100));
    let event = town.send(("/", "employ", json!({"bytes": 1 << 20})));
    let (took, runs) = (time_of(&mut town, &[event], |_| {}), town.cluster.slow_runs());
    assert!(took < ms(3000) && (1..=2).contains(&runs), "{runs} runs took {took:?}");
    town.finish()
}

/// Each runs up to the lock, and again when that is free.
#[test]
fn slow_callees_that_conflict_run_twice_each() -> Verdict {
    for (events, takes) in [(4, 800), (10, 120)] {
        let mut town = town(&shape())?;
        town.cluster.slow_down("^work", ms(takes));
        let handles = Vec::from_iter((0..events).map(|bytes| town.send(("/", "employ", json!({"bytes": bytes})))));
        let (took, runs) = (time_of(&mut town, &handles, |_| {}), town.cluster.slow_runs());
        assert!(
            took < ms(10_000) && (events..=2 * events).contains(&runs),
            "{events} events took {runs} runs and {took:?}"
        );
        town.finish()?;
    }
    Ok(())
}

#[test]
#[should_panic(expected = "core-8")]
fn slow_callees_that_conflict_run_once_each() {
    let mut town = town(&shape()).unwrap();
    town.cluster.slow_down("^work", ms(80));
    let handles = Vec::from_iter((0..10).map(|bytes| town.send(("/", "employ", json!({"bytes": bytes})))));
    assert!(time_of(&mut town, &handles, |_| {}) < ms(10_000));
    assert_eq!(town.cluster.slow_runs(), 10, "core-8: only a run finds its lock");
}

/// Ten towers on two nodes, and the event that pays those and `more`.
fn sweep(town: &mut Town, more: &[&str]) -> Result<(&'static str, &'static str, Value), Violation> {
    let mut towers = Vec::from_iter((0..10).map(|tower| tower.to_string()));
    towers.iter().zip([FIRST, SECOND].into_iter().cycle()).try_for_each(|(tower, node)| build(town, tower, node))?;
    towers.extend(more.iter().map(ToString::to_string));
    Ok(("/", "pay", json!({"towers": towers})))
}

/// The others need it themselves, or through a callee.
#[test]
fn a_sweep_does_not_wait_behind_those_that_need_a_failed_node() -> Verdict {
    for lost in ["/tower:far", "/tower:far/tower:top"] {
        let mut town = town(&Shape { tolerate: 0, ..shape() })?;
        build(&mut town, "far", FIRST)?;
        town.place(&path(lost), SPARE)?;
        let (doomed, sound) = (sweep(&mut town, &["far"])?, sweep(&mut town, &[])?);
        town.call(doomed.clone())?;
        town.run_for(ms(100))?;
        town.cluster.set_paused(SPARE, true);
        for _ in 0..50 {
            town.send(doomed.clone());
            town.run_for(ms(50))?;
        }
        let event = town.send(sound);
        let took = time_of(&mut town, &[event], |_| {});
        assert!(took < ms(400), "it took {took:?} without {lost}");
        town.finish()?;
    }
    Ok(())
}

#[test]
fn sweeps_do_not_rest_while_they_hold_nobody_up() -> Verdict {
    let mut town = town(&shape())?;
    let event = sweep(&mut town, &[])?;
    let began = town.cluster.time();
    for _ in 0..50 {
        let handle = town.send(event.clone());
        town.reply(handle)?;
    }
    let one_by_one = town.cluster.time() - began;
    let handles = Vec::from_iter((0..50).map(|_| town.send(event.clone())));
    let together = time_of(&mut town, &handles, |_| {});
    assert!(together <= one_by_one, "{together:?} together, and {one_by_one:?} one by one");
    town.finish()
}

/// Returns whether the first tower has been paid so often.
fn is_paid(town: &mut Town, times: u64) -> Result<bool, Violation> {
    let query = town.send(("/", "compare", json!({"me": "/tower:0/tower:top", "others": []})));
    let paid = town.reply(query)?;
    Ok(matches!(paid, loom_protocol::Outcome::Ok(_, coins) if coins.to_value() == Ok([times])))
}

/// With ten towers, each is a sweep.
#[test]
fn timers_that_fall_due_together_and_conflict_on_other_shards_all_fire_and_keep_no_client_out() -> Verdict {
    for towers in [3, 10] {
        let mut town = town(&shape())?;
        sweep(&mut town, &[])?;
        let towers = Vec::from_iter((0..towers).map(|tower| tower.to_string()));
        town.call(("/", "pay_later", json!({"towers": towers, "timers": 600})))?;
        town.run_for(ms(500))?;
        let event = town.send(("/", "pay", json!({"towers": towers})));
        let took = time_of(&mut town, &[event], |_| {});
        assert!(took < ms(1000), "a client has waited for {took:?}");
        town.run_for(ms(18_000))?;
        assert!(is_paid(&mut town, 601)?);
        town.finish()?;
    }
    Ok(())
}

#[test]
fn a_timer_does_not_wait_behind_those_that_need_a_failed_node() -> Verdict {
    for (lost, timers) in [("/tower:far", 300), ("/tower:far/tower:top", 8)] {
        let mut town = town(&Shape { tolerate: 0, ..shape() })?;
        ["0", "far"].into_iter().try_for_each(|tower| build(&mut town, tower, FIRST))?;
        town.place(&path(lost), SPARE)?;
        town.run_for(ms(100))?;
        town.cluster.set_paused(SPARE, true);
        town.send(("/", "pay_later", json!({"towers": ["0", "far"], "timers": timers})));
        town.run_for(ms(20))?;
        town.send(("/", "pay_later", json!({"towers": ["0"], "timers": 1})));
        town.run_for(ms(2000))?;
        assert!(is_paid(&mut town, 1)?, "without {lost}");
        town.finish()?;
    }
    Ok(())
}
