//! Puts back the log's files that were removed, renamed or replaced while the node had them open.
//!
//! A job that removes old "log files" does so on every node at once. Their contents last for as long as their descriptors,
//! so nothing need be lost.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::plain::PlainCursor;
use crate::data_directory::flush_listing;
use crate::landmarks::Landmarks;

/// What a copy is called until it is whole.
pub(super) const DRAFT: &str = "put-back.new";

/// The files that a recovery of the log would need.
pub(crate) struct HeldFiles {
    directory: PathBuf,
    opened_directory: File,
    by_path: Mutex<BTreeMap<PathBuf, Arc<File>>>,
    pub(crate) landmarks: Landmarks,
}

impl HeldFiles {
    pub(super) fn new(directory: &Path) -> io::Result<Self> {
        Ok(Self {
            directory: directory.to_owned(),
            opened_directory: File::open(directory)?,
            by_path: Mutex::default(),
            landmarks: Landmarks::default(),
        })
    }

    pub(super) fn hold(&self, path: &Path, file: Arc<File>) {
        self.by_path().insert(path.to_owned(), file);
    }

    pub(super) fn release(&self, path: &Path) {
        self.landmarks.forget(path);
        self.by_path().remove(path);
    }

    /// Whether the path still leads to the file that was opened there.
    pub(super) fn is_in_place(&self, path: &Path) -> bool {
        let Some(file) = self.by_path().get(path).cloned() else { return true };
        identity(fs::metadata(path)) == identity(file.metadata())
    }

    /// Whether the file's contents are intact, and its directory is still the log's. Another one may hold someone's data.
    pub(crate) fn can_put_back(&self, path: &Path) -> bool {
        identity(fs::metadata(&self.directory)) == identity(self.opened_directory.metadata())
            && self.by_path().get(path).is_some_and(|file| self.landmarks.are_in(path, file))
    }

    /// Copies the file to its path. Nothing may write to it meanwhile, or afterwards.
    pub(crate) fn put_back(&self, path: &Path) -> io::Result<()> {
        let file = self.by_path().get(path).cloned().ok_or(io::ErrorKind::NotFound)?;
        let draft = self.directory.join(DRAFT);
        let mut copy = File::create(&draft)?;
        io::copy(&mut io::BufReader::with_capacity(1 << 20, PlainCursor::new(file)), &mut copy)?;
        copy.sync_all()?;
        fs::rename(draft, path)?;
        flush_listing(&self.directory)
    }

    fn by_path(&self) -> MutexGuard<'_, BTreeMap<PathBuf, Arc<File>>> {
        self.by_path.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn identity(file: io::Result<fs::Metadata>) -> Option<(u64, u64)> {
    file.ok().map(|it| (it.dev(), it.ino()))
}
