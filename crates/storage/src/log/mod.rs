//! The node's write-ahead log: every shard's entries and state, and the node metadata, in one `raft-engine`.

pub(crate) mod extent;
pub(crate) mod files;
pub(crate) mod foreign;
mod spares;

use std::collections::{HashMap, HashSet};
use std::fs;
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError, RwLock, TryLockError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use loom_replica::{CLUSTER_ID_METADATA, DiskError, FlushMark, LogEntry, LogJob, Place};
use loom_units::{LogIndex, ShardId, Term};
use raft_engine::{Command, Config, LogBatch, MessageExt, ReadableSize};
use raft_proto::eraftpb::Entry;

use self::extent::{APPEND, REWRITE};
use self::files::LogFiles;
use self::spares::SpareAllowance;
use crate::damage::{classify, classify_read, close, contain};
use crate::set_aside::SetAsideDirectory;

type Engine = raft_engine::Engine<LogFiles>;

/// The engine's group for what belongs to no shard. No shard has this id.
const NODE_GROUP: u64 = 1;
/// In the node's group: the number of the last batch.
const SERIAL: &[u8] = b"serial";
/// In the node's group: how far the log had been flushed before the last batch. Recovery finds it without the engine.
const FLUSHED: &[u8] = b"flushed";
/// In a shard's group: its mark, then its state.
const STATE: &[u8] = b"state";
/// In a shard's group: the last entry that was trimmed. The engine forgets a trim once it has purged the file that
/// recorded it, and at its next recovery brings back the entries of which a purge had made copies.
const TRIMMED: &[u8] = b"trimmed";

/// How often jobs that were put off are tried again, and how long the next copying waits for that at most.
pub(crate) const PUT_OFF_INTERVAL: Duration = Duration::from_millis(2);
const MAX_YIELD: Duration = Duration::from_secs(1);

/// A write that waits for the log's thread.
pub(crate) enum Job {
    Shard(ShardId, LogJob),
    Metadata { lane: usize, name: String, value: Vec<u8> },
}

impl Job {
    fn shard(&self) -> Option<ShardId> {
        match self {
            Self::Shard(shard, _) => Some(*shard),
            Self::Metadata { .. } => None,
        }
    }
}

/// What the log holds of one replica.
pub(crate) struct LoggedReplica {
    pub(crate) shard: ShardId,
    pub(crate) mark: Option<FlushMark>,
    pub(crate) state: Bytes,
    pub(crate) entries: Option<RangeInclusive<LogIndex>>,
}

pub(crate) struct Log {
    config: Config,
    /// The log is purged while its append queue takes more.
    purge_bytes: u64,
    spares: Mutex<SpareAllowance>,
    /// Empty while the files are being recovered after a failure.
    opened: RwLock<Option<Opened>>,
    /// Held by the thread that does that.
    recovery: Mutex<()>,
    /// Held during a write, and during the steps of a renewal that the engine can't take beside one. It keeps the last batch,
    /// which the engine has emptied, for its buffer.
    writing: Mutex<LogBatch>,
    /// Held while the engine may copy entries, and during a write that [replaces entries](replaces_entries). It is taken before `writing`.
    copying: Mutex<()>,
    /// Whether jobs have been put off until `copying` is free.
    has_put_off: AtomicBool,
}

struct Opened {
    engine: Engine,
    files: LogFiles,
}

impl Opened {
    /// Fails with a file that stays lost. No write may be under way.
    fn put_back_vanished(&self) -> Result<(), String> {
        let held = self.files.held();
        let paths = held.landmarks.find_vanished();
        if let Some(lost) = paths.iter().find(|path| !held.can_put_back(path)) {
            return Err(format!("{} is missing, or is not what was written", lost.display()));
        }
        for path in paths {
            // The engine's descriptors lead to the old files, so the next write recovers it from the copies.
            self.files.fail("a file of the log was put back");
            held.put_back(&path)
                .map_err(|error| format!("{} is gone, and can't be put back: {error}", path.display()))?;
            tracing::warn!(path = %path.display(), "something removed or replaced a file of the log, and the node has put it back");
        }
        Ok(())
    }
}

