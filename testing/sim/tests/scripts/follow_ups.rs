//! Follow-ups whose receivers change owner at the worst moment, and the dead letters of those that are rejected.

use loom_engine::Step;
use loom_protocol::Outcome;
use loom_sim::workloads::{Caravan, CaravanEvent, Seat};
use loom_sim::{Packet, Shape, Simulation, Violation};
use loom_test_apps::caravan::{Diary, Fallback};
use serde_json::{Value, json};

use crate::stage::{
    SPARE, Script, Verdict, WORLD, carries, committed, found_across_a_failover, list_amid_moves, ms, path,
};

type Stage = Simulation<Caravan>;

/// Camp 0, 1 and 2 are on the nodes with those numbers.
const OLD_CAMP: usize = 0;
const NEW_CAMP: usize = 1;
const SENDERS_CAMP: usize = 2;

const SENDER: Seat = Seat(2, 2, 3);
/// The receiver, before and after it has hopped to the wagon of another rider.
const OLD: Seat = Seat(0, 0, 1);
const NEW: Seat = Seat(1, 1, 1);

fn stage_in(shape: &Shape) -> Result<Stage, Violation> {
    let mut stage = Stage::found(shape, 1)?;
    stage.run_for(ms(1500))?;
    for (context, node) in [("/", WORLD), ("/camp:0", OLD_CAMP), ("/camp:1", NEW_CAMP), ("/camp:2", SENDERS_CAMP)] {
        stage.place(&path(context), node)?;
    }
    Ok(stage)
}

fn stage() -> Result<Stage, Violation> {
    stage_in(&Shape::of(7))
}

fn act(stage: &mut Stage, event: CaravanEvent) -> Verdict {
    let handle = stage.send(event);
    let outcome = stage.reply(handle)?;
    assert!(committed(&outcome), "{event:?} gave {outcome:?}");
    Ok(())
}

fn write(stage: &mut Stage, to: Seat, first: u64, count: u64, fallback: Fallback) -> Verdict {
    act(stage, CaravanEvent::Write { from: SENDER, to, first, count, fallback })
}

/// The letters that the rider who is now at `seat` has got.
fn received(stage: &mut Stage, seat: Seat) -> Result<Vec<u64>, Violation> {
    let Outcome::Ok(_, result) = stage.call(CaravanEvent::Diaries)? else { panic!("the diaries can't be read") };
    let diaries: Vec<Diary> = result.to_value().unwrap();
    let is_there = |diary: &Diary| diary.visited.last().is_some_and(|address| *address.path() == seat.path());
    Ok(diaries.into_iter().find(is_there).unwrap().received)
}

fn is_follow_up(packet: &Packet) -> bool {
    carries!(packet, BetweenShards::FollowUp(_))
}

fn is_follow_up_to(packet: &Packet, node: usize) -> bool {
    packet.to == node && is_follow_up(packet)
}

fn is_answer_from(packet: &Packet, node: usize) -> bool {
    packet.from == node && packet.to == SENDERS_CAMP && carries!(packet, BetweenShards::FollowUpResponse(..))
}

fn remedy(stage: &mut Stage, endpoint: &'static str, arguments: Value) -> Result<Value, Violation> {
    Ok(stage.insist(endpoint, arguments, |answer| answer.status == 200)?["found"].take())
}

#[test]
fn a_later_one_does_not_overtake_when_the_receiver_comes_back() -> Verdict {
    let mut stage = stage()?;
    act(&mut stage, CaravanEvent::Hop(OLD, NEW))?;
    stage.cluster.hold(|packet| is_answer_from(packet, OLD_CAMP));
    write(&mut stage, OLD, 1, 1, Fallback::TakeBack)?;
    stage.await_held()?;
    act(&mut stage, CaravanEvent::Hop(NEW, OLD))?;
    write(&mut stage, OLD, 2, 2, Fallback::TakeBack)?;
    stage.run_for(ms(100))?;
    stage.release_all();
    stage.finish()?;
    assert_eq!(received(&mut stage, OLD)?, [1, 2, 3]);
    Ok(())
}

#[test]
fn follow_ups_pass_a_namesake_who_has_taken_the_address_in_between() -> Verdict {
    let (first, namesake) = (Seat(0, 0, 0), Seat(1, 0, 0));
    let (between, last) = (Seat(1, 1, 0), Seat(0, 0, 0));
    let mut stage = stage()?;
    act(&mut stage, CaravanEvent::Hop(first, between))?;
    stage.cluster.hold(|packet| is_follow_up_to(packet, NEW_CAMP));
    write(&mut stage, first, 1, 3, Fallback::TakeBack)?;
    stage.await_held()?;
    act(&mut stage, CaravanEvent::Hop(between, last))?;
    act(&mut stage, CaravanEvent::Hop(namesake, between))?;
    stage.release_all();
    stage.finish()?;
    assert_eq!(received(&mut stage, last)?, [1, 2, 3]);
    Ok(())
}

