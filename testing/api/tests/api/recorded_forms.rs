//! A cluster remembers its builds' schemas for ever, so each form must be described as earlier releases recorded it.

mod application;

use std::collections::BTreeMap;

use loom::prelude::*;
use loom::testing::{Sandbox, json};
use loom_engine::{Builds, Standalone};
use loom_protocol::schema::{Build, Kind, Type};
use loom_protocol::{Caller, Encoding, Outcome, Payload, Role};

#[test]
fn an_unchanged_application_takes_over_what_release_0_1_0_recorded_of_it() {
    let recorded: Build = serde_json::from_str(include_str!("recorded_forms/0.1.0.json")).unwrap();
    let build = loom::application::<application::Root>().stored_schema();
    assert_eq!(build.differences(&recorded.kinds), []);

    let [is, was] = [&build, &recorded].map(|build| build.kind("same").unwrap());
    let [alone, formerly] = [is, was].map(|kind| Build { kinds: vec![kind.clone()] });
    assert!(alone.ids(&formerly.kinds).contains(&formerly.id()), "it is not taken for the same application");

    // That release did not tell special types from their forms, nor why a member may be missing, and recorded no rules.
    let is = &mut Kind { is_exact: false, rules: Default::default(), ..is.clone() };
    is.each_type(|part| match part {
        Type::OneOf(options) if *options[0].form() == Type::Any => *part = Type::Any,
        _ => *part = part.form().clone(),
    });
    is.each_member(|_, member| member.absence = None);
    for (name, definition) in &was.types {
        assert_eq!(is.types.get(name), Some(definition), "{name}");
    }
    assert_eq!(is, was);
}

/// Builds that differ only in the type of one value.
macro_rules! build {
    ($name:ident, $value:ty) => {
        #[loom::context]
        struct $name {
            value: Value<Option<$value>>,
        }

        #[loom::events]
        impl $name {
            #[event]
            fn set(&self, value: $value) {
                self.value.set(Some(value));
            }

            #[event]
            fn rewrite(&self) -> String {
                let value = self.value.get();
                self.value.set(value.clone());
                format!("{value:?}")
            }
        }
    };
}

build!(WithText, BTreeMap<String, u8>);
build!(WithChar, BTreeMap<char, u8>);
build!(WithFloat, f64);
build!(WithJson, loom::testing::Value);

/// Whether `New` is let in, where `Old` was built on this release, and where it was built on 0.1.0.
fn is_let_in<Old: loom::Root, New: loom::Root>() -> [bool; 2] {
    let (mut old, new) = (loom::application::<Old>().stored_schema(), loom::application::<New>().stored_schema());
    let over_this_release = new.differences(&old.kinds).is_empty();
    for kind in &mut old.kinds {
        kind.is_exact = false;
        kind.each_type(|part| match part {
            Type::Map { key, .. } => *key = None,
            _ => *part = part.form().clone(),
        });
    }
    [over_this_release, new.differences(&old.kinds).is_empty()]
}

/// JSON would read a NaN as `null`. That release recorded a float as one, so the change is known.
#[test]
fn a_float_of_release_0_1_0_does_not_become_json() {
    assert_eq!(is_let_in::<WithFloat, WithJson>(), [false, false]);
    assert_eq!(is_let_in::<WithJson, WithJson>(), [true, true]);
}

/// A limit, under "The deploy check" in the manual.
#[test]
fn a_narrower_key_passes_only_over_release_0_1_0_and_overwrites_no_value_that_it_can_not_read() {
    assert_eq!(is_let_in::<WithText, WithChar>(), [false, true]);
    let old = Sandbox::<WithText>::new();
    old.call("/", "set", json!({"value": {"ab": 1}})).unwrap();
    let new = old.force_upgrade::<WithChar>();
    assert_eq!(new.call("/", "rewrite", json!({})).unwrap_err().code, "handler_failed");
    assert_eq!(new.force_upgrade::<WithText>().call("/", "rewrite", json!({})).unwrap(), r#"Some({"ab": 1})"#);
}

/// That release recorded no keys, so the deploy check can't see the change. No build has declared the member there.
#[test]
fn a_key_that_has_lost_a_member_since_release_0_1_0_fails_its_event_and_stays_whole() {
    #[loom::data]
    #[derive(Eq, PartialOrd, Ord)]
    struct Tile {
        x: u8,
        floor: u8,
    }

    #[loom::data]
    #[derive(Eq, PartialOrd, Ord)]
    struct FlatTile {
        x: u8,
    }

    #[loom::context]
    struct Old {
        #[expect(dead_code, reason = "only its schema is used")]
        tiles: Value<BTreeMap<Tile, u8>>,
    }

    #[loom::events]
    impl Old {}

    #[loom::context]
    struct New {
        tiles: Value<BTreeMap<FlatTile, u8>>,
    }

    #[loom::events]
    impl New {
        #[event]
        fn store_as_old(&self, cx: &Cx<Self>) {
            cx.former::<Value<BTreeMap<Tile, u8>>>("tiles").set([(Tile { x: 1, floor: 2 }, 3)].into());
        }

        #[event]
        fn rewrite(&self) {
            self.tiles.update(|tiles| _ = tiles.insert(FlatTile { x: 9 }, 9));
        }

        #[event]
        fn floors(&self, cx: &Cx<Self>) -> Vec<u8> {
            cx.former::<Value<BTreeMap<Tile, u8>>>("tiles").get().keys().map(|tile| tile.floor).collect()
        }
    }

    let (mut old, new) = (loom::application::<Old>().stored_schema(), loom::application::<New>().stored_schema());
    old.kinds[0].is_exact = false;
    old.kinds[0].each_type(|part| {
        if let Type::Map { key, .. } = part {
            *key = None;
        }
    });
    assert_eq!(new.differences(&old.kinds), []);
    let mut world = Standalone::new(loom::application::<New>(), 1);
    world.set_builds(Builds::new(&new, &old.kinds));
    let mut call = |event| {
        let args = Payload { encoding: Encoding::Json, bytes: b"{}".into() };
        match world.call(&Caller::new("ada", Role::Operator), &"/".parse().unwrap(), event, args) {
            Outcome::Ok(_, result) => result.to_json().unwrap(),
            Outcome::Rejected(_, rejection) => rejection.message.into(),
            Outcome::Error(error) => panic!("{error:?}"),
        }
    };
    call("store_as_old");
    assert!(call("rewrite").as_str().is_some_and(|why| why.contains("the member `floor`")));
    assert_eq!(call("floors"), json!([2]));
}