struct Entries;

impl MessageExt for Entries {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

impl Log {
    /// Recovers the log. One that is proven damaged is set aside, and an empty one takes its place.
    pub(crate) fn open(
        directory: &Path,
        file_bytes: u64,
        files_per_lane: u64,
        lanes: usize,
        set_aside: &SetAsideDirectory,
    ) -> Result<Self, DiskError> {
        let unnamable = || DiskError::Unavailable("the path is not UTF-8".to_owned());
        let config = Config {
            dir: directory.to_str().ok_or_else(unnamable)?.to_owned(),
            // Entries come compressed.
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize(file_bytes),
            // The engine takes every file to be of that size, though one batch can make it far larger. So `purge` decides
            // when to purge, and `LogFiles` which files to use again.
            purge_threshold: ReadableSize(file_bytes),
            enable_log_recycle: false,
            recovery_threads: lanes.min(4),
            ..Config::default()
        };
        let start = || fs::create_dir_all(directory).map_err(|error| classify(&error)).and_then(|()| recover(&config));
        let opened = start().or_else(|error| {
            let DiskError::Damaged(reason) = &error else { return Err(error) };
            set_aside.add(directory, None, reason).map_err(|error| {
                DiskError::Unavailable(format!("the log is damaged ({reason}), and can't be set aside: {error}"))
            })?;
            start()
        })?;
        let purge_bytes = files_per_lane * file_bytes * lanes as u64;
        Ok(Self {
            config,
            purge_bytes,
            spares: Mutex::default(),
            opened: RwLock::new(Some(opened)),
            recovery: Mutex::new(()),
            writing: Mutex::default(),
            copying: Mutex::new(()),
            has_put_off: AtomicBool::new(false),
        })
    }

    /// The number of the last batch that the disk has. A write that has failed may be there all the same.
    pub(crate) fn last_batch(&self) -> Result<u64, DiskError> {
        self.change(|Opened { engine, .. }| Ok(number(engine, NODE_GROUP, SERIAL)))
    }

    /// Writes and flushes `jobs` as one atomic batch with the number `serial`. Returns its size.
    ///
    /// Entries can't be replaced while the engine copies, which may take many seconds. All the jobs of a shard that would do so
    /// are then moved to `put_off`, so that the other shards go on. If that leaves no job, nothing is written.
    pub(crate) fn write_or_put_off(
        &self,
        jobs: &mut Vec<Job>,
        put_off: &mut Vec<Job>,
        serial: u64,
    ) -> Result<usize, DiskError> {
        self.change(|opened| {
            let replacing = jobs.iter().filter(|job| replaces_entries(&opened.engine, job));
            let replacing: HashSet<_> = replacing.filter_map(Job::shard).collect();
            let copying = if replacing.is_empty() { None } else { self.try_lock_copying() };
            if copying.is_none() {
                put_off.extend(jobs.extract_if(.., |job| job.shard().is_some_and(|shard| replacing.contains(&shard))));
            }
            self.has_put_off.store(!put_off.is_empty(), Ordering::Relaxed);
            if jobs.is_empty() { Ok(0) } else { self.write_batch(opened, jobs, serial) }
        })
    }

    /// The same, but it waits until it can write all the jobs.
    #[cfg(test)]
    pub(crate) fn write(&self, jobs: &[Job], serial: u64) -> Result<usize, DiskError> {
        self.change(|opened| {
            let _copying = jobs.iter().any(|job| replaces_entries(&opened.engine, job)).then(|| self.lock_copying());
            self.write_batch(opened, jobs, serial)
        })
    }

