//! Finds the types of the integer keys that no [name](super::key_names) shows, also within serde's own buffer.
//!
//! An untagged enum drops the errors of its variants, but it makes them with Loom's own error type, so they can be
//! [overheard](crate::encoding::overhear). Each variant that comes to a key which is no integer says which it expected, in the
//! order of the variants. The schema tells whose complaint each is.

use std::collections::{BTreeMap, BTreeSet};
use std::ptr;

use loom_protocol::schema::{Member, Type};
use serde_json::Value;

use super::integer_keys::{ARRAY_ITEMS, Texts, array_header, example, map_header};
use super::key_names::widen;
use crate::encoding::{encode, overhear};
use crate::hidden_checks::is_integer;
use crate::keywords::reduce_integer;
use crate::probe::{Decoder, Step};

/// No map takes this for a key, so no variant keeps the later ones from being tried.
const FRACTION: f64 = 0.123_456_789;

/// The types of maps' keys, by where those maps are in a kind that has not changed since.
pub(super) type Heard = BTreeMap<*const Type, Type>;

type Types = BTreeMap<String, Type>;
type Entries = Vec<(String, Value)>;

/// Adds those of the maps in a field's values or in a method's arguments.
pub(super) fn hear_keys(top: &Type, types: &Types, texts: &Texts, decoder: &Decoder, heard: &mut Heard) {
    Hearing { top, types, texts, decoder, seen: BTreeSet::new(), turns: Vec::new(), heard }.visit(top, &[]);
}

/// Gives `part` what has been heard of it.
pub(super) fn note_heard(part: &mut Type, heard: &Heard) {
    if let (Some(keys), Type::Map { integer, named, .. }) = (heard.get(&ptr::from_ref(part)), part) {
        *named = Some(Box::new(keys.clone()));
        widen(integer, Some(keys));
    }
}

/// One step into a value, with examples of what must be beside it.
#[derive(Clone)]
enum Turn {
    Item { at: usize, all: Vec<Value> },
    Member { key: String, tags: Entries, beside: Entries },
    Entry { key: Value, beside: Entries },
}

struct Hearing<'a> {
    top: &'a Type,
    types: &'a Types,
    texts: &'a Texts,
    decoder: &'a Decoder,
    seen: BTreeSet<&'a str>,
    /// Those to the type that is being visited.
    turns: Vec<Turn>,
    heard: &'a mut Heard,
}

impl<'a> Hearing<'a> {
    /// The entries `beside` it are those of the types that it is flattened together with.
    fn visit(&mut self, place: &'a Type, beside: &[(String, Value)]) {
        match place {
            Type::Named(name) if self.seen.insert(name) => {
                self.visit(self.types.get(name).unwrap_or(&Type::Any), beside)
            }
            Type::OneOf(options) => options.iter().for_each(|option| self.visit(option, beside)),
            Type::AllOf(parts) => {
                for part in parts {
                    let others = parts.iter().filter(|other| !ptr::eq(*other, part)).map(|other| self.example(other));
                    let others = others.filter_map(|other| other.as_object().cloned()).flatten();
                    self.visit(part, &Vec::from_iter(beside.iter().cloned().chain(others)));
                }
            }
            Type::List { item, min, .. } => {
                let items = if (1..=ARRAY_ITEMS).contains(min) { *min as usize } else { 1 };
                self.visit_within(Turn::Item { at: 0, all: vec![self.example(item); items] }, item);
            }
            Type::Tuple(parts) => {
                let all = Vec::from_iter(parts.iter().map(|part| self.example(part)));
                for (at, part) in parts.iter().enumerate() {
                    self.visit_within(Turn::Item { at, all: all.clone() }, part);
                }
            }
            Type::Struct(members) => {
                let required = members.iter().filter(|(_, member)| member.required);
                let required = Vec::from_iter(required.map(|(key, member)| (key.clone(), self.example(&member.value))));
                for (key, member) in members {
                    let others = required.iter().filter(|(other, _)| other != key).cloned();
                    let (tags, mut others): (Entries, Entries) = others.partition(|(other, _)| is_tag(&members[other]));
                    others.extend_from_slice(beside);
                    self.visit_within(Turn::Member { key: key.clone(), tags, beside: others }, &member.value);
                }
            }
            Type::Map { value, named, .. } => {
                let is_numbered = has_integer_keys(place);
                if is_numbered && named.is_none() && !self.heard.contains_key(&ptr::from_ref(place)) {
                    let keys = self.keys_of(place, beside);
                    self.heard.extend(keys.map(|keys| (ptr::from_ref(place), keys)));
                }
                let key = if is_numbered { 1.into() } else { "a".into() };
                self.visit_within(Turn::Entry { key, beside: beside.to_vec() }, value);
            }
            _ => {}
        }
    }

    fn visit_within(&mut self, turn: Turn, place: &'a Type) {
        self.turns.push(turn);
        self.visit(place, &[]);
        self.turns.pop();
    }

    /// The type of the keys of the `map` that is being visited. If it can't be told which of several that is, a tuple of them all,
    /// so that none may narrow. That has [`Type::Any`] for each map that was silent.
    fn keys_of(&self, map: &Type, beside: &[(String, Value)]) -> Option<Type> {
        let mut turns = self.with_texts_that_are_taken();
        let mut maps = Vec::new();
        self.find_maps(self.top, &turns, &mut Vec::new(), &mut maps);
        turns.push(Turn::Entry { key: FRACTION.into(), beside: beside.to_vec() });
        let complaints = self.complaints(&turns, turns.len() - 1);
        let expected = complaints.iter().filter_map(|said| said.rsplit(' ').next()).filter(|name| is_integer(name));
        let mut all = Vec::from_iter(expected.map(|name| reduce_integer(name, &Value::Null)));
        match maps.iter().position(|other| ptr::eq(*other, map)) {
            Some(at) if maps.len() == all.len() => Some(all.swap_remove(at)),
            _ if all.is_empty() => None,
            _ => {
                all.resize(all.len().max(maps.len()), Type::Any);
                Some(Type::Tuple(all))
            }
        }
    }

