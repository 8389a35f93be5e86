//! The link between two nodes is down, and all others work.

use loom_lane::MessageKind;
use loom_sim::{Packet, Shape, Violation, Weather};

use crate::stage::*;

/// Has player 0 travel from room 0 to room 1 and back, which needs both their nodes. Each way must take under `limit_ms`.
fn travel_there_and_back(stage: &mut Stage, limit_ms: u64) -> Verdict {
    for (from, to) in [(0, 1), (1, 0)] {
        let (event, sent) = (stage.send(travel(0, from, to)), stage.cluster.time());
        assert!(committed(&stage.reply(event)?));
        let took = stage.cluster.time() - sent;
        assert!(took < ms(limit_ms), "{took:?}");
    }
    Ok(())
}

#[test]
fn an_event_that_needs_both_ends_of_a_dead_link_ends() -> Verdict {
    for cuts in [&[(FIRST, SECOND), (SECOND, FIRST)][..], &[(FIRST, SECOND)], &[(SECOND, FIRST)]] {
        for tolerate in [0, 2] {
            let mut stage = stage_in(&Shape { tolerate, ..Shape::of(7) })?;
            cuts.iter().for_each(|&(from, to)| stage.cluster.set_cut(from, to, true));
            travel_there_and_back(&mut stage, 3000)?;
            travel_there_and_back(&mut stage, 100)?;
            // The detour is forgotten meanwhile, and found again.
            stage.run_for(ms(20_000))?;
            travel_there_and_back(&mut stage, 3000)?;
            stage.finish()?;
        }
    }
    Ok(())
}

#[test]
fn a_detour_goes_another_way_when_it_is_cut_too_and_ends_when_the_link_is_mended() -> Verdict {
    let mut stage = stage()?;
    let set_cut = |stage: &mut Stage, node, is_cut| {
        stage.cluster.set_cut(FIRST, node, is_cut);
        stage.cluster.set_cut(node, FIRST, is_cut);
    };
    set_cut(&mut stage, SECOND, true);
    for other in [REGION, WORLD, SPARE, 6] {
        travel_there_and_back(&mut stage, 3000)?;
        set_cut(&mut stage, other, true);
        travel_there_and_back(&mut stage, 3000)?;
        set_cut(&mut stage, other, false);
    }
    set_cut(&mut stage, SECOND, false);
    stage.run_for(ms(2000))?;
    stage.cluster.record(|packet| packet.from == FIRST && packet.to == SECOND && is_between_shards(packet));
    travel_there_and_back(&mut stage, 100)?;
    assert!(!stage.cluster.take_recorded().is_empty());
    stage.finish()
}

#[test]
fn every_lane_finds_its_detour_and_repeats_on_it_change_no_answer() -> Verdict {
    let mut stage = stage_in(&Shape { lanes: vec![2, 3, 2, 1, 3, 1, 2], ..Shape::of(7) })?;
    stage.cluster.set_cut(FIRST, SECOND, true);
    stage.cluster.set_cut(SECOND, FIRST, true);
    stage.cluster.set_weather(Weather { duplication: 200, longest_delay: ms(50), ..Weather::default() });
    let mut events = Vec::new();
    for (node, player, room) in [(FIRST, 1, 1), (SECOND, 6, 0)].repeat(4) {
        let client = stage.add_client(Some(node));
        events.extend((0..10).map(|_| stage.submit(client, walk(player, room))));
    }
    travel_there_and_back(&mut stage, 3000)?;
    stage.run_for(ms(5000))?;
    assert!(events.iter().all(|&event| stage.outcome(event).is_some_and(committed)));
    stage.finish()
}

/// A node that is no replica of room 0 has just called it, and so knows the way. Returns that node and its client.
fn stranger(stage: &mut Stage) -> Result<(usize, usize), Violation> {
    let shard = stage.shard_of(walk(0, 0))?;
    let node = (0..7).find(|node| !stage.cluster.voters(shard).contains(node)).unwrap();
    let client = stage.add_client(Some(node));
    let event = stage.submit(client, walk(0, 0));
    assert!(committed(&stage.reply(event)?));
    Ok((node, client))
}

fn count(packets: &[Packet], kind: MessageKind) -> usize {
    packets.iter().flat_map(Packet::messages).filter(|message| message.kind() == kind).count()
}

#[test]
fn a_leader_whose_direct_answer_comes_just_after_its_echo_gets_no_detour_and_no_copy() -> Verdict {
    let mut stage = stage()?;
    let (node, client) = stranger(&mut stage)?;
    stage.cluster.hold(move |packet| (packet.from, packet.to) == (FIRST, node));
    stage.cluster.record(move |packet| packet.from == node);
    let event = stage.submit(client, walk(0, 0));
    stage.run_for(ms(430))?;
    let before = stage.cluster.take_recorded();
    assert!(count(&before, MessageKind::Detour) > 0, "no probe was sent");
    stage.release_all();
    stage.cluster.record(move |packet| packet.from == node);
    stage.run_for(ms(2000))?;
    assert!(stage.outcome(event).is_some_and(committed));
    let after = stage.cluster.take_recorded();
    let calls = count(&before, MessageKind::FromGateway) + count(&after, MessageKind::FromGateway);
    assert_eq!((calls, count(&after, MessageKind::Detour)), (1, 0));
    stage.finish()
}

#[test]
fn a_leader_that_is_often_slow_is_seldom_searched_for() -> Verdict {
    let mut stage = stage()?;
    let (node, client) = stranger(&mut stage)?;
    stage.cluster.set_lag(FIRST, node, ms(150));
    stage.cluster.record(move |packet| packet.from == node);
    for _ in 0..50 {
        let event = stage.submit(client, walk(0, 0));
        assert!(committed(&stage.reply(event)?));
        stage.run_for(ms(200))?;
    }
    let lookups = count(&stage.cluster.take_recorded(), MessageKind::Lookup);
    assert!(lookups < 50, "{lookups} lookups for 50 calls");
    stage.finish()
}
