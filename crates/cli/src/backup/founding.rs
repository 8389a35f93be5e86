//! Keeps callers out while a whole world is restored. In a cluster that the restore founds itself, none ever sees the world
//! empty or half loaded.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use loom_client::{Operator, Path, Session};
use loom_protocol::backup::{PROGRESS, Progress, Restore, Source};
use loom_protocol::schema::Build;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{PATIENCE, call, mixing};
use crate::change::{await_readiness, id_advice};

const ASK_EVERY: Duration = Duration::from_millis(100);

/// Founds a cluster that serves nobody, unless there is one already. It would admit no other build, so that is checked first.
pub(super) async fn found(operator: &Operator, tolerate: u8, check: impl Fn(&Build) -> Result<()>) -> Result<()> {
    #[derive(Deserialize)]
    struct Node {
        build: Build,
        backup_layout: u32,
    }
    let status: Value = operator.get("status", &[]).await?;
    if status["cluster"].is_null() {
        let unknown = "these nodes need the `loom` command of their own release for a restore";
        let Node { build, backup_layout } = operator.get("build", &[]).await.context(unknown)?;
        ensure!(backup_layout == loom_engine::BACKUP_LAYOUT, unknown);
        check(&build)?;
        let founded = operator.post::<Value>("init", &json!({ "tolerate": tolerate, "restoring": true })).await;
        founded.context("no cluster could be founded for the restore")?;
        await_readiness(operator).await?;
    }
    Ok(())
}

/// Returns once no running node serves any call but the restore's.
pub(super) async fn close(operator: &Operator, session: &Session, restore: &Restore) -> Result<()> {
    set_restoring(operator, true).await.context("callers can't be kept out")?;
    // This command may have been paused.
    if !is_noted(session, &restore.extent.root).await? {
        open(operator).await?;
        bail!("another command has resumed this restore");
    }
    Ok(())
}

pub(super) async fn is_closed(operator: &Operator) -> Result<bool> {
    Ok(operator.get::<Value>("status", &[]).await?["restoring"] == true)
}

/// Whether the restore from this source was interrupted just before its last step.
pub(super) async fn only_awaits_opening(operator: &Operator, session: &Session, source: &Source) -> Result<bool> {
    let root = &source.extent.root;
    Ok(mixing::overlapping(session, root).await?.contains(source)
        && !is_noted(session, root).await?
        && is_closed(operator).await?)
}

async fn is_noted(session: &Session, root: &Path) -> Result<bool> {
    Ok(call::<Option<Progress>>(session, root, PROGRESS, &()).await?.is_some())
}

/// Lets callers in. Returns what the operator is to do with the cluster's id.
pub(super) async fn open(operator: &Operator) -> Result<String> {
    let advice =
        "the world is restored, but may still be closed. To open it, post {\"restoring\":false} to /v1/restoring";
    set_restoring(operator, false).await.context(advice)?;
    Ok(id_advice(&operator.get("status", &[]).await?))
}

async fn set_restoring(operator: &Operator, is_restoring: bool) -> Result<()> {
    let start = Instant::now();
    loop {
        let told = async {
            let answer: Value = operator.post("restoring", &json!({ "restoring": is_restoring })).await?;
            ensure!(answer["missing"] == json!([]), "these nodes do not answer: {}", answer["missing"]);
            Ok(())
        };
        match told.await {
            Err(_) if start.elapsed() < PATIENCE => tokio::time::sleep(ASK_EVERY).await,
            outcome => return outcome,
        }
    }
}
