//! What the C# client's `VariantChooser` needs of a JSON Schema, to tell which variant of an enum a value is.
//!
//! An outline says what the Rust type takes, in the form in which JSON clients get it. Most keywords are JSON Schema's. The others are:
//! - `doubtful`: the type may refuse a value that fits, or the value may have been another before it became JSON.
//! - `float`: the type takes an integer too, but never writes one.
//! - `grows`: a later build may add to this `anyOf`.
//! - `entries`: pairs of outlines, for the keys and the values of all members that are not named.
//! - `minBytes` and `maxBytes`, for text. And `not` has the one value that is refused.

use std::collections::BTreeMap;

use serde_json::{Map, Value, json};

use super::model::defined_name;
use crate::screen::{fields, rows};

const NAME: &str = "[A-Za-z0-9_.-]{1,64}";
const IPV4: &str = r"((25[0-5]|2[0-4][0-9]|1[0-9][0-9]|[1-9]?[0-9])(\.(?!\z)|\z)){4}";

/// Makes outlines, and collects those of the definitions that they name.
pub(super) struct Outlines<'a> {
    schemas: &'a Value,
    root: &'a str,
    pub(super) definitions: BTreeMap<String, Value>,
}

impl<'a> Outlines<'a> {
    pub(super) fn new(schemas: &'a Value, root: &'a str) -> Self {
        Self { schemas, root, definitions: BTreeMap::new() }
    }

    pub(super) fn of(&mut self, schema: &Value) -> Value {
        let mut outline = Map::new();
        let mut set = |keyword: &str, value: Value| outline.insert(keyword.to_owned(), value);
        let kinds = schema.get("type").map(|kinds| kinds.as_array().cloned().unwrap_or(vec![kinds.clone()]));
        let is = |kind: &str| kinds.iter().flatten().any(|it| it == kind);
        let format = schema["format"].as_str().unwrap_or_default();
        let mut parts = Vec::from_iter(rows(&schema["allOf"]).iter().map(|part| self.of(part)));

        for keyword in ["const", "required", "minItems", "maxItems"] {
            schema.get(keyword).map(|value| set(keyword, value.clone()));
        }
        if let Some(name) = schema["$ref"].as_str().and_then(defined_name) {
            self.define(&name);
            set("$ref", name.into());
        }
        for keyword in ["anyOf", "oneOf"] {
            let Some(options) = schema[keyword].as_array() else { continue };
            let options = Vec::from_iter(options.iter().map(|option| self.of(option)));
            parts.push(json!({"anyOf": options, "grows": keyword == "oneOf"}));
        }
        if let Some(constants) = schema["enum"].as_array() {
            parts
                .push(json!({"anyOf": Vec::from_iter(constants.iter().map(|it| json!({"const": it}))), "grows": true}));
        }
        if let Some(refused) = schema["not"].get("const") {
            set("not", refused.clone());
        }
        if is("integer") && !is("number") {
            let (least, most) = range_of(format);
            let bound =
                |keyword, or| Some(&schema[keyword]).filter(|it| it.is_i64() || it.is_u64()).cloned().unwrap_or(or);
            set("minimum", bound("minimum", least.into()));
            set("maximum", bound("maximum", most.into()));
        }
        if matches!(format, "float" | "double") {
            set("float", true.into());
        }
        if is("string") {
            parts.extend(self.text(schema, format));
        }
        schema.get("items").map(|item| set("items", self.of(item)));
        if let Some(items) = schema["prefixItems"].as_array() {
            set("prefixItems", items.iter().map(|item| self.of(item)).collect());
        }
        if schema.get("properties").is_some() {
            set("properties", fields(&schema["properties"]).map(|(name, it)| (name.clone(), self.of(it))).collect());
        }
        self.entries(schema).map(|entries| set("entries", entries));
        kinds.clone().map(|kinds| set("type", kinds.into()));
        if !parts.is_empty() {
            set("allOf", parts.into());
        }

        let outline = if outline.is_empty() { Value::Bool(*schema != false) } else { outline.into() };
        let outline =
            if schema["x-loom-doubtful"] == true { json!({"allOf": [outline], "doubtful": true}) } else { outline };
        if is("number") && !is("string") {
            or_written_as(outline, json!({"type": ["string"], "pattern": whole("NaN|-?Infinity")}))
        } else if matches!(format, "int128" | "uint128") {
            let byte = json!({"type": ["integer"], "minimum": 0, "maximum": 255});
            or_written_as(outline, json!({"type": ["array"], "items": byte, "minItems": 16, "maxItems": 16}))
        } else {
            outline
        }
    }

