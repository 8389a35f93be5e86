//! Reads the pieces of an open snapshot from all their shards at once.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use anyhow::Result;
use loom_client::{Client, Path, Session};
use loom_protocol::backup::{self, Chunk, Read, SnapshotId};
use tokio::task::JoinSet;

use super::call;

pub(super) const KEEP_EVERY: Duration = Duration::from_millis(backup::LEASE_MS / 5);
/// So many chunks on their way keep this command busy, and take 32 MiB.
const MAX_READERS: usize = 256;

/// What is still to be read of each shard. A shard is asked for one chunk at a time, which leaves it time for play.
#[derive(Default)]
struct Unread {
    /// Has an entry for each shard that is being read, or is in `idle`. The last of its pieces is read next.
    pieces: BTreeMap<u64, Vec<(Path, Read)>>,
    idle: VecDeque<u64>,
}

impl Unread {
    fn add(&mut self, shard: u64, root: Path, read: Read) {
        let pieces = self.pieces.entry(shard).or_insert_with(|| {
            self.idle.push_back(shard);
            Vec::new()
        });
        pieces.push((root, read));
    }

    /// The next read of a shard that has none under way.
    fn begin(&mut self) -> Option<(u64, Path, Read)> {
        let shard = self.idle.pop_front()?;
        let (root, read) = self.pieces.get_mut(&shard).and_then(Vec::pop).expect("an idle shard has a piece");
        Some((shard, root, read))
    }

    fn end(&mut self, shard: u64) {
        if self.pieces[&shard].is_empty() {
            self.pieces.remove(&shard);
        } else {
            self.idle.push_front(shard);
        }
    }
}

/// Gives `take` each piece's chunks in their order. A piece's first chunk comes before those of the pieces beneath it.
pub(super) async fn read_all(
    client: &Client,
    root: &Path,
    snapshot: &SnapshotId,
    mut take: impl FnMut(Chunk) -> Result<()>,
) -> Result<()> {
    let read_from = |from| Read { snapshot: snapshot.clone(), from };
    let (mut unread, mut reading, mut sessions) = (Unread::default(), JoinSet::new(), Vec::new());
    // No shard has this id, and the root's own is not known here.
    unread.add(0, root.clone(), read_from(None));
    let mut keeping = std::pin::pin!(keep(client.session(), root, snapshot));
    loop {
        while reading.len() < MAX_READERS
            && let Some((shard, root, read)) = unread.begin()
        {
            // A session keeps its calls in order, so each reader needs its own.
            let session = sessions.pop().unwrap_or_else(|| client.session());
            reading.spawn(
                async move { (call::<Chunk>(&session, &root, backup::READ, &read).await, shard, root, session) },
            );
        }
        let (chunk, shard, root, session) = tokio::select! {
            lost = &mut keeping => return lost,
            read = reading.join_next() => match read {
                Some(read) => read?,
                None => return Ok(()),
            },
        };
        sessions.push(session);
        let mut chunk = chunk?;
        let shards = chunk.beyond_shards.iter().copied().chain(std::iter::repeat(0));
        for (beyond, shard) in chunk.beyond.drain(..).zip(shards) {
            unread.add(shard, beyond, read_from(None));
        }
        if let Some(next) = chunk.next.take() {
            unread.add(shard, root, read_from(Some(next)));
        }
        unread.end(shard);
        take(chunk)?;
    }
}

/// Renews the snapshot's lease until that fails.
async fn keep(session: Session, root: &Path, snapshot: &SnapshotId) -> Result<()> {
    loop {
        tokio::time::sleep(KEEP_EVERY).await;
        call::<()>(&session, root, backup::KEEP, snapshot).await?;
    }
}

#[test]
fn each_shard_is_asked_for_one_chunk_at_a_time() {
    let (mut unread, read) = (Unread::default(), || Read { snapshot: SnapshotId(Vec::new().into()), from: None });
    for (shard, root) in [(1, "/a:1"), (1, "/a:2"), (2, "/a:3")] {
        unread.add(shard, root.parse().unwrap(), read());
    }
    let begin_all =
        |unread: &mut Unread| Vec::from_iter(std::iter::from_fn(|| unread.begin()).map(|it| it.1.to_string()));
    assert_eq!(begin_all(&mut unread), ["/a:2", "/a:3"]);
    unread.add(2, "/a:4".parse().unwrap(), read());
    assert!(begin_all(&mut unread).is_empty());
    [1, 2].into_iter().for_each(|shard| unread.end(shard));
    assert_eq!(begin_all(&mut unread), ["/a:4", "/a:1"]);
    [1, 2].into_iter().for_each(|shard| unread.end(shard));
    assert!(unread.pieces.is_empty() && unread.idle.is_empty());
}
