//! A unique name passes from one context to the next only in the order of stamps.

use loom_protocol::backup::{IMPORT, Import, Part, Restore};
use loom_protocol::{Call, ClientMessage, Encoding, NodeMessage, Outcome, Payload, Stamp};
use loom_sim::workloads::{Realm, RealmEvent};
use loom_sim::{Shape, Simulation, Violation};
use loom_test_apps::realm::{Annals, bucket_of};
use serde_json::{Value, json};

use crate::stage::{FIRST, REGION, SECOND, SPARE, Script, Verdict, WORLD, carries, committed, ms, path, stamp};

#[test]
fn what_a_follow_up_leads_to_is_stamped_after_its_sender_on_a_shard_whose_clock_lags() -> Verdict {
    let mut stage = Simulation::<Realm>::found(&Shape::of(7), 1)?;
    stage.run_for(ms(1500))?;
    assert!(committed(&stage.call(RealmEvent::SignUp(4, 0))?));
    stage.run_for(ms(200))?;
    for (context, node) in [("/", WORLD), ("/region:0", FIRST), ("/region:1", SECOND), (&bucket_of("4"), SECOND)] {
        stage.place(&path(context), node)?;
    }
    // A shard's clock stands still while it has no leader.
    stage.cluster.set_paused(SECOND, true);
    stage.run_for(ms(2000))?;

    let closed = stage.call(RealmEvent::Close(4, 0))?;
    let signed_up = loop {
        let outcome = stage.call(RealmEvent::SignUp(4, 1))?;
        if committed(&outcome) {
            break outcome;
        }
    };
    assert!(stamp(&closed) < stamp(&signed_up), "the name was taken again before its context was deleted");
    stage.finish()
}

type Stage = Simulation<Realm>;

/// A realm in which the name 4 has its first holder, in the region `at`.
fn with_a_holder(at: u64) -> Result<Stage, Violation> {
    let mut stage = Stage::found(&Shape::of(7), 1)?;
    stage.run_for(ms(1500))?;
    commit_all(&mut stage, &[RealmEvent::Found(3), RealmEvent::SignUp(4, at)])?;
    stage.run_for(ms(200))?;
    let places = [("/", WORLD), ("/region:3", FIRST), ("/region:1", SECOND), ("/region:2", REGION)];
    for (context, node) in places.into_iter().chain([(bucket_of("4").as_str(), SPARE)]) {
        stage.place(&path(context), node)?;
    }
    Ok(stage)
}

fn commit_all(stage: &mut Stage, events: &[RealmEvent]) -> Verdict {
    for &event in events {
        assert!(committed(&stage.call(event)?), "{event:?}");
    }
    Ok(())
}

fn hold_follow_ups_from(stage: &mut Stage, nodes: &'static [usize]) {
    stage.cluster.hold_if_any(move |it| nodes.contains(&it.from) && carries!(it, BetweenShards::FollowUp(_)));
}

/// The name 4 is taken again, in the region `at`. A letter and a search must lead there, though what is held comes only
/// after that, and the follow-ups from the nodes `last` later still.
fn check_the_next_holder(stage: &mut Stage, at: u64, last: &'static [usize]) -> Verdict {
    // A directory may wait for those changes before it frees the name.
    let (patience, client) = (stage.cluster.time() + ms(5000), stage.add_client(None));
    let sign_up = stage.submit(client, RealmEvent::SignUp(4, at));
    while stage.outcome(sign_up).is_none() {
        stage.run_for(ms(100))?;
        if stage.cluster.time() > patience {
            stage.release_all();
        }
        assert!(stage.cluster.time() < patience + ms(5000), "the name has not been freed");
    }
    assert!(stage.outcome(sign_up).is_some_and(committed), "a name that nobody has is called taken");
    stage.cluster.stop_holding();
    hold_follow_ups_from(stage, last);
    stage.run_for(ms(3000))?;
    commit_all(stage, &[RealmEvent::Write(4, 2, 0, 1)])?;
    stage.run_for(ms(1000))?;
    let Outcome::Ok(_, hints) = stage.call(RealmEvent::Find(4))? else { panic!("the directory can't be read") };
    stage.release_all();
    stage.run_for(ms(3000))?;
    let Outcome::Ok(_, annals) = stage.call(RealmEvent::Annals)? else { panic!("the annals can't be read") };
    let annals: Vec<Annals> = annals.to_value().unwrap();
    let inbox = annals[at as usize].open.iter().find(|inbox| &*inbox.name == "4").unwrap();
    let (received, returned) = (inbox.letters.len(), annals[2].returned.len());
    let found = json!({"paths": [format!("/region:{at}/account:4")]});
    assert_eq!((received, returned, hints.to_value::<Value>().unwrap()), (1, 0, found));
    Ok(())
}

