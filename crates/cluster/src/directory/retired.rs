//! The part of a directory that caches which shards have retired. The root shard's log has them all.

use std::time::Duration;

use loom_units::{Commit, ShardId};

use super::{Directory, Importance, Key};
use crate::RetirementRecord;

/// A directory keeps so many however old they are, so that no wrong clock costs a small cluster one.
const ALWAYS_KEPT: usize = 4096;
/// By then every node that runs has heard. If another brings the shard's record back, the root shard tells of its end again.
const KEPT_FOR: Duration = Duration::from_secs(24 * 3600);

impl Directory {
    /// Whether the shard is known to have retired. It then has no other record.
    pub fn is_retired(&self, shard: ShardId) -> bool {
        self.retired.contains_key(&shard)
    }

    /// All such shards.
    pub fn retired_shards(&self) -> impl Iterator<Item = ShardId> {
        self.retired.keys().copied()
    }

    /// A number that grows whenever another shard is heard to have retired.
    pub fn retirements(&self) -> u64 {
        self.retirements
    }

    /// A commit of the root shard that has all those retirements.
    pub fn last_retirement(&self) -> Commit {
        self.last_retirement
    }

    pub(crate) fn forget_old_retirements(&mut self, unix_ms: u64) {
        if self.retired.len() > ALWAYS_KEPT {
            let oldest_kept = unix_ms.saturating_sub(KEPT_FOR.as_millis() as u64);
            for (_, (_, changed)) in self.retired.extract_if(.., |_, (record, _)| record.unix_ms < oldest_kept) {
                self.changes.remove(&changed);
            }
        }
    }

    pub(super) fn merge_retirement(&mut self, record: RetirementRecord) -> bool {
        let (shard, old) = (record.shard, self.retired.get(&record.shard).copied());
        if old.is_some_and(|(old, _)| old.unix_ms >= record.unix_ms) || Some(shard) == self.root_shard() {
            return false;
        }
        if let Some(entry) = self.shards.remove(&shard) {
            self.changes.remove(&entry.changed);
            Self::count_bytes(&mut self.stored, Some(&entry.record), None);
        }
        if let Some((_, changed)) = self.histories.remove(&shard) {
            self.changes.remove(&changed);
        }
        let changed = self.log_change(Key::Retired(shard), old.map(|(_, changed)| changed), Importance::Shape);
        self.retired.insert(shard, (record, changed));
        self.retirements += u64::from(old.is_none());
        self.last_retirement = self.last_retirement.max(record.logged);
        true
    }
}
