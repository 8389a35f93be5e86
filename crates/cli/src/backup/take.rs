//! Reads a snapshot into a file, which gets its name only once it is whole and on the disk.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufWriter, Seek};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use indicatif::{HumanBytes, HumanCount, ProgressBar};
use loom_client::{Client, Encoding, Error, Operator, Path, Session};
use loom_protocol::backup::{self, Chunk, Opened, Part, Read};
use loom_protocol::schema::Remembered;
use serde_json::Value;

use super::file::{Header, Totals, Writer};
use super::{call, summary};
use crate::connection::Connection;
use crate::screen::Screen;

/// A snapshot lives in the memory of its shards' leaders, so a failover means starting over.
const TRIES: u32 = 5;
const KEEP_EVERY: Duration = Duration::from_millis(backup::LEASE_MS / 5);

#[derive(Args)]
pub(crate) struct BackupArgs {
    /// The file to write
    file: PathBuf,
    /// The root of the subtree to copy
    #[arg(long, default_value = "/")]
    context: Path,
    /// Replace the file if it exists, once the new one is whole
    #[arg(long)]
    force: bool,
}

pub(crate) async fn backup(args: BackupArgs, cluster: &Connection, screen: Screen) -> Result<()> {
    let name = args.file.display();
    ensure!(args.force || !args.file.exists(), "{name} exists; choose another name, or add --force");
    let folder = std::path::absolute(&args.file)?.parent().context("the file has no folder")?.to_owned();
    let partial = tempfile::Builder::new().prefix(".loom-backup-").tempfile_in(&folder);
    let partial = partial.with_context(|| format!("can't write in {}", folder.display()))?;

    let operator = cluster.operator()?;
    let application = operator.get::<Value>("schema", &[]).await?["title"].as_str().unwrap_or_default().to_owned();
    let bar = match args.context.is_root() {
        true => {
            let contexts = operator.status().await?.nodes.iter().map(|node| node.contexts).sum();
            screen.progress(Some(contexts), "Backing up {wide_bar} {human_pos} contexts ({elapsed})")
        }
        false => screen.progress(None, "{spinner} Backing up: {human_pos} contexts ({elapsed})"),
    };
    let client = cluster.client(Encoding::Binary).await?;
    let take = async || take(&client, &operator, &args.context, &application, partial.as_file(), &bar).await;
    let (header, totals) = until_not_lost(take, || {
        bar.println("A node failed, and the snapshot with it. Starting over.");
    })
    .await?;
    partial.as_file().sync_all()?;
    if args.force { partial.persist(&args.file) } else { partial.persist_noclobber(&args.file) }?;
    File::open(folder)?.sync_all()?;
    drop(bar);
    screen.show(&summary(&header, &totals), |_| {
        format!("{name} holds {}: {} contexts, {}.", header.root, HumanCount(totals.contexts), HumanBytes(totals.bytes))
    })
}

/// The contexts in the subtree at one moment, of those that are `wanted`.
pub(crate) async fn list_contexts(client: &Client, root: &Path, wanted: impl Fn(&Path) -> bool) -> Result<Vec<Path>> {
    let list = async || {
        let session = client.session();
        let opened: Opened = call(&session, root, backup::OPEN, &()).await?;
        // The root always exists, and no part says so.
        let mut contexts = Vec::from_iter(Some(Path::root()).filter(|top| top == root && wanted(top)));
        let read = read_subtrees(&session, root, &opened, |parts| {
            contexts.extend(parts.into_iter().filter(|part| part.exists).map(|part| part.context).filter(&wanted));
            Ok(())
        });
        let read = read.await;
        close(&session, root, &opened).await;
        read.map(|()| contexts)
    };
    until_not_lost(list, || {}).await
}

async fn until_not_lost<T>(read_snapshot: impl AsyncFn() -> Result<T>, on_loss: impl Fn()) -> Result<T> {
    for _ in 1..TRIES {
        match read_snapshot().await {
            Err(error) if is_lost(&error) => on_loss(),
            read => return read,
        }
    }
    read_snapshot().await
}

async fn take(
    client: &Client,
    operator: &Operator,
    root: &Path,
    application: &str,
    mut file: &File,
    bar: &ProgressBar,
) -> Result<(Header, Totals)> {
    file.set_len(0)?;
    file.rewind()?;
    let session = client.session();
    let opened: Opened = call(&session, root, backup::OPEN, &()).await?;
    let (stamp, layout, at) = (opened.stamp, opened.layout, client.time());
    let copy = async {
        // This is asked after the cut, so that it covers every build that wrote before it.
        let (kinds, running) = match operator.get::<Remembered>("stored-schema", &[]).await {
            Ok(Remembered { kinds, running, .. }) => (kinds, BTreeSet::from_iter(running.into_values())),
            Err(error) if error.code() == Some("no_such_endpoint") => Default::default(),
            Err(error) => return Err(error.into()),
        };
        let running = running.into_iter().collect();
        let header = Header { root: root.clone(), stamp, at, layout, application: application.into(), running };
        let mut writer = Writer::new(BufWriter::new(file), header.clone())?;
        for kind in kinds {
            writer.kind(kind)?;
        }
        let write = |parts| {
            writer.chunk(parts)?;
            bar.set_position(writer.totals.contexts);
            Ok(())
        };
        read_subtrees(&session, root, &opened, write).await?;
        Ok((header, writer.finish()?))
    };
    let copied = copy.await;
    close(&session, root, &opened).await;
    copied
}

/// Only a courtesy to moves that are waiting: the lease would run out by itself.
async fn close(session: &Session, root: &Path, opened: &Opened) {
    let _ = tokio::time::timeout(KEEP_EVERY, session.call::<()>(root, backup::CLOSE, &opened.snapshot)).await;
}

/// One chunk at a time, which leaves each shard nearly all of its time for play.
async fn read_subtrees(
    session: &Session,
    root: &Path,
    Opened { snapshot, .. }: &Opened,
    mut take_parts: impl FnMut(Vec<Part>) -> Result<()>,
) -> Result<()> {
    let (mut unread, mut kept_at) = (vec![(root.clone(), None)], Instant::now());
    while let Some((subtree, from)) = unread.pop() {
        if kept_at.elapsed() > KEEP_EVERY {
            kept_at = Instant::now();
            call::<()>(session, root, backup::KEEP, snapshot).await?;
        }
        let chunk: Chunk = call(session, &subtree, backup::READ, &Read { snapshot: snapshot.clone(), from }).await?;
        take_parts(chunk.parts)?;
        unread.extend(chunk.beyond.into_iter().rev().map(|subtree| (subtree, None)));
        unread.extend(chunk.next.map(|next| (subtree, Some(next))));
    }
    Ok(())
}

fn is_lost(error: &anyhow::Error) -> bool {
    error.downcast_ref::<Error>().and_then(Error::code) == Some(backup::SNAPSHOT_LOST)
}
