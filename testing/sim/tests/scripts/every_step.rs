//! Stops an exchange at each of its packets in turn, and does each kind of harm there.
//!
//! Unlike a script that names a message, this needs no change when the protocol gains a step.

use std::ops::ControlFlow;

use emberfall_check::{Event, Scope};
use loom_sim::{Harm, Packet, for_each_seed, node_name};
use serde_json::json;

use crate::stage::*;

#[derive(Clone, Copy, Debug)]
enum Mishap {
    Lost,
    Late,
    SenderWiped,
    SenderCutOff,
    ReceiverRestarts,
    Blackout,
}

const MISHAPS: [Mishap; 6] =
    [Mishap::Lost, Mishap::Late, Mishap::SenderWiped, Mishap::SenderCutOff, Mishap::ReceiverRestarts, Mishap::Blackout];
/// More than any of these exchanges has.
const MAX_STEPS: u64 = 64;

/// A message to or from an engine, or an append that has entries.
fn is_a_step(packet: &Packet) -> bool {
    is_between_shards(packet)
        || carries!(packet, FromGateway::Request(_))
        || carries!(packet, ToGateway::Response(..))
        || packet.has_raft(|message| message.append().is_some_and(|append| !append.entries.is_empty()))
}

/// False if the exchange has fewer steps.
fn run(begin: fn(&mut Stage), step: u64, mishap: Mishap) -> Result<bool, loom_sim::Violation> {
    let mut stage = stage()?;
    let mut steps = 0..;
    stage.cluster.hold(move |packet| is_a_step(packet) && steps.next() == Some(step));
    begin(&mut stage);
    let end = stage.cluster.time() + ms(200);
    stage.run_until("the step", |stage| !stage.cluster.held().is_empty() || stage.cluster.time() > end)?;
    let held = stage.cluster.stop_holding();
    let Some(&Packet { from, to, .. }) = held.first() else { return Ok(false) };
    match mishap {
        Mishap::Lost | Mishap::Late => {}
        Mishap::SenderWiped => stage.cluster.harm(from, Harm::Wipe),
        Mishap::SenderCutOff => stage.cluster.set_isolated(from, true),
        Mishap::ReceiverRestarts => {
            stage.cluster.kill(to);
            stage.cluster.start(to);
        }
        Mishap::Blackout => (0..stage.cluster.size()).for_each(|node| stage.cluster.power_off(node)),
    }
    for event in [trade(0, 6, 0), trade(0, 1, 1), look(0), look(1)] {
        stage.send(event);
    }
    stage.run_for(ms(1200))?;
    if !matches!(mishap, Mishap::Lost) {
        stage.cluster.release(held);
    }
    stage.finish().map(|()| true)
}

fn harm_every_step(begin: fn(&mut Stage)) {
    let kinds = MISHAPS.len() as u64;
    let case = |number: u64| {
        let (step, mishap) = (number / kinds, MISHAPS[(number % kinds) as usize]);
        run(begin, step, mishap).map_err(|violation| format!("{mishap:?} at step {step}: {violation}"))
    };
    let (mut cases, mut failures) = (0, Vec::new());
    for_each_seed(0..MAX_STEPS * kinds, 4, case, |result| {
        match result {
            Ok(true) => cases += 1,
            Ok(false) => return ControlFlow::Break(()),
            Err(failure) => failures.push(failure),
        }
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(cases > 4 * kinds, "only {cases} cases ran");
}

#[test]
fn a_travel_is_whole_whatever_befalls_any_step() {
    harm_every_step(|stage| _ = stage.send(travel(0, 0, 1)));
}

#[test]
fn a_change_of_tax_is_whole_whatever_befalls_any_step() {
    harm_every_step(|stage| _ = stage.send(Event::SetTax { region: name(0), percent: 20 }));
}

#[test]
fn an_audit_beside_a_travel_is_exact_whatever_befalls_any_step() {
    harm_every_step(|stage| {
        stage.send(Event::Audit { on: Scope::Region(name(0)) });
        stage.send(travel(0, 0, 1));
    });
}

#[test]
fn a_move_beside_a_travel_leaves_one_owner_whatever_befalls_any_step() {
    harm_every_step(|stage| {
        stage.ask(GATEWAY, "move", json!({"context": room_path(1), "node": node_name(SPARE)}));
        stage.send(travel(0, 0, 1));
    });
}

#[test]
fn a_script_fails_if_one_of_its_filters_never_matches() -> Verdict {
    let mut stage = stage()?;
    hold_all!(stage, BetweenShards::Resolve(_));
    hold_all!(stage, BetweenShards::Cut(..));
    stage.call(travel(0, 0, 1))?;
    assert_eq!(stage.finish().unwrap_err().check, "filters");
    Ok(())
}
