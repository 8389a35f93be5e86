//! Whether a build can take over a backup's state.

use anyhow::{Result, anyhow, ensure};
use indicatif::ProgressBar;
use loom_client::Path;
use loom_engine::{StoredArgument, Survey};
use loom_protocol::schema::{Build, Difference, Sort, explain};

use super::selection::Selection;

pub(super) fn check(build: &Build, selection: &Selection) -> Result<()> {
    let Selection { header, kinds, survey, .. } = selection;
    // A cluster also remembers the builds of deploys that were turned back. What ran alone there can run here.
    let ids = build.ids(kinds);
    let ran_alone = !header.running.is_empty() && header.running.iter().all(|id| ids.contains(id));
    let mut differences = Vec::new();
    if !ran_alone {
        differences = build.differences(kinds);
        differences.extend(retired_arguments(build, selection)?);
    }
    for (kind, (version, path)) in &survey.versions {
        if build.kind(kind).is_some_and(|kind| kind.version < *version) {
            differences.push(Difference {
                change: format!("{path} has been upgraded to version {version}, which this build can't read"),
                remedy: "Restore into a build with that version or a later one.".into(),
            });
        }
    }
    differences.dedup();
    ensure!(
        differences.is_empty(),
        "the cluster's build can't take over the backup's state:\n{}\nTo restore it in spite of this, add --force-schema",
        explain(&differences)
    );
    Ok(())
}

/// The arguments that `build` has given up, and the backup has stored. Its author vouched only for the work of that day.
fn retired_arguments(build: &Build, selection: &Selection) -> Result<Vec<Difference>> {
    let mut retired = Vec::new();
    for (argument, path) in &selection.survey.arguments {
        let kind = build.kind(&argument.kind).filter(|kind| kind.methods.contains_key(&argument.method));
        let names = kind.into_iter().flat_map(|kind| kind.names_retiring(&argument.method, &argument.name));
        retired.extend(names.map(|name| (name, argument, path)));
    }
    if retired.is_empty() {
        return Ok(Vec::new());
    }
    // That the backup's cluster has seen a name proves nothing, since its build may have been turned back. So the values decide.
    let mut losses = Survey::of_losses(selection.header.extent(), build.clone());
    for parts in selection.chunks(false, &ProgressBar::hidden())? {
        parts?.iter().try_for_each(|part| losses.add(part)).map_err(|why| anyhow!(why.message))?;
    }
    let difference = |(name, argument, path): (&str, &StoredArgument, &Path)| {
        let is_seen = selection.kinds.iter().any(|old| old.name == argument.kind && old.retires(Sort::Method, name));
        let path = losses.arguments.get(argument).or((!is_seen).then_some(path))?;
        Some(Difference {
            change: format!(
                "`{name}` is retired, but a timer, follow-up, dead letter or task of {path} has a value for it"
            ),
            remedy: "Restore into a build that reads it, and deploy this one once that work has ended.".into(),
        })
    };
    Ok(retired.into_iter().filter_map(difference).collect())
}
