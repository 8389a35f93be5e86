//! How long clients wait when their node is cut off, a link is slow or lossy, or their shard is busy.

use std::collections::VecDeque;

use emberfall_check::{Event, Scope};
use loom_engine::Response;
use loom_units::Random;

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
    stage.cluster.hold_if_any(|packet| carries!(packet, ToGateway::Response(_, Response::OutOfOrder)));
    // They all come in one turn when the node wakes, which is more than it runs on arrival.
    stage.cluster.set_paused(FIRST, true);
    let mut handles = Vec::new();
    for _ in 0..8 {
        let client = stage.add_client(Some(GATEWAY));
        let events = [walk(0, 0), walk(6, 0), Event::Ledger { room: room(0) }].into_iter().cycle().take(200);
        handles.extend(events.map(|event| stage.submit(client, event)));
    }
    stage.run_for(ms(80))?;
    stage.cluster.set_paused(FIRST, false);
    stage.run_for(ms(200))?;
    assert!(handles.iter().all(|&handle| stage.outcome(handle).is_some_and(committed)));
    assert!(stage.cluster.stop_holding().is_empty());
    stage.finish()
}

#[test]
fn a_lost_answer_costs_far_less_than_a_second() -> Verdict {
    let mut stage = stage()?;
    hold_all!(stage, BetweenShards::Answer(_));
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
        stage.cluster.hold(|packet| packet.from == SECOND && carries!(packet, BetweenShards::BarrierRaised(_)));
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
        hold_all!(stage, BetweenShards::Resolve(_));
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

#[test]
fn a_traveller_that_protects_what_it_read_holds_up_no_reader() -> Verdict {
    let mut stage = stage()?;
    stage.call(travel(12, 0, 1))?;
    hold_all!(stage, BetweenShards::Answer(_));
    let journey = stage.send(travel(0, 0, 1));
    stage.await_held()?;
    // The traveller's gold changes, so it has to call again, and from then on it keeps others from changing it.
    let sale = stage.send(trade(0, 6, 0));
    stage.reply(sale)?;
    stage.release_all();
    hold_all!(stage, BetweenShards::Answer(_));
    stage.await_held()?;
    let (reader, writer) = (stage.send(look(0)), stage.send(trade(0, 6, 0)));
    stage.run_for(ms(30))?;
    assert!(stage.outcome(reader).is_some() && stage.outcome(writer).is_none());
    stage.release_all();
    assert!(committed(&stage.reply(journey)?));
    stage.finish()
}

#[test]
fn where_every_commit_is_slow_a_late_answer_aborts_nothing() -> Verdict {
    let mut stage = stage()?;
    (0..stage.cluster.size()).for_each(|node| stage.cluster.slow_disk(node, Some(ms(80))));
    for _ in 0..100 {
        stage.send(walk(2, 2));
        stage.run_for(ms(20))?;
    }
    stage.cluster.hold(|packet| packet.from == SECOND && carries!(packet, BetweenShards::Answer(_)));
    stage.cluster.hold_if_any(is_abort);
    let decree = stage.send(Event::SetTax { region: name(0), percent: 7 });
    stage.run_for(ms(400))?;
    assert!(!stage.cluster.held().iter().any(is_abort));
    stage.release_all();
    assert!(committed(&stage.reply(decree)?));
    stage.finish()
}

#[test]
fn a_call_that_has_waited_elsewhere_passes_younger_ones_in_a_queue() -> Verdict {
    let mut stage = stage()?;
    let elder = stage.add_client(Some(SPARE));
    for warm_up in [stage.submit(elder, walk(0, 0)), stage.send(walk(0, 0))] {
        stage.reply(warm_up)?;
    }
    stage.cluster.hold(|packet| packet.from == SPARE && carries!(packet, FromGateway::Request(_)));
    let delayed = stage.submit(elder, walk(0, 0));
    stage.run_for(ms(40))?;
    // All reach the shard in one turn when its node wakes, the oldest last.
    stage.cluster.set_paused(FIRST, true);
    let mut younger = Vec::new();
    for _ in 0..8 {
        let client = stage.add_client(Some(GATEWAY));
        younger.extend((0..200).map(|_| stage.submit(client, walk(0, 0))));
    }
    stage.run_for(ms(20))?;
    stage.release_all();
    stage.run_for(ms(5))?;
    stage.cluster.set_paused(FIRST, false);
    stage.run_for(ms(200))?;
    let stamp_of = |handle| stamp(stage.outcome(handle).unwrap());
    let passed = younger.iter().filter(|&&handle| stamp_of(handle) > stamp_of(delayed)).count();
    assert!(passed > 1000, "{passed}");
    stage.finish()
}

/// Rooms move about while every node learns routes now and then, and each shard is sometimes slow to answer.
#[test]
fn stale_routes_through_a_machine_that_dies_cost_its_bystanders_little() -> Verdict {
    for seed in 0..24 {
        let (mut stage, mut random) = (stage()?, Random(seed));
        let nodes = stage.cluster.size();
        let mut any = |count: usize| random.below(count as u64) as usize;
        let mut hosts = [FIRST, SECOND];
        let victim = any(nodes);
        for _ in 0..6 {
            let room = any(2);
            stage.cluster.set_paused(victim, true);
            for _ in 0..4 {
                let client = stage.add_client(Some(any(nodes)));
                stage.submit(client, look(any(2) as u32));
            }
            stage.run_for(ms(any(150) as u64))?;
            stage.cluster.set_paused(victim, false);
            hosts[room] = if hosts[room] != victim && any(2) == 0 { victim } else { any(nodes) };
            stage.place(&room_path(room as u32), hosts[room])?;
        }
        stage.run_for(ms(20))?;
        stage.cluster.power_off(victim);
        let mut bystanders = Vec::new();
        for gateway in (0..nodes).filter(|&node| node != victim) {
            let mut events: Vec<_> = (0..2).filter(|&room| hosts[room as usize] != victim).map(look).collect();
            events.extend((events.len() == 2).then(|| travel(0, 0, 1)));
            for event in events {
                let client = stage.add_client(Some(gateway));
                bystanders.push((gateway, stage.submit(client, event.clone()), event));
            }
        }
        stage.run_for(ms(350))?;
        bystanders.retain(|(_, handle, _)| stage.outcome(*handle).is_none());
        assert!(bystanders.is_empty(), "seed {seed}: n{victim} died, with the rooms at {hosts:?}: {bystanders:?}");
        stage.cluster.start(victim);
        stage.finish()?;
    }
    Ok(())
}

fn audit_of_region_1() -> Event {
    Event::Audit { on: Scope::Region(name(1)) }
}

/// Moves room 0 to the world's shard, and on from there with its region. The gateway still points at the room's first
/// shard, and that at the world's, whose map no longer names the room.
fn leave_a_stale_route(stage: &mut Stage) -> Verdict {
    for event in [look(0), audit_of_region_1()] {
        let lesson = stage.send(event);
        stage.reply(lesson)?;
    }
    stage.place(&room_path(0), WORLD)?;
    stage.place(&path("/region:0"), WORLD)?;
    stage.place(&path("/region:0"), REGION)?;
    stage.run_for(ms(1500))
}

#[test]
fn a_redirect_to_a_shard_that_has_long_been_silent_costs_no_wait() -> Verdict {
    let mut stage = stage()?;
    leave_a_stale_route(&mut stage)?;
    stage.cluster.set_isolated(WORLD, true);
    let audit = stage.send(audit_of_region_1());
    // By then the replicas have told the gateway the silent shard's map.
    stage.run_for(ms(220))?;
    let bystander = stage.send(look(0));
    stage.run_for(ms(100))?;
    assert!(stage.outcome(bystander).is_some() && stage.outcome(audit).is_none());
    stage.cluster.set_isolated(WORLD, false);
    stage.finish()
}

#[test]
fn the_map_of_one_silent_shard_does_not_bring_back_a_stale_route_to_another() -> Verdict {
    for is_reversed in [false, true] {
        let mut stage = stage()?;
        leave_a_stale_route(&mut stage)?;
        stage.cluster.set_isolated(FIRST, true);
        stage.cluster.set_isolated(WORLD, true);
        stage.send(audit_of_region_1());
        let bystander = stage.send(look(0));
        // In each round of asking, the gateway gets both maps in one turn, in either order.
        for _ in 0..2 {
            stage.cluster.hold(|packet| packet.to == GATEWAY);
            stage.run_for(ms(110))?;
            stage.cluster.set_paused(GATEWAY, true);
            let mut answers = stage.cluster.stop_holding();
            if is_reversed {
                answers.reverse();
            }
            stage.cluster.release(answers);
            stage.run_for(ms(5))?;
            stage.cluster.set_paused(GATEWAY, false);
        }
        stage.run_for(ms(100))?;
        assert!(stage.outcome(bystander).is_some(), "reversed: {is_reversed}");
        stage.cluster.set_isolated(FIRST, false);
        stage.cluster.set_isolated(WORLD, false);
        stage.finish()?;
    }
    Ok(())
}