#[test]
fn one_waits_for_a_receiver_whose_arrival_is_not_yet_resolved() -> Verdict {
    let mut stage = stage()?;
    stage.cluster.hold(|packet| packet.to == NEW_CAMP && carries!(packet, BetweenShards::Resolve(_)));
    act(&mut stage, CaravanEvent::Hop(OLD, NEW))?;
    write(&mut stage, OLD, 1, 1, Fallback::Nothing)?;
    stage.run_for(ms(200))?;
    stage.release_all();
    stage.finish()?;
    assert_eq!(received(&mut stage, NEW)?, [1]);
    Ok(())
}

#[test]
fn any_leader_on_the_way_may_fail_with_more_than_a_window_under_way() -> Verdict {
    for answering in [OLD_CAMP, NEW_CAMP] {
        for victim in [OLD_CAMP, NEW_CAMP, SENDERS_CAMP] {
            let mut stage = stage()?;
            act(&mut stage, CaravanEvent::Hop(OLD, NEW))?;
            stage.cluster.hold(move |packet| is_answer_from(packet, answering));
            write(&mut stage, OLD, 0, 300, Fallback::TakeBack)?;
            stage.await_held()?;
            stage.cluster.kill(victim);
            stage.cluster.stop_holding();
            stage.finish()?;
            assert_eq!(received(&mut stage, NEW)?, Vec::from_iter(0..300));
        }
    }
    Ok(())
}

#[test]
fn one_that_outlasts_the_forwarding_address_is_kept_and_can_be_sent_on() -> Verdict {
    let mut shape = Shape::of(7);
    shape.tuning.retry_window = ms(4000);
    let mut stage = stage_in(&shape)?;
    stage.cluster.hold(is_follow_up);
    write(&mut stage, OLD, 1, 1, Fallback::Nothing)?;
    act(&mut stage, CaravanEvent::Hop(OLD, NEW))?;
    stage.run_for(ms(12_000))?;
    stage.cluster.stop_holding();
    stage.run_for(ms(1000))?;
    let kept = stage.dead_letters()?;
    assert!(kept.len() == 1 && kept[0]["code"] == "no_such_context", "{kept:?}");

    assert_eq!(remedy(&mut stage, "dead-letters/retry", json!({"ids": [kept[0]["id"]], "to": NEW.path()}))?, 1);
    stage.finish()?;
    assert_eq!(received(&mut stage, NEW)?, [1]);
    Ok(())
}

#[test]
fn dead_letters_outlast_a_move_and_a_failover_and_are_retried_once() -> Verdict {
    let mut stage = stage()?;
    act(&mut stage, CaravanEvent::Rest(OLD, true))?;
    write(&mut stage, OLD, 0, 60, Fallback::Nothing)?;
    write(&mut stage, OLD, 60, 60, Fallback::Fail)?;
    stage.run_for(ms(3000))?;
    stage.place(&path("/camp:2"), SPARE)?;
    stage.cluster.kill(SPARE);
    stage.insist("status", json!({}), |answer| answer.body["dead_letters"] == 120)?;
    let ids: Vec<Value> = stage.dead_letters()?.iter().map(|letter| letter["id"].clone()).collect();
    assert_eq!(ids.len(), 120);

    act(&mut stage, CaravanEvent::Rest(OLD, false))?;
    act(&mut stage, CaravanEvent::Hop(OLD, NEW))?;
    assert_eq!(remedy(&mut stage, "dead-letters/retry", json!({"ids": ids}))?, 120);
    assert_eq!(remedy(&mut stage, "dead-letters/retry", json!({"ids": ids}))?, 0);
    stage.finish()?;
    assert_eq!(received(&mut stage, NEW)?, Vec::from_iter(0..120));
    Ok(())
}

fn stage_with_dead_letters(count: u64) -> Result<Stage, Violation> {
    let mut stage = stage()?;
    act(&mut stage, CaravanEvent::Rest(OLD, true))?;
    write(&mut stage, OLD, 0, count, Fallback::Nothing)?;
    stage.insist("status", json!({}), |answer| answer.body["dead_letters"] == count)?;
    Ok(stage)
}

#[test]
fn a_listing_lacks_no_dead_letter_that_is_being_moved() -> Verdict {
    let mut stage = stage_with_dead_letters(3)?;
    list_amid_moves(&mut stage, ("dead-letters", "dead_letters"), (&path("/camp:2"), SENDERS_CAMP), 3)?;
    stage.finish()
}

