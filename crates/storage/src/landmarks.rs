//! Notices files that a restart would no longer find.
//!
//! A flush through an open descriptor succeeds though the file has been removed, renamed or replaced, and a follower never
//! opens its segments. So each file that a restart needs has a *landmark*: the last few bytes that were flushed to it, which
//! end with a checksum. The file's path must go on leading to those bytes.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

const LANDMARK_BYTES: usize = 8;

/// The landmarks of some files, by their paths. A file must be forgotten before it is removed or replaced.
#[derive(Default)]
pub(crate) struct Landmarks(Mutex<Files>);

#[derive(Default)]
struct Files {
    by_path: BTreeMap<PathBuf, Watched>,
    /// Counts the files that have been added, which tells one from its successor at the same path.
    added: u64,
}

#[derive(Clone, Copy)]
struct Watched {
    number: u64,
    /// The landmark at the last look. A file that was emptied, and then written to again, has the latest but not this.
    earlier: Landmark,
    latest: Landmark,
    /// While the file has this version, it needs no reading.
    seen: Option<Version>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Landmark {
    end: u64,
    /// The bytes before `end`, once they are known.
    bytes: Option<[u8; LANDMARK_BYTES]>,
}

/// A file's inode, its length, and the time of its last change.
type Version = (u64, u64, i64, i64);

impl Landmarks {
    /// The file is there, and has so many bytes that will not change. The next look reads its landmark.
    pub(crate) fn note_found(&self, path: &Path, length: u64) {
        self.note(path, Landmark { end: length, bytes: None });
    }

    /// These bytes have been flushed to the file, at this offset. A failed flush could take back any others.
    pub(crate) fn note_flushed(&self, path: &Path, offset: u64, bytes: &[u8]) {
        self.note(path, Landmark { end: offset + bytes.len() as u64, bytes: bytes.last_chunk().copied() });
    }

    /// Forgets the file, or all that are in the directory.
    pub(crate) fn forget(&self, path: &Path) {
        let by_path = &mut self.files().by_path;
        let within = by_path.range(path.to_owned()..).map(|(file, _)| file).take_while(|file| file.starts_with(path));
        for file in within.cloned().collect::<Vec<_>>() {
            by_path.remove(&file);
        }
    }

    pub(crate) fn count(&self) -> usize {
        self.files().by_path.len()
    }

    /// The files whose paths no longer lead to their landmarks. A file that can't be read just now is not among them.
    pub(crate) fn find_vanished(&self) -> Vec<PathBuf> {
        let (mut vanished, mut last) = (Vec::new(), PathBuf::new());
        while let Some((path, watched)) = self.next_after(&last) {
            let found = look(&path, watched);
            // The lock is not held during a look, so the file may have been forgotten meanwhile.
            if let Some(current) = self.files().by_path.get_mut(&path).filter(|it| it.number == watched.number) {
                match found {
                    Ok((landmark, version)) => {
                        if current.earlier == watched.earlier {
                            current.earlier = landmark;
                        }
                        current.seen = Some(version);
                        if current.latest == watched.latest {
                            current.latest = landmark;
                        }
                    }
                    Err(error) if proves_absence(&error) => vanished.push(path.clone()),
                    Err(_) => {}
                }
            }
            last = path;
        }
        vanished
    }

    /// Whether `file`, which was opened at this path, has that path's landmarks.
    pub(crate) fn are_in(&self, path: &Path, file: &File) -> bool {
        let watched = self.files().by_path.get(path).copied();
        watched.is_some_and(|watched| watched.earlier.find(file).and_then(|_| watched.latest.find(file)).is_ok())
    }

    fn note(&self, path: &Path, landmark: Landmark) {
        let files = &mut *self.files();
        match files.by_path.get_mut(path) {
            Some(watched) => {
                watched.latest = landmark;
                if !watched.earlier.tells_from_a_hole() {
                    watched.earlier = landmark;
                }
            }
            None => {
                files.added += 1;
                let watched = Watched { number: files.added, earlier: landmark, latest: landmark, seen: None };
                files.by_path.insert(path.to_owned(), watched);
            }
        }
    }

    fn next_after(&self, path: &Path) -> Option<(PathBuf, Watched)> {
        use std::ops::Bound::{Excluded, Unbounded};
        let files = self.files();
        files.by_path.range::<Path, _>((Excluded(path), Unbounded)).next().map(|(path, it)| (path.clone(), *it))
    }

    fn files(&self) -> MutexGuard<'_, Files> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Landmark {
    /// A file's header ends with zeros, which an emptied file has too once more is written to it.
    fn tells_from_a_hole(self) -> bool {
        self.bytes.is_some_and(|bytes| bytes != [0; LANDMARK_BYTES])
    }

    /// The landmark with its bytes, if the file has it.
    fn find(self, file: &File) -> io::Result<Self> {
        let Some(start) = self.end.checked_sub(LANDMARK_BYTES as u64) else { return Ok(self) };
        let mut found = [0; LANDMARK_BYTES];
        file.read_exact_at(&mut found, start)?;
        if self.bytes.is_some_and(|bytes| bytes != found) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok(Self { bytes: Some(found), ..self })
    }
}

fn look(path: &Path, watched: Watched) -> io::Result<(Landmark, Version)> {
    let version = version(&fs::metadata(path)?);
    if watched.seen == Some(version) && watched.earlier == watched.latest {
        return Ok((watched.latest, version));
    }
    let file = File::open(path)?;
    watched.earlier.find(&file)?;
    Ok((watched.latest.find(&file)?, version))
}

fn version(file: &Metadata) -> Version {
    (file.ino(), file.len(), file.ctime(), file.ctime_nsec())
}

fn proves_absence(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, IsADirectory, NotADirectory, NotFound, UnexpectedEof};
    matches!(error.kind(), NotFound | NotADirectory | IsADirectory | UnexpectedEof | InvalidData)
}
