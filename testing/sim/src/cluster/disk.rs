//! A machine's disk in memory, with the semantics of `loom-storage`, and the ways in which it can go wrong.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Bound, Range};
use std::rc::Rc;

use bytes::Bytes;
use loom_replica::{
    Completion, Disk, DiskError, FlushMark, LogEntry, LogJob, Outcome, PageJob, PageVisitor, SavedReplica,
};
use loom_units::{LogIndex, Random, ShardId};

use crate::dice::Dice;

/// What is done to a stopped machine's disk. Each but the first may lose what the machine had acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// Nothing.
    None,
    /// It is replaced by an empty one.
    Wipe,
    /// It is replaced by its last backup.
    Rewind,
    /// The log silently loses all that came after the last backup, as when a bit flips in its newest file.
    TornLog,
    /// The page stores alone are replaced by their backups.
    OldPages,
    /// One page store can't be opened.
    BrokenStore,
    /// One entry and one page fail their checksums when they are next read.
    Rot,
    /// The same, but the page is a context's. The shard's own tables are read by the checkpoints of even an idle shard.
    RotInContext,
}

/// All that is durable.
#[derive(Clone, Default)]
struct Image {
    logs: BTreeMap<ShardId, Log>,
    metadata: BTreeMap<String, Vec<u8>>,
    stores: BTreeMap<ShardId, Store>,
}

#[derive(Clone, Default)]
struct Log {
    state: Option<Bytes>,
    entries: VecDeque<LogEntry>,
    rotten: BTreeSet<LogIndex>,
}

#[derive(Clone, Default)]
struct Store {
    /// `None` is a page that fails its checksum.
    pages: BTreeMap<Bytes, Option<Bytes>>,
    record: Option<Bytes>,
    is_broken: bool,
}

enum Job {
    Shard(ShardId, LogJob),
    Metadata(usize, String, Vec<u8>),
}

#[derive(Default)]
pub(crate) struct Platter {
    image: Image,
    backup: Image,
    rollback_guard: BTreeMap<ShardId, FlushMark>,
    /// For the checks: the highest entry of each shard that was ever flushed here, whatever became of it.
    pub(crate) ever_flushed: BTreeMap<ShardId, LogIndex>,
    waiting: Vec<Job>,
    flushing: Vec<Job>,
    /// Each shard's open jobs, and how many pages of the first are done.
    page_jobs: BTreeMap<ShardId, (VecDeque<PageJob>, usize)>,
    pub(crate) is_full: bool,
    pub(crate) fails_reads: bool,
}

/// A completion, and the lane that asked for it if it is for node metadata.
pub(crate) type Report = (usize, Completion);

impl Platter {
    /// Takes all waiting jobs into one flush, unless one is under way or there are none.
    pub(crate) fn begin_flush(&mut self) -> bool {
        let begins = self.flushing.is_empty() && !self.waiting.is_empty();
        if begins {
            self.flushing = std::mem::take(&mut self.waiting);
        }
        begins
    }

    pub(crate) fn end_flush(&mut self) -> Vec<Report> {
        let outcome = if self.is_full { no_room() } else { Outcome::Done };
        let report = |job: &Job| match job {
            Job::Shard(shard, _) => (0, Completion::Log(*shard, outcome.clone())),
            Job::Metadata(lane, name, _) => (*lane, Completion::Metadata(name.clone(), outcome.clone())),
        };
        let reports = self.flushing.iter().map(report).collect();
        if !self.is_full {
            std::mem::take(&mut self.flushing).into_iter().for_each(|job| self.apply(job));
        }
        reports
    }

    pub(crate) fn has_page_jobs(&self) -> bool {
        !self.page_jobs.is_empty()
    }

    /// One transaction of one shard's oldest job.
    pub(crate) fn step_pages(&mut self, random: &mut Random) -> Option<Report> {
        let shard = random.any(self.page_jobs.keys().copied())?;
        let (jobs, done) = self.page_jobs.get_mut(&shard)?;
        let store = self.image.stores.entry(shard).or_default();
        let outcome = match &jobs[0] {
            PageJob::Fold { .. } if self.is_full => return Some((0, Completion::Pages(shard, no_room()))),
            PageJob::Clear => {
                *store = Store::default();
                Outcome::Done
            }
            PageJob::Fold { changes, record, .. } => {
                let runs = &changes.sorted()[*done..];
                let taken = runs.len().min(1 + random.index(24));
                *done += taken;
                match store.fold(&runs[..taken]) {
                    Err(error) => Outcome::Damaged(error.to_string()),
                    Ok(()) if taken < runs.len() => return None,
                    Ok(()) => {
                        store.record = record.clone().or(store.record.take());
                        Outcome::Done
                    }
                }
            }
        };
        *done = 0;
        jobs.pop_front();
        self.page_jobs.retain(|_, (jobs, _)| !jobs.is_empty());
        Some((0, Completion::Pages(shard, outcome)))
    }

