//! Where a backup goes. It is first written to a temporary file, since it may have to start over, and is delivered whole.

use std::fs::{File, Metadata};
use std::io::{self, IsTerminal, Seek};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use tempfile::NamedTempFile;

use super::place::partial_in;

/// As many as Linux follows.
const MAX_LINKS: usize = 40;

pub(super) enum Destination {
    /// A plain file, which gets its name only once it is on the disk.
    File { partial: NamedTempFile, path: PathBuf, may_replace: bool },
    /// Standard output, a pipe or a device.
    Stream { partial: File, stream: File, is_stdout: bool },
}

impl Destination {
    /// `-` stands for standard output.
    pub(super) fn open(path: &Path, may_replace: bool) -> Result<Self> {
        let (name, stdout) = (path.display(), File::from(io::stdout().as_fd().try_clone_to_owned()?));
        let existing = std::fs::metadata(path).ok();
        if path == "-" || existing.as_ref().map(identity) == Some(identity(&stdout.metadata()?)) {
            return Self::stream(stdout, true);
        }
        match existing {
            Some(file) if file.is_dir() => bail!("{name} is a folder; name a file in it, or put --to before it"),
            Some(file) if !file.is_file() => {
                let stream =
                    File::options().write(true).open(path).with_context(|| format!("can't write to {name}"))?;
                return Self::stream(stream, false);
            }
            Some(_) => ensure!(may_replace, "{name} exists; choose another name, or add --force"),
            None => {}
        }
        let path = follow_links(path)?;
        let folder = path.parent().context("the file has no folder")?;
        let partial = partial_in(folder).with_context(|| format!("can't write in {}", folder.display()))?;
        Ok(Self::File { partial, path, may_replace })
    }

    fn stream(stream: File, is_stdout: bool) -> Result<Self> {
        ensure!(!stream.is_terminal(), "a backup is not for a terminal; name a file, or pipe it to a program");
        let partial = tempfile::tempfile().context("can't make a temporary file; TMPDIR says where")?;
        Ok(Self::Stream { partial, stream, is_stdout })
    }

    /// The file to write the backup to.
    pub(super) fn partial(&self) -> &File {
        match self {
            Self::File { partial, .. } => partial.as_file(),
            Self::Stream { partial, .. } => partial,
        }
    }

    pub(super) fn is_stdout(&self) -> bool {
        matches!(self, Self::Stream { is_stdout: true, .. })
    }

    /// Whether a message would end up in the backup, as after `2>&1`.
    pub(super) fn is_stderr(&self) -> Result<bool> {
        let Self::Stream { stream, .. } = self else { return Ok(false) };
        let stderr = File::from(io::stderr().as_fd().try_clone_to_owned()?);
        Ok(identity(&stream.metadata()?) == identity(&stderr.metadata()?))
    }

    pub(super) fn deliver(self) -> Result<()> {
        match self {
            Self::File { partial, path, may_replace } => {
                partial.as_file().sync_all()?;
                if may_replace { partial.persist(&path) } else { partial.persist_noclobber(&path) }?;
                File::open(path.parent().expect("it was opened in a folder"))?.sync_all()?;
            }
            Self::Stream { mut partial, mut stream, .. } => {
                partial.rewind()?;
                // As text, since other commands take a broken pipe for a reader that has had enough.
                io::copy(&mut partial, &mut stream).map_err(|error| anyhow!("not all of it was written: {error}"))?;
                match stream.sync_all() {
                    // A pipe has no disk to wait for.
                    Err(error) if error.kind() == io::ErrorKind::InvalidInput => {}
                    synced => synced?,
                }
            }
        }
        Ok(())
    }
}

fn identity(file: &Metadata) -> (u64, u64) {
    (file.dev(), file.ino())
}

/// The file that a symbolic link stands for, which need not exist yet. A rename would replace the link itself.
fn follow_links(path: &Path) -> Result<PathBuf> {
    let mut path = std::path::absolute(path)?;
    for _ in 0..MAX_LINKS {
        let Ok(target) = path.read_link() else { return Ok(path) };
        path = path.with_file_name("").join(target);
    }
    bail!("{} is a circle of symbolic links", path.display())
}
