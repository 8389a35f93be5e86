//! A unique name passes from one context to the next only in the order of stamps.

use loom_protocol::Outcome;
use loom_sim::workloads::{Realm, RealmEvent};
use loom_sim::{Shape, Simulation, Violation};
use loom_test_apps::realm::{Annals, bucket_of};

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

/// Whether a letter reaches the account that has a name by now. Its last holder went to another region and back, and that
/// region was razed. With `is_late`, the directory hears of the two changes of owner only after the name has been taken again.
fn reaches_the_next_holder(is_late: bool) -> Result<bool, Violation> {
    let mut stage = Simulation::<Realm>::found(&Shape::of(7), 1)?;
    stage.run_for(ms(1500))?;
    assert!(committed(&stage.call(RealmEvent::Found(3))?));
    assert!(committed(&stage.call(RealmEvent::SignUp(4, 3))?));
    stage.run_for(ms(200))?;
    let places = [("/", WORLD), ("/region:3", FIRST), ("/region:1", SECOND), ("/region:2", REGION)];
    for (context, node) in places.into_iter().chain([(bucket_of("4").as_str(), SPARE)]) {
        stage.place(&path(context), node)?;
    }
    let hold_from = |stage: &mut Simulation<Realm>, node| {
        stage.cluster.hold_if_any(move |it| is_late && it.from == node && carries!(it, BetweenShards::FollowUp(_)));
    };
    hold_from(&mut stage, FIRST);
    hold_from(&mut stage, SECOND);
    for event in
        [RealmEvent::Emigrate(4, 3, 1), RealmEvent::Emigrate(4, 1, 3), RealmEvent::Raze(3), RealmEvent::Found(3)]
    {
        assert!(committed(&stage.call(event)?));
    }
    // A directory that waits for those changes before it frees the name would be right too.
    let patience = stage.cluster.time() + ms(5000);
    while !committed(&stage.call(RealmEvent::SignUp(4, 3))?) {
        stage.run_for(ms(100))?;
        if stage.cluster.time() > patience {
            stage.release_all();
        }
    }
    stage.cluster.stop_holding();
    hold_from(&mut stage, SECOND);
    stage.run_for(ms(3000))?;
    assert!(committed(&stage.call(RealmEvent::Write(4, 2, 0, 1))?));
    stage.run_for(ms(1000))?;
    stage.release_all();
    stage.run_for(ms(3000))?;
    let Outcome::Ok(_, annals) = stage.call(RealmEvent::Annals)? else { panic!("the annals can't be read") };
    let annals: Vec<Annals> = annals.to_value().unwrap();
    let (received, returned) = (annals[3].open[0].letters.len(), annals[2].returned.len());
    assert_eq!(received + returned, 1);
    Ok(received == 1)
}

#[test]
fn a_follow_up_by_name_reaches_the_next_holder_of_that_name() {
    assert!(reaches_the_next_holder(false).unwrap());
}

#[test]
#[should_panic(expected = "names-1")]
fn so_it_does_if_the_directory_hears_late_of_a_round_trip_of_the_last_holder() {
    assert!(reaches_the_next_holder(true).unwrap(), "names-1: the letter was rejected though an account has the name");
}
