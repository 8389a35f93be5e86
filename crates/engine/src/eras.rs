//! Which salvages may have given up outputs of this shard's contexts.
//!
//! A salvaged shard uses the numbers of such outputs again, so a subscription from before its [era](loom_units::Term::era)
//! must end. That stays so wherever the context goes, and so a move takes the era along. An era here may only ever be too
//! high. That ends an old subscription which could have gone on, and never lets one skip an output.
//!
//! Subscriptions are dated by the [cluster's era](loom_units::Term::cluster_era). A salvaged shard learns that by its survey,
//! and gives it to all its contexts.

use std::collections::BTreeMap;

use loom_protocol::Path;
use serde::{Deserialize, Serialize};

const MAX_SUBTREES: usize = 256;

/// By the prefixes of subtrees. It is empty in a cluster that was never salvaged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Eras(BTreeMap<Path, u64>);

impl Eras {
    pub(crate) fn everywhere(era: u64) -> Self {
        Self(BTreeMap::from([(Path::root(), era)]))
    }

    /// The era of `path` at a shard that is itself in the era `own`.
    pub(crate) fn of(&self, path: &Path, own: u64) -> u64 {
        self.0.iter().filter(|(prefix, _)| prefix.contains(path)).map(|(_, &era)| era).fold(own, u64::max)
    }

    /// What a move of the subtree at `prefix` takes along.
    pub(crate) fn within(&self, prefix: &Path, own: u64) -> Self {
        let inner = self.0.iter().filter(|(path, _)| prefix.contains(*path)).map(|(path, &era)| (path.clone(), era));
        Self(inner.chain([(prefix.clone(), self.of(prefix, own))]).filter(|&(_, era)| era > 0).collect())
    }

    /// Returns whether any era has risen.
    pub(crate) fn merge(&mut self, other: Self, own: u64) -> bool {
        let mut has_risen = false;
        for (prefix, era) in other.0 {
            if era > self.of(&prefix, own) {
                self.0.retain(|path, &mut its| its > era || !prefix.contains(path));
                self.0.insert(prefix, era);
                has_risen = true;
            }
        }
        if self.0.len() > MAX_SUBTREES {
            *self = Self::everywhere(self.0.values().copied().fold(0, u64::max));
        }
        has_risen
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn path(text: &str) -> Path {
        text.parse().unwrap()
    }

    #[test]
    fn an_era_goes_along_with_its_subtree_through_any_moves_and_spares_the_others() {
        let [salvaged, mut second, mut third] = [(); 3].map(|()| Eras::default());
        second.merge(salvaged.within(&path("/region:1/room:1"), 7), 0);
        third.merge(second.within(&path("/region:1"), 0), 0);
        assert_eq!(third.of(&path("/region:1/room:1/player:1"), 0), 7);
        assert_eq!(third.of(&path("/region:1/room:10"), 0), 0);
        assert_eq!(third.within(&path("/region:1/room:1/player:1"), 0).0.len(), 1);
    }

    #[test]
    fn many_subtrees_take_bounded_room_and_keep_their_eras() {
        let (mut eras, room) = (Eras::default(), |number| path(&format!("/room:{number}")));
        for number in 1..1000 {
            eras.merge(Eras::default().within(&room(number), number), 0);
            assert!(eras.0.len() <= MAX_SUBTREES);
        }
        assert!((1..1000).all(|number| eras.of(&room(number), 0) >= number));
    }
}
