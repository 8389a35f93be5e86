//! Reads the types of maps' integer keys from the name of a Rust type, which has them where its schema does not.
//!
//! The maps in the name are paired with those in the schema by their order. If their numbers differ, as where a type of the
//! application's own stands for a map, nothing is learnt.

use loom_protocol::schema::Type;
use serde_json::Value;

use crate::keywords::reduce_integer;

/// Gives the maps in `top` the `keys` with which its schema is [marked](crate::marks).
pub(super) fn name_keys(top: &mut Type, keys: &[Value]) {
    let mut maps = Vec::new();
    find_maps(top, &mut maps);
    if maps.len() == keys.len() {
        for (integer, key) in maps.into_iter().zip(keys) {
            if let Some(key) = key.as_str() {
                *integer = Some(Box::new(reduce_integer(key, &Value::Null)));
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
