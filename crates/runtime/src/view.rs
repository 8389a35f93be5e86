//! What `#[visible]`, `#[viewers]` and `#[groups]` make of a context's fields: its view, as gateways render it.

use std::collections::BTreeMap;
use std::sync::Arc;

use loom_engine::{FieldId, Group, IsDeclared, KindView, Shown, ViewField, ViewShape};
use loom_protocol::schema::{self, Kind, Rule};
use schemars::SchemaGenerator;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::Data;
use crate::client_type::ClientType;
use crate::data::{Exact, Reading, read_stored};
use crate::encoding::{decode, try_encode_public};

/// An author's function from a value to its groups.
pub(crate) type GroupsOf<T> = fn(&T) -> Vec<Group>;

/// Marks the description of a field that a context keeps to its viewers, until [`mark_kept_fields_optional`] has seen it.
const KEPT: &str = "kept";

/// Who sees the entries of a visible field, of those who see its context.
pub enum Audience<T> {
    /// All of them. If the context has viewers, an owner's mirror shows the field only to those.
    Everybody,
    /// All of them, in an owner's mirror too.
    All,
    /// The subject that has the context's name.
    Target,
    /// Those who share a group with the entry.
    Groups(GroupsOf<T>),
}

/// Gathers the view of one type of context.
#[derive(Default)]
pub struct ViewBuilder {
    view: KindView,
    /// The type of each field's values, in step with the view's fields.
    types: Vec<Option<ClientType>>,
    /// The fields that some who see the context may lack.
    restricted: Vec<&'static str>,
    /// The source of each mark, by its key in [`schema::Rules::groups`].
    sources: BTreeMap<&'static str, &'static str>,
}

/// A field that can be marked `#[visible]`.
#[diagnostic::on_unimplemented(
    message = "`{Self}` can't be visible",
    note = "a visible field is a `Value`, a `Map`, a `Counter`, a `Recent` or `Children`; outputs reach clients by subscription"
)]
pub trait Visible {
    /// What a function of groups is given.
    type Entry;

    /// Adds the field to a view.
    fn show(name: &'static str, audience: Audience<Self::Entry>, builder: &mut ViewBuilder);
}

impl ViewBuilder {
    pub(crate) fn new(version: u32, describe: fn(&mut Self)) -> Self {
        let mut builder = Self::default();
        builder.view.version = version;
        describe(&mut builder);
        if builder.view.viewers.is_none() {
            let to_all = builder.view.fields.iter_mut().filter(|field| field.audience == schema::Audience::All);
            to_all.for_each(|field| field.audience = schema::Audience::Everybody);
        }
        builder
    }

    pub(crate) fn finish(self) -> KindView {
        self.view
    }

    /// Takes the text of the mark that has just been added.
    pub fn note_source(&mut self, key: &'static str, source: &'static str) {
        self.sources.insert(key, source);
    }

    /// Enters the view's part of the stored schema, given the source of the context's `mirror` rule.
    pub(crate) fn note_audiences(self, kind: &mut Kind, mirror: &str) {
        let seats = self.sources.get("viewers").filter(|_| mirror != "true").unwrap_or(&"");
        kind.rules.mirror = Some(Rule::of(&[mirror, seats].concat()));
        let has_groups =
            |name| self.view.fields.iter().any(|it| it.name == name && it.audience == schema::Audience::Groups);
        let functions = self.sources.iter().filter(|(key, _)| key.strip_prefix("visible.").is_none_or(has_groups));
        kind.rules.groups = functions.map(|(&key, source)| (key.to_owned(), Rule::of(source))).collect();
        kind.audiences.extend(self.view.fields.iter().map(|field| (field.name.to_owned(), field.audience)));
        kind.grouped = self.view.groups.is_some();
        kind.has_viewers = self.view.viewers.is_some();
    }

    /// The fields that hold values, each with the type of those.
    pub(crate) fn types(&self) -> impl Iterator<Item = (&'static str, ClientType)> {
        self.view.fields.iter().zip(&self.types).filter_map(|(field, &values)| Some((field.name, values?)))
    }

    /// The view's part of `GET /v1/schema`.
    pub(crate) fn describe(&self, generator: &mut SchemaGenerator) -> serde_json::Value {
        let mut fields = serde_json::Map::new();
        for (field, values) in self.view.fields.iter().zip(&self.types) {
            let value = values.map(|values| (values.schema)(generator));
            let mut described = match field.shape {
                ViewShape::Value(_) => json!({ "value": value }),
                ViewShape::Map(_) | ViewShape::Recent(..) => json!({ "entries": value }),
                ViewShape::Children(kind, _) => json!({ "children": kind }),
            };
            described["optional"] = self.restricted.contains(&field.name).into();
            if self.view.viewers.is_some() && field.audience != schema::Audience::All {
                described[KEPT] = true.into();
            }
            fields.insert(field.name.to_owned(), described);
        }
        fields.into()
    }

