//! How far the log reaches: the file that each of its queues begins with, and the place that it has been flushed to.
//!
//! `raft-engine` knows neither. Its recovery ignores every file before a gap in the numbers, on the guess that those were
//! purged. And it truncates the last file at the first batch that it can't read, on the guess that this is a torn write.
//! It guesses so for a lost file and for a flipped bit too. So the extent is kept in the file `FLUSHED`.
//!
//! That file is written after each flush. It is itself flushed only when a queue begins a new file, and before purged files
//! are removed, so after a power loss it may be behind. It is never ahead. To make up for that, each batch of the log has
//! a copy of the flushed positions, and only the very last batch is left in doubt. Where that may be the only copy of a commit,
//! the file is flushed before the batch is reported done.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use crate::damage::{seal, unseal};
use crate::data_directory::unless_missing;

/// The engine keeps two sequences of numbered files, which it calls queues. These are their extensions.
pub(crate) const QUEUES: [&str; 2] = ["raftlog", "rewrite"];
/// The queue that takes the node's writes, and the one to which purges copy what is old and still live.
pub(crate) const APPEND: usize = 0;
pub(crate) const REWRITE: usize = 1;
/// The extension of a purged file that waits to be written over.
pub(crate) const SPARE: &str = "spare";
/// What `raft-engine` called those in format 4.
const SPARE_OF_FORMAT_4: &str = "raftlog.reserved";

pub(crate) const RECORD: &str = "FLUSHED";
/// The record begins with a sealed [`Position`] for each queue. In format 4 it had nothing else.
const POSITION_BYTES: usize = 20;
const POSITIONS_BYTES: usize = QUEUES.len() * POSITION_BYTES;
/// Seals the rest of the record: the tag, and the first files.
const FIRST_FILES: &str = "first";

/// A place in a queue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position {
    pub(crate) file: u64,
    pub(crate) offset: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct Extent {
    /// All earlier files have been purged.
    pub(crate) first_files: [u64; QUEUES.len()],
    pub(crate) flushed: [Position; QUEUES.len()],
    /// Marks the copies of the positions in the log. It is random, so that no client can forge one in a value.
    tag: u64,
    /// Whether the log was last written in that format.
    pub(crate) is_of_format_4: bool,
}

impl Extent {
    /// What the directory's files prove. Fails with [`io::ErrorKind::InvalidData`] if some of that is not there.
    pub(crate) fn recover(listing: &Listing) -> io::Result<Self> {
        let record = unless_missing(fs::read(listing.directory.join(RECORD)))?;
        // A power loss during the conversion may have left the new length without the new bytes.
        let is_of_format_4 =
            record.as_ref().is_some_and(|record| record.iter().skip(POSITIONS_BYTES).all(|&byte| byte == 0));
        let record = record.unwrap_or_default();
        let tag = RandomState::new().hash_one(0);
        let mut extent = Self { first_files: [1; _], flushed: Default::default(), tag, is_of_format_4 };
        extent.add_positions(&record);

        if let Some([tag, append, rewrite]) = record.get(POSITIONS_BYTES..).and_then(|rest| decode(FIRST_FILES, rest)) {
            (extent.tag, extent.first_files) = (tag, [append, rewrite]);
            extent.add_copies(listing)?;
        } else {
            // Format 4 left purged files before a gap, with nothing to tell them from those before a lost one.
            extent.first_files = listing.queues.each_ref().map(|files| {
                let mut starts = files.keys().filter(|&&file| !files.contains_key(&file.wrapping_sub(1)));
                if is_of_format_4 { starts.next_back() } else { starts.next() }.map_or(1, |&file| file)
            });
        }
        (0..QUEUES.len()).try_for_each(|queue| extent.check(queue, listing))?;
        Ok(extent)
    }

    fn check(&self, queue: usize, listing: &Listing) -> io::Result<()> {
        let damaged = |file: u64, what: &str| {
            Err(io::Error::new(io::ErrorKind::InvalidData, format!("{file:016}.{} is {what}", QUEUES[queue])))
        };
        let (flushed, end) = (self.flushed[queue], listing.end(queue));
        if end < flushed {
            return damaged(flushed.file, &format!("missing, or shorter than its {} flushed bytes", flushed.offset));
        }
        let mut live = self.first_files[queue]..=end.file;
        live.find(|file| !listing.queues[queue].contains_key(file)).map_or(Ok(()), |file| damaged(file, "missing"))
    }

