//! Which subtrees this shard owns. Its log says so, and nothing else does.
//!
//! The map holds boundaries only. The longest entry that contains a path decides: it names this shard, or the shard
//! to which the path was last known to go. Entries of the second kind are never dropped while they matter, so
//! following them from any shard that ever owned a path leads to the one that owns it now. The root shard inherits the
//! entries of a shard that retires, and stands in for it.

use std::collections::BTreeMap;
use std::ops::Bound;

use loom_pages::Write;
use loom_protocol::Path;
use loom_units::ShardId;

use super::layout::{MAP_PAGE, decode, encode};
use super::subtree::Subtree;
use super::{Committed, Damaged, Log, read_table};
use crate::routes::{RetiredShards, Route};

/// So many entries that name retired shards are changed in one batch.
const DEAD_ENDS_AT_ONCE: usize = 1024;

/// Shards that have given a subtree away, each with the entry that this left in its map.
pub(crate) type Givers = Vec<(ShardId, Route)>;

/// Which paths the shard owns, and to whom it has given others.
#[derive(Clone)]
pub struct Map {
    me: ShardId,
    routes: BTreeMap<Path, Route>,
    /// Rises when a subtree is given away, so that resident pages know to check that they are still owned.
    pub(crate) version: u32,
    /// How often an entry has been set or removed.
    changes: u64,
    /// For some entries, the shards from which the subtree has come here, each with the epoch of its last such move.
    /// It is not stored, since those shards also ask.
    sources: BTreeMap<Path, BTreeMap<ShardId, u64>>,
    retired: RetiredShards,
    /// Whether some entry may name one of those.
    has_dead_ends: bool,
    /// Whether it is the root shard's, and holds entries of retired shards beside its own.
    is_merged: bool,
}

/// A shard's committed map. Any copy can tell it, so that finding a context never waits for an election elsewhere.
pub fn read_map(committed: &dyn Committed) -> Result<Vec<Route>, Damaged> {
    read_table(committed, MAP_PAGE)?.scan(&[]).map(|(_, route)| decode(route)).collect()
}

impl Map {
    pub(super) fn load(me: ShardId, committed: &dyn Committed) -> Result<Self, Damaged> {
        Ok(Self::of(me, &read_map(committed)?))
    }

    /// The map of the shard `me` that has these entries.
    pub fn of(me: ShardId, routes: &[Route]) -> Self {
        let routes = routes.iter().map(|route| (route.prefix.clone(), route.clone())).collect();
        Self {
            me,
            routes,
            version: 0,
            changes: 0,
            sources: BTreeMap::new(),
            retired: RetiredShards::default(),
            has_dead_ends: false,
            is_merged: false,
        }
    }

    /// All its entries.
    pub fn routes(&self) -> impl Iterator<Item = &Route> {
        self.routes.values()
    }

    pub(crate) fn changes(&self) -> u64 {
        self.changes
    }

    /// The entry that decides `path`.
    pub(crate) fn route(&self, path: &Path) -> Option<&Route> {
        path.lineage().find_map(|prefix| self.routes.get(prefix))
    }

    /// Where to send something for `path`: the entry that decides it, or as `draw` falls one further up that is newer than
    /// all beneath it.
    ///
    /// An entry beneath another shard's subtree may be the only way to its context. Or it may be long out of date, and
    /// name a shard whose own entry has since been shortened to this one. Only the caller's way here could tell which,
    /// so all are given out in turn, and no call goes round in a circle for long.
    pub(crate) fn redirect(&self, path: &Path, draw: u64) -> Option<&Route> {
        let mut choices: Vec<&Route> = Vec::new();
        let entries = path.lineage().filter_map(|prefix| self.routes.get(prefix));
        for route in entries.take_while(|route| route.shard != self.me) {
            // One shard's stale entry must not hide the older one into which another has absorbed it.
            if self.is_merged || choices.last().is_none_or(|beneath| route.epoch > beneath.epoch) {
                choices.push(route);
            }
        }
        draw.checked_rem(choices.len() as u64).map(|nth| choices[nth as usize]).or_else(|| self.route(path))
    }

    /// Whether the shard owns this path.
    pub fn owns(&self, path: &Path) -> bool {
        self.route(path).is_some_and(|route| route.shard == self.me)
    }

