//! A timer must fire exactly once and never early, wherever its context is by then.

use anyhow::ensure;
use loom_test_apps::harbor::Logbook;
use serde_json::json;

use crate::support::{DOCKS, dock, during, eventually, harbor, upheaval};

const SHIPS: u64 = 8;
const TICKS: i64 = 100;

struct Ship {
    name: String,
    dock: u64,
    /// The timers that were set and not cancelled in time.
    must_ring: Vec<u64>,
}

impl Ship {
    fn path(&self) -> String {
        format!("{}/ship:{}", dock(self.dock), self.name)
    }
}

#[test]
fn each_fires_once_and_never_early_though_its_context_also_changes_owner() {
    check(&[]);
}

#[test]
fn a_timer_whose_context_has_left_memory_fires_once_and_never_early() {
    check(&["--resident-mib", "0"]);
}

fn check(node_flags: &[&str]) {
    let (mut cluster, caller, docks) = harbor(node_flags);
    let mut ships =
        Vec::from_iter((0..SHIPS).map(|n| Ship { name: n.to_string(), dock: n % DOCKS, must_ring: vec![] }));
    for ship in &ships {
        caller.send(&dock(ship.dock), "launch", json!({"ship": ship.name}));
        caller.send(&ship.path(), "start_ticking", json!({"every_ms": 50, "times": TICKS}));
    }
    let mut next_timer = 0;
    during(
        || upheaval(&mut cluster, &docks),
        |random| {
            let ship = &mut ships[random.below(SHIPS) as usize];
            match (random.below(4), ship.must_ring.last()) {
                (0, _) => {
                    let to = (ship.dock + 1) % DOCKS;
                    caller.send("/", "sail", json!({"ship": ship.name, "from": dock(ship.dock), "to": dock(to)}));
                    ship.dock = to;
                }
                (1, Some(number)) => {
                    if caller.call(&ship.path(), "unwind", json!({ "number": number })) {
                        ship.must_ring.pop();
                    }
                }
                _ => {
                    let from_ms = caller.client.time() + random.below(600);
                    let timers = json!({"first": next_timer, "count": 2, "from_ms": from_ms, "apart_ms": 10});
                    caller.send(&ship.path(), "wind", timers);
                    ship.must_ring.extend([next_timer, next_timer + 1]);
                    next_timer += 2;
                }
            }
        },
    );

    for ship in &ships {
        eventually(|| {
            let Logbook { rings, early, ticks } = caller.call(&ship.path(), "logbook", json!({}));
            let wrong = rings.iter().find(|(timer, times)| *times > 1 || ship.must_ring.binary_search(timer).is_err());
            assert!(wrong.is_none() && early == 0 && ticks <= TICKS, "{wrong:?}, {early} early, {ticks} ticks");
            ensure!(rings.len() == ship.must_ring.len(), "{} of {} fired", rings.len(), ship.must_ring.len());
            ensure!(ticks == TICKS, "{ticks} ticks");
            Ok(())
        });
    }
}
