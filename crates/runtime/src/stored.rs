//! Describes what an application stores, for the cluster to remember.
//!
//! Types describe themselves in JSON Schema. That is reduced to [`Type`], which has only what decides whether a value can be
//! read, so that neither a doc comment nor another release of `schemars` makes a new schema.

mod heard_keys;
mod integer_keys;
mod key_names;
mod survey;

use std::collections::BTreeMap;

use loom_engine::{FieldId, Scope};
use loom_protocol::schema::{Audience, Build, Field, Kind, Member, Method, ROOT, Type};
use schemars::generate::SchemaSettings;
use schemars::{JsonSchema, SchemaGenerator};
use serde::de::DeserializeOwned;
use serde_json::Value;

use self::heard_keys::{Heard, hear_keys, note_heard};
use self::integer_keys::{Texts, note_integer_keys};
use self::key_names::{name_keys, widen_keys};
use self::survey::survey;
use crate::context::{FieldVisitor, MethodSchemas};
use crate::keywords::{definition_name, reduce_integer};
use crate::marks::{KEYS, NAMES, schema_with_keys, with_all_marks};
use crate::probe::Decoder;
use crate::view::ViewBuilder;
use crate::{Context, Root};

/// The stored schema of the application whose root is an `R`.
pub(crate) fn describe<R: Root>() -> Build {
    let describe = |settings: SchemaSettings| {
        let mut kinds = Kinds::new();
        describe_kind::<R>(ROOT, &settings, &mut kinds);
        kinds
    };
    let kinds = describe(SchemaSettings::default());
    let named = with_all_marks(|| describe(SchemaSettings::default()));
    let written = describe(SchemaSettings::default().for_serialize());
    let texts = Texts::new(kinds.values().map(|(kind, _)| kind));
    let merge = |(name, (kind, decoders)): (&str, (Kind, Decoders))| {
        let (tried, mut named) = (with_integer_keys(kind, &decoders, &texts), named[name].0.clone());
        let kind = surveyed(widen_keys(with_names(tried, &mut named), named), &written[name].0, &decoders, &texts);
        with_heard_keys(kind, &decoders, &texts)
    };
    Build { kinds: kinds.into_iter().map(merge).collect() }
}

/// A kind with the other names of its members, which it has where it is `marked`.
fn with_names(mut kind: Kind, marked: &mut Kind) -> Kind {
    let mut all = Vec::new();
    marked.each_member(|_, member| all.push(member.names.clone()));
    let mut all = all.into_iter();
    kind.each_member(|name, member| {
        member.names = all.next().unwrap_or_default();
        member.names.written.take_if(|written| written == name);
    });
    kind
}

type Kinds = BTreeMap<&'static str, (Kind, Decoders)>;

