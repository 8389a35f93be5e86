//! In C#, each type gets code that reads and writes it, so nothing needs reflection. Each kind of context gets a class.

use std::collections::{BTreeSet, HashMap};

use serde_json::Value;

use super::model::{Application, Context, Event, Field, Type};
use super::names::{Scope, indented, pascal_case, quoted};

/// A variant's member may hide the class of another variant, and does no harm by it.
const PREAMBLE: &str = "#pragma warning disable 108

using System;
using System.Collections.Generic;
using System.Threading.Tasks;
using Loom;";

/// The types and members that generated code uses.
const RESERVED: &str = "Action Client Committed Dictionary Json JsonKind JsonObject List Loom Mirror Names Output Rejections \
    Session Subscription System Task ValueTuple Equals Finalize FromJson GetHashCode GetType MemberwiseClone ToJson ToString";

const KEYWORDS: &str = "abstract as base bool break byte case catch char checked class const continue decimal default \
    delegate do double else enum event explicit extern false finally fixed float for foreach goto if implicit in int \
    interface internal is lock long namespace new null object operator out override params private protected public \
    readonly ref return sbyte sealed short sizeof stackalloc static string struct switch this throw true try typeof uint \
    ulong unchecked unsafe ushort using virtual void volatile while";

/// No value fits a parameter of this type, so the parameters after it can only be named.
const BARRIER: &str = "global::Loom.OptionalArgumentsNeedNames";

/// Stands for the operand in a [`Codec`]'s expressions. No literal has it unescaped.
const IT: &str = "\0";

/// A type's name, and the expressions that make it from `Json` and back.
#[derive(Clone)]
struct Codec {
    name: String,
    read: String,
    write: String,
    is_struct: bool,
}

impl Codec {
    fn json() -> Self {
        Self { name: "Json".into(), read: IT.into(), write: format!("({IT} ?? Json.Null)"), is_struct: false }
    }

    fn basic(name: &str, method: &str) -> Self {
        let is_struct = name != "string";
        Self { name: name.into(), read: format!("{IT}.As{method}()"), write: format!("(Json){IT}"), is_struct }
    }

    fn class(name: String) -> Self {
        Self { read: format!("{name}.FromJson({IT})"), write: format!("{IT}.ToJson()"), name, is_struct: false }
    }

    /// `absent` is what null is written as.
    fn or_null(self, absent: &str) -> Self {
        let name = if self.is_struct { format!("{}?", self.name) } else { self.name.clone() };
        let value = if self.is_struct { format!("{IT}.Value") } else { IT.into() };
        Self {
            read: format!("({IT}.IsNull ? default({name}) : {})", self.read),
            write: format!("({IT} == null ? {absent} : {})", self.writing(&value)),
            name,
            is_struct: false,
        }
    }

    fn reading(&self, json: &str) -> String {
        self.read.replace(IT, json)
    }

    fn writing(&self, value: &str) -> String {
        self.write.replace(IT, value)
    }
}

/// A class's fields, the initializers that read them from `IT`, and the expression that writes them.
#[derive(Default)]
struct Body {
    fields: Vec<String>,
    reads: Vec<String>,
    write: String,
}

pub(super) fn write(application: &Application, namespace: &str) -> String {
    let mut writer = Writer::new(application, namespace);
    for name in application.definitions.keys() {
        writer.defined(name);
    }
    for context in &application.contexts {
        writer.context(context);
    }
    writer.rejections();
    format!("{PREAMBLE}\n\nnamespace {namespace}\n{}", block(&writer.declarations.join("\n\n")))
}

struct Writer<'a> {
    application: &'a Application,
    namespace: &'a str,
    scope: Scope,
    names: HashMap<String, String>,
    codecs: HashMap<String, Codec>,
    /// These two are by kind.
    classes: HashMap<String, String>,
    views: HashMap<String, String>,
    declarations: Vec<String>,
    /// How many lambdas enclose the expression that is being written. Each needs a parameter of its own.
    depth: usize,
}

