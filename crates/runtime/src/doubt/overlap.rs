//! Finds the places in an encoded value that several variants of an untagged enum could have written.
//!
//! Serde tells no serializer which variant it has, but the type's schema lists them all. Where the schema says too little, as
//! about the form of a text, a variant is taken to fit: that may doubt a sound value, but never passes a changed one.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ptr;
use std::rc::Rc;

use loom_protocol::message_pack::{Token, Tokens};
use loom_protocol::schema::Type;
use schemars::generate::SchemaSettings;
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::Serialize;
use serde_json::{Map, Value};

use crate::encoding::encode;
use crate::keywords::{definition_name, reduce_integer};
use crate::marks::{NOTED, with_marks};

/// For each such place, the names of those variants, and of those that would leave the value without that place. One that has a tag has
/// no name in the schema.
pub(super) type Overlaps = BTreeSet<BTreeSet<Option<String>>>;

/// Those in `value`, but for the ones in enums that note their variant.
pub(super) fn overlaps<T: Serialize + JsonSchema + ?Sized>(value: &T) -> Overlaps {
    let Some(written) = Written::of(SchemaGenerator::subschema_for::<T>) else { return Overlaps::new() };
    let bytes = encode(&value);
    let value = Node::read(&mut Tokens::new(&bytes)).expect("the encoder writes whole values");
    Search { types: &written.types, known: BTreeMap::new() }.fit(&written.top, &value, true).overlaps
}

/// The schema of what a type writes.
struct Written {
    top: Value,
    types: Map<String, Value>,
}

impl Written {
    /// None if there is no enum in it that could be doubted.
    fn of(describe: fn(&mut SchemaGenerator) -> Schema) -> Option<Rc<Self>> {
        thread_local! {
            /// By the address of `describe`, since a type that may borrow has no `TypeId`.
            static KNOWN: RefCell<BTreeMap<usize, Option<Rc<Written>>>> = const { RefCell::new(BTreeMap::new()) };
        }

        let make = || {
            let settings = SchemaSettings::default().for_serialize().with(|it| it.untagged_enum_variant_titles = true);
            let mut generator = settings.into_generator();
            let top = with_marks(|| describe(&mut generator)).to_value();
            let types = generator.take_definitions(false);
            (holds_silent_enum(&top) || types.values().any(holds_silent_enum)).then(|| Rc::new(Self { top, types }))
        };
        KNOWN.with_borrow_mut(|known| known.entry(describe as usize).or_insert_with(make).clone())
    }
}

fn holds_silent_enum(schema: &Value) -> bool {
    match schema {
        Value::Array(parts) => parts.iter().any(holds_silent_enum),
        Value::Object(parts) => list(schema, "anyOf").iter().any(is_silent) || parts.values().any(holds_silent_enum),
        _ => false,
    }
}

/// Whether this option of an `anyOf` is an untagged variant that nothing notes. Those of an `Option` have no title.
fn is_silent(option: &Value) -> bool {
    option["title"].is_string() && option.get(NOTED).is_none()
}

fn list<'a>(schema: &'a Value, keyword: &str) -> &'a [Value] {
    schema[keyword].as_array().map_or(&[], Vec::as_slice)
}

/// An encoded value. The encoder has bounded its depth.
struct Node<'a> {
    token: Token<'a>,
    items: Vec<Self>,
}

impl<'a> Node<'a> {
    fn read(tokens: &mut Tokens<'a>) -> Option<Self> {
        match tokens.read()? {
            Token::Some => Self::read(tokens),
            token => {
                Some(Self { token, items: (0..token.items()).map(|_| Self::read(tokens)).collect::<Option<_>>()? })
            }
        }
    }

    fn text(&self) -> Option<&'a str> {
        if let Token::Text(bytes) = self.token { str::from_utf8(bytes).ok() } else { None }
    }

    fn integer(&self) -> Option<i128> {
        match self.token {
            Token::Unsigned(number) => Some(number.into()),
            Token::Signed(number) => Some(number.into()),
            _ => None,
        }
    }

    fn may_be(&self, constant: &Value) -> bool {
        match constant {
            Value::Null => self.token == Token::Nil,
            Value::Bool(truth) => self.token == Token::Bool(*truth),
            Value::String(text) => self.text() == Some(text),
            Value::Number(number) => number.as_i128() == self.integer(),
            Value::Array(_) | Value::Object(_) => true,
        }
    }

    /// Whether it is written as a value of the JSON type `name` may be.
    fn may_have_type(&self, name: &Value, format: Option<&str>) -> bool {
        let is_in_range = |number| match format.map(|format| reduce_integer(format, &Value::Null)) {
            Some(Type::Integer { min, max }) => (min..=max).contains(&number),
            _ => true,
        };
        match (name.as_str().unwrap_or_default(), self.token) {
            ("null", Token::Nil) | ("boolean", Token::Bool(_)) | ("string", Token::Text(_)) => true,
            ("array", Token::Array(_)) | ("object", Token::Map(_)) => true,
            ("array" | "string" | "integer", Token::Bytes(_)) => true,
            ("number", Token::F32(_)) => format != Some("double"),
            ("number", Token::F64(_)) => format != Some("float"),
            ("number", Token::Unsigned(_) | Token::Signed(_)) => format.is_none(),
            ("integer", _) => self.integer().is_some_and(is_in_range),
            _ => false,
        }
    }
}

/// Whether a type may have written a value, and where that would leave doubt.
#[derive(Clone)]
struct Fit {
    fits: bool,
    overlaps: Overlaps,
}

impl Fit {
    fn new(fits: bool) -> Self {
        Self { fits, overlaps: Overlaps::new() }
    }

