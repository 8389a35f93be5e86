//! Tells clients where a type may refuse a value that fits its schema, as one with `try_from` does.
//!
//! Serde takes the first variant of an untagged enum that accepts a value, so generated code must know where it can't tell
//! which that is. A type is trusted to accept all that its schema allows only if that is known, and every other gets a mark.

use std::cell::RefCell;
use std::collections::BTreeSet;

use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde_json::{Value, json};

use crate::marks::{is_integer, mark_keys};

const DOUBTFUL: &str = "x-loom-doubtful";

/// The types of the standard library, of `serde_json` and of Loom whose schemas say what they accept.
const PLAIN: &str = "bool char f32 f64 str String Option Box Rc Arc Vec VecDeque BTreeSet HashSet BTreeMap HashMap NonZero \
    IpAddr Ipv4Addr Ipv6Addr Value Name Text Bounded Address";

type Refer = fn(&mut SchemaGenerator) -> Schema;

thread_local! {
    /// The types that have been vouched for, while an application is being described for clients.
    static TRUSTED: RefCell<Option<Vec<Refer>>> = const { RefCell::new(None) };
}

/// The document that `describe` makes with a generator, with its `$defs` and its marks.
pub(crate) fn with_doubts(describe: impl FnOnce(&mut SchemaGenerator) -> Value) -> Value {
    struct Stop;

    impl Drop for Stop {
        fn drop(&mut self) {
            TRUSTED.set(None);
        }
    }

    let (mut generator, _stop) = (SchemaGenerator::default(), Stop);
    TRUSTED.set(Some(Vec::new()));
    let mut document = describe(&mut generator);
    let (mut asked, mut trusted) = (generator.clone(), BTreeSet::new());
    for refer in TRUSTED.take().unwrap_or_default() {
        find_references(refer(&mut asked).as_value(), &mut trusted);
    }
    // An enum that is spelled out here has no definition that could have been vouched for.
    doubt_variants(&mut document);
    let mut definitions = generator.take_definitions(true);
    definitions.iter_mut().filter(|(name, _)| !trusted.contains(*name)).for_each(|(_, schema)| doubt(schema));
    document["$defs"] = definitions.into();
    document
}

/// `T` is read by serde's own code, and each of its fields has been through [`mark_field`].
pub fn vouch_for<T: JsonSchema + ?Sized>(_: &mut Schema) {
    TRUSTED.with_borrow_mut(|trusted| trusted.iter_mut().for_each(|it| it.push(SchemaGenerator::subschema_for::<T>)));
}

/// Gives the schema of a field of type `T` its marks, those for clients too.
pub fn mark_field<T: ?Sized>(schema: &mut Schema) {
    mark_keys::<T>(schema);
    doubt_unless_plain(std::any::type_name::<T>(), schema);
}

/// Marks the schema of a field whose type is called `name`, unless each part of that is plain or has a definition of its own.
fn doubt_unless_plain(name: &str, schema: &mut Schema) {
    if TRUSTED.with_borrow(Option::is_none) {
        return;
    }
    let mut defined = BTreeSet::new();
    find_references(schema.as_value(), &mut defined);
    let (mut is_plain, mut before) = (true, "");
    for part in name.split_inclusive(|letter: char| !letter.is_alphanumeric() && !matches!(letter, '_' | ':')) {
        let path = part.trim_end_matches(|letter: char| !letter.is_alphanumeric() && letter != '_');
        let (library, word) = (path.split_once("::").map(|it| it.0), path.rsplit("::").next().unwrap_or_default());
        let is_known = library.is_none_or(|it| ["std", "alloc", "core", "serde_json", "loom"].contains(&it));
        // A definition gets a number if its name is taken.
        let is_it =
            |name: &String| name.strip_prefix(word).is_some_and(|rest| rest.bytes().all(|it| it.is_ascii_digit()));
        is_plain &= if before.ends_with("Map<") {
            // The schema shows most other keys as any text.
            is_known && (is_integer(word) || matches!(word, "String" | "Name"))
        } else {
            word.bytes().all(|it| it.is_ascii_digit())
                || before == "loom::context::address::Address<"
                || (is_known && (is_integer(word) || PLAIN.split_whitespace().any(|it| it == word)))
                || defined.iter().any(is_it)
        };
        before = part;
    }
    if !is_plain {
        let mut marked = std::mem::take(schema).to_value();
        doubt(&mut marked);
        *schema = marked.try_into().expect("an object is a schema");
    }
}

fn doubt(schema: &mut Value) {
    doubt_variants(schema);
    if *schema == true {
        *schema = json!({});
    }
    schema.as_object_mut().map(|schema| schema.insert(DOUBTFUL.to_owned(), true.into()));
}

/// Marks the variants of each untagged enum that is spelled out in a schema, since they are judged one by one.
fn doubt_variants(schema: &mut Value) {
    match schema {
        Value::Array(parts) => parts.iter_mut().for_each(doubt_variants),
        Value::Object(parts) => {
            for (keyword, part) in parts {
                match part.as_array_mut().filter(|_| keyword == "anyOf") {
                    Some(variants) if variants.iter().filter(|it| it["type"] != "null").count() > 1 => {
                        // The empty one is the `None` of a flattened option.
                        variants.iter_mut().filter(|it| **it != json!({})).for_each(doubt);
                    }
                    _ => doubt_variants(part),
                }
            }
        }
        _ => {}
    }
}

fn find_references(schema: &Value, names: &mut BTreeSet<String>) {
    names.extend(schema["$ref"].as_str().and_then(|it| it.strip_prefix("#/$defs/")).map(str::to_owned));
    match schema {
        Value::Array(parts) => parts.iter().for_each(|part| find_references(part, names)),
        Value::Object(parts) => parts.values().for_each(|part| find_references(part, names)),
        _ => {}
    }
}
