//! What has been erased leaves every disk within the documented time: `erase_within`, and three lives of an output.
//!
//! These tests know nothing of how that is done. They search the disks for markers.

use emberfall_check::{Event, Items, Name};
use loom_lane::Start;
use loom_protocol::NodeMessage;
use loom_sim::workloads::{Caravan, CaravanEvent, Grove, GroveEvent, Seat, Step, Workload};
use loom_sim::{Shape, Simulation, Violation, node_name};
use loom_test_apps::caravan::Fallback;
use loom_units::Random;
use serde_json::json;

use crate::stage::*;

const ERASE_WITHIN_MS: u64 = 40_000;
const NOWHERE: [usize; 0] = [];
const RETRY_WINDOW_MS: u64 = 4000;
/// With so short a retry window, outputs are kept for two minutes.
const OUTPUTS_LAST_MS: u64 = 3 * 120_000;
const YEAR_MS: u64 = 365 * 86_400_000;
/// A grove names a timer after its id.
const TIMER: u64 = 17_395_184_062_739_158_206;

fn forgetful_shape() -> Shape {
    let mut shape = Shape::of(7);
    (shape.tuning.retry_window, shape.tuning.replicas.erase_within) = (ms(RETRY_WINDOW_MS), ms(ERASE_WITHIN_MS));
    shape
}

/// No pass of the sweep comes in time.
fn unswept_shape() -> Shape {
    let mut shape = forgetful_shape();
    shape.tuning.retry_window = ms(100 * ERASE_WITHIN_MS);
    shape
}

fn forgetful_stage() -> Result<Stage, Violation> {
    stage_in(&forgetful_shape())
}

/// Nothing else has any four of its bytes in a row, so compression leaves it whole where it first occurs.
fn marker(seed: u64) -> String {
    let mut random = Random(seed);
    (0..24).map(|_| char::from(b'A' + random.below(26) as u8)).collect()
}

fn holders(stage: &Simulation<impl Workload>, marker: &str) -> Vec<usize> {
    // Its ends may be part of a longer match.
    (0..stage.cluster.size()).filter(|&node| stage.cluster.disk_holds(node, &marker.as_bytes()[4..20])).collect()
}

fn spawn(stage: &mut Stage, player: &str, item: &str) -> Verdict {
    let (player, items) = (Name::new(player), Items(vec![(Name::new(item), 1)].into()));
    assert!(committed(&stage.call(Event::Spawn { room: room(0), player, gold: 0, items })?));
    Ok(())
}

/// A player whose name and whose item are markers, in segments that are otherwise live, so that cleaning has no reason to touch
/// them. It has been inspected, so a retry record has its item too. Returns the markers once the player has been deleted.
fn erase_a_player(stage: &mut Stage, meanwhile: impl FnOnce(&mut Stage)) -> Result<[String; 2], Violation> {
    let [player, item] = [1, 2].map(marker);
    spawn(stage, &player, &item)?;
    (10..60).try_for_each(|other| spawn(stage, &format!("p{other}"), &marker(other)))?;
    stage.run_for(ms(ERASE_WITHIN_MS + 3 * RETRY_WINDOW_MS))?;
    assert!(holders(stage, &player).len() >= 5 && holders(stage, &item).len() >= 5);
    meanwhile(stage);

    let inspector = stage.add_client(None);
    let inspection = stage.submit(inspector, Event::Inspect { room: room(0), player: Name::new(&player) });
    assert!(committed(&stage.reply(inspection)?));
    assert!(committed(&stage.call(Event::Despawn { room: room(0), player: Name::new(&player) })?));
    Ok([player, item])
}

#[test]
fn a_deleted_context_leaves_an_idle_shard_and_the_rest_stays() -> Verdict {
    let mut stage = forgetful_stage()?;
    let [player, item] = erase_a_player(&mut stage, |_| {})?;
    stage.run_for(ms(ERASE_WITHIN_MS + 3 * RETRY_WINDOW_MS))?;
    assert_eq!(holders(&stage, &item), NOWHERE);
    // Its address remembers its end for as long as outputs last.
    stage.run_for(ms(OUTPUTS_LAST_MS))?;
    assert_eq!(holders(&stage, &player), NOWHERE);
    assert!(holders(&stage, &marker(10)).len() >= 5);
    stage.finish()
}