/// Those of one kind, by name.
#[derive(Default)]
struct Decoders {
    fields: Vec<(&'static str, Decoder)>,
    methods: Vec<(String, Decoder)>,
}

fn describe_kind<C: Context>(name: &'static str, settings: &SchemaSettings, kinds: &mut Kinds) {
    if kinds.contains_key(name) {
        return;
    }
    // Entered at once, since a type may own its own kind.
    kinds.insert(name, Default::default());
    let retired = C::RETIRED.iter().map(|&name| name.to_owned()).collect();
    let converts = C::CONVERTS.iter().map(|&name| name.to_owned()).collect();
    let (version, unique, findable) = (C::VERSION, C::UNIQUE, C::FINDABLE);
    let kind = Kind { name: name.to_owned(), version, unique, findable, retired, converts, ..Kind::default() };
    let mut fields =
        Fields { kind, kinds, generator: settings.clone().into_generator(), decoders: Decoders::default() };
    C::each_field(&mut fields);
    let Fields { mut kind, mut generator, mut decoders, .. } = fields;
    let mut methods = MethodSchemas { generator: &mut generator, methods: Vec::new() };
    C::describe_methods(&mut methods);
    for method in methods.methods {
        decoders.methods.push((method.name.clone(), method.decoder));
        let (arguments, home) = (reduce(method.arguments.as_value()), method.home.map(str::to_owned));
        kind.methods
            .insert(method.name, Method { arguments, is_event: method.is_event, home, home_keys: method.home_keys });
    }
    ViewBuilder::new(C::VERSION, C::describe_view).note_audiences(&mut kind);
    kind.types = generator.definitions().iter().map(|(name, schema)| (name.clone(), reduce(schema))).collect();
    kinds.insert(name, (kind, decoders));
}

fn with_integer_keys(mut kind: Kind, decoders: &Decoders, texts: &Texts) -> Kind {
    for (field, decoder) in &decoders.fields {
        let field = kind.fields.get_mut(*field).expect("each decoder is a field's");
        note_integer_keys(&mut field.value, &mut kind.types, texts, decoder.complain);
    }
    for (method, decoder) in &decoders.methods {
        let method = kind.methods.get_mut(method).expect("each of these is a method's");
        note_integer_keys(&mut method.arguments, &mut kind.types, texts, decoder.complain);
    }
    kind
}

/// `written` is the same kind, with its types as they are written.
fn surveyed(mut kind: Kind, written: &Kind, decoders: &Decoders, texts: &Texts) -> Kind {
    for (name, decoder) in &decoders.fields {
        let field = kind.fields.get_mut(*name).expect("each decoder is a field's");
        survey(&mut field.value, &mut kind.types, (&written.fields[*name].value, &written.types), texts, decoder.ask);
    }
    for (name, decoder) in &decoders.methods {
        let method = kind.methods.get_mut(name).expect("each of these is a method's");
        let written = (&written.methods[name].arguments, &written.types);
        survey(&mut method.arguments, &mut kind.types, written, texts, decoder.ask);
    }
    kind
}

fn with_heard_keys(mut kind: Kind, decoders: &Decoders, texts: &Texts) -> Kind {
    let mut heard = Heard::new();
    for (name, decoder) in &decoders.fields {
        hear_keys(&kind.fields[*name].value, &kind.types, texts, decoder, &mut heard);
    }
    for (name, decoder) in &decoders.methods {
        hear_keys(&kind.methods[name].arguments, &kind.types, texts, decoder, &mut heard);
    }
    kind.each_type(|part| note_heard(part, &heard));
    kind
}

struct Fields<'a> {
    kind: Kind,
    kinds: &'a mut Kinds,
    generator: SchemaGenerator,
    decoders: Decoders,
}

impl<C> FieldVisitor<C> for Fields<'_> {
    fn data<K: JsonSchema, V: JsonSchema + DeserializeOwned>(
        &mut self,
        name: &'static str,
        shape: &'static str,
        _: fn(&Scope, FieldId) -> Value,
    ) {
        let key = Some(reduce(self.generator.subschema_for::<K>().as_value())).filter(|key| *key != Type::Null);
        let value = reduce(schema_with_keys::<V>(&mut self.generator).as_value());
        self.kind.fields.insert(name.to_owned(), Field { shape: shape.to_owned(), key, value, kept: None });
        self.decoders.fields.push((name, Decoder::of::<V>()));
        self.kind.audiences.insert(name.to_owned(), Audience::Nobody);
    }

    fn keeps(&mut self, name: &'static str, entries: u32) {
        self.kind.fields.get_mut(name).expect("the field has just been visited").kept = Some(entries);
    }

    fn children<T: Context>(&mut self, name: &'static str) {
        self.kind.audiences.insert(name.to_owned(), Audience::Nobody);
        self.kind.owns.insert(T::KIND.to_owned());
        describe_kind::<T>(T::KIND, self.generator.settings(), self.kinds);
    }
}

