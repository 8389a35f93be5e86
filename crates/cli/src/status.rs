//! `loom status`: the cluster at a glance.

use anyhow::Result;
use clap::Args;
use console::style;
use serde_json::Value;

use crate::connection::Connection;
use crate::screen::{Column, Form, Screen, count, rows, table, text};

pub(crate) const NODE_COLUMNS: &[Column] = &[
    Column("NODE", "name", Form::Text),
    Column("STATE", "state", Form::State),
    Column("ADDRESS", "address", Form::Text),
    Column("MACHINE", "machine", Form::Text),
    Column("CONTEXTS", "contexts", Form::Count),
    Column("EVENTS/S", "events_per_s", Form::Count),
    Column("LOAD", "load", Form::Percent),
    Column("CPU", "cpu", Form::Percent),
    Column("RESIDENT", "resident_bytes", Form::Bytes),
];

const SHARD_COLUMNS: &[Column] = &[
    Column("SHARD", "id", Form::Text),
    Column("STATE", "state", Form::State),
    Column("LEADER", "leader", Form::Text),
    Column("REPLICAS", "copies", Form::Text),
    Column("HEALTHY", "healthy", Form::Text),
    Column("CONTEXTS", "contexts", Form::Count),
    Column("EVENTS/S", "events_per_s", Form::Count),
];

#[derive(Args)]
pub(crate) struct StatusArgs {
    /// List every shard, and not only those in trouble
    #[arg(long)]
    shards: bool,
}

pub(crate) async fn status(args: StatusArgs, cluster: &Connection, screen: Screen) -> Result<()> {
    screen.show(&cluster.operator()?.get("status", &[]).await?, |status| render_status(status, args.shards))
}

fn render_status(status: &Value, all_shards: bool) -> String {
    let is_shown = |shard: &&Value| all_shards || shard["state"] != "serving" || shard["full"] == true;
    let shards: Vec<_> = rows(&status["shards"]).iter().filter(is_shown).map(with_trouble).collect();
    let mut parts = vec![
        format!("{}\n{}", headline(status), reserves(status)).trim_end().into(),
        table(&Vec::from_iter(rows(&status["nodes"]).iter().map(without_unknown_cpu)), NODE_COLUMNS, ""),
    ];
    let drained = rows(&status["nodes"]).iter().filter(|node| node["may_stop"] == true);
    parts.push(
        drained
            .map(|node| format!("{} is drained, and can be stopped.", text(&node["name"])))
            .collect::<Vec<_>>()
            .join("\n"),
    );
    parts.push(table(&shards, SHARD_COLUMNS, ""));
    let unreachable = rows(&status["unreachable"]).iter().map(|entry| {
        format!("{} can't reach {}: {}.", text(&status["node"]), text(&entry["address"]), text(&entry["why"]))
    });
    parts.push(unreachable.collect::<Vec<_>>().join("\n"));
    parts.extend(rows(&status["advice"]).iter().map(text));
    parts.retain(|part| !part.is_empty());
    parts.join("\n\n")
}

/// Only the leader of a shard reports its use of the processor.
fn without_unknown_cpu(node: &Value) -> Value {
    let mut shown = node.clone();
    if node["leads"] == 0 {
        shown["cpu"] = Value::Null;
    }
    shown
}

/// A shard, with the worst that is so of it as its state.
fn with_trouble(shard: &Value) -> Value {
    let mut shown = shard.clone();
    if shard["quorum"] == false {
        shown["state"] = "no quorum".into();
    } else if shard["full"] == true {
        shown["state"] = "full".into();
    }
    shown
}

/// What the cluster could lose, beyond what its replicas allow for.
fn reserves(status: &Value) -> String {
    let headroom = status["capacity"]["spare_machines"].as_u64().map(|spare| match spare {
        0 => "If a machine fails, the others have no room for its load.".into(),
        1 => "The others have room for the load of 1 machine.".into(),
        more => format!("The others have room for the load of {more} machines."),
    });
    let zone =
        status["tolerates_zone"].as_bool().map(|may| if may { "A zone may be lost." } else { "No zone may be lost." });
    let sentences = headroom.into_iter().chain(zone.map(String::from));
    sentences.filter(|_| status["ready"] == true && rows(&status["nodes"]).len() > 1).collect::<Vec<_>>().join(" ")
}

pub(crate) fn headline(status: &Value) -> String {
    let nodes = rows(&status["nodes"]);
    let up = nodes.iter().filter(|node| node["state"] == "up").count();
    if status["founded"] == false {
        return format!(
            "{}: {up} nodes have met. Run `loom init` to found the cluster.",
            style("Not founded").yellow()
        );
    }
    let total = |field: &str| count(nodes.iter().filter_map(|node| node[field].as_f64()).sum());
    let health = match status["tolerates"].as_i64().unwrap_or(0) {
        _ if status["ready"] != true => style("Not ready").red().bold().to_string(),
        _ if status["full_shards"].as_u64() > Some(0) => {
            style("Ready, but some disks are full").red().bold().to_string()
        }
        ..=0 => style("Ready, but no machine may be lost").yellow().bold().to_string(),
        1 => format!("{}, and 1 machine may be lost", style("Ready").green().bold()),
        more => format!("{}, and {more} machines may be lost", style("Ready").green().bold()),
    };
    let (contexts, rate) = (total("contexts"), total("events_per_s"));
    format!("{health}. {up} of {} nodes up, {contexts} contexts, {rate} events/s.", nodes.len())
}

#[test]
fn status_shows_only_the_shards_in_trouble() {
    use serde_json::json;
    console::set_colors_enabled(false);
    let node = |name: &str, state: &str| json!({"name": name, "address": "h:1", "state": state, "contexts": 2500, "events_per_s": 1875.4, "load": 0.2, "cpu": 0.31});
    let shard = |id: &str, state: &str| json!({"id": id, "state": state, "leader": "n1", "copies": ["n1", "n2"]});
    let status = json!({"ready": true, "tolerates": 1, "tolerates_zone": false, "capacity": {"spare_machines": 1},
        "nodes": [node("n1", "up"), node("n2", "down")],
        "shards": [shard("a", "serving"), shard("b", "degraded")], "advice": ["Restart n2."]});
    let expected = "\
Ready, and 1 machine may be lost. 1 of 2 nodes up, 5,000 contexts, 3,751 events/s.
The others have room for the load of 1 machine. No zone may be lost.

NODE  STATE  ADDRESS  MACHINE  CONTEXTS  EVENTS/S  LOAD  CPU  RESIDENT
n1    up     h:1      -           2,500     1,875   20%  31%         -
n2    down   h:1      -           2,500     1,875   20%  31%         -

SHARD  STATE     LEADER  REPLICAS  HEALTHY  CONTEXTS  EVENTS/S
b      degraded  n1      n1, n2    -               -         -

Restart n2.";
    assert_eq!(render_status(&status, false), expected);
}
