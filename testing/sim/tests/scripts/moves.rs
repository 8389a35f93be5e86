//! Moves against intents, failovers and stale messages; routes; and outputs through all of them.

use emberfall_check::{Event, Room};
use loom_sim::{Harm, Shape, Violation, node_name};
use loom_units::ShardId;
use serde_json::json;

use crate::stage::*;

fn ask_to_move(stage: &mut Stage, asked: usize, room: u32, to: usize) -> loom_lane::OperatorRequestId {
    stage.ask(asked, "move", json!({"context": room_path(room), "node": node_name(to)}))
}

/// Whichever node is asked, it is this shard that runs the first room's events.
fn assert_only_owner(stage: &mut Stage, shard: ShardId) -> Verdict {
    for node in 0..stage.cluster.size() {
        stage.cluster.start(node);
        let client = stage.add_client(Some(node));
        let step = stage.submit(client, walk(0, 0));
        assert_eq!(stamp(&stage.reply(step)?).shard, shard.0);
    }
    Ok(())
}

#[test]
fn an_open_intent_keeps_its_context_from_moving_but_not_from_serving() -> Verdict {
    let mut stage = stage()?;
    hold_all!(stage, BetweenShards::Resolve(_));
    let journey = stage.send(travel(0, 0, 1));
    stage.reply(journey)?;
    let request = ask_to_move(&mut stage, GATEWAY, 1, SPARE);
    for _ in 0..10 {
        let bystander = stage.send(walk(7, 1));
        stage.run_for(ms(100))?;
        assert!(stage.outcome(bystander).is_some());
    }
    assert!(stage.answer(request).is_none_or(|answer| answer.status != 200));
    stage.release_all();
    stage.place(&room_path(1), SPARE)?;
    assert!(committed(&stage.call(walk(0, 1))?));
    stage.finish()
}

#[test]
fn a_moves_reported_pause_includes_the_time_for_which_it_keeps_events_across_shards_out() -> Verdict {
    let mut stage = stage()?;
    hold_all!(stage, BetweenShards::Chunk(chunk) if chunk.is_last());
    let request = ask_to_move(&mut stage, GATEWAY, 1, SPARE);
    stage.await_held()?;
    let journey = stage.send(travel(0, 0, 1));
    stage.run_for(ms(150))?;
    assert!(stage.outcome(journey).is_none());
    stage.release_all();
    assert!(committed(&stage.reply(journey)?));
    stage.run_until("the move's end", |stage| stage.answer(request).is_some())?;
    let pause_ms = stage.answer(request).unwrap().body["pause_ms"].as_f64().unwrap();
    assert!((150.0..200.0).contains(&pause_ms), "{pause_ms} ms");
    stage.finish()
}

#[test]
fn a_destination_serves_only_on_the_sources_committed_decision() -> Verdict {
    let mut stage = stage()?;
    let source = stage.shard_of(look(0))?;
    let mut is_sealed = false;
    // From the seal on, the source's leader commits nothing: it decides, and takes the decision to its grave.
    stage.cluster.hold(move |packet| {
        is_sealed |= carries!(packet, BetweenShards::Chunk(chunk) if chunk.is_last());
        is_sealed && packet.from == FIRST && packet.messages().any(|it| it.raft().is_some_and(|(of, _)| of == source))
    });
    // Any other node would outlive the source, and ask its successor for the same move.
    ask_to_move(&mut stage, FIRST, 0, SPARE);
    stage.await_held()?;
    stage.run_for(ms(100))?;
    stage.cluster.harm(FIRST, Harm::Wipe);
    stage.cluster.stop_holding();
    assert_only_owner(&mut stage, source)?;
    stage.finish()
}

#[test]
fn a_move_there_and_back_is_not_undone_by_its_old_messages() -> Verdict {
    let mut stage = stage()?;
    let home = stage.shard_of(look(0))?;
    stage.cluster.record(is_between_shards);
    stage.place(&room_path(0), SPARE)?;
    stage.cluster.stop_holding();
    stage.call(walk(0, 0))?;
    stage.place(&room_path(0), FIRST)?;
    stage.call(walk(0, 0))?;
    // Should the old offer's arrival linger, the source must not get to tell it that the move is over.
    stage.cluster.hold_if_any(|packet| carries!(packet, BetweenShards::QueryStatus { .. }));
    for packet in stage.cluster.take_recorded() {
        stage.cluster.release(vec![packet]);
        stage.run_for(ms(15))?;
    }
    assert_only_owner(&mut stage, home)?;
    stage.finish()
}

#[test]
fn every_operator_who_asks_for_the_same_move_is_answered() -> Verdict {
    let mut stage = stage()?;
    hold_all!(stage, BetweenShards::Offer(_));
    let order = json!({"context": room_path(0), "node": node_name(SPARE)});
    let requests: Vec<_> = (0..40).map(|number| stage.ask(number % 7, "move", order.clone())).collect();
    stage.run_for(ms(20))?;
    stage.release_all();
    stage.run_for(ms(2000))?;
    assert!(requests.iter().all(|&request| stage.answer(request).is_some_and(|answer| answer.status == 200)));
    stage.finish()
}