const ROUND_TRIP: [RealmEvent; 2] = [RealmEvent::Emigrate(4, 3, 1), RealmEvent::Emigrate(4, 1, 3)];
const RAZING: [RealmEvent; 2] = [RealmEvent::Raze(3), RealmEvent::Found(3)];

#[test]
fn a_follow_up_by_name_reaches_the_next_holder_of_that_name() -> Verdict {
    let mut stage = with_a_holder(3)?;
    commit_all(&mut stage, &[ROUND_TRIP, RAZING].concat())?;
    check_the_next_holder(&mut stage, 3, &[])
}

#[test]
fn a_follow_up_reaches_a_names_next_holder_if_the_directory_hears_late_of_a_round_trip_of_the_last() -> Verdict {
    let mut stage = with_a_holder(3)?;
    hold_follow_ups_from(&mut stage, &[FIRST, SECOND]);
    commit_all(&mut stage, &[ROUND_TRIP, RAZING].concat())?;
    check_the_next_holder(&mut stage, 3, &[SECOND])
}

#[test]
fn a_follow_up_reaches_a_names_next_holder_if_the_last_came_by_a_detour_to_where_it_was_said_to_go() -> Verdict {
    let mut stage = with_a_holder(2)?;
    stage.place(&path("/region:0"), WORLD)?;
    hold_follow_ups_from(&mut stage, &[FIRST, SECOND]);
    let detour = [RealmEvent::Stray(4, 2, 0, 3), RealmEvent::Emigrate(4, 3, 1), RealmEvent::Emigrate(4, 1, 0)];
    commit_all(&mut stage, &detour)?;
    commit_all(&mut stage, &[RealmEvent::Close(4, 0)])?;
    check_the_next_holder(&mut stage, 0, &[SECOND])
}

/// Marks the region 3 as a restore does until it has woken it, and gives it these cells.
fn put_to_sleep(stage: &mut Stage, cells: Vec<u8>) -> Verdict {
    let (to, at) = (path("/region:3"), stage.cluster.unix_ms());
    let part = Part { context: to.clone(), exists: false, sleeps: true, cells: cells.into() };
    let parts = loom_upgrade::BackupUpgrade::new(6, at).unwrap().convert(vec![part]).unwrap().concat();
    let import = Import { stamp: Stamp::default(), at: None, stopped_at: None, parts, restore: Restore::default() };
    let args = Payload::from_value(Encoding::Binary, &import).unwrap();
    let call = Call { client: "restorer".into(), seq: 1, at, ack: 0, to, event: IMPORT.into(), args };
    let connection = stage.send_once(WORLD, ClientMessage::Call(call));
    let is_done = |message: &NodeMessage| matches!(message, NodeMessage::Reply(reply) if committed(&reply.outcome));
    stage.run_until("the import", |stage| stage.received(connection).iter().any(is_done))
}

#[test]
fn a_deletion_frees_the_names_in_an_unfinished_restore_though_their_shard_changes_leader() -> Verdict {
    // It can't be read, so it would become a dead letter if it were woken.
    let restored_follow_up = [&[17, 0x15][..], &[0; 16], &[1, 0xff, 1]].concat();
    for cells in [Vec::new(), restored_follow_up] {
        let mut stage = with_a_holder(3)?;
        put_to_sleep(&mut stage, cells)?;
        hold_follow_ups_from(&mut stage, &[FIRST]);
        commit_all(&mut stage, &[RealmEvent::Raze(3)])?;
        stage.await_held()?;
        stage.cluster.kill(FIRST);
        stage.cluster.stop_holding();
        stage.run_for(ms(10_000))?;
        assert!(committed(&stage.call(RealmEvent::SignUp(4, 1))?), "the name has not been freed");
        stage.cluster.start(FIRST);
        assert!(stage.dead_letters()?.is_empty(), "a restored follow-up has been woken");
    }
    Ok(())
}
