//! The page stores: for each replica a directory, with its record and a file for each segment.
//!
//! ```text
//! pages/SHARD/manifest          the record, with a checksum; it is replaced by a rename
//! pages/SHARD/TERM-NUMBER.seg   a segment
//! pages/SHARD.damaged           empty; the store stays in place until it is cleared, and is then set aside
//! ```
//!
//! A shard may have thousands of segments, so a file is kept open only from a write until its flush, and while it is often read.

mod open_segments;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use loom_replica::{DiskError, Place, SegmentId, SegmentPart};
use loom_units::{ShardId, Term};

use self::open_segments::OpenSegments;
use crate::damage::{classify, classify_read, seal, unseal};
use crate::data_directory::{flush_listing, shard_of, unless_missing};
use crate::landmarks::Landmarks;
use crate::set_aside::SetAsideDirectory;

const RECORD: &str = "manifest";
/// Segments are flushed whenever they have grown by this much, since a flush of the log may have to wait for theirs.
const FLUSH_BYTES: usize = 4 << 20;
/// They are also flushed before more than so many would be open. A checkpoint writes three at a time.
const OPEN_SEGMENTS: usize = 4;

pub(crate) struct Stores {
    directory: PathBuf,
    landmarks: Landmarks,
    open: OpenSegments,
}

/// What has been written to one store since its segments were last flushed.
///
/// After a failed flush the kernel may serve bytes that the disk never got, and a second flush would succeed without
/// writing them. So they are kept here, and after any failure all of them are written again.
#[derive(Default)]
pub(crate) struct Unflushed {
    parts: Vec<SegmentPart>,
    bytes: usize,
    written: usize,
    /// Linux may forget that a file's pages could not be written, once nobody has it open.
    files: BTreeMap<SegmentId, File>,
}

impl Stores {
    /// Sets aside the stores of all but these shards. A replica clears its store before it leaves the log, so they belong
    /// to a log that was lost.
    pub(crate) fn open(directory: PathBuf, shards: &[ShardId], set_aside: &SetAsideDirectory) -> io::Result<Self> {
        let stores = Self { directory, landmarks: Landmarks::default(), open: OpenSegments::new() };
        fs::create_dir_all(&stores.directory)?;
        for entry in fs::read_dir(&stores.directory)? {
            let path = entry?.path();
            match path.file_name().and_then(|name| shard_of(name.to_str()?)) {
                // A killed process may have left a record that can be read but was never flushed.
                Some(shard) if shards.contains(&shard) => {
                    flush_listing(&path)?;
                    stores.watch(shard)?;
                }
                Some(shard) => {
                    set_aside.add(&path, Some(shard), "the log knows nothing of this page store")?;
                    unless_missing(fs::remove_file(stores.damage_marker(shard)))?;
                }
                None => {}
            }
        }
        flush_listing(&stores.directory)?;
        Ok(stores)
    }

    fn watch(&self, shard: ShardId) -> io::Result<()> {
        let record = self.path(shard).join(RECORD);
        if let Some(found) = unless_missing(fs::metadata(&record))? {
            self.landmarks.note_found(&record, found.len());
        }
        for (segment, length) in self.segments(shard)? {
            self.landmarks.note_found(&self.segment_path(shard, segment), length);
        }
        Ok(())
    }

    /// How many files [`Self::find_vanished`] looks at.
    pub(crate) fn watched_files(&self) -> usize {
        self.landmarks.count()
    }

    /// Names a file that a restart would no longer find.
    pub(crate) fn find_vanished(&self) -> Option<String> {
        let is_directory_gone = self.directory.try_exists().is_ok_and(|exists| !exists);
        let path = if is_directory_gone { self.directory.clone() } else { self.landmarks.find_vanished().pop()? };
        Some(format!("{} is missing, or is not what was written", path.display()))
    }

    /// The last record that was saved: `Some` of nothing if it is damaged.
    pub(crate) fn record(&self, shard: ShardId) -> io::Result<Option<Bytes>> {
        read_record(&self.path(shard), shard)
    }

    /// The length of each segment.
    pub(crate) fn segments(&self, shard: ShardId) -> io::Result<BTreeMap<SegmentId, u64>> {
        list_segments(&self.path(shard))
    }