impl<'a> Writer<'a> {
    fn new(application: &'a Application, namespace: &'a str) -> Self {
        let mut scope = Scope::new(RESERVED);
        let names = application.definitions.keys().map(|name| (name.clone(), scope.take(&pascal_case(name)))).collect();
        let mut by_kind = |suffix| {
            let kinds = application.contexts.iter().map(|context| &context.kind);
            kinds.map(|kind| (kind.clone(), scope.take(&(pascal_case(kind) + suffix)))).collect()
        };
        let (classes, views) = (by_kind("Context"), by_kind("View"));
        let (codecs, declarations) = (HashMap::new(), Vec::new());
        Self { application, namespace, scope, names, codecs, classes, views, declarations, depth: 0 }
    }

    fn context(&mut self, context: &Context) {
        let (class, prefix) = (self.classes[&context.kind].clone(), pascal_case(&context.kind));
        let view = self.views[&context.kind].clone();
        self.declare_class(&view, "", &context.view);
        let mut scope = Scope::new(&format!("{RESERVED} {class} Path Subscribe"));
        let default = if context.is_root { " = \"/\"" } else { "" };
        let mut members = vec![
            format!(
                "public {class}(Session session, string path{default})\n{}",
                block("Session = session;\nPath = path;")
            ),
            "public Session Session { get; }\npublic string Path { get; }".into(),
        ];
        for event in &context.events {
            let name = pascal_case(event.title());
            members.push(self.method(&scope.take(&name), event, &format!("{prefix}{name}")));
        }
        for kind in &context.child_kinds {
            let Some(child) = self.classes.get(kind) else { continue };
            members.push(format!(
                "public {child} {}(string name) =>\n    new {child}(Session, Names.ChildPath(Path, {}, name));",
                scope.take(&pascal_case(kind)),
                quoted(kind),
            ));
        }
        for (name, data) in self.application.feeds.iter().filter(|_| context.is_root) {
            let data = self.codec(data, &format!("{}Fact", pascal_case(name)));
            members.push(format!(
                "public global::Loom.Consumer<{}> {}(Client client, string consumer) =>\n    \
                 client.Feed({}, consumer, _json => {});",
                data.name,
                scope.take(&format!("{}Feed", pascal_case(name))),
                quoted(name),
                data.reading("_json"),
            ));
        }
        if context.output != Type::NEVER {
            let output = self.codec(&context.output, &format!("{prefix}Output"));
            members.push(format!(
                "public Subscription Subscribe(Client client, Action<Output<{}>> listener, long? from = null) =>\n    \
                 client.Subscribe(Path, _json => {}, listener, from);",
                output.name,
                output.reading("_json"),
            ));
        }
        if !context.view.is_empty() {
            let view = self.qualified(&view);
            members.push(format!(
                "public Mirror<{view}> Mirror(Client client) =>\n    client.Mirror(Path, {view}.FromJson);"
            ));
        }
        let body = block(&members.join("\n\n"));
        self.declarations.push(format!("{}public sealed class {class}\n{body}", comment(&context.about)));
    }

    fn method(&mut self, name: &str, event: &Event, hint: &str) -> String {
        let mut scope = Scope::new(KEYWORDS);
        let mut parameters = Vec::from_iter(event.is_attend().then(|| format!("Client {}", scope.take("client"))));
        let args = if let Type::Object(fields) = self.application.resolve(&event.args) {
            let mut members = Vec::new();
            // Optional arguments come last, and their order changes whenever one is added.
            let (required, optional): (Vec<_>, Vec<_>) = fields.iter().partition(|field| field.is_required);
            let first_optional = parameters.len() + required.len();
            for &field in required.iter().chain(&optional) {
                let (codec, mut parameter) = (self.field_codec(field, hint), pascal_case(&field.name));
                if let Some(first) = parameter.get_mut(..1) {
                    first.make_ascii_lowercase();
                }
                let parameter = scope.take(&parameter);
                // A `Json` has `Json.Null`, and would lose its own conversions.
                if codec.name != "Json" && self.application.may_be_null_or_absent(field) {
                    parameters.push(format!("Optional<{0}> {parameter} = default(Optional<{0}>)", codec.name));
                    let value = codec.writing(&format!("{parameter}.Value"));
                    members.push((field, format!("({parameter}.IsGiven ? {value} ?? Json.Null : null)")));
                    continue;
                }
                parameters.push(format!(
                    "{} {parameter}{}",
                    codec.name,
                    if field.is_required { "" } else { " = null" }
                ));
                members.push((field, codec.writing(&parameter)));
            }
            if !optional.is_empty() {
                parameters.insert(first_optional, format!("{BARRIER} {} = default({BARRIER})", scope.take("_")));
            }
            object(&members)
        } else {
            let codec = self.codec(&event.args, &format!("{hint}Args"));
            parameters.push(format!("{} args", codec.name));
            codec.writing("args")
        };
        let about = comment(format!("{}\nRejections: {}.", event.about, event.rejections.join(", ")).trim());
        if event.is_attend() {
            let parameters = parameters.join(", ");
            return format!(
                "{about}public Task<global::Loom.Visit> {name}({parameters}) =>\n    client.Attend(Path, {args});"
            );
        }
        let result = self.codec(&event.result, &format!("{hint}Result"));
        format!(
            "{about}public Task<Committed<{}>> {name}({}) =>\n    Session.Call(Path, {}, {args}, _json => {});",
            result.name,
            parameters.join(", "),
            quoted(&event.name),
            result.reading("_json"),
        )
    }

