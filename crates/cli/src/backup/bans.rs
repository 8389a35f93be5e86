//! Takes a cluster's bans into a backup, and from there into another cluster.

use anyhow::Result;
use indicatif::HumanCount;
use loom_client::Operator;
use loom_cluster::{BanRecord, Directive, Directory};
use loom_protocol::operator::Ban;
use serde::de::IgnoredAny;
use serde_json::json;

/// Those that were not lifted, but for the ones that the nodes may have forgotten. The root shard's log keeps those for good.
///
/// No one clock has the say: they had ended both by `now_ms`, and when the cluster made its last ban.
pub(super) fn of_directory(directory: &Directory, now_ms: u64) -> Vec<Ban> {
    let reached_ms = directory.bans().map(|ban| ban.version).max().unwrap_or(0).min(now_ms);
    let lasts = |ban: &&BanRecord| ban.until_ms > 0 && !Directive::Ban((*ban).clone()).has_long_ended(reached_ms);
    let unlifted = directory.bans().filter(lasts);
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

#[test]
fn a_rescue_leaves_out_only_what_has_long_ended_by_two_clocks() {
    const DAY: u64 = 86_400_000;
    let mut directory = Directory::default();
    for (subject, made, until_ms) in [("ended", 1, 2 * DAY), ("lasting", 1, 30 * DAY), ("last", 20, 21 * DAY)] {
        let ban = BanRecord { subject: subject.into(), version: made * DAY, until_ms };
        directory.merge(Default::default(), Directive::Ban(ban).into());
    }
    let kept = |day: u64| Vec::from_iter(of_directory(&directory, day * DAY).into_iter().map(|ban| ban.subject));
    assert_eq!(kept(1000), ["last", "lasting"]);
    assert_eq!(kept(1), ["ended", "last", "lasting"]);
}
