//! What a handler stores or hands on comes back the same, or its event is rejected.

use std::borrow::Cow;
use std::collections::{BTreeMap, BinaryHeap, HashMap, HashSet};
use std::time::{Duration, SystemTime};

use loom::prelude::*;
use loom::testing::{Sandbox, json};
use loom::{schemars, serde};

use crate::name;

/// The later variant of each pair is read back as the earlier one.
#[loom::data]
#[serde(untagged)]
enum Prize {
    Gold(u8),
    Gems(u8),
    Flat { x: f64 },
    High { x: f64, z: f64 },
    Metres(f32, f32),
    Feet(f32, f32),
}

/// Can't be read if a property has the name of the tag.
#[loom::data]
#[serde(tag = "type")]
enum Item {
    Custom(BTreeMap<String, String>),
}

fn three() -> Option<u32> {
    Some(3)
}

/// Comes from another crate, as it were, and can be compared.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize, schemars::JsonSchema)]
#[serde(crate = "loom::serde")]
#[schemars(crate = "loom::schemars")]
struct Foreign(f64, Prize);

/// The same, but it can't.
#[derive(serde::Serialize, serde::Deserialize, schemars::JsonSchema)]
#[serde(crate = "loom::serde")]
#[schemars(crate = "loom::schemars")]
struct Opaque(HashSet<u32>, Cargo);

#[loom::data]
#[derive(Default)]
struct Cargo {
    prizes: Vec<Prize>,
    by_name: HashMap<String, (f64, Prize)>,
    item: Option<Item>,
    #[serde(default = "three", skip_serializing_if = "Option::is_none")]
    limit: Option<u32>,
    foreign: Option<Foreign>,
}

#[loom::data]
#[serde(tag = "shape", content = "parts")]
enum Pair<A, B> {
    Both(A, Vec<B>),
    Neither,
}

/// Sound values of generic types, and of types that Loom has no comparison of its own for.
#[loom::data]
struct Oddities {
    generic: Pair<Foreign, Option<f32>>,
    nested: Pair<Pair<u8, u8>, Pair<f64, ()>>,
    json: loom::testing::Value,
    times: (Duration, SystemTime),
    by_number: HashMap<i8, Option<Option<u8>>>,
    shared: Cow<'static, str>,
}

/// Has no `==`, so its skipped field is its own business.
#[derive(Default, serde::Serialize, serde::Deserialize, schemars::JsonSchema)]
#[serde(crate = "loom::serde")]
#[schemars(crate = "loom::schemars")]
struct Cached {
    sum: u32,
    #[serde(skip)]
    #[allow(dead_code)]
    scratch: u32,
}

/// Has no `==`, and does not say which variant it writes.
#[derive(serde::Serialize, serde::Deserialize, schemars::JsonSchema)]
#[serde(crate = "loom::serde", untagged)]
#[schemars(crate = "loom::schemars")]
enum ByHand {
    Gold(u8),
    Gems(u8),
}

const SOUND: [&str; 4] = ["plain", "NaN", "NaN in a hash map", "NaN in a foreign type"];
const LOSSY: [&str; 9] = [
    "alike",
    "longer",
    "skipped",
    "unreadable",
    "alike with NaN",
    "longer with NaN",
    "alike in a hash map",
    "alike in a foreign type",
    "longer in a foreign type with NaN",
];

