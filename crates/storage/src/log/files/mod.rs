//! The log's files as `raft-engine` sees them.
//!
//! The engine recovers well from a crash, but it goes on after a failed call in ways that the next recovery can't follow.
//! And it does not know which of its files a crash has left. So three rules are kept here:
//!
//! - **A batch is flushed as it is written,** in both queues. So the engine refers only to what the disk has, and only the last
//!   batch of a queue can be torn.
//! - **After a failure the files take no more changes,** as if the process had ended there. They can still be read, until the
//!   log recovers them for a new engine. The exception is a batch of the append queue that could not be written, as on a full
//!   disk, since the engine only cuts that off again.
//! - **Nothing within the [`Extent`] is cut off or removed,** and all that lies before it is.

#[cfg(test)]
pub(crate) mod faults;
mod held;
mod plain;

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

#[cfg(test)]
use faults::meet_fault;
use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

use self::held::HeldFiles;
use self::plain::PlainCursor;
use crate::data_directory::{flush_listing, unless_missing};
use crate::log::extent::{APPEND, Extent, Listing, Position, QUEUES, RECORD, SPARE, file_name, parse_name};

/// The byte of a file's header that has its version, and the version in which a batch's checksum covers the file's number.
const VERSION_OFFSET: u64 = 60;
const SIGNED_VERSION: u8 = 2;
/// The length of the header in that version.
const HEADER_BYTES: usize = 69;

/// What this process has written again of its log's live entries, to free the files that they were in.
pub static LOG_COPIED_BYTES: AtomicU64 = AtomicU64::new(0);

/// The file system of one engine, from its recovery until it is closed.
#[derive(Clone)]
pub(crate) struct LogFiles(Arc<State>);

struct State {
    directory: PathBuf,
    record: Arc<File>,
    held: HeldFiles,
    extent: Mutex<Extent>,
    /// The first call that failed, after which nothing more is changed.
    failure: OnceLock<String>,
    /// After a failed read, the engine's belief that a batch is broken means nothing.
    has_failed_read: AtomicBool,
    /// How much is left to be written over, if the last file of the append queue was a spare.
    reused_bytes: AtomicU64,
}

/// The calls that change the log's files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Call {
    Create,
    Allocate,
    Write,
    Truncate,
    Flush,
    Rename,
    Remove,
}

impl LogFiles {
    /// Makes the files fit for an engine's recovery. Fails with [`io::ErrorKind::InvalidData`] if some are missing or short.
    pub(crate) fn new(directory: &Path) -> io::Result<Self> {
        let listing = Listing::read(directory)?;
        for (queue, files) in listing.queues.iter().enumerate() {
            // A killed process leaves writes that can be read but were never flushed, and they are about to be relied on.
            // After a failed flush, the kernel may even serve bytes that it will never write.
            if let Some(&last) = files.keys().next_back() {
                let path = listing.path(queue, last);
                forget_cached(&flush(&path)?)?;
            }
        }
        let extent = Extent::recover(&listing)?;
        let record = Arc::new(create(&directory.join(RECORD))?);
        let held = HeldFiles::new(directory)?;
        held.hold(&directory.join(RECORD), record.clone());
        unless_missing(fs::remove_file(directory.join(held::DRAFT)))?;
        let files = Self(Arc::new(State {
            directory: directory.to_owned(),
            record,
            held,
            extent: Mutex::new(extent),
            failure: OnceLock::new(),
            has_failed_read: AtomicBool::new(false),
            reused_bytes: AtomicU64::new(0),
        }));
        (0..QUEUES.len()).try_for_each(|queue| files.remove_unused_end(queue, &listing))?;
        // Such a file must not come back once the record is of the new format.
        if extent.is_of_format_4 {
            flush_listing(directory)?;
        }
        files.remove_purged(0)?;
        Ok(files)
    }

