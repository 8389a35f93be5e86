//! The rollback guard remembers, outside the data directory, how far each replica's log was flushed.
//!
//! A disk can't tell that it was swapped for an older one. A few bytes in shared memory outlive the process and expose
//! that.
//!
//! A replica's mark may be missing, which proves nothing. It must never be *behind*, or it would vouch for an old disk.
//! So it is removed when it can't be written, and it names the boot that wrote it, in case its directory outlives a
//! reboot. It is filed by shard (and thus cluster) and node, whichever data directory the node is given: a node that
//! returns to a directory it used before has an old disk too. A fork has its original's shards and names, so a mark also names its cluster.
//!
//! Anyone may make a directory in shared memory. Whoever owned this one could remove or forge marks, or have the node
//! write through a link. So nothing in it is touched unless it belongs to the node's user or to root.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use loom_replica::FlushMark;
use loom_units::{NodeId, ShardId, stable_hash};

use crate::damage::{seal, unseal};

/// Salts the checksum, so that another format's mark reads as a missing one.
const FORMAT: &[u8] = b"witness 1";

pub(crate) struct RollbackGuard {
    directory: PathBuf,
    node: NodeId,
    boot: Option<u64>,
    /// Zero until it is known, and in the marks of earlier releases.
    cluster: u64,
    files: HashMap<ShardId, (File, FlushMark)>,
}

impl RollbackGuard {
    /// Makes the directory at once, so that no other user can. Fails if one has.
    pub(crate) fn open(directory: PathBuf, node: NodeId) -> io::Result<Self> {
        // Without a directory there are no marks, which is allowed.
        if let Err(error) = claim(&directory)
            && is_foreign(&directory)
        {
            return Err(error);
        }
        Ok(Self { directory, node, boot: present_boot(), cluster: 0, files: HashMap::new() })
    }

    /// From the cluster's id as the data directory stores it.
    pub(crate) fn set_cluster(&mut self, id: &[u8]) {
        self.cluster = id.try_into().map_or(0, u64::from_le_bytes);
    }

    /// The guarded mark of a replica whose recovered and flushed log stands at `found`.
    pub(crate) fn recall(&mut self, shard: ShardId, found: Option<FlushMark>) -> io::Result<Option<FlushMark>> {
        let Some([boot, lineage, serial]) = read(&self.path(shard))? else { return Ok(None) };
        match found {
            _ if !is_own(boot, self.boot, self.cluster) => Ok(None),
            // The last process died between a write and its record here. The replica may acknowledge that write now.
            Some(found) if found.lineage == lineage && found.serial > serial => {
                self.record(shard, found).map(|()| Some(found))
            }
            _ => Ok(Some(FlushMark { lineage, serial })),
        }
    }

    /// After this succeeds, the replica's guarded mark is `mark` or missing.
    pub(crate) fn record(&mut self, shard: ShardId, mark: FlushMark) -> io::Result<()> {
        let Some(boot) = self.boot else { return Ok(()) };
        let words = [boot ^ self.cluster, mark.lineage, mark.serial];
        let bytes = seal(FORMAT, words.iter().flat_map(|word| word.to_le_bytes()).collect());
        self.file(shard, mark).and_then(|file| file.write_all_at(&bytes, 0)).or_else(|_| self.forget(shard))
    }

    /// Records again the marks whose files have been removed, as by a cleaner of shared memory.
    pub(crate) fn put_back_removed(&mut self) -> io::Result<()> {
        let removed = self.files.extract_if(|_, (file, _)| file.metadata().is_ok_and(|found| found.nlink() == 0));
        Vec::from_iter(removed).into_iter().try_for_each(|(shard, (_, mark))| self.record(shard, mark))
    }

    pub(crate) fn forget(&mut self, shard: ShardId) -> io::Result<()> {
        self.files.remove(&shard);
        let path = self.path(shard);
        // What this process can't see, the next one can't be misled by. Nor does that start with another user's directory.
        if !is_foreign(&self.directory) && path.exists() { fs::remove_file(path) } else { Ok(()) }
    }

    /// The file that is to hold this mark.
    fn file(&mut self, shard: ShardId, mark: FlushMark) -> io::Result<&File> {
        let (file, last_mark) = match self.files.entry(shard) {
            Entry::Occupied(open) => open.into_mut(),
            Entry::Vacant(slot) => {
                // It may have been removed since the start, and made again by anyone.
                claim(&self.directory)?;
                let path = path(&self.directory, self.node, shard);
                slot.insert((File::options().create(true).truncate(false).write(true).open(path)?, mark))
            }
        };
        *last_mark = mark;
        Ok(file)
    }

    fn path(&self, shard: ShardId) -> PathBuf {
        path(&self.directory, self.node, shard)
    }
}

/// The guarded mark that a node on this machine has left in `directory`, if any. It changes nothing.
pub(crate) fn peek(directory: &Path, cluster: u64, node: NodeId, shard: ShardId) -> Option<FlushMark> {
    let [boot, lineage, serial] = read(&path(directory, node, shard)).ok()??;
    is_own(boot, present_boot(), cluster).then_some(FlushMark { lineage, serial })
}

/// Whether a mark's first word names this boot, and no other cluster.
fn is_own(word: u64, boot: Option<u64>, cluster: u64) -> bool {
    boot.is_some_and(|boot| [0, cluster].contains(&(word ^ boot)))
}

fn present_boot() -> Option<u64> {
    fs::read("/proc/sys/kernel/random/boot_id").ok().map(|id| stable_hash(&id))
}

pub(crate) fn usual_directory() -> PathBuf {
    let shared_memory = || format!("/dev/shm/loom-witness-{}", rustix::process::geteuid().as_raw()).into();
    std::env::var_os("LOOM_WITNESS_DIR").filter(|folder| !folder.is_empty()).map_or_else(shared_memory, PathBuf::from)
}

/// Makes the directory unless it exists, and fails if it is another user's.
pub(crate) fn claim(directory: &Path) -> io::Result<()> {
    let made = DirBuilder::new().recursive(true).mode(0o700).create(directory);
    if is_foreign(directory) {
        return Err(io::Error::other(format!(
            "{} is for the rollback guard, but belongs to another user. Remove it, or set LOOM_WITNESS_DIR to a \
             directory in memory that only this user can write to",
            directory.display()
        )));
    }
    made
}

/// A link counts as its own owner's, wherever it leads.
fn is_foreign(directory: &Path) -> bool {
    let owners = [0, rustix::process::geteuid().as_raw()];
    // A slash at the end would have a link followed.
    fs::symlink_metadata(directory.components().as_path()).is_ok_and(|found| !owners.contains(&found.uid()))
}

fn path(directory: &Path, node: NodeId, shard: ShardId) -> PathBuf {
    directory.join(format!("{:016x}-{:016x}", shard.0, node.0))
}

/// A mark that can't be read just now must not pass for a missing one, or an old disk would go unnoticed.
fn read(path: &Path) -> io::Result<Option<[u64; 3]>> {
    use io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
    match fs::read(path) {
        Ok(bytes) => Ok(decode(&bytes)),
        Err(error) if matches!(error.kind(), NotFound | NotADirectory | PermissionDenied) => Ok(None),
        Err(error) => Err(error),
    }
}

fn decode(bytes: &[u8]) -> Option<[u64; 3]> {
    let words: &[[u8; 8]; 3] = unseal(FORMAT, bytes).ok()?.as_chunks().0.try_into().ok()?;
    Some(words.map(u64::from_le_bytes))
}
