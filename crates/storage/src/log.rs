//! The node's write-ahead log: every shard's entries and state, and the node metadata, in one `raft-engine`.

use std::collections::HashMap;
use std::fs::{self, File};
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::sync::{Arc, PoisonError, RwLock};

use bytes::Bytes;
use loom_replica::{CLUSTER_ID_METADATA, DiskError, FlushMark, LogEntry, LogJob};
use loom_units::{LogIndex, ShardId, Term};
use raft_engine::{Command, Config, LogBatch, MessageExt, ReadableSize};
use raft_proto::eraftpb::Entry;

use crate::damage::{classify, close, contain};
use crate::data_directory::flush_listing;
use crate::log_files::LogFiles;
use crate::set_aside::SetAsideDirectory;

type Engine = raft_engine::Engine<LogFiles>;

/// The engine's group for what belongs to no shard. No shard has this id.
const NODE_GROUP: u64 = 1;
/// In the node's group: the number of the last batch.
const SERIAL: &[u8] = b"serial";
/// In a shard's group: its mark, then its state.
const STATE: &[u8] = b"state";

/// A write that waits for the log's thread.
pub(crate) enum Job {
    Shard(ShardId, LogJob),
    Metadata { lane: usize, name: String, value: Vec<u8> },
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
    /// Empty from a failed flush until the files have been recovered again.
    engine: RwLock<Option<Engine>>,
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
            purge_threshold: ReadableSize(files_per_lane * file_bytes * lanes as u64),
            recovery_threads: lanes.min(4),
            ..Config::default()
        };
        let engine = recover(&config).or_else(|error| {
            let DiskError::Damaged(reason) = &error else { return Err(error) };
            set_aside.add(directory, None, reason).map_err(|error| {
                DiskError::Unavailable(format!("the log is damaged ({reason}), and can't be set aside: {error}"))
            })?;
            recover(&config)
        })?;
        Ok(Self { config, engine: RwLock::new(Some(engine)) })
    }

    /// Recovers the log again if a flush has failed, and returns the number of its last batch.
    ///
    /// After a failed flush the kernel may serve bytes that the disk never got, and a second flush would succeed
    /// without writing them. So this drops them from the kernel's cache, and believes only what the disk has.
    pub(crate) fn last_batch(&self) -> Result<u64, DiskError> {
        if self.engine.read().unwrap_or_else(PoisonError::into_inner).is_none() {
            forget_cached(Path::new(&self.config.dir)).map_err(|error| classify(&error))?;
            let engine = recover(&self.config)?;
            *self.engine.write().unwrap_or_else(PoisonError::into_inner) = Some(engine);
        }
        self.with(|engine| {
            let bytes = engine.get(NODE_GROUP, SERIAL).and_then(|bytes| bytes.try_into().ok());
            Ok(bytes.map_or(0, u64::from_le_bytes))
        })
    }

    /// Writes and flushes `jobs` as one atomic batch with the number `serial`. Returns its size.
    pub(crate) fn write(&self, jobs: &[Job], serial: u64) -> Result<usize, DiskError> {
        match self.with(|engine| Ok(contain(|| engine.write(&mut encode(engine, jobs, serial)?, true))))? {
            Ok(written) => written.map_err(|error| DiskError::Unavailable(error.to_string())),
            // That is how the engine tells of a failed flush.
            Err(panic) => {
                close(self.engine.write().unwrap_or_else(PoisonError::into_inner).take());
                Err(DiskError::Unavailable(panic))
            }
        }
    }

    /// Recycles the files that hold only trimmed entries, and moves long-lived ones out of the way.
    pub(crate) fn purge(&self) -> Result<(), DiskError> {
        self.with(|engine| engine.purge_expired_files().map(drop).map_err(convert))
    }

    /// How much is written between purges, at least. The engine rewrites what it finds alive at ten purges in a row, so
    /// they are also spaced in time, to let checkpoints come first.
    pub(crate) fn purge_interval_bytes(&self) -> u64 {
        self.config.purge_threshold.0 / 2
    }

    pub(crate) fn replicas(&self) -> Result<Vec<LoggedReplica>, DiskError> {
        self.with(|engine| {
            let mut groups = engine.raft_groups();
            groups.sort_unstable();
            let replicas = groups.into_iter().filter(|&group| group != NODE_GROUP).filter_map(|group| {
                let entries = engine.first_index(group).zip(engine.last_index(group));
                let entries = entries.map(|(first, last)| LogIndex(first)..=LogIndex(last));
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
        let read = |index: LogIndex| self.with(|engine| engine.get_entry::<Entries>(shard.0, index.0).map_err(convert));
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

    fn with<T>(&self, body: impl FnOnce(&Engine) -> Result<T, DiskError>) -> Result<T, DiskError> {
        match &*self.engine.read().unwrap_or_else(PoisonError::into_inner) {
            Some(engine) => contain(|| body(engine)).map_err(DiskError::Unavailable)?,
            None => Err(DiskError::Unavailable("the log is being recovered after a failed flush".to_owned())),
        }
    }
}

fn recover(config: &Config) -> Result<Engine, DiskError> {
    let directory = Path::new(&config.dir);
    fs::create_dir_all(directory).map_err(|error| classify(&error))?;
    // A killed process leaves writes that can be read but were never flushed, and they are about to be relied on.
    for_each_file(directory, File::sync_data).map_err(|error| classify(&error))?;
    let files = Arc::new(LogFiles::new(directory).map_err(|error| classify(&error))?);
    let opened = contain(|| Engine::open_with_file_system(config.clone(), files)).map_err(DiskError::Unavailable)?;
    let engine = opened.map_err(convert)?;
    flush_listing(directory).map_err(|error| classify(&error))?;
    Ok(engine)
}

fn encode(engine: &Engine, jobs: &[Job], serial: u64) -> raft_engine::Result<LogBatch> {
    let mut batch = LogBatch::default();
    // Only each shard's last state is written, and after any `Clean` that would drop it.
    let mut states: HashMap<u64, Option<Vec<u8>>> = HashMap::new();
    for job in jobs {
        match job {
            Job::Shard(ShardId(group), LogJob::Append { entries, state, mark }) => {
                let entries: Vec<_> = entries.iter().map(to_protobuf).collect();
                batch.add_entries::<Entries>(*group, &entries)?;
                let value = [&mark.lineage.to_le_bytes()[..], &mark.serial.to_le_bytes(), state].concat();
                states.insert(*group, Some(value));
            }
            Job::Shard(ShardId(group), LogJob::Trim(last)) => {
                batch.add_command(*group, Command::Compact { index: last.next().0 });
            }
            Job::Shard(ShardId(group), LogJob::Clear) => {
                states.entry(*group).or_insert_with(|| engine.get(*group, STATE));
                batch.add_command(*group, Command::Clean);
            }
            Job::Shard(ShardId(group), LogJob::Remove) => {
                states.insert(*group, None);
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
    Ok(batch)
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

#[cfg(target_os = "linux")]
fn forget_cached(directory: &Path) -> std::io::Result<()> {
    for_each_file(directory, |file| Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?))
}

/// Other kernels keep a page dirty, or drop it, when its write fails.
#[cfg(not(target_os = "linux"))]
fn forget_cached(_: &Path) -> std::io::Result<()> {
    Ok(())
}

fn for_each_file(directory: &Path, action: impl Fn(&File) -> std::io::Result<()>) -> std::io::Result<()> {
    fs::read_dir(directory)?.try_for_each(|file| action(&File::open(file?.path())?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_closed_by_a_failed_flush_recovers_and_tells_which_batch_survived() {
        let directory = tempfile::tempdir().unwrap();
        let set_aside = SetAsideDirectory::open(directory.path().join("set-aside")).unwrap();
        let log = Log::open(&directory.path().join("log"), 1 << 20, 2, 1, &set_aside).unwrap();
        log.write(&[Job::Metadata { lane: 0, name: "a".to_owned(), value: vec![1] }], 1).unwrap();
        close(log.engine.write().unwrap().take());
        assert!(matches!(log.metadata("a"), Err(DiskError::Unavailable(_))));
        assert_eq!(log.last_batch(), Ok(1));
        assert_eq!(log.metadata("a"), Ok(Some(vec![1])));
    }
}
