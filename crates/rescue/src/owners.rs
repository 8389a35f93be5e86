//! Gives each path one shard.
//!
//! A shard that has lost the end of its log may still claim what it has given away. A move takes the clock along, and that shard's
//! clock stopped before the move. So of several claims to a path, that of the shard with the highest clock is the latest.

use std::collections::{BTreeMap, BTreeSet};

use loom_protocol::Path;
use loom_protocol::backup::DIRECTORY_PREFIX;
use loom_units::ShardId;

use super::finding::{Finding, Sort};
use super::tables::Tables;

/// The longest prefix that contains a path has the winning claim to it, if there is any.
pub(super) struct Owners(BTreeMap<Path, Option<Claim>>);

/// The greater wins.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Claim {
    /// The shard is intact, and owns the path for certain.
    is_sure: bool,
    /// The shard had the path's latest state at this clock.
    clock: u64,
    shard: ShardId,
    /// All that the shard has is the copy of a move that may not have committed.
    is_copy: bool,
}

impl Owners {
    pub(super) fn settle(shards: &BTreeMap<ShardId, Tables>, findings: &mut Vec<Finding>) -> Self {
        // Every prefix at which some claim begins or ends, with the shards whose claims begin there.
        let mut claimants = BTreeMap::from([(Path::root(), BTreeSet::new())]);
        for (&shard, tables) in shards {
            let routes = tables.map.routes().map(|route| (&route.prefix, route.shard == shard));
            let arrivals = tables.arrivals.iter().map(|(_, subtree)| (&subtree.prefix, true));
            let holes = tables.arrivals.iter().flat_map(|(_, subtree)| &subtree.holes);
            for (prefix, begins) in routes.chain(arrivals).chain(holes.map(|hole| (&hole.prefix, false))) {
                claimants.entry(prefix.clone()).or_default().extend(begins.then_some(shard));
            }
        }
        let (mut owners, mut outdated) = (Self(BTreeMap::new()), BTreeSet::new());
        for prefix in claimants.keys() {
            let claimants = prefix.lineage().filter_map(|above| claimants.get(above)).flatten();
            let mut claims = BTreeSet::from_iter(claimants.filter_map(|&shard| claim_to(prefix, shard, shards)));
            owners.0.insert(prefix.clone(), claims.pop_last());
            for Claim { shard, .. } in claims.into_iter().filter(|claim| claim.is_sure) {
                if shards[&shard].map.owns(prefix) && outdated.insert(shard) {
                    let message = format!(
                        "The shard {:016x} still has {prefix}, which has moved away. So it is read from an old copy of a disk, \
                         and may lack confirmed events.",
                        shard.0
                    );
                    findings.push(Finding::at(Sort::OldCopy, prefix, message));
                }
            }
        }
        for (prefix, claim) in owners.outermost() {
            match claim {
                None => {
                    let message = format!(
                        "No disk has {prefix}. It is lost with all that it owned, but for what lay on other shards."
                    );
                    findings.push(Finding::at(Sort::Lost, prefix, message));
                }
                Some(Claim { is_copy: true, .. }) => {
                    let message = format!("{prefix} is taken from the copy of a move, and lacks any events since.");
                    findings.push(Finding::at(Sort::FromCopy, prefix, message));
                }
                Some(_) => {}
            }
        }
        owners
    }

    pub(super) fn shard_of(&self, path: &Path) -> Option<ShardId> {
        self.claim(path).map(|claim| claim.shard)
    }

    /// Whether what is stored at this path is known to be its latest state.
    pub(super) fn is_sure(&self, path: &Path) -> bool {
        self.claim(path).is_some_and(|claim| claim.is_sure)
    }

    /// How late the state at this path is.
    pub(super) fn clock_of(&self, path: &Path) -> u64 {
        self.claim(path).map_or(0, |claim| claim.clock)
    }

    pub(super) fn shards(&self) -> BTreeSet<ShardId> {
        self.0.values().flatten().map(|claim| claim.shard).collect()
    }

    pub(super) fn subtrees(&self, shard: ShardId) -> Vec<Path> {
        let own = self.outermost().filter(|(_, claim)| claim.is_some_and(|claim| claim.shard == shard));
        own.map(|(prefix, _)| prefix.clone()).collect()
    }

    fn claim(&self, path: &Path) -> Option<Claim> {
        *path.lineage().find_map(|prefix| self.0.get(prefix)).expect("the root is among the prefixes")
    }

    /// The prefixes whose claims differ from their parents', outside the directory of names.
    fn outermost(&self) -> impl Iterator<Item = (&Path, Option<Claim>)> {
        let all = self.0.iter().map(|(prefix, claim)| (prefix, *claim));
        all.filter(|(prefix, claim)| prefix.parent().is_none_or(|parent| self.claim(&parent) != *claim))
            .filter(|(prefix, _)| !prefix.as_str().starts_with(DIRECTORY_PREFIX))
    }
}

fn claim_to(path: &Path, shard: ShardId, shards: &BTreeMap<ShardId, Tables>) -> Option<Claim> {
    let Tables { is_intact, clock, map, arrivals, .. } = &shards[&shard];
    if map.owns(path) {
        return Some(Claim { is_sure: *is_intact, clock: *clock, shard, is_copy: false });
    }
    let (attempt, _) = arrivals.iter().find(|(_, subtree)| subtree.covers(path.as_str()))?;
    Some(match shards.get(&attempt.shard).and_then(|source| source.decisions.get(attempt)) {
        Some(decision) => Claim { is_sure: *is_intact, clock: decision.commitment.stamp.clock, shard, is_copy: false },
        // An attempt's number is its coordinator's clock when it began.
        None => Claim { is_sure: false, clock: attempt.number, shard, is_copy: true },
    })
}