    /// Removes a last file that was made, and never got its header.
    fn remove_unused_end(&self, queue: usize, listing: &Listing) -> io::Result<()> {
        let (last, mut extent) = (listing.end(queue).file, self.extent());
        if last <= extent.first_files[queue].max(extent.flushed[queue].file) {
            return Ok(());
        }
        let path = listing.path(queue, last);
        let bytes = fs::read(&path)?;
        let is_blank = bytes.iter().all(|&byte| byte == 0);
        if extent.is_of_format_4 {
            // After a moment without space, that format went on in the file before. This one may have been in use earlier.
            if is_blank || is_signed(&path) && first_signature(&bytes) != Some(last as u32) {
                remove(&path)?;
            }
        } else if is_blank {
            // The one before was flushed whole, and nothing else would be left to show that.
            extent.flushed[queue] = Position { file: last - 1, offset: listing.queues[queue][&(last - 1)] };
            remove(&path)?;
        }
        Ok(())
    }

    /// Makes all that the engine has recovered durable, and records that.
    pub(crate) fn finish_recovery(&self) -> io::Result<()> {
        self.check()?;
        let listing = Listing::read(&self.0.directory)?;
        let ends = std::array::from_fn(|queue| listing.end(queue));
        for (queue, end) in ends.iter().enumerate() {
            flush(&listing.path(queue, end.file))?;
        }
        flush_listing(&self.0.directory)?;
        self.extent().flushed = ends;
        let first_files = self.extent().first_files;
        for (queue, files) in listing.queues.iter().enumerate() {
            for (&file, &length) in files.range(first_files[queue]..) {
                self.held().landmarks.note_found(&listing.path(queue, file), length);
            }
        }
        // Any record is true that is not ahead, so this one need only be there.
        self.held().landmarks.note_found(&self.0.directory.join(RECORD), 0);
        // A record that is behind is still true, and a full disk must not keep the node from starting.
        let _ = self.flush_record();
        Ok(())
    }

    /// Gives back the room of the files that the engine has purged. Some are kept as spares, while the append queue and those
    /// take no more than `kept_bytes`: writing over a file costs much less than writing a new one.
    pub(crate) fn remove_purged(&self, kept_bytes: u64) -> io::Result<()> {
        let (listing, first_files) = (Listing::read(&self.0.directory)?, self.extent().first_files);
        let mut bytes = listing.reusable_bytes();
        let purged = |queue: usize| listing.queues[queue].range(..first_files[queue]);
        // Or the next start could take them for lost.
        if (0..QUEUES.len()).any(|queue| purged(queue).next().is_some()) {
            self.flush_record()?;
        }
        for queue in 0..QUEUES.len() {
            for (&file, length) in purged(queue) {
                let path = listing.path(queue, file);
                if queue == APPEND && bytes <= kept_bytes && is_signed(&path) {
                    rename(&path, &path.with_extension(SPARE))?;
                } else {
                    remove(&path)?;
                    bytes -= if queue == APPEND { *length } else { 0 };
                }
            }
        }
        for (spare, length) in &listing.spares {
            if bytes > kept_bytes {
                remove(spare)?;
                bytes -= length;
            }
        }
        Ok(())
    }

    /// See [`Listing::reusable_bytes`].
    pub(crate) fn reusable_bytes(&self) -> io::Result<u64> {
        Ok(Listing::read(&self.0.directory)?.reusable_bytes())
    }

    /// What each queue takes, without its purged files.
    pub(crate) fn live_bytes(&self) -> io::Result<[u64; QUEUES.len()]> {
        let (listing, first_files) = (Listing::read(&self.0.directory)?, self.extent().first_files);
        Ok(std::array::from_fn(|queue| listing.queues[queue].range(first_files[queue]..).map(|(_, bytes)| bytes).sum()))
    }

    /// Whether the file that has the last batch is still at its path.
    pub(crate) fn is_last_file_in_place(&self) -> bool {
        let name = file_name(APPEND, self.extent().flushed[APPEND].file);
        self.held().is_in_place(&self.0.directory.join(name))
    }