    /// Whether this shard owns some part of the subtree, other than its root.
    pub(crate) fn owns_beneath(&self, prefix: &Path) -> bool {
        self.beneath(prefix).any(|route| route.shard == self.me)
    }

    /// Whether this shard's ownership ends at one of its entries.
    pub(crate) fn is_boundary(&self, route: &Route) -> bool {
        route.shard != self.me && self.owns_parent(&route.prefix)
    }

    /// What a move of `prefix` takes: all that can be reached from there without leaving this shard.
    pub(crate) fn subtree(&self, prefix: &Path) -> Subtree {
        let mut subtree = Subtree::whole(prefix.clone());
        for route in self.beneath(prefix).filter(|route| self.is_boundary(route)) {
            if subtree.covers(route.prefix.as_str()) {
                assert!(subtree.holes.last().is_none_or(|last| last.prefix < route.prefix), "holes are sorted");
                subtree.holes.push(route.clone());
            }
        }
        subtree
    }

    pub(crate) fn give(&mut self, route: Route, log: &mut Log) {
        self.version += 1;
        self.set(route, log);
    }

    pub(crate) fn take(&mut self, subtree: &Subtree, epoch: u64, log: &mut Log) {
        let covered = self.beneath(&subtree.prefix).filter(|route| subtree.covers(route.prefix.as_str()));
        for prefix in covered.map(|route| route.prefix.clone()).collect::<Vec<_>>() {
            self.remove(&prefix, log);
        }
        self.set(Route { prefix: subtree.prefix.clone(), shard: self.me, epoch }, log);
        for hole in &subtree.holes {
            // A hole is a boundary, so if this shard ever owned it, it has an entry of its own.
            if !self.routes.contains_key(&hole.prefix) {
                self.set(hole.clone(), log);
            }
            self.shorten(hole, log);
        }
        for prefix in subtree.holes.iter().map(|hole| &hole.prefix).chain([&subtree.prefix]) {
            if self.owns(prefix) && self.owns_parent(prefix) {
                self.remove(prefix, log);
            }
        }
    }

    /// As [`Self::take`], and remembers the `source`. If the subtree has become part of another, returns the shards that
    /// have given it to this one, each with the entry that it made then and may now [absorb](Self::absorb).
    pub(crate) fn take_from(&mut self, source: ShardId, subtree: &Subtree, epoch: u64, log: &mut Log) -> Givers {
        let mut sources = self.sources.remove(&subtree.prefix).unwrap_or_default();
        sources.insert(source, epoch);
        // A hole is only a hint, and may name this shard for a move that lost commits have undone. It must give no ownership.
        for hole in &subtree.holes {
            if hole.shard == self.me && !self.routes.contains_key(&hole.prefix) {
                self.set(Route { shard: source, ..hole.clone() }, log);
            }
        }
        self.take(subtree, epoch, log);
        if !self.routes.contains_key(&subtree.prefix) {
            return self.givers(&subtree.prefix, sources);
        }
        self.sources.insert(subtree.prefix.clone(), sources);
        Vec::new()
    }

    fn givers(&self, prefix: &Path, sources: BTreeMap<ShardId, u64>) -> Givers {
        let entry = |epoch| Route { prefix: prefix.clone(), shard: self.me, epoch };
        sources.into_iter().map(|(source, epoch)| (source, entry(epoch))).collect()
    }

    /// Points an entry for a subtree that is elsewhere at a later owner of it.
    pub(crate) fn shorten(&mut self, route: &Route, log: &mut Log) {
        let known = self.routes.get(&route.prefix);
        if route.shard != self.me && known.is_some_and(|known| known.shard != self.me && known.epoch < route.epoch) {
            self.set(route.clone(), log);
        }
    }