/// A known issue. The page that records its end has its path for a key.
#[test]
#[should_panic(expected = "P146")]
fn a_deleted_contexts_name_goes_as_soon_as_its_state() {
    let mut stage = forgetful_stage().unwrap();
    let [player, _] = erase_a_player(&mut stage, |_| {}).unwrap();
    stage.run_for(ms(ERASE_WITHIN_MS + 3 * RETRY_WINDOW_MS)).unwrap();
    assert_eq!(holders(&stage, &player), NOWHERE, "P146: its address remembers its end");
}

#[test]
fn a_deleted_context_leaves_a_busy_shard_whose_leader_keeps_restarting() -> Verdict {
    let mut stage = forgetful_stage()?;
    let shard = stage.shard_of(look(0))?;
    let [_, item] = erase_a_player(&mut stage, |_| {})?;
    let client = stage.add_client(Some(GATEWAY));
    for _ in 0..(ERASE_WITHIN_MS + 3 * RETRY_WINDOW_MS) / 4000 {
        stage.submit(client, walk(0, 0));
        stage.run_for(ms(3900))?;
        let leader = stage.cluster.leader(shard).expect("the shard has a leader");
        stage.cluster.kill(leader);
        stage.run_for(ms(100))?;
        stage.cluster.start(leader);
    }
    assert_eq!(holders(&stage, &item), NOWHERE);
    stage.finish()
}

#[test]
fn a_deleted_context_leaves_the_shard_that_it_has_moved_from() -> Verdict {
    let mut stage = forgetful_stage()?;
    let [_, item] = erase_a_player(&mut stage, |stage| stage.place(&room_path(0), GATEWAY).unwrap())?;
    stage.run_for(ms(ERASE_WITHIN_MS + 3 * RETRY_WINDOW_MS))?;
    assert_eq!(holders(&stage, &item), NOWHERE);
    stage.finish()
}

#[test]
fn no_leader_keeps_it_for_a_follower_that_is_down_and_that_one_drops_it_when_it_returns() -> Verdict {
    // With five nodes there is none to take the follower's place.
    let mut shape = Shape::of(5);
    (shape.tuning.retry_window, shape.tuning.replicas.erase_within) = (ms(RETRY_WINDOW_MS), ms(ERASE_WITHIN_MS));
    let mut stage = Stage::found(&shape, 1)?;
    stage.place(&room_path(0), FIRST)?;
    let (early, late) = (marker(1), marker(2));
    spawn(&mut stage, "early", &early)?;
    stage.run_for(ms(1000))?;
    stage.cluster.kill(SPARE);
    spawn(&mut stage, "late", &late)?;
    for player in ["early", "late"] {
        assert!(committed(&stage.call(Event::Despawn { room: room(0), player: Name::new(player) })?));
    }
    stage.run_for(ms(ERASE_WITHIN_MS))?;
    assert_eq!((holders(&stage, &early), holders(&stage, &late)), (vec![SPARE], NOWHERE.to_vec()));

    stage.cluster.start(SPARE);
    stage.run_for(ms(ERASE_WITHIN_MS))?;
    assert_eq!(holders(&stage, &early), NOWHERE);
    stage.finish()
}

#[test]
fn the_last_outputs_of_a_quiet_context_last_for_their_time_and_then_leave_a_gap() -> Verdict {
    let mut stage = forgetful_stage()?;
    let say = |text: &str| Event::Say { room: room(0), player: name(0), text: text.into() };
    let first_message = |stage: &mut Stage| {
        let connection = stage.subscribe(GATEWAY, &room_path(0), Start { from: Some(1), ..Start::default() });
        stage.run_for(ms(500)).unwrap();
        let mut received = stage.received(connection).iter();
        let first = received.find(|message| matches!(message, NodeMessage::Output(_) | NodeMessage::Gap { .. }));
        first.cloned()
    };
    assert!(committed(&stage.call(say(&marker(1)))?));
    stage.run_for(ms(100_000))?;
    assert!(matches!(first_message(&mut stage), Some(NodeMessage::Output(_))));
    assert!(holders(&stage, &marker(1)).len() >= 5);

    stage.run_for(ms(OUTPUTS_LAST_MS + ERASE_WITHIN_MS - 100_000))?;
    assert_eq!(holders(&stage, &marker(1)), NOWHERE);
    assert!(committed(&stage.call(say("later"))?));
    assert!(matches!(first_message(&mut stage), Some(NodeMessage::Gap { .. })));
    stage.finish()
}

