//! `loom why`: what the slowest calls spent their time on.

use anyhow::{Result, ensure};
use clap::Args;
use loom_client::{Operator, Path};
use serde_json::{Value, json};

use crate::connection::Connection;
use crate::screen::{Column, Form, Screen, count, rows, table, text};

/// Smaller parts of the slowest calls' time are left to `--json`.
const MIN_SHARE: f64 = 0.01;
/// Of more lanes than this, those with the least idle time are shown.
const MAX_LANES: usize = 12;
/// How many calls are followed, each the one that the call before waited for.
const MAX_CHAIN: usize = 8;
/// As far back as the nodes remember.
const MAX_LOOK_BACK: &str = "300";

#[derive(Args)]
pub(crate) struct WhyArgs {
    /// The client of one recent slow call, to explain that call and those that it waited for
    #[arg(requires = "seq", allow_hyphen_values = true)]
    client: Option<String>,
    /// That call's number
    seq: Option<u64>,
    /// Explain only the slow calls at this context and beneath it
    #[arg(long, value_name = "PATH", conflicts_with = "client")]
    context: Option<Path>,
    /// How far back to look, up to 300
    #[arg(long, default_value_t = 60, conflicts_with = "client")]
    seconds: u32,
    /// How many of the very slowest calls to list
    #[arg(long, default_value_t = 5, conflicts_with = "client")]
    limit: u32,
}

pub(crate) async fn why(args: WhyArgs, cluster: &Connection, screen: Screen) -> Result<()> {
    let operator = cluster.operator()?;
    if let (Some(client), Some(seq)) = (args.client, args.seq) {
        return screen.show(&follow(&operator, &client, seq).await?, render_chain);
    }
    let (seconds, limit) = (args.seconds.to_string(), args.limit.to_string());
    let mut query = vec![("seconds", seconds.as_str()), ("limit", &limit)];
    query.extend(args.context.as_ref().map(|context| ("context", context.as_str())));
    screen.show(&operator.get("why", &query).await?, |answer| render_summary(answer, args.context.as_ref()))
}

/// Finds a call, and then each time the call that the last one waited longest for, while that is on record too.
async fn follow(operator: &Operator, client: &str, seq: u64) -> Result<Value> {
    let mut chain: Vec<Value> = Vec::new();
    let mut missing = Value::Null;
    let mut wanted = vec![("client", client.to_owned()), ("seq", seq.to_string())];
    while chain.len() < MAX_CHAIN {
        let mut query: Vec<_> = wanted.iter().map(|(name, value)| (*name, value.as_str())).collect();
        query.push(("seconds", MAX_LOOK_BACK));
        let mut answer: Value = operator.get("why", &query).await?;
        missing = answer["missing"].take();
        let Some(call) = rows(&answer["calls"]).iter().find(|call| !chain.contains(call)) else { break };
        chain.push(call.clone());
        let Some(next) = longest_awaited(call) else { break };
        wanted = next;
    }
    ensure!(
        !chain.is_empty(),
        "no node has a record of that call. Each lane keeps its slowest calls for five minutes, and `loom why` lists some"
    );
    Ok(json!({ "calls": chain, "missing": missing }))
}

/// The query for the other call that this one waited longest for.
fn longest_awaited(call: &Value) -> Option<Vec<(&'static str, String)>> {
    let mut spans: Vec<_> = rows(&call["stages"]).iter().collect();
    spans.sort_by(|a, b| number(&b["ms"]).total_cmp(&number(&a["ms"])));
    spans.into_iter().find_map(|span| {
        let on = span["on"].as_str()?;
        match on.strip_prefix("call ") {
            Some(seq) => Some(vec![("client", call["client"].as_str()?.to_owned()), ("seq", seq.to_owned())]),
            None if on.starts_with("attempt ") && span["cause"] != "other_shard" => {
                Some(vec![("attempt", on.to_owned())])
            }
            None => None,
        }
    })
}

