//! Decides which calls are slow enough to explain. Explaining one costs about as much as running one.

use std::time::Duration;

use loom_units::Moment;

/// A lane means to explain no more than one reply in this many, and so many more each second.
const ONE_IN: u64 = 32;
const PER_SECOND: u64 = 1000;
/// The threshold doubles with every so many calls that are explained beyond that. It is enough for all the calls of a
/// stall to be explained, while a lane whose calls are all slow soon picks the slowest.
const EXCESS_PER_DOUBLING: f64 = 65_536.0;
/// A call that takes this many microseconds is explained whatever that costs.
const ALWAYS_SLOW: u64 = 250_000;
const REVIEW_EVERY: Duration = Duration::from_millis(500);

/// All latencies are in microseconds.
pub(super) struct Threshold {
    least: u64,
    current: u64,
    /// Since the last review: how many calls were slow, and how many fell into each doubling of latency.
    slow: u64,
    by_doubling: [u64; u64::BITS as usize],
    reviewed: Moment,
}

impl Threshold {
    pub(super) fn new(least: Duration) -> Self {
        let least = (least.as_micros() as u64).min(ALWAYS_SLOW);
        Self { least, current: least, slow: 0, by_doubling: [0; _], reviewed: Moment(0) }
    }

    /// Is asked once for every call.
    #[inline]
    pub(super) fn is_slow(&mut self, latency: u64) -> bool {
        self.by_doubling[(latency | 1).ilog2() as usize] += 1;
        let is_slow = latency >= self.current;
        self.slow += u64::from(is_slow);
        is_slow
    }

    /// The threshold rises slowly, but comes down at once when calls have become quick again.
    pub(super) fn review(&mut self, now: Moment) {
        let elapsed = now - self.reviewed;
        if elapsed < REVIEW_EVERY {
            return;
        }
        let meant = self.by_doubling.iter().sum::<u64>() / ONE_IN + (PER_SECOND as f64 * elapsed.as_secs_f64()) as u64;
        let doublings = (self.slow as f64 - meant as f64) / EXCESS_PER_DOUBLING;
        let mut highest_useful = 0;
        let mut slower = 0;
        for (doubling, calls) in self.by_doubling.iter().enumerate().rev() {
            slower += calls;
            if slower > meant {
                highest_useful = (1_u64 << doubling).saturating_mul(2);
                break;
            }
        }
        let drifted = (self.current as f64 * doublings.exp2()) as u64;
        self.current = drifted.min(highest_useful).clamp(self.least, ALWAYS_SLOW);
        self.slow = 0;
        self.by_doubling = [0; _];
        self.reviewed = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Answers 50,000 calls in a second, with latencies spread evenly up to `longest`. Returns how many were slow.
    fn second(threshold: &mut Threshold, longest: u64) -> usize {
        let slow = (1..=50_000).filter(|call| threshold.is_slow(longest * call / 50_000)).count();
        threshold.review(threshold.reviewed + Duration::from_secs(1));
        slow
    }

    #[test]
    fn a_stall_is_explained_whole_a_slow_lane_in_part_and_a_recovered_one_at_once() {
        let mut threshold = Threshold::new(Duration::from_millis(5));
        assert_eq!(second(&mut threshold, 4_000), 0);
        assert!(second(&mut threshold, 200_000) > 48_000);
        let steady = (0..60).map(|_| second(&mut threshold, 100_000)).last();
        assert!(steady.is_some_and(|slow| (2_000..3_000).contains(&slow)), "{steady:?}");
        second(&mut threshold, 10_000);
        assert!(threshold.is_slow(20_000));
    }
}
