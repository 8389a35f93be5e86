//! Prints what must not be lost. Only a file can say that it has the bytes: a pipe's reader may pass them to a program that fails.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;

use crate::screen::finish_escaping;

/// The standard output.
pub(crate) struct Delivery {
    output: File,
    /// Whether what has been delivered is on a disk.
    pub(crate) is_durable: bool,
}

impl Delivery {
    pub(crate) fn open() -> io::Result<Self> {
        let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        Ok(Self { is_durable: output.metadata()?.is_file(), output })
    }

    pub(crate) fn deliver(&mut self, lines: &str) -> io::Result<()> {
        let length = self.output.metadata()?.len();
        let written = self.output.write_all(format!("{}\n", finish_escaping(lines)).as_bytes());
        match written {
            _ if !self.is_durable => written,
            Ok(()) => self.output.sync_data(),
            // Half a line would spoil the first record that the next run appends.
            Err(_) => self.output.set_len(length).and(written),
        }
    }
}