    /// The process ends. A flush that was under way has either happened, or left a torn batch that recovery drops.
    pub(crate) fn interrupt(&mut self, random: &mut Random) {
        if random.one_in(2) {
            self.end_flush();
        }
        self.flushing.clear();
        self.waiting.clear();
        self.page_jobs.clear();
    }

    pub(crate) fn reboot(&mut self) {
        self.rollback_guard.clear();
    }

    /// What opening the data folder does: page stores without a log are set aside, and never used again.
    pub(crate) fn recover(&mut self) {
        let Image { logs, stores, .. } = &mut self.image;
        stores.retain(|shard, _| logs.contains_key(shard));
    }

    pub(crate) fn back_up(&mut self) {
        self.backup = self.image.clone();
    }

    pub(crate) fn harm(&mut self, harm: Harm, random: &mut Random) {
        let victim = random.any(self.image.stores.keys().copied());
        match harm {
            Harm::None => {}
            Harm::Wipe => self.image = Image::default(),
            Harm::Rewind => self.image = self.backup.clone(),
            Harm::TornLog => {
                (self.image.logs, self.image.metadata) = (self.backup.logs.clone(), self.backup.metadata.clone())
            }
            Harm::OldPages => self.image.stores = self.backup.stores.clone(),
            Harm::BrokenStore => {
                self.image.stores.iter_mut().for_each(|(shard, store)| store.is_broken |= Some(*shard) == victim)
            }
            Harm::Rot | Harm::RotInContext => {
                if let Some(store) = victim.and_then(|shard| self.image.stores.get_mut(&shard)) {
                    let key = random
                        .any(store.pages.keys().filter(|key| harm == Harm::Rot || key.starts_with(b"/")).cloned());
                    store.pages.extend(key.map(|key| (key, None)));
                }
                if let Some(log) =
                    random.any(self.image.logs.keys().copied()).and_then(|shard| self.image.logs.get_mut(&shard))
                {
                    log.rotten.extend(random.any(log.entries.iter().map(|entry| entry.index)));
                }
            }
        }
    }

    /// Whether damage is still waiting to be found.
    pub(crate) fn is_damaged(&self) -> bool {
        self.image.logs.values().any(|log| log.entries.iter().any(|entry| log.rotten.contains(&entry.index)))
            || self.image.stores.values().any(|store| store.is_broken || store.pages.values().any(Option::is_none))
    }

    fn apply(&mut self, job: Job) {
        let (shard, job) = match job {
            Job::Shard(shard, job) => (shard, job),
            Job::Metadata(_, name, value) => return drop(self.image.metadata.insert(name, value)),
        };
        let log = self.image.logs.entry(shard).or_default();
        match job {
            LogJob::Append { entries, state, mark } => {
                let highest = self.ever_flushed.entry(shard).or_default();
                *highest = entries.last().map_or(LogIndex::NONE, |entry| entry.index).max(*highest);
                log.append(entries);
                log.state = Some(state);
                self.rollback_guard.insert(shard, mark);
            }
            LogJob::Trim(last) => while log.entries.pop_front_if(|entry| entry.index <= last).is_some() {},
            LogJob::Clear => log.entries.clear(),
            LogJob::Remove => {
                log.state = None;
                self.rollback_guard.remove(&shard);
            }
        }
        if log.state.is_none() {
            self.image.logs.remove(&shard);
        }
    }
}

fn no_room() -> Outcome {
    Outcome::Stalled("no space left on the disk".to_owned())
}

fn damaged(what: &str) -> DiskError {
    DiskError::Damaged(what.to_owned())
}

impl Log {
    fn append(&mut self, entries: Vec<LogEntry>) {
        let Some(first) = entries.first().map(|entry| entry.index) else { return };
        if let (Some(front), Some(back)) = (self.entries.front(), self.entries.back()) {
            // The real log would panic, at every try.
            assert!((front.index..=back.index.next()).contains(&first), "entry {first} does not fit the stored log");
            self.entries.truncate(first.entries_since(front.index) as usize);
        }
        self.rotten.retain(|&index| index < first);
        self.entries.extend(entries);
    }
}

