//! The cluster's time as the client reckons it: the latest `hello`, carried forward.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use loom_units::Moment;

/// If this machine's two clocks part by more than this, it has slept or its wall clock was set.
const MAX_DRIFT: Duration = Duration::from_secs(2);

pub(crate) struct Clock {
    start: Instant,
    latest: Mutex<Reading>,
}

/// The cluster's time, and this machine's two clocks at that instant.
struct Reading {
    cluster_ms: u64,
    steady: Instant,
    wall: SystemTime,
    wakings: u32,
}

impl Reading {
    fn now(cluster_ms: u64, wakings: u32) -> Self {
        Self { cluster_ms, steady: Instant::now(), wall: SystemTime::now(), wakings }
    }
}

impl Clock {
    pub(crate) fn new() -> Self {
        let local_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Self { start: Instant::now(), latest: Mutex::new(Reading::now(local_ms, 0)) }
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

    /// Takes the time of a `hello` on a connection that was dialled after so many wakings. False if the machine has
    /// slept since: the `hello` may then have waited through that.
    ///
    /// One that has been `awaited` for long, as by a suspended process, may be that old. It only bounds the time.
    #[must_use]
    pub(crate) fn correct(&self, mut cluster_ms: u64, awaited: Duration, wakings: u32) -> bool {
        if awaited > MAX_DRIFT {
            cluster_ms = self.unix_ms().clamp(cluster_ms, cluster_ms.saturating_add(awaited.as_millis() as u64));
        }
        let mut latest = self.latest();
        if latest.wakings == wakings {
            *latest = Reading::now(cluster_ms, wakings);
        }
        latest.wakings == wakings
    }

    /// How often the machine seems to have slept. The steady clock stands still then, so a fresh `hello` is needed.
    pub(crate) fn wakings(&self) -> u32 {
        self.latest().wakings
    }

    fn latest(&self) -> MutexGuard<'_, Reading> {
        let mut latest = self.latest.lock().expect("nothing panics with the lock");
        let drift = latest.wall.elapsed().unwrap_or_default().saturating_sub(latest.steady.elapsed());
        if drift > MAX_DRIFT {
            latest.wall += drift;
            latest.wakings += 1;
        }
        latest
    }
}
