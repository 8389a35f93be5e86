//! Claims a data directory: one process at a time, one node's name, one format.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use loom_replica::{CLUSTER_ID_METADATA, DiskError};
use loom_units::ShardId;

use crate::damage::{classify, seal, unseal};

/// The version of everything in the directory.
const FORMAT: &str = "11";
/// A directory of these formats gets the new number, so that no older build changes it afterwards. All that it holds stays
/// readable. The log's recovery converts a log of format 4, which it knows by its record of flushes.
pub(crate) const EARLIER_FORMATS: [&str; 7] = ["4", "5", "6", "7", "8", "9", "10"];
/// All that belongs in a data directory, without extensions.
const CONTENTS: [&str; 11] = [
    "lock",
    "identity",
    "address",
    "place",
    "known-issuers",
    CLUSTER_ID_METADATA,
    "log",
    "pages",
    "reserve",
    "set-aside",
    "lost+found",
];
/// A process that was just killed holds its lock until the kernel has torn it down.
const LOCK_TRIES: u32 = 100;
const LOCK_INTERVAL: Duration = Duration::from_millis(20);

/// Why a node can't use its data directory. Proven damage is not among the reasons: damaged replicas are fetched again.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Another process holds the lock.
    #[error("{} is in use by process {holder}; stop that node, or give this one its own --data directory", .directory.display())]
    InUse {
        /// The data directory.
        directory: PathBuf,
        /// The other process's id, as it wrote it.
        holder: String,
    },
    /// The directory was written under another name.
    #[error("{} holds the data of node {owner}; start with --name {owner}, or use an empty directory", .directory.display())]
    OtherNode {
        /// The data directory.
        directory: PathBuf,
        /// The name that it was written under.
        owner: String,
    },
    /// The directory was written by another version.
    #[error(
        "{} is in format {found}, and this program reads formats {} to {}; nothing in it was changed. Run the version that wrote \
         it and take a `loom backup`; then start this version with empty directories, `loom init`, and `loom restore`", .directory.display(), EARLIER_FORMATS[0], FORMAT
    )]
    OtherFormat {
        /// The data directory.
        directory: PathBuf,
        /// Its format.
        found: String,
    },
    /// The operating system refused, or something else went wrong that is no proof of damage.
    #[error(
        "can't use {}: {reason}. No data was removed. Check the directory's permissions and free space, and the node's \
         limits on threads, open files and memory", .directory.display()
    )]
    Refused {
        /// The data directory.
        directory: PathBuf,
        /// What went wrong.
        reason: String,
    },
}

/// A locked data directory.
pub(crate) struct DataDirectory {
    path: PathBuf,
    _lock: File,
}

impl DataDirectory {
    /// Locks it, and gives it this build's format.
    pub(crate) fn claim(path: &Path, node: &str) -> Result<Self, OpenError> {
        let directory = Self::lock(path, node)?;
        let refused = |error: io::Error| OpenError::Refused { directory: path.to_owned(), reason: error.to_string() };
        directory.convert().map_err(refused)?;
        Ok(directory)
    }

    /// Leaves an earlier format as it is, so that a start may still be refused.
    pub(crate) fn lock(path: &Path, node: &str) -> Result<Self, OpenError> {
        let refused = |error: io::Error| OpenError::Refused { directory: path.to_owned(), reason: error.to_string() };
        fs::create_dir_all(path).map_err(refused)?;
        let directory = path.canonicalize().map_err(refused)?;
        let Some(lock) = take_lock(&directory.join("lock")).map_err(refused)? else {
            let holder = fs::read_to_string(directory.join("lock")).unwrap_or_default();
            return Err(OpenError::InUse { directory, holder });
        };
        match read_identity(&directory).map_err(refused)? {
            Some((found, _)) if !is_readable(&found) => {
                return Err(OpenError::OtherFormat { directory, found });
            }
            Some((_, owner)) if owner != node => return Err(OpenError::OtherNode { directory, owner }),
            // A killed process may have renamed the identity, and not flushed that.
            Some(_) => flush_listing(&directory).map_err(refused)?,
            None => write_identity(&directory, node).map_err(refused)?,
        }
        Ok(Self { path: directory, _lock: lock })
    }