    /// How many of the bytes that have just been appended took new room on the disk.
    pub(crate) fn take_growth(&self, bytes: u64) -> u64 {
        let reused = self.0.reused_bytes.fetch_update(SeqCst, SeqCst, |left| Some(left.saturating_sub(bytes)));
        bytes.saturating_sub(reused.unwrap_or_default())
    }

    pub(crate) fn held(&self) -> &HeldFiles {
        &self.0.held
    }

    pub(crate) fn extent(&self) -> MutexGuard<'_, Extent> {
        self.0.extent.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Lets nothing more be changed.
    pub(crate) fn fail(&self, reason: &str) {
        self.0.failure.get_or_init(|| reason.to_owned());
    }

    /// Fails if the files take no more changes.
    pub(crate) fn check(&self) -> io::Result<()> {
        self.0.failure.get().map_or(Ok(()), |reason| Err(io::Error::other(reason.clone())))
    }

    /// Makes a call whose failure is the last that this engine gets to see.
    fn change<T>(&self, call: Call, path: &Path, action: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        self.check()?;
        meet_fault(call, path).and_then(|()| action()).map_err(|error| {
            let reason = describe(call, path, &error);
            self.fail(&reason);
            io::Error::other(reason)
        })
    }

    fn note_flush(&self, queue: usize, position: Position) {
        let mut extent = self.extent();
        let earlier = std::mem::replace(&mut extent.flushed[queue], position);
        assert!(earlier < position, "a flush to {position:?} follows one to {earlier:?}");
        // A record that is behind is still true.
        let _ = self.0.record.write_all_at(&extent.record(), 0);
        drop(extent);
        // Nothing else would tell that the last file is missing.
        if position.file > earlier.file {
            let _ = self.flush_record();
        }
    }

    pub(crate) fn flush_record(&self) -> io::Result<()> {
        // The kernel reports a failure once for each descriptor, and another thread may be here too.
        let path = self.0.directory.join(RECORD);
        let file = File::options().write(true).open(&path)?;
        meet_fault(Call::Write, &path)?;
        let extent = self.extent();
        file.write_all_at(&extent.record(), 0)?;
        drop(extent);
        meet_fault(Call::Flush, &path).and_then(|()| file.sync_data())
    }

    fn spares(&self) -> impl Iterator<Item = PathBuf> {
        Listing::read(&self.0.directory).into_iter().flat_map(|listing| listing.spares.into_keys())
    }

    fn wrap(&self, path: &Path, file: File) -> io::Result<LogFile> {
        let ((queue, number), inner) = (name_of(path)?, Arc::new(file));
        self.held().hold(path, inner.clone());
        Ok(LogFile { inner, path: path.to_owned(), queue, number, files: self.clone() })
    }
}

impl FileSystem for LogFiles {
    type Handle = LogFile;
    type Reader = Cursor;
    type Writer = Cursor;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        let path = path.as_ref();
        self.change(Call::Create, path, || {
            if name_of(path)?.0 == APPEND
                && let Some(spare) = self.spares().next()
            {
                // A new file will do too.
                let _ = rename(&spare, path);
            }
            let file = self.wrap(path, create(path)?)?;
            if file.queue == APPEND {
                self.0.reused_bytes.store(file.file_size().map_or(0, |bytes| bytes as u64), SeqCst);
            }
            Ok(file)
        })
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        self.wrap(path.as_ref(), File::options().read(true).write(permission == Permission::ReadWrite).open(&path)?)
    }

    /// The engine purges each queue from its start. [`Self::remove_purged`] does the rest.
    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        let (queue, file) = name_of(path.as_ref())?;
        self.check()?;
        self.held().release(path.as_ref());
        self.extent().first_files[queue] = file + 1;
        Ok(())
    }

    fn rename<P: AsRef<Path>>(&self, _: P, _: P) -> io::Result<()> {
        unreachable!("the engine renames only the files that it reuses, and it reuses none")
    }

    fn new_reader(&self, file: Arc<LogFile>) -> io::Result<Cursor> {
        Ok(Cursor { inner: PlainCursor::new(file.inner.clone()), file })
    }

    fn new_writer(&self, file: Arc<LogFile>) -> io::Result<Cursor> {
        Ok(Cursor { inner: PlainCursor::new(file.inner.clone()), file })
    }
}

