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

#[loom::data]
#[serde(transparent)]
struct Labels {
    all: HashMap<String, u32>,
}

#[loom::data]
#[serde(tag = "is")]
enum Tagged {
    Table { table: HashMap<String, u32> },
}

#[loom::events]
impl Port {
    #[event]
    fn moor(&self, entries: u32) -> u32 {
        let table = || (0..entries).map(|entry| (format!("e{entry}"), 1)).collect();
        let tables = Vec::from_iter((0..100).map(|_| Tagged::Table { table: table() }));
        self.ships.get_or_create(&crate::name("a")).moor(&tables)
    }

    #[event]
    fn stack(&self, layers: Box<[HashSet<u32>]>, crates: Box<[(u32, HashMap<String, u32>)]>) -> Vec<u32> {
        self.ships.get_or_create(&crate::name("a")).stack(layers, crates)
    }

    #[event]
    fn label(&self, labels: Labels) -> u32 {
        self.ships.get_or_create(&crate::name("a")).label(labels)
    }

    #[event]
    fn label_often(&self) -> u32 {
        let ship = self.ships.get_or_create(&crate::name("a"));
        (0..200).fold(0, |sum, _| ship.stick(Labels { all: [("a".into(), sum), ("b".into(), 1)].into() }))
    }

    #[event]
    fn weigh_each(&self, weights: HashMap<String, u32>) -> u32 {
        let ship = self.ships.get_or_create(&crate::name("a"));
        weights.into_values().map(|weight| ship.weigh(weight)).sum()
    }

    #[event]
    fn load(&self, manifest: Manifest) -> Vec<u32> {
        count_run();
        self.ships.get_or_create(&crate::name("a")).load(manifest)
    }

    #[event]
    fn load_whole(&self, #[args] manifest: Manifest) -> Vec<u32> {
        count_run();
        self.ships.get_or_create(&crate::name("a")).load_whole(manifest)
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
    fn moor(&self, tables: &[Tagged]) -> u32 {
        tables.iter().flat_map(|Tagged::Table { table }| table.values()).sum()
    }

    #[internal]
    fn stack(&self, layers: Box<[HashSet<u32>]>, crates: Box<[(u32, HashMap<String, u32>)]>) -> Vec<u32> {
        layers.into_iter().flatten().chain(crates.into_iter().map(|(number, _)| number)).collect()
    }

    #[internal]
    fn label(&self, labels: Labels) -> u32 {
        labels.all.values().sum()
    }

    #[internal]
    fn stick(&self, labels: Labels) -> u32 {
        self.weigh(labels.all.values().sum())
    }

    #[internal]
    fn weigh(&self, weight: u32) -> u32 {
        self.cargo.set(vec![weight]);
        weight
    }

    #[internal]
    fn load(&self, manifest: Manifest) -> Vec<u32> {
        self.cargo.set([manifest.order, vec![manifest.holds.values().flatten().sum()]].concat());
        self.cargo.get()
    }

    #[internal]
    fn load_whole(&self, #[args] manifest: Manifest) -> Vec<u32> {
        self.load(manifest)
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
fn a_struct_of_all_the_arguments_can_take_hash_tables_to_another_shard() {
    let holds: HashMap<_, Vec<u32>> = (0..20).map(|hold| (format!("h{hold}"), (0..20).collect())).collect();
    for port in [Sandbox::<Port>::together(), Sandbox::new()] {
        let loaded = port.call("/", "load_whole", json!({"holds": holds, "order": [3, 1, 2]}));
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

#[test]
fn a_slice_of_hash_tables_keeps_its_order() {
    for port in [Sandbox::<Port>::together(), Sandbox::new()] {
        let stacked =
            port.call("/", "stack", json!({"layers": [[3], [1], [2]], "crates": [[6, {}], [4, {}], [5, {}]]}));
        assert_eq!(stacked.unwrap(), json!([3, 1, 2, 6, 4, 5]));
    }
}

/// Gives an event a table of 40 entries, as its argument `name`. It must commit on one shard, and should on several.
fn check_in_every_placement(event: &str, name: &str) {
    let table: HashMap<_, u32> = (0..40).map(|entry| (format!("e{entry}"), entry)).collect();
    assert_eq!(Sandbox::<Port>::together().call("/", event, json!({name: table})).unwrap(), json!(780));
    match Sandbox::<Port>::new().call("/", event, json!({name: table})) {
        Ok(sum) => assert_eq!(sum, json!(780)),
        Err(declined) if declined.message.contains("not deterministic") => panic!("engine-8: {declined:?}"),
        Err(declined) => panic!("{declined:?}"),
    }
}

#[test]
fn a_wrapped_hash_table_can_be_passed_to_another_shard() {
    check_in_every_placement("label", "labels");
}

#[test]
fn many_hash_tables_in_tagged_variants_can_be_passed_to_another_shard() {
    for (entries, port) in [(2, Sandbox::<Port>::together()), (2, Sandbox::new()), (20, Sandbox::new())] {
        assert_eq!(port.call("/", "moor", json!({"entries": entries})).unwrap(), json!(100 * entries));
    }
}

#[test]
fn a_small_hash_table_can_be_passed_to_another_shard_in_each_of_many_calls() {
    assert_eq!(Sandbox::<Port>::together().call("/", "label_often", json!({})).unwrap(), json!(200));
    assert_eq!(Sandbox::<Port>::new().call("/", "label_often", json!({})).unwrap(), json!(200));
}

#[test]
#[should_panic(expected = "engine-8")]
fn another_shard_can_be_called_for_each_entry_of_a_hash_table() {
    check_in_every_placement("weigh_each", "weights");
}