    fn rejections(&mut self) {
        let events = self.application.contexts.iter().flat_map(|context| &context.events);
        let mut scope = Scope::new(RESERVED);
        let mut constants = Vec::new();
        for code in events.flat_map(|event| &event.rejections).collect::<BTreeSet<_>>() {
            constants.push(format!("public const string {} = {};", scope.take(&pascal_case(code)), quoted(code)));
        }
        let about = comment("The codes with which events are rejected.");
        self.declarations.push(format!("{about}public static class Rejections\n{}", block(&constants.join("\n"))));
    }

    /// C# has no aliases, so a definition that needs no declaration is replaced by what it stands for.
    fn defined(&mut self, name: &str) -> Codec {
        if let Some(codec) = self.codecs.get(name) {
            return codec.clone();
        }
        let Some(definition) = self.application.definitions.get(name) else { return Codec::json() };
        let (content, own_name) = (self.application.resolve(&definition.content), self.names[name].clone());
        let declared = without_null(&content);
        if !needs_declaration(&declared) {
            // This is what an alias that contains itself finds there.
            self.codecs.insert(name.to_owned(), Codec::json());
            let codec = self.codec(&content, &own_name);
            self.codecs.remove(name);
            return codec;
        }
        let codec = self.declared_codec(&own_name, &declared);
        let codec = if declared == content { codec } else { codec.or_null("Json.Null") };
        self.codecs.insert(name.to_owned(), codec.clone());
        self.declare(&own_name, &definition.about, &declared);
        codec
    }

    /// A type that needs a declaration and has no name is declared under `hint`.
    fn codec(&mut self, content: &Type, hint: &str) -> Codec {
        if needs_declaration(content) {
            let name = self.scope.take(hint);
            self.declare(&name, "", content);
            return self.declared_codec(&name, content);
        }
        match content {
            Type::Boolean => Codec::basic("bool", "Boolean"),
            Type::Integer { format, .. } => match format.as_str() {
                "int8" | "uint8" | "int16" | "uint16" | "int32" => Codec::basic("int", "Int32"),
                "uint32" => Codec::basic("uint", "UInt32"),
                "uint" | "uint64" => Codec::basic("ulong", "UInt64"),
                _ => Codec::basic("long", "Int64"),
            },
            Type::Float => Codec::basic("double", "Double"),
            Type::String | Type::Address(_) | Type::Constant(Value::String(_)) => Codec::basic("string", "String"),
            Type::List(item) => self.collection(item, &format!("{hint}Item"), ["List<", "AsList", "Array"]),
            Type::Map(value) => {
                self.collection(value, &format!("{hint}Value"), ["Dictionary<string, ", "AsDictionary", "Object"])
            }
            Type::Tuple(items) if (1..=7).contains(&items.len()) => self.tuple(items, hint),
            Type::Union(choices) if !choices.is_empty() => {
                self.codec(&without_null(content), hint).or_null("Json.Null")
            }
            Type::OpenObject(_) | Type::Intersection(_) => self.codec(&self.application.resolve(content), hint),
            Type::Defined(name) => self.defined(name),
            Type::View(kind) => self.views.get(kind).map_or(Codec::json(), |view| Codec::class(self.qualified(view))),
            _ => Codec::json(),
        }
    }