    /// No earlier build starts on it afterwards.
    pub(crate) fn convert(&self) -> io::Result<()> {
        match read_identity(&self.path)? {
            Some((found, node)) if found != FORMAT => write_identity(&self.path, &node),
            _ => Ok(()),
        }
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    /// The metadata that outlives the log.
    pub(crate) fn read_cluster_id(&self) -> Result<Option<Vec<u8>>, DiskError> {
        read_cluster_id(&self.path)
    }

    pub(crate) fn write_cluster_id(&self, value: &[u8]) -> io::Result<()> {
        replace(&self.path, CLUSTER_ID_METADATA, &seal(CLUSTER_ID_METADATA.as_bytes(), value.to_vec()))
    }
}

/// The format and the node's name, unless their file is missing or damaged.
pub(crate) fn read_identity(directory: &Path) -> io::Result<Option<(String, String)>> {
    Ok(unless_missing(fs::read(directory.join("identity")))?.as_deref().and_then(parse_identity))
}

pub(crate) fn is_readable(format: &str) -> bool {
    format == FORMAT || EARLIER_FORMATS.contains(&format)
}

pub(crate) fn read_cluster_id(directory: &Path) -> Result<Option<Vec<u8>>, DiskError> {
    let sealed = unless_missing(fs::read(directory.join(CLUSTER_ID_METADATA))).map_err(|error| classify(&error))?;
    sealed.map(|sealed| unseal(CLUSTER_ID_METADATA.as_bytes(), &sealed).map(Vec::from)).transpose()
}

/// Replaces one of the directory's files, atomically and durably.
pub(crate) fn replace(directory: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    let path = directory.join(name);
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    flush_listing(directory)
}

/// Shuts other users out, unless the directory has files that they may need, as `/tmp` would.
fn make_private(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if !path.file_stem().is_some_and(|name| CONTENTS.iter().any(|ours| name == *ours)) {
            return Err(io::Error::other(format!(
                "{} is not this node's, so the mode was left as it is",
                path.display()
            )));
        }
    }
    fs::set_permissions(directory, Permissions::from_mode(0o700))
}

/// The shard whose page store has this name.
pub(crate) fn shard_of(name: &str) -> Option<ShardId> {
    let id = u64::from_str_radix(name, 16).ok()?;
    (name == format!("{id:016x}")).then_some(ShardId(id))
}

/// Tells a file that is not there from one that can't be used now.
pub(crate) fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Makes the creation or removal of a directory's files durable.
pub(crate) fn flush_listing(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

fn take_lock(path: &Path) -> io::Result<Option<File>> {
    let mut file = File::options().create(true).truncate(false).write(true).open(path)?;
    for _ in 0..LOCK_TRIES {
        match file.try_lock() {
            Ok(()) => {
                // The id only improves a message, and a full disk must not keep the node from starting.
                let _ = file.set_len(0).and_then(|()| write!(file, "{}", std::process::id()));
                return Ok(Some(file));
            }
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_INTERVAL),
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
    Ok(None)
}

/// The format and the node's name, unless the file is damaged.
pub(crate) fn parse_identity(bytes: &[u8]) -> Option<(String, String)> {
    let text = str::from_utf8(bytes).ok()?;
    let mut values = text.lines().filter_map(|line| Some(line.split_once(' ')?.1));
    let (format, node) = (values.next()?, values.next()?);
    (text == identity(format, node)).then(|| (format.to_owned(), node.to_owned()))
}

fn write_identity(directory: &Path, node: &str) -> io::Result<()> {
    if let Err(error) = make_private(directory) {
        tracing::warn!(directory = %directory.display(), %error, "other users may be able to read the data");
    }
    replace(directory, "identity", identity(FORMAT, node).as_bytes())?;
    directory.parent().map_or(Ok(()), flush_listing)
}

fn identity(format: &str, node: &str) -> String {
    let body = format!("format {format}\nnode {node}\n");
    format!("{body}checksum {:08x}\n", crc32fast::hash(body.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_format_is_refused_and_a_damaged_identity_is_replaced() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("identity"), identity("1", "n1")).unwrap();
        assert!(matches!(DataDirectory::claim(directory.path(), "n1"), Err(OpenError::OtherFormat { .. })));
        fs::write(directory.path().join("identity"), identity(FORMAT, "n1").replace("n1", "n7")).unwrap();
        assert!(DataDirectory::claim(directory.path(), "n1").is_ok());
    }
}
