//! A machine's disk in memory, with the semantics of `loom-storage`, and the ways in which it can go wrong.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use loom_replica::audit::Audit;
use loom_replica::{
    Completion, Disk, DiskError, FlushMark, LogEntry, LogJob, Outcome, PageJob, Place, Reader, SavedReplica, SegmentId,
    SegmentPart, SideJob, Space,
};
use loom_units::{HashMap, LogIndex, Moment, Random, ShardId};

use super::handlers::wait_for_disk;
use crate::dice::Dice;

const CACHED_READS: usize = 32;

/// What is done to a stopped machine's disk. Each but the first two may lose what the machine had acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// Nothing.
    None,
    /// The entries of the last backup that have since been trimmed come back, as [`LogJob::Trim`] allows.
    TrimmedEntriesReturn,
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
    /// One entry and one block of a segment fail their checksums when they are next read.
    Rot,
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
    /// The last entry that has been trimmed since the log was last cleared.
    trimmed: LogIndex,
}

#[derive(Clone, Default)]
struct Store {
    segments: BTreeMap<SegmentId, SegmentFile>,
    record: Option<Bytes>,
    is_broken: bool,
}

#[derive(Clone, Default)]
struct SegmentFile {
    bytes: Vec<u8>,
    /// A loss of power may take what follows.
    flushed: usize,
    /// The bytes at these offsets read wrong.
    rotten: BTreeSet<u64>,
}

/// Reads of entries and segments that fail, until the process ends.
#[derive(Clone, Copy, Debug)]
pub struct ReadFailures {
    /// How many in a thousand.
    pub chance: u64,
    /// Whether the device reports them, so that they look like bad sectors.
    pub is_device: bool,
}

/// What has been written to a disk's segments, and read of them.
#[derive(Clone, Copy, Debug, Default)]
pub struct SegmentTraffic {
    /// By checkpoints and snapshots.
    pub written_bytes: u64,
    /// By the node, for any purpose.
    pub read_bytes: u64,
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
    /// Each shard's open jobs, and how many parts of the first are done.
    page_jobs: BTreeMap<ShardId, (VecDeque<PageJob>, usize)>,
    side_jobs: Vec<(ShardId, SideJob)>,
    /// Where the last few reads of segments began. Only those can be repeated without waiting.
    cached: RefCell<VecDeque<(ShardId, SegmentId, u64)>>,
    /// For the checks: a manifest that does not give what the log does, or a trim that no saved manifest allows.
    pub(crate) wrong_checkpoint: Option<String>,
    pub(crate) is_full: bool,
    pub(crate) fails_reads: bool,
    pub(crate) read_failures: Option<ReadFailures>,
    /// How long a lane waits when it first reads a place. The system then has that at hand, until it is rebooted.
    pub(crate) read_time: Duration,
    read_before: BTreeSet<(ShardId, Option<SegmentId>, u64)>,
    /// No read that may wait ends before this.
    pub(crate) reads_hang_until: Moment,
    /// Counts the reads that could fail, which decides which of them do.
    reads: Cell<u64>,
    /// What side jobs are told that they have used. Each step of one takes a millisecond.
    cpu_time: Cell<Duration>,
    pub(crate) traffic: RefCell<SegmentTraffic>,
    /// What the node is told that it may use. Nothing stops it from using more.
    pub(crate) budget_bytes: Option<u64>,
}

/// Whether the marker is in these bytes, or in a Zstandard frame among them.
fn has_marker(bytes: &[u8], marker: &[u8]) -> bool {
    let unpack = |rest: &[u8]| zstd::decode_all(&rest[..zstd::zstd_safe::find_frame_compressed_size(rest).ok()?]).ok();
    (0..bytes.len()).map(|at| &bytes[at..]).any(|rest| {
        let is_frame = rest.starts_with(&zstd::zstd_safe::MAGICNUMBER.to_le_bytes());
        rest.starts_with(marker) || is_frame && unpack(rest).is_some_and(|content| has_marker(&content, marker))
    })
}

/// A completion, and the lane that asked for it if it is for node metadata.
pub(crate) type Report = (usize, Completion);

impl Platter {
    pub(crate) fn log_bytes(&self) -> u64 {
        self.image.logs.values().flat_map(|log| &log.entries).map(|entry| entry.data.len() as u64).sum()
    }

    pub(crate) fn used_bytes(&self) -> u64 {
        let files = self.image.stores.values().flat_map(|store| store.segments.values());
        self.log_bytes() + files.map(|file| file.bytes.len() as u64).sum::<u64>()
    }