    fn field_codec(&mut self, field: &Field, owner: &str) -> Codec {
        let hint = format!("{owner}{}", pascal_case(&field.name));
        if field.is_required {
            return self.codec(&field.content, &hint);
        }
        self.codec(&without_null(&field.content), &hint).or_null("null")
    }

    fn collection(&mut self, item: &Type, hint: &str, [opening, read, write]: [&str; 3]) -> Codec {
        self.depth += 1;
        let (each, item) = (format!("_item{}", self.depth), self.codec(item, hint));
        self.depth -= 1;
        Codec {
            name: format!("{opening}{}>", item.name),
            read: format!("{IT}.{read}({each} => {})", item.reading(&each)),
            write: format!("Json.{write}({IT}, {each} => {})", item.writing(&each)),
            is_struct: false,
        }
    }

    fn tuple(&mut self, items: &[Type], hint: &str) -> Codec {
        let (mut names, mut reads, mut writes) = (Vec::new(), Vec::new(), Vec::new());
        for (index, item) in items.iter().enumerate() {
            let item = self.codec(item, &format!("{hint}Item{}", index + 1));
            reads.push(item.reading(&format!("{IT}[{index}]")));
            writes.push(item.writing(&format!("{IT}.Item{}", index + 1)));
            names.push(item.name);
        }
        let name = format!("ValueTuple<{}>", names.join(", "));
        let (read, write) = (format!("new {name}({})", reads.join(", ")), format!("Json.Array({})", writes.join(", ")));
        Codec { name, read, write, is_struct: true }
    }

    fn declared_codec(&self, name: &str, content: &Type) -> Codec {
        let name = self.qualified(name);
        if words_of(content).is_none() {
            return Codec::class(name);
        }
        let (read, write) = (format!("{name}_Json.FromJson({IT})"), format!("{name}_Json.ToJson({IT})"));
        Codec { name, read, write, is_struct: true }
    }

    fn declare(&mut self, name: &str, about: &str, content: &Type) {
        match (content, words_of(content)) {
            (_, Some(words)) => self.declare_enum(name, about, &words),
            (Type::Object(fields), _) => self.declare_class(name, about, fields),
            (Type::Union(choices), _) => self.declare_union(name, about, choices),
            _ => unreachable!("only objects and unions need a declaration"),
        }
    }

    fn declare_class(&mut self, name: &str, about: &str, fields: &[Field]) {
        let body = self.body(name, fields, name);
        let read = format!("public static {name} FromJson(Json json) => {};", construction(name, &body, "json"));
        let members = [body.fields, vec![read, format!("public Json ToJson() => {};", body.write)]].concat();
        let class = format!("{}public sealed class {name}\n{}", comment(about), block(&members.join("\n")));
        self.declarations.push(class);
    }

    fn declare_enum(&mut self, name: &str, about: &str, words: &[&str]) {
        let mut scope = Scope::new("Unrecognized");
        let (mut members, mut reads, mut writes) = (Vec::new(), Vec::new(), Vec::new());
        for word in words {
            let member = scope.take(&pascal_case(word));
            reads.push(format!("case {}: return {name}.{member};", quoted(word)));
            writes.push(format!("case {name}.{member}: return {};", quoted(word)));
            members.push(format!("{member},"));
        }
        members.push(format!("{}Unrecognized,", comment(UNRECOGNIZED)));
        reads.push(format!("default: return {name}.Unrecognized;"));
        // A node refuses this. It would take null for the `None` of an `Option`.
        writes.push("default: return new JsonObject();".into());
        let switch = |on: &str, cases: &[String]| block(&format!("switch ({on})\n{}", block(&cases.join("\n"))));
        let methods = format!(
            "public static {name} FromJson(Json json)\n{}\n\npublic static Json ToJson({name} value)\n{}",
            switch("json.Kind == JsonKind.String ? json.AsString() : null", &reads),
            switch("value", &writes),
        );
        self.declarations.push(format!("{}public enum {name}\n{}", comment(about), block(&members.join("\n"))));
        self.declarations.push(format!("public static class {name}_Json\n{}", block(&methods)));
    }

