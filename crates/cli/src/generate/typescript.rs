//! TypeScript needs only types: its client looks up an event's arguments and result from the path.

use anyhow::{Result, ensure};

use super::model::{Application, Context, Event, Field, Type};
use super::names::{identifier, indented, is_identifier, quoted};

/// A module that exports the interface `name`, and a type for each of the schema's definitions.
pub(super) fn write(application: &Application, name: &str) -> Result<String> {
    let is_free = application.definitions.keys().all(|defined| identifier(defined) != name);
    ensure!(is_free, "the application has a type called {name}; choose another name for the interface");
    let root = application.contexts.iter().find(|context| context.is_root).map(|root| root.kind.as_str());
    let writer = Writer { name, root, application };
    let contexts = application.contexts.iter().map(|context| writer.context(context));
    let mut parts = vec![format!("export interface {name} {}", block(contexts.collect()))];
    for (name, definition) in &application.definitions {
        let content = writer.type_of(&application.without_circle(name));
        parts.push(format!("{}export type {} = {content};", comment(&definition.about), identifier(name)));
    }
    Ok(parts.join("\n\n"))
}

struct Writer<'a> {
    name: &'a str,
    /// The root's kind.
    root: Option<&'a str>,
    application: &'a Application,
}

impl Writer<'_> {
    fn context(&self, context: &Context) -> String {
        let application = self.application;
        let mut members = vec![
            format!("events: {};", block(context.events.iter().map(|event| self.event(event)).collect())),
            format!("output: {};", self.type_of(&context.output)),
            format!("view: {};", block(self.members(&context.view))),
        ];
        if context.is_root && !application.feeds.is_empty() {
            let feeds = application.feeds.iter().map(|(name, data)| format!("{}: {};", key(name), self.type_of(data)));
            members.push(format!("feeds: {};", block(feeds.collect())));
        }
        let kind = if context.is_root { "/" } else { &context.kind };
        format!("{}{}: {};", comment(&context.about), key(kind), block(members))
    }

    fn event(&self, event: &Event) -> String {
        let rejection = Type::union(event.rejections.iter().map(|code| Type::Constant(code.as_str().into())));
        let members = vec![
            format!("args: {};", self.type_of(&event.args)),
            format!("result: {};", self.type_of(&event.result)),
            format!("rejection: {};", self.type_of(&rejection)),
        ];
        format!("{}{}: {};", comment(&event.about), key(&event.name), block(members))
    }

    fn type_of(&self, content: &Type) -> String {
        match content {
            Type::Any => "unknown".into(),
            Type::Null => "null".into(),
            Type::Boolean => "boolean".into(),
            Type::Integer { fits_double: true, .. } | Type::Float => "number".into(),
            Type::Integer { .. } => "number | bigint".into(),
            Type::Address(kind) if Some(kind.as_str()) == self.root => quoted("/"),
            Type::Address(kind) if loom_protocol::is_name(kind) => format!("`${{string}}/{kind}:${{string}}`"),
            Type::String | Type::Address(_) => "string".into(),
            Type::Constant(constant) => constant.to_string(),
            Type::List(item) => format!("{}[]", self.operand(item)),
            Type::Tuple(items) => format!("[{}]", self.joined(items, ", ", Self::type_of)),
            Type::Map(value) => block(vec![format!("[key: string]: {};", self.type_of(value))]),
            Type::Object(fields) if fields.is_empty() => "{ [key: string]: never }".into(),
            Type::Object(fields) => block(self.members(fields)),
            Type::OpenObject(fields) => block([self.members(fields), vec!["[key: string]: unknown;".into()]].concat()),
            Type::Union(choices) if choices.is_empty() => "never".into(),
            Type::Union(choices) => self.joined(choices, " | ", Self::type_of),
            Type::Intersection(parts) => {
                let parts = Vec::from_iter(parts.iter().filter(|part| !self.has_no_members(part)).cloned());
                if parts.is_empty() {
                    self.type_of(&Type::Object(Vec::new()))
                } else {
                    self.joined(&parts, " & ", Self::operand)
                }
            }
            Type::Defined(name) => identifier(name),
            Type::View(kind) => format!("{}[{}][\"view\"]", self.name, quoted(kind)),
        }
    }

    /// The type of such a struct admits no other member, not even the tag of the variant that holds it.
    fn has_no_members(&self, content: &Type) -> bool {
        match self.application.resolve(content) {
            Type::Object(fields) => fields.is_empty(),
            other => other == Type::Union(vec![Type::Tuple(Vec::new()), Type::Null]),
        }
    }

    fn operand(&self, content: &Type) -> String {
        match content {
            Type::Union(_) | Type::Intersection(_) | Type::Integer { fits_double: false, .. } => {
                format!("({})", self.type_of(content))
            }
            _ => self.type_of(content),
        }
    }

    fn joined(&self, types: &[Type], separator: &str, write: fn(&Self, &Type) -> String) -> String {
        types.iter().map(|content| write(self, content)).collect::<Vec<_>>().join(separator)
    }

    fn members(&self, fields: &[Field]) -> Vec<String> {
        let member = |field: &Field| {
            let mark = if field.is_required { "" } else { "?" };
            format!("{}{}{mark}: {};", comment(&field.about), key(&field.name), self.type_of(&field.content))
        };
        fields.iter().map(member).collect()
    }
}