    /// Makes the keys of a map the context's viewers.
    pub(crate) fn viewers<V: Data>(&mut self, name: &str, groups: GroupsOf<V>) {
        let of_cell =
            move |bytes: Option<&[u8]>, is_declared: IsDeclared<'_>| Some(groups(&read_data(bytes?, is_declared)?));
        self.view.viewers = Some((FieldId::of(name), Arc::new(of_cell)));
    }

    /// Has a value say who sees the context in its owner's view.
    pub(crate) fn groups<T>(&mut self, name: &str, groups: GroupsOf<T>)
    where
        T: Data + Default,
    {
        let of_cell = move |bytes: Option<&[u8]>, is_declared: IsDeclared<'_>| {
            Some(groups(&read_or_default(bytes, is_declared)?))
        };
        self.view.groups = Some((FieldId::of(name), Arc::new(of_cell)));
    }

    pub(crate) fn add<T>(
        &mut self,
        name: &'static str,
        audience: &Audience<T>,
        shape: ViewShape,
        values: Option<ClientType>,
    ) {
        let is_for_target = matches!(audience, Audience::Target);
        if is_for_target || matches!((audience, &shape), (Audience::Groups(_), ViewShape::Value(_))) {
            self.restricted.push(name);
        }
        let audience = match audience {
            Audience::Everybody => schema::Audience::Everybody,
            Audience::All => schema::Audience::All,
            Audience::Target => schema::Audience::Target,
            Audience::Groups(_) => schema::Audience::Groups,
        };
        self.view.fields.push(ViewField { name, audience, shape });
        self.types.push(values);
    }

    pub(crate) fn add_value<T>(&mut self, name: &'static str, audience: &Audience<T>)
    where
        T: Data + Default,
    {
        let groups = audience.groups();
        let show = move |_: &[u8], bytes: Option<&[u8]>, is_declared: IsDeclared<'_>| {
            shown("", &read_or_default::<T>(bytes, is_declared)?, groups)
        };
        self.add(name, audience, ViewShape::Value(Arc::new(show)), Some(ClientType::of::<T>()));
    }
}

impl<T> Audience<T> {
    pub(crate) fn groups(&self) -> Option<GroupsOf<T>> {
        if let Self::Groups(groups) = self { Some(*groups) } else { None }
    }
}

/// Completes the descriptions of all contexts: where an owner's view shows a child, it may lack what that keeps to its viewers.
pub(crate) fn mark_kept_fields_optional(contexts: &mut serde_json::Map<String, serde_json::Value>) {
    let fields = contexts.values().filter_map(|context| context["view"].as_object()).flat_map(|view| view.values());
    let shown = Vec::from_iter(fields.filter_map(|field| field["children"].as_str().map(str::to_owned)));
    for (kind, context) in contexts {
        for field in context["view"].as_object_mut().into_iter().flat_map(|view| view.values_mut()) {
            if field.as_object_mut().and_then(|field| field.remove(KEPT)).is_some() && shown.contains(kind) {
                field["optional"] = true.into();
            }
        }
    }
}

pub(crate) fn read<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    decode(bytes).ok()
}

/// Reads a value of the author's. None wherever an event could not read it.
pub(crate) fn read_data<T: Exact>(bytes: &[u8], is_declared: IsDeclared<'_>) -> Option<T> {
    let Reading { value, passed_over } = read_stored(bytes).ok()?;
    passed_over.is_none_or(|members| is_declared(&members)).then_some(value)
}

fn read_or_default<T: Exact + Default>(bytes: Option<&[u8]>, is_declared: IsDeclared<'_>) -> Option<T> {
    bytes.map_or_else(|| Some(T::default()), |bytes| read_data(bytes, is_declared))
}

/// A value is decoded and encoded again, so that new members have their defaults, and removed ones don't leak.
pub(crate) fn shown<T: Serialize>(member: impl ToString, value: &T, groups: Option<GroupsOf<T>>) -> Option<Shown> {
    // Servers see an entry whose function panics, and nobody else does.
    let guarded = |groups: GroupsOf<T>| std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| groups(value)));
    let groups = groups.map(|groups| guarded(groups).unwrap_or_default());
    Some(Shown { member: member.to_string().into(), value: try_encode_public(value)?, groups })
}
