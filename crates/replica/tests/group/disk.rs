//! A disk in memory, which is slow, fills up, rots, and forgets what it had not flushed.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use loom_replica::audit::Audit;
use loom_replica::{
    Budget, Disk, DiskError, FlushMark, LogEntry, LogJob, PageJob, Place, Reader, SavedReplica, SegmentId, SideJob,
    Space,
};
use loom_units::{LogIndex, ShardId, Term};

use crate::world::SHARD;

/// The content of a data directory.
#[derive(Clone, Default)]
pub(crate) struct DataDirectory {
    pub(crate) state: Option<Bytes>,
    pub(crate) entries: BTreeMap<LogIndex, LogEntry>,
    pub(crate) record: Option<Bytes>,
    pub(crate) segments: BTreeMap<SegmentId, Vec<u8>>,
    /// In each of these, the byte at this offset reads wrong.
    pub(crate) rotten_segments: BTreeMap<SegmentId, u64>,
    /// Whether the system still has sound pages in their place.
    pub(crate) is_cached: bool,
    /// Whether the device fails to read those bytes instead.
    pub(crate) is_rot_unreadable: bool,
}

#[derive(Default)]
pub(crate) struct MemoryDisk {
    pub(crate) directory: RefCell<DataDirectory>,
    pub(crate) rollback_guard: RefCell<Option<FlushMark>>,
    pub(crate) log_jobs: RefCell<VecDeque<LogJob>>,
    pub(crate) page_jobs: RefCell<VecDeque<PageJob>>,
    pub(crate) side_jobs: RefCell<VecDeque<SideJob>>,
    /// What it says of its space, whatever it holds.
    pub(crate) space: Cell<Option<Space>>,
    /// That of its present replica.
    pub(crate) budget: RefCell<Rc<Budget>>,
    /// The length of each segment when the page store was last flushed.
    pub(crate) flushed_lengths: RefCell<BTreeMap<SegmentId, usize>>,
    pub(crate) segment_reads: Cell<usize>,
    /// All the disks of a world share it.
    pub(crate) audit: Rc<RefCell<Audit>>,
    /// The audit knows one history only, so it ends with a salvage.
    pub(crate) skips_audit: Cell<bool>,
    /// The index and term of every entry that was ever flushed here.
    pub(crate) ever_flushed: RefCell<BTreeSet<(LogIndex, Term)>>,
}

impl MemoryDisk {
    /// Does the oldest log job. A crash may come between its flush and the write to the rollback guard.
    pub(crate) fn do_log_job(&self, tell_guard: bool) {
        let directory = &mut *self.directory.borrow_mut();
        match self.log_jobs.borrow_mut().pop_front() {
            Some(LogJob::Append { entries, state, mark, .. }) => {
                if let Some(first) = entries.first() {
                    let follows = directory.entries.last_key_value().is_none_or(|(last, _)| first.index <= last.next());
                    assert!(follows, "entry {} would leave a gap", first.index);
                    directory.entries.split_off(&first.index);
                }
                self.ever_flushed.borrow_mut().extend(entries.iter().map(|entry| (entry.index, entry.term)));
                directory.entries.extend(entries.into_iter().map(|entry| (entry.index, entry)));
                directory.state = Some(state);
                if tell_guard && mark.is_some() {
                    self.rollback_guard.replace(mark);
                }
            }
            Some(LogJob::Trim(index)) => {
                assert!(index <= Audit::covered_by(directory.record.as_deref()), "entry {index} is trimmed too early");
                directory.entries = directory.entries.split_off(&index.next());
            }
            Some(LogJob::Clear) => directory.entries.clear(),
            Some(LogJob::Remove) => {
                assert!(directory.segments.is_empty(), "a removed replica would leak its segments");
                *directory = DataDirectory::default();
                self.rollback_guard.replace(None);
            }
            None => {}
        }
    }

    /// Does the oldest page job, or only its first `most_steps` steps if a crash interrupts it.
    pub(crate) fn do_page_job(&self, most_steps: usize) {
        let directory = &mut *self.directory.borrow_mut();
        match self.page_jobs.borrow_mut().pop_front() {
            Some(PageJob::Write { parts, record }) => {
                for part in parts.iter().take(most_steps) {
                    let (file, offset) = (directory.segments.entry(part.segment).or_default(), part.offset as usize);
                    assert!(offset <= file.len(), "segment {} would have a gap", part.segment);
                    file.splice(offset..file.len().min(offset + part.data.len()), part.data.iter().copied());
                }
                if let Some(record) = record.filter(|_| parts.len() < most_steps) {
                    if !self.skips_audit.get() {
                        self.audit.borrow_mut().check(&Sound(directory), SHARD, &record).unwrap();
                    }
                    directory.record = Some(record);
                    self.note_flush(directory);
                }
            }
            Some(PageJob::Remove(ids)) => {
                for id in ids.iter().take(most_steps) {
                    directory.segments.remove(id);
                    directory.rotten_segments.remove(id);
                }
            }
            Some(PageJob::Clear) if most_steps == usize::MAX => {
                directory.record = None;
                directory.segments.clear();
                directory.rotten_segments.clear();
            }
            Some(PageJob::Clear) => drop(directory.segments.pop_first()),
            None => {}
        }
    }