    /// The shard to which this one gave `route`, or a later owner, has made it part of `into`. So one entry for that can stand for this and
    /// all others like it: that shard then owned all on the way down, and whatever has left it since can be found from there.
    ///
    /// The entry stays if there are others beneath it or on the way down. Those may be stale, and it is then the way past them.
    /// If it goes, this returns the shards that held the subtree before this one, and may do the same.
    pub(crate) fn absorb(&mut self, route: &Route, into: Route, log: &mut Log) -> Givers {
        let mut between = route.prefix.lineage().skip(1).take_while(|prefix| prefix.len() > into.prefix.as_str().len());
        let has_others =
            between.any(|prefix| self.routes.contains_key(prefix)) || self.beneath(&route.prefix).next().is_some();
        let known = self.routes.get(&into.prefix).cloned();
        let has_changed = self.routes.get(&route.prefix) != Some(route)
            || known.as_ref().is_some_and(|known| *known != into && known.epoch > route.epoch)
            || self.owns(&into.prefix);
        if has_others || has_changed {
            return Vec::new();
        }
        let sources = self.sources.remove(&route.prefix).unwrap_or_default();
        self.remove(&route.prefix, log);
        if known.as_ref() != Some(&into) {
            self.set(into, log);
        }
        self.givers(&route.prefix, sources)
    }

    /// The root shard takes in an entry of a closed shard's map, as if it had held that subtree itself.
    pub(crate) fn inherit(&mut self, route: &Route, log: &mut Log) {
        let is_newer = self.routes.get(&route.prefix).is_none_or(|known| known.epoch < route.epoch);
        if is_newer && route.shard != self.me && !self.owns(&route.prefix) {
            self.set(route.clone(), log);
        }
    }

    pub(crate) fn retired(&self) -> &RetiredShards {
        &self.retired
    }

    pub(crate) fn learn_of_retired(&mut self, retired: RetiredShards) {
        (self.retired, self.has_dead_ends) = (retired, true);
    }

    /// Points some of the entries that name retired shards at the `root` shard. That drops its own, since it has inherited a newer
    /// one above each. Returns whether more are left.
    pub(crate) fn pass_by_retired(&mut self, root: ShardId, log: &mut Log) -> bool {
        self.is_merged = self.me == root;
        if !self.has_dead_ends || log.is_full() {
            return self.has_dead_ends;
        }
        // To drop a boundary would give the root shard what lies beyond it.
        let is_dead =
            |route: &&Route| self.retired.contains(&route.shard) && !(self.me == root && self.is_boundary(route));
        let dead = Vec::from_iter(self.routes.values().filter(is_dead).take(DEAD_ENDS_AT_ONCE).cloned());
        self.has_dead_ends = dead.len() == DEAD_ENDS_AT_ONCE;
        for route in dead {
            if self.me == root {
                self.remove(&route.prefix, log)
            } else {
                self.set(Route { shard: root, ..route }, log)
            }
        }
        self.has_dead_ends
    }

    /// The entries beyond `last`, in order.
    pub(crate) fn routes_after(&self, last: Option<&Path>) -> impl Iterator<Item = &Route> + use<'_> {
        let later = self.routes.range::<Path, _>((last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        later.map(|(_, route)| route)
    }

    /// Those of them that only pass calls on, and that could be [absorbed](Self::absorb).
    pub(crate) fn leftovers_after(&self, last: Option<&Path>) -> impl Iterator<Item = &Route> {
        let is_leftover = |route: &&Route| {
            route.shard != self.me
                && !route.prefix.is_root()
                && !self.is_boundary(route)
                && self.beneath(&route.prefix).next().is_none()
        };
        self.routes_after(last).filter(is_leftover)
    }

    fn owns_parent(&self, path: &Path) -> bool {
        path.lineage().skip(1).find_map(|prefix| self.routes.get(prefix)).is_some_and(|route| route.shard == self.me)
    }

    pub(crate) fn beneath<'a>(&'a self, prefix: &Path) -> impl Iterator<Item = &'a Route> + use<'a> {
        descendants(&self.routes, prefix)
    }

    fn set(&mut self, route: Route, log: &mut Log) {
        self.changes += 1;
        self.has_dead_ends |= self.retired.contains(&route.shard);
        log.write_table(MAP_PAGE, Write::Put(route.prefix.as_str().as_bytes(), &encode(&route)));
        self.routes.insert(route.prefix.clone(), route);
    }

    fn remove(&mut self, prefix: &Path, log: &mut Log) {
        self.changes += 1;
        log.write_table(MAP_PAGE, Write::Remove(prefix.as_str().as_bytes()));
        self.routes.remove(prefix);
        self.sources.remove(prefix);
    }
}

