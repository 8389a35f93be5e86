//! Prints what must not be lost. Only a file can say that it has the bytes: a pipe's reader may pass them to a program that fails.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileExt, MetadataExt};

use crate::screen::finish_escaping;

/// The standard output.
pub(crate) struct Delivery {
    output: File,
    /// Whether what has been delivered is on a disk.
    pub(crate) is_durable: bool,
    /// A temporary file may never have had one, and is read by the program that holds it open.
    had_name: bool,
    /// Where its latest whole write ended.
    own_end: Option<u64>,
}

impl Delivery {
    pub(crate) fn open() -> io::Result<Self> {
        Self::to(File::from(io::stdout().as_fd().try_clone_to_owned()?))
    }

    fn to(output: File) -> io::Result<Self> {
        let metadata = output.metadata()?;
        Ok(Self { is_durable: metadata.is_file(), had_name: metadata.nlink() > 0, own_end: None, output })
    }

    pub(crate) fn deliver(&mut self, lines: &str) -> io::Result<()> {
        let length = self.output.metadata()?.len();
        // A run that was ended within a write has left half a line. That stays, since it may be another program's text.
        let start = if self.is_durable && length > 0 && !self.is_line_end(length - 1) { "\n" } else { "" };
        let written = self.output.write_all(format!("{start}{}\n", finish_escaping(lines)).as_bytes());
        self.own_end = written.is_ok().then(|| self.output.stream_position().ok()).flatten();
        match written {
            _ if !self.is_durable => written,
            Ok(()) if self.had_name && self.output.metadata()?.nlink() == 0 => {
                Err(io::Error::other("the output's file has been removed, so the latest records are not acknowledged"))
            }
            Ok(()) => self.output.sync_data(),
            Err(_) => self.output.set_len(length).and(written),
        }
    }

    /// False if that can't be told. A shell opens the file only for writing, so it is opened again.
    fn is_line_end(&self, offset: u64) -> bool {
        let mut byte = [0];
        let mut read = || File::open(format!("/dev/fd/{}", self.output.as_raw_fd()))?.read_exact_at(&mut byte, offset);
        self.own_end == Some(offset + 1) || (read().is_ok() && byte == *b"\n")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_record_has_a_line_of_its_own_however_the_file_ended() {
        for (before, after) in [("", "1\n2\n"), ("0\n", "0\n1\n2\n"), ("0\n{\"ha", "0\n{\"ha\n1\n2\n")] {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, before).unwrap();
            let mut delivery = Delivery::to(File::options().append(true).open(&file).unwrap()).unwrap();
            delivery.deliver("1").unwrap();
            delivery.deliver("2").unwrap();
            assert_eq!(std::fs::read_to_string(&file).unwrap(), after);
        }
    }
}
