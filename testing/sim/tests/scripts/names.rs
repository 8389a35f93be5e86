//! A unique name passes from one context to the next only in the order of stamps.

use loom_sim::workloads::{Realm, RealmEvent};
use loom_sim::{Shape, Simulation};
use loom_test_apps::realm::bucket_of;

use crate::stage::{FIRST, SECOND, Verdict, WORLD, committed, ms, path, stamp};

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