#[test]
fn a_retry_that_the_node_repeats_counts_the_dead_letters_that_it_has_sent() -> Verdict {
    let mut stage = stage_with_dead_letters(3)?;
    act(&mut stage, CaravanEvent::Rest(OLD, false))?;
    let ids: Vec<Value> = stage.dead_letters()?.iter().map(|letter| letter["id"].clone()).collect();
    assert_eq!(found_across_a_failover(&mut stage, SENDERS_CAMP, "dead-letters/retry", json!({"ids": ids}))?, 3);
    stage.finish()?;
    assert_eq!(received(&mut stage, OLD)?, [0, 1, 2]);
    Ok(())
}

#[test]
fn a_listing_goes_through_more_senders_than_a_shard_reads_at_once() -> Verdict {
    let mut stage = stage()?;
    act(&mut stage, CaravanEvent::Rest(OLD, true))?;
    let client = stage.add_client(None);
    for rider in 10..410 {
        let from = Seat(1 + rider / 300, 7, rider);
        stage.submit(client, CaravanEvent::Join(from));
        stage
            .submit(client, CaravanEvent::Write { from, to: OLD, first: rider, count: 1, fallback: Fallback::Nothing });
    }
    stage.insist("status", json!({}), |answer| answer.body["dead_letters"] == 400)?;
    // This leaves the first shard with nothing but hints that are out of date.
    stage.place(&path("/camp:1"), SPARE)?;
    assert_eq!(stage.dead_letters()?.len(), 400);
    stage.finish()
}

/// The backup's snapshot of the sender has the follow-up bound for the old address. Before the other shards are stopped,
/// it is redirected, applied and acknowledged at both addresses.
#[test]
fn one_that_is_redirected_and_applied_while_a_backup_begins_is_restored_once() -> Verdict {
    let is_late_stop = |packet: &Packet| {
        [OLD_CAMP, NEW_CAMP].contains(&packet.to)
            && carries!(packet, BetweenShards::RaiseBarrier(barrier) if barrier.step == Step::Stop)
    };
    let mut stage = stage()?;
    act(&mut stage, CaravanEvent::Hop(OLD, NEW))?;
    stage.cluster.hold(|packet| is_answer_from(packet, OLD_CAMP));
    stage.cluster.hold(is_late_stop);
    write(&mut stage, OLD, 1, 1, Fallback::TakeBack)?;
    stage.await_held()?;
    stage.start_backups(0);
    stage.run_until("the stop", |this| this.cluster.held().iter().any(is_late_stop))?;
    stage.run_for(ms(10))?;
    let (stops, answers) = stage.cluster.stop_holding().into_iter().partition(is_late_stop);
    stage.cluster.hold(|packet| packet.to == OLD_CAMP && carries!(packet, BetweenShards::Release(_)));
    stage.cluster.release(answers);
    stage.await_held()?;
    stage.release_all();
    stage.run_for(ms(5))?;
    stage.cluster.release(stops);
    stage.run_for(ms(300))?;
    stage.finish()?;
    assert!(stage.check_backups()? > 0);
    Ok(())
}

#[test]
fn follow_ups_that_outwait_the_retry_window_arrive_once_however_late_their_duplicates_come() -> Verdict {
    let mut shape = Shape::of(7);
    shape.tuning.retry_window = ms(2000);
    let mut stage = stage_in(&shape)?;
    stage.cluster.hold(is_follow_up);
    write(&mut stage, OLD, 0, 200, Fallback::TakeBack)?;
    stage.run_for(ms(5000))?;
    let duplicates = stage.cluster.stop_holding();
    stage.run_for(ms(1000))?;
    assert_eq!(received(&mut stage, OLD)?, Vec::from_iter(0..200));

    // Once the records have been forgotten and every clock is set back, only what was logged tells that they are old.
    stage.run_for(ms(8000))?;
    for node in 0..stage.cluster.size() {
        stage.cluster.skew_clock(node, -14_000);
    }
    stage.run_for(ms(500))?;
    stage.cluster.release(duplicates);
    stage.run_for(ms(500))?;
    for node in 0..stage.cluster.size() {
        stage.cluster.skew_clock(node, 0);
    }
    stage.run_for(ms(500))?;
    assert_eq!(received(&mut stage, OLD)?, Vec::from_iter(0..200));
    stage.finish()
}

/// Whether a letter reaches its rider, who has gone on from an address that so many namesakes have left since.
fn arrives_behind(namesakes: u64) -> Result<bool, Violation> {
    let mut stage = stage()?;
    act(&mut stage, CaravanEvent::Hop(OLD, NEW))?;
    stage.cluster.hold(|packet| is_follow_up_to(packet, NEW_CAMP));
    write(&mut stage, OLD, 1, 1, Fallback::TakeBack)?;
    stage.await_held()?;
    for wagon in 10..=10 + namesakes {
        if wagon > 10 {
            act(&mut stage, CaravanEvent::Join(NEW))?;
        }
        act(&mut stage, CaravanEvent::Join(Seat(0, wagon, 9)))?;
        act(&mut stage, CaravanEvent::Hop(NEW, Seat(0, wagon, 9)))?;
    }
    stage.release_all();
    stage.run_for(ms(10_000))?;
    Ok(received(&mut stage, Seat(0, 10, 1))? == [1])
}