    fn write_batch(&self, opened: &Opened, jobs: &[Job], serial: u64) -> Result<usize, DiskError> {
        let mut writing = self.writing.lock().unwrap_or_else(PoisonError::into_inner);
        let mut batch = std::mem::take(&mut *writing);
        assert!(batch.is_empty(), "jobs would be done twice");
        // `LogFiles` flushes it.
        let written = encode(opened, jobs, serial, &mut batch).and_then(|()| opened.engine.write(&mut batch, false));
        written.inspect(|_| *writing = batch).map_err(|error| DiskError::Unavailable(error.to_string()))
    }

    /// By how much the files have grown with a batch of so many bytes. It is asked once after each [`Self::write`].
    pub(crate) fn take_growth(&self, bytes: u64) -> u64 {
        let opened = self.opened.read().unwrap_or_else(PoisonError::into_inner);
        opened.as_ref().map_or(bytes, |opened| opened.files.take_growth(bytes))
    }

    /// Makes it durable that these jobs, which have been written, were flushed, if they are the only copy of their entries.
    /// Until a later batch says so, nothing else tells damage to them from a torn write.
    pub(crate) fn vouch_for(&self, jobs: &[Job]) -> Result<(), DiskError> {
        if !jobs.iter().any(|job| matches!(job, Job::Shard(_, LogJob::Append { is_only_copy: true, .. }))) {
            return Ok(());
        }
        self.change(|opened| opened.files.flush_record().map_err(|error| DiskError::Unavailable(error.to_string())))
    }

    /// Gives back the room of the files that hold only trimmed entries, and moves long-lived ones out of the way.
    /// It keeps more spare files than usual only while all its files take at most `roomy_bytes`.
    pub(crate) fn purge(&self, roomy_bytes: u64) -> Result<(), DiskError> {
        self.yield_to_writes();
        self.change(|Opened { engine, files }| {
            let live_bytes = files.live_bytes().map_err(|error| classify(&error))?;
            let is_due = live_bytes[APPEND] > self.purge_bytes || live_bytes[REWRITE] > self.purge_bytes / 2;
            let copying = self.lock_copying();
            let purged = if is_due { engine.purge_expired_files().map(drop).map_err(convert) } else { Ok(()) };
            drop(copying);
            let mut spares = self.spares.lock().unwrap_or_else(PoisonError::into_inner);
            let usual_bytes = self.purge_bytes * 3 / 2;
            let earned_bytes = files.reusable_bytes().map_or(0, |bytes| spares.begin_purge(bytes));
            // One that has failed half way may have freed files too, and a full disk needs those most.
            let removed = files.remove_purged((usual_bytes + earned_bytes).min(roomy_bytes).max(usual_bytes));
            files.reusable_bytes().into_iter().for_each(|bytes| spares.end_purge(bytes));
            purged.and(removed.map_err(|error| classify(&error)))
        })
    }

    /// Gives back what purges leave, for a disk that is short of room: the spare files, and the copies of trimmed entries.
    /// It also purges a log that is too small for that to be due, since that may be as large as the disk's reserve.
    /// The engine counts copies and does not weigh them, so beside many small ones that live on it keeps large ones for good.
    pub(crate) fn shrink(&self) -> Result<(), DiskError> {
        self.yield_to_writes();
        self.change(|Opened { engine, files }| {
            let remove_purged = || files.remove_purged(0).map_err(|error| classify(&error));
            remove_purged()?;
            if files.live_bytes().map_err(|error| classify(&error))?[APPEND] > self.purge_bytes / 8 {
                let _copying = self.lock_copying();
                engine.purge_expired_files().map_err(convert)?;
            }
            remove_purged()?;
            if files.live_bytes().map_err(|error| classify(&error))?[REWRITE] > self.purge_bytes / 4 {
                let _copying = self.lock_copying();
                // It panics at any failure, which then costs a recovery.
                engine.purge_manager().must_rewrite_rewrite_queue();
            }
            remove_purged()
        })
    }

