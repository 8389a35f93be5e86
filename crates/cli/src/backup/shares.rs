//! Reads the shards' shares of a snapshot side by side, each from any replica that has it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result};
use loom_client::{Error, Operator, Path};
use loom_engine::PackedStretch;
use loom_protocol::backup::{Keep, Kept, Opened, Read, Stretch};
use serde::Deserialize;
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::PATIENCE;

const KEEP_EVERY: Duration = Duration::from_secs(1);
/// The pause after a failure, and between questions about a share that no replica has yet.
const PAUSE: Duration = Duration::from_millis(50);
/// A node answers a `keep` within one second, and a `read` within four. The rest is for a slow link.
const KEEP_TIMEOUT: Duration = Duration::from_secs(4);
const READ_TIMEOUT: Duration = Duration::from_secs(8);
/// A snapshot is lost once no replica has had some share for so long.
const LOST_AFTER: Duration = Duration::from_secs(3);
/// So many stretches on their way keep this command busy.
const MAX_READERS: usize = 32;
/// The statuses with which every replica would answer a read, or every node a `keep`.
const FINAL_STATUSES: [u16; 4] = [400, 401, 403, 422];

/// No replica has this shard's share. The shard lost its leader during the cut, or all its replicas have let go since.
#[derive(Debug)]
pub(super) struct Lost {
    shard: u64,
    /// It was waiting for other backups to end, so nothing is wrong.
    pub(super) was_waiting: bool,
}

impl fmt::Display for Lost {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let why = "they have restarted, can't be reached, or are short of disk space. See `loom status`";
        write!(formatter, "no replica of the shard {:016x} has kept the snapshot: {why}", self.shard)
    }
}

impl std::error::Error for Lost {}

/// Gives `take` each share's stretches in their order. The first stretch has the snapshot's root.
///
/// Each of `operators` asks another node. The replicas are told to let go of the snapshot, whatever the outcome.
pub(super) async fn read_all(
    operators: &[Operator],
    root: &Path,
    opened: &Opened,
    take: impl FnMut(Stretch) -> Result<()>,
) -> Result<()> {
    let shares = opened.shards.iter().map(|&shard| (shard, Share::default())).collect();
    let (unbegun, turn) = (opened.shards.iter().copied().collect(), (0..operators.len()).collect());
    let mut reader = Reader { operators, root, opened, shares, unbegun, turn, reads: JoinSet::new() };
    let outcome = reader.run(take).await;
    reader.shares.clear();
    // Only a courtesy: the lease would run out by itself.
    let release = async {
        for _ in operators {
            if reader.keep(Duration::ZERO).await.1.is_ok() {
                break;
            }
        }
    };
    let _ = timeout(KEEP_EVERY, release).await;
    outcome
}

struct Reader<'a> {
    operators: &'a [Operator],
    root: &'a Path,
    opened: &'a Opened,
    /// Those that have not been read to their ends.
    shares: BTreeMap<u64, Share>,
    unbegun: VecDeque<u64>,
    /// The places of the operators that take turns. One that fails is left out, until all have.
    turn: VecDeque<usize>,
    reads: JoinSet<(usize, Read, Result<Stretch>)>,
}

#[derive(Default)]
struct Share {
    /// The nodes whose replicas had it when they were last asked.
    holders: BTreeSet<String>,
    missing_since: Option<Instant>,
    /// The node that it is being read from.
    source: Option<String>,
    /// The nodes whose reads have failed since the last that worked, and when the first did.
    failed: Vec<String>,
    failing_since: Option<Instant>,
    /// One of those was busy with other backups.
    is_waiting: bool,
}

