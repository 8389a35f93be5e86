//! Events across shards: intents, decisions, stamps, snapshot reads, and waits that must not spread.

use emberfall_check::{Event, Scope};
use loom_sim::Harm;

use crate::stage::*;

#[test]
fn a_participant_answers_only_once_its_intent_is_committed() -> Verdict {
    let mut stage = stage()?;
    stage.cluster.hold(|packet| packet.from == SECOND && is_append(packet));
    let journey = stage.send(travel(0, 0, 1));
    stage.run_for(ms(300))?;
    assert!(stage.outcome(journey).is_none());
    stage.cluster.harm(SECOND, Harm::Wipe);
    stage.cluster.stop_holding();
    assert!(committed(&stage.reply(journey)?));
    assert!(committed(&stage.call(walk(0, 1))?));
    stage.finish()
}

#[test]
fn a_decision_outlives_both_leaders() -> Verdict {
    let mut stage = stage()?;
    hold_all!(stage, BetweenShards::Resolve(_));
    let journey = stage.send(travel(0, 0, 1));
    assert!(committed(&stage.reply(journey)?));
    stage.cluster.harm(FIRST, Harm::Wipe);
    stage.cluster.harm(SECOND, Harm::Wipe);
    stage.cluster.stop_holding();
    assert!(committed(&stage.call(walk(0, 1))?));
    assert!(!committed(&stage.call(walk(0, 0))?));
    stage.finish()
}

#[test]
fn a_decision_and_its_intent_survive_checkpoints_and_a_blackout() -> Verdict {
    let mut stage = stage()?;
    hold_all!(stage, BetweenShards::Resolve(_));
    let journey = stage.send(travel(0, 0, 1));
    stage.reply(journey)?;
    // Enough other writes for every replica to checkpoint, and to trim both records from its log.
    for _ in 0..40 {
        stage.call(walk(6, 0))?;
        stage.call(walk(7, 1))?;
    }
    (0..stage.cluster.size()).for_each(|node| stage.cluster.power_off(node));
    stage.cluster.stop_holding();
    (0..stage.cluster.size()).for_each(|node| stage.cluster.start(node));
    assert!(committed(&stage.call(walk(0, 1))?));
    stage.finish()
}

#[test]
fn a_rerun_does_not_commit_the_first_attempts_intent() -> Verdict {
    let mut stage = stage()?;
    hold_all!(stage, BetweenShards::Answer(_));
    let grant = stage.send(Event::Grant { room: room(0), player: name(0), gold: 7 });
    stage.await_held()?;
    let first_answer = stage.cluster.stop_holding();
    stage.cluster.kill(REGION);
    stage.reply(grant)?;
    stage.cluster.start(REGION);
    stage.run_for(ms(1000))?;
    stage.cluster.release(first_answer);
    stage.finish()
}

/// So it is when its home has moved, and its gateway has sent it on.
#[test]
fn an_event_that_reaches_its_shard_late_keeps_the_priority_of_its_arrival() -> Verdict {
    let mut stage = stage()?;
    let grant = || Event::Grant { room: room(0), player: name(0), gold: 7 };
    hold_all!(stage, FromGateway::Request(_));
    let older = stage.send(grant());
    stage.await_held()?;
    stage.run_for(ms(100))?;
    let delayed = stage.cluster.stop_holding();

    hold_all!(stage, BetweenShards::Answer(_));
    let younger = stage.send(grant());
    stage.await_held()?;
    stage.cluster.release(delayed);
    stage.run_for(ms(50))?;
    stage.release_all();
    assert!(stamp(&stage.reply(older)?) < stamp(&stage.reply(younger)?));
    stage.finish()
}

#[test]
fn a_deposed_coordinator_cannot_abort_what_its_successor_commits() -> Verdict {
    let mut stage = stage()?;
    stage.cluster.hold(|packet| packet.to == FIRST && packet.has_raft(|message| message.is_ack()));
    stage.run_for(ms(150))?;
    let old_acks = stage.cluster.stop_holding();
    // The old leader hears only those, again and again, and so believes that it still leads.
    stage.cluster.hold(|packet| (packet.to == FIRST || packet.from == FIRST) && !is_abort(packet));
    hold_all!(stage, BetweenShards::Resolve(resolution) if resolution.stamp.is_some());
    hold_all!(stage, BetweenShards::QueryStatus { .. });
    stage.cluster.hold_if_any(|packet| is_candidacy_of(packet, SECOND));
    let journey = stage.send(travel(0, 0, 1));
    for _ in 0..30 {
        stage.cluster.release(old_acks.clone());
        stage.run_for(ms(100))?;
    }
    assert!(stage.outcome(journey).is_some_and(committed));
    // The participant has not heard the decision, and a stale route takes its question to the old leader.
    let question =
        stage.cluster.held().iter().rfind(|packet| carries!(packet, BetweenShards::QueryStatus { .. })).unwrap();
    stage.cluster.release(vec![question.clone().sent_to(FIRST)]);
    stage.run_for(ms(50))?;
    stage.release_all();
    assert!(committed(&stage.call(walk(0, 1))?));
    stage.finish()
}