    /// Copies all that is live to new files, and removes the others and the spares. Then no file has an entry that was trimmed before.
    pub(crate) fn renew(&self) -> Result<(), DiskError> {
        self.yield_to_writes();
        self.change(|Opened { engine, files }| {
            let _copying = self.lock_copying();
            let remove_purged = || files.remove_purged(0).map_err(|error| classify(&error));
            // The next file must not be a spare, which keeps its old bytes until they are written over.
            remove_purged()?;
            // These calls panic at any failure, which then costs a recovery.
            let purges = engine.purge_manager();
            purges.must_rewrite_rewrite_queue();
            // Unlike a purge, this call would remove a file whose first batch is still on its way into the engine's index. So
            // only its copying runs beside writes. The first time it ends after it has begun a new file.
            let writing = self.writing.lock().unwrap_or_else(PoisonError::into_inner);
            let last_old_file = files.extent().flushed[APPEND].file;
            purges.must_rewrite_append_queue(None, Some(1));
            drop(writing);
            purges.must_rewrite_append_queue(Some(last_old_file), Some(2));
            let writing = self.writing.lock().unwrap_or_else(PoisonError::into_inner);
            purges.must_rewrite_append_queue(Some(last_old_file), None);
            drop(writing);
            remove_purged()
        })
    }

    /// Makes sure that a restart would find the last batch. A flush succeeds even if its file or directory has been removed.
    pub(crate) fn check_last_file(&self) -> Result<(), DiskError> {
        if self.change(|opened| Ok(opened.files.is_last_file_in_place()))? {
            return Ok(());
        }
        self.put_back_vanished().map_err(DiskError::Unavailable)
    }

    /// Looks whether a restart would find the log's files, and puts back those that it would not. Fails if some stay lost.
    pub(crate) fn put_back_vanished(&self) -> Result<(), String> {
        let files = self.opened.read().unwrap_or_else(PoisonError::into_inner).as_ref().map(|it| it.files.clone());
        let Some(files) = files else {
            // A recovery that has failed holds no files, and is tried again at each write.
            return match self.last_batch() {
                Err(DiskError::Damaged(reason)) => Err(reason),
                _ if !Path::new(&self.config.dir).exists() => Err(format!("{} is missing", self.config.dir)),
                _ => Ok(()),
            };
        };
        if files.held().landmarks.find_vanished().is_empty() { Ok(()) } else { self.put_back_exclusively() }
    }

    /// What the log may take even when it is empty: the spare files, and each queue's last.
    pub(crate) fn kept_bytes(&self) -> u64 {
        self.purge_bytes * 3 / 2 + 2 * self.config.target_file_size.0
    }

    /// How much is written between purges, at least. The engine rewrites what it finds alive at ten purges in a row, so
    /// they are also spaced in time, to let checkpoints come first.
    pub(crate) fn purge_interval_bytes(&self) -> u64 {
        self.purge_bytes / 2
    }

    pub(crate) fn replicas(&self) -> Result<Vec<LoggedReplica>, DiskError> {
        self.with(|engine| {
            let mut groups = engine.raft_groups();
            groups.sort_unstable();
            let replicas = groups.into_iter().filter(|&group| group != NODE_GROUP).filter_map(|group| {
                let entries = engine.first_index(group).zip(engine.last_index(group));
                let entries = entries.map(|(first, last)| {
                    LogIndex(first).max(LogIndex(number(engine, group, TRIMMED)).next())..=LogIndex(last)
                });
                let stored = engine.get(group, STATE);
                let (mark, state) = stored.as_deref().and_then(decode_state).unzip();
                let replica = LoggedReplica { shard: ShardId(group), mark, state: state.unwrap_or_default(), entries };
                (stored.is_some() || replica.entries.is_some()).then_some(replica)
            });
            Ok(replicas.collect())
        })
    }

