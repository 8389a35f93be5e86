//! The commits of other shards on which this shard's state may rest.
//!
//! Each message between shards names its sender's last commit, and the receiver logs that with its next writes. So if every
//! shard still has what the others have logged of it, they are all of one moment. Copies of disks need not be.

use loom_pages::Write;
use loom_units::{Commit, HashMap, ShardId};

use super::layout::{RELIANCES_PAGE, decode, encode};
use super::{Committed, Damaged, Log, read_table};

/// The latest of each shard, for each of this shard's own timelines. So a copy never overwrites what its original had logged.
pub struct Reliances(HashMap<(u32, ShardId), Commit>);

impl Reliances {
    /// Reads their table.
    pub fn load(committed: &dyn Committed) -> Result<Self, Damaged> {
        let cells = read_table(committed, RELIANCES_PAGE)?;
        cells.scan(&[]).map(|(key, commit)| Ok((decode(key)?, decode(commit)?))).collect::<Result<_, _>>().map(Self)
    }

    pub(crate) fn note(&mut self, timeline: u32, shard: ShardId, commit: Commit, log: &mut Log) {
        let logged = self.0.entry((timeline, shard)).or_default();
        if *logged < commit {
            *logged = commit;
            log.write_table(RELIANCES_PAGE, Write::Put(&encode(&(timeline, shard)), &encode(&commit)));
        }
    }

    /// Each with the timeline of this shard's on which it was logged, in no order.
    pub fn all(&self) -> impl Iterator<Item = (u32, ShardId, Commit)> {
        self.0.iter().map(|(&(timeline, shard), &commit)| (timeline, shard, commit))
    }
}
