//! What must still work on a lane that has more calls than it can run.

use loom_sim::workloads::{Grove, GroveEvent, Step};
use loom_sim::{Shape, Simulation, Violation};
use serde_json::{Value, json};

use crate::stage::*;

const BUSY: &str = "/branch:a";
const OWNER: &str = "/branch:a/branch:c";
const LEAVES: usize = 12;

/// A call takes 10 ms.
fn slow_grove(is_balancing_off: bool) -> Result<Simulation<Grove>, Violation> {
    let mut shape = Shape::of(5);
    shape.tuning.stopwatch = Some(loom_sim::stopwatch);
    shape.tuning.is_balancing_off = is_balancing_off;
    let mut grove = Simulation::<Grove>::found(&shape, 1)?;
    grove.place(&path(BUSY), FIRST)?;
    grove.cluster.slow_down("run", ms(10));
    Ok(grove)
}

/// Has a new client call each of the branches, and lets so much time pass.
fn call_each(grove: &mut Simulation<Grove>, branches: &[&str], wait_ms: u64) -> Verdict {
    for branch in branches {
        let client = grove.add_client(Some(SPARE));
        grove.give_up_when_declined(client);
        grove.submit(client, GroveEvent::Run(path(branch), vec![Step::Add(1)]));
    }
    grove.run_for(ms(wait_ms))
}

fn node_of(grove: &mut Simulation<Grove>, context: &str) -> Result<Value, Violation> {
    Ok(grove.insist("where", json!({ "context": context }), |answer| answer.status == 200)?["node"].take())
}

#[test]
fn an_operator_is_answered_at_once_about_a_flooded_context() -> Verdict {
    let mut grove = slow_grove(true)?;
    (0..300).try_for_each(|_| call_each(&mut grove, &[BUSY; 3], 10))?;
    for (endpoint, asked) in ["status", "where", "inspect"].into_iter().flat_map(|it| [(it, FIRST), (it, SPARE)]) {
        let arguments = if endpoint == "status" { json!({}) } else { json!({ "context": BUSY }) };
        let request = grove.ask(asked, endpoint, arguments);
        (0..30).try_for_each(|_| call_each(&mut grove, &[BUSY; 3], 10))?;
        assert_eq!(grove.answer(request).map(|answer| answer.status), Some(200), "`{endpoint}` at n{asked}");
    }
    grove.finish()
}

#[test]
fn a_busy_owner_is_parted_from_children_that_its_calls_do_not_use() -> Verdict {
    let (mut grove, child) = (slow_grove(false)?, "/branch:a/branch:c");
    (0..300).try_for_each(|_| call_each(&mut grove, &[BUSY, child], 18))?;
    assert_ne!(node_of(&mut grove, BUSY)?, node_of(&mut grove, child)?);
    grove.finish()
}

fn leaf(number: usize) -> loom_protocol::Path {
    path(&format!("{OWNER}/branch:{number}"))
}

/// The children of [`OWNER`] live on three other nodes.
fn spread_grove(shape: &Shape) -> Result<Simulation<Grove>, Violation> {
    let mut grove = Simulation::<Grove>::found(shape, 1)?;
    grove.call(GroveEvent::Run(path(OWNER), (0..LEAVES).map(|leaf| Step::Create(leaf.to_string())).collect()))?;
    grove.place(&path(BUSY), 6)?;
    grove.place(&path(OWNER), 0)?;
    (0..LEAVES).try_for_each(|number| grove.place(&leaf(number), 1 + number % 3))?;
    Ok(grove)
}

#[test]
fn reads_that_overlap_without_end_do_not_keep_a_context_from_moving() -> Verdict {
    let mut grove = spread_grove(&Shape { latency: ms(1), ..Shape::of(7) })?;
    let read_for = |grove: &mut Simulation<Grove>, time_ms: u64| {
        (0..time_ms / 2).try_for_each(|_| {
            grove.send(GroveEvent::Survey(path(OWNER)));
            grove.run_for(ms(2))
        })
    };
    read_for(&mut grove, 100)?;
    let request = grove.ask(GATEWAY, "move", json!({ "context": leaf(0), "node": "n4" }));
    read_for(&mut grove, 1000)?;
    assert_eq!(grove.answer(request).map(|answer| answer.status), Some(200));
    grove.finish()
}

/// An owner writes to its twelve children every 20 ms, while their own calls keep three lanes a third busy.
#[test]
fn more_sweeps_than_can_commit_do_not_hold_up_the_contexts_that_they_lock() {
    let mut shape = Shape { latency: ms(2), ..Shape::of(7) };
    shape.tuning.stopwatch = Some(loom_sim::stopwatch);
    shape.tuning.is_balancing_off = true;
    let (mut grove, mut open) = (spread_grove(&shape).unwrap(), Vec::new());
    grove.cluster.slow_down("run", ms(1));
    for step in 0..200 {
        let client = grove.add_client(Some(GATEWAY));
        grove.give_up_when_declined(client);
        grove.submit(client, GroveEvent::Run(path(OWNER), vec![Step::Each(vec![Step::Mix(step)])]));
        for id in 1000 + 20 * step..1020 + 20 * step {
            let client = grove.add_client(Some(GATEWAY));
            let call = grove.submit(client, GroveEvent::Run(leaf(id as usize % LEAVES), vec![Step::Mix(id)]));
            open.push((call, grove.cluster.time()));
        }
        grove.run_for(ms(20)).unwrap();
        open.retain(|&(call, _)| grove.outcome(call).is_none());
        let wait = open.first().map_or(ms(0), |&(_, sent)| grove.cluster.time() - sent);
        assert!(wait < ms(100), "a child's call has waited for {wait:?}");
    }
    grove.finish().unwrap();
}

#[test]
fn sweeps_that_do_not_conflict_share_their_turns() -> Verdict {
    let mut grove = spread_grove(&Shape { latency: ms(2), ..Shape::of(7) })?;
    let mut calls = Vec::new();
    for _ in 0..400 {
        let client = grove.add_client(Some(GATEWAY));
        calls.push(grove.submit(client, GroveEvent::Run(path(OWNER), vec![Step::Each(vec![Step::Add(1)])])));
        grove.run_for(ms(5))?;
    }
    grove.run_for(ms(300))?;
    assert_eq!(calls.iter().filter(|&&call| grove.outcome(call).is_some_and(committed)).count(), calls.len());
    grove.finish()
}

#[test]
fn sweeps_that_outlast_their_turns_end() -> Verdict {
    let mut grove = spread_grove(&Shape { latency: ms(5), ..Shape::of(7) })?;
    let mut steps = vec![Step::Each(vec![Step::Add(1)])];
    steps.extend(vec![Step::Call("1".into(), vec![Step::Add(1)]); 100]);
    let calls = [(); 3].map(|()| {
        let client = grove.add_client(Some(GATEWAY));
        grove.submit(client, GroveEvent::Run(path(OWNER), steps.clone()))
    });
    grove.run_for(ms(8000))?;
    assert_eq!(calls.map(|call| grove.outcome(call).is_some_and(committed)), [true; 3]);
    grove.finish()
}