    pub(crate) fn holds(&self, marker: &[u8]) -> bool {
        let logs = self.image.logs.values().map(|log| log.entries.iter().map(|entry| &entry.data[..]));
        // An entry that is packed by its shapes has a marker only in pieces.
        let batches = Vec::from_iter(logs.clone().flat_map(loom_replica::fuzzing::entries));
        let entries = logs.flatten().chain(batches.iter().map(Vec::as_slice));
        let files = self.image.stores.values().flat_map(|store| store.segments.values()).map(|file| &file.bytes[..]);
        entries.chain(files).any(|bytes| has_marker(bytes, marker))
    }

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

    /// Some of one shard's oldest job.
    pub(crate) fn step_pages(&mut self, random: &mut Random, audits: &mut HashMap<ShardId, Audit>) -> Vec<Report> {
        let Some(shard) = random.any(self.page_jobs.keys().copied()) else { return Vec::new() };
        let (jobs, done) = self.page_jobs.get_mut(&shard).expect("it was just picked");
        let store = self.image.stores.entry(shard).or_default();
        match &jobs[0] {
            PageJob::Write { .. } if self.is_full => return vec![(0, Completion::Pages(shard, no_room()))],
            PageJob::Write { parts, record } => {
                let is_interrupted = random.one_in(4);
                let end = if is_interrupted { *done + random.index(parts.len() - *done + 1) } else { parts.len() };
                for part in &parts[std::mem::replace(done, end)..end] {
                    store.write(part);
                    self.traffic.get_mut().written_bytes += part.data.len() as u64;
                }
                if is_interrupted {
                    return Vec::new();
                }
                if let Some(record) = record {
                    store.save(record.clone());
                    let checked = audits.entry(shard).or_default().check(&self.image, shard, record);
                    self.wrong_checkpoint = self.wrong_checkpoint.take().or(checked.err());
                }
            }
            PageJob::Remove(segments) => store.segments.retain(|id, _| !segments.contains(id)),
            PageJob::Clear => *store = Store::default(),
        }
        *done = 0;
        jobs.pop_front();
        self.page_jobs.retain(|_, (jobs, _)| !jobs.is_empty());
        vec![(0, Completion::Pages(shard, Outcome::Done))]
    }

    pub(crate) fn has_side_jobs(&self) -> bool {
        !self.side_jobs.is_empty()
    }

    /// Runs most of the waiting side jobs, so that some are overtaken.
    pub(crate) fn run_side_jobs(&mut self, random: &mut Random) -> Vec<Report> {
        let mut reports = Vec::new();
        for (shard, side_job) in std::mem::take(&mut self.side_jobs) {
            if random.one_in(4) {
                self.side_jobs.push((shard, side_job));
            } else {
                side_job.run(self);
                reports.push((0, Completion::SideJob(shard)));
            }
        }
        reports
    }

    /// The process ends. A flush that was under way has either happened, or left a torn batch that recovery drops.
    pub(crate) fn interrupt(&mut self, random: &mut Random) {
        if random.one_in(2) {
            self.end_flush();
        }
        self.flushing.clear();
        self.waiting.clear();
        self.page_jobs.clear();
        self.side_jobs.clear();
        self.mend_reads();
    }

    pub(crate) fn mend_reads(&mut self) {
        (self.read_failures, self.reads_hang_until) = (None, Moment(0));
    }

    fn try_read(&self, place: Place) -> Result<(), DiskError> {
        let mut random = Random(self.reads.replace(self.reads.get() + 1));
        match self.read_failures.filter(|failures| random.permille(failures.chance)) {
            Some(failures) if failures.is_device => Err(DiskError::Unreadable(place)),
            Some(_) => Err(DiskError::Unavailable("too many files are open".to_owned())),
            None => Ok(()),
        }
    }

