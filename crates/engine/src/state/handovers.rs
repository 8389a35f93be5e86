//! Which shard of a standalone world owns which path.
//!
//! A context must be on its own shard in the very event that creates it, and nobody can tell beforehand which paths an
//! event will use. So a shard gives a subtree away at the moment when it would first load a page of it. The subtree has
//! no pages yet, and what is left of a move is the two changes to the maps. From then on the engines find each other,
//! and call each other, as they do in a cluster.

use loom_protocol::Path;
use loom_units::{Random, ShardId, stable_hash};

use super::log::Log;
use super::map::Map;
use crate::routes::Route;

/// The shard that owns `/`, in every layout.
pub(crate) const ROOT_SHARD: ShardId = ShardId(0x100);

/// How a [`Standalone`](crate::Standalone) world spreads its contexts over shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    /// One shard owns everything.
    Together,
    /// Every context has a shard of its own.
    Apart,
    /// Each context is on any of a few shards. So some are with their owners, and some calls come back to a shard that
    /// they have left.
    Scattered {
        /// How many shards there are.
        shards: u64,
        /// Decides which context is on which.
        seed: u64,
    },
}

impl Layout {
    pub(crate) fn shard_of(self, path: &str) -> ShardId {
        let hash = || stable_hash(path.as_bytes());
        match self {
            _ if path == "/" => ROOT_SHARD,
            Self::Together => ROOT_SHARD,
            Self::Apart => ShardId(hash()),
            Self::Scattered { shards, seed } => ShardId(ROOT_SHARD.0 * (1 + Random(hash() ^ seed).below(shards))),
        }
    }
}

/// One shard's part in keeping to a [`Layout`].
pub(crate) struct Handovers {
    layout: Layout,
    /// The subtrees that their new shards have not been told of, each with the path within it that was wanted.
    given: Vec<(Route, Path)>,
}

impl Handovers {
    pub(crate) fn new(layout: Layout) -> Self {
        Self { layout, given: Vec::new() }
    }

    /// If `map` owns `path` and should not, gives away the largest subtree around it that belongs elsewhere.
    pub(crate) fn give_away(&mut self, path: &Path, epoch: u64, map: &mut Map, log: &mut Log) {
        let Some(own) = map.route(path).filter(|_| map.owns(path)) else { return };
        let beneath = path.lineage().take_while(|prefix| prefix.len() > own.prefix.as_str().len());
        let Some(prefix) = beneath.filter(|prefix| self.layout.shard_of(prefix) != own.shard).last() else { return };
        let shard = self.layout.shard_of(prefix);
        let route = Route { prefix: prefix.parse().expect("the owner of a path is a path"), shard, epoch };
        map.give(route.clone(), log);
        self.given.push((route, path.clone()));
    }

    pub(crate) fn take(&mut self) -> Vec<(Route, Path)> {
        std::mem::take(&mut self.given)
    }
}
