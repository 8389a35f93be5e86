//! Finds out the types of the integer keys of maps within a value, of which JSON Schema says only whether they have a sign.
//!
//! For each such map, the field's type is given a value that leads there and has a key that is no number. Serde then complains that it
//! "expected u16". Where it says anything else, as within an untagged enum, it is given ever smaller keys until it takes one.
//! If it takes none, the range is not compared, unless it is known [by name](super::key_names) or is [overheard](super::heard_keys).

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use loom_protocol::schema::{Kind, Member, ROOT, Type};
use rmp::Marker;
use serde::Serialize;
use serde_json::Value;

use crate::encoding::{Complain, encode};
use crate::hidden_checks::is_integer;
use crate::keywords::reduce_integer;

const NO_NUMBER: &str = "no number";
/// Ends the search for a value of a recursive type.
const EXAMPLE_DEPTH: u8 = 8;
/// Serde has no longer arrays.
pub(super) const ARRAY_ITEMS: u64 = 32;

/// A text of each form that `schemars` has a name for.
const USUAL_TEXTS: [(&str, &str); 10] = [
    ("date", "2000-01-01"),
    ("date-time", "2000-01-01T00:00:00Z"),
    ("ip", "0.0.0.0"),
    ("ipv4", "0.0.0.0"),
    ("ipv6", "::"),
    ("partial-date-time", "2000-01-01T00:00:00"),
    ("partial-time", "00:00:00"),
    ("time", "00:00:00Z"),
    ("uri", "a:a"),
    ("uuid", "00000000-0000-0000-0000-000000000000"),
];

pub(super) fn note_integer_keys(
    value: &mut Type,
    types: &mut BTreeMap<String, Type>,
    texts: &Texts,
    complain: Complain,
) {
    Search { types, seen: BTreeSet::new(), texts, complain }.visit(value, &Way::default());
}

/// An example of each form of text that is known, by the form's name.
pub(super) struct Texts(BTreeMap<String, String>);

impl Texts {
    /// The usual forms, and the addresses of these kinds.
    pub(super) fn new<'a>(kinds: impl Iterator<Item = &'a Kind>) -> Self {
        let kinds = BTreeMap::from_iter(kinds.map(|kind| (kind.name.as_str(), kind)));
        let mut texts = BTreeMap::from(USUAL_TEXTS.map(|(form, text)| (form.to_owned(), text.to_owned())));
        let mut owners = vec![(ROOT, String::new())];
        while let Some((owner, path)) = owners.pop() {
            for kind in &kinds[owner].owns {
                if let Entry::Vacant(entry) = texts.entry(format!("{kind}-address")) {
                    owners.push((kind, entry.insert(format!("{path}/{kind}:a")).clone()));
                }
            }
        }
        Self(texts)
    }

    pub(super) fn all(&self) -> impl Iterator<Item = &str> {
        ["a"].into_iter().chain(self.0.values().map(String::as_str))
    }

    fn of(&self, form: &str) -> &str {
        // Only a root is of a kind that nothing owns.
        self.0.get(form).map_or(if form.ends_with("-address") { "/" } else { "a" }, String::as_str)
    }
}

struct Search<'a> {
    types: &'a mut BTreeMap<String, Type>,
    seen: BTreeSet<String>,
    texts: &'a Texts,
    complain: Complain,
}

/// An encoded value of the field, with a hole in it.
#[derive(Default)]
struct Way {
    before: Vec<u8>,
    after: Vec<u8>,
}

impl Way {
    /// Puts a collection with a hole in the hole.
    fn through(&self, header: Vec<u8>, before: &[u8], after: &[u8]) -> Self {
        Self { before: [&self.before, &header, before].concat(), after: [after, &self.after].concat() }
    }

    fn through_entry(&self, key: &impl Serialize) -> Self {
        self.through(map_header(1), &encode(key), &[])
    }

    fn filled(&self, value: &Value) -> Vec<u8> {
        [&self.before[..], &encode(value), &self.after].concat()
    }
}

pub(super) fn map_header(entries: usize) -> Vec<u8> {
    [&[Marker::Map32.to_u8()][..], &(entries as u32).to_be_bytes()].concat()
}

pub(super) fn array_header(items: usize) -> Vec<u8> {
    [&[Marker::Array32.to_u8()][..], &(items as u32).to_be_bytes()].concat()
}

