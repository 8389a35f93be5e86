//! An owner's upgrade may change all that it owns. So a subtree's state fits only owners of the versions that it was backed up under.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};
use loom_client::{Path, Session};
use loom_protocol::backup::{HAS_TABLES, VERSION};
use loom_protocol::schema::{Kind, ROOT, Remembered, UPGRADE};
use serde::de::IgnoredAny;
use serde_json::json;

use super::call;
use super::selection::Selection;

/// A subtree's backup does not depend on its owners' shards.
const ASK_FOR: Duration = Duration::from_secs(2);

/// From the nearest on.
pub(super) fn of(root: &Path) -> impl Iterator<Item = Path> + use<> {
    std::iter::successors(root.parent(), Path::parent)
}

fn versions_of(path: &Path, kinds: &[Kind]) -> BTreeSet<u32> {
    let name = path.last().map_or(ROOT, |(kind, _)| kind);
    kinds.iter().filter(|kind| kind.name == name).map(|kind| kind.version).collect()
}

/// The versions of the owners that answer, of those whose kinds have had several.
pub(super) async fn ask_versions(session: &Session, root: &Path, kinds: &[Kind]) -> BTreeMap<Path, u32> {
    let mut versions = BTreeMap::new();
    for owner in of(root).filter(|owner| versions_of(owner, kinds).len() > 1) {
        if let Ok(Ok(answer)) = tokio::time::timeout(ASK_FOR, session.call(&owner, VERSION, &())).await {
            versions.insert(owner, answer.value);
        }
    }
    versions
}

/// A sentence for each owner whose upgrade the subtree may miss. One that is still due can run at any moment of the restore.
pub(super) fn missed_upgrades(selection: &Selection, cluster: &Remembered) -> Vec<String> {
    let root = &selection.header.root;
    let is_deploying = BTreeSet::from_iter(cluster.running.values()).len() > 1;
    let missed = |owner: Path| {
        let is = *versions_of(&owner, if is_deploying { &cluster.kinds } else { &cluster.build.kinds }).last()?;
        let earliest = || versions_of(&owner, &selection.kinds).pop_first();
        let was = selection.version_of_owner(&owner).or_else(earliest).unwrap_or(1);
        (was != is).then(|| {
            format!(
                "{root} may be from version {was} of {owner}, and this cluster has version {is}. Whatever the upgrade of \
                 {owner} does to the contexts that it owns may not be done to the restored ones."
            )
        })
    };
    of(root).filter_map(missed).collect()
}

/// What the operator must know if the subtree would not find the shared tables that it had.
pub(super) async fn missing_tables(session: &Session, Selection { header, .. }: &Selection) -> Result<Option<String>> {
    let (root, needs_them) = (&header.root, header.has_tables && !header.root.is_root());
    let are_missing = needs_them && !call::<bool>(session, &Path::root(), HAS_TABLES, &()).await?;
    Ok(are_missing.then(|| {
        format!(
            "{root} had shared tables to read, and this cluster has published none. Its timers would not wait for them."
        )
    }))
}

/// Runs the owners' upgrades that are due, as their next events would. The subtree has had them, and must not be there yet.
pub(super) async fn upgrade(session: &Session, root: &Path, kinds: &[Kind]) -> Result<()> {
    for owner in Vec::from_iter(of(root)).iter().rev() {
        let Some(latest @ 2..) = versions_of(owner, kinds).pop_last() else { continue };
        if (1..latest).contains(&call(session, owner, VERSION, &()).await?) {
            let upgraded = call::<IgnoredAny>(session, owner, UPGRADE, &json!({})).await;
            upgraded.with_context(|| format!("{owner} must be upgraded first"))?;
        }
    }
    Ok(())
}
