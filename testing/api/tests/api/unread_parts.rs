//! A stored value of which a build would drop a part in silence is unreadable, and so is never overwritten.

use std::collections::{BTreeMap, BTreeSet};

use loom::prelude::*;
use loom::testing::{Sandbox, Value as Json, json};

#[loom::data]
#[derive(Default)]
struct Pet {
    #[serde(default, alias = "lifes")]
    lives: u8,
    age: u8,
}

#[loom::data]
#[serde(tag = "is")]
enum Internal {
    Cat { lives: u8 },
    Dog { souls: u8 },
    Other(Pet),
}

#[loom::data]
#[serde(tag = "is", content = "of")]
enum Adjacent {
    Kept { pets: BTreeMap<String, Option<Pet>> },
}

#[loom::data]
#[derive(Eq, PartialOrd, Ord)]
enum Trick {
    #[serde(alias = "Sit")]
    Stay,
}

#[loom::context]
struct Camp {
    pet: Value<Pet>,
    pets: Map<u32, Pet>,
    last: Recent<Pet, 2>,
    internal: Value<Vec<Internal>>,
    adjacent: Value<Vec<Adjacent>>,
    tricks: Value<BTreeSet<Trick>>,
    notes: Value<Json>,
}

#[loom::events]
impl Camp {
    /// Leaves a value as a build did whose record says nothing of its form.
    #[event]
    fn plant(&self, cx: &Cx<Self>, field: String, value: Json) {
        match &*field {
            "pets" => _ = cx.former::<Map<u32, Json>>(&field).insert(&0, value),
            "last" => _ = cx.former::<Recent<Json, 2>>(&field).push(value),
            "notes" => cx.former::<Value<f64>>(&field).set(f64::NAN),
            _ => cx.former::<Value<Json>>(&field).set(value),
        }
    }

    #[event]
    fn rewrite(&self, field: String) {
        match &*field {
            "pet" => self.pet.update(|pet| pet.age += 1),
            "pets" => self.pets.entries().into_iter().for_each(|(key, pet)| _ = self.pets.insert(&key, pet)),
            "last" => drop(self.last.take()),
            "internal" => self.internal.set(Vec::new()),
            "adjacent" => drop(self.adjacent.take()),
            "tricks" => self.tricks.update(|_| ()),
            _ => self.notes.update(|_| ()),
        }
    }

    #[event]
    fn look(&self, cx: &Cx<Self>, field: String) -> Json {
        cx.former::<Value<Json>>(&field).get()
    }

    #[event]
    fn discard(&self, cx: &Cx<Self>) {
        cx.former::<Map<u32, Json>>("pets").remove(&0);
    }
}

fn planted(field: &str, value: &Json) -> Sandbox<Camp> {
    let camp = Sandbox::<Camp>::together();
    camp.call("/", "plant", json!({"field": field, "value": value})).unwrap();
    camp
}

/// The message with which a handler fails that reads the field and writes it again.
fn failure(camp: &Sandbox<Camp>, field: &str) -> Option<String> {
    let declined = camp.call("/", "rewrite", json!({ "field": field })).err()?;
    assert_eq!(declined.code, "handler_failed");
    Some(declined.message)
}

/// As after a deploy that drops the alias under which a member was written, over a record that has no aliases.
#[test]
fn a_member_that_no_build_has_declared_makes_its_value_unreadable() {
    type Holding = fn(Json) -> Json;

    let ways: [(&str, Holding); 4] = [
        ("pet", |pet| pet),
        ("pets", |pet| pet),
        ("last", |pet| pet),
        ("adjacent", |pet| json!([{"is": "Kept", "of": {"pets": {"a": null, "b": pet}}}])),
    ];
    for (field, holding) in ways {
        let why = failure(&planted(field, &holding(json!({"age": 1, "souls": 9}))), field);
        assert!(why.as_ref().is_some_and(|why| why.contains("`souls`")), "{field}: {why:?}");
        assert_eq!(failure(&planted(field, &holding(json!({"age": 1, "lifes": 9}))), field), None, "{field}");
    }
    let stored = json!({"age": 1, "souls": 9});
    let camp = planted("pet", &stored);
    assert!(failure(&camp, "pet").is_some());
    assert_eq!(camp.call("/", "look", json!({"field": "pet"})), Ok(stored));
}

#[test]
fn so_it_does_where_serde_reads_through_its_own_buffer() {
    let fails = |value| failure(&planted("internal", &json!([{"is": "Dog", "souls": 1}, value])), "internal").is_some();
    assert!(fails(json!({"is": "Cat", "lives": 9, "hat": 1})));
    assert!(fails(json!({"is": "Other", "age": 9, "hat": 1})));
    assert!(!fails(json!({"is": "Other", "age": 9, "lifes": 1})));
}

#[test]
fn so_do_keys_that_would_be_merged() {
    assert!(failure(&planted("tricks", &json!(["Sit", "Stay"])), "tricks").is_some());
    assert_eq!(failure(&planted("tricks", &json!(["Sit"])), "tricks"), None);
}

#[test]
fn so_does_a_number_of_which_json_would_make_null() {
    assert!(failure(&planted("notes", &Json::Null), "notes").is_some());
}

#[test]
fn an_entry_that_can_not_be_read_can_be_removed_as_any_value() {
    let camp = planted("pets", &json!("no pet"));
    assert!(failure(&camp, "pets").is_some());
    camp.root().discard();
    assert_eq!(failure(&camp, "pets"), None);
}
