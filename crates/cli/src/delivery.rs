//! Prints what must not be lost: a write to a pipe or a file succeeds long before anybody has the bytes.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{ioctl_fionread, retry_on_intr};

use crate::screen::finish_escaping;

/// No event tells that a pipe is empty.
const LOOK_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 2_000_000 };

/// Prints lines, and returns once a file has them on its disk, or a pipe's reader has read them.
pub(crate) fn deliver(lines: &str) -> io::Result<()> {
    let mut output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let kind = output.metadata()?.file_type();
    // A reader takes more than it uses. One that comes back for the last byte has got through the rest.
    for part in [&finish_escaping(lines), "\n"] {
        output.write_all(part.as_bytes())?;
        if kind.is_fifo() {
            await_reader(&output)?;
        }
    }
    if kind.is_file() { output.sync_data() } else { Ok(()) }
}

fn await_reader(pipe: &File) -> io::Result<()> {
    while ioctl_fionread(pipe)? > 0 {
        if retry_on_intr(|| poll(&mut [PollFd::new(pipe, PollFlags::ERR)], Some(&LOOK_INTERVAL)))? > 0 {
            // It may have read the rest just before it ended.
            return if ioctl_fionread(pipe)? > 0 { Err(io::ErrorKind::BrokenPipe.into()) } else { Ok(()) };
        }
    }
    Ok(())
}
