//! Finds the contexts of a subtree's backup that have changed owner since, and that its restore would double. That goes for its
//! owners too, which the restore would create again.
//!
//! Their forwarding addresses last only for a retry window, so the whole world is searched.

use std::collections::HashMap;

use anyhow::Result;
use indicatif::ProgressBar;
use loom_client::{Client, Path};
use loom_engine::hallmarks;
use loom_protocol::backup::{PROBE, Stretch};
use loom_protocol::schema::Build;

use super::selection::Selection;
use super::take::read_snapshot;
use super::{call, once_settled, owners};
use crate::connection::Connection;

const MOST_NAMED: usize = 20;

/// What the operator must know of them, if there are any or the search fails.
pub(super) async fn find(
    client: &Client,
    cluster: &Connection,
    selection: &Selection,
    build: &Build,
) -> Result<Option<String>> {
    // A unique name that is taken refuses the restore, and Loom's own kinds never change owner.
    let is_sought = |path: &Path| path.last().and_then(|(kind, _)| build.kind(kind)).is_some_and(|kind| !kind.unique);
    let (root, mut sought) = (&selection.header.root, HashMap::new());
    for parts in selection.chunks(true, &ProgressBar::hidden())? {
        for part in parts?.iter().filter(|part| is_sought(&part.context)) {
            sought.extend(hallmarks(part).into_iter().map(|mark| (mark, part.context.clone())));
        }
    }
    let of_owners = &selection.surroundings.hallmarks;
    sought.extend(of_owners.iter().filter(|(_, owner)| is_sought(owner)).cloned());
    // Any namesake that has changed owner may be a missing owner which the file lacks.
    let mut missing = Vec::new();
    for owner in owners::of(root).filter(|owner| is_sought(owner) && of_owners.iter().all(|(_, it)| it != owner)) {
        if !call::<bool>(&client.session(), &owner, PROBE, &()).await? {
            missing.push(owner);
        }
    }
    if sought.is_empty() && missing.is_empty() {
        return Ok(None);
    }
    let note = |found: &mut Vec<String>, stretch: Stretch| {
        for part in stretch.chunks.iter().flatten().filter(|part| !root.contains(&part.context)) {
            let marks = hallmarks(part);
            let namesake = missing.iter().find(|owner| marks.len() > 1 && owner.last() == part.context.last());
            found.extend(namesake.map(|owner| format!("\n  {owner} may now be {}", part.context)));
            let former = marks.iter().find_map(|mark| sought.get(mark)).filter(|former| **former != part.context);
            found.extend(former.map(|former| format!("\n  {former} is now {}", part.context)));
        }
    };
    Ok(match once_settled(async || read_snapshot(client, cluster, &Path::root(), note).await).await {
        Ok(found) if found.is_empty() => None,
        Ok(found) => Some(format!(
            "Contexts in or above {root} have changed owner since the backup:{}\nEach would exist twice. There are {} in all.",
            found[..found.len().min(MOST_NAMED)].concat(),
            found.len()
        )),
        Err(error) => Some(format!(
            "Any context that has left {root} since the backup would exist twice, and the world can't be searched for \
             those: {error:#}."
        )),
    })
}