    pub(crate) fn note_flush(&self, directory: &DataDirectory) {
        self.flushed_lengths.replace(directory.segments.iter().map(|(&id, file)| (id, file.len())).collect());
    }

    /// What a loss of power does to the page store.
    pub(crate) fn lose_unflushed_segments(&self) {
        for (id, file) in &mut self.directory.borrow_mut().segments {
            let flushed = self.flushed_lengths.borrow().get(id).copied().unwrap_or(0).min(file.len());
            file[flushed..].fill(0);
        }
    }
}

impl DataDirectory {
    /// Brings back the trimmed entries that an earlier directory has, as [`LogJob::Trim`] allows.
    pub(crate) fn bring_back_trimmed(&mut self, earlier: &Self) {
        let mut trimmed = earlier.entries.clone();
        if let Some(first) = self.entries.keys().next() {
            trimmed.split_off(first);
            assert!(trimmed.contains_key(&first.previous()), "the log would have a gap");
        }
        self.entries.extend(trimmed);
    }

    /// Rots the oldest segment, which is the least likely to be read or cleaned soon.
    pub(crate) fn rot(&mut self) {
        self.rotten_segments.extend(self.segments.keys().next().map(|&id| (id, 0)));
    }

    /// Rots the last byte of the newest segment, which a scrub must get all the way through the store to find.
    pub(crate) fn rot_at_the_end(&mut self) {
        self.rotten_segments.extend(self.segments.last_key_value().map(|(&id, file)| (id, file.len() as u64 - 1)));
    }
}

/// A directory as it would read without rot.
struct Sound<'a>(&'a DataDirectory);

impl Reader for Sound<'_> {
    fn read_entries(&self, _: ShardId, indexes: Range<LogIndex>, max_bytes: usize) -> Result<Vec<LogEntry>, DiskError> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for index in indexes.start.until(indexes.end) {
            let entry = self.0.entries.get(&index).ok_or(DiskError::Damaged(format!("entry {index} is missing")))?;
            entries.push(entry.clone());
            bytes += entry.data.len();
            if bytes >= max_bytes {
                break;
            }
        }
        Ok(entries)
    }

    fn read_segment(&self, _: ShardId, segment: SegmentId, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        let bytes = self.0.segments.get(&segment).and_then(|file| file.get(range.start as usize..range.end as usize));
        bytes.map(Vec::from).ok_or(DiskError::Damaged(format!("some of segment {segment} is missing")))
    }
}

impl Reader for MemoryDisk {
    fn read_entries(&self, shard: ShardId, indexes: Range<LogIndex>, most: usize) -> Result<Vec<LogEntry>, DiskError> {
        Sound(&self.directory.borrow()).read_entries(shard, indexes, most)
    }

    fn read_segment(&self, shard: ShardId, segment: SegmentId, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        self.segment_reads.update(|reads| reads + 1);
        let directory = self.directory.borrow();
        let mut bytes = Sound(&directory).read_segment(shard, segment, range.clone())?;
        if let Some(offset) =
            directory.rotten_segments.get(&segment).filter(|it| range.contains(it) && !directory.is_cached)
        {
            if directory.is_rot_unreadable {
                return Err(DiskError::Unreadable(Place::Segment(segment, range)));
            }
            bytes[(offset - range.start) as usize] ^= 1;
        }
        Ok(bytes)
    }
}

impl Disk for MemoryDisk {
    fn read_anew(&self, shard: ShardId, segment: SegmentId, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        self.directory.borrow_mut().is_cached = false;
        self.read_segment(shard, segment, range)
    }

    fn space(&self) -> Option<Space> {
        self.space.get()
    }

    fn saved_replicas(&self) -> Result<Vec<SavedReplica>, DiskError> {
        let directory = self.directory.borrow();
        let ends = directory.entries.first_key_value().zip(directory.entries.last_key_value());
        Ok(Vec::from_iter(directory.state.clone().map(|state| SavedReplica {
            shard: SHARD,
            state,
            entries: ends.map(|((first, _), (last, _))| *first..=*last),
            record: directory.record.clone(),
            segments: directory.segments.iter().map(|(&id, file)| (id, file.len() as u64)).collect(),
            guarded_mark: *self.rollback_guard.borrow(),
        })))
    }

    fn submit_log(&self, _: ShardId, job: LogJob) {
        self.log_jobs.borrow_mut().push_back(job);
    }

    fn submit_pages(&self, _: ShardId, job: PageJob) {
        self.page_jobs.borrow_mut().push_back(job);
    }

    fn submit_side_job(&self, _: ShardId, side_job: SideJob) {
        self.side_jobs.borrow_mut().push_back(side_job);
    }

    fn read_metadata(&self, _: &str) -> Result<Option<Vec<u8>>, DiskError> {
        unreachable!("replicas don't use node metadata")
    }

    fn write_metadata(&self, _: &str, _: Vec<u8>) {
        unreachable!("replicas don't use node metadata")
    }
}
