//! Takes a cluster's bans into a backup, and from there into another cluster.

use anyhow::Result;
use indicatif::HumanCount;
use loom_client::Operator;
use loom_cluster::Directory;
use loom_protocol::operator::Ban;
use serde::de::IgnoredAny;
use serde_json::json;

/// Those that were not lifted. This machine's clock has no say in which have ended.
pub(super) fn of_directory(directory: &Directory) -> Vec<Ban> {
    let unlifted = directory.bans().filter(|ban| ban.until_ms > 0);
    unlifted.map(|ban| Ban { subject: ban.subject.to_string(), until: Some(ban.until_ms) }).collect()
}

/// Fails, with nothing changed, if the cluster would refuse them.
pub(super) async fn vet(operator: &Operator, bans: &[Ban]) -> Result<()> {
    if !bans.is_empty() {
        operator.post::<IgnoredAny>("bans/restore", &json!({ "bans": bans, "check": true })).await?;
    }
    Ok(())
}

/// Returns once every running node enforces them.
pub(super) async fn restore(operator: &Operator, bans: &[Ban]) -> Result<()> {
    if !bans.is_empty() {
        operator.post::<IgnoredAny>("bans/restore", &json!({ "bans": bans })).await?;
    }
    Ok(())
}

/// The end of a sentence about what a backup holds.
pub(super) fn mention(bans: &[Ban]) -> String {
    if bans.is_empty() { String::new() } else { format!(" and {} bans", HumanCount(bans.len() as u64)) }
}
