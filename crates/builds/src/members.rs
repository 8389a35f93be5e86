//! The places at which any build of a cluster has stored members of structs.
//!
//! A build passes over a member that it does not know. That is right if another build has added the member there, or has given it
//! up. A member that no build has declared in that very place may be the only copy of something, and makes its value unreadable.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use loom_layout::layout::FieldId;
use loom_protocol::Path;
use loom_protocol::message_pack::{Token, Tokens};
use loom_protocol::schema::{Field, Kind, Member, Type};

use super::{ids_of, kind_of};

/// The members of a stored value that its reader has passed over.
#[derive(Debug, PartialEq)]
pub struct PassedOver {
    /// The whole value.
    pub bytes: Vec<u8>,
    /// Where in that the name of each such member begins.
    pub names: BTreeSet<usize>,
}

/// Each form that a field has had, by kind and by the number of the field.
#[derive(Default)]
pub struct StoredMembers(BTreeMap<String, BTreeMap<u32, Declared>>);

/// Each form that the cells of one field have had.
#[derive(Clone, Default)]
pub struct Declared(Arc<Vec<Form>>);

#[derive(Clone, PartialEq)]
struct Form {
    top: Type,
    /// Only those that `top` leads to, so that a change elsewhere in the kind makes no further form.
    types: BTreeMap<String, Type>,
}

impl StoredMembers {
    pub(super) fn of<'a>(kinds: impl Iterator<Item = &'a Kind>) -> Self {
        let mut all = Self::default();
        for kind in kinds {
            let fields = all.0.entry(kind.name.clone()).or_default();
            for (name, field) in &kind.fields {
                let form = Form::of(kind, field);
                for id in ids_of(name, field) {
                    let Declared(forms) = fields.entry(id.number()).or_default();
                    if !forms.contains(&form) {
                        Arc::make_mut(forms).push(form.clone());
                    }
                }
            }
        }
        all
    }

    pub fn declared(&self, context: &Path, field: FieldId) -> Declared {
        self.0.get(kind_of(context)).and_then(|fields| fields.get(&field.number())).cloned().unwrap_or_default()
    }
}

impl Declared {
    /// The name of a member among `passed_over` that no build has declared in its place.
    pub fn lacks<'a>(&self, passed_over: &'a PassedOver) -> Option<&'a str> {
        let mut names = passed_over.names.clone();
        self.0.iter().for_each(|form| form.strike_off(&passed_over.bytes, &mut names));
        names.first().map(|start| Tokens::new(&passed_over.bytes[*start..]).text().expect("a name begins there"))
    }
}

impl Form {
    fn of(kind: &Kind, field: &Field) -> Self {
        let (mut types, mut open) = (BTreeMap::new(), vec![&field.value]);
        while let Some(next) = open.pop() {
            match next {
                Type::Named(name) if !types.contains_key(name) => {
                    types.extend(kind.types.get(name).map(|definition| (name.clone(), definition.clone())));
                    open.extend(kind.types.get(name));
                }
                Type::List { item: inner, .. } | Type::Map { value: inner, .. } => open.push(inner),
                Type::Tuple(parts) | Type::OneOf(parts) | Type::AllOf(parts) => open.extend(parts),
                Type::Struct(members) => open.extend(members.values().map(|member| &member.value)),
                _ => {}
            }
        }
        // Each entry of a `Recent` is stored after its number.
        let value = field.value.clone();
        Self { top: if field.shape == "recent" { Type::Tuple(vec![Type::Any, value]) } else { value }, types }
    }

    /// Removes from `names` those that this form has in their places in `bytes`.
    fn strike_off(&self, bytes: &[u8], names: &mut BTreeSet<usize>) {
        let start_of = |part: &[u8]| part.as_ptr().addr() - bytes.as_ptr().addr();
        let mut open = vec![(&self.top, bytes)];
        // Untagged enums of earlier releases can lead to one place in many ways.
        let mut seen = BTreeSet::new();
        while let Some((place, value)) = open.pop() {
            let start = start_of(value);
            if names.range(start..start + value.len()).next().is_none()
                || !seen.insert((std::ptr::from_ref(place), start))
            {
                continue;
            }
            let Some((first, parts)) = Tokens::new(value).split() else { continue };
            let entries = if let Token::Map(_) = first { parts.as_chunks::<2>().0 } else { &[] };
            match (place, first) {
                (Type::Named(name), _) => open.extend(self.types.get(name).map(|definition| (definition, value))),
                (Type::OneOf(options), _) => open.extend(options.iter().map(|option| (option, value))),
                (Type::AllOf(all), _) if !all.iter().any(|part| has_other_tag(part, entries)) => {
                    open.extend(all.iter().map(|part| (part, value)));
                }
                (Type::List { item, .. }, Token::Array(_)) => open.extend(parts.iter().map(|part| (&**item, *part))),
                (Type::Tuple(places), Token::Array(_)) => open.extend(places.iter().zip(parts)),
                (Type::Map { key: key_place, value: place, .. }, _) => {
                    open.extend(entries.iter().map(|[_, value]| (&**place, *value)));
                    open.extend(key_place.iter().flat_map(|place| entries.iter().map(|[key, _]| (&**place, *key))));
                }
                (Type::Struct(members), _) if !has_other_tag(place, entries) => {
                    for [key, value] in entries {
                        let Some(member) = written_as(members, key) else { continue };
                        names.remove(&start_of(key));
                        open.push((&member.value, value));
                    }
                }
                _ => {}
            }
        }
    }
}

/// The member that is stored under `key`. An alias does not count, since no build is known to have written it.
fn written_as<'a>(members: &'a BTreeMap<String, Member>, key: &[u8]) -> Option<&'a Member> {
    let name = Tokens::new(key).text()?;
    members.values().find(|member| member.names.written.as_deref() == Some(name)).or_else(|| members.get(name))
}

/// Whether `place` is a variant of a tagged enum, and the value with these `entries` is another.
fn has_other_tag(place: &Type, entries: &[[&[u8]; 2]]) -> bool {
    let Type::Struct(members) = place else { return false };
    entries.iter().any(|[key, value]| {
        let variant = written_as(members, key).and_then(|member| member.value.variant());
        let tag = variant.zip(Tokens::new(value).text());
        tag.is_some_and(|((name, others), tag)| tag != name && others.written.as_deref() != Some(tag))
    })
}
