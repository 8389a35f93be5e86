//! The commands that only look.

use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Result, bail};
use clap::Args;
use loom_client::Path;
use serde_json::{Value, json};

use crate::backup;
use crate::connection::Connection;
use crate::screen::{Column, Form, Screen, fields, rows, table, text};
use crate::search::Target;

#[derive(Args)]
pub(crate) struct Whom {
    /// Its path, such as /region:7/room:12, or KIND:NAME to search for it
    context: Target,
    /// If it has changed owner, show it where it went
    #[arg(long)]
    follow: bool,
}

impl Whom {
    async fn ask(&self, endpoint: &str, more: &[(&str, &str)], cluster: &Connection, screen: Screen) -> Result<Value> {
        let path = self.context.path(cluster, screen).await?;
        let follow = (self.follow || matches!(self.context, Target::Named(..))).to_string();
        let query = [&[("context", path.as_str()), ("follow", &follow)], more].concat();
        Ok(cluster.operator()?.get(endpoint, &query).await?)
    }
}

#[derive(Args)]
pub(crate) struct InspectArgs {
    #[command(flatten)]
    whom: Whom,
    /// Show only one entry of this map, as it is stored
    #[arg(requires = "key")]
    field: Option<String>,
    /// That entry's key, such as ada, 7 or '["pelt",30]'
    #[arg(allow_negative_numbers = true)]
    key: Option<String>,
    /// Show it as it is stored, and not as it would be after an upgrade that is due
    #[arg(long)]
    stored: bool,
    /// Show it as this backup has it: a file, a directory or an S3 address. Needs no cluster
    #[arg(long, value_name = "BACKUP", conflicts_with = "follow")]
    from: Option<PathBuf>,
    /// Of a directory's backups, take the last that is no later than this time in UTC [default: the newest]
    #[arg(long, value_name = "TIME", requires = "from", value_parser = backup::parse_time)]
    at: Option<SystemTime>,
}

pub(crate) async fn inspect(args: InspectArgs, cluster: &Connection, screen: Screen) -> Result<()> {
    if let Some(from) = &args.from {
        let Target::At(context) = &args.whom.context else {
            bail!("a backup is not searched for names, so give a path")
        };
        return backup::inspect(context, args.field.zip(args.key), from, args.at, screen).await;
    }
    let mut query = vec![("stored", if args.stored { "true" } else { "false" })];
    if let (Some(field), Some(key)) = (&args.field, &args.key) {
        query.extend([("field", field.as_str()), ("key", key)]);
    }
    let answer = args.whom.ask("inspect", &query, cluster, screen).await?;
    let context = text(&answer["context"]);
    screen.show(&answer, |answer| {
        let failure = Some(&answer["upgrade_error"])
            .filter(|why| why.is_string())
            .map(|why| format!(", as it is stored. Its upgrade fails: {}", text(why)));
        format!("{context} on {}{}\n{:#}", text(&answer["node"]), failure.unwrap_or_default(), answer["fields"])
    })?;
    for (field, more) in fields(&answer["truncated"]).filter(|_| !screen.json) {
        screen.print(format!("This leaves out {more} entries of `{field}`."))?;
    }
    Ok(())
}

pub(crate) async fn locate(whom: &Whom, cluster: &Connection, screen: Screen) -> Result<()> {
    screen.show(&whom.ask("where", &[], cluster, screen).await?, |answer| {
        let [context, node, address, replicas] =
            ["context", "node", "address", "copies"].map(|field| text(&answer[field]));
        format!("{context} is on {node} ({address}), with replicas on {replicas}.")
    })
}

#[derive(Args)]
pub(crate) struct TreeArgs {
    /// Where to start
    #[arg(default_value = "/")]
    context: Path,
    /// How many levels to show
    #[arg(long, default_value_t = 2)]
    depth: u32,
    /// How many contexts at most; the busiest are kept
    #[arg(long, default_value_t = 100)]
    limit: u32,
}

pub(crate) async fn tree(args: TreeArgs, cluster: &Connection, screen: Screen) -> Result<()> {
    let (depth, limit) = (args.depth.to_string(), args.limit.to_string());
    let query = [("context", args.context.as_str()), ("depth", &depth), ("limit", &limit)];
    screen.show(&cluster.operator()?.get("tree", &query).await?, render_tree)
}

