//! Durations as people write them in flags and attributes, such as `250ms`, `1.5h` or `2days 3h`.
//!
//! Loom's macros need this too, so it has no dependency that every application would compile twice.

use std::time::Duration;

const SECOND: u128 = 1_000_000_000;
const DAY: u128 = 86_400 * SECOND;
const YEAR: u128 = 365 * DAY + DAY / 4;

/// Each with its nanoseconds. A month has 30.44 days.
const UNITS: &[(&[&str], u128)] = &[
    (&["ns", "nsec", "nanos"], 1),
    (&["us", "µs", "usec"], 1000),
    (&["ms", "msec", "millis"], 1_000_000),
    (&["s", "sec", "secs", "second", "seconds"], SECOND),
    (&["m", "min", "mins", "minute", "minutes"], 60 * SECOND),
    (&["h", "hr", "hrs", "hour", "hours"], 3600 * SECOND),
    (&["d", "day", "days"], DAY),
    (&["w", "wk", "wks", "week", "weeks"], 7 * DAY),
    (&["M", "month", "months"], DAY * 3044 / 100),
    (&["y", "yr", "yrs", "year", "years"], YEAR),
];

/// Adds up numbers that each have a unit, in any order. Only `0` needs none.
///
/// ```
/// assert_eq!(loom_durations::parse("1h 30m"), Ok(std::time::Duration::from_secs(5400)));
/// ```
pub fn parse(text: &str) -> Result<Duration, String> {
    if text == "0" {
        return Ok(Duration::ZERO);
    }
    let advice = || "write numbers with units, such as 250ms, 10s, 1h 30m or 7d".to_owned();
    let (mut rest, mut nanos) = (Some(text), 0);
    while let Some(text) = rest {
        let (number, later) = text.split_at(text.find(char::is_alphabetic).ok_or_else(advice)?);
        let (unit, later) = later.split_at(later.find(|it: char| !it.is_alphabetic()).unwrap_or(later.len()));
        let known = UNITS.iter().find(|(names, _)| names.contains(&unit));
        let (_, unit_nanos) = known.ok_or_else(|| format!("`{unit}` is no unit of time; {}", advice()))?;
        nanos = times(number, *unit_nanos).and_then(|term| term.checked_add(nanos)).ok_or_else(advice)?;
        rest = Some(later).filter(|later| !later.trim().is_empty());
    }
    let seconds = u64::try_from(nanos / SECOND).map_err(|_| "that is too long".to_owned())?;
    Ok(Duration::new(seconds, (nanos % SECOND) as u32))
}

/// The exact product of a decimal number, but for parts of a nanosecond.
fn times(number: &str, unit_nanos: u128) -> Option<u128> {
    let number = String::from_iter(number.split_whitespace());
    let (whole, fraction) = number.split_once('.').unwrap_or((&number, "0"));
    let is_digits = |digits: &str| !digits.is_empty() && digits.bytes().all(|it| it.is_ascii_digit());
    let scaled: u128 = [whole, fraction].concat().parse().ok().filter(|_| is_digits(whole) && is_digits(fraction))?;
    Some(scaled.checked_mul(unit_nanos)? / 10_u128.checked_pow(fraction.len().try_into().ok()?)?)
}

/// In whole seconds, and in a form that [`parse`] reads.
///
/// ```
/// assert_eq!(loom_durations::show(std::time::Duration::from_secs(90_005)), "1d 1h 5s");
/// ```
pub fn show(duration: Duration) -> String {
    let all = duration.as_secs();
    let parts = [(all / 86_400, "d"), (all / 3600 % 24, "h"), (all / 60 % 60, "m"), (all % 60, "s")];
    let shown = parts.iter().filter(|&&(count, unit)| count > 0 || (all, unit) == (0, "s"));
    Vec::from_iter(shown.map(|(count, unit)| format!("{count}{unit}"))).join(" ")
}

/// Earlier releases took all of these, so applications and scripts may have them.
#[test]
fn the_accepted_durations_are_pinned() {
    let units = [
        ("ns nsec nanos", 0.000_000_001),
        ("us µs usec", 0.000_001),
        ("ms msec millis", 0.001),
        ("s sec secs second seconds", 1.0),
        ("m min mins minute minutes", 60.0),
        ("h hr hrs hour hours", 3600.0),
        ("d day days", 86_400.0),
        ("w wk wks week weeks", 604_800.0),
        ("M month months", 2_630_016.0),
        ("y yr yrs year years", 31_557_600.0),
    ];
    for (names, seconds) in units {
        for name in names.split(' ') {
            assert_eq!(parse(&format!("2{name}")), Ok(Duration::from_secs_f64(2.0 * seconds)), "{name}");
        }
    }
    for (text, ms) in [
        ("0", 0),
        ("0s", 0),
        (" 3 s ", 3000),
        ("1m1s", 61_000),
        ("1s 1m 1s", 62_000),
        ("1.5m", 90_000),
        ("1 000ms", 1000),
    ] {
        assert_eq!(parse(text), Ok(Duration::from_millis(ms)), "{text}");
    }
    for text in ["", "5", "s", "-1s", "+1s", "1s 0", "1s5", ".5s", "5.s", "1H", "1,5s", "1 fortnight", "999999999999y"]
    {
        assert!(parse(text).is_err(), "{text}");
    }
}