/// The values of the paths strictly beneath `prefix`.
pub(crate) fn descendants<'a, T>(
    tree: &'a BTreeMap<Path, T>,
    prefix: &Path,
) -> impl Iterator<Item = &'a T> + use<'a, T> {
    let stem = if prefix.is_root() { "" } else { prefix.as_str() };
    // '0' is the byte after '/'.
    let (first, last) = ([stem, "/"].concat(), [stem, "0"].concat());
    tree.range::<str, _>((Bound::Excluded(&*first), Bound::Excluded(&*last))).map(|(_, value)| value)
}

#[cfg(test)]
mod tests {
    use loom_units::Random;

    use super::*;
    use crate::routes::Routes;

    const SHARDS: u64 = 5;
    const PATHS: [&str; 6] = ["/", "/a:1", "/a:1/b:1", "/a:1/b:1/c:1", "/a:1/b:1/c:1/d:1", "/a:1/b:2"];

    fn owner(maps: &[Map], path: &Path) -> usize {
        let owners: Vec<_> = (0..maps.len()).filter(|&shard| maps[shard].owns(path)).collect();
        assert_eq!(owners.len(), 1, "{path} has the owners {owners:?}");
        owners[0]
    }

    fn founded() -> Vec<Map> {
        let empty = |shard| Map::of(ShardId(shard), &[]);
        let mut maps: Vec<_> = (0..SHARDS).map(empty).collect();
        maps[0].take(&Subtree::whole(Path::root()), 0, &mut Log::default());
        maps
    }

    /// Moves one of the paths to any shard, and returns its route, unless it was there already.
    fn move_any(maps: &mut [Map], paths: &[Path], epoch: u64, random: &mut Random) -> Option<Route> {
        move_and_tell(maps, paths, epoch, random, &mut Vec::new())
    }

    /// A message that an entry may be absorbed: its receiver, the entry, and what that has become part of.
    type Word = (ShardId, Route, Route);

    /// Returns whether the entry has gone.
    fn deliver(maps: &mut [Map], (shard, route, into): Word, under_way: &mut Vec<Word>) -> bool {
        let map = &mut maps[shard.0 as usize];
        let earlier = map.absorb(&route, into.clone(), &mut Log::default());
        under_way.extend(earlier.into_iter().map(|(shard, route)| (shard, route, into.clone())));
        !map.routes.contains_key(&route.prefix)
    }

    fn take_and_tell(map: &mut Map, source: usize, subtree: &Subtree, epoch: u64, under_way: &mut Vec<Word>) {
        let givers = map.take_from(ShardId(source as u64), subtree, epoch, &mut Log::default());
        let into = map.route(&subtree.prefix).unwrap();
        under_way.extend(givers.into_iter().map(|(shard, route)| (shard, route, into.clone())));
    }

    /// As [`move_any`], and adds the messages that let entries be absorbed.
    fn move_and_tell(
        maps: &mut [Map],
        paths: &[Path],
        epoch: u64,
        random: &mut Random,
        under_way: &mut Vec<Word>,
    ) -> Option<Route> {
        let (prefix, to) = (&paths[random.below(paths.len() as u64) as usize], random.below(SHARDS) as usize);
        let (from, route) = (owner(maps, prefix), Route { prefix: prefix.clone(), shard: maps[to].me, epoch });
        if from == to {
            return None;
        }
        let (subtree, log) = (maps[from].subtree(prefix), &mut Log::default());
        maps[from].give(route.clone(), log);
        take_and_tell(&mut maps[to], from, &subtree, epoch, under_way);
        // Word of the move goes to whichever shard is thought to own the parent.
        maps[random.below(SHARDS) as usize].shorten(&route, log);
        Some(route)
    }

    fn assert_all_in_reach(maps: &[Map], paths: &[Path], seed: u64, random: &mut Random) {
        for (path, first) in paths.iter().flat_map(|path| maps.iter().map(move |map| (path, map))) {
            let hops = std::iter::successors(Some(first), |map| {
                let next = map.redirect(path, random.next_u64()).map_or(0, |route| route.shard.0);
                Some(&maps[next as usize])
            });
            assert!(hops.take(200).any(|map| map.owns(path)), "seed {seed}: {path} is out of reach");
        }
    }

