//! The commands that change a cluster's shape.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use clap::{Args, ValueEnum};
use loom_client::{Operator, Path};
use loom_protocol::operator::Status;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::connection::Connection;
use crate::screen::{Column, Form, Screen, rows, table};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const READY_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Args)]
pub(crate) struct InitArgs {
    /// How many machines may be lost at once: 2 needs five machines, 1 needs three, 0 needs one
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(..=2))]
    tolerate: u8,
}

pub(crate) async fn init(args: InitArgs, cluster: &Connection, screen: Screen) -> Result<()> {
    let operator = cluster.operator()?;
    let spinner = screen.spinner("Founding the cluster".into());
    // If any of the nodes knows of a cluster, this finds it, and it then refuses.
    operator.status().await?;
    operator.init(Some(args.tolerate)).await?;
    let status = await_readiness(&operator).await?;
    drop(spinner);
    screen.show(&status, |status| {
        format!("The cluster is ready, with {} nodes.\n{}", rows(&status["nodes"]).len(), id_advice(status))
    })
}

/// Returns the status of a cluster that has just been founded.
pub(crate) async fn await_readiness(operator: &Operator) -> Result<Value> {
    let ready = async {
        loop {
            match operator.get::<Value>("status", &[]).await {
                Ok(status) if status["ready"] == true => return status,
                _ => sleep(POLL_INTERVAL).await,
            }
        }
    };
    timeout(READY_TIMEOUT, ready).await.context("founded, but not yet ready; `loom status` says why")
}

/// What to do with the id in a cluster's status.
pub(crate) fn id_advice(status: &Value) -> String {
    format!(
        "Its id is {}. Give that to every node, as --cluster or as `cluster.id` among its keys. Secure nodes need it to serve players.",
        status["cluster"].as_str().unwrap_or_default()
    )
}

pub(crate) async fn move_context(context: &Path, node: &str, cluster: &Connection, screen: Screen) -> Result<()> {
    let spinner = screen.spinner(format!("Moving {context} to {node}"));
    let answer = cluster.operator()?.post("move", &json!({"context": context, "node": node})).await?;
    drop(spinner);
    screen.show(&answer, |answer| {
        format!("{context} is on {node}. Its events waited {:.1} ms.", answer["pause_ms"].as_f64().unwrap_or(0.0))
    })
}

pub(crate) async fn drain(node: &str, cluster: &Connection, screen: Screen) -> Result<()> {
    let operator = cluster.operator()?;
    let bar =
        screen.progress(Some(0), "Draining {msg} {wide_bar} {percent}% ({elapsed})").with_message(node.to_owned());
    // What is left is the shards that the node leads, and the replicas that it has.
    let follow = async {
        loop {
            let status = operator.get::<Value>("status", &[]).await.unwrap_or_default();
            if let Some(row) = rows(&status["nodes"]).iter().find(|row| row["name"] == node) {
                let left: u64 = ["leads", "copies"].iter().filter_map(|field| row[field].as_u64()).sum();
                let total = bar.length().unwrap_or(0).max(left);
                bar.set_length(total);
                bar.set_position(total - left);
            }
            sleep(POLL_INTERVAL).await;
        }
    };
    let request = json!({"node": node});
    let answer = tokio::select! {
        answer = operator.post("drain", &request) => answer?,
        never = follow => never,
    };
    drop(bar);
    screen.show(&answer, |answer| match answer["copies"].as_u64().unwrap_or(0) {
        0 => format!("{node} is drained, and can be stopped."),
        left => format!(
            "{node} is drained, and can be stopped. It keeps {left} replicas that no other machine could take, so the \
             cluster will tolerate fewer losses without it."
        ),
    })
}

#[derive(Args)]
pub(crate) struct AwayArgs {
    /// Its name
    node: String,
    /// The longest that it will be down, up to an hour. 0s takes an announcement back
    #[arg(long = "for", value_name = "TIME", default_value = "5m", value_parser = loom_durations::parse)]
    time: Duration,
}

pub(crate) async fn away(AwayArgs { node, time }: AwayArgs, cluster: &Connection, screen: Screen) -> Result<()> {
    let seconds = time.as_secs_f64().ceil() as u64;
    let answer = cluster.operator()?.post("away", &json!({"node": node, "seconds": seconds})).await?;
    screen.show(&answer, |_| match seconds {
        0 => format!("{node} is not expected to be away."),
        _ => format!(
            "Stop {node} within {seconds} s. Its replicas then wait as long for it, unless another node fails too."
        ),
    })
}

