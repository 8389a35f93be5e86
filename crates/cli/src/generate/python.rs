//! In Python, values stay as `json` gives them, and `TypedDict`s describe them. Each kind of context gets a class.

use std::collections::HashMap;

use serde_json::Value;

use super::model::{Application, Context, Event, Field, Type};
use super::names::{Scope, indented, pascal_case, quoted};

const IMPORTS: &str = "from __future__ import annotations

import asyncio
from types import EllipsisType
from typing import Any, Literal, Never, NotRequired, TypeAlias, TypedDict, final

import loom_client";

/// The keywords, and the names that generated code uses.
const RESERVED: &str = "False None True and as assert async await break class continue def del elif else except finally \
    for from global if import in is lambda nonlocal not or pass raise return try while with yield \
    Any EllipsisType Literal Never NotRequired TypeAlias TypedDict final asyncio loom_client bool dict float int list str self";

pub(super) fn write(application: &Application) -> String {
    let mut writer = Writer::new(application);
    for (name, definition) in &application.definitions {
        writer.declare(writer.defined[name].clone(), &definition.about, &application.without_circle(name));
    }
    for context in &application.contexts {
        writer.declare(writer.views[&context.kind].clone(), "", &Type::Object(context.view.clone()));
        writer.context(context);
    }
    writer.declarations.join("\n\n\n")
}

struct Writer<'a> {
    application: &'a Application,
    scope: Scope,
    defined: HashMap<String, String>,
    /// These two are by kind.
    classes: HashMap<String, String>,
    views: HashMap<String, String>,
    declarations: Vec<String>,
}

impl<'a> Writer<'a> {
    fn new(application: &'a Application) -> Self {
        let mut scope = Scope::new(RESERVED);
        let defined = application.definitions.keys().map(|name| (name.clone(), scope.take(name))).collect();
        let mut by_kind = |suffix| {
            let kinds = application.contexts.iter().map(|context| &context.kind);
            kinds.map(|kind| (kind.clone(), scope.take(&(pascal_case(kind) + suffix)))).collect()
        };
        let (classes, views) = (by_kind("Context"), by_kind("View"));
        Self { application, scope, defined, classes, views, declarations: vec![IMPORTS.into()] }
    }

    fn context(&mut self, context: &Context) {
        let (class, prefix) = (self.classes[&context.kind].clone(), pascal_case(&context.kind));
        let mut scope = Scope::new(&format!("{RESERVED} session path subscribe mirror"));
        let default = if context.is_root { " = \"/\"" } else { "" };
        let mut members = vec![format!(
            "def __init__(self, session: loom_client.Session, path: str{default}) -> None:\n    \
             self.session = session\n    self.path = path"
        )];
        for event in &context.events {
            members.push(self.method(
                &scope.take(event.title()),
                event,
                &(prefix.clone() + &pascal_case(event.title())),
            ));
        }
        for kind in &context.child_kinds {
            let Some(child) = self.classes.get(kind) else { continue };
            members.push(format!(
                "def {}(self, name: str) -> {child}:\n    \
                 return {child}(self.session, loom_client.child_path(self.path, {}, name))",
                scope.take(kind),
                quoted(kind),
            ));
        }
        for (name, data) in self.application.feeds.iter().filter(|_| context.is_root) {
            members.push(format!(
                "def {}(self, client: loom_client.Client, consumer: str) -> loom_client.Batches[{}]:\n    \
                 return client.feed({}, consumer)",
                scope.take(&format!("{name}_feed")),
                self.type_of(data, &format!("{}Fact", pascal_case(name))),
                quoted(name),
            ));
        }
        if context.output != Type::NEVER {
            members.push(format!(
                "async def subscribe(self, client: loom_client.Client, first: int | None = None) \
                 -> loom_client.Subscription[{}]:\n    return await client.subscribe(self.path, first)",
                self.type_of(&context.output, &format!("{prefix}Output")),
            ));
        }
        if !context.view.is_empty() {
            members.push(format!(
                "async def mirror(self, client: loom_client.Client) -> loom_client.Mirror[{}]:\n    \
                 return await client.mirror(self.path)",
                self.views[&context.kind],
            ));
        }
        let body = docstring(&context.about) + &members.join("\n\n");
        self.declarations.push(format!("class {class}:\n{}", indented(&body, "    ")));
    }

    fn method(&mut self, name: &str, event: &Event, hint: &str) -> String {
        let mut parameters = vec!["self".to_owned()];
        let (mut members, mut scope) = (Vec::new(), Scope::new(RESERVED));
        parameters.extend(event.is_attend().then(|| format!("{}: loom_client.Client", scope.take("client"))));
        let args = if let Type::Object(fields) = self.application.resolve(&event.args) {
            if !fields.is_empty() {
                parameters.push("*".into());
            }
            for field in &fields {
                let (parameter, hint) = (scope.take(&field.name), format!("{hint}{}", pascal_case(&field.name)));
                let member = format!("{}: {parameter}", quoted(&field.name));
                if field.is_required {
                    parameters.push(format!("{parameter}: {}", self.type_of(&field.content, &hint)));
                    members.push(member);
                } else if self.application.may_be_null_or_absent(field) {
                    let content = self.type_of(&field.content, &hint);
                    parameters.push(format!("{parameter}: {content} | EllipsisType = ..."));
                    members.push(format!("**({{}} if {parameter} is ... else {{{member}}})"));
                } else {
                    let optional = Type::union([field.content.clone(), Type::Null]);
                    parameters.push(format!("{parameter}: {} = None", self.type_of(&optional, &hint)));
                    members.push(format!("**({{}} if {parameter} is None else {{{member}}})"));
                }
            }
            format!("{{{}}}", members.join(", "))
        } else {
            parameters.push(format!("args: {}", self.type_of(&event.args, &format!("{hint}Args"))));
            "args".into()
        };
        let about = format!("{}\n\nRejections: {}.", event.about, event.rejections.join(", "));
        if event.is_attend() {
            let body =
                indented(&format!("{}return await client.attend(self.path, {args})", docstring(about.trim())), "    ");
            return format!("async def {name}({}) -> loom_client.Visit:\n{body}", parameters.join(", "));
        }
        let call = format!("return self.session.call(self.path, {}, {args})", quoted(&event.name));
        format!(
            "def {name}({}) -> asyncio.Future[loom_client.Committed[{}]]:\n{}",
            parameters.join(", "),
            self.type_of(&event.result, &format!("{hint}Result")),
            indented(&(docstring(about.trim()) + &call), "    "),
        )
    }

