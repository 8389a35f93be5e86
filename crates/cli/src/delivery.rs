//! Prints what must not be lost. Only a file can say that it has the bytes: a pipe's reader may pass them to a program that fails.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;

use crate::screen::finish_escaping;

/// The standard output.
pub(crate) struct Delivery {
    output: File,
    /// Whether what has been delivered is on a disk.
    pub(crate) is_durable: bool,
    /// A temporary file may never have had one, and is read by the program that holds it open.
    had_name: bool,
}

impl Delivery {
    pub(crate) fn open() -> io::Result<Self> {
        let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let metadata = output.metadata()?;
        Ok(Self { is_durable: metadata.is_file(), had_name: metadata.nlink() > 0, output })
    }

    pub(crate) fn deliver(&mut self, lines: &str) -> io::Result<()> {
        let length = self.output.metadata()?.len();
        let written = self.output.write_all(format!("{}\n", finish_escaping(lines)).as_bytes());
        match written {
            _ if !self.is_durable => written,
            Ok(()) if self.had_name && self.output.metadata()?.nlink() == 0 => {
                Err(io::Error::other("the output's file has been removed, so the latest records are not acknowledged"))
            }
            Ok(()) => self.output.sync_data(),
            // Half a line would spoil the first record that the next run appends.
            Err(_) => self.output.set_len(length).and(written),
        }
    }
}