#[test]
fn a_shard_is_found_after_every_one_of_its_replicas_was_replaced() -> Verdict {
    let mut stage = stage_in(&Shape::of(11))?;
    let shard = stage.shard_of(look(0))?;
    let old = stage.cluster.voters(shard);
    let sleeper = (0..stage.cluster.size()).find(|node| !old.contains(node)).unwrap();
    let client = stage.add_client(Some(sleeper));
    let before = stage.submit(client, walk(0, 0));
    stage.reply(before)?;
    stage.cluster.set_isolated(sleeper, true);
    for &node in &old {
        stage.insist("drain", json!({"node": node_name(node)}), |answer| answer.status == 200)?;
        stage.destroy(node);
    }
    assert!(stage.cluster.voters(shard).iter().all(|node| !old.contains(node)));
    stage.cluster.set_isolated(sleeper, false);
    stage.run_for(ms(3000))?;
    let after = stage.submit(client, walk(0, 0));
    assert!(committed(&stage.reply(after)?));
    stage.finish()
}

#[test]
fn outputs_keep_their_numbers_when_feeds_are_lost_to_moves_and_failovers() -> Verdict {
    let mut stage = stage()?;
    let say = |text: &str| Event::Say { room: room(0), player: name(6), text: text.into() };
    hold_all!(stage, ToGateway::Feed(_));
    stage.call(say("before"))?;
    stage.place(&room_path(0), SPARE)?;
    stage.call(travel(1, 1, 0))?;
    // This one is numbered, but its entry never commits.
    stage.cluster.set_isolated(SPARE, true);
    let client = stage.add_client(Some(SPARE));
    stage.submit(client, say("lost"));
    stage.run_for(ms(100))?;
    stage.cluster.harm(SPARE, Harm::Wipe);
    stage.call(say("after"))?;
    stage.finish()
}

#[test]
fn a_context_is_not_frozen_for_a_destination_that_is_slow_to_commit() -> Verdict {
    let mut stage = stage()?;
    hold_all!(stage, BetweenShards::Stored(..));
    let request = ask_to_move(&mut stage, GATEWAY, 0, SPARE);
    for _ in 0..4 {
        let step = stage.send(walk(0, 0));
        stage.run_for(ms(150))?;
        assert!(stage.outcome(step).is_some(), "the room was paused");
        stage.release_all();
        hold_all!(stage, BetweenShards::Stored(..));
    }
    stage.release_all();
    stage.run_until("the move", |stage| stage.answer(request).is_some())?;
    assert_eq!(stage.answer(request).map(|answer| answer.status), Some(200));
    stage.finish()
}

/// Begins to move the first room, and keeps back the word that its seal is stored.
fn stage_with_a_seal() -> Result<Stage, Violation> {
    let (mut stage, mut is_sealed) = (stage()?, false);
    stage.cluster.hold(move |packet| {
        is_sealed |= carries!(packet, BetweenShards::Chunk(chunk) if chunk.is_last());
        is_sealed && carries!(packet, BetweenShards::Stored(..))
    });
    ask_to_move(&mut stage, FIRST, 0, SPARE);
    stage.await_held()?;
    Ok(stage)
}

#[test]
fn a_room_runs_until_the_decision_and_its_last_writes_outlive_both_leaders() -> Verdict {
    for lost in [&[][..], &[FIRST], &[SPARE], &[FIRST, SPARE]] {
        let mut stage = stage_with_a_seal()?;
        let say = Event::Say { room: room(0), player: name(6), text: "late".into() };
        let calls = [trade(0, 6, 0), walk(12, 0), say].map(|event| stage.send(event));
        let arrival = stage.send(travel(1, 1, 0));
        stage.run_for(ms(50))?;
        let source = ShardId(calls.map(|call| stamp(stage.outcome(call).expect("the room was paused")))[0].shard);
        assert!(stage.outcome(arrival).is_none());
        stage.release_all();
        hold_all!(stage, BetweenShards::Resolve(it) if it.stamp.is_some());
        stage.await_held()?;
        lost.iter().for_each(|&node| stage.cluster.harm(node, Harm::Wipe));
        stage.cluster.stop_holding();
        lost.iter().for_each(|&node| stage.cluster.start(node));
        let outcome = stage.reply(arrival)?;
        assert!(committed(&outcome), "{outcome:?} without {lost:?}");
        assert_ne!(stage.shard_of(walk(12, 0))?, source);
        stage.finish()?;
    }
    Ok(())
}

#[test]
fn a_remainder_that_is_too_large_for_the_decision_is_stored_first() -> Verdict {
    let mut stage = stage_with_a_seal()?;
    let source = stage.shard_of(look(0))?;
    stage.cluster.stop_holding();
    hold_all!(stage, BetweenShards::Chunk(chunk) if chunk.is_last());
    let client = stage.add_client(Some(FIRST));
    for _ in 0..3000 {
        stage.submit(client, Event::Say { room: room(0), player: name(6), text: "x".repeat(200).into() });
    }
    stage.await_held()?;
    stage.release_all();
    assert_ne!(stage.shard_of(look(0))?, source);
    stage.finish()
}

#[test]
fn new_regions_leave_the_worlds_shard_before_they_can_be_filled() -> Verdict {
    let mut stage = stage()?;
    let open = |region| Event::OpenRegion { region: name(region), treasury: 0 };
    let world = stamp(&stage.call(open(10))?).shard;
    for region in 11..13 {
        stage.call(open(region))?;
        stage.run_for(ms(80))?;
        let opened = stage.call(Event::OpenRoom { room: Room::new(name(region), name(0)) })?;
        assert_ne!(stamp(&opened).shard, world);
    }
    stage.finish()
}
