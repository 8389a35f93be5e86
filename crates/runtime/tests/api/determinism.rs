//! Handlers whose runs differ: harmlessly, by the order of a hash table, or against the rules.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};

use loom::prelude::*;
use loom::testing::{Sandbox, json};

thread_local! {
    static RUNS: Cell<u32> = const { Cell::new(0) };
}

/// Counts the runs, and ends an event that would go on for ever.
fn count_run() -> u32 {
    RUNS.set(RUNS.get() + 1);
    assert!(RUNS.get() < 5000, "it never ends");
    RUNS.get()
}

#[loom::context]
struct Port {
    ships: Children<Ship>,
    sailed: Counter,
}

#[loom::context(owner = Port)]
struct Ship {
    cargo: Value<Vec<u32>>,
}

#[loom::data]
struct Manifest {
    holds: HashMap<String, HashSet<u32>>,
    order: Vec<u32>,
}

#[loom::events]
impl Port {
    #[event]
    fn load(&self, manifest: Manifest) -> Vec<u32> {
        count_run();
        self.ships.get_or_create(&crate::name("a")).load(manifest)
    }

    #[event]
    fn load_at_random(&self) -> Vec<u32> {
        self.sailed.add(1);
        self.ships.get_or_create(&crate::name("a")).load(Manifest { holds: HashMap::new(), order: vec![count_run()] })
    }

    #[event(read_only)]
    fn traces(&self) -> (i64, bool) {
        (self.sailed.get(), self.ships.get("a").is_some())
    }
}

#[loom::events]
impl Ship {
    #[internal]
    fn load(&self, manifest: Manifest) -> Vec<u32> {
        self.cargo.set([manifest.order, vec![manifest.holds.values().flatten().sum()]].concat());
        self.cargo.get()
    }
}

#[test]
fn hash_tables_can_be_passed_to_another_shard_and_lists_keep_their_order() {
    let holds: HashMap<_, Vec<u32>> = (0..20).map(|hold| (format!("h{hold}"), (0..20).collect())).collect();
    for port in [Sandbox::<Port>::together(), Sandbox::new()] {
        let loaded = port.call("/", "load", json!({"manifest": {"holds": holds, "order": [3, 1, 2]}}));
        assert_eq!(loaded.unwrap(), json!([3, 1, 2, 3800]));
    }
}

#[test]
fn an_event_that_calls_differently_in_every_run_is_rejected() {
    let port = Sandbox::<Port>::new();
    let declined = format!("{:?}", port.call("/", "load_at_random", json!({})).unwrap_err());
    assert!(declined.contains("handler_failed") && declined.contains("not deterministic"), "{declined}");
    assert_eq!(port.root().traces(), (0, false));
}