    pub(crate) fn read(&self, shard: ShardId, segment: SegmentId, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        let mut bytes = vec![0; range.end.saturating_sub(range.start) as usize];
        let read = self.open_segment(shard, segment)?.read_exact_at(&mut bytes, range.start);
        if read.is_err() {
            // The path may come to lead to a sound file, as when its volume is mounted again.
            self.open.close(|open| open == (shard, segment));
        }
        read.map_err(|error| classify_read(&error, Place::Segment(segment, range)))?;
        Ok(bytes)
    }

    /// The same, or `None` if the bytes are not all in the system's cache.
    #[cfg(target_os = "linux")]
    pub(crate) fn read_cached(
        &self,
        shard: ShardId,
        segment: SegmentId,
        range: Range<u64>,
    ) -> Result<Option<Vec<u8>>, DiskError> {
        use rustix::io::{Errno, ReadWriteFlags, preadv2};
        let mut bytes = vec![0; range.end.saturating_sub(range.start) as usize];
        let file = self.open_segment(shard, segment)?;
        match preadv2(file, &mut [io::IoSliceMut::new(&mut bytes)], range.start, ReadWriteFlags::NOWAIT) {
            Ok(length) if length == bytes.len() => Ok(Some(bytes)),
            Ok(_) | Err(Errno::AGAIN) => Ok(None),
            // Not every file system can tell.
            Err(_) => self.read(shard, segment, range).map(Some),
        }
    }

    /// The same as [`Self::read`], but first drops from the system's cache each stretch of the file that begins in the range.
    #[cfg(target_os = "linux")]
    pub(crate) fn read_anew(
        &self,
        shard: ShardId,
        segment: SegmentId,
        range: Range<u64>,
    ) -> Result<Vec<u8>, DiskError> {
        use rustix::fs::{Advice, fadvise};
        /// The kernel keeps a cached unit that is only partly within the advice, and its largest are aligned stretches of this size.
        const STRETCH_BYTES: u64 = 2 << 20;
        let [start, end] = [range.start, range.end].map(|offset| offset.next_multiple_of(STRETCH_BYTES));
        if let Some(length) = std::num::NonZeroU64::new(end.saturating_sub(start)) {
            let file = self.open_segment(shard, segment)?;
            fadvise(&file, start, Some(length), Advice::DontNeed).map_err(|error| classify(&error.into()))?;
        }
        self.read(shard, segment, range)
    }

    fn open_segment(&self, shard: ShardId, segment: SegmentId) -> Result<Arc<File>, DiskError> {
        let file = self.open.get((shard, segment), || File::open(self.segment_path(shard, segment)));
        let file = unless_missing(file).map_err(|error| classify(&error))?;
        file.ok_or_else(|| DiskError::Damaged(format!("segment {segment} of {shard:?} is missing")))
    }

    /// Takes `parts` and writes them, and then the record. After a failure it is to be called again with what is left.
    pub(crate) fn write(
        &self,
        shard: ShardId,
        unflushed: &mut Unflushed,
        parts: &mut Vec<SegmentPart>,
        record: Option<&[u8]>,
    ) -> io::Result<()> {
        unflushed.bytes += parts.iter().map(|part| part.data.len()).sum::<usize>();
        unflushed.parts.append(parts);
        let written = std::mem::take(&mut unflushed.written);
        let mut files = std::mem::take(&mut unflushed.files);
        // Not its parents too: a data directory that has vanished must be able to come back.
        if !self.path(shard).try_exists()? {
            fs::create_dir(self.path(shard))?;
        }
        for parts in unflushed.parts[written..].chunk_by(|part, next| part.segment == next.segment) {
            let (segment, path) = (parts[0].segment, self.segment_path(shard, parts[0].segment));
            let file = match files.remove(&segment) {
                Some(file) => file,
                None => File::options().create(true).truncate(false).write(true).open(&path)?,
            };
            if file.metadata()?.len() < parts[0].offset {
                return Err(io::Error::other(format!("{} has lost its start; restart this node", path.display())));
            }
            // After a restart, an unfinished segment is written again over whatever a crash has left of it.
            if parts[0].offset == 0 {
                self.landmarks.forget(&path);
            }
            for part in parts {
                file.write_all_at(&part.data, part.offset)?;
            }
            if files.len() == OPEN_SEGMENTS {
                std::mem::take(&mut files).values().try_for_each(File::sync_data)?;
            }
            files.insert(segment, file);
        }
        if record.is_some() || unflushed.bytes >= FLUSH_BYTES {
            files.values().try_for_each(File::sync_data)?;
            for part in std::mem::take(unflushed).parts {
                self.landmarks.note_flushed(&self.segment_path(shard, part.segment), part.offset, &part.data);
            }
        } else {
            (unflushed.written, unflushed.files) = (unflushed.parts.len(), files);
        }
        record.map_or(Ok(()), |record| self.save_record(shard, record))
    }