impl Store {
    fn page(&self, key: &[u8]) -> Result<&[u8], DiskError> {
        match self.pages.get(key) {
            _ if self.is_broken => Err(damaged("the store can't be opened")),
            Some(page) => page.as_deref().ok_or_else(|| damaged("a page fails its checksum")),
            None => Ok(&[]),
        }
    }

    fn fold(&mut self, runs: &[(&[u8], &[u8])]) -> Result<(), DiskError> {
        if self.is_broken {
            return Err(damaged("the store can't be opened"));
        }
        for (key, run) in runs {
            let page = loom_pages::fold(&[self.page(key)?, run]).expect("a replica submits only well-formed runs");
            if page.is_empty() {
                self.pages.remove(*key);
            } else {
                self.pages.insert(Bytes::copy_from_slice(key), Some(page.into()));
            }
        }
        Ok(())
    }
}

/// One lane's handle on a [`Platter`].
pub(crate) struct LaneDisk {
    pub(crate) platter: Rc<RefCell<Platter>>,
    pub(crate) lane: usize,
    pub(crate) lanes: usize,
}

impl Disk for LaneDisk {
    fn saved_replicas(&self) -> Result<Vec<SavedReplica>, DiskError> {
        let Platter { image, rollback_guard, .. } = &*self.platter.borrow();
        let record = |store: &Store| if store.is_broken { Some(Bytes::new()) } else { store.record.clone() };
        let own = image.logs.iter().filter(|(shard, _)| shard.lane().index(self.lanes) == self.lane);
        let saved = own.map(|(&shard, log)| SavedReplica {
            shard,
            state: log.state.clone().unwrap_or_default(),
            entries: log.entries.front().zip(log.entries.back()).map(|(first, last)| first.index..=last.index),
            record: image.stores.get(&shard).and_then(record),
            guarded_mark: rollback_guard.get(&shard).copied(),
        });
        Ok(saved.collect())
    }

    fn submit_log(&self, shard: ShardId, job: LogJob) {
        self.platter.borrow_mut().waiting.push(Job::Shard(shard, job));
    }

    fn submit_pages(&self, shard: ShardId, job: PageJob) {
        self.platter.borrow_mut().page_jobs.entry(shard).or_default().0.push_back(job);
    }

    fn read_entries(
        &self,
        shard: ShardId,
        indexes: Range<LogIndex>,
        max_bytes: usize,
    ) -> Result<Vec<LogEntry>, DiskError> {
        let platter = self.platter.borrow();
        let log = platter.image.logs.get(&shard).ok_or_else(|| damaged("there is no log"))?;
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for index in indexes.start.until(indexes.end) {
            let place = log.entries.front().and_then(|first| index.0.checked_sub(first.index.0));
            let entry =
                place.and_then(|place| log.entries.get(place as usize)).filter(|_| !log.rotten.contains(&index));
            let entry = entry.ok_or_else(|| damaged("an entry is missing or fails its checksum"))?;
            bytes += entry.data.len();
            entries.push(entry.clone());
            if bytes >= max_bytes {
                break;
            }
        }
        Ok(entries)
    }

    fn read_page(&self, shard: ShardId, key: &[u8]) -> Result<Vec<u8>, DiskError> {
        let platter = self.platter.borrow();
        if platter.fails_reads {
            return Err(DiskError::Unavailable("the disk does not answer".to_owned()));
        }
        platter.image.stores.get(&shard).map_or(Ok(Vec::new()), |store| store.page(key).map(Vec::from))
    }

    fn scan_pages(&self, shard: ShardId, from: &[u8], visit: &mut PageVisitor<'_>) -> Result<(), DiskError> {
        let platter = self.platter.borrow();
        let Some(store) = platter.image.stores.get(&shard) else { return Ok(()) };
        store.page(from)?;
        for (key, _) in store.pages.range::<[u8], _>((Bound::Included(from), Bound::Unbounded)) {
            if !visit(key, store.page(key)?) {
                break;
            }
        }
        Ok(())
    }

    fn read_metadata(&self, name: &str) -> Result<Option<Vec<u8>>, DiskError> {
        Ok(self.platter.borrow().image.metadata.get(name).cloned())
    }

    fn write_metadata(&self, name: &str, value: Vec<u8>) {
        self.platter.borrow_mut().waiting.push(Job::Metadata(self.lane, name.to_owned(), value));
    }
}