    /// An abstract class, with a class inside it for each variant.
    fn declare_union(&mut self, name: &str, about: &str, union: &[Type]) {
        let mut scope = Scope::new(&format!("{RESERVED} {name} Unrecognized"));
        let (mut members, mut reads) = (Vec::new(), Vec::new());
        let variant = |class: &str, body: Body| {
            let members = [body.fields, vec![format!("public override Json ToJson() => {};", body.write)]].concat();
            format!("public sealed class {class} : {name}\n{}", block(&members.join("\n")))
        };
        let choices = Vec::from_iter(union.iter().map(|choice| self.application.without_intersection(choice)));
        let tests = tag_tests(&choices);
        for (index, choice) in choices.iter().enumerate() {
            let class = scope.take(&choice.label().map_or(format!("Case{}", index + 1), pascal_case));
            let hint = format!("{name}{class}");
            let wrapped = choice.wrapped();
            let mut body = match wrapped.map_or(choice, |only| &only.content) {
                Type::Constant(constant) => Body { write: literal(constant), ..Body::default() },
                Type::Object(fields) => self.body(&class, fields, &hint),
                other => value_body(&class, &self.codec(other, &hint)),
            };
            let mut json = "json".to_owned();
            if let Some(only) = wrapped {
                json = format!("json[{}]", quoted(&only.name));
                body.write = object(&[(only, body.write)]);
            }
            // Only a schema of an earlier release has variants without tags. Their values are read as plain JSON.
            if let Some(tests) = &tests {
                reads.push(format!("if ({}) return {};", tests[index], construction(&class, &body, &json)));
            }
            members.push(variant(&class, body));
        }
        reads.push("return new Unrecognized { Value = json };".into());
        members.push(comment(UNRECOGNIZED) + &variant("Unrecognized", value_body("Unrecognized", &Codec::json())));
        members.push(format!("public static {name} FromJson(Json json)\n{}", block(&reads.join("\n"))));
        members.push("public abstract Json ToJson();".into());
        let class = format!("{}public abstract class {name}\n{}", comment(about), block(&members.join("\n\n")));
        self.declarations.push(class);
    }

    fn body(&mut self, class: &str, fields: &[Field], hint: &str) -> Body {
        let mut scope = Scope::new(&format!("{RESERVED} {class}"));
        let (mut body, mut members) = (Body::default(), Vec::new());
        for field in fields {
            if let Type::Constant(constant) = &field.content {
                members.push((field, literal(constant)));
                continue;
            }
            let (name, codec) = (scope.take(&pascal_case(&field.name)), self.field_codec(field, hint));
            let (about, content, key) = (comment(&field.about), &codec.name, quoted(&field.name));
            let (read, write) = (codec.reading(&format!("{IT}[{key}]")), codec.writing(&name));
            if self.application.may_be_null_or_absent(field) {
                let held = scope.take(&format!("_{name}"));
                let accessors = format!("get => {held}.Value; set => {held} = new Optional<{content}>(value);");
                body.fields.push(format!("{about}public {content} {name} {{ {accessors} }}"));
                body.fields.push(format!("internal Optional<{content}> {held};"));
                let given = format!("new Optional<{content}>({read})");
                body.reads.push(format!("{held} = {IT}.Find({key}) == null ? default(Optional<{content}>) : {given},"));
                members.push((field, format!("({held}.IsGiven ? {write} ?? Json.Null : null)")));
            } else {
                body.fields.push(format!("{about}public {content} {name};"));
                body.reads.push(format!("{name} = {read},"));
                members.push((field, write));
            }
        }
        // A client that sends a value back would otherwise erase what a later build has added to it.
        let (known, others) = (scope.take("_known"), scope.take("UnrecognizedMembers"));
        let names = Vec::from_iter(fields.iter().map(|field| quoted(&field.name))).join(", ");
        body.fields.push(format!("internal static readonly {NAME_SET} {known} = new {NAME_SET} {{ {names} }};"));
        body.fields.push(format!("{}public Dictionary<string, Json> {others};", comment(UNRECOGNIZED_MEMBERS)));
        body.reads.push(format!("{others} = {IT}.MembersBesides({class}.{known}),"));
        Body { write: format!("{}.With({others})", object(&members)), ..body }
    }

