//! Finds out the types of the integer keys of maps within a value, of which JSON Schema says only whether they have a sign.
//!
//! For each such map, the field's type is given a value that leads there and has a key that is no number. Serde then complains that it
//! "expected u16". Where it says anything else, as within an untagged enum, the range stays unknown and is not compared.

use std::collections::{BTreeMap, BTreeSet};

use loom_protocol::schema::Type;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::encoding::{decode, encode};

/// What a type's decoder has to say against some bytes.
pub(super) type Complain = fn(&[u8]) -> Option<String>;

const NO_NUMBER: &str = "no number";
const ARRAY_OF_ONE: u8 = 0x91;
const MAP_OF_ONE: u8 = 0x81;
/// Ends the search for a value of a recursive type.
const EXAMPLE_DEPTH: u8 = 8;

pub(super) fn complaint<T: DeserializeOwned>(bytes: &[u8]) -> Option<String> {
    std::panic::catch_unwind(|| Some(decode::<T>(bytes).err()?.to_string())).ok()?
}

pub(super) fn note_integer_keys(value: &mut Type, types: &mut BTreeMap<String, Type>, complain: Complain) {
    Search { types, seen: BTreeSet::new(), complain }.visit(value, &[]);
}

struct Search<'a> {
    types: &'a mut BTreeMap<String, Type>,
    seen: BTreeSet<String>,
    complain: Complain,
}

impl Search<'_> {
    /// `way` is the start of an encoded value of the field, which any value of type `place` completes.
    fn visit(&mut self, place: &mut Type, way: &[u8]) {
        match place {
            Type::Named(name) if self.seen.insert(name.clone()) => {
                let Some(mut named) = self.types.get(name).cloned() else { return };
                self.visit(&mut named, way);
                self.types.insert(name.clone(), named);
            }
            Type::OneOf(parts) | Type::AllOf(parts) => parts.iter_mut().for_each(|part| self.visit(part, way)),
            Type::List { item, .. } => self.visit(item, &[way, &[ARRAY_OF_ONE]].concat()),
            Type::Tuple(parts) => {
                let mut before = Vec::new();
                for (part, length) in parts.iter_mut().zip(ARRAY_OF_ONE..ARRAY_OF_ONE + 15) {
                    self.visit(part, &[way, &[length], &before].concat());
                    before.extend(encode(&self.example(part, EXAMPLE_DEPTH)));
                }
            }
            Type::Struct(members) => {
                let mut constants = members.iter().filter(|(_, member)| matches!(member.value, Type::Constant(_)));
                let start = match constants.next() {
                    Some((name, tag)) => {
                        [vec![MAP_OF_ONE + 1], encode(name), encode(&self.example(&tag.value, 1))].concat()
                    }
                    None => vec![MAP_OF_ONE],
                };
                for (name, member) in members {
                    self.visit(&mut member.value, &[way, &start, &encode(name)].concat());
                }
            }
            Type::Map { keys, value, integer } => {
                let has_integers = keys.as_ref().is_some_and(|pattern| pattern.ends_with(r"\d+$"));
                if has_integers && integer.is_none() {
                    let said = (self.complain)(&[way, &[MAP_OF_ONE], &encode(&NO_NUMBER), &encode(&())].concat());
                    *integer = said.as_deref().and_then(expected_integer).map(Box::new);
                }
                self.visit(
                    value,
                    &[way, &[MAP_OF_ONE], &if has_integers { encode(&1) } else { encode(&"a") }].concat(),
                );
            }
            _ => {}
        }
    }

    /// A value that the type is likely to take.
    fn example(&self, of: &Type, depth: u8) -> Value {
        let Some(depth) = depth.checked_sub(1) else { return Value::Null };
        match of {
            Type::Bool => false.into(),
            Type::Integer { min, .. } => i64::try_from(*min).unwrap_or(0).into(),
            Type::Float(_) => 0.into(),
            Type::Text { .. } => "a".into(),
            Type::Constant(json) => serde_json::from_str(json).unwrap_or_default(),
            Type::List { .. } => Value::Array(Vec::new()),
            Type::Map { .. } => Value::Object(Default::default()),
            Type::Tuple(parts) => parts.iter().map(|part| self.example(part, depth)).collect(),
            Type::Struct(members) => {
                let required = members.iter().filter(|(_, member)| member.required);
                required.map(|(name, member)| (name.clone(), self.example(&member.value, depth))).collect()
            }
            Type::OneOf(options) => options.first().map_or(Value::Null, |first| self.example(first, depth)),
            Type::Named(name) => self.types.get(name).map_or(Value::Null, |named| self.example(named, depth)),
            _ => Value::Null,
        }
    }
}

fn expected_integer(complaint: &str) -> Option<Type> {
    let (_, name) = complaint.rsplit_once(' ').filter(|(start, _)| start.contains(NO_NUMBER))?;
    let is_integer = name.strip_prefix(['u', 'i']).is_some_and(|bits| bits == "size" || bits.parse::<u8>().is_ok());
    is_integer.then(|| super::reduce_integer(name, &Value::Null))
}
