//! An application as its clients see it. This knows the JSON Schema that describes Rust types; anything else is `Any`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context as _, Result};
use serde_json::Value;

use crate::screen::{fields, rows};

/// References are followed no further than this, since a type may be defined by itself.
const MAX_DEPTH: usize = 32;
/// JavaScript's.
const MAX_SAFE_INTEGER: f64 = 9_007_199_254_740_991.0;

pub(super) struct Application {
    pub(super) contexts: Vec<Context>,
    /// The type of each feed's records.
    pub(super) feeds: BTreeMap<String, Type>,
    pub(super) definitions: BTreeMap<String, Definition>,
}

pub(super) struct Context {
    pub(super) kind: String,
    pub(super) is_root: bool,
    pub(super) about: String,
    pub(super) child_kinds: Vec<String>,
    pub(super) events: Vec<Event>,
    pub(super) output: Type,
    pub(super) view: Vec<Field>,
}

pub(super) struct Event {
    pub(super) name: String,
    pub(super) about: String,
    pub(super) args: Type,
    pub(super) result: Type,
    /// The runtime's own are among them.
    pub(super) rejections: Vec<String>,
}

pub(super) struct Definition {
    pub(super) about: String,
    pub(super) content: Type,
}

#[derive(Clone, PartialEq)]
pub(super) enum Type {
    Any,
    Null,
    Boolean,
    Integer {
        /// Such as `uint32`.
        format: String,
        /// Whether a double tells each of its values from the next.
        fits_double: bool,
    },
    Float,
    String,
    /// The path of a context of this kind.
    Address(String),
    Constant(Value),
    List(Box<Type>),
    Tuple(Vec<Type>),
    Map(Box<Type>),
    Object(Vec<Field>),
    /// An object that may have any other members too.
    OpenObject(Vec<Field>),
    /// One of these distinct types, none of which is a union. No value fits an empty one.
    Union(Vec<Type>),
    /// All of these at once, as with a tagged variant that holds a struct.
    Intersection(Vec<Type>),
    Defined(String),
    /// The view of this kind of context.
    View(String),
}

#[derive(Clone, PartialEq)]
pub(super) struct Field {
    pub(super) name: String,
    pub(super) about: String,
    pub(super) content: Type,
    pub(super) is_required: bool,
}

impl Application {
    pub(super) fn read(schema: &Value) -> Result<Self> {
        let root = schema["root"].as_str().context("that is not an application's schema")?;
        let contexts = fields(&schema["contexts"]).map(|(kind, context)| Context::read(kind, kind == root, context));
        let define = |schema| Definition { about: about(schema), content: Type::read_definition(schema) };
        let definitions = fields(&schema["$defs"]).map(|(name, schema)| (name.clone(), define(schema)));
        let feeds = fields(&schema["contexts"]).flat_map(|(_, context)| fields(&context["feeds"]));
        let feeds = feeds.map(|(name, schema)| (name.clone(), Type::read(schema))).collect();
        Ok(Self { contexts: contexts.collect(), feeds, definitions: definitions.collect() })
    }

    /// What a type stands for, in a language without intersections. At its top it has neither those nor a definition's name.
    pub(super) fn resolve(&self, content: &Type) -> Type {
        self.resolve_at(content, 0)
    }

    /// Unlike [`Self::resolve`], this keeps a definition's name.
    pub(super) fn without_intersection(&self, content: &Type) -> Type {
        if matches!(content, Type::Intersection(_)) { self.resolve(content) } else { content.clone() }
    }

    /// What a definition stands for. If it is among its own choices, which TypeScript and Python forbid, the others are spelled out.
    pub(super) fn without_circle(&self, name: &str) -> Type {
        let content = &self.definitions[name].content;
        let (mut left, mut seen, mut others) = (vec![content], BTreeSet::new(), Vec::new());
        while let Some(choice) = left.pop() {
            match choice {
                Type::Union(choices) => left.extend(choices.iter().rev()),
                Type::Defined(next) if seen.insert(next.as_str()) => {
                    left.push(self.definitions.get(next).map_or(&Type::Any, |defined| &defined.content));
                }
                Type::Defined(_) => {}
                other => others.push(other),
            }
        }
        if seen.contains(name) { Type::union(others.into_iter().cloned()) } else { content.clone() }
    }

    /// Whether a member may be absent and may be null. Its schema does not tell if the application reads those alike.
    pub(super) fn may_be_null_or_absent(&self, field: &Field) -> bool {
        let (mut left, mut seen) = (vec![field.content.clone()], Vec::new());
        while let Some(content) = left.pop().filter(|_| !field.is_required) {
            match self.resolve(&content) {
                Type::Any | Type::Null | Type::Constant(Value::Null) => return true,
                Type::Union(choices) if !seen.contains(&content) => left.extend(choices),
                _ => {}
            }
            seen.push(content);
        }
        false
    }

