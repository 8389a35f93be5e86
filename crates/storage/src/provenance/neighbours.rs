//! Finds the original of a copy that is on the same machine, although that original is stopped.
//!
//! The rollback guard would vouch for such a copy, and afterwards take the original for an old disk. So a node leaves a link to its
//! data directory beside the guard, under its peer address. A copy has that address as its last one, and its original's
//! path as its last place.

use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::{fs, io};

use loom_units::stable_hash;

use super::{ADDRESS, PLACE, Provenance, read};
use crate::data_directory::{read_cluster_id, unless_missing};
use crate::rollback_guard;

impl Provenance {
    /// Tells this machine, until it reboots, that the directory runs at this peer address.
    pub fn note_on_machine(&self, address: &str) -> io::Result<()> {
        let link = link_for(address)?;
        unless_missing(fs::remove_file(&link))?;
        symlink(self.0.path(), link)?;
        if self.has_run_in_place() { Ok(()) } else { self.write(PLACE, &self.0.path().to_string_lossy()) }
    }

    /// Whether its node has run on it where it lies now. If so, it is no new copy, but a disk that has been put back.
    pub fn has_run_in_place(&self) -> bool {
        read(self.0.path(), PLACE).is_ok_and(|place| place.is_some_and(|place| self.0.path() == Path::new(&place)))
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