#[test]
fn a_rejection_keeps_its_place_before_what_would_have_changed_it() -> Verdict {
    let mut stage = stage()?;
    hold_all!(stage, BetweenShards::Resolve(_));
    stage.cluster.hold_if_any(|packet| is_candidacy_of(packet, REGION));
    let grant = stage.send(Event::Grant { room: room(0), player: name(1), gold: 7 });
    let refused = stage.reply(grant)?;
    assert!(!committed(&refused));
    stage.cluster.kill(FIRST);
    let spawn = stage.send(Event::Spawn { room: room(0), player: name(1), gold: 1, items: Default::default() });
    stage.run_for(ms(1000))?;
    assert!(stage.outcome(spawn).is_none(), "finding the name absent locks it, through a failover too");
    stage.release_all();
    assert!(stamp(&stage.reply(spawn)?) > stamp(&refused));
    stage.finish()
}

#[test]
fn a_wide_read_whose_hold_lapsed_runs_again() -> Verdict {
    let mut stage = stage()?;
    stage.cluster.hold(|packet| packet.to == SECOND && carries!(packet, BetweenShards::Cut(..)));
    let audit = stage.send(Event::Audit { on: Scope::Region(name(0)) });
    stage.await_held()?;
    let late_cut = stage.cluster.stop_holding();
    // The first room has been cut with the player in it. The second must not be cut with the player in it too.
    let journey = stage.send(travel(0, 0, 1));
    stage.reply(journey)?;
    stage.cluster.release(late_cut);
    stage.reply(audit)?;
    stage.finish()
}

#[test]
fn a_wide_read_does_not_see_a_context_that_came_to_a_shard_after_its_cut() -> Verdict {
    let mut stage = stage()?;
    stage.cluster.hold(|packet| packet.to == SECOND && carries!(packet, BetweenShards::Cut(..)));
    stage
        .cluster
        .hold(|packet| packet.from == REGION && packet.to == SECOND && carries!(packet, BetweenShards::Prepare(_)));
    let audit = stage.send(Event::Audit { on: Scope::Region(name(0)) });
    stage.await_held()?;
    // The second room's shard is never cut, so a player whom the first room's snapshot has can enter it. The room then
    // moves to the shard that has that snapshot.
    let journey = stage.send(travel(0, 0, 1));
    assert!(committed(&stage.reply(journey)?));
    stage.place(&room_path(1), FIRST)?;
    stage.release_all();
    stage.reply(audit)?;
    stage.finish()
}

#[cfg(feature = "planted")]
#[test]
fn a_planted_bug_that_lets_a_snapshot_outlive_an_arrival_is_caught() {
    loom_engine::planted::plant(Some(loom_engine::planted::Bug::SnapshotOutlivesArrival));
    assert_eq!(a_wide_read_does_not_see_a_context_that_came_to_a_shard_after_its_cut().unwrap_err().check, "replay");
}

#[test]
fn a_wide_read_does_not_trust_a_leader_that_was_deposed_while_it_held() -> Verdict {
    let mut stage = stage()?;
    stage.cluster.hold(|packet| packet.from == SECOND && carries!(packet, BetweenShards::BarrierRaised(_)));
    let audit = stage.send(Event::Audit { on: Scope::Region(name(0)) });
    stage.await_held()?;
    stage.cluster.kill(SECOND);
    let holding = stage.cluster.stop_holding();
    stage.call(Event::Despawn { room: room(1), player: name(1) })?;
    stage.call(Event::Despawn { room: room(0), player: name(0) })?;
    stage.cluster.release(holding);
    stage.reply(audit)?;
    stage.finish()
}

#[test]
fn an_event_that_waits_for_a_silent_shard_holds_nobody_else_up() -> Verdict {
    let mut stage = stage()?;
    stage.cluster.hold(|packet| packet.to == SECOND && is_between_shards(packet));
    let stuck = [Event::SetTax { region: name(0), percent: 9 }, Event::Audit { on: Scope::World }]
        .map(|event| stage.send(event));
    for _ in 0..20 {
        let bystander = stage.send(trade(0, 6, 0));
        stage.run_for(ms(300))?;
        assert!(stage.outcome(bystander).is_some());
    }
    assert!(stuck.iter().all(|&handle| stage.outcome(handle).is_none()));
    stage.finish()
}

#[test]
fn a_wide_event_is_not_starved_by_narrow_ones() -> Verdict {
    let mut stage = stage()?;
    let travellers = [0, 6, 12].map(|player| (stage.add_client(None), player));
    let collect = stage.send(Event::Collect { region: name(0) });
    let audit = stage.send(Event::Audit { on: Scope::World });
    for (client, player) in travellers {
        for _ in 0..200 {
            for event in [travel(player, 0, 1), trade(player, 1, 1), travel(player, 1, 0)] {
                stage.submit(client, event);
            }
        }
    }
    let last = stage.submit(travellers[0].0, look(0));
    stage.reply(collect)?;
    stage.reply(audit)?;
    assert!(stage.outcome(last).is_none());
    stage.finish()
}
