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
    find_maps(top, false, &mut maps);
    if maps.len() == keys.len() {
        for (integer, key) in maps.into_iter().zip(keys) {
            if let Some(key) = key.as_str() {
                *integer = Some(Box::new(reduce_integer(key, &Value::Null)));
            }
        }
    }
}

/// A kind whose keys were [`tried`](super::integer_keys), with those of the same kind that are `named`, where they are wider or
/// none were found. A range is never narrowed, since earlier builds have recorded the one that is found by trying.
pub(super) fn widen_keys(mut tried: Kind, mut named: Kind) -> Kind {
    for (tried, named) in all_maps(&mut tried).into_iter().zip(all_maps(&mut named)) {
        let is_wider = match (named.as_deref(), tried.as_deref()) {
            (Some(Type::Integer { min, max }), Some(Type::Integer { min: least, max: greatest })) => {
                min <= least && max >= greatest
            }
            (_, tried) => tried.is_none(),
        };
        if is_wider {
            *tried = named.take();
        }
    }
    tried
}

/// The type of the keys of each map.
type Keys<'a> = Vec<&'a mut Option<Box<Type>>>;

fn all_maps(kind: &mut Kind) -> Keys<'_> {
    let fields = kind.fields.values_mut().map(|field| &mut field.value);
    let arguments = kind.methods.values_mut().map(|method| &mut method.arguments);
    let mut maps = Vec::new();
    fields.chain(arguments).chain(kind.types.values_mut()).for_each(|top| find_maps(top, true, &mut maps));
    maps
}

fn find_maps<'a>(within: &'a mut Type, enters_structs: bool, found: &mut Keys<'a>) {
    match within {
        Type::Map { integer, value, .. } => {
            found.push(integer);
            find_maps(value, enters_structs, found);
        }
        Type::List { item, .. } => find_maps(item, enters_structs, found),
        Type::Tuple(parts) | Type::OneOf(parts) | Type::AllOf(parts) => {
            parts.iter_mut().for_each(|part| find_maps(part, enters_structs, found));
        }
        Type::Struct(members) if enters_structs => {
            members.values_mut().for_each(|member| find_maps(&mut member.value, true, found));
        }
        _ => {}
    }
}
