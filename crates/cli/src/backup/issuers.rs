//! Takes a cluster's issuers of tokens into a backup, and from there into another cluster. The backup's contexts, bans and retry
//! records are of the subjects and roles that those gave.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use loom_client::Operator;
use serde::Deserialize;
use serde_json::json;

use super::PATIENCE;

const ASK_EVERY: Duration = Duration::from_millis(100);

#[derive(Default, Deserialize)]
#[serde(default)]
struct Answer {
    issuers: Vec<String>,
    contradiction: Option<String>,
    logged: bool,
}

pub(super) async fn of_cluster(operator: &Operator) -> Result<Vec<String>> {
    match operator.get::<Answer>("issuers", &[]).await {
        Err(error) if error.code() == Some("no_such_endpoint") => Ok(Vec::new()),
        answer => Ok(answer?.issuers),
    }
}

/// Fails, with nothing changed, if the cluster would take the backup's callers for others.
pub(super) async fn vet(operator: &Operator, issuers: &[String]) -> Result<()> {
    offer(operator, issuers, true).await.map(drop)
}

/// Returns once the cluster holds all its nodes to them.
pub(super) async fn restore(operator: &Operator, issuers: &[String]) -> Result<()> {
    let start = Instant::now();
    while !offer(operator, issuers, false).await? {
        ensure!(start.elapsed() < PATIENCE, "the root shard has not recorded the backup's issuers");
        tokio::time::sleep(ASK_EVERY).await;
    }
    Ok(())
}

async fn offer(operator: &Operator, issuers: &[String], only_checks: bool) -> Result<bool> {
    if issuers.is_empty() {
        return Ok(true);
    }
    let answer: Answer = operator.post("issuers", &json!({ "issuers": issuers, "check": only_checks })).await?;
    if let Some(contradiction) = answer.contradiction {
        bail!(
            "compared with the backup's cluster, {contradiction}. Give the entry that cluster's prefix and roles, or keep its \
             own if that is meant. Either way, give it a `revision` that is higher than in both clusters"
        );
    }
    Ok(answer.logged)
}
