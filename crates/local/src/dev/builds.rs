//! Notices when the program is rebuilt, and keeps a copy of each build for as long as a node may need it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use tempfile::TempDir;

use crate::janitor::Janitor;

/// A file that has not changed for this long is taken to be whole.
const SETTLING: Duration = Duration::from_millis(300);

/// A copy of the program, which no rebuild or `cargo clean` can take away. It is removed with its last clone.
#[derive(Clone)]
pub(super) struct Build {
    program: PathBuf,
    _folder: Rc<TempDir>,
}

impl Build {
    pub(super) fn program(&self) -> &Path {
        &self.program
    }
}

impl PartialEq for Build {
    fn eq(&self, other: &Self) -> bool {
        self.program == other.program
    }
}

/// What tells one file at a path from another. Cargo links the program anew even if it has built nothing, which
/// changes none of these.
#[derive(Clone, Copy, PartialEq)]
struct Fingerprint {
    inode: u64,
    bytes: u64,
    modified: SystemTime,
}

impl Fingerprint {
    fn of(file: &Path) -> Option<Self> {
        let metadata = fs::metadata(file).ok()?;
        Some(Self { inode: metadata.ino(), bytes: metadata.len(), modified: metadata.modified().ok()? })
    }
}

pub(super) struct Builds {
    program: PathBuf,
    copies: PathBuf,
    _janitor: Janitor,
    copied: Option<Fingerprint>,
    seen: Option<Fingerprint>,
    seen_since: Instant,
}

impl Builds {
    /// Also returns the build that is there now.
    pub(super) fn watch(program: PathBuf) -> Result<(Self, Build)> {
        let copies = tempfile::Builder::new().prefix("loom-builds-").tempdir()?;
        let (janitor, seen) = (Janitor::hire(&[copies.path()])?, Fingerprint::of(&program));
        let builds =
            Self { program, copies: copies.keep(), _janitor: janitor, copied: seen, seen, seen_since: Instant::now() };
        let first = builds.copy()?;
        Ok((builds, first))
    }

    /// The build that has appeared since the last, if any.
    pub(super) fn poll(&mut self) -> Result<Option<Build>> {
        let present = Fingerprint::of(&self.program);
        if present != self.seen {
            self.seen = present;
            self.seen_since = Instant::now();
        }
        if present.is_none() || present == self.copied || self.seen_since.elapsed() < SETTLING {
            return Ok(None);
        }
        let build = self.copy();
        if Fingerprint::of(&self.program) != present {
            return Ok(None);
        }
        self.copied = present;
        build.map(Some)
    }

    fn copy(&self) -> Result<Build> {
        let folder = tempfile::Builder::new().prefix("").tempdir_in(&self.copies)?;
        // It keeps its name, by which people find its processes.
        let program = folder.path().join(self.program.file_name().context("the program has no name")?);
        fs::copy(&self.program, &program).with_context(|| format!("can't copy {}", self.program.display()))?;
        Ok(Build { program, _folder: Rc::new(folder) })
    }
}
