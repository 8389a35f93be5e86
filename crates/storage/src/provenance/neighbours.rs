//! Finds the original of a copy that is on the same machine, although that original is stopped.
//!
//! The rollback guard would vouch for such a copy, and afterwards take the original for an old disk. So a node leaves a link to its
//! data directory beside the guard, under its peer address. A copy has that address as its last one.

use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::{fs, io};

use loom_units::stable_hash;

use super::{ADDRESS, Provenance, read};
use crate::data_directory::{read_cluster_id, unless_missing};
use crate::rollback_guard;

impl Provenance {
    /// Tells this machine, until it reboots, that the directory runs at this peer address.
    pub fn note_on_machine(&self, address: &str) -> io::Result<()> {
        let link = link_for(address)?;
        unless_missing(fs::remove_file(&link))?;
        symlink(fs::canonicalize(self.0.path())?, link)
    }

    /// The directory that last ran at this address, if it is another one of the same node and cluster, and has run nowhere since.
    pub fn original_on_machine(&self, address: &str) -> Option<PathBuf> {
        let describe = |it: &Path| Some((Self::owner(it).ok()??, read_cluster_id(it).ok()??, read(it, ADDRESS).ok()??));
        let inode = |it: &Path| fs::metadata(it).ok().map(|found| (found.dev(), found.ino()));
        let (own, other) = (self.0.path(), fs::read_link(link_for(address).ok()?).ok()?);
        (inode(own)? != inode(&other)? && describe(own)? == describe(&other)?).then_some(other)
    }
}

fn link_for(address: &str) -> io::Result<PathBuf> {
    let folder = rollback_guard::usual_directory();
    rollback_guard::claim(&folder)?;
    Ok(folder.join(format!("at-{:016x}", stable_hash(address.as_bytes()))))
}
