//! The real clocks, in the form that lanes take.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use loom_units::{Moment, Now};
use rustix::time::{ClockId, clock_gettime};

/// How often a lane looks after its connections and publishes its metrics.
pub(crate) const TICKS_PER_SECOND: usize = 4;

static START: LazyLock<Instant> = LazyLock::new(Instant::now);

pub(crate) fn now() -> Now {
    Now { moment: moment(), unix_ms: unix_ms() }
}

pub(crate) fn moment() -> Moment {
    Moment(0) + START.elapsed()
}

/// The time since some start, to a few milliseconds. It is several times cheaper to read than [`moment`].
#[inline]
pub(crate) fn coarse() -> Duration {
    #[cfg(target_os = "linux")]
    let id = ClockId::MonotonicCoarse;
    #[cfg(not(target_os = "linux"))]
    let id = ClockId::Monotonic;
    clock_gettime(id).try_into().unwrap_or_default()
}

pub(crate) fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}

#[inline]
pub(crate) fn milliseconds(moment: Moment) -> u64 {
    moment.0 / 1_000_000
}

/// A wall clock less the monotonic one, in ms.
#[inline]
pub(crate) fn offset_of(unix_ms: u64, at: Moment) -> i64 {
    unix_ms.wrapping_sub(milliseconds(at)) as i64
}

/// A count that grows by as long as this machine sleeps, which `moment` leaves out.
pub(crate) fn slept() -> Duration {
    #[cfg(target_os = "linux")]
    let counts_sleep = ClockId::Boottime;
    #[cfg(not(target_os = "linux"))]
    let counts_sleep = ClockId::Monotonic;
    Duration::try_from(clock_gettime(counts_sleep)).unwrap_or_default().saturating_sub(START.elapsed())
}

/// The CPU time that the calling thread has used.
pub(crate) fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// The CPU time that all threads have used.
pub(crate) fn process_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