    fn declare(&mut self, name: String, about: &str, content: &Type) {
        let declaration = match self.application.resolve(content) {
            Type::Object(fields) => self.typed_dict(&name, about, &fields),
            other => format!("{name}: TypeAlias = {}\n{}", quoted(&self.type_of(&other, &name)), docstring(about)),
        };
        self.declarations.push(declaration.trim_end().to_owned());
    }

    fn typed_dict(&mut self, name: &str, about: &str, fields: &[Field]) -> String {
        let mut scope = Scope::new(RESERVED);
        // Within a class, Python would change a name that begins with two underscores.
        let can_be_class =
            fields.iter().all(|field| scope.take(&field.name) == field.name && !field.name.starts_with("__"));
        let mut members = Vec::new();
        for field in fields {
            let content = self.type_of(&field.content, &format!("{name}{}", pascal_case(&field.name)));
            let content = if can_be_class { content } else { quoted(&content) };
            let content = if field.is_required { content } else { format!("NotRequired[{content}]") };
            members.push(match can_be_class {
                true => format!("{}: {content}\n{}", field.name, docstring(&field.about)),
                false => format!("{}: {content}", quoted(&field.name)),
            });
        }
        if !can_be_class {
            return format!("{name} = TypedDict({}, {{{}}})\n{}", quoted(name), members.join(", "), docstring(about));
        }
        let body = docstring(about) + &members.concat();
        format!("class {name}(TypedDict):\n{}", indented(if body.is_empty() { "pass" } else { &body }, "    "))
    }

    /// An object that has no name is declared under `hint`.
    fn type_of(&mut self, content: &Type, hint: &str) -> String {
        match content {
            Type::Any => "Any".into(),
            Type::Null | Type::Constant(Value::Null) => "None".into(),
            Type::Boolean => "bool".into(),
            Type::Integer { .. } => "int".into(),
            Type::Float => "float".into(),
            Type::String | Type::Address(_) => "str".into(),
            Type::Constant(Value::String(text)) => format!("Literal[{}]", quoted(text)),
            Type::Constant(constant) if constant.is_i64() => format!("Literal[{constant}]"),
            Type::Constant(_) => "Any".into(),
            Type::List(item) => format!("list[{}]", self.type_of(item, &format!("{hint}Item"))),
            Type::Tuple(items) => {
                // What arrives is a list, whose places can't have types of their own.
                let mut kinds: Vec<_> = items.iter().map(|item| self.type_of(item, &format!("{hint}Item"))).collect();
                kinds.dedup();
                format!("list[{}]", if kinds.len() == 1 { &kinds[0] } else { "Any" })
            }
            Type::Map(value) => format!("dict[str, {}]", self.type_of(value, &format!("{hint}Value"))),
            Type::Object(_) => {
                let name = self.scope.take(hint);
                self.declare(name.clone(), "", content);
                name
            }
            Type::Union(choices) if choices.is_empty() => "Never".into(),
            Type::Union(choices) => {
                let mut names = Vec::new();
                for choice in choices.iter() {
                    let choice = &self.application.without_intersection(choice);
                    let label = choice.label().map(pascal_case).unwrap_or_default();
                    match choice.wrapped() {
                        // The plain name is for the variant's contents, which is what people pass around.
                        Some(only) => names.push(self.wrapper(only, &format!("{hint}{label}"))),
                        None => names.push(self.type_of(choice, &format!("{hint}{label}"))),
                    }
                }
                names.join(" | ")
            }
            Type::OpenObject(_) | Type::Intersection(_) => self.type_of(&self.application.resolve(content), hint),
            Type::Defined(name) => self.defined.get(name).map_or("Any".into(), Clone::clone),
            Type::View(kind) => self.views.get(kind).map_or("Any".into(), Clone::clone),
        }
    }

    /// Declares a variant such as `{"said": {…}}`. Being final, it lets `"said" in value` tell it from the others.
    fn wrapper(&mut self, only: &Field, hint: &str) -> String {
        let content = self.type_of(&only.content, hint);
        let (name, base) = (self.scope.take(&format!("{hint}Variant")), self.scope.take(&format!("_{hint}")));
        self.declarations.push(format!(
            "{base} = TypedDict({}, {{{}: {}}})\n\n\n@final\nclass {name}({base}):\n    pass",
            quoted(&base),
            quoted(&only.name),
            quoted(&content),
        ));
        name
    }
}

fn docstring(about: &str) -> String {
    if about.is_empty() {
        return String::new();
    }
    format!("\"\"\"{}\"\"\"\n", about.replace('\\', "\\\\").replace('"', "\\\""))
}
