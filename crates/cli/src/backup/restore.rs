//! Loads a backup, after reading all of it once to be sure that it is whole.

use std::fs::File;
use std::io::{BufReader, Seek};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use indicatif::{HumanCount, ProgressBar};
use loom_client::{Encoding, Path, Session};
use loom_protocol::backup::{self, Import};
use loom_protocol::schema::{Build, Kind, Remembered, explain};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::file::{Header, Reader, Totals};
use super::{call, summary};
use crate::connection::Connection;
use crate::screen::Screen;

/// Waking a context looks at all its timers.
const WAKES_PER_EVENT: usize = 128;
const NAMES_AT_ONCE: usize = 256;

#[derive(Args)]
pub(crate) struct RestoreArgs {
    /// A file that `loom backup` wrote
    file: PathBuf,
    /// Only check that the file is whole, and tell what it holds. Needs no cluster
    #[arg(long)]
    check: bool,
    /// Restore it even though the application has another name than it had then
    #[arg(long)]
    renamed: bool,
    /// Restore it even though the cluster's build would lose or misread some of its state
    #[arg(long)]
    force_schema: bool,
}

pub(crate) async fn restore(args: RestoreArgs, cluster: &Connection, screen: Screen) -> Result<()> {
    let name = args.file.display();
    let mut file = File::open(&args.file).with_context(|| format!("can't read {name}"))?;
    let size = Some(file.metadata()?.len());
    let progress =
        |doing| screen.progress(size, "{msg} {wide_bar} {bytes}/{total_bytes} ({eta} left)").with_message(doing);
    let (header, totals, kinds) =
        verify(&file, progress("Checking")).with_context(|| format!("{name} can't be restored"))?;

    if !args.check {
        let schema: Value = cluster.operator()?.get("schema", &[]).await?;
        let (was, is) = (&header.application, schema["title"].as_str().unwrap_or_default());
        ensure!(
            args.renamed || was == is,
            "the backup is of `{was}`, and the cluster runs `{is}`; if they are one, add --renamed"
        );
        let Remembered { build, .. } = cluster.operator()?.get("stored-schema", &[]).await?;
        let differences = build.differences(&kinds);
        ensure!(
            differences.is_empty() || header.running.contains(&build.id()) || args.force_schema,
            "the cluster's build can't take over the backup's state:\n{}\nTo restore it in spite of this, add --force-schema",
            explain(&differences)
        );
        let session = cluster.client(Encoding::Binary).await?.session();
        call::<IgnoredAny>(&session, &header.root, backup::CHECK, &header.layout).await?;
        if !header.root.is_root() && build.kinds.iter().any(|kind| kind.unique) {
            file.rewind()?;
            take_unique_names(&session, &file, &build, progress("Taking names")).await?;
        }
        cluster.operator()?.post::<Value>("stored-schema", &json!({ "kinds": kinds })).await?;
        file.rewind()?;
        let loaded = load(&session, &file, &header, progress("Restoring")).await;
        loaded.context("the restore stopped halfway, so start it again in a new cluster")?;
    }
    screen.show(&summary(&header, &totals), |_| {
        let taken = humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_millis(header.at));
        let opening = if args.check { format!("{name} is whole. It holds") } else { "Restored".into() };
        format!("{opening} {} with {} contexts, as of {taken}.", header.root, HumanCount(totals.contexts))
    })
}

fn verify(file: &File, bar: ProgressBar) -> Result<(Header, Totals, Vec<Kind>)> {
    let (mut reader, header) = Reader::new(BufReader::new(bar.wrap_read(file)))?;
    while reader.chunk()?.is_some() {}
    Ok((header, reader.totals, reader.kinds))
}

/// A subtree's backup lacks the directory of names. No name is taken unless all of them were free a moment before.
async fn take_unique_names(session: &Session, file: &File, build: &Build, bar: ProgressBar) -> Result<()> {
    #[derive(Deserialize)]
    struct Found {
        paths: Vec<Path>,
    }

    let (mut reader, _) = Reader::new(BufReader::new(bar.wrap_read(file)))?;
    let is_unique = |path: &Path| path.last().and_then(|(kind, _)| build.kind(kind)).is_some_and(|kind| kind.unique);
    let mut contexts = Vec::new();
    while let Some(parts) = reader.chunk()? {
        contexts.extend(parts.into_iter().filter(|part| part.exists).map(|part| part.context).filter(is_unique));
    }
    for paths in contexts.chunks(NAMES_AT_ONCE) {
        let find =
            |(kind, name)| session.call::<Found>(&Path::root(), "loom.find", &json!({"kind": kind, "name": name}));
        for (path, found) in paths.iter().zip(Vec::from_iter(paths.iter().filter_map(Path::last).map(find))) {
            if let Some(other) = found.await?.value.paths.iter().find(|other| *other != path) {
                bail!("{path} can't be restored, since {other} has its unique name");
            }
        }
    }
    for paths in contexts.chunks(NAMES_AT_ONCE) {
        let enlist = |path| session.call::<IgnoredAny>(&Path::root(), backup::ENLIST, &json!({ "path": path }));
        for answer in Vec::from_iter(paths.iter().map(enlist)) {
            answer.await?;
        }
    }
    Ok(())
}

async fn load(session: &Session, file: &File, verified: &Header, bar: ProgressBar) -> Result<()> {
    let (mut reader, header) = Reader::new(BufReader::new(bar.wrap_read(file)))?;
    ensure!(header == *verified, "the file changed while it was read");
    let mut sleepers: Vec<Path> = Vec::new();
    while let Some(parts) = reader.chunk()? {
        sleepers.extend(parts.iter().filter(|part| part.sleeps).map(|part| part.context.clone()));
        let import = |parts| Import { stamp: header.stamp, parts };
        spread(session, backup::IMPORT, parts, |part| &part.context, import).await?;
    }

    let mut child = header.root;
    while let Some(owner) = child.parent() {
        call::<IgnoredAny>(session, &owner, backup::ADOPT, &child).await?;
        child = owner;
    }
    sleepers.dedup();
    for paths in sleepers.chunks(WAKES_PER_EVENT) {
        spread(session, backup::WAKE, paths.to_vec(), |path| path, |paths| paths).await?;
    }
    Ok(())
}

/// Sends the items to the first one's shard, and those that it does not own to the next one's, until none is left.
async fn spread<T: Clone, A: Serialize>(
    session: &Session,
    event: &str,
    mut items: Vec<T>,
    path_of: impl Fn(&T) -> &Path,
    arguments: impl Fn(Vec<T>) -> A,
) -> Result<()> {
    while let Some(first) = items.first() {
        let elsewhere: Vec<usize> = call(session, path_of(first), event, &arguments(items.clone())).await?;
        items = elsewhere.into_iter().filter_map(|position| items.get(position).cloned()).collect();
    }
    Ok(())
}
