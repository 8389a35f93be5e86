//! `loom top`: the contexts and the events that cost most.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use console::Term;
use loom_client::{Operator, Path};
use serde_json::{Value, json};

use crate::connection::Connection;
use crate::screen::{Column, Form, Screen, rows, table, text};
use crate::status::{NODE_COLUMNS, headline};

const CONTEXT_COLUMNS: &[Column] = &[
    Column("CONTEXT", "context", Form::Text),
    Column("NODE", "node", Form::Text),
    Column("CPU", "cores", Form::Cores),
    Column("EVENTS/S", "events_per_s", Form::Rate),
    Column("MOSTLY", "event", Form::Text),
];

const EVENT_COLUMNS: &[Column] = &[
    Column("KIND", "kind", Form::Text),
    Column("EVENT", "event", Form::Text),
    Column("ORIGIN", "origin", Form::Text),
    Column("CPU", "cores", Form::Cores),
    Column("EACH", "mean_ms", Form::Milliseconds),
    Column("CALLS/S", "calls_per_s", Form::Rate),
    Column("RUNS/S", "runs_per_s", Form::Rate),
    Column("REJECTED/S", "rejections_per_s", Form::Rate),
    Column("LOGGED/S", "logged_bytes_per_s", Form::Bytes),
];

#[derive(Args)]
#[command(after_help = "CPU is the time in handlers over the last few seconds, where 100% is one core.")]
pub(crate) struct TopArgs {
    /// List only the contexts in this subtree, and no events
    #[arg(conflicts_with = "by")]
    context: Option<Path>,
    /// List only the one or the other [default: both]
    #[arg(long, value_parser = ["context", "event"])]
    by: Option<String>,
    /// What comes first. Logged bytes are known only by event
    #[arg(long, default_value = "time", value_parser = ["time", "calls", "bytes"])]
    sort: String,
    /// How many rows each list has
    #[arg(long, default_value_t = 10)]
    limit: usize,
    /// The time between updates
    #[arg(long, default_value = "2s", value_parser = loom_durations::parse)]
    every: Duration,
    /// Print once and stop, as when the output is not a terminal
    #[arg(long)]
    once: bool,
}

pub(crate) async fn top(args: TopArgs, cluster: &Connection, screen: Screen) -> Result<()> {
    let (operator, terminal) = (cluster.operator()?, Term::stdout());
    let mut latest = Ok(look(&args, &operator).await?);
    let is_live = !args.once && terminal.is_term();
    loop {
        if is_live && !screen.json {
            terminal.clear_screen()?;
        }
        match &latest {
            Ok(view) => screen.show(view, render)?,
            // A failing node is just when someone is watching.
            Err(error) => eprintln!("{error:#}; trying again"),
        }
        if !is_live {
            return Ok(());
        }
        tokio::time::sleep(args.every).await;
        latest = look(&args, &operator).await;
    }
}

async fn look(args: &TopArgs, operator: &Operator) -> Result<Value> {
    let only = args.by.as_deref().or(args.context.as_ref().map(|_| "context"));
    let only = only.or((args.sort == "bytes").then_some("event"));
    let limit = args.limit.to_string();
    let ask = async |by: &str| {
        if only.is_some_and(|only| only != by) {
            return Ok(Value::Null);
        }
        let mut query = vec![("by", by), ("sort", &args.sort), ("limit", &limit)];
        query.extend(args.context.as_ref().map(|context| ("context", context.as_str())));
        operator.get("top", &query).await
    };
    let (contexts, events, status) =
        tokio::try_join!(ask("context"), ask("event"), operator.get::<Value>("status", &[]))?;

    let mut nodes = rows(&status["nodes"]).to_vec();
    let rank = |node: &Value| node[if args.sort == "time" { "load" } else { "events_per_s" }].as_f64().unwrap_or(0.0);
    nodes.sort_by(|a, b| rank(b).total_cmp(&rank(a)));
    nodes.truncate(args.limit);
    let mut missing = [rows(&contexts["missing"]), rows(&events["missing"])].concat();
    missing.sort_by_key(text);
    missing.dedup();
    let summary = console::strip_ansi_codes(&headline(&status)).into_owned();
    Ok(
        json!({"summary": summary, "top": contexts["top"], "events": events["events"], "nodes": nodes, "missing": missing}),
    )
}

fn render(view: &Value) -> String {
    let lists = [
        ("top", CONTEXT_COLUMNS, "No context is busy."),
        ("events", EVENT_COLUMNS, "No event has run lately."),
        ("nodes", NODE_COLUMNS, ""),
    ];
    let tables =
        lists.iter().filter_map(|(list, columns, if_empty)| Some(table(view[list].as_array()?, columns, if_empty)));
    std::iter::once(text(&view["summary"])).chain(tables).collect::<Vec<_>>().join("\n\n")
}
