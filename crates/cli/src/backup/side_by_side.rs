//! Sends many of a restore's events at once, so that all shards load, and none waits for its own commits.

use std::collections::HashSet;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use loom_client::{Client, Path, Session};

/// A backup has about eight chunks of one shard in a row. So many take at most 16 MiB of the operator's share at a node.
const AT_ONCE: usize = 128;

/// What must have ended before a batch is sent.
pub(super) enum After {
    /// The earlier batches that name any of these paths.
    Those(Vec<Path>),
    /// All earlier batches. Later ones then wait for it too.
    All,
}

/// Has `send` take each batch to the cluster, on a session that nothing else is using.
pub(super) async fn send_all<T>(
    client: &Client,
    batches: impl Iterator<Item = Result<(T, After)>>,
    send: impl AsyncFn(&Session, T) -> Result<()>,
) -> Result<()> {
    let (mut open, mut busy, mut sessions) = (FuturesUnordered::new(), HashSet::new(), Vec::new());
    let send = &send;
    for batch in batches {
        let (batch, paths, is_alone) = match batch? {
            (batch, After::Those(paths)) => (batch, paths, false),
            (batch, After::All) => (batch, Vec::new(), true),
        };
        while (is_alone || open.len() >= AT_ONCE || paths.iter().any(|path| busy.contains(path)))
            && let Some(ended) = open.next().await
        {
            let (session, paths): (Session, Vec<Path>) = ended?;
            paths.iter().for_each(|path| _ = busy.remove(path));
            sessions.push(session);
        }
        let session = sessions.pop().unwrap_or_else(|| client.session());
        if is_alone {
            send(&session, batch).await?;
            sessions.push(session);
        } else {
            busy.extend(paths.iter().cloned());
            open.push(async move { send(&session, batch).await.map(|()| (session, paths)) });
        }
    }
    while open.next().await.transpose()?.is_some() {}
    Ok(())
}
