//! When a client gains by a connection to one lane of a node, beside its connection to that node.
//!
//! It saves each call a hop between two cores, which costs the node several microseconds and the call a wait at each end. But a
//! frame costs more, whatever is in it. So the connection pays only if its [paced](crate::FramePacer) frames carry a few calls each.

use std::time::Duration;

use loom_units::Moment;

/// Calls are counted over this time.
const PERIOD: Duration = Duration::from_millis(250);
/// So many calls in a period are worth a connection, which is then kept until there are fewer than a quarter of them.
const WORTHWHILE_CALLS: u32 = 200;

/// Counts the calls that a client has for one lane of one node.
///
/// ```
/// use loom_client::{LaneTraffic, Moment};
///
/// let mut traffic = LaneTraffic::default();
/// assert!(!traffic.note_call(Moment(0)), "one call is not worth a connection");
/// ```
#[derive(Clone, Debug, Default)]
pub struct LaneTraffic {
    period_ends: Moment,
    calls: u32,
    was_worthwhile: bool,
}

impl LaneTraffic {
    /// Counts a call, and returns whether it should take a connection of the lane's own.
    #[inline]
    pub fn note_call(&mut self, now: Moment) -> bool {
        let was_worthwhile = self.is_worthwhile(now);
        if now >= self.period_ends {
            *self = Self { period_ends: now + PERIOD, calls: 0, was_worthwhile };
        }
        self.calls = self.calls.saturating_add(1);
        was_worthwhile
    }

    /// Whether the lane's own connection still pays.
    #[inline]
    pub fn is_worthwhile(&self, now: Moment) -> bool {
        if now < self.period_ends {
            return self.was_worthwhile || self.calls >= WORTHWHILE_CALLS;
        }
        let needed = if self.was_worthwhile { WORTHWHILE_CALLS / 4 } else { WORTHWHILE_CALLS };
        self.calls >= needed && now < self.period_ends + PERIOD
    }
}

#[test]
fn a_connection_is_opened_for_a_high_rate_and_kept_for_a_lower_one() {
    let (mut traffic, mut now) = (LaneTraffic::default(), Moment(0));
    for (calls_a_second, expected) in [(400, false), (1000, true), (400, true), (100, false), (400, false)] {
        for _ in 0..calls_a_second {
            now = now + Duration::from_secs(1) / calls_a_second;
            traffic.note_call(now);
        }
        assert_eq!(traffic.is_worthwhile(now), expected, "at {calls_a_second} calls a second");
    }
}
