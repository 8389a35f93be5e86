//! Where series of backups are kept: a directory, or a prefix in an S3 bucket. Either has folders of files that never change.

use std::fmt;
use std::fs::File;
use std::io::{self, Seek};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use tempfile::NamedTempFile;

use super::bucket::Bucket;

/// Begins the name of a file that is being written. Its writer has it locked.
const PARTIAL: &str = ".loom-partial-";

pub(super) enum Place {
    Directory(PathBuf),
    Bucket(Bucket),
}

/// A file in one of a place's folders.
#[derive(Clone, PartialEq)]
pub(super) struct Entry {
    pub(super) folder: String,
    pub(super) name: String,
    pub(super) bytes: u64,
    written: SystemTime,
}

impl fmt::Display for Entry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.folder, self.name)
    }
}

/// Begins the name of each folder and file. Some file systems take no colon.
pub(super) fn name_of_date(date: SystemTime) -> String {
    crate::dates::to_the_ms(date).replace(':', "-")
}

pub(super) fn date_in(name: &str) -> Option<SystemTime> {
    let (day, time) = name.split_once('Z')?.0.split_once('T')?;
    chrono::DateTime::parse_from_rfc3339(&format!("{day}T{}Z", time.replace('-', ":"))).ok().map(SystemTime::from)
}

impl Place {
    /// Whether `address` is a URL, and so no file's name.
    pub(super) fn is_remote(address: &Path) -> bool {
        address.to_string_lossy().contains("://")
    }

    pub(super) fn at(address: &Path) -> Result<Self> {
        let text = address.to_string_lossy();
        let Some((scheme, rest)) = text.split_once("://") else { return Ok(Self::Directory(address.into())) };
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        ensure!(scheme == "s3" && !bucket.is_empty(), "{text} is neither a directory nor like s3://BUCKET/PREFIX");
        Ok(Self::Bucket(Bucket::new(bucket, prefix)?))
    }

    pub(super) async fn list(&self) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        match self {
            Self::Directory(path) => {
                let name_of = |entry: &std::fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
                for folder in path.read_dir()? {
                    let folder = folder?;
                    // Such as `lost+found`, which only root may read.
                    if !name_of(&folder).starts_with(|first: char| first.is_ascii_digit()) || !folder.path().is_dir() {
                        continue;
                    }
                    for file in unless_removed(folder.path().read_dir())?.into_iter().flatten() {
                        let file = file?;
                        let Some(facts) = unless_removed(file.metadata())? else { continue };
                        let (bytes, written) = (facts.len(), facts.modified()?);
                        entries.push(Entry { folder: name_of(&folder), name: name_of(&file), bytes, written });
                    }
                }
            }
            Self::Bucket(bucket) => {
                for (folder, name, object) in bucket.list(|folder| date_in(folder).is_some()).await? {
                    entries.push(Entry { folder, name, bytes: object.size, written: object.last_modified.into() });
                }
            }
        }
        Ok(entries)
    }

    pub(super) async fn open(&self, folder: &str, name: &str) -> Result<File> {
        self.open_start(folder, name, u64::MAX).await
    }

    /// It may end anywhere after its first `bytes`.
    pub(super) async fn open_start(&self, folder: &str, name: &str, bytes: u64) -> Result<File> {
        let open = async {
            match self {
                Self::Directory(path) => Ok(File::open(path.join(folder).join(name))?),
                Self::Bucket(bucket) => {
                    let mut copy = self.partial()?.into_file();
                    bucket.download(folder, name, bytes, &mut copy).await?;
                    copy.rewind()?;
                    anyhow::Ok(copy)
                }
            }
        };
        open.await.with_context(|| format!("can't read {folder}/{name}"))
    }

    /// A temporary file for [`Self::add`].
    pub(super) fn partial(&self) -> Result<NamedTempFile> {
        match self {
            Self::Directory(path) => std::fs::create_dir_all(path)
                .and_then(|()| partial_in(path))
                .with_context(|| format!("can't write in {}", path.display())),
            Self::Bucket(_) => {
                let mut file = NamedTempFile::new().context("can't make a temporary file; TMPDIR says where")?;
                // A file without a name goes even if the command is killed.
                std::fs::remove_file(file.path())?;
                file.disable_cleanup(true);
                Ok(file)
            }
        }
    }

    /// The file gets its name only once it is whole and durable.
    pub(super) async fn add(&self, folder: &str, name: &str, partial: NamedTempFile) -> Result<()> {
        match self {
            Self::Directory(path) => {
                let folder = path.join(folder);
                std::fs::create_dir_all(&folder)?;
                partial.as_file().sync_all()?;
                partial.persist_noclobber(folder.join(name))?;
                [&folder, path].into_iter().try_for_each(|it| File::open(it)?.sync_all())?;
            }
            Self::Bucket(bucket) => bucket.upload(folder, name, partial.as_file()).await?,
        }
        Ok(())
    }
}

/// Old folders may be removed at any time.
fn unless_removed<T>(found: io::Result<T>) -> io::Result<Option<T>> {
    match found {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        found => found.map(Some),
    }
}

/// Makes a partial file, and removes those that killed commands have left. They would fill the disk, and keep erased data.
pub(super) fn partial_in(directory: &Path) -> io::Result<NamedTempFile> {
    // An empty one may be about to be locked.
    let is_left = |file: File| file.metadata().is_ok_and(|it| it.len() > 0) && file.try_lock_shared().is_ok();
    // One may be allowed to write in a folder, and not to list it.
    for entry in directory.read_dir().into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().starts_with(PARTIAL) && File::open(entry.path()).is_ok_and(is_left) {
            // Another command may have removed it first.
            let _ = std::fs::remove_file(entry.path());
        }
    }
    let partial = NamedTempFile::with_prefix_in(PARTIAL, directory)?;
    // On a file system without locks, no file seems left.
    let _ = partial.as_file().lock();
    Ok(partial)
}

/// Places hold backups under these names, and are ordered by them.
#[test]
fn the_dates_in_names_are_pinned() {
    for (ms, name) in [(0, "1970-01-01T00-00-00.000Z"), (1_735_689_607_893, "2025-01-01T00-00-07.893Z")] {
        let date = SystemTime::UNIX_EPOCH + std::time::Duration::from_millis(ms);
        assert_eq!(name_of_date(date + std::time::Duration::from_micros(999)), name);
        assert_eq!(date_in(&format!("{name}-0-2342f1a67b355762-0000000105094e54.backup")), Some(date));
    }
    assert_eq!(["notes", "2025-13-01T00-00-07.893Z", "2025-01-01Z"].map(date_in), [None; 3]);
}