impl Search<'_> {
    /// Any value of type `place` fills the hole in `way`.
    fn visit(&mut self, place: &mut Type, way: &Way) {
        match place {
            Type::Named(name) if self.seen.insert(name.clone()) => {
                let Some(mut named) = self.types.get(name).cloned() else { return };
                self.visit(&mut named, way);
                self.types.insert(name.clone(), named);
            }
            Type::OneOf(parts) | Type::AllOf(parts) => parts.iter_mut().for_each(|part| self.visit(part, way)),
            Type::List { item, min, .. } => {
                let items = if (1..=ARRAY_ITEMS).contains(min) { *min as usize } else { 1 };
                let others = encode(&self.example(item)).repeat(items - 1);
                self.visit(item, &way.through(array_header(items), &[], &others));
            }
            Type::Tuple(parts) => {
                let examples = Vec::from_iter(parts.iter().map(|part| encode(&self.example(part))));
                for (at, part) in parts.iter_mut().enumerate() {
                    let (before, after) = (examples[..at].concat(), examples[at + 1..].concat());
                    self.visit(part, &way.through(array_header(examples.len()), &before, &after));
                }
            }
            Type::Struct(members) => self.visit_members(members, way),
            Type::Map { keys, value, integer, .. } => {
                let pattern = keys.as_ref().filter(|pattern| pattern.ends_with(r"\d+$"));
                if let (Some(pattern), None) = (pattern, &integer) {
                    *integer = self.integer_key(way, pattern.contains('-'), value).map(Box::new);
                }
                let way = if pattern.is_some() { way.through_entry(&1) } else { self.through_text(way, value) };
                self.visit(value, &way);
            }
            _ => {}
        }
    }

    /// Leads into a map whose keys are text. The schema does not say of which form, so each is tried.
    fn through_text(&self, way: &Way, value: &Type) -> Way {
        let value = self.example(value);
        let taken = self
            .texts
            .all()
            .map(|text| way.through_entry(&text))
            .find(|way| (self.complain)(&way.filled(&value)).is_none());
        taken.unwrap_or_else(|| way.through_entry(&"a"))
    }

    /// A tag comes before the member that is visited. The others come after it, since their examples may be refused.
    fn visit_members(&mut self, members: &mut BTreeMap<String, Member>, way: &Way) {
        let required = members.iter().filter(|(_, member)| member.required).map(|(name, member)| {
            let entry = [encode(name), encode(&self.example(&member.value))].concat();
            (name.clone(), matches!(member.value, Type::Constant(_)), entry)
        });
        let required = Vec::from_iter(required);
        for (name, member) in members {
            let (mut before, mut after, mut entries) = (Vec::new(), Vec::new(), 1);
            for (_, is_tag, entry) in required.iter().filter(|(other, ..)| other != name) {
                (if *is_tag { &mut before } else { &mut after }).extend_from_slice(entry);
                entries += 1;
            }
            before.extend(encode(name));
            self.visit(&mut member.value, &way.through(map_header(entries), &before, &after));
        }
    }

    /// The type of the keys of the map that fills the hole in `way`.
    fn integer_key(&self, way: &Way, is_signed: bool, value: &Type) -> Option<Type> {
        let value = self.example(value);
        let said = (self.complain)(&way.through_entry(&NO_NUMBER).filled(&value))?;
        expected_integer(&said).or_else(|| {
            let greatest = |bits: u32| u64::MAX >> (64 - bits + u32::from(is_signed));
            let is_taken = |bits: &u32| (self.complain)(&way.through_entry(&greatest(*bits)).filled(&value)).is_none();
            let bits = [64, 32, 16, 8].into_iter().find(is_taken)?;
            Some(reduce_integer(&format!("{}{bits}", if is_signed { 'i' } else { 'u' }), &Value::Null))
        })
    }

    fn example(&self, of: &Type) -> Value {
        example(of, self.types, self.texts)
    }
}

/// A value that the type is likely to take.
pub(super) fn example(of: &Type, types: &BTreeMap<String, Type>, texts: &Texts) -> Value {
    Examples { types, texts }.example(of, EXAMPLE_DEPTH)
}

struct Examples<'a> {
    types: &'a BTreeMap<String, Type>,
    texts: &'a Texts,
}

impl Examples<'_> {
    fn example(&self, of: &Type, depth: u8) -> Value {
        let Some(depth) = depth.checked_sub(1) else { return Value::Null };
        match of {
            Type::Bool => false.into(),
            Type::Integer { min, .. } => i64::try_from(*min).unwrap_or(0).into(),
            Type::Float(_) => 0.into(),
            Type::Text { form, .. } => self.texts.of(form.as_deref().unwrap_or_default()).into(),
            Type::Constant(json) => serde_json::from_str(json).unwrap_or_default(),
            Type::Variant(name, _) => name.as_str().into(),
            Type::List { item, min: min @ 1..=ARRAY_ITEMS, .. } => {
                vec![self.example(item, depth); *min as usize].into()
            }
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
    is_integer(name).then(|| reduce_integer(name, &Value::Null))
}