    fn resolve_at(&self, content: &Type, depth: usize) -> Type {
        match content {
            _ if depth > MAX_DEPTH => Type::Any,
            Type::Defined(name) => {
                self.definitions.get(name).map_or(Type::Any, |defined| self.resolve_at(&defined.content, depth + 1))
            }
            Type::Intersection(parts) => {
                parts.iter().fold(Type::Object(Vec::new()), |all, part| self.merge(&all, part, depth + 1))
            }
            Type::OpenObject(_) => Type::Map(Box::new(Type::Any)),
            other => other.clone(),
        }
    }

    fn merge(&self, one: &Type, other: &Type, depth: usize) -> Type {
        match (self.resolve_at(one, depth), self.resolve_at(other, depth)) {
            (Type::Object(mut all), Type::Object(mut more)) => {
                more.retain(|field| all.iter().all(|known| known.name != field.name));
                all.append(&mut more);
                Type::Object(all)
            }
            _ => Type::Any,
        }
    }
}

impl Context {
    fn read(kind: &str, is_root: bool, schema: &Value) -> Self {
        let mut child_kinds: Vec<_> = fields(&schema["children"]).map(|(_, kind)| text(kind)).collect();
        child_kinds.sort();
        child_kinds.dedup();
        Self {
            kind: kind.to_owned(),
            is_root,
            about: about(schema),
            child_kinds,
            events: fields(&schema["events"]).map(|(name, event)| Event::read(name, event)).collect(),
            output: if schema["outputs"].is_null() { Type::NEVER } else { Type::read(&schema["outputs"]) },
            view: fields(&schema["view"]).map(|(name, field)| Field::of_view(name, field)).collect(),
        }
    }
}

impl Event {
    /// Whether it begins a visit, which the client must then keep.
    pub(super) fn is_attend(&self) -> bool {
        self.name == loom_protocol::visit::ATTEND
    }

    /// What its method is named after.
    pub(super) fn title(&self) -> &str {
        if self.is_attend() { "attend" } else { &self.name }
    }

    fn read(name: &str, schema: &Value) -> Self {
        let mut rejections: Vec<_> = rows(&schema["rejections"]).iter().map(text).collect();
        rejections.extend(["no_such_context", "handler_failed"].map(String::from));
        let (args, result) = (Type::read(&schema["args"]), Type::read(&schema["result"]));
        let note = if schema["query"] == true { " This is a query, so a retry may get a newer answer." } else { "" };
        Self { name: name.to_owned(), about: (about(schema) + note).trim_start().to_owned(), args, result, rejections }
    }
}

impl Field {
    fn of_view(name: &str, schema: &Value) -> Self {
        let content = match (schema.get("value"), schema["children"].as_str()) {
            (Some(value), _) => Type::read(value),
            (None, Some(kind)) => Type::Map(Box::new(Type::View(kind.to_owned()))),
            (None, None) => Type::Map(Box::new(Type::read(&schema["entries"]))),
        };
        Self { name: name.to_owned(), about: String::new(), content, is_required: schema["optional"] != true }
    }
}

impl Type {
    pub(super) const NEVER: Self = Self::Union(Vec::new());

    pub(super) fn read(schema: &Value) -> Self {
        if *schema == false {
            return Self::NEVER;
        }
        if let Some(constant) = schema.get("const") {
            return Self::Constant(constant.clone());
        }
        if let Some(constants) = schema["enum"].as_array() {
            return Self::union(constants.iter().cloned().map(Self::Constant)).among_variants();
        }
        let mut demands = Vec::new();
        if let Some(pointer) = schema["$ref"].as_str() {
            demands.push(defined_name(pointer).map_or(Self::Any, Self::Defined));
        }
        let choices = schema.get("oneOf").or(schema.get("anyOf"));
        let has_other_demand = !demands.is_empty() || choices.is_some() || schema.get("allOf").is_some();
        if let Some(kinds) = schema.get("type")
            && (schema.get("properties").is_some() || !has_other_demand)
        {
            let kinds = kinds.as_array().map_or(std::slice::from_ref(kinds), Vec::as_slice);
            demands.push(Self::union(kinds.iter().map(|kind| Self::basic(&text(kind), schema))));
        }
        if let Some(choices) = choices {
            let union = Self::read_union(rows(choices));
            demands.push(if schema.get("oneOf").is_some() { union.among_variants() } else { union });
        }
        demands.extend(rows(&schema["allOf"]).iter().map(Self::read));
        if demands.len() > 1 { Self::Intersection(demands) } else { demands.pop().unwrap_or(Self::Any) }
    }