#[test]
fn a_backup_that_is_never_read_keeps_nothing_erased_for_longer() -> Verdict {
    let mut stage = forgetful_stage()?;
    let [_, item] = erase_a_player(&mut stage, |stage| stage.cut_backup().unwrap())?;
    stage.run_for(ms(ERASE_WITHIN_MS + 3 * RETRY_WINDOW_MS))?;
    assert_eq!(holders(&stage, &item), NOWHERE);
    assert!(!stage.read_backup()?);
    stage.finish()
}

fn restart(stage: &mut Simulation<impl Workload>, node: usize) {
    stage.cluster.kill(node);
    stage.cluster.start(node);
}

#[test]
fn a_crowd_leaves_a_source_that_crashes_as_its_move_ends() -> Verdict {
    let (mut stage, item) = (stage_in(&unswept_shape())?, marker(1));
    let players = || (0..3000).map(|player| format!("p{player}"));
    players().try_for_each(|player| spawn(&mut stage, &player, &item))?;
    hold_all!(stage, BetweenShards::Resolve(resolution) if resolution.stamp.is_some());
    stage.ask(GATEWAY, "move", json!({"context": room_path(0), "node": node_name(SPARE)}));
    stage.await_held()?;
    (0..stage.cluster.size()).for_each(|node| stage.cluster.power_off(node));
    stage.cluster.stop_holding();
    (0..stage.cluster.size()).for_each(|node| stage.cluster.start(node));
    for player in players() {
        assert!(committed(&stage.call(Event::Despawn { room: room(0), player: Name::new(&player) })?));
    }
    stage.run_for(ms(ERASE_WITHIN_MS))?;
    assert_eq!(holders(&stage, &item), NOWHERE);
    stage.finish()
}

#[test]
fn a_deleted_context_leaves_the_target_of_a_move_that_has_failed() -> Verdict {
    for crashed in [FIRST, SPARE] {
        let (mut stage, item) = (stage_in(&unswept_shape())?, marker(1));
        spawn(&mut stage, "ada", &item)?;
        hold_all!(stage, BetweenShards::Stored(..));
        stage.ask(FIRST, "move", json!({"context": room_path(0), "node": node_name(SPARE)}));
        stage.await_held()?;
        restart(&mut stage, crashed);
        restart(&mut stage, FIRST);
        stage.cluster.stop_holding();
        assert!(committed(&stage.call(Event::Despawn { room: room(0), player: Name::new("ada") })?));
        stage.run_for(ms(ERASE_WITHIN_MS))?;
        assert_eq!(holders(&stage, &item), NOWHERE, "after a crash of n{crashed}");
        stage.finish()?;
    }
    Ok(())
}

/// A branch whose child has set a timer for next year.
fn grove_with_a_timer() -> Result<Simulation<Grove>, Violation> {
    let mut grove = Simulation::<Grove>::found(&unswept_shape(), 1)?;
    grove.place(&path("/branch:a"), FIRST)?;
    assert!(committed(&grove.call(GroveEvent::Run(path("/branch:a/branch:c"), vec![Step::Arm(TIMER, YEAR_MS)]))?));
    grove.run_for(ms(100))?;
    assert!(holders(&grove, &TIMER.to_string()).len() >= 5);
    Ok(grove)
}

fn delete_its_owner(grove: &mut Simulation<Grove>) -> Verdict {
    assert!(committed(&grove.call(GroveEvent::Run(path("/branch:a"), vec![Step::Delete("c".into())]))?));
    Ok(())
}

#[test]
fn the_name_of_a_timer_leaves_the_shards_that_it_has_moved_from() -> Verdict {
    for (stops, crashes) in [(&[SECOND][..], false), (&[SECOND], true), (&[SECOND, SPARE, FIRST], false)] {
        let mut grove = grove_with_a_timer()?;
        stops.iter().try_for_each(|&node| grove.place(&path("/branch:a"), node))?;
        if crashes {
            restart(&mut grove, FIRST);
        }
        delete_its_owner(&mut grove)?;
        grove.run_for(ms(ERASE_WITHIN_MS))?;
        assert_eq!(holders(&grove, &TIMER.to_string()), NOWHERE, "after moves to {stops:?}");
        grove.finish()?;
    }
    Ok(())
}