    fn save_record(&self, shard: ShardId, record: &[u8]) -> io::Result<()> {
        let directory = self.path(shard);
        let path = directory.join(RECORD);
        let draft = path.with_extension("new");
        let mut file = File::create(&draft)?;
        let sealed = seal(&shard.0.to_le_bytes(), record.to_vec());
        file.write_all(&sealed)?;
        file.sync_data()?;
        // The names of new segments, and at first that of the store itself.
        flush_listing(&directory)?;
        if !path.try_exists()? {
            flush_listing(&self.directory)?;
        }
        self.landmarks.forget(&path);
        fs::rename(draft, &path)?;
        self.landmarks.note_flushed(&path, 0, &sealed);
        flush_listing(&directory)
    }

    pub(crate) fn remove(&self, shard: ShardId, unflushed: &mut Unflushed, segments: &[SegmentId]) -> io::Result<()> {
        let is_removed = |part: &SegmentPart| segments.contains(&part.segment);
        unflushed.written -= unflushed.parts[..unflushed.written].iter().filter(|part| is_removed(part)).count();
        unflushed.parts.retain(|part| !is_removed(part));
        for &segment in segments {
            unflushed.files.remove(&segment);
            self.landmarks.forget(&self.segment_path(shard, segment));
            unless_missing(fs::remove_file(self.segment_path(shard, segment)))?;
            self.open.close(|open| open == (shard, segment));
        }
        Ok(())
    }

    pub(crate) fn clear(&self, shard: ShardId, set_aside: &SetAsideDirectory) -> io::Result<()> {
        let (path, marker) = (self.path(shard), self.damage_marker(shard));
        self.landmarks.forget(&path);
        // While an earlier store is set aside, this one is an unfinished rebuild, and a bad disk would pile those up.
        let is_first = set_aside.items().iter().all(|item| item.shard != Some(shard));
        if is_first && marker.try_exists()? && path.try_exists()? {
            set_aside.add(&path, Some(shard), "this page store is damaged")?;
        }
        let removed = unless_missing(fs::remove_dir_all(path));
        self.open.close(|(its_shard, _)| its_shard == shard);
        removed?;
        unless_missing(fs::remove_file(marker))?;
        flush_listing(&self.directory)
    }

    pub(crate) fn mark_damaged(&self, shard: ShardId) {
        if let Err(error) = File::create(self.damage_marker(shard)) {
            tracing::warn!(?shard, %error, "a damaged page store will not be kept once a leader has sent a new one");
        }
    }

    pub(crate) fn path(&self, shard: ShardId) -> PathBuf {
        self.directory.join(format!("{:016x}", shard.0))
    }

    fn segment_path(&self, shard: ShardId, segment: SegmentId) -> PathBuf {
        self.path(shard).join(format!("{segment}.seg"))
    }

    fn damage_marker(&self, shard: ShardId) -> PathBuf {
        self.path(shard).with_extension("damaged")
    }
}

/// As [`Stores::record`], for the store at this path.
pub(crate) fn read_record(store: &Path, shard: ShardId) -> io::Result<Option<Bytes>> {
    let Some(sealed) = unless_missing(fs::read(store.join(RECORD)))? else { return Ok(None) };
    Ok(Some(unseal(&shard.0.to_le_bytes(), &sealed).map_or(Bytes::new(), Bytes::copy_from_slice)))
}

/// As [`Stores::segments`], for the store at this path.
pub(crate) fn list_segments(store: &Path) -> io::Result<BTreeMap<SegmentId, u64>> {
    let mut segments = BTreeMap::new();
    for entry in unless_missing(fs::read_dir(store))?.into_iter().flatten() {
        let entry = entry?;
        if let Some(id) = entry.file_name().to_str().and_then(parse_segment_name) {
            segments.insert(id, entry.metadata()?.len());
        }
    }
    Ok(segments)
}

fn parse_segment_name(name: &str) -> Option<SegmentId> {
    let (term, number) = name.strip_suffix(".seg")?.split_once('-')?;
    Some(SegmentId { term: Term(term.parse().ok()?), number: number.parse().ok()? })
}
