//! The cluster's time: the median of this node's wall clock and those of the nodes that it hears from. One or two
//! wrong clocks then refuse no call and forget no retry record.

use std::time::Duration;

use loom_units::{HashMap, Moment, NodeId, Now};

const REVISE_EVERY: Duration = Duration::from_millis(100);
const READINGS_LAST: Duration = Duration::from_secs(10);
/// A smaller difference may be nothing but the time that packets took.
const TOLERANCE_MS: i64 = 2000;

#[derive(Default)]
pub(crate) struct Clocks {
    /// Each node's wall clock less this node's monotonic one, which a jump of this node's wall clock leaves alone.
    readings: HashMap<NodeId, (i64, Moment)>,
    median: Option<i64>,
    revise_at: Moment,
}

fn offset(unix_ms: u64, at: Moment) -> i64 {
    (unix_ms as i64).wrapping_sub((at.0 / 1_000_000) as i64)
}

impl Clocks {
    pub(crate) fn hear(&mut self, now: Now, node: NodeId, unix_ms: u64) {
        // A node that has just started, or just won an election, must not act on a wrong clock until the next revision.
        if self.readings.insert(node, (offset(unix_ms, now.moment), now.moment)).is_none() {
            self.revise_at = now.moment;
        }
    }

    pub(crate) fn revise(&mut self, now: Now) {
        if now.moment >= self.revise_at {
            self.revise_at = now.moment + REVISE_EVERY;
            self.readings.retain(|_, &mut (_, heard)| now.moment - heard < READINGS_LAST);
            let mut offsets: Vec<i64> = self.readings.values().map(|&(offset, _)| offset).collect();
            offsets.push(offset(now.unix_ms, now.moment));
            offsets.sort_unstable();
            self.median = (offsets.len() >= 3).then(|| offsets[(offsets.len() - 1) / 2]);
        }
    }

    /// `now`, with the cluster's time in place of this node's.
    #[inline]
    pub(crate) fn agreed(&self, now: Now) -> Now {
        let error = self.median.map_or(0, |median| median.saturating_sub(offset(now.unix_ms, now.moment)));
        if error.saturating_abs() < TOLERANCE_MS {
            now
        } else {
            Now { unix_ms: now.unix_ms.saturating_add_signed(error), ..now }
        }
    }
}

#[cfg(test)]
mod tests {
    //! A wrong clock must be outvoted before its node can have won an election.

    use super::*;

    #[test]
    fn a_peer_counts_as_soon_as_it_is_heard() {
        let (mut clocks, wrong) = (Clocks::default(), Now { moment: Moment(0), unix_ms: 9_000_000 });
        clocks.revise(wrong);
        (1..=2).for_each(|node| clocks.hear(wrong, NodeId(node), 5000));
        clocks.revise(wrong);
        assert_eq!(clocks.agreed(wrong).unix_ms, 5000);
    }
}
