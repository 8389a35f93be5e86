//! Notes when most of the clocks that a machine has heard were far ahead. A timer that is set then may be as late, as the guarantees say.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use loom_units::Moment;

/// A node counts the clocks that it has heard this lately.
const HEARD_WITHIN: Duration = Duration::from_secs(10);
/// A node follows this soon once most clocks are right again.
const FOLLOWS_WITHIN: Duration = Duration::from_secs(5);
/// A timer that is late by less still fires before a run's last check gives up.
const FAR_AHEAD_MS: i64 = 10_000;

/// Goes by the packets that were delivered and the true clocks, and by nothing that a node believes.
#[derive(Default)]
pub(crate) struct HeardClocks {
    /// For each machine, when it last heard each other one since its start, and whether that one's clock was far ahead.
    heard: BTreeMap<usize, BTreeMap<usize, (Moment, bool)>>,
    has_heard_fast_clock: bool,
    misled: Vec<RangeInclusive<Moment>>,
}

impl HeardClocks {
    /// A packet has been delivered. Each machine comes with how far its clock is ahead.
    pub(super) fn note(&mut self, now: Moment, from: (usize, i64), to: (usize, i64)) {
        let heard = self.heard.entry(to.0).or_default();
        heard.extend([from, to].map(|(machine, skew_ms)| (machine, (now, skew_ms > FAR_AHEAD_MS))));
        // The right clocks that were heard before any went wrong count too, so only the rest of the work can be spared.
        self.has_heard_fast_clock |= from.1.max(to.1) > FAR_AHEAD_MS;
        if !self.has_heard_fast_clock {
            return;
        }
        let recent = heard.values().filter(|(at, _)| now - *at <= HEARD_WITHIN);
        let fast = recent.clone().filter(|(_, is_fast)| *is_fast).count();
        // One wrong clock excuses nothing.
        if fast >= 2 && 2 * fast > recent.count() {
            let since = self.misled.pop_if(|last| last.contains(&now)).map_or(now, |last| *last.start());
            self.misled.push(since..=now + FOLLOWS_WITHIN);
        }
    }

    /// The machine's process begins, and has heard nobody.
    pub(super) fn forget(&mut self, machine: usize) {
        self.heard.remove(&machine);
    }

    /// Whether some machine may have believed such clocks at some moment from `start` to `end`.
    pub(crate) fn may_have_misled(&self, start: Moment, end: Moment) -> bool {
        self.misled.iter().any(|misled| *misled.start() <= end && start <= *misled.end())
    }
}
