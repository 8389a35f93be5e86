//! Which shards a cluster has too many: those whose homes are gone, and a lane's second. They retire, so that after any rise and
//! fall the cluster has the shards of a new one of its size.

use std::time::Duration;

use loom_units::Moment;

use super::ReplicaPlacer;
use crate::balancer::{SETTINGS, mean_load};
use crate::{Directory, Health, NodeRecord, ShardRecord};

/// How long after its home has gone an orphan waits to be adopted, if that node was drained or declared lost.
const WAIT_FOR_SUCCESSOR: Duration = Duration::from_secs(15);
/// The same if the node has failed, and may yet come back with its disk.
const WAIT_FOR_RETURN: Duration = Duration::from_secs(120);
/// How long a lane's extra shard stays. A node that restarts with fewer cores may be given them back.
const EXTRA_STAYS: Duration = Duration::from_secs(30);

impl ReplicaPlacer {
    /// The shard is to give all its contexts away, and end. That can't be undone, and the root shard ignores it.
    pub fn retire(&mut self) {
        self.is_to_retire = true;
    }

    /// Whether its last record says so.
    pub fn is_retiring(&self) -> bool {
        self.record.is_retiring()
    }

    pub(super) fn review_purpose(&mut self, now: Moment, record: &mut ShardRecord, directory: &Directory) {
        let is_root = Some(record.id) == directory.root_shard();
        let is_extra = is_extra(record, directory);
        self.extra_since = is_extra.then(|| self.extra_since.unwrap_or(now));
        self.orphaned_since = record.flags.orphaned.then(|| self.orphaned_since.unwrap_or(now));
        let is_surplus = self.orphaned_since.is_some_and(|since| has_waited_enough(now, since, record, directory))
            || self.extra_since.is_some_and(|since| now - since >= EXTRA_STAYS);
        let is_in_doubt = self.may_be_torn || self.is_torn || directory.is_unproven_fork();
        if is_root {
            // Its new lane's own shard then retires in its place.
            if is_surplus && directory.node(record.leader).is_some_and(NodeRecord::takes_work) {
                (record.preferred_leader, record.flags.orphaned, record.strikes) = (record.leader, false, 0);
            }
        } else if !record.flags.retiring && !is_in_doubt && !directory.gate().is_restoring {
            // A busy cluster is about to get machines, which will adopt it.
            let is_spare = || record.load.contexts == 0 || mean_load(directory, record.id) < SETTINGS.level;
            record.flags.retiring = self.is_to_retire || is_surplus && is_spare();
        }
    }
}

/// Whether an orphan is not to be adopted any more. The root shard waits long in any case, since it stays.
fn has_waited_enough(now: Moment, orphaned_since: Moment, shard: &ShardRecord, directory: &Directory) -> bool {
    let home = shard.preferred_leader;
    let was_drained = |node: &NodeRecord| node.fitness.replicas_left.as_ref().is_some_and(Vec::is_empty);
    let may_return = directory.node(home).is_some_and(|node| !was_drained(node) && node.health != Health::Lost);
    let wait =
        if may_return || Some(shard.id) == directory.root_shard() { WAIT_FOR_RETURN } else { WAIT_FOR_SUCCESSOR };
    now >= directory.absent_until(home).or(directory.steady_since(home)).unwrap_or(orphaned_since) + wait
}

/// Whether its lane is home to a shard that comes before it: the root, or else one with a lower id.
fn is_extra(shard: &ShardRecord, directory: &Directory) -> bool {
    let Some(home) = directory.node(shard.preferred_leader).filter(|home| home.takes_work()) else { return false };
    let rank = |it: &ShardRecord| (Some(it.id) != directory.root_shard(), it.id);
    directory.shards().any(|other| {
        other.preferred_leader == shard.preferred_leader
            && other.id.lane().index(home.lanes) == shard.id.lane().index(home.lanes)
            && other.is_founded()
            && !other.is_retiring()
            && rank(other) < rank(shard)
    })
}
