//! `loom spread`: which shards give contexts to which, so that all have about as many.

use std::time::Duration;

use loom_units::ShardId;
use serde::{Deserialize, Serialize};

use crate::Directory;

/// A shard that is within one part in so many of the mean is left alone.
const TOLERANCE: u64 = 5;

/// What one shard is to give away.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gifts {
    /// It keeps about so many contexts.
    pub keep: u64,
    /// Each shard that is to get some, and how many.
    pub takers: Vec<(ShardId, u64)>,
}

impl Gifts {
    /// The next taker, and how many contexts it gets of a shard that has so many.
    pub fn next(&mut self, contexts: u64) -> Option<(ShardId, u64)> {
        let excess = contexts.checked_sub(self.keep).filter(|&excess| excess > self.keep / TOLERANCE)?;
        self.takers.pop().map(|(taker, count)| (taker, count.min(excess)))
    }
}

/// Each shard that has clearly more contexts than the mean, with its gifts.
pub fn level(directory: &Directory) -> Vec<(ShardId, Gifts)> {
    let open = directory.shards().filter(|shard| directory.takes_contexts(shard));
    let mut shards = Vec::from_iter(open.map(|shard| (shard.load.contexts, shard.id)));
    shards.sort_unstable();
    let keep = shards.iter().map(|(contexts, _)| contexts).sum::<u64>().div_ceil(shards.len().max(1) as u64);
    let poor = shards.iter().rev().filter(|(contexts, _)| contexts + keep / TOLERANCE < keep);
    let mut wants = Vec::from_iter(poor.map(|&(contexts, id)| (id, keep - contexts)));
    let rich = shards.iter().rev().take_while(|(contexts, _)| *contexts > keep + keep / TOLERANCE);
    let give = |&(contexts, id): &(u64, ShardId)| {
        let (mut excess, mut takers) = (contexts - keep, Vec::new());
        while let Some((taker, wanted)) = wants.pop_if(|_| excess > keep / TOLERANCE) {
            let given = wanted.min(excess);
            excess -= given;
            takers.insert(0, (taker, given));
            wants.extend((wanted - given > keep / TOLERANCE).then_some((taker, wanted - given)));
        }
        (!takers.is_empty()).then_some((id, Gifts { keep, takers }))
    };
    rich.filter_map(give).collect()
}

impl Directory {
    /// By then the records show what a move has changed.
    pub fn time_to_settle(&self) -> Duration {
        Duration::from_secs(2) + 2 * self.report_interval()
    }
}
