//! Where a data directory has come from: where its node last ran, and whether it is a copy of another's.
//!
//! A node looks at this before it opens its replicas, since on its original's machine even that would write to the
//! original's rollback guard.

use std::fs;
use std::io;
use std::path::Path;

use loom_units::stable_hash;

use crate::OpenError;
use crate::data_directory::{DataDirectory, flush_listing, parse_identity, replace, unless_missing};

/// The peer address that the node last advertised.
const ADDRESS: &str = "address";
/// The address at which the original was found running.
const COPY: &str = "copy";
/// The id of the new cluster that the directory was made a part of, and that cluster's label.
const FORK: &str = "fork";

/// A locked data directory, whose log and page stores are not open.
pub struct Provenance(DataDirectory);

impl Provenance {
    /// Locks the directory of the node with this name.
    pub fn open(directory: &Path, node: &str) -> Result<Self, OpenError> {
        DataDirectory::claim(directory, node).map(Self)
    }

    /// The name of the node whose directory this is, if it is one's.
    pub fn owner(directory: &Path) -> io::Result<Option<String>> {
        let identity = unless_missing(fs::read(directory.join("identity")))?;
        Ok(identity.as_deref().and_then(parse_identity).map(|(_, node)| node))
    }

    /// The id of its cluster, unless it has none or that can't be read.
    pub fn cluster(&self) -> io::Result<Option<u64>> {
        let saved = || Some(u64::from_le_bytes(self.0.read_cluster_id().ok()??.try_into().ok()?));
        Ok(self.fork()?.map(|(id, _)| id).or_else(saved))
    }

    /// The id and the label that [`Self::make_fork`] last gave it.
    pub fn fork(&self) -> io::Result<Option<(u64, String)>> {
        let Some(line) = self.read(FORK)? else { return Ok(None) };
        let fork = line.split_once(' ').and_then(|(id, label)| Some((u64::from_str_radix(id, 16).ok()?, label.into())));
        fork.map(Some).ok_or_else(|| io::Error::other(format!("its file `{FORK}` is damaged: copy another node's")))
    }

    /// Makes it a part of a new cluster, and returns that one's id. All directories of one cluster get the same id from the
    /// same label. `None` if it belongs to no cluster.
    pub fn make_fork(&self, label: &str) -> io::Result<Option<u64>> {
        let id = match (self.fork()?, self.cluster()?) {
            (Some((id, given)), _) if given == label => id,
            (_, Some(original)) => stable_hash(&[&original.to_le_bytes(), label.as_bytes()].concat()).max(1),
            (_, None) => return Ok(None),
        };
        self.write(FORK, &format!("{id:016x} {label}"))?;
        for name in [ADDRESS, COPY] {
            unless_missing(fs::remove_file(self.0.path().join(name)))?;
        }
        flush_listing(self.0.path())?;
        Ok(Some(id))
    }

    /// The peer address at which its node last ran.
    pub fn last_address(&self) -> io::Result<Option<String>> {
        self.read(ADDRESS)
    }

    /// Its node runs at this peer address now.
    pub fn set_last_address(&self, address: &str) -> io::Result<()> {
        self.write(ADDRESS, address)
    }

    /// Where the node was found running, of whose directory this is a copy.
    pub fn original(&self) -> io::Result<Option<String>> {
        self.read(COPY)
    }

    /// Marks it as a copy, until it is forked.
    pub fn set_original(&self, address: &str) -> io::Result<()> {
        self.write(COPY, address)
    }

    fn read(&self, name: &str) -> io::Result<Option<String>> {
        let bytes = unless_missing(fs::read(self.0.path().join(name)))?;
        Ok(bytes.map(|bytes| String::from_utf8_lossy(&bytes).trim().to_owned()))
    }

    fn write(&self, name: &str, line: &str) -> io::Result<()> {
        replace(self.0.path(), name, format!("{line}\n").as_bytes())
    }
}
