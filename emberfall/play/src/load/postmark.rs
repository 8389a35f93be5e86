//! A `say` before a crowd begins with the time at which it was due, so that watchers on any thread or machine can time it.

use emberfall_check::Time;
use loom_protocol::Payload;

/// The mark counts ticks of 0.1 ms, and wraps after nearly three hours.
const DIGITS: usize = 8;
const TICK: u64 = 100_000;
const CYCLE: u64 = 10_u64.pow(DIGITS as u32);

/// Replaces the text's first letters, among which is never a digit.
pub(super) fn write(text: &mut Box<str>, due: Time) {
    *text = format!("{:0DIGITS$}{}", due.0 / TICK % CYCLE, text.get(DIGITS..).unwrap_or_default()).into();
}

/// The time nearest to `now` that the output of a `say` is marked with, if any.
pub(super) fn read(output: &Payload, now: Time) -> Option<Time> {
    // Most have no mark, and are not worth decoding.
    output.bytes.windows(DIGITS).find(|bytes| bytes.iter().all(u8::is_ascii_digit))?;
    let mark: u64 = output.to_json().ok()?["said"]["text"].as_str()?.get(..DIGITS)?.parse().ok()?;
    let latest = now.0 / TICK + CYCLE / 2;
    Some(Time((latest - latest.checked_sub(mark)? % CYCLE) * TICK))
}

#[test]
fn a_mark_is_read_across_the_wrap_and_by_a_clock_that_is_behind() {
    for (due, now) in [(7 * CYCLE - 1, 7 * CYCLE + 5), (7 * CYCLE + 5, 7 * CYCLE - 1)] {
        let mut text = "hello, everybody".into();
        write(&mut text, Time(due * TICK));
        let output = Payload::from_value(loom_protocol::Encoding::Binary, &serde_json::json!({"said": {"text": text}}));
        assert_eq!((text.len(), read(&output.unwrap(), Time(now * TICK))), (16, Some(Time(due * TICK))));
    }
}
