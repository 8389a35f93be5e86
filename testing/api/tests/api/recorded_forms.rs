//! A cluster remembers its builds' schemas for ever, so each form must be described as earlier releases recorded it.

mod application;

use std::collections::BTreeMap;

use loom::prelude::*;
use loom::testing::{Sandbox, json};
use loom_protocol::schema::{Build, Kind, Type};

#[test]
fn an_unchanged_application_takes_over_what_release_0_1_0_recorded_of_it() {
    let recorded: Build = serde_json::from_str(include_str!("recorded_forms/0.1.0.json")).unwrap();
    let build = loom::application::<application::Root>().stored_schema();
    assert_eq!(build.differences(&recorded.kinds), []);

    let [is, was] = [&build, &recorded].map(|build| build.kind("same").unwrap());
    let [alone, formerly] = [is, was].map(|kind| Build { kinds: vec![kind.clone()] });
    assert!(alone.ids(&formerly.kinds).contains(&formerly.id()), "it is not taken for the same application");

    // That release did not tell special types from their forms, and recorded no rules.
    let is = &mut Kind { is_exact: false, rules: Default::default(), ..is.clone() };
    is.each_type(|part| match part {
        Type::OneOf(options) if *options[0].form() == Type::Any => *part = Type::Any,
        _ => *part = part.form().clone(),
    });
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
