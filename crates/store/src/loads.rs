//! Keeps a lane from waiting for the device, or for a large page to be built. A side job builds such a page, which is handed out
//! unless it has been written to meanwhile. If that fails, the lane reads the page after all, so failures need no second path.

use std::cell::Cell;
use std::ops::Range;

use loom_units::{LogIndex, ShardId};

use super::segments::Segments;
use super::tail::{Tail, Version};
use super::warm_page::WarmPage;
use crate::side_job::{Pending, SideJobs};
use crate::{Disk, DiskError, LogEntry, Reader, SegmentId};

/// Beyond so many at once, a lane waits for the device after all. That slows the events that cause them.
const MAX_LOADS: usize = 1024;

/// The loads that are under way, and the pages that they have built.
pub(super) struct Loads {
    side_jobs: SideJobs,
    loads: Vec<Load>,
    begun: u64,
}

struct Load {
    number: u64,
    key: Vec<u8>,
    /// The page's in the newest tail, while it is as the load has found it.
    version: Option<Version>,
    side_job: Option<Pending<Option<WarmPage>>>,
    page: Option<WarmPage>,
}

impl Loads {
    pub(super) fn new(side_jobs: SideJobs) -> Self {
        Self { side_jobs, loads: Vec::new(), begun: 0 }
    }

    /// `Some` if the page has a load: with its number while that is under way.
    pub(super) fn find(&self, key: &[u8]) -> Option<Option<u64>> {
        self.loads.iter().find(|load| load.key == key).map(|load| load.side_job.as_ref().map(|_| load.number))
    }

    /// Begins to build a page from these segments and its later `runs`, unless too many are being loaded.
    pub(super) fn begin(
        &mut self,
        disk: &dyn Disk,
        shard: ShardId,
        (key, version): (&[u8], Version),
        mut segments: Segments,
        runs: Vec<u8>,
    ) -> Option<u64> {
        if self.loads.len() >= MAX_LOADS {
            return None;
        }
        let wanted = key.to_vec();
        let side_job = self.side_jobs.submit(disk, shard, move |reader, _| {
            let page = segments.build_page(reader, &wanted, &runs).ok()?;
            Some(WarmPage { image_bytes: page.image_bytes + runs.len(), ..page })
        });
        self.begun += 1;
        let (number, key) = (self.begun, key.to_vec());
        self.loads.push(Load { number, key, version: Some(version), side_job: Some(side_job), page: None });
        Some(number)
    }

    pub(super) fn take_ended(&mut self) -> Vec<u64> {
        let mut ended = Vec::new();
        self.loads.retain_mut(|load| {
            if let Some(page) = Pending::take_from(&mut load.side_job) {
                load.page = page;
                ended.push(load.number);
            }
            load.side_job.is_some() || load.page.is_some()
        });
        ended
    }

    /// Gives away a page that has been built, unless the newest `tail` has changed it since.
    pub(super) fn take_page(&mut self, key: &[u8], tail: &Tail) -> Option<WarmPage> {
        let nth = self.loads.iter().position(|load| load.page.is_some() && load.key == key)?;
        let Load { version, page, .. } = self.loads.remove(nth);
        page.filter(|_| version == Some(tail.version(key)))
    }

    /// The newest `tail` gives way to an empty one. Returns the pages that nobody has taken, to be freed.
    pub(super) fn end_tail(&mut self, tail: &Tail) -> Vec<WarmPage> {
        for load in &mut self.loads {
            load.version = (load.version == Some(tail.version(&load.key))).then(Version::default);
        }
        self.loads.extract_if(.., |load| load.page.is_some()).filter_map(|load| load.page).collect()
    }
}

/// Fails the reads that would wait.
pub(super) struct NonBlockingReader<'a> {
    disk: &'a dyn Disk,
    has_missed: Cell<bool>,
}

impl<'a> NonBlockingReader<'a> {
    pub(super) fn new(disk: &'a dyn Disk) -> Self {
        Self { disk, has_missed: Cell::new(false) }
    }

    pub(super) fn has_missed(&self) -> bool {
        self.has_missed.get()
    }
}

impl Reader for NonBlockingReader<'_> {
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
