//! Keeps a lane from waiting for the device. A page that is not in the system's cache is read by a side job, whose only purpose
//! is to bring it there. The lane then reads it again, so nothing can be out of date, and failures need no second path.

use std::cell::Cell;
use std::ops::Range;

use loom_units::{LogIndex, ShardId};

use super::segments::Segments;
use crate::side_job::{Pending, SideJobs};
use crate::{Disk, DiskError, LogEntry, Reader, SegmentId};

/// Beyond so many at once, a lane waits for the device after all. That slows the events that cause them.
const MOST_LOADS: usize = 1024;

/// The loads that are under way.
pub(super) struct Loads {
    side_jobs: SideJobs,
    open: Vec<Load>,
    begun: u64,
}

struct Load {
    number: u64,
    key: Vec<u8>,
    side_job: Option<Pending<()>>,
}

impl Loads {
    pub(super) fn new(side_jobs: SideJobs) -> Self {
        Self { side_jobs, open: Vec::new(), begun: 0 }
    }

    pub(super) fn number_of(&self, key: &[u8]) -> Option<u64> {
        self.open.iter().find(|load| load.key == key).map(|load| load.number)
    }

    /// Begins to load a page from these segments, unless too many are being loaded.
    pub(super) fn begin(&mut self, disk: &dyn Disk, shard: ShardId, key: &[u8], mut segments: Segments) -> Option<u64> {
        if self.open.len() >= MOST_LOADS {
            return None;
        }
        let wanted = key.to_vec();
        let side_job = self.side_jobs.submit(disk, shard, move |reader, _| drop(segments.read_page(reader, &wanted)));
        self.begun += 1;
        self.open.push(Load { number: self.begun, key: key.to_vec(), side_job: Some(side_job) });
        Some(self.begun)
    }

    pub(super) fn take_ended(&mut self) -> Vec<u64> {
        self.open
            .extract_if(.., |load| Pending::take_from(&mut load.side_job).is_some())
            .map(|load| load.number)
            .collect()
    }
}

/// Fails the reads that would wait.
pub(super) struct Impatient<'a> {
    disk: &'a dyn Disk,
    has_missed: Cell<bool>,
}

impl<'a> Impatient<'a> {
    pub(super) fn new(disk: &'a dyn Disk) -> Self {
        Self { disk, has_missed: Cell::new(false) }
    }

    pub(super) fn has_missed(&self) -> bool {
        self.has_missed.get()
    }
}

impl Reader for Impatient<'_> {
    fn read_entries(&self, _: ShardId, _: Range<LogIndex>, _: usize) -> Result<Vec<LogEntry>, DiskError> {
        unreachable!("a leader has its tail in memory")
    }

    fn read_segment(&self, shard: ShardId, segment: SegmentId, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        self.disk.read_cached(shard, segment, range)?.ok_or_else(|| {
            self.has_missed.set(true);
            DiskError::Unavailable(String::new())
        })
    }
}
