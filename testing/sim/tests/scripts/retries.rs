//! Exactly once and in order: retry records, duplicates in flight, pipelining, and forgetting.

use emberfall_check::{Event, Scope};
use loom_protocol::{ErrorCode, Outcome};
use loom_sim::Shape;

use crate::stage::*;

const YEAR_MS: i64 = 365 * 24 * 3600 * 1000;

#[test]
fn a_rejection_is_remembered_at_a_home_that_did_not_exist_and_has_since_moved() -> Verdict {
    let mut stage = stage()?;
    let client = stage.add_client(Some(GATEWAY));
    let journey = stage.submit(client, travel(0, 9, 1));
    assert!(!committed(&stage.reply(journey)?));
    stage.call(Event::OpenRoom { room: room(9) })?;
    stage.call(travel(0, 0, 9))?;
    stage.place(&room_path(9), SPARE)?;
    stage.repeat(client);
    stage.run_for(ms(500))?;
    assert!(committed(&stage.call(walk(0, 9))?));
    stage.finish()
}

#[test]
fn a_duplicate_in_flight_waits_for_the_original() -> Verdict {
    let mut stage = stage()?;
    hold_all!(stage, BetweenShards::Answer(_));
    let client = stage.add_client(Some(GATEWAY));
    stage.submit(client, Event::Grant { room: room(0), player: name(0), gold: 7 });
    stage.await_held()?;
    for _ in 0..5 {
        stage.wander(client);
        stage.run_for(ms(10))?;
    }
    stage.finish()
}

#[test]
fn a_pipelined_event_does_not_pass_one_that_waits_and_is_then_moved_away() -> Verdict {
    let mut stage = stage()?;
    hold_all!(stage, BetweenShards::Answer(_));
    let client = stage.add_client(Some(GATEWAY));
    stage.submit(client, look(0));
    stage.submit(client, travel(0, 0, 1));
    let behind = [walk(0, 0), walk(0, 1), look(0)].map(|event| stage.submit(client, event));
    stage.await_held()?;
    stage.place(&room_path(0), SPARE)?;
    assert!(behind.iter().all(|&handle| stage.outcome(handle).is_none()));
    stage.release_all();
    assert!(!committed(&stage.reply(behind[0])?));
    assert!(committed(&stage.reply(behind[1])?));
    stage.finish()
}

#[test]
fn a_pipelined_event_does_not_pass_one_that_was_lost_on_the_way() -> Verdict {
    let mut stage = stage()?;
    let client = stage.add_client(Some(GATEWAY));
    let first = stage.submit(client, look(0));
    stage.reply(first)?;
    hold_all!(stage, FromGateway::Request(request) if request.call.event == "despawn");
    stage.submit(client, Event::Despawn { room: room(0), player: name(0) });
    stage.await_held()?;
    stage.cluster.stop_holding();
    let behind = stage.submit(client, walk(0, 0));
    assert!(!committed(&stage.reply(behind)?));
    stage.finish()
}

#[test]
fn a_leader_whose_clock_is_a_year_fast_neither_forgets_nor_refuses() -> Verdict {
    let mut shape = Shape::of(7);
    shape.tuning.retry_window = ms(4000);
    let mut stage = stage_in(&shape)?;
    let client = stage.add_client(Some(GATEWAY));
    stage.cluster.skew_clock(FIRST, YEAR_MS);
    for _ in 0..100 {
        let step = stage.submit(client, walk(0, 0));
        stage.run_for(ms(50))?;
        assert!(committed(&stage.reply(step)?));
    }
    stage.cluster.kill(FIRST);
    assert!(committed(&stage.call(walk(0, 0))?));
    stage.finish()
}

#[test]
fn a_forgotten_id_is_expired_wherever_its_home_moves() -> Verdict {
    let mut shape = Shape::of(7);
    shape.tuning.retry_window = ms(2000);
    let mut stage = stage_in(&shape)?;
    let client = stage.add_client(Some(GATEWAY));
    let step = stage.submit(client, walk(0, 0));
    stage.reply(step)?;
    stage.run_for(ms(8000))?;
    stage.place(&room_path(0), SPARE)?;
    // With every clock set back, only the logged bound still says that the id is old.
    (0..stage.cluster.size()).for_each(|node| stage.cluster.skew_clock(node, -8000));
    stage.run_for(ms(300))?;
    stage.repeat(client);
    stage.run_for(ms(500))?;
    stage.finish()
}