/// Indents each context under its nearest owner that is listed, and shows the rest of its path.
fn render_tree(answer: &Value) -> String {
    let parse = |entry: &Value| Some((entry["context"].as_str()?.parse::<Path>().ok()?, entry.clone()));
    let mut entries: Vec<_> = rows(&answer["entries"]).iter().filter_map(parse).collect();
    // People expect room:2 before room:10.
    entries.sort_by(|(a, _), (b, _)| {
        let key = |path| Path::segments(path).map(|(kind, name)| (kind, name.parse::<u64>().ok(), name));
        key(a).cmp(key(b))
    });
    let mut owners: Vec<Path> = Vec::new();
    let label = |(path, mut entry): (Path, Value)| {
        owners.retain(|owner| owner.contains(&path));
        let rest = owners.last().map_or(path.as_str(), |owner| path.as_str()[owner.as_str().len()..].trim_matches('/'));
        entry["label"] = format!("{}{rest}", "  ".repeat(owners.len())).into();
        owners.push(path);
        entry
    };
    let columns = [
        Column("CONTEXT", "label", Form::Text),
        Column("NODE", "node", Form::Text),
        Column("EVENTS/S", "events_per_s", Form::Count),
    ];
    let listed =
        table(&entries.into_iter().map(label).collect::<Vec<_>>(), &columns, "Nothing is busy or placed there.");
    if answer["truncated"] == true { listed + "\nThese are the busiest. Raise --limit for more." } else { listed }
}

pub(crate) async fn waits(limit: u32, cluster: &Connection, screen: Screen) -> Result<()> {
    let columns = [
        Column("CONTEXT", "context", Form::Text),
        Column("EVENT", "event", Form::Text),
        Column("NODE", "node", Form::Text),
        Column("WAITED", "waited_ms", Form::Milliseconds),
        Column("FOR", "on", Form::Text),
    ];
    let answer = cluster.operator()?.get("waits", &[("limit", &limit.to_string())]).await?;
    screen.show(&answer, |answer| table(rows(&answer["waits"]), &columns, "Nothing is waiting."))
}

pub(crate) async fn moves(cluster: &Connection, screen: Screen) -> Result<()> {
    let columns = [
        Column("WHEN", "at", Form::Ago),
        Column("CONTEXT", "context", Form::Text),
        Column("FROM", "from", Form::Text),
        Column("TO", "to", Form::Text),
        Column("PAUSE", "pause_ms", Form::Milliseconds),
        Column("WHY", "why", Form::Text),
    ];
    let answer = cluster.operator()?.get("moves", &[("all", "true")]).await?;
    screen.show(&answer, |answer| table(rows(&answer["moves"]), &columns, "Nothing has moved lately."))
}

pub(crate) async fn failovers(cluster: &Connection, screen: Screen) -> Result<()> {
    let columns = [
        Column("WHEN", "at", Form::Ago),
        Column("SHARD", "shard", Form::Text),
        Column("FROM", "from", Form::Text),
        Column("TO", "to", Form::Text),
        Column("WHY", "why", Form::Text),
        Column("PAUSE", "pause_ms", Form::Milliseconds),
        Column("CONTEXTS", "contexts", Form::Count),
        Column("IN", "subtrees", Form::Text),
    ];
    screen.show(&cluster.operator()?.get("failovers", &[]).await?, |answer| {
        let failovers: Vec<_> = rows(&answer["failovers"]).iter().map(with_few_subtrees).collect();
        table(&failovers, &columns, "No leader has changed lately.")
    })
}

fn with_few_subtrees(failover: &Value) -> Value {
    const SHOWN: usize = 3;
    let (mut shown, named) = (failover.clone(), rows(&failover["subtrees"]));
    if named.len() > SHOWN {
        let more = (named.len() - SHOWN) as u64 + failover["more_subtrees"].as_u64().unwrap_or(0);
        shown["subtrees"] = format!("{} and {more} more", text(&named[..SHOWN].into())).into();
    }
    shown
}

pub(crate) async fn limits(limit: u32, cluster: &Connection, screen: Screen) -> Result<()> {
    let columns = [
        Column("CONTEXT", "context", Form::Text),
        Column("NODE", "node", Form::Text),
        Column("LIMIT", "limit", Form::Text),
        Column("USED", "used", Form::Count),
        Column("OF", "most", Form::Count),
    ];
    let answer = cluster.operator()?.get("limits", &[("limit", &limit.to_string())]).await?;
    screen.show(&answer, |answer| table(rows(&answer["nearly_full"]), &columns, "No context is near a limit."))
}

