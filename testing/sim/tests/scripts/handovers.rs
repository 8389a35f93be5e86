//! A handover to a node that is not as well as it seemed must not stop a healthy shard.

use loom_sim::{Shape, Violation};

use crate::stage::*;

/// The longest wait in ms at a shard whose preferred leader, which only follows, loses power so long after it has
/// returned. `None` if it has the lead by then.
fn longest_wait_if_a_follower_loses_power(after_ms: u64) -> Result<Option<u128>, Violation> {
    let mut stage = stage()?;
    let shard = stage.shard_of(walk(0, 0))?;
    stage.cluster.kill(FIRST);
    stage.run_for(ms(1000))?;
    stage.cluster.start(FIRST);
    stage.run_for(ms(after_ms))?;
    if stage.cluster.leader(shard).is_none_or(|leader| leader == FIRST) {
        return Ok(None);
    }
    stage.cluster.power_off(FIRST);
    let (client, end) = (stage.add_client(Some(GATEWAY)), stage.cluster.time() + ms(2000));
    let mut longest = 0;
    while stage.cluster.time() < end {
        let (handle, sent) = (stage.submit(client, walk(0, 0)), stage.cluster.time());
        stage.reply(handle)?;
        longest = longest.max((stage.cluster.time() - sent).as_millis());
    }
    Ok(Some(longest))
}

#[test]
fn a_follower_that_dies_well_before_a_handover_holds_up_no_event() {
    let wait = longest_wait_if_a_follower_loses_power(500).unwrap();
    assert!(wait.is_some_and(|wait| wait < 200), "{wait:?}");
}

#[test]
fn a_handover_to_a_node_that_has_just_died_holds_up_no_event() {
    let mut waits = Vec::new();
    for after_ms in (500..1600).step_by(100) {
        waits.extend(longest_wait_if_a_follower_loses_power(after_ms).unwrap().map(|wait| (after_ms, wait)));
    }
    assert!(!waits.is_empty(), "the node never only followed");
    assert!(waits.iter().all(|&(_, wait)| wait < 200), "(after, wait) in ms: {waits:?}");
}

/// A preferred leader returns from a cut. It gets the link to the shard's leader back `lag_ms` before its other links.
/// Returns the longest wait in ms at that shard, by the time that the lead has gone back.
fn longest_wait_at_the_end_of_a_cut(lag_ms: u64) -> Result<u128, Violation> {
    let mut stage = stage()?;
    let shard = stage.shard_of(walk(0, 0))?;
    stage.cluster.set_isolated(FIRST, true);
    stage.run_for(ms(4000))?;
    let leader = stage.cluster.leader(shard).expect("the shard has failed over");
    let client = stage.add_client(Some(leader));
    stage.cluster.set_cut(FIRST, leader, false);
    stage.cluster.set_cut(leader, FIRST, false);
    let (began, mut longest) = (stage.cluster.time(), 0);
    while stage.cluster.time() < began + ms(lag_ms + 8000) {
        let (handle, sent) = (stage.submit(client, walk(0, 0)), stage.cluster.time());
        while stage.outcome(handle).is_none() {
            if stage.cluster.time() >= began + ms(lag_ms) {
                stage.cluster.set_isolated(FIRST, false);
            }
            stage.run_for(ms(10))?;
        }
        longest = longest.max((stage.cluster.time() - sent).as_millis());
    }
    assert_eq!(stage.cluster.leader(shard), Some(FIRST), "the lead has not gone back");
    Ok(longest)
}

#[test]
fn the_end_of_a_cut_holds_up_no_event_though_its_links_return_one_by_one() {
    let waits = [0, 500, 1000, 3000].map(|lag_ms| (lag_ms, longest_wait_at_the_end_of_a_cut(lag_ms).unwrap()));
    assert!(waits.iter().all(|&(_, wait)| wait < 200), "(lag, wait) in ms: {waits:?}");
}

/// A cold leader's lane replays the tail while events wait. The simulator charges nothing for that, so cold starts are counted.
#[test]
fn a_lead_that_goes_back_finds_its_pages_built() -> Result<(), Violation> {
    let mut shape = Shape::of(7);
    shape.tuning.resident_bytes = 64 << 20;
    shape.tuning.replicas.checkpoint_log_bytes = 512 << 10;
    shape.tuning.replicas.retained_log_bytes = 1 << 20;
    let mut stage = stage_in(&shape)?;
    let (shard, client) = (stage.shard_of(walk(0, 0))?, stage.add_client(Some(GATEWAY)));
    stage.cluster.kill(FIRST);
    // The length of each period between checkpoints is drawn at random, and only some have room for so many entries.
    for sent in 0.. {
        if sent >= 600 && stage.cluster.tail_entries(shard) >= Some(600) {
            break;
        }
        assert!(sent < 20_000, "the tail is not long");
        let handle = stage.submit(client, walk(0, 0));
        stage.reply(handle)?;
    }
    stage.cluster.start(FIRST);
    let end = stage.cluster.time() + ms(3000);
    while stage.cluster.leader(shard) != Some(FIRST) {
        assert!(stage.cluster.time() < end, "the lead has not gone back");
        let handle = stage.submit(client, walk(0, 0));
        stage.reply(handle)?;
    }
    expect_warm_leader(&mut stage)
}

fn expect_warm_leader(stage: &mut Stage) -> Result<(), Violation> {
    let shard = stage.shard_of(walk(0, 0))?;
    stage.run_for(ms(200))?;
    let counters = stage.cluster.leader_counters(shard).expect("the shard has a leader");
    assert!(counters.cold_starts == 0 && counters.warm_pages_used > 0, "{counters:?}");
    Ok(())
}

#[test]
fn the_heir_of_a_busy_shard_takes_over_warm_however_its_leader_fails() -> Result<(), Violation> {
    for is_silent in [false, true] {
        let mut shape = Shape::of(7);
        shape.tuning.resident_bytes = 64 << 20;
        let mut stage = stage_in(&shape)?;
        let client = stage.add_client(Some(GATEWAY));
        for _ in 0..800 {
            stage.submit(client, walk(0, 0));
            stage.run_for(ms(5))?;
        }
        if is_silent {
            stage.cluster.power_off(FIRST);
        } else {
            stage.cluster.kill(FIRST);
        }
        expect_warm_leader(&mut stage)?;
    }
    Ok(())
}

/// The same holds when the leader is asked to stop, as in a rolling restart.
#[test]
fn a_leader_that_stops_leaves_a_warm_successor() {
    let mut shape = Shape::of(7);
    shape.tuning.resident_bytes = 64 << 20;
    shape.tuning.replicas.checkpoint_log_bytes = 512 << 10;
    shape.tuning.replicas.retained_log_bytes = 1 << 20;
    let mut stage = stage_in(&shape).unwrap();
    let (shard, client) = (stage.shard_of(walk(0, 0)).unwrap(), stage.add_client(Some(GATEWAY)));
    for _ in 0..600 {
        let handle = stage.submit(client, walk(0, 0));
        stage.reply(handle).unwrap();
    }
    assert!(stage.cluster.tail_entries(shard) >= Some(600), "the tail is not long");
    stage.cluster.ask_to_stop(FIRST);
    stage.run_until("a successor", |this| this.cluster.leader(shard).is_some_and(|leader| leader != FIRST)).unwrap();
    expect_warm_leader(&mut stage).unwrap();
}
