//! Reads the types of maps' integer keys from the name of a Rust type, which has them where its schema does not.
//!
//! The maps in the name are paired with those in the schema by their order. If their numbers differ, as where a type of the
//! application's own stands for a map, nothing is learnt.

use loom_protocol::schema::{Kind, Type};
use serde_json::Value;

use crate::keywords::reduce_integer;

/// Gives the maps in `top` the `keys` with which its schema is [marked](crate::marks).
pub(super) fn name_keys(top: &mut Type, keys: &[Value]) {
    let mut maps = Vec::new();
    // A struct is no standard type, and its members have marks of their own.
    find_maps(top, &mut maps);
    if maps.len() == keys.len() {
        for (integer, key) in maps.into_iter().zip(keys) {
            if let Some(key) = key.as_str() {
                *integer = Some(Box::new(reduce_integer(key, &Value::Null)));
            }
        }
    }
}

/// A kind whose keys were [`tried`](super::integer_keys), with those of the same kind that are `marked`. They take the place of a
/// range only if they are wider or none was found, since earlier builds have recorded the one that is found by trying.
pub(super) fn widen_keys(mut tried: Kind, mut marked: Kind) -> Kind {
    let mut all = Vec::new();
    marked.each_type(|part| {
        if let Type::Map { integer, .. } = part {
            all.push(integer.take());
        }
    });
    let mut all = all.into_iter();
    tried.each_type(|part| {
        let Type::Map { integer, named, .. } = part else { return };
        *named = all.next().flatten();
        widen(integer, named.as_deref());
    });
    tried
}

/// Puts the `named` range in the place of the one that was `tried`, if it covers that or there is none.
pub(super) fn widen(tried: &mut Option<Box<Type>>, named: Option<&Type>) {
    let is_wider = match (named, tried.as_deref()) {
        (Some(Type::Integer { min, max }), Some(Type::Integer { min: least, max: greatest })) => {
            min <= least && max >= greatest
        }
        (Some(Type::Tuple(_)), _) => false,
        (_, tried) => tried.is_none(),
    };
    if is_wider {
        *tried = named.cloned().map(Box::new);
    }
}

/// Finds the type of the keys of each map.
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
