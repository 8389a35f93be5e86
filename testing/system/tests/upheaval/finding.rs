//! A name must lead to its context, however often that changes owner.

use anyhow::ensure;
use loom_test_apps::harbor::bucket_of;
use serde_json::{Value, json};

use crate::support::{DOCKS, dock, during, eventually, harbor, path, upheaval};

const SHIPS: u64 = 12;

#[test]
fn a_name_leads_to_the_present_path_and_the_directory_ends_up_exact() {
    let (mut cluster, caller, docks) = harbor(&[]);
    let hints =
        |ship: u64| -> Value { caller.call("/", "loom.find", json!({"kind": "ship", "name": ship.to_string()})) };
    let find = |ship: u64| caller.wait(caller.session.find("ship", &ship.to_string())).unwrap();
    let berth = |ship: u64, at: u64| format!("{}/ship:{ship}", dock(at));
    let await_listing = |ship: u64, paths: Vec<String>| {
        eventually(|| {
            let hints = hints(ship);
            ensure!(hints["paths"] == json!(paths), "{hints}, not {paths:?}");
            Ok(())
        })
    };
    let mut berths = vec![0; SHIPS as usize];
    for ship in 0..SHIPS {
        caller.send(&dock(0), "launch", json!({"ship": ship.to_string()}));
        await_listing(ship, vec![berth(ship, 0)]);
    }

    let moved = Vec::from_iter(docks.into_iter().chain((0..4).map(bucket_of)));
    during(
        || upheaval(&mut cluster, &moved),
        |random| {
            let ship = random.below(SHIPS);
            let at = &mut berths[ship as usize];
            // Several changes of owner in a row, so that their follow-ups race each other to the directory.
            for _ in 0..=random.below(3) {
                let to = (*at + 1 + random.below(DOCKS - 1)) % DOCKS;
                caller.send("/", "sail", json!({"ship": ship.to_string(), "from": dock(*at), "to": dock(to)}));
                *at = to;
            }
            assert_eq!(find(ship), Some(path(&berth(ship, *at))));
        },
    );

    for (ship, &at) in (0..).zip(&berths) {
        await_listing(ship, vec![berth(ship, at)]);
    }
    caller.send(&dock(berths[0]), "scrap", json!({"ship": "0"}));
    assert_eq!(find(0), None);
    (0..DOCKS).for_each(|dock| caller.send("/", "demolish", json!({"dock": dock.to_string()})));
    for ship in 0..SHIPS {
        assert_eq!(find(ship), None);
        await_listing(ship, Vec::new());
    }
}
