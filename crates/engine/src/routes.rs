//! A lane's guesses of which shard owns which subtree. A wrong one costs a hop, never a wrong answer.

use loom_protocol::Path;
use loom_units::{HashMap, ShardId};
use serde::{Deserialize, Serialize};

/// Beyond this many guesses, they are all forgotten and learnt again.
const MAX_ROUTES: usize = 200_000;

/// Says that a shard took over a subtree, apart from those parts of it that have routes of their own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// The subtree's root.
    pub prefix: Path,
    /// The shard.
    pub shard: ShardId,
    /// The clock of the handover. Moves carry the clock, so of two routes for a prefix the higher is the newer.
    pub epoch: u64,
}

/// The routes that a lane has heard of. Its gateway and its engines share them.
#[derive(Debug, Default)]
pub struct Routes {
    /// The shard that owned `/` when the cluster was founded. Its redirects lead to every path.
    pub root: Option<ShardId>,
    known: HashMap<Path, (ShardId, u64)>,
}

impl Routes {
    /// The best guess for `path`.
    pub fn owner(&self, path: &Path) -> Option<ShardId> {
        path.lineage().find_map(|prefix| self.known.get(prefix)).map(|&(shard, _)| shard).or(self.root)
    }

    /// Takes in a route, unless a newer one is known.
    pub fn learn(&mut self, route: Route) {
        if self.known.len() >= MAX_ROUTES {
            self.known.clear();
        }
        let known = self.known.entry(route.prefix).or_insert((route.shard, route.epoch));
        if route.epoch > known.1 {
            *known = (route.shard, route.epoch);
        }
    }

    /// `shard` says that it does not own `path`, and perhaps who does.
    pub fn correct(&mut self, shard: ShardId, path: &Path, hint: Option<Route>) {
        // A route shorter than the hint may still be right for the rest of its subtree.
        let shortest = hint.as_ref().map_or(0, |hint| hint.prefix.as_str().len());
        let epoch = hint.as_ref().map_or(0, |hint| hint.epoch);
        for prefix in path.lineage().take_while(|prefix| prefix.len() >= shortest) {
            if self.known.get(prefix).is_some_and(|known| known.0 == shard || known.1 < epoch) {
                self.known.remove(prefix);
            }
        }
        hint.into_iter().for_each(|hint| self.learn(hint));
    }

    /// Takes in the whole map of `shard`, as one of its copies has it.
    pub fn learn_map(&mut self, shard: ShardId, map: Vec<Route>) {
        // What the shard owns as a root of its own is in the map, so an older route to it is either that or stale.
        let newest = map.iter().map(|route| route.epoch).max().unwrap_or(0);
        self.known.retain(|_, known| known.0 != shard || known.1 > newest);
        map.into_iter().for_each(|route| self.learn(route));
    }
}
