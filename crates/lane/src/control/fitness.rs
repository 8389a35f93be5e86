//! What a lane knows of its node's fitness for replicas. Whatever fails `/healthz` at a running node belongs here.

use std::time::Duration;

use loom_cluster::{LaneFitness, Unfitness};
use loom_units::{Moment, ShardId};

use crate::Lane;

/// A disk that has not saved the directory in this time is taken to fail. A node without replicas writes nothing else.
const SAVE_LIMIT: Duration = Duration::from_secs(5);
/// What the log usually takes for each lane, unless the disk is small.
const LOG_BYTES: u64 = 768 << 20;

/// What the disk has shown, apart from the replicas' writes.
#[derive(Default)]
pub(super) struct DiskWatch {
    has_saved: bool,
    saving_since: Option<Moment>,
    has_lost_files: bool,
    /// The lane's part of the budget that the log leaves, as it was last told.
    budget: Option<u64>,
}

impl DiskWatch {
    /// Other programs on the same disk change the budget all the time, so only a clear change is told.
    fn follow_budget(&mut self, bytes: Option<u64>) -> Option<u64> {
        let for_pages = bytes.map(|bytes| bytes - LOG_BYTES.min(bytes / 16 * 3));
        self.budget = for_pages.map(|new| self.budget.filter(|old| old.abs_diff(new) <= old / 16).unwrap_or(new));
        self.budget
    }

    pub(super) fn note_save(&mut self) {
        (self.has_saved, self.saving_since) = (true, None);
    }

    fn fault(&mut self, now: Moment, is_saving: bool) -> Option<Unfitness> {
        if is_saving && now - *self.saving_since.get_or_insert(now) > SAVE_LIMIT {
            Some(Unfitness::DiskFails)
        } else if self.has_lost_files {
            Some(Unfitness::FilesVanished)
        } else {
            (!self.has_saved).then_some(Unfitness::Starting)
        }
    }
}

impl Lane {
    /// Whether files of the node's data directory have vanished. The first lane is told now and then.
    pub fn handle_lost_files(&mut self, has_lost_files: bool) {
        self.control.disk_watch.has_lost_files = has_lost_files;
    }

    pub(super) fn report_fitness(&mut self, now: Moment) {
        let control = &mut self.control;
        let is_first = self.outbox.me().1 == loom_units::LaneKey::FIRST;
        let faults = [
            is_first.then(|| control.disk_watch.fault(now, control.items_being_saved > 0)).flatten(),
            self.hosted.values().any(|hosted| hosted.replica.is_unwritable()).then_some(Unfitness::DiskFails),
            self.host.budget.is_disk_full().then_some(Unfitness::DiskFull),
        ];
        let fitness = LaneFitness {
            unfit: faults.into_iter().flatten().min(),
            lacks_id: self.gateway.lacks_id,
            disk_bytes: control.disk_watch.follow_budget(self.host.budget.disk_bytes()),
            replicas_left: control.membership.is_draining().then(|| self.hosted.keys().copied().collect()),
        };
        control.membership.set_fitness(now, fitness);
    }

    /// Whether the lane may begin a replica of this shard. A drain may have succeeded already, so a draining node makes up
    /// only for one that it is known to have had.
    pub(crate) fn may_begin_replica(&self, shard: ShardId) -> bool {
        let directory = self.control.directory();
        let is_counted_on = || {
            let record = directory.shard(shard).filter(|it| it.is_founded() || Some(shard) == directory.root_shard());
            record.is_some_and(|it| it.members.contains(&self.host.node)) && !self.tombstones.contains_key(&shard)
        };
        !directory.is_retired(shard) && (!self.control.membership.is_draining() || is_counted_on())
    }
}
