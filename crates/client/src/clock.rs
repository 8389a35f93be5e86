//! The cluster's time as the client reckons it: the latest `hello`, carried forward.

use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

use loom_units::Moment;

/// If this machine's two clocks part by more than this, it has slept or its wall clock was set.
const LARGEST_DRIFT: Duration = Duration::from_secs(2);

pub(crate) struct Clock {
    start: Instant,
    latest: Mutex<Reading>,
}

/// The cluster's time, and this machine's two clocks at that instant.
#[derive(Clone, Copy)]
struct Reading {
    cluster_ms: u64,
    steady: Instant,
    wall: SystemTime,
}

impl Reading {
    fn now(cluster_ms: u64) -> Self {
        Self { cluster_ms, steady: Instant::now(), wall: SystemTime::now() }
    }
}

impl Clock {
    pub(crate) fn new() -> Self {
        let local_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Self { start: Instant::now(), latest: Mutex::new(Reading::now(local_ms)) }
    }

    /// The time for deadlines.
    pub(crate) fn moment(&self) -> Moment {
        Moment(0) + self.start.elapsed()
    }

    /// The time for `at`. It ignores this machine's wall clock, which may be set at any time.
    pub(crate) fn unix_ms(&self) -> u64 {
        let latest = self.latest();
        latest.cluster_ms.saturating_add(latest.steady.elapsed().as_millis() as u64)
    }

    pub(crate) fn correct(&self, cluster_ms: u64) {
        *self.latest.lock().expect("nothing panics with the lock") = Reading::now(cluster_ms);
    }

    /// Whether a fresh `hello` is needed. The steady clock stands still while a machine sleeps.
    pub(crate) fn is_in_doubt(&self) -> bool {
        let latest = self.latest();
        latest.wall.elapsed().unwrap_or_default() > latest.steady.elapsed() + LARGEST_DRIFT
    }

    fn latest(&self) -> Reading {
        *self.latest.lock().expect("nothing panics with the lock")
    }
}
