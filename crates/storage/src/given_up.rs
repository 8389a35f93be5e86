//! Copies of replicas that held what a salvage gave up: `DATA/given-up/SHARD-TERM-INDEX/`. Only an operator removes them.
//!
//! Each has the page store's files, as hard links, and the log's entries in the file `entries`. There each is its index,
//! its term and the length of its data (eight bytes each, little-endian), and then that data.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::Path;

use loom_replica::{DiskError, Reader};
use loom_units::{LogIndex, ShardId, Term};

use crate::data_directory::{flush_listing, unless_missing};
use crate::shared::Shared;

const READ_BYTES: usize = 1 << 20;

/// Does [`loom_replica::PageJob::Preserve`]. A copy gets its name once it is whole, so it can be asked for again.
pub(crate) fn preserve(shared: &Shared, shard: ShardId, entries: Range<LogIndex>, term: Term) -> io::Result<()> {
    let directory = shared.directory.path().join("given-up");
    let copy = directory.join(format!("{:016x}-{term}-{}", shard.0, entries.end.previous()));
    if !copy.try_exists()? {
        let draft = copy.with_extension("new");
        if let Err(error) = write_draft(shared, shard, entries, &draft) {
            // It may have taken the last of the disk, which the node's other replicas need.
            fs::remove_dir_all(&draft).ok();
            return Err(error);
        }
        fs::rename(&draft, &copy)?;
    }
    flush_listing(&directory)?;
    flush_listing(shared.directory.path())?;
    tracing::error!(path = %copy.display(), "a replica that was given up is kept until an operator removes it");
    Ok(())
}

fn write_draft(shared: &Shared, shard: ShardId, entries: Range<LogIndex>, draft: &Path) -> io::Result<()> {
    unless_missing(fs::remove_dir_all(draft))?;
    fs::create_dir_all(draft)?;
    for file in unless_missing(fs::read_dir(shared.stores.path(shard)))?.into_iter().flatten() {
        let file = file?;
        link_or_copy(&file.path(), &draft.join(file.file_name()))?;
    }
    write_entries(shared, shard, entries, &draft.join("entries"))?;
    flush_listing(draft)
}

fn link_or_copy(from: &Path, to: &Path) -> io::Result<()> {
    // Not every file system has hard links.
    fs::hard_link(from, to).or_else(|_| fs::copy(from, to).map(drop))?;
    File::open(to)?.sync_all()
}

fn write_entries(shared: &Shared, shard: ShardId, mut indexes: Range<LogIndex>, path: &Path) -> io::Result<()> {
    let mut file = io::BufWriter::new(File::create(path)?);
    let mut has_met_damage = false;
    while !indexes.is_empty() {
        // Once some entry has proved damaged, unreadable or missing, the others are read one by one.
        let wanted = if has_met_damage { indexes.start..indexes.start.next() } else { indexes.clone() };
        match shared.read_entries(shard, wanted, READ_BYTES) {
            Ok(entries) => {
                for entry in entries {
                    let header = [entry.index.0, entry.term.0, entry.data.len() as u64].map(u64::to_le_bytes);
                    file.write_all(header.as_flattened())?;
                    file.write_all(&entry.data)?;
                    indexes.start = entry.index.next();
                }
            }
            Err(DiskError::Damaged(_) | DiskError::Unreadable(_)) if !has_met_damage => has_met_damage = true,
            Err(DiskError::Damaged(_) | DiskError::Unreadable(_)) => indexes.start = indexes.start.next(),
            Err(error @ DiskError::Unavailable(_)) => return Err(io::Error::other(error)),
        }
    }
    file.into_inner()?.sync_all()
}
