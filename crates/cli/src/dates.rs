//! Dates as the command writes them: in UTC, by RFC 3339.

use std::time::SystemTime;

use chrono::{DateTime, SecondsFormat, Utc};

pub(crate) fn to_the_ms(time: SystemTime) -> String {
    written(time, SecondsFormat::Millis)
}

pub(crate) fn to_the_second(time: SystemTime) -> String {
    written(time, SecondsFormat::Secs)
}

/// A file may claim any time, so one that has no date is written as the last that has.
fn written(time: SystemTime, precision: SecondsFormat) -> String {
    let ms = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis();
    let date = i64::try_from(ms).ok().and_then(DateTime::from_timestamp_millis);
    date.unwrap_or(DateTime::<Utc>::MAX_UTC).to_rfc3339_opts(precision, true)
}