    pub(crate) fn reboot(&mut self, random: &mut Random) {
        self.rollback_guard.clear();
        self.read_before.clear();
        for file in self.image.stores.values_mut().flat_map(|store| store.segments.values_mut()) {
            if file.flushed < file.bytes.len() {
                file.bytes[file.flushed..].fill(0);
                file.bytes.truncate(file.flushed + random.index(file.bytes.len() - file.flushed + 1));
            }
        }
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
            Harm::TrimmedEntriesReturn => {
                for (shard, earlier) in &self.backup.logs {
                    self.image.logs.get_mut(shard).into_iter().for_each(|log| log.bring_back_trimmed(earlier));
                }
            }
            Harm::Wipe => self.image = Image::default(),
            Harm::Rewind => self.image = self.backup.clone(),
            Harm::TornLog => {
                (self.image.logs, self.image.metadata) = (self.backup.logs.clone(), self.backup.metadata.clone())
            }
            Harm::OldPages => self.image.stores = self.backup.stores.clone(),
            Harm::BrokenStore => {
                self.image.stores.iter_mut().for_each(|(shard, store)| store.is_broken |= Some(*shard) == victim)
            }
            Harm::Rot => {
                let store = victim.and_then(|shard| self.image.stores.get_mut(&shard));
                let files = store.into_iter().flat_map(|store| store.segments.values_mut());
                let mut files: Vec<_> = files.filter(|file| file.flushed > 0).collect();
                if let Some(place) = random.any(0..files.len()) {
                    let file = &mut files[place];
                    file.rotten.insert(random.below(file.flushed as u64));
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
            || self
                .image
                .stores
                .values()
                .any(|store| store.is_broken || store.segments.values().any(|file| !file.rotten.is_empty()))
    }

    fn apply(&mut self, job: Job) {
        let (shard, job) = match job {
            Job::Shard(shard, job) => (shard, job),
            Job::Metadata(_, name, value) => return drop(self.image.metadata.insert(name, value)),
        };
        let log = self.image.logs.entry(shard).or_default();
        match job {
            LogJob::Append { entries, state, mark, .. } => {
                let highest = self.ever_flushed.entry(shard).or_default();
                *highest = entries.last().map_or(LogIndex::NONE, |entry| entry.index).max(*highest);
                log.append(entries);
                log.state = Some(state);
                self.rollback_guard.extend(mark.map(|mark| (shard, mark)));
            }
            LogJob::Trim(last) => {
                let record = self.image.stores.get(&shard).and_then(|store| store.record.as_deref());
                if last > Audit::covered_by(record) {
                    self.wrong_checkpoint = Some(format!("no saved manifest of {shard:?} covers trimmed entry {last}"));
                }
                while log.entries.pop_front_if(|entry| entry.index <= last).is_some() {}
                log.trimmed = log.trimmed.max(last);
            }
            LogJob::Clear => {
                log.entries.clear();
                log.trimmed = LogIndex::NONE;
            }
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
    fn bring_back_trimmed(&mut self, earlier: &Self) {
        for entry in earlier.entries.iter().rev().filter(|entry| entry.index <= self.trimmed) {
            if self.entries.front().is_none_or(|first| first.index == entry.index.next()) {
                self.entries.push_front(entry.clone());
            }
        }
    }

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
    fn write(&mut self, part: &SegmentPart) {
        let (file, start) = (self.segments.entry(part.segment).or_default(), part.offset as usize);
        assert!(start <= file.bytes.len(), "segment {} would have a gap", part.segment);
        let end = start + part.data.len();
        file.bytes.resize(end.max(file.bytes.len()), 0);
        file.bytes[start..end].copy_from_slice(&part.data);
    }

    fn save(&mut self, record: Bytes) {
        for file in self.segments.values_mut() {
            file.flushed = file.bytes.len();
        }
        self.record = Some(record);
    }
}

/// Reads what was written, whatever rot there is.
impl Reader for Image {
    fn read_entries(&self, shard: ShardId, indexes: Range<LogIndex>, most: usize) -> Result<Vec<LogEntry>, DiskError> {
        let log = self.logs.get(&shard).ok_or_else(|| damaged("there is no log"))?;
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for index in indexes.start.until(indexes.end) {
            let place = log.entries.front().and_then(|first| index.0.checked_sub(first.index.0));
            let entry = place.and_then(|place| log.entries.get(place as usize));
            let entry = entry.ok_or_else(|| damaged("an entry is missing"))?;
            bytes += entry.data.len();
            entries.push(entry.clone());
            if bytes >= most {
                break;
            }
        }
        Ok(entries)
    }

    fn read_segment(&self, shard: ShardId, segment: SegmentId, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        let file = self.stores.get(&shard).and_then(|store| store.segments.get(&segment));
        let bytes = file.and_then(|file| file.bytes.get(range.start as usize..range.end as usize));
        bytes.map(Vec::from).ok_or_else(|| damaged("some of a segment is missing"))
    }
}

impl Reader for Platter {
    fn read_entries(&self, shard: ShardId, indexes: Range<LogIndex>, most: usize) -> Result<Vec<LogEntry>, DiskError> {
        self.try_read(Place::Entry(indexes.start))?;
        let entries = self.image.read_entries(shard, indexes, most)?;
        if entries.iter().any(|entry| self.image.logs[&shard].rotten.contains(&entry.index)) {
            return Err(damaged("an entry fails its checksum"));
        }
        Ok(entries)
    }

    fn read_segment(&self, shard: ShardId, segment: SegmentId, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        if self.fails_reads {
            return Err(DiskError::Unavailable("the disk does not answer".to_owned()));
        }
        self.try_read(Place::Segment(segment, range.clone()))?;
        self.traffic.borrow_mut().read_bytes += range.end - range.start;
        let cached = &mut *self.cached.borrow_mut();
        cached.truncate(CACHED_READS - 1);
        cached.push_front((shard, segment, range.start));
        let mut bytes = self.image.read_segment(shard, segment, range.clone())?;
        for offset in self.image.stores[&shard].segments[&segment].rotten.range(range.clone()) {
            bytes[(offset - range.start) as usize] ^= 0x10;
        }
        Ok(bytes)
    }

    fn cpu_time(&self) -> Duration {
        self.cpu_time.replace(self.cpu_time.get() + Duration::from_millis(1))
    }
}

/// One lane's handle on a [`Platter`].
pub(crate) struct LaneDisk {
    pub(crate) platter: Rc<RefCell<Platter>>,
    pub(crate) lane: usize,
    pub(crate) lanes: usize,
    /// Where the lane's clock began.
    pub(crate) clock_origin: u64,
}

impl LaneDisk {
    fn wait_for_read(&self, shard: ShardId, segment: Option<SegmentId>, offset: u64) {
        let platter = &mut *self.platter.borrow_mut();
        let is_first = !platter.read_time.is_zero() && platter.read_before.insert((shard, segment, offset));
        let takes = if is_first { platter.read_time } else { Duration::ZERO };
        wait_for_disk(takes, Moment(platter.reads_hang_until.0 + self.clock_origin));
    }
}

impl Reader for LaneDisk {
    fn read_entries(&self, shard: ShardId, indexes: Range<LogIndex>, most: usize) -> Result<Vec<LogEntry>, DiskError> {
        self.wait_for_read(shard, None, indexes.start.0);
        self.platter.borrow().read_entries(shard, indexes, most)
    }

    fn read_segment(&self, shard: ShardId, segment: SegmentId, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        self.wait_for_read(shard, Some(segment), range.start);
        self.platter.borrow().read_segment(shard, segment, range)
    }
}

impl Disk for LaneDisk {
    fn saved_replicas(&self) -> Result<Vec<SavedReplica>, DiskError> {
        let Platter { image, rollback_guard, .. } = &*self.platter.borrow();
        let record = |store: &Store| if store.is_broken { Some(Bytes::new()) } else { store.record.clone() };
        let lengths = |store: &Store| store.segments.iter().map(|(&id, file)| (id, file.bytes.len() as u64)).collect();
        let own = image.logs.iter().filter(|(shard, _)| shard.lane().index(self.lanes) == self.lane);
        let saved = own.map(|(&shard, log)| SavedReplica {
            shard,
            state: log.state.clone().unwrap_or_default(),
            entries: log.entries.front().zip(log.entries.back()).map(|(first, last)| first.index..=last.index),
            record: image.stores.get(&shard).and_then(record),
            segments: image.stores.get(&shard).map(lengths).unwrap_or_default(),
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

    fn read_cached(&self, shard: ShardId, segment: SegmentId, range: Range<u64>) -> Result<Option<Vec<u8>>, DiskError> {
        let is_cached = self.platter.borrow().cached.borrow().contains(&(shard, segment, range.start));
        if is_cached { self.platter.borrow().read_segment(shard, segment, range).map(Some) } else { Ok(None) }
    }

    fn space(&self) -> Option<Space> {
        let (platter, lanes) = (self.platter.borrow(), self.lanes as u64);
        let bytes = platter.budget_bytes?;
        let free_bytes = bytes.saturating_sub(platter.used_bytes());
        Some(Space { bytes: bytes / lanes, free_bytes: free_bytes / lanes, log_bytes: platter.log_bytes() / lanes })
    }

    fn submit_side_job(&self, shard: ShardId, side_job: SideJob) {
        self.platter.borrow_mut().side_jobs.push((shard, side_job));
    }

    fn read_metadata(&self, name: &str) -> Result<Option<Vec<u8>>, DiskError> {
        Ok(self.platter.borrow().image.metadata.get(name).cloned())
    }

    fn write_metadata(&self, name: &str, value: Vec<u8>) {
        self.platter.borrow_mut().waiting.push(Job::Metadata(self.lane, name.to_owned(), value));
    }
}