fn sample(what: &str) -> Cargo {
    let mut value = Cargo { limit: Some(5), ..Cargo::default() };
    let many = |prize: Prize| (0..20).map(move |key| (key.to_string(), (f64::NAN, prize.clone()))).collect();
    match what {
        "plain" => value.prizes = vec![Prize::Gold(1), Prize::Flat { x: 1.0 }],
        "NaN" => value.prizes = vec![Prize::Flat { x: f64::NAN }, Prize::Metres(f32::NAN, 1.0)],
        "NaN in a hash map" => value.by_name = many(Prize::Gold(1)),
        "NaN in a foreign type" => value.foreign = Some(Foreign(f64::NAN, Prize::Gold(1))),
        "alike" => value.prizes = vec![Prize::Gems(1)],
        "longer" => value.prizes = vec![Prize::High { x: 1.0, z: 2.0 }],
        "skipped" => value.limit = None,
        "unreadable" => value.item = Some(Item::Custom([("type".into(), "sword".into())].into())),
        "alike with NaN" => value.prizes = vec![Prize::Feet(f32::NAN, 1.0)],
        "longer with NaN" => value.prizes = vec![Prize::High { x: f64::NAN, z: 2.0 }],
        "alike in a hash map" => value.by_name = many(Prize::Gems(1)),
        "alike in a foreign type" => value.foreign = Some(Foreign(1.0, Prize::Gems(1))),
        "alike in a foreign type with NaN" => value.foreign = Some(Foreign(f64::NAN, Prize::Gems(1))),
        _ => value.foreign = Some(Foreign(f64::NAN, Prize::High { x: 1.0, z: 2.0 })),
    }
    value
}

#[loom::task]
async fn appraise(_task: &Task, value: Cargo) -> Result<Cargo, Retry> {
    Ok(value)
}

#[loom::refusal]
enum Refusal {
    Unwanted { value: Box<Cargo> },
}

#[loom::context]
struct Depot {
    bays: Children<Bay>,
    value: Value<Cargo>,
    map: Map<Name, Cargo>,
    recent: Recent<Cargo, 2>,
    opaque: Value<Option<Opaque>>,
    oddities: Value<Option<Oddities>>,
    heap: Value<BinaryHeap<u32>>,
    cached: Value<Cached>,
    by_hand: Value<Option<ByHand>>,
}

#[loom::context(owner = Depot, placement = Apart)]
struct Bay {}

const WAYS: [&str; 12] = [
    "set",
    "insert",
    "update",
    "push",
    "pass",
    "lend",
    "lend a slice",
    "return",
    "refuse",
    "send",
    "set a timer",
    "start",
];

#[loom::events]
impl Depot {
    #[event]
    fn handle(&self, cx: &Cx<Self>, how: String, what: String) {
        let (bay, mut value) = (self.bays.get_or_create(&name("a")), sample(&what));
        if how == "pass" || how.starts_with("lend") {
            // A call's arguments must be written alike in each run.
            value.by_name.retain(|key, _| key == "0");
        }
        match &*how {
            "set" => self.value.set(value),
            "insert" => drop(self.map.insert(&name("a"), value)),
            "update" => self.map.update(&name("a"), |stored| *stored = value),
            "push" => drop(self.recent.push(value)),
            "pass" => bay.take(value),
            "lend" => bay.borrow("a", &value),
            "lend a slice" => bay.borrow_all(&[value]),
            "return" => drop(bay.make(what)),
            "refuse" => drop(bay.refuse(what)),
            "send" => cx.send(&cx.address()).receive(value),
            "set a timer" => cx.timer("later").after(Duration::from_secs(1)).receive(value),
            "start" => drop(cx.start::<appraise>(value)),
            "set a former field" => cx.former::<Value<Cargo>>("retired").set(value),
            "set one by hand" => self.by_hand.set(Some(ByHand::Gems(1))),
            _ => self.opaque.set(Some(Opaque((0..20).collect(), value))),
        }
    }

    /// Leaves an entry as earlier releases did: one that is no `Cargo`.
    #[event]
    fn feign_unreadable(&self, cx: &Cx<Self>) {
        cx.former::<Map<Name, String>>("map").insert(&name("a"), "no cargo".into());
    }

    #[event]
    fn discard(&self, cx: &Cx<Self>) {
        cx.former::<Map<Name, loom::testing::Value>>("map").remove(&name("a"));
    }

