//! Reads the data directory of a node that does not run, and changes no byte of it.
//!
//! The page stores are read in place. The log must be recovered before it can be read, which writes to it. So that is done to a
//! copy, of which only the live entries are kept, in one file without a name.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File, TryLockError};
use std::io::{self, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use bytes::Bytes;
use loom_replica::{DiskError, LogEntry, Place, Reader, SavedReplica, SegmentId};
use loom_units::{LogIndex, NodeId, ShardId, Term};
use rustix::io::Errno;

use crate::damage::{classify, classify_read};
use crate::data_directory::{self, shard_of, unless_missing};
use crate::log::foreign::is_needed;
use crate::log::{Log, LoggedReplica};
use crate::provenance::Fork;
use crate::set_aside::{self, SetAsideDirectory};
use crate::{rollback_guard, store};

/// The copy of the log is never written to, so any size will do.
const LOG_FILE_BYTES: u64 = 1 << 20;

/// What a stopped node has on its disk. No node can start there until this is dropped.
pub struct StoppedDirectory {
    /// The node's name.
    pub node: String,
    /// The id of its cluster, unless that is missing or damaged.
    pub cluster: Option<u64>,
    /// Each with the reader of its entries and segments. A page store whose log is lost, or that was set aside, has no state.
    pub replicas: Vec<(SavedReplica, Rc<dyn Reader>)>,
    /// The node metadata that was asked for, as far as its log has that, by name.
    pub metadata: BTreeMap<String, Vec<u8>>,
    /// What could not be read.
    pub damage: Vec<String>,
    _lock: Option<File>,
}

/// Why nothing is read from a directory.
#[derive(Debug, thiserror::Error)]
pub enum Unusable {
    /// A process holds its lock.
    #[error("a node is running on it; stop that node")]
    InUse,
    /// It has neither an identity nor a log.
    #[error("it is no node's data directory")]
    NoData,
    /// Its format is this one.
    #[error("it is in format {0}, which this program does not read")]
    OtherFormat(String),
    /// The operating system refused to read it.
    #[error("it can't be read: {0}")]
    Unreadable(io::Error),
    /// The fault is not the directory's.
    #[error("its log can't be copied to the scratch folder: {0}")]
    Scratch(io::Error),
}

impl StoppedDirectory {
    /// Whether a node that starts on the directory at `path` would convert it.
    pub fn has_earlier_format(path: &Path) -> bool {
        let identity = data_directory::read_identity(path).ok().flatten();
        identity.is_some_and(|(format, _)| data_directory::EARLIER_FORMATS.contains(&&*format))
    }

    /// The format of the directory at `path`, unless the file that names it can't be read.
    pub fn format(path: &Path) -> Option<u32> {
        data_directory::read_identity(path).ok()??.0.parse().ok()
    }

    /// Reads the directory at `path`, with its node `metadata` of those names. It needs room in `scratch` for a copy of the log, and
    /// leaves nothing there.
    pub fn open(path: &Path, scratch: &Path, metadata: &[String]) -> Result<Self, Unusable> {
        fs::read_dir(path).map_err(Unusable::Unreadable)?;
        let lock = unless_missing(File::open(path.join("lock"))).map_err(Unusable::Unreadable)?;
        // A file system that has no locks can't have a node running on it.
        if let Some(Err(TryLockError::WouldBlock)) = lock.as_ref().map(File::try_lock_shared) {
            return Err(Unusable::InUse);
        }
        let mut damage = Vec::new();
        let node = match data_directory::read_identity(path).map_err(Unusable::Unreadable)? {
            Some((format, _)) if !data_directory::is_readable(&format) => return Err(Unusable::OtherFormat(format)),
            Some((_, node)) => node,
            None if !path.join("log").exists() => return Err(Unusable::NoData),
            None => {
                damage.push("the file with its node's name is missing or damaged".to_owned());
                path.display().to_string()
            }
        };
        let cluster = data_directory::read_cluster_id(path).unwrap_or_else(|error| {
            damage.push(format!("its cluster's id can't be read: {error}"));
            None
        });
        let cluster = cluster.and_then(|id| id.first_chunk().copied()).map(u64::from_le_bytes);

        let mut guard = rollback_guard::usual_directory();
        match Fork::of(path) {
            Ok(fork) => guard.extend(fork.map(|fork| fork.guard_folder())),
            Err(error) => damage.push(error.to_string()),
        }

        let spool = Rc::new(tempfile::tempfile_in(scratch).map_err(Unusable::Scratch)?);
        let LogContents { replicas: mut logged, metadata } =
            spool_log(&path.join("log"), metadata, scratch, &spool, &mut damage).map_err(Unusable::Scratch)?;
        let mut stores = BTreeMap::from_iter(logged.keys().map(|&shard| (store_path(path, shard), shard)));
        stores.extend(list_stores(path).unwrap_or_else(|error| {
            damage.push(format!("its page stores can't be listed: {error}"));
            Vec::new()
        }));
        let mut replicas = Vec::new();
        for (store, shard) in stores {
            let log = if store == store_path(path, shard) { logged.remove(&shard) } else { None };
            let (log, entries) = log.unzip();
            match saved_replica(cluster, &node, shard, &store, &guard, log) {
                Ok(saved) => {
                    let reader = Files { store, spool: spool.clone(), entries: entries.unwrap_or_default() };
                    replicas.push((saved, Rc::new(reader) as Rc<dyn Reader>));
                }
                Err(error) => damage.push(format!("{} can't be read: {error}", store.display())),
            }
        }
        Ok(Self { node, cluster, replicas, metadata, damage, _lock: lock })
    }
}

fn store_path(directory: &Path, shard: ShardId) -> PathBuf {
    directory.join("pages").join(format!("{:016x}", shard.0))
}

fn list_stores(directory: &Path) -> io::Result<Vec<(PathBuf, ShardId)>> {
    let mut stores = Vec::new();
    for folder in ["pages", "set-aside"] {
        for entry in unless_missing(fs::read_dir(directory.join(folder)))?.into_iter().flatten() {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let shard = shard_of(&name).or_else(|| set_aside::parse_name(&name)?.shard);
            stores.extend(shard.map(|shard| (entry.path(), shard)));
        }
    }
    Ok(stores)
}

fn saved_replica(
    cluster: Option<u64>,
    node: &str,
    shard: ShardId,
    store: &Path,
    guard: &Path,
    log: Option<LoggedReplica>,
) -> io::Result<SavedReplica> {
    let (state, entries) = log.map_or((Bytes::new(), None), |log| (log.state, log.entries));
    let (record, segments) = (store::read_record(store, shard)?, store::list_segments(store)?);
    let guarded_mark = rollback_guard::peek(guard, cluster.unwrap_or(0), NodeId::of(node), shard);
    Ok(SavedReplica { shard, state, entries, record, segments, guarded_mark })
}

/// The term of each entry that could be read, and its place in the spool.
type Spooled = BTreeMap<LogIndex, (Term, Range<u64>)>;

#[derive(Default)]
struct LogContents {
    replicas: BTreeMap<ShardId, (LoggedReplica, Spooled)>,
    metadata: BTreeMap<String, Vec<u8>>,
}

/// Writes the live entries of a log to `spool`. It fails for any trouble but proven damage.
fn spool_log(
    log: &Path,
    names: &[String],
    scratch: &Path,
    mut spool: &File,
    damage: &mut Vec<String>,
) -> io::Result<LogContents> {
    let copy = tempfile::Builder::new().prefix(".loom-log-").tempdir_in(scratch)?;
    let mut replicas = BTreeMap::new();
    let folder = copy.path().join("log");
    fs::create_dir(&folder)?;
    // Unlike `fs::copy`, this does not pass on that a file is read-only.
    let recovered = match copy_log(log, |name| File::create(folder.join(name))) {
        Ok(()) => recover(copy.path()),
        // Only a read that fails by itself shows that the fault is the log's.
        Err(error) => match copy_log(log, |_| Ok(io::sink())) {
            Err(own) if is_lost(&own) => Err(DiskError::Damaged(own.to_string())),
            _ => return Err(error),
        },
    };
    let (log, logged) = match recovered {
        Ok(recovered) => recovered,
        Err(error) => {
            damage
                .push(format!("its log can't be read, so only its checkpoints are left: {}", proof_of_damage(error)?));
            return Ok(LogContents::default());
        }
    };
    for replica in logged {
        let (shard, mut spooled) = (replica.shard, Spooled::new());
        for index in replica.entries.iter().flat_map(|stored| stored.start().until(stored.end().next())) {
            let entries = log.entries(shard, index..index.next(), 1);
            match entries.or_else(|error| proof_of_damage(error).map(|_| Vec::new()))?.as_slice() {
                [LogEntry { term, data, .. }] => {
                    let start = spool.stream_position()?;
                    spool.write_all(data)?;
                    spooled.insert(index, (*term, start..start + data.len() as u64));
                }
                _ => damage.push(format!("entry {index} of the shard {:016x} can't be read", shard.0)),
            }
        }
        replicas.insert(shard, (replica, spooled));
    }
    let mut metadata = BTreeMap::new();
    for name in names {
        match log.metadata(name) {
            Ok(item) => metadata.extend(item.map(|item| (name.clone(), item))),
            Err(error) => {
                damage.push(format!("what it knew of its cluster can't be read: {}", proof_of_damage(error)?))
            }
        }
    }
    Ok(LogContents { replicas, metadata })
}

/// Any other error in the copy of a log is the scratch folder's or this process's, and says nothing of the original.
fn proof_of_damage(error: DiskError) -> io::Result<String> {
    match error {
        DiskError::Damaged(why) => Ok(why),
        other => Err(io::Error::other(other)),
    }
}

/// Whether a file is missing, is no file, or lies on a device or file system that is broken.
fn is_lost(error: &io::Error) -> bool {
    let lost = [Errno::NOENT, Errno::NOTDIR, Errno::ISDIR, Errno::IO, Errno::BADMSG];
    Errno::from_io_error(error).is_some_and(|errno| lost.contains(&errno))
}

fn copy_log<W: Write>(from: &Path, create: impl Fn(OsString) -> io::Result<W>) -> io::Result<()> {
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if is_needed(&entry.path()) {
            io::copy(&mut File::open(entry.path())?, &mut create(entry.file_name())?)?;
        }
    }
    Ok(())
}

