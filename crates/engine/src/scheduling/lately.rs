//! What an engine has lately found out about other shards. It steers only waits, and no answer depends on it.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_units::{Moment, ShardId};

/// Shards, each of which is forgotten after a while.
#[derive(Default)]
pub(crate) struct Lately(BTreeMap<ShardId, Moment>);

impl Lately {
    pub(crate) const KEPT_FOR: Duration = Duration::from_secs(1);

    pub(crate) fn insert(&mut self, now: Moment, shard: ShardId) {
        self.0.insert(shard, now + Self::KEPT_FOR);
    }

    pub(crate) fn remove(&mut self, shard: ShardId) {
        self.0.remove(&shard);
    }

    pub(crate) fn contains(&self, shard: ShardId) -> bool {
        self.0.contains_key(&shard)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn forget_old(&mut self, now: Moment) {
        self.0.retain(|_, until| now < *until);
    }
}
