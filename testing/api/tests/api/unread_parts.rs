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

#[loom::data]
#[derive(Default)]
struct Kennel {
    souls: u8,
    pet: Pet,
}

#[loom::context]
struct Camp {
    #[visible]
    pet: Value<Pet>,
    #[visible]
    pets: Map<u32, Pet>,
    #[visible]
    last: Recent<Pet, 2>,
    kennel: Value<Kennel>,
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
            "kennel" => self.kennel.update(|kennel| kennel.souls += 1),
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
    // Only after a deploy does a sandbox remember any build.
    let camp = Sandbox::<Camp>::together().upgrade::<Camp>();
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
fn an_undeclared_member_makes_its_value_unreadable_where_serde_reads_through_its_own_buffer() {
    let fails = |value| failure(&planted("internal", &json!([{"is": "Dog", "souls": 1}, value])), "internal").is_some();
    assert!(fails(json!({"is": "Cat", "lives": 9, "hat": 1})));
    assert!(fails(json!({"is": "Other", "age": 9, "hat": 1})));
    assert!(!fails(json!({"is": "Other", "age": 9, "lifes": 1})));
}

#[test]
fn an_undeclared_member_makes_its_value_unreadable_though_another_struct_in_the_field_has_its_name() {
    let why = failure(&planted("kennel", &json!({"souls": 1, "pet": {"age": 1, "souls": 9}})), "kennel");
    assert!(why.as_ref().is_some_and(|why| why.contains("`souls`")), "{why:?}");
    let why = failure(&planted("internal", &json!([{"is": "Cat", "lives": 1, "souls": 9}])), "internal");
    assert!(why.as_ref().is_some_and(|why| why.contains("`souls`")), "{why:?}");
}

#[test]
fn neither_a_mirror_nor_an_inspection_shows_a_default_in_the_place_of_such_a_member() {
    for field in ["pet", "pets", "last"] {
        let camp = planted(field, &json!({"age": 1, "souls": 9}));
        let shown = camp.inspect("/")[field].to_string();
        assert!(shown.contains("unreadable") && shown.contains(r#""souls":9"#), "{shown}");
        assert_eq!(camp.view("/").map_err(|declined| declined.code), Err("unavailable".to_owned()), "{field}");
    }
}

macro_rules! zoo {
    ($module:ident { $($member:tt)* }) => {
        mod $module {
            use std::collections::{BTreeMap, BTreeSet};

            use loom::prelude::*;

            #[loom::data]
            #[derive(Default, Eq, PartialOrd, Ord)]
            pub(super) struct Pet {
                age: u8,
                $($member)*
            }

            #[loom::data]
            #[serde(tag = "is")]
            pub(super) enum Pen {
                Empty,
                One(Pet),
                Many { named: BTreeMap<String, (u8, Option<Pet>)>, herd: BTreeSet<Pet> },
            }

            #[loom::context]
            pub(super) struct Zoo {
                #[visible]
                pet: Value<Pet>,
                #[visible]
                pens: Map<u32, Vec<Pen>>,
                #[visible]
                last: Recent<Pet, 2>,
            }

            #[loom::events]
            impl Zoo {
                #[event]
                fn fill(&self) {
                    let pet = Pet { age: 1, ..Pet::default() };
                    let (named, herd) = ([("a".to_owned(), (1, Some(pet.clone())))].into(), [pet.clone()].into());
                    self.pens.insert(&0, vec![Pen::Empty, Pen::One(pet.clone()), Pen::Many { named, herd }]);
                    self.last.push(pet.clone());
                    self.pet.set(pet);
                }

                #[event]
                fn count(&self) -> usize {
                    self.pens.entries().len() + self.last.entries().len() + usize::from(self.pet.get().age)
                }
            }
        }
    };
}

zoo!(without {
    #[serde(default)]
    legs: u8
});
zoo!(with {
    #[serde(default)]
    legs: u8,
    #[serde(default)]
    souls: u8
});

#[test]
fn a_member_that_another_build_has_declared_in_that_place_is_passed_over_by_events_mirrors_and_inspections() {
    let zoo = Sandbox::<with::Zoo>::together();
    zoo.call("/", "fill", json!({})).unwrap();
    let zoo = zoo.force_upgrade::<without::Zoo>();
    assert_eq!(zoo.call("/", "count", json!({})), Ok(json!(3)));
    assert_eq!(zoo.view("/").unwrap()["pet"], json!({"age": 1, "legs": 0}));
    let shown = zoo.inspect("/").to_string();
    assert!(!shown.contains("unreadable"), "{shown}");
}

#[test]
fn keys_that_would_be_merged_make_their_value_unreadable() {
    assert!(failure(&planted("tricks", &json!(["Sit", "Stay"])), "tricks").is_some());
    assert_eq!(failure(&planted("tricks", &json!(["Sit"])), "tricks"), None);
}

#[test]
fn a_number_of_which_json_would_make_null_makes_its_value_unreadable() {
    assert!(failure(&planted("notes", &Json::Null), "notes").is_some());
}

#[test]
fn an_entry_that_can_not_be_read_can_be_removed_as_any_value() {
    let camp = planted("pets", &json!("no pet"));
    assert!(failure(&camp, "pets").is_some());
    camp.root().discard();
    assert_eq!(failure(&camp, "pets"), None);
}