    pub(crate) fn entries(
        &self,
        shard: ShardId,
        indexes: Range<LogIndex>,
        max_bytes: usize,
    ) -> Result<Vec<LogEntry>, DiskError> {
        let read = |index: LogIndex| {
            self.with(|engine| {
                engine.get_entry::<Entries>(shard.0, index.0).map_err(|error| match error {
                    raft_engine::Error::Io(error) => classify_read(&error, Place::Entry(index)),
                    error => convert(error),
                })
            })
        };
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for index in indexes.start.until(indexes.end) {
            // A purge may move an entry between the engine's finding it and reading it.
            let entry = read(index).or_else(|_| read(index))?;
            let entry = entry.ok_or_else(|| DiskError::Damaged(format!("entry {index} of {shard:?} is missing")))?;
            bytes += entry.data.len();
            entries.push(LogEntry { index, term: Term(entry.term), data: entry.data });
            if bytes >= max_bytes {
                break;
            }
        }
        Ok(entries)
    }

    pub(crate) fn metadata(&self, name: &str) -> Result<Option<Vec<u8>>, DiskError> {
        self.with(|engine| Ok(engine.get(NODE_GROUP, &metadata_key(name))))
    }

    /// Reads, which a failure does not stop: the engine refers only to what has been flushed.
    fn with<T>(&self, body: impl FnOnce(&Engine) -> Result<T, DiskError>) -> Result<T, DiskError> {
        match &*self.opened.read().unwrap_or_else(PoisonError::into_inner) {
            Some(opened) => contain(|| body(&opened.engine)).map_err(DiskError::Unavailable)?,
            None => Err(DiskError::Unavailable("the log is being recovered after a failed write".to_owned())),
        }
    }

    /// Lets the jobs that waited for the last copying go before the next.
    fn yield_to_writes(&self) {
        let began = Instant::now();
        while self.has_put_off.load(Ordering::Relaxed) && began.elapsed() < MAX_YIELD {
            std::thread::sleep(PUT_OFF_INTERVAL);
        }
    }

    fn try_lock_copying(&self) -> Option<std::sync::MutexGuard<'_, ()>> {
        match self.copying.try_lock() {
            Ok(guard) => Some(guard),
            Err(TryLockError::Poisoned(poisoned)) => Some(poisoned.into_inner()),
            Err(TryLockError::WouldBlock) => None,
        }
    }

    fn lock_copying(&self) -> std::sync::MutexGuard<'_, ()> {
        self.copying.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn put_back_exclusively(&self) -> Result<(), String> {
        self.opened.write().unwrap_or_else(PoisonError::into_inner).as_ref().map_or(Ok(()), Opened::put_back_vanished)
    }

    /// Runs `body` on an engine that has met no failure so far.
    fn change<T>(&self, body: impl FnOnce(&Opened) -> Result<T, DiskError>) -> Result<T, DiskError> {
        let recovery = self.recovery.lock().unwrap_or_else(PoisonError::into_inner);
        let mut opened = self.opened.read().unwrap_or_else(PoisonError::into_inner);
        if opened.as_ref().is_none_or(|opened| opened.files.check().is_err()) {
            drop(opened);
            // Closing the engine would be the end of the files that only its descriptors lead to.
            self.put_back_exclusively().map_err(DiskError::Unavailable)?;
            close(self.opened.write().unwrap_or_else(PoisonError::into_inner).take());
            let recovered = recover(&self.config)?;
            *self.opened.write().unwrap_or_else(PoisonError::into_inner) = Some(recovered);
            opened = self.opened.read().unwrap_or_else(PoisonError::into_inner);
        }
        drop(recovery);
        let opened = opened.as_ref().expect("only a recovery closes the engine");
        // The engine panics if it can't flush the directory, and may then be in any state.
        contain(|| body(opened)).inspect_err(|panic| opened.files.fail(panic)).map_err(DiskError::Unavailable)?
    }
}

