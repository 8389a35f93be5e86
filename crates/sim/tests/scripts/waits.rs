//! How long clients wait when their node is cut off, a link is slow or lossy, or their shard is busy.

use std::collections::VecDeque;

use emberfall_check::{Event, Scope};

use crate::stage::*;

#[test]
fn a_leader_that_is_cut_off_sends_its_clients_away() -> Verdict {
    let mut stage = stage()?;
    let client = stage.add_client(Some(FIRST));
    let warm_up = stage.submit(client, walk(0, 0));
    stage.reply(warm_up)?;
    stage.cluster.set_isolated(FIRST, true);
    let (began, stranded) = (stage.cluster.time(), stage.submit(client, walk(0, 0)));
    assert!(committed(&stage.reply(stranded)?));
    let waited = stage.cluster.time() - began;
    assert!(waited < ms(1500), "{waited:?}");
    stage.cluster.set_isolated(FIRST, false);
    stage.finish()
}

#[test]
fn queued_calls_of_one_client_to_different_homes_are_not_bounced() -> Verdict {
    let mut stage = stage()?;
    let warm_up = stage.send(walk(0, 0));
    stage.reply(warm_up)?;
    stage.cluster.hold(|packet| packet.mentions("Bounced"));
    // They all come in one turn when the node wakes, which is more than it runs on arrival.
    stage.cluster.set_paused(FIRST, true);
    let mut tickets = Vec::new();
    for _ in 0..8 {
        let client = stage.add_client(Some(GATEWAY));
        let events = [walk(0, 0), walk(6, 0), Event::Ledger { room: room(0) }].into_iter().cycle().take(200);
        tickets.extend(events.map(|event| stage.submit(client, event)));
    }
    stage.run_for(ms(80))?;
    stage.cluster.set_paused(FIRST, false);
    stage.run_for(ms(200))?;
    assert!(tickets.iter().all(|&ticket| stage.outcome(ticket).is_some_and(committed)));
    assert!(stage.cluster.stop_holding().is_empty());
    stage.finish()
}

#[test]
fn a_lost_answer_costs_far_less_than_a_second() -> Verdict {
    let mut stage = stage()?;
    stage.hold_all("Answer(");
    let (began, journey) = (stage.cluster.time(), stage.send(travel(0, 0, 1)));
    stage.run_for(ms(50))?;
    assert!(!stage.cluster.stop_holding().is_empty());
    assert!(committed(&stage.reply(journey)?));
    let waited = stage.cluster.time() - began;
    assert!(waited < ms(300), "{waited:?}");
    stage.finish()
}

#[test]
fn a_wide_read_gets_through_a_link_that_is_slower_than_its_usual_hold() -> Verdict {
    let mut stage = stage()?;
    let audit = stage.send(Event::Audit { on: Scope::Region(name(0)) });
    for _ in 0..30 {
        stage.cluster.hold(|packet| packet.from == SECOND && carries(packet, "Holding("));
        stage.run_for(ms(250))?;
        stage.release_all();
    }
    assert!(stage.outcome(audit).is_some_and(committed));
    stage.finish()
}

#[test]
fn a_read_does_not_starve_behind_a_stream_of_slow_intents() -> Verdict {
    let mut stage = stage()?;
    let (mut resolutions, mut reader) = (VecDeque::new(), None);
    // Every 100 ms a grant leaves an intent on the room's wealth, and hears of its end some 200 ms later.
    for round in 0..40 {
        stage.hold_all("Resolve(");
        stage.send(Event::Grant { room: room(0), player: name(6 * (round % 3)), gold: 1 });
        if round == 3 {
            reader = Some(stage.send(look(0)));
        }
        stage.run_for(ms(100))?;
        resolutions.push_back(stage.cluster.stop_holding());
        if resolutions.len() > 1 {
            stage.cluster.release(resolutions.pop_front().unwrap());
        }
    }
    assert!(stage.outcome(reader.unwrap()).is_some());
    stage.finish()
}
