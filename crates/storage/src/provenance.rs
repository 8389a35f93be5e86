//! Where a data directory has come from: where its node last ran, and whether it is a copy of another's.
//!
//! A node looks at this before it opens its replicas, since on its original's machine even that would write to the
//! original's rollback guard.

mod neighbours;

use std::fs;
use std::io;
use std::path::Path;

use loom_units::stable_hash;

use crate::OpenError;
use crate::data_directory::{DataDirectory, flush_listing, parse_identity, replace, unless_missing};

/// The peer address that the node last advertised.
const ADDRESS: &str = "address";
/// The path that the directory had when its node last started.
const PLACE: &str = "place";
/// The address at which the original was found running.
const COPY: &str = "copy";
/// Why no node may start on the directory.
const BARRED: &str = "barred";
/// The id of the new cluster that the directory was made a part of, the [`Fork::nonce`], and that cluster's label.
const FORK: &str = "fork";
/// It is there until that cluster is known to be made of disks of one moment.
const UNPROVEN: &str = "unproven";

/// What [`Provenance::make_fork`] has made of a directory.
pub struct Fork {
    /// The new cluster's id.
    pub cluster: u64,
    /// Tells the directory from one that an earlier copy has become under the same label.
    nonce: u64,
    label: String,
}

impl Fork {
    /// The folder for its rollback guard, within the usual one. Its original, and each earlier fork, has the same shards and
    /// names, and may have run on the same machine.
    pub fn guard_folder(&self) -> String {
        format!("fork-{:016x}", self.nonce)
    }

    pub(crate) fn of(directory: &Path) -> io::Result<Option<Self>> {
        let Some(line) = read(directory, FORK)? else { return Ok(None) };
        let damaged = || io::Error::other(format!("its file `{FORK}` is damaged: copy another node's"));
        Self::parse(&line).map(Some).ok_or_else(damaged)
    }

    fn parse(line: &str) -> Option<Self> {
        let mut words = line.split(' ');
        let mut number = || u64::from_str_radix(words.next()?, 16).ok();
        Some(Self { cluster: number()?, nonce: number()?, label: words.next()?.into() })
    }
}

/// A locked data directory, whose log and page stores are not open.
pub struct Provenance(DataDirectory);

impl Provenance {
    /// Locks the directory of the node with this name. An earlier release's keeps its format.
    pub fn open(directory: &Path, node: &str) -> Result<Self, OpenError> {
        DataDirectory::lock(directory, node).map(Self)
    }

    /// The name of the node whose directory this is, if it is one's.
    pub fn owner(directory: &Path) -> io::Result<Option<String>> {
        let identity = unless_missing(fs::read(directory.join("identity")))?;
        Ok(identity.as_deref().and_then(parse_identity).map(|(_, node)| node))
    }

    /// The id of its cluster, unless it has none or that can't be read.
    pub fn cluster(&self) -> io::Result<Option<u64>> {
        Ok(self.fork()?.map(|fork| fork.cluster).or_else(|| self.last_cluster()))
    }

    /// The cluster in which it last ran.
    fn last_cluster(&self) -> Option<u64> {
        Some(u64::from_le_bytes(self.0.read_cluster_id().ok()??.try_into().ok()?))
    }

    /// What [`Self::make_fork`] last made of it.
    pub fn fork(&self) -> io::Result<Option<Fork>> {
        Fork::of(self.0.path())
    }

    /// Makes it a part of a new cluster, and returns that one's id. All directories of one cluster get the same id from the
    /// same label. `None` if it belongs to no cluster. `nonce` is a random number.
    pub fn make_fork(&self, label: &str, nonce: u64) -> io::Result<Option<u64>> {
        let last = self.last_cluster();
        let (id, nonce) = match (self.fork()?.filter(|fork| fork.label == label), last.or(self.cluster()?)) {
            // The command is repeated.
            (Some(fork), _) if last.is_some_and(|last| last != fork.cluster) => (fork.cluster, fork.nonce),
            // A copy of that fork would keep its id, and the fork itself must not get another.
            (Some(_), _) => {
                return Err(io::Error::other(format!(
                    "it has already run in a fork with the label `{label}`. If it is a copy of that fork, give another --label"
                )));
            }
            (None, Some(original)) => {
                (stable_hash(&[&original.to_le_bytes(), label.as_bytes()].concat()).max(1), nonce)
            }
            (None, None) => return Ok(None),
        };
        // An earlier build may not know forks, and would take it for the original.
        self.0.convert()?;
        self.write(FORK, &format!("{id:016x} {nonce:016x} {label}"))?;
        for name in [ADDRESS, COPY, BARRED] {
            unless_missing(fs::remove_file(self.0.path().join(name)))?;
        }
        flush_listing(self.0.path())?;
        Ok(Some(id))
    }

    /// Whether its fork has yet to be found whole.
    pub fn is_unproven(&self) -> io::Result<bool> {
        Ok(read(self.0.path(), UNPROVEN)?.is_some())
    }

    /// Says so. Only whoever has locked the directory may call this.
    pub fn set_unproven(directory: &Path, is_unproven: bool) -> io::Result<()> {
        if is_unproven {
            return replace(directory, UNPROVEN, b"");
        }
        unless_missing(fs::remove_file(directory.join(UNPROVEN)))?;
        flush_listing(directory)
    }

    /// The peer address at which its node last ran.
    pub fn last_address(&self) -> io::Result<Option<String>> {
        read(self.0.path(), ADDRESS)
    }

    /// Its node runs at this peer address now.
    pub fn set_last_address(&self, address: &str) -> io::Result<()> {
        self.write(ADDRESS, address)
    }

    /// Where the node was found running, of whose directory this is a copy.
    pub fn original(&self) -> io::Result<Option<String>> {
        read(self.0.path(), COPY)
    }

    /// Marks it as a copy, until it is forked.
    pub fn set_original(&self, address: &str) -> io::Result<()> {
        self.write(COPY, address)
    }

    /// Keeps nodes from starting on the directory, until it is forked. Only the node that has locked it may call this.
    pub fn bar(directory: &Path, why: &str) -> io::Result<()> {
        replace(directory, BARRED, why.as_bytes())
    }

    /// The reason that [`Self::bar`] was given. A directory that can't be read fails to open anyway.
    pub fn why_barred(directory: &Path) -> Option<String> {
        read(directory, BARRED).ok()?
    }

    fn write(&self, name: &str, line: &str) -> io::Result<()> {
        replace(self.0.path(), name, format!("{line}\n").as_bytes())
    }
}

fn read(directory: &Path, name: &str) -> io::Result<Option<String>> {
    let bytes = unless_missing(fs::read(directory.join(name)))?;
    Ok(bytes.map(|bytes| String::from_utf8_lossy(&bytes).trim().to_owned()))
}
