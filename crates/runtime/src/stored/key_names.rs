//! Reads the types of maps' integer keys from the name of a Rust type, which has them where its schema does not.
//!
//! The maps in the name are paired with those in the schema by their order. If their numbers differ, as where a type of the
//! application's own stands for a map, nothing is learnt.

use loom_protocol::schema::Type;
use serde_json::Value;

/// For each map in a type's `name`, the type of its keys if that is a plain integer. Only standard types are looked into.
pub(crate) fn key_names(name: &str) -> Vec<Option<&str>> {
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

pub(super) fn is_integer(name: &str) -> bool {
    name.strip_prefix(['u', 'i']).is_some_and(|bits| bits == "size" || bits.parse::<u8>().is_ok())
}

/// Gives the maps in `top` the `keys` that [`key_names`] has found for it.
pub(super) fn name_keys(top: &mut Type, keys: &[Value]) {
    let mut maps = Vec::new();
    find_maps(top, &mut maps);
    if maps.len() == keys.len() {
        for (integer, key) in maps.into_iter().zip(keys) {
            if let Some(key) = key.as_str() {
                *integer = Some(Box::new(super::reduce_integer(key, &Value::Null)));
            }
        }
    }
}

/// A struct is no standard type, and its members have marks of their own.
fn find_maps<'a>(within: &'a mut Type, found: &mut Vec<&'a mut Option<Box<Type>>>) {
    match within {
        Type::Map { integer, value, .. } => {
            found.push(integer);
            find_maps(value, found);
        }
        Type::List { item, .. } => find_maps(item, found),
        Type::Tuple(parts) | Type::OneOf(parts) | Type::AllOf(parts) => {
            parts.iter_mut().for_each(|part| find_maps(part, found));
        }
        _ => {}
    }
}