/// An open file of the log.
pub(crate) struct LogFile {
    inner: Arc<File>,
    path: PathBuf,
    queue: usize,
    number: u64,
    files: LogFiles,
}

impl LogFile {
    /// Whether what follows `offset` is proven to be more than a torn write.
    fn was_flushed_beyond(&self, offset: u64) -> io::Result<bool> {
        let flushed = self.files.extent().flushed[self.queue];
        // A file is flushed before the next is made.
        let is_last = Listing::read(&self.files.0.directory)?.end(self.queue).file == self.number;
        if !is_last || (Position { file: self.number, offset }) < flushed {
            return Ok(true);
        }
        // This needs no record: a header lies within one sector, so a torn write leaves all of it or none.
        let mut start = Vec::new();
        if offset == 0 {
            File::open(&self.path)?.take(64).read_to_end(&mut start)?;
        }
        Ok(start.iter().any(|&byte| byte != 0))
    }

    fn flush(&self) -> io::Result<()> {
        self.files.change(Call::Flush, &self.path, || self.inner.sync_data())
    }
}

impl Handle for LogFile {
    /// Only recovery calls this.
    fn truncate(&self, offset: usize) -> io::Result<()> {
        let name = self.path.file_name().unwrap_or_default().display();
        if self.files.0.has_failed_read.load(SeqCst) {
            return Err(io::Error::other(format!("reading {name} failed")));
        }
        if self.was_flushed_beyond(offset as u64)? {
            let reason = format!("{name} is unreadable from byte {offset}, which had been flushed");
            return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
        }
        self.files.change(Call::Truncate, &self.path, || self.inner.set_len(offset as u64))
    }

    fn file_size(&self) -> io::Result<usize> {
        Ok(self.inner.metadata()?.len() as usize)
    }

    /// The engine would panic at a failure, even while it is being dropped. Its next change fails instead, and no batch
    /// depends on this.
    fn sync(&self) -> io::Result<()> {
        let _ = self.flush();
        Ok(())
    }
}

/// Reads or writes a [`LogFile`].
pub(crate) struct Cursor {
    inner: PlainCursor,
    file: Arc<LogFile>,
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.inner.read(buffer).inspect_err(|_| self.file.files.0.has_failed_read.store(true, SeqCst))
    }
}

impl Write for Cursor {
    /// The engine passes a whole header, which it flushes itself, or a whole batch.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let LogFile { path, queue, number, files, .. } = &*self.file;
        let start = self.inner.stream_position()?;
        let is_batch = start > 0;
        files.check()?;
        if let Err(error) = meet_fault(Call::Write, path).and_then(|()| self.inner.write_all(bytes)) {
            if error.kind() == io::ErrorKind::StorageFull {
                files.spares().for_each(|spare| drop(remove(&spare)));
            }
            let reason = describe(Call::Write, path, &error);
            if !is_batch || *queue != APPEND {
                files.fail(&reason);
            }
            return Err(io::Error::other(reason));
        }
        if *queue != APPEND {
            LOG_COPIED_BYTES.fetch_add(bytes.len() as u64, SeqCst);
        }
        if is_batch {
            self.file.flush()?;
            files.note_flush(*queue, Position { file: *number, offset: start + bytes.len() as u64 });
            files.held().landmarks.note_flushed(path, start, bytes);
        } else {
            files.held().landmarks.note_found(path, 0);
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for Cursor {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.inner.seek(to)
    }
}

impl WriteExt for Cursor {
    /// The engine calls this to drop the space that it reserved, and the remains of a failed write.
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.file.files.change(Call::Truncate, &self.file.path, || self.inner.truncate(offset as u64))
    }