fn recover(config: &Config) -> Result<Opened, DiskError> {
    let directory = Path::new(&config.dir);
    let files = LogFiles::new(directory).map_err(|error| classify(&error))?;
    // Most of them do no harm, and on a full disk there may be no room for a folder.
    if let Err(error) = foreign::move_away(directory) {
        tracing::warn!(%error, directory = config.dir, "files that are not the log's can't be moved: remove them");
    }
    let opened = contain(|| Engine::open_with_file_system(config.clone(), Arc::new(files.clone())));
    let engine = opened.map_err(DiskError::Unavailable)?.map_err(convert)?;
    files.finish_recovery().map_err(|error| classify(&error))?;
    Ok(Opened { engine, files })
}

/// The number that is stored under this key, or zero.
fn number(engine: &Engine, group: u64, key: &[u8]) -> u64 {
    engine.get(group, key).and_then(|bytes| bytes.try_into().ok()).map_or(0, u64::from_le_bytes)
}

fn encode(
    Opened { engine, files }: &Opened,
    jobs: &[Job],
    serial: u64,
    batch: &mut LogBatch,
) -> raft_engine::Result<()> {
    // Only each shard's last state is written, and after any `Clean` that would drop it.
    let mut states: HashMap<u64, Option<Vec<u8>>> = HashMap::new();
    // Each shard's last entry, where this batch has changed it.
    let mut ends: HashMap<u64, Option<u64>> = HashMap::new();
    for job in jobs {
        match job {
            Job::Shard(ShardId(group), LogJob::Append { entries, state, mark, .. }) => {
                let entries: Vec<_> = entries.iter().map(to_protobuf).collect();
                batch.add_entries::<Entries>(*group, &entries)?;
                ends.extend(entries.last().map(|last| (*group, Some(last.index))));
                let mark = mark.unwrap_or_default();
                let value = [&mark.lineage.to_le_bytes()[..], &mark.serial.to_le_bytes(), state].concat();
                states.insert(*group, Some(value));
            }
            Job::Shard(ShardId(group), LogJob::Trim(last))
                if *ends.entry(*group).or_insert_with(|| engine.last_index(*group)) > Some(last.0) =>
            {
                batch.add_command(*group, Command::Compact { index: last.next().0 });
                batch.put(*group, TRIMMED.to_vec(), last.0.to_le_bytes().to_vec())?;
            }
            // The engine never forgets a `Clean`. With no entry left to end them, copies of overwritten entries could
            // otherwise come back beyond the trim.
            Job::Shard(ShardId(group), LogJob::Trim(_) | LogJob::Clear) => {
                states.entry(*group).or_insert_with(|| engine.get(*group, STATE));
                ends.insert(*group, None);
                batch.add_command(*group, Command::Clean);
            }
            Job::Shard(ShardId(group), LogJob::Remove) => {
                states.insert(*group, None);
                ends.insert(*group, None);
                batch.add_command(*group, Command::Clean);
            }
            Job::Metadata { name, .. } if name == CLUSTER_ID_METADATA => {}
            Job::Metadata { name, value, .. } => batch.put(NODE_GROUP, metadata_key(name), value.clone())?,
        }
    }
    for (group, state) in states {
        if let Some(state) = state {
            batch.put(group, STATE.to_vec(), state)?;
        }
    }
    batch.put(NODE_GROUP, SERIAL.to_vec(), serial.to_le_bytes().to_vec())?;
    batch.put(NODE_GROUP, FLUSHED.to_vec(), files.extent().copy_of_positions())
}

/// Whether this job lets a stored entry's index be used again. The engine panics if that happens while it copies the entry.
fn replaces_entries(engine: &Engine, job: &Job) -> bool {
    match job {
        Job::Shard(shard, LogJob::Append { entries, .. }) => {
            entries.first().is_some_and(|first| Some(first.index.0) <= engine.last_index(shard.0))
        }
        Job::Shard(_, LogJob::Clear | LogJob::Remove) => true,
        Job::Shard(_, LogJob::Trim(_)) | Job::Metadata { .. } => false,
    }
}

