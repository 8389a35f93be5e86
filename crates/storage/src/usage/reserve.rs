//! Room that no other program can take, and that is given back when the file system runs short.
//!
//! What is in the log must be written again before the log can be trimmed. A disk that fills suddenly would leave no room for
//! that checkpoint, and its shards could then not even delete.

use std::fs::File;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use loom_replica::Space;

/// A larger log consists mostly of trimmed entries.
const MAX_FOR_A_LANE: u64 = 1 << 30;
/// A file system in memory takes its room from the node itself.
const MAX_IN_MEMORY: u64 = 32 << 20;
const STEP: u64 = 1 << 20;

/// The room lies beyond the end of an empty file, so a copy of the data directory does not take it along.
pub(crate) struct Reserve {
    /// Absent if the disk was too full for it at the start, or another program's file has its name.
    file: Option<File>,
    bytes: AtomicU64,
    was_given_back: AtomicBool,
}

impl Reserve {
    pub(crate) fn open(directory: &Path) -> Self {
        let file = File::options().create(true).truncate(false).write(true).open(directory.join("reserve")).ok();
        let file = file.filter(|file| file.metadata().is_ok_and(|found| found.len() == 0));
        // The start may need the room that the last process has left in it.
        let file = file.filter(|file| file.set_len(0).is_ok());
        Self { file, bytes: AtomicU64::new(0), was_given_back: AtomicBool::new(false) }
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// Grows with the log while the file system has ample room free, and lets go of everything once it has little.
    pub(crate) fn adjust(&self, free_bytes: u64, log_bytes: u64, lanes: usize) {
        let (Some(file), held) = (&self.file, self.bytes()) else { return };
        let most = if is_in_memory(file) { MAX_IN_MEMORY } else { MAX_FOR_A_LANE * lanes as u64 };
        let mut wanted = log_bytes.saturating_mul(Space::RESERVE_PER_LOG_BYTE).min(most).next_multiple_of(STEP);
        // A node that starts with a long log would otherwise hold nothing.
        if !self.was_given_back.load(Relaxed) {
            wanted = wanted.min(free_bytes / 4 / STEP * STEP);
        }
        let may_grow = wanted > held && free_bytes / 4 >= wanted;
        if may_grow && allocate(file, wanted).is_ok() {
            self.bytes.store(wanted, Relaxed);
        } else if (may_grow || free_bytes / 2 < held) && file.set_len(0).is_ok() {
            self.bytes.store(0, Relaxed);
            self.was_given_back.store(true, Relaxed);
        }
    }
}

#[cfg(target_os = "linux")]
fn allocate(file: &File, bytes: u64) -> std::io::Result<()> {
    Ok(rustix::fs::fallocate(file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, bytes)?)
}

#[cfg(not(target_os = "linux"))]
fn allocate(_: &File, _: u64) -> std::io::Result<()> {
    Err(std::io::ErrorKind::Unsupported.into())
}

fn is_in_memory(file: &File) -> bool {
    const TMPFS_MAGIC: i128 = 0x0102_1994;
    rustix::fs::fstatfs(file).is_ok_and(|system| i128::from(system.f_type) == TMPFS_MAGIC)
}

#[cfg(target_os = "linux")]
#[test]
fn room_is_held_while_there_is_plenty_and_not_taken_again_until_there_is() {
    use std::os::unix::fs::MetadataExt;

    let directory = tempfile::tempdir().unwrap();
    let reserve = Reserve::open(directory.path());
    for (free, log, held) in [(100, 1, 4), (100, 2, 8), (20, 3, 8), (15, 3, 0), (23, 3, 0), (100, 3, 12)] {
        reserve.adjust(free * STEP, log * STEP / 2, 1);
        let file = directory.path().join("reserve").metadata().unwrap();
        assert_eq!((reserve.bytes(), file.blocks() * 512 / STEP, file.len()), (held * STEP, held, 0));
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_node_that_starts_with_a_long_log_holds_what_it_can() {
    let directory = tempfile::tempdir().unwrap();
    let reserve = Reserve::open(directory.path());
    for (free, held) in [(100, 25), (75, 25), (40, 0), (65, 0)] {
        reserve.adjust(free * STEP, 8 * STEP, 1);
        assert_eq!(reserve.bytes(), held * STEP);
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_start_has_the_room_that_the_last_process_held() {
    use std::os::unix::fs::MetadataExt;

    let directory = tempfile::tempdir().unwrap();
    let held = || directory.path().join("reserve").metadata().unwrap().blocks() * 512 / STEP;
    Reserve::open(directory.path()).adjust(100 * STEP, STEP, 1);
    assert_eq!(held(), 8);
    Reserve::open(directory.path());
    assert_eq!(held(), 0);
}

#[test]
fn another_file_of_that_name_keeps_its_bytes() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("reserve");
    std::fs::write(&path, "not the node's").unwrap();
    let reserve = Reserve::open(directory.path());
    for free in [100, 0] {
        reserve.adjust(free * STEP, STEP, 1);
    }
    assert_eq!(std::fs::read_to_string(path).unwrap(), "not the node's");
}
