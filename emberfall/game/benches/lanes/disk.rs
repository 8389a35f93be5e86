//! A disk in memory, on which every job is done by the lane's next turn.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;

use loom_replica::{
    Completion, Disk, DiskError, LogEntry, LogJob, Outcome, PageJob, Reader, SavedReplica, SegmentId, SideJob,
};
use loom_units::{LogIndex, ShardId};

#[derive(Default)]
pub(crate) struct MemoryDisk {
    logs: RefCell<BTreeMap<ShardId, BTreeMap<LogIndex, LogEntry>>>,
    segments: RefCell<BTreeMap<(ShardId, SegmentId), Vec<u8>>>,
    side_jobs: RefCell<Vec<(ShardId, SideJob)>>,
    done: RefCell<Vec<Completion>>,
    logged_bytes: Cell<u64>,
}

impl MemoryDisk {
    /// Runs the side jobs, and returns all that has ended.
    pub(crate) fn complete(&self) -> Vec<Completion> {
        for (shard, side_job) in self.side_jobs.take() {
            side_job.run(self);
            self.done.borrow_mut().push(Completion::SideJob(shard));
        }
        self.done.take()
    }

    pub(crate) fn logged_bytes(&self) -> u64 {
        self.logged_bytes.get()
    }
}

impl Reader for MemoryDisk {
    fn read_entries(&self, shard: ShardId, indexes: Range<LogIndex>, most: usize) -> Result<Vec<LogEntry>, DiskError> {
        let (logs, mut bytes) = (self.logs.borrow(), 0);
        let fits = |entry: &&LogEntry| {
            bytes += entry.data.len();
            bytes - entry.data.len() < most.max(1)
        };
        Ok(logs[&shard].range(indexes).map(|(_, entry)| entry).take_while(fits).cloned().collect())
    }

    fn read_segment(&self, shard: ShardId, segment: SegmentId, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        Ok(self.segments.borrow()[&(shard, segment)][range.start as usize..range.end as usize].to_vec())
    }
}

impl Disk for MemoryDisk {
    fn saved_replicas(&self) -> Result<Vec<SavedReplica>, DiskError> {
        Ok(Vec::new())
    }

    fn submit_log(&self, shard: ShardId, job: LogJob) {
        let mut logs = self.logs.borrow_mut();
        let log = logs.entry(shard).or_default();
        match job {
            LogJob::Append { entries, .. } => {
                for entry in entries {
                    self.logged_bytes.update(|bytes| bytes + entry.data.len() as u64);
                    log.insert(entry.index, entry);
                }
            }
            LogJob::Trim(last) => *log = log.split_off(&last.next()),
            LogJob::Clear | LogJob::Remove => log.clear(),
        }
        self.done.borrow_mut().push(Completion::Log(shard, Outcome::Done));
    }

    fn submit_pages(&self, shard: ShardId, job: PageJob) {
        let mut segments = self.segments.borrow_mut();
        match job {
            PageJob::Write { parts, .. } => {
                for part in parts {
                    segments.entry((shard, part.segment)).or_default().extend_from_slice(&part.data);
                }
            }
            PageJob::Remove(ids) => segments.retain(|(its_shard, id), _| *its_shard != shard || !ids.contains(id)),
            PageJob::Clear => segments.retain(|(its_shard, _), _| *its_shard != shard),
        }
        self.done.borrow_mut().push(Completion::Pages(shard, Outcome::Done));
    }

    fn submit_side_job(&self, shard: ShardId, side_job: SideJob) {
        self.side_jobs.borrow_mut().push((shard, side_job));
    }

    fn read_metadata(&self, _: &str) -> Result<Option<Vec<u8>>, DiskError> {
        Ok(None)
    }

    fn write_metadata(&self, name: &str, _: Vec<u8>) {
        self.done.borrow_mut().push(Completion::Metadata(name.into(), Outcome::Done));
    }
}
