//! What `#[loom::data]` knows of a type, and JSON Schema does not say.
//!
//! It marks a type's schema only while Loom describes it for its own use, so no client and no other user of `schemars` sees that.

use std::cell::Cell;

use loom_protocol::schema::OtherNames;
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde_json::Value;

/// The keyword of a variant that is [noted](crate::encoding::note_variant) when it is written.
pub(crate) const NOTED: &str = "x-loom-noted";

/// The keyword of the types of the keys of a value's maps.
pub(crate) const KEYS: &str = "x-loom-keys";

/// The keyword of a member's [`OtherNames`].
pub(crate) const NAMES: &str = "x-loom-names";

thread_local! {
    static IS_MARKING: Cell<bool> = const { Cell::new(false) };
}

/// The schemas that `describe` makes have marks.
pub(crate) fn with_marks<R>(describe: impl FnOnce() -> R) -> R {
    struct Restore(bool);

    impl Drop for Restore {
        fn drop(&mut self) {
            IS_MARKING.set(self.0);
        }
    }

    let _restore = Restore(IS_MARKING.replace(true));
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

/// Marks the schema of a `T` with the types of its maps' integer keys, if it has any.
pub(crate) fn mark_keys<T: ?Sized>(schema: &mut Schema) {
    let keys = key_names(std::any::type_name::<T>());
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

/// For each map in a type's `name`, the type of its keys if that is a plain integer. Only standard types are looked into.
fn key_names(name: &str) -> Vec<Option<&str>> {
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
            keys.push(name[at + 1..].split(',').next().filter(|key| is_integer(key)));
        }
    }
    keys
}

pub(crate) fn is_integer(name: &str) -> bool {
    name.strip_prefix(['u', 'i']).is_some_and(|bits| bits == "size" || bits.parse::<u8>().is_ok())
}