    /// A member with a type's name would otherwise hide that type.
    fn qualified(&self, name: &str) -> String {
        format!("global::{}.{name}", self.namespace)
    }
}

const UNRECOGNIZED: &str = "What a later build of the application has added.";
const UNRECOGNIZED_MEMBERS: &str = "The members or keys that a later build has added, or null. They are written back.";
const NAME_SET: &str = "global::System.Collections.Generic.HashSet<string>";

/// For each choice of a union, an expression that tells whether `json` is that one. None unless their tags alone can tell.
fn tag_tests(choices: &[Type]) -> Option<Vec<String>> {
    let (mut tests, mut places) = (Vec::new(), BTreeSet::new());
    for choice in choices {
        tests.push(match (choice, choice.wrapped()) {
            (Type::Constant(constant), _) => format!("json.Equals({})", literal(constant)),
            (_, Some(only)) => {
                places.insert(None);
                format!("json.Find({}) != null", quoted(&only.name))
            }
            (Type::Object(fields), _) => {
                let mut tags =
                    fields.iter().filter(|field| field.is_required && matches!(field.content, Type::Constant(_)));
                let (Some(Field { name, content: Type::Constant(tag), .. }), None) = (tags.next(), tags.next()) else {
                    return None;
                };
                places.insert(Some(name));
                let members = fields.iter().filter(|field| field.is_required && field.name != *name);
                let members = members.map(|field| format!(" && json.Find({}) != null", quoted(&field.name)));
                format!("json[{}].Equals({}){}", quoted(name), literal(tag), String::from_iter(members))
            }
            _ => return None,
        });
    }
    let labels = BTreeSet::from_iter(choices.iter().filter_map(Type::label));
    (places.len() <= 1 && labels.len() == choices.len()).then_some(tests)
}

fn needs_declaration(content: &Type) -> bool {
    match content {
        Type::Object(_) => true,
        Type::Union(choices) => !choices.is_empty() && without_null(content) == *content,
        _ => false,
    }
}

fn without_null(content: &Type) -> Type {
    let Type::Union(choices) = content else { return content.clone() };
    let others = choices.iter().filter(|choice| !matches!(choice, Type::Null | Type::Constant(Value::Null)));
    if others.clone().count() == choices.len() { content.clone() } else { Type::union(others.cloned()) }
}

/// The variants of an enum in which none has contents.
fn words_of(content: &Type) -> Option<Vec<&str>> {
    let Type::Union(choices) = content else { return None };
    choices.iter().map(|choice| if let Type::Constant(word) = choice { word.as_str() } else { None }).collect()
}

fn value_body(class: &str, codec: &Codec) -> Body {
    let name = Scope::new(class).take("Value");
    Body {
        fields: vec![format!("public {} {name};", codec.name)],
        reads: vec![format!("{name} = {},", codec.read)],
        write: codec.writing(&name),
    }
}

fn construction(class: &str, body: &Body, json: &str) -> String {
    if body.reads.is_empty() {
        return format!("new {class}()");
    }
    format!("new {class}\n{}", block(&body.reads.join("\n").replace(IT, json)))
}

fn object(members: &[(&Field, String)]) -> String {
    let members = members.iter().map(|(field, value)| format!(" {{ {}, {value} }}", quoted(&field.name)));
    format!("new JsonObject {{{} }}", members.collect::<Vec<_>>().join(","))
}

fn literal(constant: &Value) -> String {
    match constant {
        Value::String(text) => format!("(Json){}", quoted(text)),
        other => format!("Json.Parse({})", quoted(&other.to_string())),
    }
}

fn comment(about: &str) -> String {
    if about.is_empty() {
        return String::new();
    }
    let text = about.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;");
    format!("/// <summary>{}</summary>\n", text.replace(['\n', '\r', '\u{85}', '\u{2028}', '\u{2029}'], "\n/// "))
}

fn block(body: &str) -> String {
    format!("{{\n{}\n}}", indented(body, "    "))
}