    /// The schema does not say of which form a map's text keys are, so each gets the one that the most variants take.
    fn with_texts_that_are_taken(&self) -> Vec<Turn> {
        let mut turns = self.turns.clone();
        for at in 0..turns.len() {
            if let Turn::Entry { key: Value::String(_), beside } = turns[at].clone() {
                let entries = self.texts.all().map(|text| Turn::Entry { key: text.into(), beside: beside.clone() });
                let takers =
                    |entry: &Turn| self.complaints(&[&turns[..at], std::slice::from_ref(entry)].concat(), at).len();
                turns[at] = entries.max_by_key(takers).expect("there are texts");
            }
        }
        turns
    }

    /// What the decoder says of the [`FRACTION`] in a value with these turns. As many of the first `most` as can be are taken by a
    /// [probe](crate::probe), which needs no valid key, but can't go into the buffer.
    fn complaints(&self, turns: &[Turn], most: usize) -> Vec<String> {
        let of_fraction = |probed: usize| {
            let value = encode_turns(&turns[probed..]);
            let mut said = overhear(|| match probed {
                0 => drop((self.decoder.complain)(&value)),
                _ => {
                    let steps = turns[..probed].iter().map(Turn::step).chain([Step::Given(value)]);
                    (self.decoder.ask)(&Vec::from_iter(steps), None);
                }
            });
            said.retain(|said| said.contains(&FRACTION.to_string()));
            said
        };
        (0..=most).rev().map(of_fraction).find(|said| !said.is_empty()).unwrap_or_default()
    }

    /// Finds the maps with integer keys to which `turns` lead, in the order in which they are tried. The `open` types have been
    /// entered since the last turn.
    fn find_maps(&self, within: &'a Type, turns: &[Turn], open: &mut Vec<&'a str>, found: &mut Vec<&'a Type>) {
        let inner = match (within, turns.first()) {
            (Type::Named(name), _) if !open.contains(&name.as_str()) => {
                open.push(name);
                self.find_maps(self.types.get(name).unwrap_or(&Type::Any), turns, open, found);
                open.pop();
                None
            }
            (Type::OneOf(parts) | Type::AllOf(parts), _) => {
                return parts.iter().for_each(|part| self.find_maps(part, turns, open, found));
            }
            (Type::Map { .. }, None) if has_integer_keys(within) => return found.push(within),
            (Type::Map { value, .. }, Some(Turn::Entry { key, .. })) if key.is_number() == has_integer_keys(within) => {
                Some(&**value)
            }
            (Type::Map { value, .. }, Some(Turn::Member { .. })) if !has_integer_keys(within) => Some(&**value),
            (Type::List { item, .. }, Some(Turn::Item { .. })) => Some(&**item),
            (Type::Tuple(parts), Some(Turn::Item { at, .. })) => parts.get(*at),
            (Type::Struct(members), Some(Turn::Member { key, tags, .. })) => {
                let fits =
                    |(key, tag): &(String, Value)| members.get(key).is_none_or(|it| self.example(&it.value) == *tag);
                members.get(key).filter(|_| tags.iter().all(fits)).map(|member| &member.value)
            }
            _ => None,
        };
        if let Some(inner) = inner {
            self.find_maps(inner, &turns[1..], &mut Vec::new(), found);
        }
    }

    fn example(&self, of: &Type) -> Value {
        example(of, self.types, self.texts)
    }
}

impl Turn {
    fn step(&self) -> Step {
        match self {
            Self::Item { at, all } => Step::Item(all[..*at].to_vec()),
            Self::Member { key, tags, .. } => Step::Entry { tags: tags.clone(), key: key.clone() },
            Self::Entry { .. } => Step::MapValue,
        }
    }
}

/// A value that has a [`FRACTION`] at the end of these turns. Only tags and items come before that, since an example may be refused.
fn encode_turns(turns: &[Turn]) -> Vec<u8> {
    let Some((turn, rest)) = turns.split_first() else { return encode(&FRACTION) };
    let inner = encode_turns(rest);
    let map = |tags: &[(String, Value)], key: Vec<u8>, beside: &[(String, Value)]| {
        let entries =
            |all: &[(String, Value)]| Vec::from_iter(all.iter().flat_map(|it| [encode(&it.0), encode(&it.1)])).concat();
        [map_header(tags.len() + 1 + beside.len()), entries(tags), key, inner.clone(), entries(beside)].concat()
    };
    match turn {
        Turn::Item { at, all } => {
            let mut items = Vec::from_iter(all.iter().map(encode));
            items[*at].clone_from(&inner);
            [array_header(all.len()), items.concat()].concat()
        }
        Turn::Member { key, tags, beside } => map(tags, encode(key), beside),
        Turn::Entry { key, beside } => map(&[], encode(key), beside),
    }
}

fn is_tag(member: &Member) -> bool {
    member.value.variant().is_some()
}

fn has_integer_keys(map: &Type) -> bool {
    matches!(map, Type::Map { keys: Some(pattern), .. } if pattern.ends_with(r"\d+$"))
}