fn key(name: &str) -> String {
    if is_identifier(name) { name.to_owned() } else { quoted(name) }
}

fn comment(about: &str) -> String {
    if about.is_empty() {
        return String::new();
    }
    format!("/** {} */\n", about.replace("*/", "*\\/").replace('\n', "\n * "))
}

fn block(members: Vec<String>) -> String {
    if members.is_empty() { "{}".into() } else { format!("{{\n{}\n}}", indented(&members.join("\n"), "  ")) }
}

#[test]
fn json_schema_becomes_typescript() {
    use serde_json::json;

    let cases = [
        (json!(true), "unknown"),
        (json!({"type": ["integer", "null"], "format": "uint32"}), "number | null"),
        (json!({"type": "integer", "format": "uint64", "minimum": 0}), "number | bigint"),
        (json!({"type": "array", "items": {"type": "integer", "format": "int"}}), "(number | bigint)[]"),
        (json!({"type": "integer", "minimum": -5, "maximum": (1_u64 << 53) - 1}), "number"),
        (json!({"type": "integer", "minimum": -5, "maximum": 1_u64 << 53}), "number | bigint"),
        (json!({"type": "integer", "format": "uint128"}), "unknown"),
        (json!({"type": "string", "format": "room-address"}), "`${string}/room:${string}`"),
        (json!({"type": "string", "format": "`-address"}), "string"),
        (json!({"type": "string", "enum": ["a", "b"]}), r#""a" | "b""#),
        (json!({"type": "array", "items": {"anyOf": [{"$ref": "#/$defs/A-B"}, {"type": "null"}]}}), "(A_B | null)[]"),
        (json!({"type": "array", "prefixItems": [{"type": "string"}, {"type": "boolean"}]}), "[string, boolean]"),
        (
            json!({"type": "object", "patternProperties": {"^\\d+$": {"type": "string"}}, "additionalProperties": false}),
            "{ [key: string]: string; }",
        ),
        (json!({"type": "object"}), "{ [key: string]: never }"),
        (
            json!({"type": "object", "properties": {"a-b": {"type": "string", "description": "*/"}, "c": true}, "required": ["c"]}),
            r#"{ c: unknown; /** *\/ */ "a-b"?: string; }"#,
        ),
        (
            json!({"type": "object", "properties": {"tag": {"const": "x"}}, "required": ["tag"], "$ref": "#/$defs/X"}),
            r#"X & { tag: "x"; }"#,
        ),
    ];
    for (definition, expected) in cases {
        let application = Application::read(&json!({"root": "world", "$defs": {"T": definition}})).unwrap();
        let module = write(&application, "Game").unwrap().split_whitespace().collect::<Vec<_>>().join(" ");
        assert!(module.ends_with(&format!("export type T = {expected};")), "{module}");
    }
}

#[test]
fn a_tagged_variant_that_holds_an_empty_struct_has_only_its_tag() {
    use serde_json::json;

    for empty in [json!({"type": "object"}), json!({"type": "null"})] {
        let tagged =
            json!({"type": "object", "properties": {"tag": {"const": "x"}}, "required": ["tag"], "$ref": "#/$defs/E"});
        let application = Application::read(&json!({"root": "world", "$defs": {"E": empty, "T": tagged}})).unwrap();
        let module = write(&application, "Game").unwrap().split_whitespace().collect::<Vec<_>>().join(" ");
        assert!(module.ends_with(r#"export type T = { tag: "x"; };"#), "{module}");
    }
}