/// Each request plans by the latest figures, so it is repeated for as long as that leaves less to do.
pub(crate) async fn spread(cluster: &Connection, screen: Screen) -> Result<()> {
    const ROUNDS_WITHOUT_HEADWAY: u32 = 4;
    let (operator, spinner) = (cluster.operator()?, screen.spinner("Spreading".into()));
    let (mut least, mut fruitless) = (u64::MAX, 0);
    let left = loop {
        let answer: Value = operator.post("spread", &json!({})).await?;
        let left = answer["contexts"].as_u64().unwrap_or(0);
        (least, fruitless) = if left < least { (left, 0) } else { (least, fruitless + 1) };
        if left == 0 || fruitless == ROUNDS_WITHOUT_HEADWAY {
            break left;
        }
        spinner.set_message(format!("Spreading: about {left} contexts are to move"));
        sleep(Duration::from_millis(answer["after_ms"].as_u64().unwrap_or(0))).await;
    };
    drop(spinner);
    screen.show(&json!({"contexts": left}), |_| match left {
        0 => "The contexts are spread evenly. For 12 hours only load or a rule moves them.".into(),
        _ => format!(
            "About {left} contexts have not moved. They are pinned, kept with their owners or too small to move one by one, or \
             their moves take long. `loom moves` shows what is still going on."
        ),
    })
}

pub(crate) async fn forget(node: &str, cluster: &Connection, screen: Screen) -> Result<()> {
    let answer = cluster.operator()?.post("forget", &json!({"node": node})).await?;
    screen.show(&answer, |_| format!("{node} is forgotten. If it starts again, it joins like a new node."))
}

#[derive(Args)]
pub(crate) struct LostArgs {
    /// Their names. Name all that are lost at once
    #[arg(required = true)]
    nodes: Vec<String>,
    /// Don't ask first
    #[arg(short, long)]
    yes: bool,
}

/// Replicas hold a declaration only until they restart or have a leader, so this repeats it until their shards serve.
pub(crate) async fn lost(LostArgs { nodes, yes }: LostArgs, cluster: &Connection, screen: Screen) -> Result<()> {
    let names = nodes.join(", ");
    let operator = cluster.operator()?;
    if !yes {
        let status: Status = operator.get("status", &[]).await?;
        let others =
            Vec::from_iter(status.nodes.into_iter().map(|node| node.name).filter(|name| !nodes.contains(name)));
        screen.confirm(&format!(
            "The cluster will go on without what is on the disks of {names}. If they can be restarted, do that.\n\
             It knows these other nodes: {}. If any has joined since, start that one instead.",
            others.join(", ")
        ))?;
    }
    let began = Instant::now();
    let spinner = screen.spinner("Telling the replicas, and waiting for their shards".into());
    let answer = loop {
        let is_late = began.elapsed() >= READY_TIMEOUT;
        match operator.post::<Value>("lost", &json!({"nodes": nodes})).await {
            Ok(answer) if answer["serving"] == true => break answer,
            Ok(_) if is_late => {
                bail!("the replicas have been told, but some contexts still have no leader. See `loom status`")
            }
            Ok(_) => {}
            Err(error) if is_late || !matches!(error.code(), Some("awaiting_replicas" | "unavailable")) => {
                return Err(error.into());
            }
            Err(error) => spinner.set_message(error.to_string()),
        }
        sleep(POLL_INTERVAL).await;
    };
    spinner.finish_and_clear();
    let verb = if nodes.len() == 1 { "is" } else { "are" };
    screen.show(&answer, |_| format!("{names} {verb} declared lost. `loom status` shows the replicas being replaced."))
}

#[derive(Args)]
pub(crate) struct RulesArgs {
    /// A kind, such as room, or a path. Without it, the rules are listed
    #[arg(requires = "place")]
    target: Option<String>,
    /// Where such contexts may live
    place: Option<Place>,
    /// With pin: the node's name
    #[arg(required_if_eq("place", "pin"))]
    node: Option<String>,
}

#[derive(Clone, Copy, ValueEnum)]
#[value(rename_all = "snake_case")]
enum Place {
    /// Wherever the load is best
    Free,
    /// Always with its owner
    WithOwner,
    /// Away from its owner
    Apart,
    /// On the given node
    Pin,
    /// Remove the rule
    Default,
}

pub(crate) async fn rules(args: RulesArgs, cluster: &Connection, screen: Screen) -> Result<()> {
    let operator = cluster.operator()?;
    let answer = match args.target.zip(args.place.and_then(|place| place.to_possible_value())) {
        Some((target, place)) => {
            let known: Value = operator.get("rules", &[("target", &target)]).await?;
            operator
                .post("rules", &json!({"target": target, "place": place.get_name(), "node": args.node, "version": known["version"]}))
                .await?
        }
        None => operator.get("rules", &[]).await?,
    };
    let columns = [
        Column("TARGET", "target", Form::Text),
        Column("PLACE", "place", Form::Text),
        Column("NODE", "node", Form::Text),
    ];
    screen.show(&answer, |answer| table(rows(&answer["rules"]), &columns, "There are no rules but the author's."))
}