    #[test]
    fn after_any_moves_the_redirects_lead_from_every_shard_to_the_owner() {
        let paths = PATHS.map(|path| path.parse::<Path>().unwrap());
        for seed in 0..300 {
            let (mut random, mut maps) = (Random(seed), founded());
            for epoch in 1..40 {
                move_any(&mut maps, &paths, epoch, &mut random);
                assert_all_in_reach(&maps, &paths, seed, &mut random);
            }
        }
    }

    /// Neither the longest entry of shard 1 nor its newest leads on, but only one in between.
    #[test]
    fn a_redirect_may_name_an_entry_between_the_longest_and_the_newest() {
        let paths = PATHS.map(|path| path.parse::<Path>().unwrap());
        let map = |me, entries: &[(usize, u64, u64)]| {
            let route = |&(path, shard, epoch): &(usize, _, _)| Route {
                prefix: paths[path].clone(),
                shard: ShardId(shard),
                epoch,
            };
            Map::of(ShardId(me), &entries.iter().map(route).collect::<Vec<_>>())
        };
        let maps =
            [map(0, &[(0, 0, 32), (1, 1, 29)]), map(1, &[(0, 0, 32), (1, 2, 30), (3, 0, 15)]), map(2, &[(1, 2, 30)])];
        assert_all_in_reach(&maps, &paths, 0, &mut Random(0));
    }

    /// After each `step`, delivers some of the absorptions that are under way, and follows the redirects to every path.
    fn assert_redirects_survive(step: impl Fn(&mut [Map], &[Path], u64, &mut Random, &mut Vec<Word>)) {
        let (paths, mut dropped) = (PATHS.map(|path| path.parse::<Path>().unwrap()), 0);
        for seed in 0..3000 {
            let (mut random, mut maps, mut under_way) = (Random(seed), founded(), Vec::new());
            for epoch in 1..60 {
                step(&mut maps, &paths, epoch, &mut random, &mut under_way);
                for word in Vec::from_iter(under_way.extract_if(.., |_| random.below(1 + seed % 8) == 0)) {
                    dropped += u32::from(deliver(&mut maps, word, &mut under_way));
                }
                paths.iter().for_each(|path| _ = owner(&maps, path));
                assert_all_in_reach(&maps, &paths, seed, &mut random);
            }
        }
        assert!(dropped > 1000, "{dropped}");
    }

    #[test]
    fn redirects_lead_to_the_owner_however_late_entries_are_absorbed() {
        assert_redirects_survive(|maps, paths, epoch, random, under_way| {
            _ = move_and_tell(maps, paths, epoch, random, under_way)
        });
    }

    #[test]
    fn redirects_lead_to_the_owner_however_late_owners_answer_for_any_leftover() {
        assert_redirects_survive(|maps, paths, epoch, random, under_way| {
            move_any(maps, paths, epoch, random);
            let asker = &maps[random.below(SHARDS) as usize];
            for entry in asker.leftovers_after(None) {
                let into = maps[owner(maps, &entry.prefix)].route(&entry.prefix).unwrap();
                under_way.extend((into.prefix != entry.prefix).then(|| (asker.me, entry.clone(), into.clone())));
            }
        });
    }

    /// Has a shard give all its roots away and retire. A new one takes its place in the list.
    fn retire(maps: &mut [Map], place: usize, epoch: &mut u64, random: &mut Random, under_way: &mut Vec<Word>) {
        let (shard, log) = (maps[place].me, &mut Log::default());
        while let Some(root) = Vec::from_iter(maps[place].routes().filter(|it| it.shard == shard).cloned()).pop() {
            let to = (place + 1 + random.below(SHARDS - 1) as usize) % maps.len();
            let subtree = maps[place].subtree(&root.prefix);
            *epoch += 1;
            maps[place].give(Route { shard: ShardId(to as u64), epoch: *epoch, ..root }, log);
            take_and_tell(&mut maps[to], place, &subtree, *epoch, under_way);
        }
        let closed = std::mem::replace(&mut maps[place], Map::of(shard, &[]));
        closed.routes().for_each(|route| maps[0].inherit(route, log));
        under_way.retain(|(receiver, route, into)| ![*receiver, route.shard, into.shard].contains(&shard));
        for map in maps {
            map.learn_of_retired(RetiredShards::new([shard].into()));
            assert!(!map.pass_by_retired(ShardId(0), log) && map.routes().all(|route| route.shard != shard));
            map.learn_of_retired(RetiredShards::default());
            map.sources.values_mut().for_each(|sources| _ = sources.remove(&shard));
        }
    }

