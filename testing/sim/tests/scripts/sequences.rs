//! Events that make one call to another shard after another, while other events and faults get in their way.

use loom_sim::workloads::{Method, Op, ProgramEvent, Programs, Target};
use loom_sim::{EventHandle, Shape, Simulation, Violation, node_name};
use serde_json::json;

use crate::stage::*;

const TOP: &str = "/node:a";
const MIDDLE: &str = "/node:a/node:a";
const BOTTOM: &str = "/node:a/node:a/node:a";
const BOTTOM_NODE: usize = 2;

/// Three contexts, each the owner of the next, on nodes of their own.
fn stage() -> Result<Simulation<Programs>, Violation> {
    stage_in(&Shape::of(7))
}

fn stage_in(shape: &Shape) -> Result<Simulation<Programs>, Violation> {
    let mut stage = Simulation::found(shape, 1)?;
    for (node, context) in [TOP, MIDDLE, BOTTOM].into_iter().enumerate() {
        stage.place(&path(context), node)?;
    }
    Ok(stage)
}

fn run(context: &str, ops: Vec<Op>) -> ProgramEvent {
    ProgramEvent::Run(path(context), ops)
}

fn call_child(ops: Vec<Op>) -> Op {
    Op::Call(Target::Child("a".parse().unwrap()), Method::Chained, ops)
}

/// Reads a value, and then makes calls whose arguments all depend on it.
fn sequence(calls: u32) -> Vec<Op> {
    vec![Op::Get, Op::Repeat(calls, vec![call_child(vec![Op::Get, Op::Random, Op::Set])])]
}

/// Changes the contexts' values every 2 ms, until the event has committed. It is a failure if that takes 10 s.
fn disturb(stage: &mut Simulation<Programs>, contexts: &[&str], event: EventHandle) -> Verdict {
    let clients: Vec<_> = contexts.iter().map(|_| stage.add_client(Some(GATEWAY))).collect();
    for _ in 0..5000 {
        for (&client, context) in clients.iter().zip(contexts) {
            stage.submit(client, run(context, vec![Op::Get, Op::Set]));
        }
        stage.run_for(ms(2))?;
        if let Some(outcome) = stage.outcome(event) {
            assert!(committed(outcome));
            return stage.finish();
        }
    }
    panic!("the event has starved");
}

#[test]
fn a_long_sequence_ends_though_others_keep_changing_all_that_it_reads() -> Verdict {
    for (ops, contexts) in [(sequence(500), [TOP, MIDDLE]), (vec![call_child(sequence(500))], [MIDDLE, BOTTOM])] {
        let mut stage = stage()?;
        let event = stage.send(run(TOP, ops));
        disturb(&mut stage, &contexts, event)?;
    }
    Ok(())
}

#[test]
fn a_sequence_that_has_timed_out_ends_though_others_keep_changing_what_it_reads() -> Verdict {
    for (ops, context) in [(sequence(20), TOP), (vec![call_child(sequence(20))], MIDDLE)] {
        let mut stage = stage()?;
        hold_all!(stage, BetweenShards::Answer(_));
        let event = stage.send(run(TOP, ops));
        stage.run_for(ms(1500))?;
        stage.cluster.stop_holding();
        disturb(&mut stage, &[context], event)?;
    }
    Ok(())
}

#[test]
fn a_callee_whose_sequence_outlasts_every_value_that_it_reads_still_ends() -> Verdict {
    let mut stage = stage_in(&Shape { latency: ms(10), ..Shape::of(7) })?;
    // It takes longer than the time between two changes, which is longer than any attempt may go without progress.
    let event = stage.send(run(TOP, vec![call_child(sequence(400))]));
    for _ in 0..12 {
        stage.run_for(ms(5000))?;
        if let Some(outcome) = stage.outcome(event) {
            assert!(committed(outcome));
            return stage.finish();
        }
        stage.send(run(MIDDLE, vec![Op::Get, Op::Set]));
    }
    panic!("the event has starved");
}

#[test]
fn no_event_ends_on_provisional_answers_that_are_then_lost() -> Verdict {
    let mut stage = stage()?;
    let event = stage.send(run(MIDDLE, sequence(20)));
    stage.cluster.hold(|packet| packet.from == BOTTOM_NODE && carries!(packet, BetweenShards::Answer(_)));
    stage.await_held()?;
    // The first answer is final. From then on the callee's leader answers, but commits nothing.
    stage.release_all();
    stage.cluster.hold(|packet| packet.from == BOTTOM_NODE && is_append(packet));
    stage.run_for(ms(60))?;
    assert!(stage.outcome(event).is_none());
    stage.cluster.power_off(BOTTOM_NODE);
    stage.cluster.stop_holding();
    assert!(committed(&stage.reply(event)?));
    stage.finish()
}

#[test]
fn a_long_sequence_ends_though_its_callers_are_moved_again_and_again() -> Verdict {
    for context in [TOP, MIDDLE] {
        let mut stage = stage_in(&Shape { latency: ms(2), ..Shape::of(7) })?;
        let event = stage.send(run(TOP, vec![call_child(sequence(400))]));
        let (sent, mut moves) = (stage.cluster.time(), 0);
        while stage.outcome(event).is_none() {
            assert!(stage.cluster.time() - sent < ms(10_000), "the event has starved while {context} was moved");
            stage.run_for(ms(500))?;
            stage.place(&path(context), 3 + moves % 2)?;
            moves += 1;
        }
        assert!(committed(&stage.reply(event)?));
        stage.finish()?;
    }
    Ok(())
}

/// The callee's answers take longer than a move does, and than the first attempts at each new home wait for.
#[test]
fn an_event_with_a_slow_callee_ends_though_its_home_is_moved_again_and_again() -> Verdict {
    let mut stage = stage()?;
    let event = stage.send(run(TOP, vec![call_child(vec![Op::Get, Op::Set])]));
    let (sent, mut moves, mut request, mut delayed) = (stage.cluster.time(), 0, None, Vec::new());
    while stage.outcome(event).is_none() {
        assert!(stage.cluster.time() - sent < ms(10_000), "the event has starved through {moves} moves");
        if request.is_none_or(|request| stage.answer(request).is_some()) {
            request = Some(stage.ask(GATEWAY, "move", json!({"context": TOP, "node": node_name(3 + moves % 2)})));
            moves += 1;
        }
        stage.cluster.hold_if_any(|packet| carries!(packet, BetweenShards::Answer(_)));
        stage.run_for(ms(150))?;
        let due = std::mem::replace(&mut delayed, stage.cluster.stop_holding());
        stage.cluster.release(due);
    }
    assert!(committed(&stage.reply(event)?) && moves > 1);
    let request = request.unwrap();
    stage.run_until("the last move", |stage| stage.answer(request).is_some())?;
    assert_eq!(stage.answer(request).unwrap().status, 200);
    stage.finish()
}

#[test]
fn a_moved_event_that_cannot_end_holds_the_next_move_up_only_for_a_while() -> Verdict {
    let mut stage = stage()?;
    hold_all!(stage, BetweenShards::Answer(_));
    let event = stage.send(run(TOP, vec![call_child(vec![Op::Get, Op::Set])]));
    stage.await_held()?;
    for (node, limit) in [(3, ms(200)), (4, ms(3200))] {
        let asked = stage.cluster.time();
        stage.place(&path(TOP), node)?;
        assert!(stage.cluster.time() - asked < limit, "the move took {:?}", stage.cluster.time() - asked);
    }
    assert!(stage.outcome(event).is_none());
    stage.cluster.stop_holding();
    assert!(committed(&stage.reply(event)?));
    stage.finish()
}
