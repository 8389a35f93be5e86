//! Renews the log at intervals, so that trimmed entries leave its files even on a node that writes little.
//!
//! The time of the last renewal is that of the empty file `DATA/log.renewed`, so restarts don't put the next one off.

use std::fs::File;
use std::io;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, SystemTime};

use crate::shared::Shared;

const MARKER: &str = "log.renewed";
/// After a failure the next try comes so many times sooner.
const TRIES_PER_INTERVAL: u32 = 8;

pub(crate) struct LogRenewal {
    interval: Duration,
    pub(crate) due: Instant,
    /// How many batches the log had written at the last renewal. Without another, nothing more can have been trimmed.
    renewed_at_flushes: Option<u64>,
}

impl LogRenewal {
    pub(crate) fn new(shared: &Shared, interval: Duration) -> Self {
        let marker = shared.directory.path().join(MARKER);
        let age = match marker.metadata().and_then(|marker| marker.modified()) {
            Ok(renewed) => renewed.elapsed().unwrap_or(interval),
            Err(_) => touch(shared).map_or(interval, |()| Duration::ZERO),
        };
        Self { interval, due: Instant::now() + interval.saturating_sub(age), renewed_at_flushes: None }
    }

    /// Call it when it is due, on the thread that purges the log.
    pub(crate) fn run(&mut self, shared: &Shared) {
        let (began, flushes) = (Instant::now(), shared.counters.log_flushes.load(Ordering::Relaxed));
        self.due = began + self.interval;
        if self.renewed_at_flushes == Some(flushes) {
            return;
        }
        // The copies take room before the old files give theirs back. A disk this full is being reclaimed anyway.
        let renewed = if shared.usage.space().is_some_and(|space| space.free_bytes < space.log_bytes / 2) {
            Err("the disk is too full".to_owned())
        } else {
            shared.log.renew().map_err(|error| error.to_string())
        };
        shared.usage.measure_log();
        match renewed.and_then(|()| touch(shared).map_err(|error| error.to_string())) {
            Ok(()) => self.renewed_at_flushes = Some(flushes),
            Err(error) => {
                tracing::warn!(error, "the log's files still hold erased data, and will be renewed later");
                self.due = Instant::now() + self.interval / TRIES_PER_INTERVAL;
            }
        }
    }
}

fn touch(shared: &Shared) -> io::Result<()> {
    File::create(shared.directory.path().join(MARKER))?.set_modified(SystemTime::now())
}
