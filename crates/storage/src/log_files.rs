//! The log's files as `raft-engine` sees them, with a check on what its recovery cuts off.
//!
//! Recovery truncates a file at the first batch that it can't read, on the guess that the batch is a torn write. It
//! guesses so for a flipped bit too, and for a read that merely failed, and all later batches go with it.
//!
//! A write can only be torn if it was never flushed. So each flush is followed by a record of how far it reached, in
//! the file `FLUSHED`, and recovery may cut off only what lies beyond. The record is not flushed itself: after a power
//! loss it may be behind, but it is never ahead.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, PoisonError};

use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission, WriteExt};

use crate::damage::{seal, unseal};

/// The engine keeps two sequences of numbered files, which it calls queues. These are their extensions.
const QUEUES: [&str; 2] = ["raftlog", "rewrite"];
/// A sealed [`Position`]. `FLUSHED` has one for each queue.
const RECORD_BYTES: usize = 20;

/// A place in a queue.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    file: u64,
    offset: u64,
}

/// The file system of one engine, from its recovery until it is closed.
pub(crate) struct LogFiles(Arc<Flushes>);

struct Flushes {
    records: File,
    flushed: Mutex<[Position; QUEUES.len()]>,
    /// After a failed read, the engine's belief that a batch is broken means nothing.
    has_failed_read: AtomicBool,
    /// After a failed flush, the next may succeed without writing anything.
    has_failed_flush: AtomicBool,
}

impl LogFiles {
    /// Fails with [`io::ErrorKind::InvalidData`] if a queue ends before the place that it was flushed to.
    pub(crate) fn new(directory: &Path) -> io::Result<Self> {
        let path = directory.join("FLUSHED");
        let mut records = File::options().create(true).truncate(false).read(true).write(true).open(path)?;
        let mut bytes = Vec::new();
        records.read_to_end(&mut bytes)?;
        let flushed: [Position; QUEUES.len()] = std::array::from_fn(|queue| decode(queue, &bytes).unwrap_or_default());

        let mut ends = [Position::default(); QUEUES.len()];
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            if let Some((queue, file)) = parse_name(&path) {
                ends[queue] = ends[queue].max(Position { file, offset: fs::metadata(path)?.len() });
            }
        }
        for (queue, extension) in QUEUES.iter().enumerate() {
            if ends[queue] < flushed[queue] {
                let Position { file, offset } = flushed[queue];
                let reason = format!("{file:016}.{extension} is missing, or shorter than its {offset} flushed bytes");
                return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
            }
        }
        let flushes = Flushes {
            records,
            flushed: Mutex::new(flushed),
            has_failed_read: AtomicBool::new(false),
            has_failed_flush: AtomicBool::new(false),
        };
        Ok(Self(Arc::new(flushes)))
    }

    fn wrap(&self, path: &Path, inner: <DefaultFileSystem as FileSystem>::Handle) -> LogFile {
        LogFile {
            inner: Arc::new(inner),
            path: path.to_owned(),
            name: parse_name(path),
            written: AtomicU64::new(0),
            flushes: self.0.clone(),
        }
    }
}

impl FileSystem for LogFiles {
    type Handle = LogFile;
    type Reader = Cursor;
    type Writer = Cursor;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        Ok(self.wrap(path.as_ref(), DefaultFileSystem.create(&path)?))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        Ok(self.wrap(path.as_ref(), DefaultFileSystem.open(&path, permission)?))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        DefaultFileSystem.delete(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        DefaultFileSystem.rename(from, to)
    }

    fn new_reader(&self, file: Arc<LogFile>) -> io::Result<Cursor> {
        Ok(Cursor { inner: DefaultFileSystem.new_reader(file.inner.clone())?, file })
    }

    fn new_writer(&self, file: Arc<LogFile>) -> io::Result<Cursor> {
        Ok(Cursor { inner: DefaultFileSystem.new_writer(file.inner.clone())?, file })
    }
}

/// An open file of the log.
pub(crate) struct LogFile {
    inner: Arc<<DefaultFileSystem as FileSystem>::Handle>,
    path: PathBuf,
    /// Its queue and number, unless it only waits to be used again.
    name: Option<(usize, u64)>,
    /// The end of the last batch that this process wrote to it, or zero.
    written: AtomicU64,
    flushes: Arc<Flushes>,
}

