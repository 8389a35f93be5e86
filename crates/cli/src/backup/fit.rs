//! Whether a build can take over a backup's state.

use anyhow::{Result, ensure};
use loom_engine::StoredArgument;
use loom_protocol::schema::{Build, Difference, Kind, explain};

use super::selection::Selection;

pub(super) fn check(build: &Build, selection: &Selection) -> Result<()> {
    let Selection { header, kinds, survey, .. } = selection;
    // A cluster also remembers the builds of deploys that were turned back. What ran alone there can run here.
    let ids = build.ids(kinds);
    let ran_alone = !header.running.is_empty() && header.running.iter().all(|id| ids.contains(id));
    let mut differences = Vec::new();
    if !ran_alone {
        differences = build.differences(kinds);
        for (argument, path) in &survey.arguments {
            let retired = build.kind(&argument.kind).and_then(|kind| retired_since(kind, argument, kinds));
            differences.extend(retired.map(|name| Difference {
                change: format!(
                    "`{name}` is retired, but a timer, follow-up, dead letter or task of {path} has a value for it"
                ),
                remedy: "Restore into a build that reads it, and deploy this one once that work has ended.".into(),
            }));
        }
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

/// The name by which `kind` has given up what the backup has stored. Its author vouched only for the work of that day.
fn retired_since<'a>(kind: &'a Kind, argument: &StoredArgument, earlier: &[Kind]) -> Option<&'a String> {
    kind.methods.get(&argument.method)?;
    let is_gone = kind.drops_argument(&argument.method, &argument.name);
    let place = format!("{}.{}", argument.method, argument.name);
    let is_new = |name: &String| !earlier.iter().any(|old| old.name == kind.name && old.retired.contains(name));
    kind.retired.iter().find(|&name| {
        let is_within = name.strip_prefix(&place).is_some_and(|rest| rest.is_empty() || rest.starts_with(['.', '[']));
        (is_within || *name == argument.method) && (is_gone || is_new(name))
    })
}