    /// Searches the end of the log for copies of the positions. Each was true when it was written, whatever is around it.
    fn add_copies(&mut self, listing: &Listing) -> io::Result<()> {
        let (known, last) = (self.flushed[APPEND], listing.end(APPEND).file);
        let Some(mut file) = unless_missing(File::open(listing.path(APPEND, last)))? else { return Ok(()) };
        file.seek(SeekFrom::Start(if known.file == last { known.offset } else { 0 }))?;
        let (mut bytes, tag) = (Vec::new(), self.tag.to_le_bytes());
        file.read_to_end(&mut bytes)?;
        for start in memchr::memmem::find_iter(&bytes, &tag) {
            self.add_positions(&bytes[start + tag.len()..]);
        }
        Ok(())
    }

    fn add_positions(&mut self, bytes: &[u8]) {
        for ((flushed, extension), sealed) in self.flushed.iter_mut().zip(QUEUES).zip(bytes.chunks(POSITION_BYTES)) {
            if let Some([file, offset]) = decode(extension, sealed) {
                *flushed = Position { file, offset }.max(*flushed);
            }
        }
    }

    /// The content of `FLUSHED`. It lies within one sector, so a torn write leaves all of it or none.
    pub(crate) fn record(&self) -> Vec<u8> {
        let [append, rewrite] = self.first_files;
        [self.positions(), encode(FIRST_FILES, &[self.tag, append, rewrite])].concat()
    }

    /// What the next batch of the log must have in it, as it is.
    pub(crate) fn copy_of_positions(&self) -> Vec<u8> {
        [&self.tag.to_le_bytes()[..], &self.positions()].concat()
    }

    fn positions(&self) -> Vec<u8> {
        let queues = self.flushed.iter().zip(QUEUES);
        queues.flat_map(|(flushed, extension)| encode(extension, &[flushed.file, flushed.offset])).collect()
    }
}

/// The files that the log's directory has at one moment.
pub(crate) struct Listing {
    directory: PathBuf,
    /// The length of each, by its number.
    pub(crate) queues: [BTreeMap<u64, u64>; QUEUES.len()],
    pub(crate) spares: BTreeMap<PathBuf, u64>,
}

impl Listing {
    pub(crate) fn read(directory: &Path) -> io::Result<Self> {
        let mut listing = Self { directory: directory.to_owned(), queues: Default::default(), spares: BTreeMap::new() };
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            // Another thread may just have renamed it.
            let Some(metadata) = unless_missing(fs::metadata(&path))? else { continue };
            if let Some((queue, file)) = parse_name(&path) {
                listing.queues[queue].insert(file, metadata.len());
            } else if is_spare(&path) {
                listing.spares.insert(path, metadata.len());
            }
        }
        Ok(listing)
    }

    /// What the append queue and the spares take.
    pub(crate) fn reusable_bytes(&self) -> u64 {
        self.queues[APPEND].values().chain(self.spares.values()).sum()
    }

    /// The end of the queue's last file, or zero if it has none.
    pub(crate) fn end(&self, queue: usize) -> Position {
        self.queues[queue].last_key_value().map(|(&file, &offset)| Position { file, offset }).unwrap_or_default()
    }

    pub(crate) fn path(&self, queue: usize, file: u64) -> PathBuf {
        self.directory.join(file_name(queue, file))
    }
}

pub(crate) fn file_name(queue: usize, file: u64) -> String {
    format!("{file:016}.{}", QUEUES[queue])
}

/// A file's queue and number.
pub(crate) fn parse_name(path: &Path) -> Option<(usize, u64)> {
    let (number, extension) = split_name(path)?;
    Some((QUEUES.iter().position(|queue| *queue == extension)?, number))
}

pub(crate) fn is_spare(path: &Path) -> bool {
    split_name(path).is_some_and(|(_, extension)| extension == SPARE || extension == SPARE_OF_FORMAT_4)
}

/// The number and the extension of a file that is named just as [`file_name`] would.
fn split_name(path: &Path) -> Option<(u64, &str)> {
    let (digits, extension) = path.file_name()?.to_str()?.split_once('.')?;
    Some((digits.parse().ok().filter(|number| format!("{number:016}") == digits)?, extension))
}

fn encode(key: &str, words: &[u64]) -> Vec<u8> {
    seal(key.as_bytes(), words.iter().flat_map(|word| word.to_le_bytes()).collect())
}

fn decode<const WORDS: usize>(key: &str, sealed: &[u8]) -> Option<[u64; WORDS]> {
    let words: &[[u8; 8]; WORDS] = unseal(key.as_bytes(), sealed).ok()?.as_chunks().0.try_into().ok()?;
    Some(words.map(u64::from_le_bytes))
}
