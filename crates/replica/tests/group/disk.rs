//! A disk in memory, which is slow, fills up, rots, and forgets what it had not flushed.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use loom_replica::{Disk, DiskError, FlushMark, LogEntry, LogJob, Outcome, PageJob, PageVisitor, SavedReplica};
use loom_units::{LogIndex, ShardId, Term};

use crate::world::SHARD;

/// The content of a data directory.
#[derive(Clone, Default)]
pub(crate) struct DataDirectory {
    pub(crate) state: Option<Bytes>,
    pub(crate) entries: BTreeMap<LogIndex, LogEntry>,
    pub(crate) record: Option<Bytes>,
    pub(crate) pages: BTreeMap<Vec<u8>, Vec<u8>>,
    pub(crate) rotten_pages: BTreeSet<Vec<u8>>,
}

#[derive(Default)]
pub(crate) struct MemoryDisk {
    pub(crate) directory: RefCell<DataDirectory>,
    pub(crate) rollback_guard: RefCell<Option<FlushMark>>,
    pub(crate) log_jobs: RefCell<VecDeque<LogJob>>,
    pub(crate) page_jobs: RefCell<VecDeque<PageJob>>,
    /// The index and term of every entry that was ever flushed here.
    pub(crate) ever_flushed: RefCell<BTreeSet<(LogIndex, Term)>>,
}

impl MemoryDisk {
    /// Does the oldest log job. A crash may come between its flush and the write to the rollback guard.
    pub(crate) fn do_log_job(&self, tell_guard: bool) {
        let directory = &mut *self.directory.borrow_mut();
        match self.log_jobs.borrow_mut().pop_front() {
            Some(LogJob::Append { entries, state, mark }) => {
                if let Some(first) = entries.first() {
                    let follows = directory.entries.last_key_value().is_none_or(|(last, _)| first.index <= last.next());
                    assert!(follows, "entry {} would leave a gap", first.index);
                    directory.entries.split_off(&first.index);
                }
                self.ever_flushed.borrow_mut().extend(entries.iter().map(|entry| (entry.index, entry.term)));
                directory.entries.extend(entries.into_iter().map(|entry| (entry.index, entry)));
                directory.state = Some(state);
                if tell_guard {
                    self.rollback_guard.replace(Some(mark));
                }
            }
            Some(LogJob::Trim(index)) => directory.entries = directory.entries.split_off(&index.next()),
            Some(LogJob::Clear) => directory.entries.clear(),
            Some(LogJob::Remove) => {
                assert!(directory.pages.is_empty(), "a removed replica would leak its pages");
                *directory = DataDirectory::default();
                self.rollback_guard.replace(None);
            }
            None => {}
        }
    }

    /// Does the oldest page job, or only its first `most_pages` pages if a crash interrupts it.
    pub(crate) fn do_page_job(&self, most_pages: usize) -> Outcome {
        let directory = &mut *self.directory.borrow_mut();
        match self.page_jobs.borrow_mut().pop_front() {
            Some(PageJob::Fold { changes, record, .. }) => {
                let changes = changes.sorted();
                for &(key, run) in changes.iter().take(most_pages) {
                    if directory.rotten_pages.contains(key) {
                        return Outcome::Damaged("a rotten page".into());
                    }
                    let page = loom_pages::fold(&[&directory.pages.remove(key).unwrap_or_default(), run]).unwrap();
                    directory.pages.extend((!page.is_empty()).then(|| (key.to_vec(), page)));
                }
                if changes.len() <= most_pages && record.is_some() {
                    directory.record = record;
                }
            }
            Some(PageJob::Clear) if most_pages == usize::MAX => {
                directory.record = None;
                directory.pages.clear();
                directory.rotten_pages.clear();
            }
            Some(PageJob::Clear) => drop(directory.pages.pop_first()),
            None => {}
        }
        Outcome::Done
    }
}

impl Disk for MemoryDisk {
    fn saved_replicas(&self) -> Result<Vec<SavedReplica>, DiskError> {
        let directory = self.directory.borrow();
        let ends = directory.entries.first_key_value().zip(directory.entries.last_key_value());
        Ok(Vec::from_iter(directory.state.clone().map(|state| SavedReplica {
            shard: SHARD,
            state,
            entries: ends.map(|((first, _), (last, _))| *first..=*last),
            record: directory.record.clone(),
            guarded_mark: *self.rollback_guard.borrow(),
        })))
    }

    fn submit_log(&self, _: ShardId, job: LogJob) {
        self.log_jobs.borrow_mut().push_back(job);
    }

    fn submit_pages(&self, _: ShardId, job: PageJob) {
        self.page_jobs.borrow_mut().push_back(job);
    }

    fn read_entries(&self, _: ShardId, indexes: Range<LogIndex>, max_bytes: usize) -> Result<Vec<LogEntry>, DiskError> {
        let (directory, mut entries, mut bytes) = (self.directory.borrow(), Vec::new(), 0);
        for index in indexes.start.until(indexes.end) {
            let entry = directory.entries.get(&index).ok_or(DiskError::Damaged(format!("entry {index} is missing")))?;
            entries.push(entry.clone());
            bytes += entry.data.len();
            if bytes >= max_bytes {
                break;
            }
        }
        Ok(entries)
    }

    fn read_page(&self, _: ShardId, key: &[u8]) -> Result<Vec<u8>, DiskError> {
        let directory = self.directory.borrow();
        if directory.rotten_pages.contains(key) {
            return Err(DiskError::Damaged("a rotten page".into()));
        }
        Ok(directory.pages.get(key).cloned().unwrap_or_default())
    }

    fn scan_pages(&self, shard: ShardId, from: &[u8], visit: &mut PageVisitor<'_>) -> Result<(), DiskError> {
        for (key, _) in self.directory.borrow().pages.range(from.to_vec()..) {
            if !visit(key, &self.read_page(shard, key)?) {
                break;
            }
        }
        Ok(())
    }

    fn read_metadata(&self, _: &str) -> Result<Option<Vec<u8>>, DiskError> {
        unreachable!("replicas don't use node metadata")
    }

    fn write_metadata(&self, _: &str, _: Vec<u8>) {
        unreachable!("replicas don't use node metadata")
    }
}