fn to_protobuf(entry: &LogEntry) -> Entry {
    Entry { index: entry.index.0, term: entry.term.0, data: entry.data.clone(), ..Entry::default() }
}

fn decode_state(value: &[u8]) -> Option<(FlushMark, Bytes)> {
    let (lineage, rest) = value.split_first_chunk()?;
    let (serial, state) = rest.split_first_chunk()?;
    let mark = FlushMark { lineage: u64::from_le_bytes(*lineage), serial: u64::from_le_bytes(*serial) };
    Some((mark, Bytes::copy_from_slice(state)))
}

fn metadata_key(name: &str) -> Vec<u8> {
    format!("note/{name}").into_bytes()
}

fn convert(error: raft_engine::Error) -> DiskError {
    use raft_engine::Error::{Codec, Corruption, Io, Protobuf};
    match error {
        Io(error) => classify(&error),
        Corruption(_) | Codec(_) | Protobuf(_) => DiskError::Damaged(error.to_string()),
        _ => DiskError::Unavailable(error.to_string()),
    }
}

#[cfg(test)]
mod failure_tests;
#[cfg(test)]
mod race_tests;

#[cfg(test)]
mod tests {
    use super::*;

    /// Else a busy log would seem to pass a quarter of its disk, and lose its spare files for that.
    #[test]
    fn writing_over_a_spare_file_takes_no_new_room() {
        let directory = tempfile::tempdir().unwrap();
        let set_aside = SetAsideDirectory::open(directory.path().join("set-aside")).unwrap();
        let log = Log::open(&directory.path().join("log"), 100_000, 8, 1, &set_aside).unwrap();
        let job = || Job::Metadata { lane: 0, name: "a".to_owned(), value: vec![1; 20_000] };
        let write = |serial| log.take_growth(log.write(&[job()], serial).unwrap() as u64);
        assert!((1..=50).map(write).sum::<u64>() > 1_000_000);
        log.purge(0).unwrap();
        assert!((51..=75).map(write).sum::<u64>() < 130_000);
    }

    #[test]
    fn a_log_with_long_periods_comes_to_keep_their_files_if_there_is_room() {
        for (roomy_bytes, expected) in [(u64::MAX, 0..500_000), (3_000_000, 1_900_000..2_500_000)] {
            let directory = tempfile::tempdir().unwrap();
            let set_aside = SetAsideDirectory::open(directory.path().join("set-aside")).unwrap();
            let log = Log::open(&directory.path().join("log"), 100_000, 8, 1, &set_aside).unwrap();
            let job = || Job::Metadata { lane: 0, name: "a".to_owned(), value: vec![1; 20_000] };
            let write = |serial| log.take_growth(log.write(&[job()], serial).unwrap() as u64);
            let growths = [0, 1, 2].map(|period| {
                let growth: u64 = (period * 250 + 1..=period * 250 + 250).map(write).sum();
                log.purge(roomy_bytes).unwrap();
                growth
            });
            assert!(growths[1] > 3_500_000 && expected.contains(&growths[2]), "{growths:?}");
        }
    }

    #[test]
    fn a_log_closed_by_a_failed_flush_recovers_and_tells_which_batch_survived() {
        let directory = tempfile::tempdir().unwrap();
        let set_aside = SetAsideDirectory::open(directory.path().join("set-aside")).unwrap();
        let log = Log::open(&directory.path().join("log"), 1 << 20, 2, 1, &set_aside).unwrap();
        log.write(&[Job::Metadata { lane: 0, name: "a".to_owned(), value: vec![1] }], 1).unwrap();
        close(log.opened.write().unwrap().take());
        assert!(matches!(log.metadata("a"), Err(DiskError::Unavailable(_))));
        assert_eq!(log.last_batch(), Ok(1));
        assert_eq!(log.metadata("a"), Ok(Some(vec![1])));
    }
}