pub(crate) async fn history(seconds: u64, cluster: &Connection, screen: Screen) -> Result<()> {
    let columns = [
        Column("WHEN", "at", Form::Ago),
        Column("EVENTS/S", "events_per_s", Form::Count),
        Column("P50", "p50_ms", Form::Milliseconds),
        Column("WORST P99", "p99_ms", Form::Milliseconds),
        Column("CPU", "cpu", Form::Percent),
        Column("NODES", "nodes", Form::Count),
        Column("UNKNOWN", "unknown_nodes", Form::Count),
    ];
    let mut answer: Value = cluster.operator()?.get("history", &[("all", "true")]).await?;
    // This machine's clock may differ from the cluster's.
    if let Some(history) = answer["history"].as_array_mut() {
        let newest = history.last().and_then(|second| second["at"].as_u64()).unwrap_or(0);
        history.retain(|second| second["at"].as_u64() > Some(newest.saturating_sub(seconds.saturating_mul(1000))));
    }
    screen.show(&answer, |answer| table(rows(&answer["history"]), &columns, "Nothing is recorded yet."))
}

pub(crate) async fn schema(cluster: &Connection, screen: Screen) -> Result<()> {
    screen.show(&cluster.operator()?.get("schema", &[]).await?, |schema| {
        let mut events = Vec::new();
        for (kind, context) in fields(&schema["contexts"]) {
            for (name, event) in fields(&context["events"]) {
                let args = arguments(schema, &event["args"]);
                let about = event["description"].as_str().and_then(|text| text.lines().next());
                events.push(json!({"kind": kind, "event": name, "args": args, "about": about}));
            }
        }
        let columns = [
            Column("KIND", "kind", Form::Text),
            Column("EVENT", "event", Form::Text),
            Column("ARGUMENTS", "args", Form::Text),
            Column("ABOUT", "about", Form::Text),
        ];
        table(&events, &columns, "The application has no events.")
    })
}

/// Each as `name: type`. Those that are required come first, in the order that their author wrote.
fn arguments(schema: &Value, args: &Value) -> Vec<String> {
    let args = args["$ref"].as_str().and_then(|to| schema.pointer(to.strip_prefix('#')?)).unwrap_or(args);
    let required = rows(&args["required"]);
    let place = |name: &str| required.iter().position(|it| it == name);
    let mut all: Vec<_> = fields(&args["properties"]).collect();
    all.sort_by_key(|(name, _)| place(name).unwrap_or(required.len()));
    let mark = |name: &str| if place(name).is_some() { "" } else { "?" };
    all.into_iter().map(|(name, property)| format!("{name}{}: {}", mark(name), type_name(property))).collect()
}

/// A JSON Schema in a word or two. That a value may be null is left out.
fn type_name(schema: &Value) -> String {
    if let Some(definition) = schema["$ref"].as_str() {
        return definition.rsplit('/').next().unwrap_or_default().into();
    }
    let variants = rows(&schema["anyOf"]).iter().chain(rows(&schema["oneOf"]));
    let mut choices: Vec<_> = variants.filter(|variant| variant["type"] != "null").map(type_name).collect();
    for kind in schema["type"].as_array().map_or(std::slice::from_ref(&schema["type"]), Vec::as_slice) {
        choices.extend(match kind.as_str() {
            Some("array") if schema["items"].is_object() => Some(format!("[{}]", type_name(&schema["items"]))),
            kind => kind.map(String::from),
        });
    }
    choices.retain(|choice| choice != "null");
    choices.dedup();
    if choices.is_empty() { "any".into() } else { choices.join("|") }
}

#[test]
fn arguments_have_their_types_and_their_authors_order() {
    let properties = json!({
        "amount": {"type": "integer"},
        "note": {"type": ["string", "null"]},
        "skin": {"anyOf": [{"$ref": "#/$defs/Skin"}, {"type": "null"}]},
        "to": {"type": "array", "items": {"type": "string"}},
    });
    let args = json!({"properties": properties, "required": ["to", "amount"]});
    assert_eq!(arguments(&json!({}), &args), ["to: [string]", "amount: integer", "note?: string", "skin?: Skin"]);
}

#[test]
fn a_tree_is_indented_by_ownership() {
    console::set_colors_enabled(false);
    let paths = ["/", "/region:1", "/region:1/room:10", "/region:1/room:2", "/region:10/room:0"];
    let entries = paths.map(|path| json!({"context": path, "node": "n1", "events_per_s": 1.0}));
    let expected = "\
CONTEXT             NODE  EVENTS/S
/                   n1           1
  region:1          n1           1
    room:2          n1           1
    room:10         n1           1
  region:10/room:0  n1           1";
    assert_eq!(render_tree(&json!({"entries": entries})), expected);
}