    #[event]
    fn keep_oddities(&self) {
        let numbers = json!([1, -1, 1.0, -0.0, 1e300, u64::MAX, i64::MIN, null, {"": {}}]);
        let oddities = Oddities {
            generic: Pair::Both(Foreign(f64::INFINITY, Prize::Gold(1)), vec![Some(f32::NAN), None]),
            nested: Pair::Both(Pair::Neither, vec![Pair::Both(0.1, vec![()])]),
            json: numbers,
            times: (Duration::new(1, 2), SystemTime::UNIX_EPOCH),
            by_number: [(-1, Some(None)), (2, None)].into(),
            shared: Cow::Borrowed("text"),
        };
        self.oddities.set(Some(oddities));
        self.heap.set((0..50).map(|number| number * 7 % 50).collect());
        self.cached.set(Cached { sum: 1, scratch: 2 });
    }

    #[internal]
    fn receive(&self, _value: Cargo) {}

    #[on_finished(appraise)]
    fn appraised(&self) {}
}

#[loom::events]
impl Bay {
    #[internal]
    fn take(&self, _value: Cargo) {}

    #[internal]
    fn borrow(&self, _label: &str, _value: &Cargo) {}

    #[internal]
    fn borrow_all(&self, _values: &[Cargo]) {}

    #[internal]
    fn make(&self, what: String) -> Cargo {
        sample(&what)
    }

    #[internal]
    fn refuse(&self, what: String) -> Result<(), Refusal> {
        Err(Refusal::Unwanted { value: Box::new(sample(&what)) })
    }
}

/// Whether the event succeeds, which must be the same in both placements, and so must the words of a failure.
#[track_caller]
fn succeeds(how: &str, what: &str) -> bool {
    let args = json!({"how": how, "what": what});
    let together = Sandbox::<Depot>::together().call("/", "handle", args.clone());
    assert_eq!(together, Sandbox::<Depot>::new().call("/", "handle", args), "{how}, {what}");
    together.inspect_err(|it| assert!(it.code == "handler_failed" && it.message.contains("back"), "{it}")).is_ok()
}

#[test]
fn a_value_that_would_not_come_back_the_same_fails_its_event() {
    let cases = WAYS.iter().flat_map(|how| LOSSY.map(|what| (how, what)));
    assert_eq!(Vec::from_iter(cases.filter(|(how, what)| succeeds(how, what))), []);
}

#[test]
fn a_value_that_does_is_taken_though_it_holds_a_nan_or_changes_its_order() {
    let cases = WAYS.iter().chain(&["set an opaque one"]).flat_map(|how| SOUND.map(|what| (how, what)));
    assert_eq!(Vec::from_iter(cases.filter(|(how, what)| !succeeds(how, what))), []);
}

#[test]
fn a_type_that_can_not_be_compared_is_judged_by_how_it_is_written() {
    for what in ["longer", "skipped", "unreadable", "longer with NaN"] {
        assert!(!succeeds("set an opaque one", what), "{what}");
    }
}

#[test]
fn sound_values_of_generic_and_foreign_types_are_taken() {
    Sandbox::<Depot>::together().root().keep_oddities();
}

#[test]
fn an_entry_that_can_not_be_read_can_be_removed_as_json() {
    let depot = Sandbox::<Depot>::together();
    let insert = || depot.call("/", "handle", json!({"how": "insert", "what": "plain"}));
    depot.root().feign_unreadable();
    assert_eq!(insert().unwrap_err().code, "handler_failed");
    depot.root().discard();
    insert().unwrap();
}

#[test]
fn a_variant_that_is_written_like_another_is_refused_in_a_type_without_equality() {
    assert!(!succeeds("set an opaque one", "alike"), "gems were stored, and come back as gold");
}

#[test]
fn so_it_is_beside_a_nan_in_a_foreign_type() {
    assert!(!succeeds("set", "alike in a foreign type with NaN"), "gems were stored, and come back as gold");
}

#[test]
fn so_it_is_in_a_former_field() {
    assert!(!succeeds("set a former field", "alike"), "gems were stored, and come back as gold");
}

#[test]
fn so_it_is_in_an_enum_that_is_derived_by_hand() {
    assert!(!succeeds("set one by hand", "plain"), "gems were stored, and come back as gold");
}
