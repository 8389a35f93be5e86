//! Finds the contexts of a subtree's backup that have changed owner since, and that its restore would double.
//!
//! Their forwarding addresses last only for a retry window, so the whole world is searched.

use std::collections::HashMap;

use anyhow::Result;
use indicatif::ProgressBar;
use loom_client::{Client, Path};
use loom_engine::hallmarks;
use loom_protocol::backup::Stretch;
use loom_protocol::schema::Build;

use super::once_settled;
use super::selection::Selection;
use super::take::read_snapshot;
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
    if sought.is_empty() {
        return Ok(None);
    }
    let note = |found: &mut Vec<String>, stretch: Stretch| {
        for part in stretch.chunks.iter().flatten().filter(|part| !root.contains(&part.context)) {
            let former = hallmarks(part).iter().find_map(|mark| sought.get(mark));
            found.extend(former.map(|former| format!("\n  {former} is now {}", part.context)));
        }
    };
    Ok(match once_settled(async || read_snapshot(client, cluster, &Path::root(), note).await).await {
        Ok(found) if found.is_empty() => None,
        Ok(found) => Some(format!(
            "Contexts have left {root} since the backup:{}\nEach would exist twice, with all that it holds. There are {} in all.",
            found[..found.len().min(MOST_NAMED)].concat(),
            found.len()
        )),
        Err(error) => Some(format!(
            "Any context that has left {root} since the backup would exist twice, and the world can't be searched for \
             those: {error:#}."
        )),
    })
}