impl LogFile {
    /// Whether what follows `offset` is proven to be more than a torn write.
    fn was_flushed_beyond(&self, offset: u64) -> io::Result<bool> {
        let flushed = *self.flushes.flushed.lock().unwrap_or_else(PoisonError::into_inner);
        if self.name.is_some_and(|(queue, file)| Position { file, offset } < flushed[queue]) {
            return Ok(true);
        }
        // This needs no record: a header lies within one sector, so a torn write leaves all of it or none.
        let mut start = Vec::new();
        if offset == 0 {
            File::open(&self.path)?.take(64).read_to_end(&mut start)?;
        }
        Ok(start.iter().any(|&byte| byte != 0))
    }
}

impl Handle for LogFile {
    /// Only recovery calls this.
    fn truncate(&self, offset: usize) -> io::Result<()> {
        let name = self.path.file_name().unwrap_or_default().display();
        if self.flushes.has_failed_read.load(SeqCst) {
            return Err(io::Error::other(format!("reading {name} failed")));
        }
        if self.was_flushed_beyond(offset as u64)? {
            let reason = format!("{name} is unreadable from byte {offset}, which had been flushed");
            return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
        }
        self.inner.truncate(offset)
    }

    fn file_size(&self) -> io::Result<usize> {
        self.inner.file_size()
    }

    fn sync(&self) -> io::Result<()> {
        let offset = self.written.load(SeqCst);
        self.inner.sync().inspect_err(|_| self.flushes.has_failed_flush.store(true, SeqCst))?;
        if let Some((queue, file)) = self.name
            && offset > 0
        {
            self.flushes.record(queue, Position { file, offset });
        }
        Ok(())
    }
}

impl Flushes {
    fn record(&self, queue: usize, position: Position) {
        let mut flushed = self.flushed.lock().unwrap_or_else(PoisonError::into_inner);
        if position > flushed[queue] && !self.has_failed_flush.load(SeqCst) {
            flushed[queue] = position;
            let words = [position.file.to_le_bytes(), position.offset.to_le_bytes()].concat();
            let record = seal(QUEUES[queue].as_bytes(), words);
            // A record that is behind is still true.
            let _ = self.records.write_all_at(&record, (queue * RECORD_BYTES) as u64);
        }
    }
}

/// Reads or writes a [`LogFile`].
pub(crate) struct Cursor {
    inner: <DefaultFileSystem as FileSystem>::Writer,
    file: Arc<LogFile>,
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.inner.read(buffer).inspect_err(|_| self.file.flushes.has_failed_read.store(true, SeqCst))
    }
}

impl Write for Cursor {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let start = self.inner.stream_position()?;
        let length = self.inner.write(bytes)?;
        // A header does not count, since it is flushed before the file's name is.
        if start > 0 {
            self.file.written.store(start + length as u64, SeqCst);
        }
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.inner.flush()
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
        self.file.written.fetch_min(offset as u64, SeqCst);
        self.inner.truncate(offset)
    }

    fn allocate(&mut self, offset: usize, bytes: usize) -> io::Result<()> {
        self.inner.allocate(offset, bytes)
    }
}

fn parse_name(path: &Path) -> Option<(usize, u64)> {
    let (number, extension) = path.file_name()?.to_str()?.split_once('.')?;
    Some((QUEUES.iter().position(|queue| *queue == extension)?, number.parse().ok()?))
}

fn decode(queue: usize, records: &[u8]) -> Option<Position> {
    let record = records.chunks(RECORD_BYTES).nth(queue)?;
    let [file, offset] = *unseal(QUEUES[queue].as_bytes(), record).ok()?.as_chunks().0 else { return None };
    Some(Position { file: u64::from_le_bytes(file), offset: u64::from_le_bytes(offset) })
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
        let unreadable = files.open(directory.path(), Permission::ReadOnly).unwrap();
        assert!(files.new_reader(Arc::new(unreadable)).unwrap().read(&mut [0]).is_err());
        assert_eq!(file.truncate(80).unwrap_err().kind(), io::ErrorKind::Other);
        assert_eq!(file.file_size().unwrap(), 90);
    }
}
