//! Reads a snapshot into a file, which gets its name only once it is whole and on the disk.

use std::fs::File;
use std::io::{BufWriter, Seek};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use indicatif::{HumanBytes, HumanCount, ProgressBar};
use loom_client::{Client, Encoding, Error, Path, Session};
use loom_protocol::backup::{self, Chunk, Opened, Read};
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
    let mut tries = 1;
    let (header, totals) = loop {
        match take(&client, &args.context, &application, partial.as_file(), &bar).await {
            Err(error) if is_lost(&error) && tries < TRIES => {
                bar.println("A node failed, and the snapshot with it. Starting over.");
                tries += 1;
            }
            taken => break taken?,
        }
    };
    partial.as_file().sync_all()?;
    if args.force { partial.persist(&args.file) } else { partial.persist_noclobber(&args.file) }?;
    File::open(folder)?.sync_all()?;
    drop(bar);
    screen.show(&summary(&header, &totals), |_| {
        format!("{name} holds {}: {} contexts, {}.", header.root, HumanCount(totals.contexts), HumanBytes(totals.bytes))
    })
}

async fn take(
    client: &Client,
    root: &Path,
    application: &str,
    mut file: &File,
    bar: &ProgressBar,
) -> Result<(Header, Totals)> {
    file.set_len(0)?;
    file.rewind()?;
    let session = client.session();
    let opened: Opened = call(&session, root, backup::OPEN, &()).await?;
    let (stamp, layout) = (opened.stamp, opened.layout);
    let header = Header { root: root.clone(), stamp, at: client.time(), layout, application: application.into() };
    let copy = async {
        let mut writer = Writer::new(BufWriter::new(file), header.clone())?;
        read_subtrees(&session, root, &opened, &mut writer, bar).await?;
        writer.finish()
    };
    let totals = copy.await;
    // Only a courtesy to moves that are waiting: the lease would run out by itself.
    let _ = tokio::time::timeout(KEEP_EVERY, session.call::<()>(root, backup::CLOSE, &opened.snapshot)).await;
    Ok((header, totals?))
}

/// One chunk at a time, which leaves each shard nearly all of its time for play.
async fn read_subtrees(
    session: &Session,
    root: &Path,
    Opened { snapshot, .. }: &Opened,
    writer: &mut Writer<BufWriter<&File>>,
    bar: &ProgressBar,
) -> Result<()> {
    let (mut unread, mut kept_at) = (vec![(root.clone(), None)], Instant::now());
    while let Some((subtree, from)) = unread.pop() {
        if kept_at.elapsed() > KEEP_EVERY {
            kept_at = Instant::now();
            call::<()>(session, root, backup::KEEP, snapshot).await?;
        }
        let chunk: Chunk = call(session, &subtree, backup::READ, &Read { snapshot: snapshot.clone(), from }).await?;
        writer.chunk(chunk.parts)?;
        bar.set_position(writer.totals.contexts);
        unread.extend(chunk.beyond.into_iter().rev().map(|subtree| (subtree, None)));
        unread.extend(chunk.next.map(|next| (subtree, Some(next))));
    }
    Ok(())
}

fn is_lost(error: &anyhow::Error) -> bool {
    error.downcast_ref::<Error>().and_then(Error::code) == Some(backup::SNAPSHOT_LOST)
}