    /// The engine does without the space if this fails.
    fn allocate(&mut self, offset: usize, bytes: usize) -> io::Result<()> {
        self.file.files.check()?;
        meet_fault(Call::Allocate, &self.file.path).and_then(|()| self.inner.allocate(offset, bytes))
    }
}

/// The engine's own word for a full disk is left out, since at that it would begin a new file for every try.
fn describe(call: Call, path: &Path, error: &io::Error) -> String {
    let (name, kind) = (path.file_name().unwrap_or_default().display(), error.kind());
    let reason = if kind == io::ErrorKind::StorageFull { kind.to_string() } else { format!("{error} ({kind})") };
    format!("{call:?} failed at {name}: {reason}")
}

fn name_of(path: &Path) -> io::Result<(usize, u64)> {
    parse_name(path).ok_or_else(|| io::Error::other(format!("{} is no file of the log", path.display())))
}

/// Whether the file's batches would be invalid under another number. A file whose header a crash has taken gets an older one.
fn is_signed(path: &Path) -> bool {
    let mut version = [0];
    File::open(path).and_then(|file| file.read_exact_at(&mut version, VERSION_OFFSET)).is_ok()
        && version == [SIGNED_VERSION]
}

/// The number of the file that the first batch of such a file was written for, if the batch is whole.
fn first_signature(file: &[u8]) -> Option<u32> {
    let batch = file.get(HEADER_BYTES..)?;
    let ([length, footer, ..], _) = batch.as_chunks() else { return None };
    let footer = batch.get(u64::from_be_bytes(*footer) as usize..(u64::from_be_bytes(*length) >> 8) as usize)?;
    let (items, checksum) = footer.split_last_chunk()?;
    Some(crc32fast::hash(items) ^ u32::from_le_bytes(*checksum))
}

fn create(path: &Path) -> io::Result<File> {
    File::options().create(true).truncate(false).read(true).write(true).open(path)
}

fn flush(path: &Path) -> io::Result<File> {
    let file = File::open(path)?;
    meet_fault(Call::Flush, path).and_then(|()| file.sync_data()).map(|()| file)
}

fn rename(from: &Path, to: &Path) -> io::Result<()> {
    meet_fault(Call::Rename, from).and_then(|()| fs::rename(from, to))
}

fn remove(path: &Path) -> io::Result<()> {
    meet_fault(Call::Remove, path).and_then(|()| unless_missing(fs::remove_file(path)).map(drop))
}

#[cfg(target_os = "linux")]
fn forget_cached(file: &File) -> io::Result<()> {
    Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?)
}

/// Other kernels keep a page dirty, or drop it, when its write fails.
#[cfg(not(target_os = "linux"))]
fn forget_cached(_: &File) -> io::Result<()> {
    Ok(())
}

/// Where tests make calls fail.
#[cfg(not(test))]
fn meet_fault(_: Call, _: &Path) -> io::Result<()> {
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_cut_off_after_a_failed_read() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("0000000000000001.raftlog");
        fs::write(&path, [1; 100]).unwrap();
        let files = LogFiles::new(directory.path()).unwrap();
        let file = files.open(&path, Permission::ReadWrite).unwrap();
        file.truncate(90).unwrap();

        // A directory can be opened, but not read.
        let unreadable = directory.path().join("0000000000000001.rewrite");
        fs::create_dir(&unreadable).unwrap();
        let unreadable = files.open(unreadable, Permission::ReadOnly).unwrap();
        assert!(files.new_reader(Arc::new(unreadable)).unwrap().read(&mut [0]).is_err());
        assert_eq!(file.truncate(80).unwrap_err().kind(), io::ErrorKind::Other);
        assert_eq!(file.file_size().unwrap(), 90);
    }
}
