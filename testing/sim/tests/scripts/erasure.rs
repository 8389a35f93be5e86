//! What has been erased leaves every disk within the documented time: `erase_within`, and three lives of an output.
//!
//! These tests know nothing of how that is done. They search the disks for markers.

use emberfall_check::{Event, Items, Name};
use loom_lane::Start;
use loom_protocol::NodeMessage;
use loom_sim::{Shape, Violation};
use loom_units::Random;

use crate::stage::*;

const ERASE_WITHIN_MS: u64 = 40_000;
const NOWHERE: [usize; 0] = [];
const RETRY_WINDOW_MS: u64 = 4000;
/// With so short a retry window, outputs are kept for two minutes.
const OUTPUTS_LAST_MS: u64 = 3 * 120_000;

fn forgetful_stage() -> Result<Stage, Violation> {
    let mut shape = Shape::of(7);
    (shape.tuning.retry_window, shape.tuning.replicas.erase_within) = (ms(RETRY_WINDOW_MS), ms(ERASE_WITHIN_MS));
    stage_in(&shape)
}

/// Nothing else has any four of its bytes in a row, so compression leaves it whole where it first occurs.
fn marker(seed: u64) -> String {
    let mut random = Random(seed);
    (0..24).map(|_| char::from(b'A' + random.below(26) as u8)).collect()
}

fn holders(stage: &Stage, marker: &str) -> Vec<usize> {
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