#[test]
fn the_name_of_a_timer_that_ends_during_a_move_leaves_the_target() -> Verdict {
    let mut grove = grove_with_a_timer()?;
    hold_all!(grove, BetweenShards::Stored(..));
    let request = grove.ask(GATEWAY, "move", json!({"context": "/branch:a", "node": node_name(SECOND)}));
    grove.await_held()?;
    delete_its_owner(&mut grove)?;
    grove.release_all();
    grove.run_for(ms(ERASE_WITHIN_MS))?;
    assert_eq!(grove.answer(request).map(|answer| answer.status), Some(200));
    assert_eq!(holders(&grove, &TIMER.to_string()), NOWHERE);
    grove.finish()
}

#[test]
fn the_sender_of_a_dead_letter_leaves_the_index_of_the_shard_that_it_has_moved_from() -> Verdict {
    let (from, to) = (Seat(2, 2, 3), Seat(0, 0, 1));
    let mut caravan = Simulation::<Caravan>::found(&unswept_shape(), 1)?;
    caravan.place(&path("/camp:2"), FIRST)?;
    caravan.call(CaravanEvent::Rest(to, true))?;
    caravan.call(CaravanEvent::Write { from, to, first: 1, count: 1, fallback: Fallback::Nothing })?;
    caravan.run_for(ms(1000))?;
    // A listing at the old shard would drop its entry, so the letter is looked up before the move.
    let (id, entry) = (caravan.dead_letters()?[0]["id"].clone(), format!("!dead{}", from.path()));
    assert!(holders(&caravan, &entry).len() >= 5);
    caravan.place(&path("/camp:2"), SECOND)?;
    caravan.call(CaravanEvent::Rest(to, false))?;
    caravan.insist("dead-letters/retry", json!({"ids": [id]}), |answer| answer.status == 200)?;
    caravan.run_for(ms(ERASE_WITHIN_MS))?;
    assert_eq!(holders(&caravan, &entry), NOWHERE);
    caravan.finish()
}

/// Lets so long pass, in which nothing is called and no leader of room 0 lasts longer than `term_ms`.
fn idle_amid_elections(stage: &mut Stage, total_ms: u64, term_ms: u64) -> Verdict {
    let shard = stage.shard_of(walk(0, 0))?;
    for _ in 0..total_ms / term_ms {
        stage.run_for(ms(term_ms))?;
        restart(stage, stage.cluster.leader(shard).expect("the shard has a leader"));
    }
    Ok(())
}

#[test]
fn a_result_leaves_an_idle_shard_whose_leader_keeps_restarting() -> Verdict {
    const WINDOW_MS: u64 = 20_000;
    let (mut shape, item) = (forgetful_shape(), marker(1));
    shape.tuning.retry_window = ms(WINDOW_MS);
    let mut stage = stage_in(&shape)?;
    spawn(&mut stage, "ada", &item)?;
    let inspection = stage.send(Event::Inspect { room: room(0), player: Name::new("ada") });
    assert!(committed(&stage.reply(inspection)?));
    assert!(committed(&stage.call(Event::Despawn { room: room(0), player: Name::new("ada") })?));
    idle_amid_elections(&mut stage, 2 * WINDOW_MS + ERASE_WITHIN_MS, 8000)?;
    assert_eq!(holders(&stage, &item), NOWHERE);
    stage.finish()
}

#[test]
fn outputs_and_the_names_of_the_deleted_leave_an_idle_shard_whose_leader_keeps_restarting() -> Verdict {
    let (mut stage, [player, text]) = (forgetful_stage()?, [1, 2].map(marker));
    spawn(&mut stage, &player, "item")?;
    assert!(committed(&stage.call(Event::Despawn { room: room(0), player: Name::new(&player) })?));
    assert!(committed(&stage.call(Event::Say { room: room(0), player: name(0), text: text.as_str().into() })?));
    idle_amid_elections(&mut stage, 100_000, 20_000)?;
    assert!(holders(&stage, &text).len() >= 5);
    idle_amid_elections(&mut stage, OUTPUTS_LAST_MS + ERASE_WITHIN_MS - 100_000, 20_000)?;
    assert_eq!([holders(&stage, &text), holders(&stage, &player)], [NOWHERE; 2]);
    stage.finish()
}