#[test]
fn one_finds_its_way_past_an_address_that_ten_namesakes_have_left() {
    assert!(arrives_behind(10).unwrap());
}

#[test]
fn one_finds_its_way_past_an_address_that_twenty_namesakes_have_left() {
    assert!(arrives_behind(20).unwrap(), "the forwarding address was dropped within the retry window");
}

/// How often a letter has been received, and how often kept as a dead letter, after so many rounds of 200 ms, if its rider
/// hops so often just ahead of it. It must go after him for a retry window.
fn ends_behind(shape: &Shape, hops: usize, rounds: usize) -> Result<(usize, usize), Violation> {
    let mut stage = stage_in(shape)?;
    let window_ends = stage.cluster.time() + shape.tuning.retry_window;
    let (mut seat, mut other) = (OLD, NEW);
    stage.cluster.hold(is_follow_up);
    write(&mut stage, OLD, 1, 1, Fallback::Nothing)?;
    stage.await_held()?;
    // Each sending is under way for up to 200 ms, and the rider changes owner once in that time.
    for round in 0..rounds {
        if round % 10 == 0 && stage.cluster.time() < window_ends {
            assert!(stage.dead_letters()?.is_empty(), "it was given up within the retry window");
        }
        stage.run_for(ms(200))?;
        let camp = if seat == OLD { OLD_CAMP } else { NEW_CAMP };
        if round < hops && stage.cluster.held().iter().any(|packet| packet.to == camp) {
            act(&mut stage, CaravanEvent::Hop(seat, other))?;
            std::mem::swap(&mut seat, &mut other);
        }
        stage.release_all();
        stage.cluster.hold_if_any(is_follow_up);
    }
    let letters = received(&mut stage, seat)?;
    assert!(letters.iter().all(|&letter| letter == 1), "{letters:?}");
    Ok((letters.len(), stage.dead_letters()?.len()))
}

#[test]
fn one_catches_up_with_a_receiver_that_comes_to_rest() {
    assert_eq!(ends_behind(&Shape::of(7), 10, 300).unwrap(), (1, 0));
}

#[test]
fn one_whose_receiver_never_rests_ends_after_a_retry_window() {
    let mut shape = Shape::of(7);
    shape.tuning.retry_window = ms(20_000);
    assert_eq!(ends_behind(&shape, usize::MAX, 300).unwrap(), (0, 1));
}

#[test]
fn one_whose_receiver_never_rests_ends_within_a_minute_of_the_default_window() {
    let shape = Shape::of(7);
    let rounds = shape.tuning.retry_window.as_millis() as usize / 200 + 300;
    assert_eq!(ends_behind(&shape, usize::MAX, rounds).unwrap(), (0, 1));
}

/// A rider's change of owner is held up by the packets that `is_late` picks. Letters to the old address follow it for a
/// whole retry window from when it is complete.
fn letters_follow_a_late_hop(is_late: fn(&Packet) -> bool, delay_ms: u64) -> Verdict {
    let mut shape = Shape::of(7);
    shape.tuning.retry_window = ms(4000);
    let mut stage = stage_in(&shape)?;
    stage.place(&OLD.path(), SPARE)?;
    stage.cluster.hold(is_late);
    let hop = stage.send(CaravanEvent::Hop(OLD, NEW));
    stage.run_for(ms(delay_ms))?;
    stage.release_all();
    assert!(committed(&stage.reply(hop)?));
    let (window_ends, mut letters) = (stage.cluster.time() + ms(3700), 0);
    while stage.cluster.time() < window_ends {
        write(&mut stage, OLD, letters, 1, Fallback::TakeBack)?;
        letters += 1;
        stage.run_for(ms(200))?;
    }
    stage.finish()?;
    assert_eq!(received(&mut stage, NEW)?, Vec::from_iter(0..letters));
    Ok(())
}

#[test]
fn a_forwarding_address_lasts_a_retry_window_though_its_event_waited_for_another_shard() -> Verdict {
    let is_late = |packet: &Packet| packet.to == NEW_CAMP && carries!(packet, BetweenShards::Prepare(_));
    letters_follow_a_late_hop(is_late, 3000)
}

#[test]
fn a_forwarding_address_lasts_a_retry_window_if_its_shard_hears_late_of_the_decision() -> Verdict {
    let is_late = |packet: &Packet| packet.to == SPARE && carries!(packet, BetweenShards::Resolve(_));
    letters_follow_a_late_hop(is_late, 6000)
}
