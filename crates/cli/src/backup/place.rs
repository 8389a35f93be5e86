//! Where series of backups are kept: a directory, or a prefix in an S3 bucket. Either has folders of files that never change.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path as ObjectPath;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, WriteMultipart};
use tempfile::NamedTempFile;

const MIN_UPLOAD_PART_BYTES: u64 = 8 << 20;
/// S3's own limit.
const MAX_UPLOAD_PARTS: u64 = 10_000;
const UPLOADS_AT_ONCE: usize = 8;
/// Begins the name of a file that is being written. Its writer has it locked.
const PARTIAL: &str = ".loom-partial-";

pub(super) enum Place {
    Directory(PathBuf),
    Bucket(PrefixStore<AmazonS3>),
}

/// A file in one of a place's folders.
pub(super) struct Entry {
    pub(super) folder: String,
    pub(super) name: String,
    pub(super) bytes: u64,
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
        let bucket = AmazonS3Builder::from_env().with_bucket_name(bucket).build()?;
        Ok(Self::Bucket(PrefixStore::new(bucket, ObjectPath::parse(prefix)?)))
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
                    for file in folder.path().read_dir()? {
                        let file = file?;
                        let bytes = file.metadata()?.len();
                        entries.push(Entry { folder: name_of(&folder), name: name_of(&file), bytes });
                    }
                }
            }
            Self::Bucket(bucket) => {
                let mut objects = bucket.list(None);
                while let Some(object) = objects.try_next().await? {
                    if let Some((folder, name)) = object.location.as_ref().split_once('/')
                        && !name.contains('/')
                    {
                        entries.push(Entry { folder: folder.into(), name: name.into(), bytes: object.size });
                    }
                }
            }
        }
        Ok(entries)
    }

    pub(super) async fn open(&self, folder: &str, name: &str) -> Result<File> {
        let open = async {
            match self {
                Self::Directory(path) => Ok(File::open(path.join(folder).join(name))?),
                Self::Bucket(bucket) => {
                    let mut copy = self.partial()?.into_file();
                    let mut object = bucket.get(&ObjectPath::from_iter([folder, name])).await?.into_stream();
                    while let Some(bytes) = object.try_next().await? {
                        copy.write_all(&bytes)?;
                    }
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
            Self::Directory(path) => partial_in(path).with_context(|| format!("can't write in {}", path.display())),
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
    pub(super) async fn add(&self, folder: &str, name: &str, mut partial: NamedTempFile) -> Result<()> {
        match self {
            Self::Directory(path) => {
                let folder = path.join(folder);
                std::fs::create_dir_all(&folder)?;
                partial.as_file().sync_all()?;
                partial.persist_noclobber(folder.join(name))?;
                [&folder, path].into_iter().try_for_each(|it| File::open(it)?.sync_all())?;
            }
            Self::Bucket(bucket) => {
                let bytes = partial.seek(io::SeekFrom::End(0))?;
                let part_bytes = bytes.div_ceil(MAX_UPLOAD_PARTS).max(MIN_UPLOAD_PART_BYTES);
                partial.rewind()?;
                let mut next_part = || {
                    let mut part = Vec::new();
                    (&mut partial).take(part_bytes).read_to_end(&mut part).map(|_| part)
                };
                let location = ObjectPath::from_iter([folder, name]);
                if bytes <= part_bytes {
                    bucket.put(&location, next_part()?.into()).await?;
                    return Ok(());
                }
                let upload = bucket.put_multipart(&location).await?;
                let mut upload = WriteMultipart::new_with_chunk_size(upload, part_bytes as usize);
                for _ in 0..bytes.div_ceil(part_bytes) {
                    upload.wait_for_capacity(UPLOADS_AT_ONCE).await?;
                    upload.put(next_part()?.into());
                }
                upload.finish().await?;
            }
        }
        Ok(())
    }
}

/// Makes a partial file, and removes those that killed commands have left. They would fill the disk, and keep erased data.
fn partial_in(directory: &Path) -> io::Result<NamedTempFile> {
    std::fs::create_dir_all(directory)?;
    // An empty one may be about to be locked.
    let is_left = |file: File| file.metadata().is_ok_and(|it| it.len() > 0) && file.try_lock_shared().is_ok();
    for entry in directory.read_dir()? {
        let entry = entry?;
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
