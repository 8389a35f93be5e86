//! An owner's upgrade may change all that it owns. So a subtree's state fits only owners of the versions that it was backed up under.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};
use loom_client::{Path, Session};
use loom_protocol::backup::{
    DEPARTURE, HAS_TABLES, LINEAGE, LINK, Lineage, Link, OWNER, Owner, Step, VERSION, WAS_DELETED,
};
use loom_protocol::schema::{Build, Kind, ROOT, Remembered, UPGRADE};
use serde::de::IgnoredAny;
use serde_json::json;

use super::call;
use super::consent::Consent;
use super::file::Header;
use super::selection::Selection;

/// A subtree's backup does not depend on its owners' shards.
const ASK_FOR: Duration = Duration::from_secs(2);
/// Longer than a failover of the root shard.
const ASK_ROOT_FOR: Duration = Duration::from_secs(10);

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

/// Whether there are shared tables, and the cluster's lineage, as far as `/` tells. No backup fails for want of those.
pub(super) async fn ask_root(session: &Session, is_in_reach: bool) -> (Option<bool>, Lineage) {
    let (root, patience) = (&Path::root(), if is_in_reach { ASK_ROOT_FOR } else { ASK_FOR });
    let (has_tables, lineage) = tokio::join!(
        tokio::time::timeout(patience, call(session, root, HAS_TABLES, &())),
        tokio::time::timeout(patience, call(session, root, LINEAGE, &()))
    );
    (has_tables.ok().and_then(Result::ok), lineage.ok().and_then(Result::ok).flatten())
}

fn version_in_backup(selection: &Selection, owner: &Path) -> u32 {
    selection.version_of_owner(owner).or_else(|| versions_of(owner, &selection.kinds).pop_first()).unwrap_or(1)
}

fn missed_upgrade(selection: &Selection, owner: &Path, is: u32) -> Option<String> {
    let (root, was) = (&selection.header.root, version_in_backup(selection, owner));
    (was != is).then(|| {
        format!(
            "{root} may be from version {was} of {owner}, and this cluster has version {is}. Whatever the upgrade of \
             {owner} does to the contexts that it owns may not be done to the restored ones."
        )
    })
}

/// A sentence for each owner whose upgrade the subtree may miss. One that is still due can run at any moment of the restore.
pub(super) fn missed_upgrades(selection: &Selection, cluster: &Remembered) -> Vec<String> {
    let is_deploying = BTreeSet::from_iter(cluster.running.values()).len() > 1;
    let kinds = if is_deploying { &cluster.kinds } else { &cluster.build.kinds };
    let missed = |owner: Path| missed_upgrade(selection, &owner, versions_of(&owner, kinds).pop_last()?);
    of(&selection.header.root).filter_map(missed).collect()
}

/// The owners as they will be once the upgrades that are due in a build of these `kinds` have run.
pub(super) async fn survey(session: &Session, root: &Path, kinds: &[Kind]) -> Result<BTreeMap<Path, Owner>> {
    let mut owners = BTreeMap::new();
    for path in of(root) {
        let version = versions_of(&path, kinds).pop_last().unwrap_or(1);
        owners.insert(path.clone(), Owner { version, ..call(session, &path, OWNER, &()).await? });
    }
    Ok(owners)
}

/// Has owners list a loaded subtree, and asks first about whatever has become of them since the restore began.
pub(super) struct Linker<'a> {
    pub(super) session: &'a Session,
    pub(super) selection: &'a Selection,
    pub(super) build: &'a Build,
    pub(super) consent: &'a Consent,
    /// As the operator has agreed to them. It is empty if an earlier release has begun the restore.
    pub(super) agreed: RefCell<BTreeMap<Path, Owner>>,
}

impl Linker<'_> {
    pub(super) async fn link(&self, to: &Path, event: &str, step: Step<Path>) -> Result<()> {
        loop {
            let owners = self.agreed.borrow().clone();
            let link = Link { owners, to: to.clone(), event: event.into(), step: step.clone() };
            if call(self.session, &Path::root(), LINK, &link).await? {
                return Ok(());
            }
            self.review().await?;
        }
    }

    async fn doubling_of(&self, owner: &Path, id: Option<u64>) -> Result<Option<String>> {
        Ok(match call::<Option<Path>>(self.session, owner, DEPARTURE, &id).await? {
            Some(now_at) => Some(format!("{owner} is now {now_at}, and would exist twice.")),
            None if id.is_none() || call(self.session, owner, WAS_DELETED, &id).await? => None,
            None => Some(format!(
                "{owner} has gone since the restore began. If it has changed owner, it would exist twice."
            )),
        })
    }

    pub(super) async fn review(&self) -> Result<()> {
        let (mut owners, mut harms) = (self.agreed.borrow().clone(), Vec::new());
        for path in of(&self.selection.header.root) {
            let (then, mut now) = (owners.get(&path).copied(), call::<Owner>(self.session, &path, OWNER, &()).await?);
            let version = then.map_or_else(|| version_in_backup(self.selection, &path), |then| then.version);
            if now.id.is_none() {
                now.version = version;
            } else if now.version != version {
                harms.extend(missed_upgrade(self.selection, &path, now.version));
            }
            let is_gone = then.map_or(now.id.is_none(), |then| then.id.is_some() && then.id != now.id);
            // The directory of names keeps one with a unique name from existing twice.
            if is_gone && path.last().and_then(|(kind, _)| self.build.kind(kind)).is_some_and(|kind| !kind.unique) {
                harms.extend(self.doubling_of(&path, then.and_then(|it| it.id)).await?);
            }
            owners.insert(path, now);
        }
        self.consent.ask(harms)?;
        self.agreed.replace(owners);
        Ok(())
    }
}

/// What the operator must know if the subtree would not find the shared tables that it had, or may have had.
pub(super) async fn missing_tables(session: &Session, header: &Header, build: &Build) -> Result<Option<String>> {
    let reads_any = build.kinds.iter().flat_map(|kind| kind.fields.values()).any(|field| field.shape == "shared");
    let (root, needs_them) = (&header.root, header.has_tables.unwrap_or(reads_any) && !header.root.is_root());
    let are_missing = needs_them && !call::<bool>(session, &Path::root(), HAS_TABLES, &()).await?;
    let had = if header.has_tables.is_some() { "had" } else { "may have had" };
    Ok(are_missing.then(|| {
        format!(
            "{root} {had} shared tables to read, and this cluster has published none. Its timers would not wait for them."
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
