//! Keeps a busy node's flushes of the log a little apart.
//!
//! A flush costs system calls, and wakes the log's thread and then each lane that has a part in it. A slow disk makes jobs share
//! flushes by itself. A fast one would give each of a node's lanes and each of their replicas a flush of its own.

use std::time::{Duration, Instant};

/// From the start of one flush to the start of the next.
const BUSY_GAP: Duration = Duration::from_millis(1);
/// A node is busy if it has written so much in such a window, as it does for about 10,000 events a second.
const WINDOW: Duration = Duration::from_millis(100);
const BUSY_BYTES: usize = 500_000;
/// It must also have had so many jobs, since a few large ones gain nothing by waiting.
const BUSY_JOBS: usize = 50;

pub(crate) struct FlushPacer {
    window_began: Instant,
    bytes: usize,
    jobs: usize,
    is_busy: bool,
    next_flush: Instant,
}

impl FlushPacer {
    pub(crate) fn new(now: Instant) -> Self {
        Self { window_began: now, bytes: 0, jobs: 0, is_busy: false, next_flush: now }
    }

    /// For how long jobs are to gather before the next flush.
    pub(crate) fn wait(&self, now: Instant) -> Duration {
        self.next_flush.saturating_duration_since(now)
    }

    pub(crate) fn note_flush(&mut self, began: Instant, jobs: usize, bytes: usize) {
        let elapsed = began - self.window_began;
        if elapsed >= WINDOW {
            self.is_busy = elapsed < 2 * WINDOW && self.bytes >= BUSY_BYTES && self.jobs >= BUSY_JOBS;
            (self.window_began, self.bytes, self.jobs) = (began, 0, 0);
        }
        self.bytes += bytes;
        self.jobs += jobs;
        self.next_flush = if self.is_busy { began + BUSY_GAP } else { began };
    }
}

#[test]
fn only_a_node_with_many_jobs_and_bytes_waits_and_only_while_it_has_them() {
    let mut now = Instant::now();
    let mut pacer = FlushPacer::new(now);
    let mut wait_after = |flushes, gap_ms, bytes| {
        for _ in 0..flushes {
            now += Duration::from_millis(gap_ms);
            pacer.note_flush(now, 1, bytes);
        }
        pacer.wait(now + BUSY_GAP / 4)
    };
    assert_eq!(wait_after(300, 1, 1000), Duration::ZERO);
    assert_eq!(wait_after(30, 10, 1_000_000), Duration::ZERO);
    assert_eq!(wait_after(300, 1, 10_000), BUSY_GAP * 3 / 4);
    assert_eq!(wait_after(1, 500, 10_000), Duration::ZERO);
}