fn reduce(schema: &Value) -> Type {
    let list = |keyword: &str| schema[keyword].as_array().into_iter().flatten();
    let mut parts = Vec::from_iter(list("allOf").map(reduce));
    if let Some(reference) = schema["$ref"].as_str() {
        parts.push(Type::Named(definition_name(reference)));
    }
    for keyword in ["oneOf", "anyOf"].into_iter().filter(|&keyword| schema[keyword].is_array()) {
        parts.push(one_of(list(keyword).map(reduce)));
    }
    if let Some(constant) = schema.get("const") {
        parts.push(reduce_constant(constant));
    } else if schema["enum"].is_array() {
        parts.push(one_of(list("enum").map(reduce_constant)));
    } else if let Some(name) = schema["type"].as_str() {
        parts.push(reduce_as(name, schema));
    } else if schema["type"].is_array() {
        parts.push(one_of(list("type").filter_map(Value::as_str).map(|name| reduce_as(name, schema))));
    }
    let mut reduced = match parts.len() {
        0 if *schema == false => Type::OneOf(Vec::new()),
        0 | 1 => parts.pop().unwrap_or(Type::Any),
        _ => Type::AllOf(parts),
    };
    if let Some(keys) = schema[KEYS].as_array() {
        name_keys(&mut reduced, keys);
    }
    reduced
}

fn one_of(options: impl Iterator<Item = Type>) -> Type {
    let mut flat = Vec::new();
    for option in options {
        match option {
            Type::OneOf(inner) => flat.extend(inner),
            other => flat.push(other),
        }
    }
    Type::OneOf(flat)
}

fn reduce_constant(constant: &Value) -> Type {
    if constant.is_null() { Type::Null } else { Type::Constant(constant.to_string()) }
}

/// The values of `schema` that have the JSON type with this name.
fn reduce_as(name: &str, schema: &Value) -> Type {
    let format = schema["format"].as_str();
    match name {
        "null" => Type::Null,
        "boolean" => Type::Bool,
        "integer" => reduce_integer(format.unwrap_or("int64"), schema),
        "number" => Type::Float(if format == Some("float") { 32 } else { 64 }),
        "string" => Type::Text {
            max: schema["maxLength"].as_u64(),
            form: format.or(schema["pattern"].as_str()).map(str::to_owned),
        },
        "array" => match schema["prefixItems"].as_array() {
            Some(parts) => Type::Tuple(parts.iter().map(reduce).collect()),
            None => Type::List {
                item: Box::new(reduce(&schema["items"])),
                min: schema["minItems"].as_u64().unwrap_or(0),
                max: schema["maxItems"].as_u64(),
                is_set: schema["uniqueItems"] == true,
            },
        },
        "object" => reduce_object(schema),
        other => Type::Other(other.to_owned()),
    }
}

fn reduce_object(schema: &Value) -> Type {
    let entries = |keyword: &str| schema[keyword].as_object().into_iter().flatten();
    let is_required = |name: &str| schema["required"].as_array().is_some_and(|names| names.iter().any(|it| it == name));
    let members: BTreeMap<_, _> =
        entries("properties").map(|(name, value)| (name.clone(), reduce_member(value, is_required(name)))).collect();
    let wrapped = entries("patternProperties").find_map(|(keys, _)| keys.strip_prefix(KEYS));
    let map = |keys: Option<String>, value| {
        let integer = wrapped.filter(|_| keys.as_ref().is_some_and(|keys| keys.ends_with(r"\d+$")));
        let integer = integer.map(|name| Box::new(reduce_integer(name, &Value::Null)));
        Type::Map { keys, value: Box::new(reduce(value)), integer, named: None }
    };
    let patterns = entries("patternProperties").filter(|(keys, _)| !keys.starts_with(KEYS));
    let mut parts = Vec::from_iter(patterns.map(|(keys, value)| map(Some(keys.clone()), value)));
    parts.extend(schema.get("additionalProperties").filter(|value| **value != false).map(|value| map(None, value)));
    if parts.is_empty() || !members.is_empty() {
        parts.push(Type::Struct(members));
    }
    if parts.len() == 1 { parts.remove(0) } else { Type::AllOf(parts) }
}

fn reduce_member(schema: &Value, required: bool) -> Member {
    let value = reduce(schema);
    let is_option = !required && matches!(&value, Type::OneOf(options) if options.contains(&Type::Null));
    let default = schema.get("default").or(is_option.then_some(&Value::Null)).map(Value::to_string);
    let names = serde_json::from_value(schema[NAMES].clone()).unwrap_or_default();
    Member { value, required, default, names }
}
