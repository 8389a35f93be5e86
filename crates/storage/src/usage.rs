//! How much of the disk the node's data takes, and how much it may.
//!
//! Writes are counted as they are made. Whoever removes files looks at their directory again.

mod reserve;

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};

use loom_replica::Space;
use loom_units::ShardId;

use self::reserve::Reserve;
use crate::data_directory::shard_of;

pub(crate) struct Usage {
    directory: PathBuf,
    max_bytes: u64,
    log_bytes: AtomicU64,
    /// What the log may take even when it is empty.
    kept_log_bytes: u64,
    /// It is taken from the budget, like another program's files from the file system.
    set_aside_bytes: AtomicU64,
    store_bytes: Mutex<HashMap<ShardId, u64>>,
    /// It counts as free, since it is given back before it is needed.
    reserve: Reserve,
}

impl Usage {
    /// Measures a data directory, which may take `max_bytes` if its file system has them.
    pub(crate) fn new(directory: &Path, max_bytes: u64, kept_log_bytes: u64) -> Self {
        let mut store_bytes = HashMap::new();
        for entry in fs::read_dir(directory.join("pages")).into_iter().flatten().flatten() {
            if let Some(shard) = entry.file_name().to_str().and_then(shard_of) {
                store_bytes.insert(shard, size_of_files(&entry.path()));
            }
        }
        let usage = Self {
            directory: directory.to_owned(),
            max_bytes,
            log_bytes: AtomicU64::new(0),
            kept_log_bytes,
            set_aside_bytes: AtomicU64::new(0),
            store_bytes: Mutex::new(store_bytes),
            reserve: Reserve::open(directory),
        };
        usage.measure_log();
        usage.measure_set_aside();
        usage
    }

    /// The whole node's, unless it has no budget and the file system can't tell what it has free.
    pub(crate) fn space(&self) -> Option<Space> {
        self.space_with(self.free_in_file_system())
    }

    fn space_with(&self, free_in_file_system: Option<u64>) -> Option<Space> {
        let budget = Some(self.max_bytes).filter(|&bytes| bytes < u64::MAX);
        let free_bytes = free_in_file_system.or(budget)?.saturating_add(self.reserve.bytes());
        let log_bytes = self.log_bytes.load(Relaxed);
        let used = log_bytes + self.store_bytes.lock().unwrap_or_else(PoisonError::into_inner).values().sum::<u64>();
        let max_bytes = self.max_bytes.saturating_sub(self.set_aside_bytes.load(Relaxed));
        let bytes = used.saturating_add(free_bytes).min(max_bytes);
        // Files that were sized for a larger budget can't be given back, and must not pass for a log that has outrun this one.
        let oversize = self.kept_log_bytes.min(log_bytes).saturating_sub(bytes / 16 * 3);
        Some(Space { bytes, free_bytes: bytes.saturating_sub(used), log_bytes: log_bytes.saturating_sub(oversize) })
    }

    pub(crate) fn adjust_reserve(&self, lanes: usize) {
        if let Some(space) = self.space() {
            self.reserve.adjust(
                space.free_bytes.saturating_sub(self.reserve.bytes()),
                self.log_bytes.load(Relaxed),
                lanes,
            );
        }
    }

    fn free_in_file_system(&self) -> Option<u64> {
        let disk = rustix::fs::statvfs(&self.directory).ok().filter(|disk| disk.f_blocks > 0)?;
        Some(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    pub(crate) fn add_to_log(&self, bytes: u64) {
        self.log_bytes.fetch_add(bytes, Relaxed);
    }

    pub(crate) fn measure_log(&self) {
        self.log_bytes.store(size_of_files(&self.directory.join("log")), Relaxed);
    }

    pub(crate) fn measure_set_aside(&self) {
        let items = fs::read_dir(self.directory.join("set-aside")).into_iter().flatten().flatten();
        self.set_aside_bytes.store(items.map(|item| size_of_files(&item.path())).sum(), Relaxed);
    }

    pub(crate) fn add_to_store(&self, shard: ShardId, bytes: u64) {
        *self.store_bytes.lock().unwrap_or_else(PoisonError::into_inner).entry(shard).or_default() += bytes;
    }

    pub(crate) fn measure_store(&self, shard: ShardId, directory: &Path) {
        let bytes = size_of_files(directory);
        self.store_bytes.lock().unwrap_or_else(PoisonError::into_inner).insert(shard, bytes);
    }
}

/// What can't be read counts for nothing. The file system's free space still includes it.
fn size_of_files(directory: &Path) -> u64 {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.metadata().ok()).map(|file| file.len()).sum()
}

#[test]
fn a_budget_that_has_shrunk_is_not_full_of_the_files_that_an_empty_log_keeps() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("log")).unwrap();
    for file in 0..10 {
        fs::write(directory.path().join(format!("log/{file}")), [0; 1000]).unwrap();
    }
    let space = |budget| Usage::new(directory.path(), budget, 8000).space().unwrap();
    assert_eq!(space(160_000), Space { bytes: 160_000, free_bytes: 150_000, log_bytes: 10_000 });
    assert_eq!(space(16_000), Space { bytes: 16_000, free_bytes: 6000, log_bytes: 5000 });
}

#[test]
fn a_budget_holds_on_a_file_system_that_reports_no_size() {
    let directory = tempfile::tempdir().unwrap();
    let usage = Usage::new(directory.path(), 16_000, 0);
    usage.add_to_log(1000);
    assert_eq!(usage.space_with(None), Some(Space { bytes: 16_000, free_bytes: 15_000, log_bytes: 1000 }));
    assert_eq!(Usage::new(directory.path(), u64::MAX, 0).space_with(None), None);
}

#[test]
fn what_is_set_aside_is_taken_from_the_budget() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir_all(directory.path().join("set-aside/copy")).unwrap();
    fs::write(directory.path().join("set-aside/copy/entries"), [0; 1000]).unwrap();
    assert_eq!(Usage::new(directory.path(), 16_000, 0).space().unwrap().free_bytes, 15_000);
}