    /// A struct without members may be sent as null, and comes as an empty list.
    fn read_definition(schema: &Value) -> Self {
        match Self::read(schema) {
            Self::Null => Self::Union(vec![Self::Tuple(Vec::new()), Self::Null]),
            other => other,
        }
    }

    pub(super) fn union(choices: impl IntoIterator<Item = Self>) -> Self {
        let mut types = Vec::new();
        for choice in choices.into_iter().flat_map(|it| if let Self::Union(inner) = it { inner } else { vec![it] }) {
            if !types.contains(&choice) {
                types.push(choice);
            }
        }
        if types.len() == 1 { types.remove(0) } else { Self::Union(types) }
    }

    /// An enum is a union even while it has one variant, since a later build may add another.
    fn among_variants(self) -> Self {
        if matches!(self, Self::Union(_)) { self } else { Self::Union(vec![self]) }
    }

    fn read_union<'a>(schemas: impl IntoIterator<Item = &'a Value>) -> Self {
        Self::union(schemas.into_iter().map(Self::read))
    }

    /// What tells this choice of a union from the others: a variant's name, however serde shows it.
    pub(super) fn label(&self) -> Option<&str> {
        match self {
            Self::Constant(constant) => constant.as_str(),
            Self::Defined(name) => Some(name),
            Self::Object(fields) => match fields.iter().find(|field| matches!(field.content, Self::Constant(_))) {
                Some(tag) => tag.content.label(),
                None => self.wrapped().map(|only| only.name.as_str()),
            },
            _ => None,
        }
    }

    /// The only member of an object such as `{"said": {…}}`.
    pub(super) fn wrapped(&self) -> Option<&Field> {
        match self {
            Self::Object(fields) => match fields.as_slice() {
                [only] if only.is_required && !matches!(only.content, Self::Constant(_)) => Some(only),
                _ => None,
            },
            _ => None,
        }
    }

    fn basic(kind: &str, schema: &Value) -> Self {
        match kind {
            "null" => Self::Null,
            "boolean" => Self::Boolean,
            // A client sends one of these as a number, and gets it as an array of sixteen bytes.
            "integer" if matches!(schema["format"].as_str(), Some("int128" | "uint128")) => Self::Any,
            "integer" => {
                let format = text(&schema["format"]);
                let is_safe = |bound| schema[bound].as_f64().is_some_and(|it| it.abs() <= MAX_SAFE_INTEGER);
                let is_narrow = ["8", "16", "32"].iter().any(|bits| format.ends_with(bits));
                Self::Integer { fits_double: is_narrow || is_safe("minimum") && is_safe("maximum"), format }
            }
            "number" => Self::Float,
            "string" => {
                text(&schema["format"]).strip_suffix("-address").map_or(Self::String, |kind| Self::Address(kind.into()))
            }
            "array" => match schema["prefixItems"].as_array() {
                Some(items) => Self::Tuple(items.iter().map(Self::read).collect()),
                None => Self::List(Box::new(Self::read(&schema["items"]))),
            },
            "object" => Self::object(schema),
            _ => Self::Any,
        }
    }

    fn object(schema: &Value) -> Self {
        let required = rows(&schema["required"]);
        let place = |name: &str| required.iter().position(|it| it == name);
        let mut members = Vec::new();
        for (name, member) in fields(&schema["properties"]) {
            let is_required = place(name).is_some();
            members.push(Field { name: name.clone(), about: about(member), content: Self::read(member), is_required });
        }
        // Only the list of required members keeps the order in which their author wrote them.
        members.sort_by_key(|member| place(&member.name).unwrap_or(usize::MAX));
        let patterns = fields(&schema["patternProperties"]).map(|(_, other)| other);
        let others = Self::read_union(schema.get("additionalProperties").into_iter().chain(patterns));
        if others == Self::NEVER {
            Self::Object(members)
        } else if members.is_empty() {
            Self::Map(Box::new(others))
        } else {
            Self::OpenObject(members)
        }
    }
}

/// The name of the definition that a `$ref` points to.
fn defined_name(pointer: &str) -> Option<String> {
    let name = percent_encoding::percent_decode_str(pointer.strip_prefix("#/$defs/")?).decode_utf8_lossy();
    Some(name.replace("~1", "/").replace("~0", "~"))
}

fn text(value: &Value) -> String {
    value.as_str().unwrap_or_default().to_owned()
}

fn about(schema: &Value) -> String {
    text(&schema["description"]).trim().to_owned()
}