impl Reader<'_> {
    async fn run(&mut self, mut take: impl FnMut(Stretch) -> Result<()>) -> Result<()> {
        let (mut keeping, mut has_root) = (Box::pin(self.keep(Duration::ZERO)), false);
        let (mut kept_at, mut nodes) = (Instant::now(), 1);
        while !self.shares.is_empty() {
            tokio::select! {
                (operator, kept) = &mut keeping => {
                    match kept {
                        Ok(kept) => (kept_at, nodes) = (Instant::now(), self.note_holders(kept)?),
                        Err(error) => self.bear(operator, error, kept_at)?,
                    }
                    let is_any_missing = self.shares.values().any(|share| share.holders.is_empty());
                    keeping = Box::pin(self.keep(if is_any_missing { PAUSE } else { KEEP_EVERY }));
                }
                Some(ended) = self.reads.join_next() => match ended? {
                    (_, read, Ok(mut stretch)) => {
                        self.go_on(Read { from: stretch.next.take(), ..read });
                        take(stretch)?;
                        has_root = true;
                    }
                    (operator, read, Err(error)) => {
                        let share = self.shares.get_mut(&read.shard).expect("a share that is read has not ended");
                        share.failed.extend(share.source.take());
                        let is_busy = matches!(error.downcast_ref(), Some(Error::Operator { status: 429, .. }));
                        if is_busy {
                            (share.is_waiting, share.failing_since) = (true, None);
                        } else {
                            let since = *share.failing_since.get_or_insert_with(Instant::now);
                            self.bear(operator, error, since)?;
                        }
                        let node = self.best_holder(read.shard).unwrap_or(read.node);
                        self.read(Read { node, ..read }, if is_busy { 5 * PAUSE } else { PAUSE });
                    }
                },
            }
            // A node exports about one share at a time, which leaves its cores to play.
            while self.reads.len() < if has_root { nodes.min(MAX_READERS) } else { 1 }
                && let Some(&shard) = self.unbegun.front()
                && let Some(node) = self.best_holder(shard)
            {
                self.unbegun.pop_front();
                let (snapshot, root) = (self.opened.snapshot.clone(), self.root.clone());
                self.read(Read { snapshot, root, shard, node, from: None }, Duration::ZERO);
            }
        }
        Ok(())
    }

    /// Returns how many nodes have a share.
    fn note_holders(&mut self, Kept { replicas }: Kept) -> Result<usize, Lost> {
        let nodes = BTreeSet::from_iter(replicas.iter().map(|(_, node)| node)).len();
        self.shares.values_mut().for_each(|share| share.holders.clear());
        for (shard, node) in replicas {
            if let Some(share) = self.shares.get_mut(&shard) {
                share.holders.insert(node);
                share.missing_since = None;
            }
        }
        for (&shard, share) in self.shares.iter_mut().filter(|(_, share)| share.holders.is_empty()) {
            if share.missing_since.get_or_insert_with(Instant::now).elapsed() > LOST_AFTER {
                return Err(Lost { shard, was_waiting: share.is_waiting });
            }
        }
        Ok(nodes)
    }

    /// Of the holders that have failed least, the one that is exporting least.
    fn best_holder(&self, shard: u64) -> Option<String> {
        let Share { holders, failed, .. } = &self.shares[&shard];
        let exports = |node| self.shares.values().filter(|share| share.source.as_ref() == Some(node)).count();
        holders.iter().min_by_key(|&node| (failed.iter().filter(|&it| it == node).count(), exports(node))).cloned()
    }

    /// A read has worked, and this is the next, unless it has no place to begin at.
    fn go_on(&mut self, read: Read) {
        let share = self.shares.remove(&read.shard).expect("a share that is read has not ended");
        if read.from.is_some() {
            self.shares.insert(read.shard, Share { holders: share.holders, ..Share::default() });
            self.read(read, Duration::ZERO);
        }
    }

    /// Passes over a failed request, unless no other could work, or such requests have failed for too long.
    fn bear(&mut self, operator: usize, error: anyhow::Error, failing_since: Instant) -> Result<()> {
        let is_final =
            matches!(error.downcast_ref(), Some(Error::Operator { status, .. }) if FINAL_STATUSES.contains(status));
        if is_final || failing_since.elapsed() > PATIENCE {
            return Err(error);
        }
        // Even a node that answers may be cut off from the replica.
        self.turn.retain(|&it| it != operator);
        Ok(())
    }

    fn next_operator(&mut self) -> (usize, Operator) {
        if self.turn.is_empty() {
            self.turn.extend(0..self.operators.len());
        }
        let place = self.turn[0];
        self.turn.rotate_left(1);
        (place, self.operators[place].clone())
    }

    fn keep(&mut self, pause: Duration) -> impl Future<Output = (usize, Result<Kept>)> + use<> {
        let keep = Keep {
            snapshot: self.opened.snapshot.clone(),
            shards: self.shares.keys().copied().collect(),
            layout: loom_engine::BACKUP_LAYOUT,
        };
        let (place, operator) = self.next_operator();
        let ask = async move {
            sleep(pause).await;
            Ok(timeout(KEEP_TIMEOUT, operator.post("backup/keep", &json!(keep))).await.context(SILENT)??)
        };
        async move { (place, ask.await) }
    }

    fn read(&mut self, read: Read, pause: Duration) {
        let (place, operator) = self.next_operator();
        let share = self.shares.get_mut(&read.shard).expect("a share that is read has not ended");
        share.source = Some(read.node.clone());
        // The link to the cluster may be slow.
        let limit = READ_TIMEOUT * (1 + share.failed.len().min(3) as u32);
        self.reads.spawn(async move {
            sleep(pause).await;
            let stretch = fetch(&operator, &read, limit).await;
            (place, read, stretch)
        });
    }
}

const SILENT: &str = "a node did not answer in time";

async fn fetch(operator: &Operator, read: &Read, limit: Duration) -> Result<Stretch> {
    #[derive(Deserialize)]
    struct Answer {
        stretch: String,
    }
    let Answer { stretch } = timeout(limit, operator.post("backup/read", &json!(read))).await.context(SILENT)??;
    let unpacked = tokio::task::spawn_blocking(move || PackedStretch::unpack(&stretch));
    unpacked.await?.context("a node's answer is damaged")
}
