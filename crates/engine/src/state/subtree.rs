//! The part of the tree that a move takes, or that a barrier stands around.

use loom_protocol::Path;
use serde::{Deserialize, Serialize};

use crate::routes::Route;

/// A context with all that it owns, less the `holes`, which other shards own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subtree {
    /// Its root.
    pub prefix: Path,
    /// Sorted by their paths.
    pub holes: Vec<Route>,
}

impl Subtree {
    pub(crate) fn whole(prefix: Path) -> Self {
        Self { prefix, holes: Vec::new() }
    }

    /// Every write asks this during a move, and a region that has spread has hundreds of holes.
    pub fn covers(&self, path: &str) -> bool {
        let is_hole = |top: &str| self.holes.binary_search_by(|hole| hole.prefix.as_str().cmp(top)).is_ok();
        let lineage = || path.match_indices('/').map(|(end, _)| &path[..end]).chain([path]);
        self.prefix.contains(path) && (self.holes.is_empty() || !lineage().any(is_hole))
    }

    /// Ignores the holes: a move of either may change them.
    pub(crate) fn overlaps(&self, prefix: &Path) -> bool {
        self.prefix.contains(prefix) || prefix.contains(&self.prefix)
    }
}

#[test]
fn a_path_is_not_compared_with_every_hole() {
    let room = |number: u32| format!("/region:1/room:{number}");
    let hole =
        |number: u32| Route { prefix: room(2 * number).parse().unwrap(), shard: loom_units::ShardId(1), epoch: 0 };
    let mut subtree = Subtree { prefix: "/region:1".parse().unwrap(), holes: (0..100_000).map(hole).collect() };
    subtree.holes.sort_by(|a, b| a.prefix.cmp(&b.prefix));
    assert!(subtree.covers("/region:1") && !subtree.covers("/region:11"));
    let began = std::time::Instant::now();
    for number in 0..200_000 {
        let covered = [room(number), room(number) + "/player:1"].map(|path| subtree.covers(&path));
        assert_eq!(covered, [number % 2 == 1; 2]);
        assert!(began.elapsed().as_secs() < 30, "searching takes a few tenths of a second in all");
    }
}
