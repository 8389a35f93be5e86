//! Spreads a world over the nodes before it is loaded. Otherwise all of it would go to the root's shard, whose disks may be too small.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::time::Instant;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use loom_client::{Operator, Path};
use loom_protocol::backup::Part;
use serde::Deserialize;
use serde_json::Value;

use super::{ASK_EVERY, PATIENCE};

/// Loading writes everything more than once, so a shard is given only this part of its disks while others have room.
const SHARES_OF_DISK: u64 = 4;
/// A larger subtree than this part of a share is divided.
const PIECES_OF_SHARE: u64 = 4;
const MOVES_AT_ONCE: usize = 4;

/// The disks of a cluster that is too small for a world to stay with its root.
pub(super) struct Room {
    share: u64,
    /// Where pieces can go. The first has the root.
    shards: Vec<Shard>,
}

#[derive(Deserialize)]
struct Shard {
    preferred_leader: String,
    copies: Vec<String>,
    quorum: bool,
}

impl Room {
    /// Nothing if so many bytes need not be spread, or if the root's nodes have every shard anyway.
    pub(super) async fn for_world(operator: &Operator, bytes: u64) -> Result<Option<Self>> {
        let nodes = operator.status().await?.nodes;
        let cores = nodes.iter().map(|node| node.cores.max(1)).min().unwrap_or(1);
        let disk = operator.get::<Value>("build", &[]).await?["disk_bytes_per_core"].as_u64();
        let Some(share) = disk.map(|disk| disk * cores / SHARES_OF_DISK).filter(|share| bytes > *share) else {
            return Ok(None);
        };
        let root = operator.locate(&Path::root()).await?;
        let mut shards = Vec::<Shard>::deserialize(&operator.get::<Value>("status", &[]).await?["shards"])?;
        let is_up = |name: &String| nodes.iter().any(|node| node.name == *name && node.state == "up");
        shards.retain(|it| {
            it.quorum && is_up(&it.preferred_leader) && it.copies.iter().any(|it| !root.copies.contains(it))
        });
        shards.insert(0, Shard { preferred_leader: root.node, copies: root.copies, quorum: true });
        Ok((shards.len() > 1).then_some(Self { share, shards }))
    }

    /// The subtrees that are to leave the root's shard, each with its node.
    pub(super) fn plan(&self, chunks: impl Iterator<Item = Result<Vec<Part>>>) -> Result<Vec<(Path, &str)>> {
        let (pieces, rest) = divide(chunks, self.share / PIECES_OF_SHARE)?;
        let mut taken = HashMap::<_, _>::from_iter(self.shards[0].copies.iter().map(|node| (node, rest)));
        let mut moves = Vec::new();
        for (Reverse(bytes), path) in pieces {
            let fullest = |place: &usize| {
                let disks = self.shards[*place].copies.iter().map(|node| taken.get(node).unwrap_or(&0) + bytes);
                (disks.clone().max().unwrap_or(0), disks.sum::<u64>())
            };
            let place =
                if fullest(&0).0 <= self.share { 0 } else { (0..self.shards.len()).min_by_key(fullest).unwrap_or(0) };
            self.shards[place].copies.iter().for_each(|node| *taken.entry(node).or_default() += bytes);
            moves.extend((place > 0).then_some((path, &*self.shards[place].preferred_leader)));
        }
        Ok(moves)
    }
}

type Piece = (Reverse<u64>, Path);

/// The largest subtrees of up to `most` bytes and the larger contexts that own nothing, largest first, and the bytes of the rest.
fn divide(chunks: impl Iterator<Item = Result<Vec<Part>>>, most: u64) -> Result<(Vec<Piece>, u64)> {
    #[derive(Default)]
    struct Subtree {
        bytes: u64,
        exists: bool,
        has_children: bool,
    }
    let (mut subtrees, mut total) = (BTreeMap::<Path, Subtree>::new(), 0);
    for parts in chunks {
        for part in parts? {
            let bytes = (part.cells.len() + part.context.as_str().len()) as u64;
            total += bytes;
            for (height, path) in std::iter::successors(Some(part.context), Path::parent).enumerate() {
                let subtree = subtrees.entry(path).or_default();
                subtree.bytes += bytes;
                *if height == 0 { &mut subtree.exists } else { &mut subtree.has_children } |= part.exists;
            }
        }
    }
    let is_divided = |path: &Path| path.is_root() || (subtrees[path].bytes > most && subtrees[path].has_children);
    let is_piece = |path: &Path| !is_divided(path) && path.parent().is_some_and(|owner| is_divided(&owner));
    let pieces = subtrees.iter().filter(|(path, subtree)| subtree.exists && is_piece(path));
    let mut pieces = Vec::from_iter(pieces.map(|(path, subtree)| (Reverse(subtree.bytes), path.clone())));
    pieces.sort();
    let rest = total - pieces.iter().map(|(Reverse(bytes), _)| bytes).sum::<u64>();
    Ok((pieces, rest))
}

/// The addresses must have been closed, since no context is there yet.
pub(super) async fn carry_out(operator: &Operator, moves: &[(Path, &str)]) -> Result<()> {
    let carry = async |(path, node): &(Path, &str)| {
        let start = Instant::now();
        loop {
            match operator.move_context(path, node).await {
                Err(_) if start.elapsed() < PATIENCE => tokio::time::sleep(ASK_EVERY).await,
                moved => return moved.map(drop).with_context(|| format!("{path} can't be placed on {node}")),
            }
        }
    };
    stream::iter(moves).map(carry).buffer_unordered(MOVES_AT_ONCE).try_collect().await
}