#[test]
fn a_call_that_outwaits_the_window_is_expired_and_never_applied_later() -> Verdict {
    let mut shape = Shape::of(7);
    shape.tuning.retry_window = ms(2000);
    let mut stage = stage_in(&shape)?;
    hold_all!(stage, FromGateway::Request(request) if request.call.event == "despawn");
    let client = stage.add_client(Some(GATEWAY));
    let late = stage.submit(client, Event::Despawn { room: room(0), player: name(0) });
    stage.run_for(ms(2500))?;
    let duplicates = stage.cluster.stop_holding();
    assert!(matches!(stage.reply(late)?, Outcome::Error(error) if error.code == ErrorCode::Expired));
    stage.cluster.release(duplicates);
    stage.run_for(ms(100))?;
    assert!(committed(&stage.call(walk(0, 0))?));
    stage.call(Event::Audit { on: Scope::World })?;
    stage.finish()
}

/// Forty of a client's records fit, and they take several pages.
fn stage_with_small_bound() -> Result<Stage, loom_sim::Violation> {
    let mut shape = Shape::of(7);
    shape.tuning.records.server_bytes = 40 * 256;
    shape.tuning.records.page_bytes = 500;
    stage_in(&shape)
}

#[test]
fn the_bound_on_a_clients_records_lasts_through_a_move_and_a_failover() -> Verdict {
    let mut stage = stage_with_small_bound()?;
    let client = stage.add_client(Some(GATEWAY));
    for call in 1..=41 {
        match call {
            20 => stage.place(&room_path(0), SPARE)?,
            30 => stage.cluster.kill(SPARE),
            _ => {}
        }
        let step = stage.submit(client, walk(0, 0));
        assert!(committed(&stage.reply(step)?));
        assert_eq!(stage.times_at_bound(client), u64::from(call == 41));
    }
    stage.finish()
}

#[test]
fn records_that_move_away_no_longer_count_where_they_were() -> Verdict {
    let mut stage = stage_with_small_bound()?;
    stage.place(&room_path(1), FIRST)?;
    let client = stage.add_client(Some(GATEWAY));
    for room in [0, 1] {
        for _ in 0..40 {
            let step = stage.submit(client, walk(room, room));
            stage.reply(step)?;
        }
        stage.place(&room_path(0), SPARE)?;
    }
    assert_eq!(stage.times_at_bound(client), 0);
    stage.finish()
}

#[test]
fn an_ack_frees_records_that_have_arrived_at_another_home() -> Verdict {
    let mut stage = stage_with_small_bound()?;
    let client = stage.add_client(Some(GATEWAY));
    for _ in 0..40 {
        let step = stage.submit(client, walk(0, 0));
        stage.reply(step)?;
    }
    stage.place(&room_path(0), SECOND)?;
    let elsewhere = stage.submit(client, walk(1, 1));
    assert!(committed(&stage.reply(elsewhere)?));
    assert!((1..=2).contains(&stage.times_at_bound(client)));
    stage.finish()
}

#[test]
fn an_ack_frees_a_client_that_has_called_few_addresses() -> Verdict {
    call_and_repeat_after_a_move(3)
}

#[test]
fn an_ack_frees_a_client_that_has_called_many_addresses_and_its_calls_stay_expired_when_those_move() -> Verdict {
    call_and_repeat_after_a_move(60)
}

/// A client that acknowledges all it can makes sixty calls to so many addresses, where forty records fit.
fn call_and_repeat_after_a_move(addresses: u32) -> Verdict {
    let mut shape = loom_sim::Shape::of(7);
    shape.tuning.records.server_bytes = 40 * 256;
    let mut stage = stage_in(&shape)?;
    let client = stage.add_client(Some(GATEWAY));
    let calls: Vec<_> = (0..60).map(|call| stage.submit(client, look(100 + call % addresses))).collect();
    stage.run_for(ms(10_000))?;
    assert!(calls.iter().all(|&call| stage.outcome(call).is_some()));

    // A repeat that ran again would have another stamp, which the client checks.
    stage.place(&path("/region:0"), SPARE)?;
    for _ in 0..60 {
        stage.repeat(client);
        stage.run_for(ms(100))?;
    }
    stage.finish()
}