    fn and(&mut self, part: Self) {
        self.fits &= part.fits;
        self.overlaps.extend(part.overlaps);
    }
}

struct Search<'a> {
    types: &'a Map<String, Value>,
    /// By the addresses of a named type and of a value. Each variant of a recursive enum would otherwise search all beneath it again.
    known: BTreeMap<(usize, usize, bool), Fit>,
}

impl Search<'_> {
    /// Unless the schema `is_alone`, it is flattened with others, which may account for further members.
    fn fit(&mut self, schema: &Value, value: &Node<'_>, is_alone: bool) -> Fit {
        let mut fit = Fit::new(fits_outwardly(schema, value));
        if !fit.fits {
            return fit;
        }
        let has_type = schema.get("type").is_some();
        let others = ["$ref", "oneOf", "anyOf"].into_iter().filter(|keyword| schema.get(keyword).is_some()).count();
        let is_alone = is_alone && usize::from(has_type) + others + list(schema, "allOf").len() <= 1;
        match value.token {
            Token::Array(_) => fit.and(self.fit_items(schema, &value.items)),
            Token::Map(_) => fit.and(self.fit_entries(schema, &value.items, is_alone && has_type)),
            _ => {}
        }
        if let Some(named) = schema["$ref"].as_str().and_then(|name| self.types.get(&definition_name(name))) {
            fit.and(self.fit_named(named, value, is_alone));
        }
        for part in list(schema, "allOf") {
            fit.and(self.fit(part, value, is_alone));
        }
        for keyword in ["oneOf", "anyOf"].into_iter().filter(|keyword| schema.get(keyword).is_some()) {
            fit.and(self.fit_options(list(schema, keyword), value, is_alone));
        }
        fit
    }

    fn fit_named(&mut self, schema: &Value, value: &Node<'_>, is_alone: bool) -> Fit {
        let key = (ptr::from_ref(schema).addr(), ptr::from_ref(value).addr(), is_alone);
        if let Some(fit) = self.known.get(&key) {
            return fit.clone();
        }
        // An untagged variant that is nothing but its own enum writes whatever that does.
        self.known.insert(key, Fit::new(true));
        let fit = self.fit(schema, value, is_alone);
        self.known.insert(key, fit.clone());
        fit
    }

    fn fit_options(&mut self, options: &[Value], value: &Node<'_>, is_alone: bool) -> Fit {
        let mut found = Vec::from_iter(options.iter().map(|option| (option, self.fit(option, value, is_alone))));
        let mut fit = Fit::new(found.iter().any(|(_, fit)| fit.fits));
        found.retain(|(_, option)| option.fits || !fit.fits);
        // A flattened `Option` adds an option that says nothing.
        found.retain(|(option, _)| !option.as_object().is_some_and(Map::is_empty));
        let name = |(variant, _): &(&Value, Fit)| variant["title"].as_str().map(str::to_owned);
        if fit.fits && found.len() > 1 && found.iter().any(|(variant, _)| is_silent(variant)) {
            fit.overlaps.insert(found.iter().map(name).collect());
        }
        for (at, (_, within)) in found.iter().enumerate() {
            // What is in doubt within one variant does not matter if the value has another.
            let others = found.iter().enumerate().filter(|(other, (_, fit))| *other != at && fit.fits);
            let widen =
                |names: &BTreeSet<_>| names.iter().cloned().chain(others.clone().map(|it| name(it.1))).collect();
            fit.overlaps.extend(within.overlaps.iter().map(widen));
        }
        fit
    }

    fn fit_items(&mut self, schema: &Value, items: &[Node<'_>]) -> Fit {
        let lengths = schema["minItems"].as_u64().unwrap_or(0)..=schema["maxItems"].as_u64().unwrap_or(u64::MAX);
        let mut fit = Fit::new(lengths.contains(&(items.len() as u64)));
        for (at, item) in items.iter().enumerate() {
            if let Some(schema) = list(schema, "prefixItems").get(at).or(schema.get("items")) {
                fit.and(self.fit(schema, item, true));
            }
        }
        fit
    }

    /// A schema that `is_closed` must account for every entry.
    fn fit_entries(&mut self, schema: &Value, items: &[Node<'_>], is_closed: bool) -> Fit {
        let is_present = |name: &Value| items.iter().step_by(2).any(|key| key.may_be(name));
        let mut fit = Fit::new(list(schema, "required").iter().all(is_present));
        for [key, value] in items.as_chunks::<2>().0 {
            if let Some(member) = key.text().and_then(|name| schema["properties"].get(name)) {
                fit.and(self.fit(member, value, true));
                continue;
            }
            let mut patterns = schema["patternProperties"].as_object().into_iter().flatten();
            let is_for_integers = |pattern: &str| [r"^\d+$", r"^-?\d+$"].contains(&pattern);
            let others = patterns.find(|(pattern, _)| key.text().is_none() || !is_for_integers(pattern)).map(|it| it.1);
            let others = others.or(schema.get("additionalProperties")).or(schema.get("unevaluatedProperties"));
            let other = others.map_or(Fit::new(false), |others| self.fit(others, value, true));
            fit.and(Fit { fits: other.fits || !is_closed, ..other });
        }
        fit
    }
}

/// Looks at nothing within the value.
fn fits_outwardly(schema: &Value, value: &Node<'_>) -> bool {
    let has_type = |name| value.may_have_type(name, schema["format"].as_str());
    let has_some_type = match &schema["type"] {
        Value::Null => *schema != false,
        Value::Array(names) => names.iter().any(has_type),
        name => has_type(name),
    };
    has_some_type
        && schema.get("const").is_none_or(|constant| value.may_be(constant))
        && schema["enum"].as_array().is_none_or(|constants| constants.iter().any(|constant| value.may_be(constant)))
}
