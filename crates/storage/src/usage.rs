//! How much of the disk the node's data takes, and how much it may.
//!
//! Writes are counted as they are made. Whoever removes files looks at their directory again.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};

use loom_replica::Space;
use loom_units::ShardId;

use crate::data_directory::shard_of;

pub(crate) struct Usage {
    directory: PathBuf,
    most_bytes: u64,
    log_bytes: AtomicU64,
    /// How many files the log keeps even when it is empty, and what those take.
    kept_log_files: u64,
    kept_log_bytes: AtomicU64,
    store_bytes: Mutex<HashMap<ShardId, u64>>,
}

impl Usage {
    /// Measures a data directory, which may take `most_bytes` if its file system has them.
    pub(crate) fn new(directory: &Path, most_bytes: u64, kept_log_files: u64) -> Self {
        let mut store_bytes = HashMap::new();
        for entry in fs::read_dir(directory.join("pages")).into_iter().flatten().flatten() {
            if let Some(shard) = entry.file_name().to_str().and_then(shard_of) {
                store_bytes.insert(shard, sizes_of_files(&entry.path()).iter().sum());
            }
        }
        let usage = Self {
            directory: directory.to_owned(),
            most_bytes,
            log_bytes: AtomicU64::new(0),
            kept_log_files,
            kept_log_bytes: AtomicU64::new(0),
            store_bytes: Mutex::new(store_bytes),
        };
        usage.measure_log();
        usage
    }

    /// The whole node's, unless the file system can't tell what it has free.
    pub(crate) fn space(&self) -> Option<Space> {
        let disk = rustix::fs::statvfs(&self.directory).ok().filter(|disk| disk.f_blocks > 0)?;
        let log_bytes = self.log_bytes.load(Relaxed);
        let used = log_bytes + self.store_bytes.lock().unwrap_or_else(PoisonError::into_inner).values().sum::<u64>();
        let bytes = used.saturating_add(disk.f_bavail.saturating_mul(disk.f_frsize)).min(self.most_bytes);
        // Files that were sized for a larger budget can't be given back, and must not pass for a log that has outrun this one.
        let oversize = self.kept_log_bytes.load(Relaxed).saturating_sub(bytes / 16 * 3);
        Some(Space { bytes, free_bytes: bytes.saturating_sub(used), log_bytes: log_bytes.saturating_sub(oversize) })
    }

    pub(crate) fn add_to_log(&self, bytes: u64) {
        self.log_bytes.fetch_add(bytes, Relaxed);
    }

    pub(crate) fn measure_log(&self) {
        let sizes = sizes_of_files(&self.directory.join("log"));
        let bytes = sizes.iter().sum();
        self.log_bytes.store(bytes, Relaxed);
        self.kept_log_bytes.store(bytes / (sizes.len() as u64).max(self.kept_log_files) * self.kept_log_files, Relaxed);
    }

    pub(crate) fn add_to_store(&self, shard: ShardId, bytes: u64) {
        *self.store_bytes.lock().unwrap_or_else(PoisonError::into_inner).entry(shard).or_default() += bytes;
    }

    pub(crate) fn measure_store(&self, shard: ShardId, directory: &Path) {
        let bytes = sizes_of_files(directory).iter().sum();
        self.store_bytes.lock().unwrap_or_else(PoisonError::into_inner).insert(shard, bytes);
    }
}

/// What can't be read counts for nothing. The file system's free space still includes it.
fn sizes_of_files(directory: &Path) -> Vec<u64> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.metadata().ok()).map(|file| file.len()).collect()
}

#[test]
fn a_budget_that_has_shrunk_is_not_full_of_the_files_that_an_empty_log_keeps() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("log")).unwrap();
    for file in 0..10 {
        fs::write(directory.path().join(format!("log/{file}")), [0; 1000]).unwrap();
    }
    let space = |budget| Usage::new(directory.path(), budget, 8).space().unwrap();
    assert_eq!(space(160_000), Space { bytes: 160_000, free_bytes: 150_000, log_bytes: 10_000 });
    assert_eq!(space(16_000), Space { bytes: 16_000, free_bytes: 6000, log_bytes: 5000 });
}