    fn define(&mut self, name: &str) {
        let Some(schema) = self.schemas.get(name).filter(|_| !self.definitions.contains_key(name)) else { return };
        // This is what a type that contains itself finds there.
        self.definitions.insert(name.to_owned(), Value::Null);
        let mut outline = self.of(schema);
        if schema["type"] == "null" {
            // A struct without members.
            outline = or_written_as(outline, json!({"type": ["array"], "maxItems": 0}));
        } else if schema.get("anyOf").is_some() {
            outline = json!({"anyOf": [outline], "grows": true});
        }
        self.definitions.insert(name.to_owned(), outline);
    }

    fn text(&self, schema: &Value, format: &str) -> Vec<Value> {
        let matching = |pattern: &str| json!({"pattern": whole(pattern)});
        let ipv6 = || json!({"pattern": whole("[0-9A-Fa-f]*:[0-9A-Fa-f]*:[0-9A-Fa-f:.]*"), "doubtful": true});
        let mut demands = Vec::from_iter(schema["pattern"].as_str().map(of_pattern));
        demands.extend(match (format, format.strip_suffix("-address")) {
            ("", _) => None,
            ("ipv4", _) => Some(matching(IPV4)),
            ("ipv6", _) => Some(ipv6()),
            ("ip", _) => Some(json!({"anyOf": [matching(IPV4), ipv6()]})),
            (_, Some(kind)) if kind == self.root => Some(matching("/")),
            // Its owners must be of the right kinds too.
            (_, Some(kind)) => Some(json!({"pattern": whole(&format!(".*/{kind}:{NAME}")), "doubtful": true})),
            _ => Some(json!({"doubtful": true})),
        });
        demands.extend(match (schema["minLength"].as_u64(), schema["maxLength"].as_u64()) {
            (None, None) => None,
            // A `char`.
            (Some(1), Some(1)) => Some(matching(r"[\s\S]|[\uD800-\uDBFF][\uDC00-\uDFFF]")),
            // A `Text`.
            (None, Some(most)) => Some(json!({"maxBytes": most})),
            (least, _) => Some(json!({"minBytes": least, "doubtful": true})),
        });
        demands
    }

    fn entries(&mut self, schema: &Value) -> Option<Value> {
        let others = schema.get("additionalProperties").or(schema.get("unevaluatedProperties"));
        let patterns = fields(&schema["patternProperties"]).map(|(pattern, value)| (of_pattern(pattern), value));
        let entries = patterns.chain(others.filter(|it| **it != false).map(|value| (true.into(), value)));
        let entries = Vec::from_iter(entries.map(|(key, value)| json!([key, self.of(value)])));
        (others.is_some() || !entries.is_empty()).then(|| entries.into())
    }
}

/// Within a doubtful schema a bound may be mere advice, as that of `#[schemars(length(max = 9))]` is, so it rules out no value.
pub(super) fn drop_doubtful_bounds(schema: &mut Value, is_within: bool) {
    let is_within = is_within || schema["x-loom-doubtful"] == true;
    match schema {
        Value::Array(parts) => parts.iter_mut().for_each(|part| drop_doubtful_bounds(part, is_within)),
        Value::Object(parts) => {
            for [least, most] in [["minimum", "maximum"], ["minLength", "maxLength"], ["minItems", "maxItems"]] {
                // Equal ones are those of a tuple, an array or a `char`.
                if is_within && parts.get(least) != parts.get(most) {
                    parts.retain(|keyword, part| !part.is_number() || (keyword != least && keyword != most));
                }
            }
            parts.values_mut().for_each(|part| drop_doubtful_bounds(part, is_within));
        }
        _ => {}
    }
}

/// Serde does not go by patterns, so only those are trusted whose types are known.
fn of_pattern(pattern: &str) -> Value {
    match pattern {
        // The keys of a map. Their range is not told, and in JSON they look like text.
        r"^\d+$" => json!({"pattern": whole("[0-9]+"), "doubtful": true}),
        r"^-?\d+$" => json!({"pattern": whole("-?[0-9]+"), "doubtful": true}),
        _ if pattern == format!("^{NAME}$") => json!({"pattern": whole(NAME)}),
        _ => json!({"doubtful": true}),
    }
}

fn whole(pattern: &str) -> String {
    format!(r"\A({pattern})\z")
}

/// For a type that is written in a form which it does not read.
fn or_written_as(read: Value, mut written: Value) -> Value {
    written["doubtful"] = true.into();
    json!({"anyOf": [read, written]})
}

fn range_of(format: &str) -> (i64, u64) {
    match format {
        "int8" => (i8::MIN.into(), i8::MAX as u64),
        "uint8" => (0, u8::MAX.into()),
        "int16" => (i16::MIN.into(), i16::MAX as u64),
        "uint16" => (0, u16::MAX.into()),
        "int32" => (i32::MIN.into(), i32::MAX as u64),
        "uint32" => (0, u32::MAX.into()),
        "int" | "int64" => (i64::MIN, i64::MAX as u64),
        "uint" | "uint64" => (0, u64::MAX),
        _ => (i64::MIN, u64::MAX),
    }
}