    #[test]
    fn redirects_lead_to_the_owner_whichever_shards_retire() {
        assert_redirects_survive(|maps, paths, step, random, under_way| {
            let mut epoch = step * 100;
            move_and_tell(maps, paths, epoch, random, under_way);
            if random.below(6) == 0 {
                retire(maps, 1 + random.below(SHARDS - 1) as usize, &mut epoch, random, under_way);
            }
        });
    }

    /// Answers and the usual word are mixed, repeated, and also come between a move's two halves.
    #[test]
    fn no_absorption_changes_what_a_shard_owns() {
        let (paths, mut dropped) = (PATHS.map(|path| path.parse::<Path>().unwrap()), 0);
        let owned = |maps: &[Map]| Vec::from_iter(maps.iter().map(|map| paths.each_ref().map(|path| map.owns(path))));
        for seed in 0..1000 {
            let (mut random, mut maps, mut under_way) = (Random(seed), founded(), Vec::new());
            for epoch in 1..60 {
                let (prefix, to) = (&paths[random.below(paths.len() as u64) as usize], random.below(SHARDS) as usize);
                let (from, route) = (owner(&maps, prefix), Route { prefix: prefix.clone(), shard: maps[to].me, epoch });
                if from == to {
                    continue;
                }
                let subtree = maps[from].subtree(prefix);
                maps[from].give(route.clone(), &mut Log::default());

                let asker = &maps[random.below(SHARDS) as usize];
                for entry in asker.leftovers_after(None) {
                    let into = maps.iter().find(|map| map.owns(&entry.prefix)).and_then(|map| map.route(&entry.prefix));
                    let into = into.filter(|into| into.prefix != entry.prefix);
                    under_way.extend(into.map(|into| (asker.me, entry.clone(), into.clone())));
                }
                let before = owned(&maps);
                for word in Vec::from_iter(under_way.extract_if(.., |_| random.below(1 + seed % 8) == 0)) {
                    under_way.extend((random.below(3) == 0).then(|| word.clone()));
                    dropped += u32::from(deliver(&mut maps, word, &mut under_way));
                }
                assert_eq!(owned(&maps), before, "seed {seed}");

                take_and_tell(&mut maps[to], from, &subtree, epoch, &mut under_way);
                maps[random.below(SHARDS) as usize].shorten(&route, &mut Log::default());
                paths.iter().for_each(|path| _ = owner(&maps, path));
                assert_all_in_reach(&maps, &paths, seed, &mut random);
            }
        }
        assert!(dropped > 1000, "{dropped}");
    }

    /// Moves an address from the root's shard through these shards and back, where it is absorbed. Returns how many maps
    /// still have an entry for it.
    fn entries_left_after_stays_at(shards: &[usize]) -> usize {
        let (mut maps, log, prefix) = (founded(), &mut Log::default(), PATHS[1].parse::<Path>().unwrap());
        for (epoch, &to) in (1..).zip(shards.iter().chain(&[0])) {
            let (from, route) = (owner(&maps, &prefix), Route { prefix: prefix.clone(), shard: maps[to].me, epoch });
            maps[from].give(route.clone(), log);
            let mut under_way = Vec::new();
            take_and_tell(&mut maps[to], from, &Subtree::whole(prefix.clone()), epoch, &mut under_way);
            while let Some(word) = under_way.pop() {
                deliver(&mut maps, word, &mut under_way);
            }
        }
        maps.iter().filter(|map| map.routes.contains_key(&prefix)).count()
    }

    #[test]
    fn an_address_that_returns_from_one_shard_leaves_no_entry() {
        assert_eq!(entries_left_after_stays_at(&[1]), 0);
    }

    #[test]
    fn an_address_that_returns_from_a_second_shard_leaves_no_entry() {
        assert_eq!(entries_left_after_stays_at(&[1, 2]), 0, "cluster-10: its first holder keeps an entry");
        assert_eq!(entries_left_after_stays_at(&[1, 2, 3, 2, 1, 4]), 0);
    }

