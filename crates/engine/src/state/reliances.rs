//! The commits of other shards on which this shard's state may rest.
//!
//! Each message between shards names its sender's last commit, and the receiver logs that with its next writes. So if every
//! shard still has what the others have logged of it, they are all of one moment. Copies of disks need not be.

use loom_pages::Write;
use loom_units::{Commit, HashMap, ShardId};

use super::layout::{RELIANCES_PAGE, decode, encode};
use super::{Committed, Damaged, Log, read_table};

/// The latest of each shard, for each of this shard's own timelines. So a copy never overwrites what its original had logged.
pub struct Reliances {
    logged: HashMap<(u32, ShardId), Commit>,
    /// Those of shards whose retirement the open batch has.
    inherited: Vec<(ShardId, Commit)>,
}

impl Reliances {
    /// Reads their table.
    pub fn load(committed: &dyn Committed) -> Result<Self, Damaged> {
        let cells = read_table(committed, RELIANCES_PAGE)?;
        let logged = cells.scan(&[]).map(|(key, commit)| Ok((decode(key)?, decode(commit)?)));
        Ok(Self { logged: logged.collect::<Result<_, Damaged>>()?, inherited: Vec::new() })
    }

    pub(crate) fn note(&mut self, timeline: u32, shard: ShardId, commit: Commit, log: &mut Log) {
        let logged = self.logged.entry((timeline, shard)).or_default();
        if *logged < commit {
            *logged = commit;
            log.write_table(RELIANCES_PAGE, Write::Put(&encode(&(timeline, shard)), &encode(&commit)));
        }
    }

    pub(crate) fn inherit(&mut self, reliances: impl Iterator<Item = (ShardId, Commit)>) {
        self.inherited.extend(reliances);
    }

    #[inline]
    pub(crate) fn note_inherited(&mut self, timeline: u32, log: &mut Log) {
        while let Some((shard, commit)) = self.inherited.pop() {
            self.note(timeline, shard, commit, log);
        }
    }

    /// Drops those on retired shards. The same batch must note the root shard's commit that has their end.
    pub(crate) fn forget(&mut self, is_retired: impl Fn(ShardId) -> bool, log: &mut Log) {
        let mut keys = Vec::from_iter(self.logged.keys().copied().filter(|&(_, shard)| is_retired(shard)));
        keys.sort_unstable();
        for key in keys {
            self.logged.remove(&key);
            log.write_table(RELIANCES_PAGE, Write::Remove(&encode(&key)));
        }
    }

    /// Each with the timeline of this shard's on which it was logged, in no order.
    pub fn all(&self) -> impl Iterator<Item = (u32, ShardId, Commit)> {
        self.logged.iter().map(|(&(timeline, shard), &commit)| (timeline, shard, commit))
    }
}
