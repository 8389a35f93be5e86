//! A lane's guesses of which shard owns which subtree. A wrong one costs a hop, never a wrong answer.

use std::collections::BTreeSet;
use std::sync::Arc;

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

/// The shards that a lane knows to have retired. The root shard has inherited their maps.
pub type RetiredShards = Arc<BTreeSet<ShardId>>;

/// The routes that a lane has heard of. Its gateway and its engines share them.
#[derive(Debug, Default)]
pub struct Routes {
    /// The shard that owned `/` when the cluster was founded. Its redirects lead to every path.
    pub root: Option<ShardId>,
    known: HashMap<Path, (ShardId, u64)>,
    /// No known prefix is longer. Most paths are, and then only their owners need be looked up.
    longest_known: usize,
    /// The maps of silent shards, which answer in their stead. To learn from such a map once is not enough, since any later
    /// redirect or map may bring back a stale route to its shard.
    silent: HashMap<ShardId, SilentMap>,
    retired: RetiredShards,
}

/// The map of a shard that does not answer, as one of its replicas has it.
#[derive(Debug)]
struct SilentMap {
    shard: ShardId,
    routes: HashMap<Path, (ShardId, u64)>,
    newest: u64,
    /// None of its prefixes is longer.
    longest: usize,
}

/// A route whose prefix is borrowed from the path that is looked up.
#[derive(Clone, Copy)]
struct Hop<'a> {
    prefix: &'a str,
    shard: ShardId,
    epoch: u64,
}

/// The routes that contain `path`, the longest first. None is longer than `longest`, and to hash all the owners of a path
/// would take time that grows with the square of its length.
#[inline]
fn hops<'a>(routes: &HashMap<Path, (ShardId, u64)>, longest: usize, path: &'a Path) -> impl Iterator<Item = Hop<'a>> {
    path.lineage_within(longest)
        .filter_map(|prefix| routes.get(prefix).map(|&(shard, epoch)| Hop { prefix, shard, epoch }))
}

fn newest_epoch(map: &[Route]) -> u64 {
    map.iter().map(|route| route.epoch).max().unwrap_or(0)
}

impl SilentMap {
    /// Where something for `path` goes next, having come here by `arrival`. None if it may belong here.
    fn next_hop<'a>(&self, path: &'a Path, arrival: Hop<'a>) -> Option<Hop<'a>> {
        // It follows the subtree by which it came, or leaves that at a boundary. Other entries may lead in a circle.
        let mut boundary = None;
        for hop in hops(&self.routes, self.longest, path) {
            if hop.shard == self.shard {
                return boundary;
            }
            if hop.prefix.len() <= arrival.prefix.len() {
                // An older entry is from a replica that has not heard of the subtree's arrival.
                return Some(hop).filter(|hop| hop.epoch >= arrival.epoch);
            }
            boundary = Some(hop);
        }
        None
    }
}

impl Routes {
    /// The best guess for `path`.
    pub fn owner(&self, path: &Path) -> Option<ShardId> {
        let from_root = || Some(Hop { prefix: "/", shard: self.root?, epoch: 0 });
        let mut hop = hops(&self.known, self.longest_known, path).next().or_else(from_root)?;
        if self.silent.is_empty() {
            return Some(hop.shard);
        }
        // Maps of different ages may form a circle. Without one, no shard is reached twice by the same prefix.
        for _ in 0..self.silent.len() * path.lineage().count() {
            let Some(next) = self.silent.get(&hop.shard).and_then(|map| map.next_hop(path, hop)) else { break };
            hop = Hop { shard: self.in_place_of(next.shard), ..next };
        }
        Some(hop.shard)
    }

    /// The same for the shard `me`, which does not own `path`, and whose `own` map may say where that has gone.
    pub fn owner_apart_from(&mut self, me: ShardId, path: &Path, own: Option<&Route>) -> ShardId {
        match self.owner(path) {
            Some(guess) if guess != me => guess,
            _ => {
                // A shard does not ask itself, so no answer would remove this guess. It would hide all that others say of shorter prefixes.
                self.correct(me, path, own.cloned());
                own.map(|own| own.shard).or(self.root).unwrap_or(me)
            }
        }
    }

    /// The routes to these shards lead to the root shard from now on.
    pub fn pass_by_retired(&mut self, retired: &RetiredShards) {
        let Some(root) = self.root else { return };
        self.retired = retired.clone();
        self.silent.retain(|shard, _| !retired.contains(shard));
        self.known.values_mut().filter(|known| retired.contains(&known.0)).for_each(|known| known.0 = root);
    }

    fn in_place_of(&self, shard: ShardId) -> ShardId {
        self.root.filter(|_| self.retired.contains(&shard)).unwrap_or(shard)
    }

    /// Takes in a route, unless a newer one is known.
    pub fn learn(&mut self, route: Route) {
        let route = Route { shard: self.in_place_of(route.shard), ..route };
        if self.known.len() >= MAX_ROUTES {
            self.known.clear();
        }
        self.longest_known = self.longest_known.max(route.prefix.as_str().len());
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
        // The hint's epoch is an old one if `shard` has absorbed its entry. Whatever lay between the wrong route and the hint
        // must go all the same, since it may be stale and teach the wrong route again.
        let mut has_misled = false;
        for prefix in path.lineage().take_while(|prefix| prefix.len() >= shortest) {
            let Some(&(owner, since)) = self.known.get(prefix) else { continue };
            has_misled |= owner == shard && hint.is_some();
            if owner == shard || since < epoch || (has_misled && prefix.len() > shortest) {
                self.known.remove(prefix);
            }
        }
        hint.into_iter().for_each(|hint| self.learn(hint));
    }

    /// Takes in the whole map of `shard`, as one of its copies has it.
    pub fn learn_map(&mut self, shard: ShardId, map: Vec<Route>) {
        // What the shard owns as a root of its own is in the map, so an older route to it is either that or stale.
        let newest = newest_epoch(&map);
        self.known.retain(|_, known| known.0 != shard || known.1 > newest);
        map.into_iter().for_each(|route| self.learn(route));
    }

    /// Lets `map` answer for `shard` until its silence ends, unless another replica has sent a newer one.
    pub fn keep_silent_map(&mut self, shard: ShardId, map: &[Route]) {
        let newest = newest_epoch(map);
        if self.silent.get(&shard).is_none_or(|kept| kept.newest <= newest) {
            let routes = map.iter().map(|route| (route.prefix.clone(), (route.shard, route.epoch))).collect();
            let longest = map.iter().map(|route| route.prefix.as_str().len()).max().unwrap_or(0);
            self.silent.insert(shard, SilentMap { shard, routes, newest, longest });
        }
    }

    /// The shard answers for itself again, or is no longer asked.
    pub fn end_silence(&mut self, shard: ShardId) {
        self.silent.remove(&shard);
    }
}

/// To hash each of its owners took a quarter of a minute.
#[test]
fn a_long_path_is_routed_at_once_while_its_shard_is_silent() {
    let (root, other) = (ShardId(0x100), ShardId(0x200));
    let mut routes = Routes { root: Some(root), ..Routes::default() };
    let route = |prefix: &str, shard| Route { prefix: prefix.parse().unwrap(), shard, epoch: 1 };
    routes.keep_silent_map(root, &[route("/", root), route("/a:b", other)]);
    let (path, began) = ("/a:b".repeat(1 << 19).parse().unwrap(), std::time::Instant::now());
    assert_eq!(routes.owner(&path), Some(other));
    assert!(began.elapsed().as_secs() < 5);
}