    /// Only a gateway fetches maps. An event or a follow-up has nothing but redirects to go by.
    #[test]
    fn a_lane_with_a_stale_route_to_the_owner_of_an_absorbed_address_finds_that() {
        let (mut maps, mut routes) = (founded(), Routes::default());
        routes.root = Some(ShardId(0));
        let [outer, inner] = [1, 2].map(|nth| PATHS[nth].parse::<Path>().unwrap());
        for (epoch, (prefix, to)) in (1..).zip([(&outer, 1), (&inner, 2), (&outer, 0), (&inner, 3), (&inner, 0)]) {
            let (from, route) = (owner(&maps, prefix), Route { prefix: prefix.clone(), shard: maps[to].me, epoch });
            let (subtree, mut under_way) = (maps[from].subtree(prefix), Vec::new());
            maps[from].give(route.clone(), &mut Log::default());
            take_and_tell(&mut maps[to], from, &subtree, epoch, &mut under_way);
            while let Some(word) = under_way.pop() {
                deliver(&mut maps, word, &mut under_way);
            }
            if epoch == 1 {
                routes.learn(route);
            } else if epoch == 4 {
                // Word of the move goes to the shard that is thought to own the parent.
                maps[1].shorten(&route, &mut Log::default());
            }
        }
        let is_reached = (0..200).any(|draw| {
            let map = &maps[routes.owner(&inner).unwrap().0 as usize];
            routes.correct(map.me, &inner, map.redirect(&inner, draw).cloned());
            map.owns(&inner)
        });
        assert!(is_reached, "the redirects go round in a circle");
    }

    /// The shard has a new leader since it gave the address away, whose lane has heard only of the move to it.
    #[test]
    fn a_shard_whose_lane_has_a_stale_route_to_itself_finds_the_owner() {
        let (mut maps, mut routes, path) = (founded(), Routes::default(), PATHS[1].parse::<Path>().unwrap());
        routes.root = Some(ShardId(0));
        for (epoch, to) in (1..).zip([1, 2, 0]) {
            let (from, route) = (owner(&maps, &path), Route { prefix: path.clone(), shard: maps[to].me, epoch });
            let (subtree, mut under_way) = (maps[from].subtree(&path), Vec::new());
            maps[from].give(route.clone(), &mut Log::default());
            take_and_tell(&mut maps[to], from, &subtree, epoch, &mut under_way);
            // Word of the return reaches the last holder, and is lost on its way from there.
            under_way.into_iter().for_each(|word| _ = deliver(&mut maps, word, &mut Vec::new()));
            if epoch == 1 {
                routes.learn(route);
            }
        }
        let is_reached = (0..200).any(|draw| {
            let map = &maps[routes.owner_apart_from(maps[1].me, &path, maps[1].redirect(&path, draw)).0 as usize];
            if !map.owns(&path) {
                routes.correct(map.me, &path, map.redirect(&path, draw).cloned());
            }
            map.owns(&path)
        });
        assert!(is_reached, "the same shard is asked for ever");
    }

    #[test]
    fn whatever_a_lane_learns_its_routes_pass_by_silent_shards() {
        let paths = PATHS.map(|path| path.parse::<Path>().unwrap());
        for seed in 0..3000 {
            let (mut random, mut maps) = (Random(seed), founded());
            let mut routes = Routes::default();
            routes.root = Some(ShardId(0));
            for epoch in 1..30 {
                if let Some(route) = move_any(&mut maps, &paths, epoch, &mut random)
                    && random.below(3) == 0
                {
                    routes.learn(route);
                }
            }
            let mut any = |count: usize| random.below(count as u64) as usize;
            let whole = |shard: usize| maps[shard].routes().cloned().collect::<Vec<_>>();
            let silent = [any(maps.len()), any(maps.len())];
            for shard in silent {
                routes.keep_silent_map(maps[shard].me, &whole(shard));
            }
            for path in &paths {
                let teacher = any(maps.len());
                routes.learn_map(maps[teacher].me, whole(teacher));
                let is_reached = (0..200).any(|_| {
                    let shard = routes.owner(path).unwrap().0 as usize;
                    let map = &maps[shard];
                    if !map.owns(path) {
                        assert!(!silent.contains(&shard), "seed {seed}: a call for {path} waits for a silent shard");
                        routes.correct(map.me, path, map.redirect(path, any(60) as u64).cloned());
                    }
                    map.owns(path)
                });
                assert!(is_reached, "seed {seed}: {path} is out of reach");
            }
        }
    }
}
