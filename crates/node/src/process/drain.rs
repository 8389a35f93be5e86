//! `--drain-on-stop` and `--away-on-stop`: a node that is asked to stop first drains itself, or announces its absence, as an operator would have done.

use std::time::Duration;

use anyhow::{Context, bail};
use loom_lane::{OperatorRequest, OperatorResponse};
use loom_protocol::operator::Status;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::node::Node;

const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// The news leaves with the next gossip, which takes no answer.
const TIME_FOR_GOSSIP: Duration = Duration::from_millis(200);

pub(crate) async fn before_stop(node: &Node) {
    if !node.config.drain_on_stop.is_zero() {
        drain_for_a_while(node).await;
    }
    if let seconds @ 1.. = node.config.away_on_stop_s {
        match ask(node, true, "away", json!({"node": node.config.settings.identity.name, "seconds": seconds})).await {
            Ok(answer) if answer.status == 200 => sleep(TIME_FOR_GOSSIP).await,
            answer => tracing::warn!(why = ?answer.map(|it| it.body), "stopping without having announced it"),
        }
    }
}

/// Returns when the node is drained, when it can't be, or when its time is up. The stop is safe in every case.
async fn drain_for_a_while(node: &Node) {
    tracing::info!("stopping: draining first");
    let outcome = tokio::select! {
        outcome = drain(node) => outcome.map_err(|why| why.to_string()),
        () = until_last(node) => Err("no other node takes work".into()),
        () = sleep(node.config.drain_on_stop) => Err("the time of --drain-on-stop is up".into()),
    };
    match outcome {
        Ok(()) => tracing::info!("drained"),
        Err(why) => tracing::warn!("stopping without a full drain: {why}"),
    }
}

async fn drain(node: &Node) -> anyhow::Result<()> {
    loop {
        let answer = ask(node, true, "drain", json!({"node": node.config.settings.identity.name})).await?;
        match answer.status {
            200 => return Ok(()),
            // A large drain outlasts one request, and replicas that are away may come back.
            429 | 503 => sleep(LOOK_INTERVAL).await,
            _ => bail!("{}", answer.body["error"]["message"].as_str().unwrap_or_default()),
        }
    }
}

/// When a whole cluster is stopped at once, its nodes would otherwise all wait for each other.
async fn until_last(node: &Node) {
    loop {
        sleep(LOOK_INTERVAL).await;
        if let Ok(answer) = ask(node, false, "status", json!({})).await
            && let Ok(status) = serde_json::from_value::<Status>(answer.body)
            && status.nodes.iter().all(|node| node.state != "up")
        {
            return;
        }
    }
}

async fn ask(node: &Node, changes: bool, endpoint: &str, arguments: Value) -> anyhow::Result<OperatorResponse> {
    let request = OperatorRequest { subject: String::new(), changes, endpoint: endpoint.into(), arguments };
    let write = node.ask(request).await.context("the first lane has stopped")?;
    Ok(tokio::task::spawn_blocking(write).await?)
}