fn render_chain(answer: &Value) -> String {
    let columns = [
        Column("STAGE", "stage", Form::Text),
        Column("CAUSE", "cause", Form::Text),
        Column("NODE", "node", Form::Text),
        Column("TIME", "ms", Form::Milliseconds),
        Column("WAITED FOR", "on", Form::Text),
    ];
    let describe = |call: &Value| {
        let [client, seq, event, context, gateway] =
            ["client", "seq", "event", "context", "gateway"].map(|field| text(&call[field]));
        let (ms, stages) = (number(&call["ms"]), table(rows(&call["stages"]), &columns, ""));
        format!("Call {seq} of {client}, `{event}` at {context}, took {ms:.1} ms at {gateway}.\n{stages}")
    };
    rows(&answer["calls"]).iter().map(describe).collect::<Vec<_>>().join("\n\nIt waited for this one:\n")
}

fn render_summary(answer: &Value, context: Option<&Path>) -> String {
    let slowest = &answer["slowest"];
    let (calls, all) = (count(number(&slowest["calls"])), count(number(&slowest["of_calls"])));
    let mut parts = Vec::new();
    if calls.0 == 0 {
        parts.push(match context {
            Some(context) => format!("No slow call at {context} is on record."),
            None => format!("None of {all} calls was slow."),
        });
    } else {
        let (mean, unattributed) = (number(&slowest["mean_ms"]), number(&slowest["unattributed"]) * 100.0);
        let which = match context {
            Some(context) => format!("{calls} slow calls on record at {context}"),
            None => format!("slowest {calls} of {all} calls"),
        };
        parts.push(format!("The {which} took {mean:.1} ms on average, of which {unattributed:.1}% is unattributed."));
        parts.push(render_causes(rows(&slowest["causes"])));
        parts.push(render_calls(rows(&answer["calls"])));
    }
    parts.extend(answer["lanes"].as_array().map(|lanes| render_lanes(lanes)));
    parts.join("\n\n")
}

fn render_causes(causes: &[Value]) -> String {
    let columns = [
        Column("CAUSE", "cause", Form::Text),
        Column("NODE", "node", Form::Text),
        Column("SHARE", "share", Form::Percent),
        Column("MEAN", "mean_ms", Form::Milliseconds),
        Column("", "meaning", Form::Text),
    ];
    let shown = causes.iter().take_while(|cause| number(&cause["share"]) >= MIN_SHARE).count();
    table(&causes[..shown.max(causes.len().min(3))], &columns, "")
}

fn render_calls(calls: &[Value]) -> String {
    let columns = [
        Column("CLIENT", "client", Form::Text),
        Column("SEQ", "seq", Form::Text),
        Column("EVENT", "event", Form::Text),
        Column("CONTEXT", "context", Form::Text),
        Column("WHEN", "at", Form::Ago),
        Column("TOOK", "ms", Form::Milliseconds),
    ];
    table(calls, &columns, "") + "\n`loom why CLIENT SEQ` explains one of these."
}

fn render_lanes(lanes: &[Value]) -> String {
    let columns = [
        Column("NODE", "node", Form::Text),
        Column("LANE", "lane", Form::Text),
        Column("EVENTS", "events", Form::Percent),
        Column("OTHER WORK", "other_work", Form::Percent),
        Column("ASLEEP", "asleep", Form::Percent),
        Column("NO CORE", "core", Form::Percent),
        Column("STALLED", "stalled", Form::Percent),
        Column("STOLEN", "stolen", Form::Percent),
        Column("OTHER PROCESSES", "other_processes", Form::Percent),
        Column("FLUSH", "mean_flush_ms", Form::Milliseconds),
        Column("LONGEST", "longest_flush_ms", Form::Milliseconds),
    ];
    let mut shown = lanes.to_vec();
    for lane in &mut shown {
        for (column, activities) in [
            ("events", &["events"][..]),
            ("other_work", &["clients", "peers", "replication", "control"]),
            ("asleep", &["idle"]),
            ("core", &["core"]),
            ("stalled", &["blocked", "paused"]),
        ] {
            lane[column] = activities.iter().map(|activity| number(&lane["time"][activity])).sum::<f64>().into();
        }
    }
    if shown.len() <= MAX_LANES {
        return table(&shown, &columns, "");
    }
    shown.sort_by(|a, b| number(&a["asleep"]).total_cmp(&number(&b["asleep"])));
    format!("{}\nThese are the busiest of {} lanes.", table(&shown[..MAX_LANES], &columns, ""), lanes.len())
}

fn number(value: &Value) -> f64 {
    value.as_f64().unwrap_or(0.0)
}