fn recover(copy: &Path) -> Result<(Log, Vec<LoggedReplica>), DiskError> {
    let set_aside = SetAsideDirectory::open(copy.join("set-aside")).map_err(|error| classify(&error))?;
    let log = Log::open(&copy.join("log"), LOG_FILE_BYTES, 1, 1, &set_aside)?;
    if !set_aside.items().is_empty() {
        return Err(DiskError::Damaged("some of it is missing, or fails its checksum".to_owned()));
    }
    log.replicas().map(|replicas| (log, replicas))
}

/// One replica's entries and segments.
struct Files {
    store: PathBuf,
    spool: Rc<File>,
    entries: Spooled,
}

impl Reader for Files {
    fn read_entries(&self, _: ShardId, indexes: Range<LogIndex>, most: usize) -> Result<Vec<LogEntry>, DiskError> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for index in indexes.start.until(indexes.end) {
            let missing = || DiskError::Damaged(format!("entry {index} is missing"));
            let (term, place) = self.entries.get(&index).ok_or_else(missing)?;
            let data = read_range(&self.spool, place).map_err(|error| classify(&error))?;
            bytes += data.len();
            entries.push(LogEntry { index, term: *term, data: data.into() });
            if bytes >= most {
                break;
            }
        }
        Ok(entries)
    }

    fn read_segment(&self, _: ShardId, segment: SegmentId, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        let file = unless_missing(File::open(self.store.join(format!("{segment}.seg"))));
        let file = file.map_err(|error| classify(&error))?;
        let file = file.ok_or_else(|| DiskError::Damaged(format!("segment {segment} is missing")))?;
        read_range(&file, &range).map_err(|error| classify_read(&error, Place::Segment(segment, range)))
    }
}

fn read_range(file: &File, range: &Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; range.end.saturating_sub(range.start) as usize];
    file.read_exact_at(&mut bytes, range.start).map(|()| bytes)
}
