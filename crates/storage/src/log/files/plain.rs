//! Reads and writes a file of the log at a position of its own.
//!
//! `raft-engine`'s own files stay open across `exec`. So each restart by the watchdog would pin them on the disk, and a task's
//! child process could write to them.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

pub(super) struct PlainCursor {
    file: Arc<File>,
    offset: u64,
}

impl PlainCursor {
    pub(super) fn new(file: Arc<File>) -> Self {
        Self { file, offset: 0 }
    }

    /// The position moves only if all of it is written.
    pub(super) fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, self.offset)?;
        self.offset += bytes.len() as u64;
        Ok(())
    }

    pub(super) fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.file.set_len(length)?;
        self.offset = length;
        Ok(())
    }

    #[cfg(target_os = "linux")]
    pub(super) fn allocate(&self, offset: usize, bytes: usize) -> io::Result<()> {
        use std::os::fd::AsRawFd;

        use nix::fcntl::{FallocateFlags, fallocate};
        // This goes through the C library, where the tests of power loss intercept it.
        match fallocate(self.file.as_raw_fd(), FallocateFlags::empty(), offset as i64, bytes as i64) {
            Err(nix::Error::EOPNOTSUPP) => Ok(()),
            allocated => Ok(allocated?),
        }
    }

    #[cfg(not(target_os = "linux"))]
    pub(super) fn allocate(&self, _offset: usize, _bytes: usize) -> io::Result<()> {
        Ok(())
    }
}

impl Read for PlainCursor {
    /// The engine takes a short read for the end of the file.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        while filled < buffer.len() {
            match self.file.read_at(&mut buffer[filled..], self.offset + filled as u64) {
                Ok(0) => break,
                Ok(bytes) => filled += bytes,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        self.offset += filled as u64;
        Ok(filled)
    }
}

impl Seek for PlainCursor {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let offset = match to {
            SeekFrom::Start(offset) => Some(offset),
            SeekFrom::Current(bytes) => self.offset.checked_add_signed(bytes),
            SeekFrom::End(bytes) => self.file.metadata()?.len().checked_add_signed(bytes),
        };
        self.offset = offset.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.offset)
    }
}
