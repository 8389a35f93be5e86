//! `backup` and `restore`, by way of the events in [`loom_protocol::backup`]; and `rescue`, which reads disks instead.

mod bans;
mod bucket;
mod changes;
mod clocks;
mod consent;
mod destination;
mod disks;
mod doubles;
mod file;
mod fit;
mod founding;
mod history;
mod homes;
mod inspect;
mod issuers;
mod keepers;
mod kinship;
mod mixing;
mod old_nodes;
mod owners;
mod place;
mod rescue;
mod restore;
mod selection;
mod series;
mod shares;
mod side_by_side;
mod spreading;
mod take;

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
pub(crate) use inspect::inspect;
use loom_client::{Error, Path, Session};
use loom_protocol::backup::UNSETTLED;
pub(crate) use rescue::{NotProvenWhole, RescueArgs, rescue};
pub(crate) use restore::{RestoreArgs, restore};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
pub(crate) use series::parse_time;
pub(crate) use take::{BackupArgs, backup, list_contexts};

use self::file::{Header, Totals};

/// Far longer than any failover.
const PATIENCE: Duration = Duration::from_secs(60);
/// How long a subtree's deletion is given to settle, and how often that is asked.
const SETTLING: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_millis(100);

async fn call<R: DeserializeOwned + 'static>(
    session: &Session,
    to: &Path,
    event: &str,
    args: &impl Serialize,
) -> Result<R> {
    let answer = tokio::time::timeout(PATIENCE, session.call(to, event, args)).await;
    Ok(answer.with_context(|| format!("{to} is not being served; `loom status` says why"))??.value)
}

/// Asks again for as long as a deletion may take to settle.
async fn once_settled<T>(ask: impl AsyncFn() -> Result<T>) -> Result<T> {
    let is_unsettled = |error: &anyhow::Error| error.downcast_ref().and_then(Error::code) == Some(UNSETTLED);
    let start = Instant::now();
    loop {
        match ask().await {
            Err(error) if is_unsettled(&error) && start.elapsed() < SETTLING => tokio::time::sleep(ASK_EVERY).await,
            answer => return answer,
        }
    }
}

/// What scripts are told about a backup.
fn summary(header: &Header, totals: &Totals) -> Value {
    json!({
        "context": header.root,
        "without": header.without,
        "cluster": header.cluster,
        "stamp": header.stamp.to_string(),
        "at": header.at,
        "application": header.application,
        "contexts": totals.contexts,
        "bytes": totals.bytes,
    })
}
