//! Keeps other people's files out of the engine's sight.
//!
//! `raft-engine` lists the log's folder itself. It takes a copy of one of its files for the original, and panics at some names.

use std::fs;
use std::io;
use std::path::Path;

use super::extent::{RECORD, is_spare, parse_name};

/// The engine's own.
const LOCK: &str = "LOCK";

/// Whether recovery needs the file at this path.
pub(crate) fn is_needed(path: &Path) -> bool {
    parse_name(path).is_some() || path.ends_with(RECORD)
}

/// Moves all files that are not the log's into a new folder within `directory`.
pub(super) fn move_away(directory: &Path) -> io::Result<()> {
    let mut folders = (1..u32::MAX).map(|number| directory.join(format!("other-files-{number}")));
    let folder = folders.find(|folder| !folder.exists()).ok_or(io::ErrorKind::AlreadyExists)?;
    for entry in fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()? {
        let path = entry.path();
        if path.is_file() && !is_needed(&path) && !is_spare(&path) && !path.ends_with(LOCK) {
            fs::create_dir_all(&folder)?;
            fs::rename(&path, folder.join(entry.file_name()))?;
            tracing::warn!(file = ?path, to = %folder.display(), "a file that is not the log's was moved");
        }
    }
    Ok(())
}
