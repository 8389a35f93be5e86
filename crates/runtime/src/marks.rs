//! What `#[loom::data]` knows of a type, and JSON Schema does not say.
//!
//! It marks a type's schema only while Loom describes it for its own use, so no client and no other user of `schemars` sees that.

use std::any::type_name;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::thread::LocalKey;

use loom_protocol::schema::OtherNames;
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde_json::{Value, json};

use crate::keywords::definition_name;

use crate::hidden_checks::{doubt_unless_plain, is_integer};

/// The keyword of a variant that is [noted](crate::encoding::note_variant) when it is written.
pub(crate) const NOTED: &str = "x-loom-noted";

/// The keyword of the types of the keys of a value's maps. It also begins the pattern that names a wrapped key.
pub(crate) const KEYS: &str = "x-loom-keys";

/// The keyword of a member's [`OtherNames`].
pub(crate) const NAMES: &str = "x-loom-names";

thread_local! {
    static IS_MARKING: Cell<bool> = const { Cell::new(false) };
    /// Whether also the marks are made that only the stored schema can tell from the rest.
    static IS_STORING: Cell<bool> = const { Cell::new(false) };
    /// The integers within the types that may be keys, by the names of those types.
    static WRAPPED: RefCell<BTreeMap<&'static str, Option<String>>> = const { RefCell::new(BTreeMap::new()) };
}

/// The schemas that `describe` makes have marks.
pub(crate) fn with_marks<R>(describe: impl FnOnce() -> R) -> R {
    setting(&IS_MARKING, true, describe)
}

/// They also have those of [`mark_wrapper`].
pub(crate) fn with_all_marks<R>(describe: impl FnOnce() -> R) -> R {
    with_marks(|| setting(&IS_STORING, true, describe))
}

fn setting<R>(flag: &'static LocalKey<Cell<bool>>, is_on: bool, describe: impl FnOnce() -> R) -> R {
    struct Restore(&'static LocalKey<Cell<bool>>, bool);

    impl Drop for Restore {
        fn drop(&mut self) {
            self.0.set(self.1);
        }
    }

    let _restore = Restore(flag, flag.replace(is_on));
    describe()
}

/// Marks each variant of an untagged enum, since the schema as a whole may be flattened into another.
pub fn mark_noted(schema: &mut Schema) {
    let variants = schema.get_mut("anyOf").and_then(Value::as_array_mut).filter(|_| IS_MARKING.get());
    for variant in variants.into_iter().flatten().filter_map(Value::as_object_mut) {
        variant.insert(NOTED.to_owned(), true.into());
    }
}

/// Marks the schema of a member with its [`OtherNames`], besides those that it has already.
pub fn mark_names(source: Option<&str>, written: Option<&str>, aliases: &[&str]) -> impl FnMut(&mut Schema) + use<> {
    let aliases = aliases.iter().map(|&alias| alias.to_owned()).collect();
    let names = OtherNames { source: source.map(str::to_owned), written: written.map(str::to_owned), aliases };
    move |schema| {
        if IS_MARKING.get() {
            let mut all: OtherNames =
                schema.remove(NAMES).and_then(|it| serde_json::from_value(it).ok()).unwrap_or_default();
            all.source = all.source.or(names.source.clone());
            all.written = all.written.or(names.written.clone());
            all.aliases.extend(names.aliases.iter().cloned());
            schema.insert(NAMES.to_owned(), serde_json::to_value(all).expect("names are JSON"));
        }
    }
}

/// Gives the schema of a field of type `T` its marks, those [for clients](crate::hidden_checks) too.
pub fn mark_field<T: ?Sized>(schema: &mut Schema) {
    mark_keys::<T>(schema);
    doubt_unless_plain(type_name::<T>(), schema);
}

/// Stands for a type that may be the key of a map.
pub struct MaybeKey<K: ?Sized>(pub PhantomData<K>);

/// For a type without a schema. The inherent function wins where there is one.
pub trait NoKey {
    /// Changes nothing.
    fn note(&self) -> fn(&mut Schema) {
        |_| {}
    }
}

impl<K: ?Sized> NoKey for MaybeKey<K> {}

impl<K: JsonSchema + ?Sized> MaybeKey<K> {
    /// Changes no schema, but tells [`mark_keys`] which integer a `K` is, if any.
    pub fn note(&self) -> fn(&mut Schema) {
        |_| {
            if IS_STORING.get() {
                let integer = integer_in::<K>();
                WRAPPED.with_borrow_mut(|wrapped| wrapped.insert(type_name::<K>(), integer));
            }
        }
    }
}

/// If a `K` wraps an integer, gives it a pattern that names that. `schemars` hands it on to each map that has such keys, also
/// where no macro of Loom's sees the map.
pub fn mark_wrapper<K: JsonSchema + ?Sized>(schema: &mut Schema) {
    if let Some(integer) = IS_STORING.get().then(integer_in::<K>).flatten() {
        schema.insert("anyOf".to_owned(), json!([schema, {"type": "string", "pattern": format!("{KEYS}{integer}")}]));
    }
}

/// Follows one reference, as `schemars` does for a key.
fn integer_in<K: JsonSchema + ?Sized>() -> Option<String> {
    let mut generator = SchemaGenerator::default();
    let own = setting(&IS_STORING, false, || K::json_schema(&mut generator)).to_value();
    let schema = own["$ref"].as_str().and_then(|it| generator.definitions().get(&definition_name(it))).unwrap_or(&own);
    schema["format"].as_str().filter(|_| schema["type"] == "integer").map(str::to_owned)
}

/// Marks the schema of a `T` with the types of its maps' integer keys, if it has any.
pub fn mark_keys<T: ?Sized>(schema: &mut Schema) {
    let keys = key_names(type_name::<T>());
    if IS_MARKING.get() && keys.iter().any(Option::is_some) {
        schema.insert(KEYS.to_owned(), keys.into());
    }
}

/// The schema of a `T` with the mark of its keys.
pub(crate) fn schema_with_keys<T: JsonSchema>(generator: &mut SchemaGenerator) -> Schema {
    let mut schema = generator.subschema_for::<T>();
    mark_keys::<T>(&mut schema);
    schema
}

/// For each map in a type's `name`, the type of its keys if that is an integer, plain or [noted](MaybeKey).
/// Only standard types are looked into.
fn key_names(name: &str) -> Vec<Option<String>> {
    let is_in_path = |letter: char| letter.is_alphanumeric() || matches!(letter, '_' | ':');
    // For each `<` that is open, whether it is that of a standard type.
    let (mut keys, mut open) = (Vec::new(), Vec::new());
    for (at, bracket) in name.match_indices(['<', '>']) {
        if bracket == ">" {
            open.pop();
            continue;
        }
        let path = name[..at].rsplit(|letter| !is_in_path(letter)).next().unwrap_or_default();
        open.push(["std::", "alloc::", "core::"].iter().any(|library| path.starts_with(library)));
        if !open.contains(&false) && (path.ends_with("::BTreeMap") || path.ends_with("::HashMap")) {
            let is_key = |key: &str| name[at + 1..].strip_prefix(key).is_some_and(|rest| rest.starts_with(','));
            let plain = name[at + 1..].split(',').next().filter(|key| is_integer(key)).map(str::to_owned);
            keys.push(plain.or_else(|| WRAPPED.with_borrow(|all| all.iter().find(|it| is_key(it.0))?.1.clone())));
        }
    }
    keys
}
