//! Keeps a cluster from being put together out of backups of different moments.
//!
//! Each backup is exact as of its own stamp. Of an event between two stamps, one file has the effects and the other
//! lacks them, so a payment from one region to another could come back at both ends or at neither.

use anyhow::{Result, bail};
use loom_client::{Path, Session};
use loom_protocol::backup::{self, Claim, Progress, Source};
use serde::de::IgnoredAny;

use super::call;

/// Notes the source of a restore that has its note, and refuses it if the cluster has a subtree of another moment.
///
/// The operator may agree to two files that can't be shown to be of one cluster, and to any file if the other subtree
/// has left its address. That may have been deleted, but it may also have changed owner. Returns that question.
pub(super) async fn claim(session: &Session, source: &Source, replaced: Option<Source>) -> Result<Option<String>> {
    let claim = Claim { root: source.extent.root.clone(), source: Some(source.clone()) };
    let (mut mixed, mut departed) = (Vec::new(), Vec::new());
    for other in call::<Vec<Source>>(session, &Path::root(), backup::CLAIM, &claim).await? {
        let undoes_deletion = undoes_deletion(source, &other);
        if (undoes_deletion || other.stamp != source.stamp) && is_there(session, &other.extent.root).await? {
            if undoes_deletion {
                // The source of the subtree around it stands for it too, or no other deletion could be undone.
                release(session, &source.extent.root, replaced).await?;
                let may_be_later = source.stamp != other.stamp && !backup::precedes_all_since(other.stamp);
                return Ok(may_be_later.then(|| {
                    format!(
                        "{} was restored from a rescue, and no stamp tells whether this backup is older. If the old cluster \
                         has run since the rescue, an event between the two may be lost or doubled.",
                        other.extent.root
                    )
                }));
            }
            mixed.push(other);
        } else if other.stamp != source.stamp {
            departed.push(other);
        }
    }
    let differ = |other: &Source| {
        format!(
            "this backup has the stamp {}, and {} was restored from one with the stamp {}. An event between the two \
             would be lost or doubled",
            source.stamp, other.extent.root, other.stamp
        )
    };
    if let Some(other) = mixed.iter().find(|other| other.cluster.is_some() && other.cluster == source.cluster) {
        bail!("{}. Restore one backup of `/`, or take each subtree out of it with --context", differ(other));
    }
    let other = mixed.iter().chain(&departed).next();
    Ok(other.map(|other| format!("The stamps differ: {}, if it touched both.", differ(other))))
}

/// The sources of the restores that have brought any of the subtree at `root` into this cluster before.
pub(super) async fn overlapping(session: &Session, root: &Path) -> Result<Vec<Source>> {
    let mut sources: Vec<Source> = call(session, &Path::root(), backup::SOURCES, &()).await?;
    sources.retain(|other| overlaps(other, root));
    Ok(sources)
}

pub(super) fn overlaps(source: &Source, root: &Path) -> bool {
    source.extent.contains(root) || root.contains(&source.extent.root)
}

/// Takes back the claim of a restore that was refused, or that needs none, and puts back what it has `replaced`.
pub(super) async fn release(session: &Session, root: &Path, replaced: Option<Source>) -> Result<()> {
    let claim = Claim { root: root.clone(), source: replaced };
    call::<IgnoredAny>(session, &Path::root(), backup::CLAIM, &claim).await.map(drop)
}

/// Whether `source` seems to bring back from the same or an older backup what has been deleted within `other`, as a cluster's own backup may.
fn undoes_deletion(source: &Source, other: &Source) -> bool {
    other.cluster == source.cluster && other.extent.contains(&source.extent.root) && source.stamp <= other.stamp
}

/// Whether a restored subtree still exists, or is still being loaded.
async fn is_there(session: &Session, root: &Path) -> Result<bool> {
    // Its note goes only once it exists, so the note is asked for first.
    let progress: Option<Progress> = call(session, root, backup::PROGRESS, &()).await?;
    Ok(progress.is_some() || call(session, root, backup::PROBE, &()).await?)
}
