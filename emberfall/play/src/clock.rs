//! One clock for the whole run: it never steps, and counts from the Unix epoch so that machines roughly agree.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use emberfall_check::Time;

pub(crate) const MILLISECOND: u64 = 1_000_000;
pub(crate) const SECOND: u64 = 1_000_000_000;

pub(crate) fn now() -> Time {
    static ORIGIN: LazyLock<(Instant, Duration)> =
        LazyLock::new(|| (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()));
    Time((ORIGIN.1 + ORIGIN.0.elapsed()).as_nanos() as u64)
}

pub(crate) fn after(time: Time, wait: Duration) -> Time {
    Time(time.0.saturating_add(wait.as_nanos() as u64))
}

pub(crate) fn sleep_until(time: Time) {
    std::thread::sleep(time.since(now()));
}
