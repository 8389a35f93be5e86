//! Decides which calls are slow enough to explain. Explaining one costs microseconds, and running one may cost no more.

use std::time::Duration;

use loom_units::Moment;

/// A lane means to explain no more than one reply in this many, or so many each second if that is more.
const ONE_IN: u64 = 64;
const PER_SECOND: u64 = 1000;
/// A lane with so many calls a second keeps to that share alone for latencies of up to so many microseconds. Longer ones are likely to
/// be among the slowest of the whole cluster, even if they are common at this lane.
const BUSY_RATE: u64 = 8000;
const ORDINARY: u64 = 40_000;
/// The threshold doubles with every so many calls that are explained beyond that. It changes only at a review, so the
/// calls of a stall are all slow, while a lane whose calls are all slow soon picks the slowest.
const EXCESS_PER_DOUBLING: f64 = 8192.0;
/// A call that takes this many microseconds is slow, however many do.
const ALWAYS_SLOW: u64 = 250_000;
/// Between two reviews, stages are worked out for so many groups of calls, and for one more with every [`ONE_IN`] calls. A lane
/// that uses those up is behind. It then gets only [`GROUPS_WHILE_BEHIND`], and so spends no more on explaining than other lanes.
const FREE_GROUPS: u64 = 2000;
const GROUPS_WHILE_BEHIND: u64 = 125;
/// Latencies are counted in this many classes to each doubling.
const STEPS: usize = 16;
const REVIEW_EVERY: Duration = Duration::from_millis(500);

/// All latencies are in microseconds.
pub(super) struct Threshold {
    least: u64,
    current: u64,
    /// Since the last review: how many calls were slow, and how many fell into each class of latency.
    slow: u64,
    by_class: [u64; class_of(ALWAYS_SLOW) + 1],
    /// Since then too: how many calls there were, for how many groups stages were worked out, and the slowest of those.
    calls: u64,
    groups: u64,
    slowest: u64,
    is_behind: bool,
    /// At the last review of a busy lane, the ordinary latency that only one call in [`ONE_IN`] passed.
    usual: u64,
    reviewed: Moment,
}

impl Threshold {
    pub(super) fn new(least: Duration) -> Self {
        let least = (least.as_micros() as u64).min(ALWAYS_SLOW);
        Self {
            least,
            current: least,
            slow: 0,
            by_class: [0; _],
            calls: 0,
            groups: 0,
            slowest: 0,
            is_behind: false,
            usual: 0,
            reviewed: Moment(0),
        }
    }

    /// Is asked once for every call.
    #[inline]
    pub(super) fn is_slow(&mut self, latency: u64) -> bool {
        self.by_class[class_of(latency.clamp(STEPS as u64, ALWAYS_SLOW))] += 1;
        let is_slow = latency >= self.current;
        self.slow += u64::from(is_slow);
        self.calls += 1;
        is_slow
    }

    /// Is asked for a slow call that can't share the stages of the one before it. The slowest of all is never left out.
    #[inline]
    pub(super) fn may_work_out(&mut self, latency: u64) -> bool {
        let may = self.groups < self.max_groups() || latency > self.slowest + self.slowest / STEPS as u64;
        if may {
            self.groups += 1;
            self.slowest = self.slowest.max(latency);
        }
        may
    }

    #[inline]
    fn max_groups(&self) -> u64 {
        self.calls / ONE_IN + if self.is_behind { GROUPS_WHILE_BEHIND } else { FREE_GROUPS }
    }

    /// The threshold rises step by step, but is never above the latency that as many calls reached as were meant to be
    /// explained. So it comes down at once when calls have become quick again. On a lane that stays behind, it goes there at once.
    pub(super) fn review(&mut self, now: Moment) {
        let elapsed = now - self.reviewed;
        if elapsed < REVIEW_EVERY {
            return;
        }
        let at_rate = |rate: u64| (rate as f64 * elapsed.as_secs_f64()) as u64;
        let meant = (self.calls / ONE_IN).max(at_rate(PER_SECOND));
        let doublings = self.slow.saturating_sub(meant) as f64 / EXCESS_PER_DOUBLING;
        let highest_useful = self.reached_by(meant);
        let raised = (self.current as f64 * doublings.min(1.0).exp2()) as u64;
        let is_behind = self.groups >= self.max_groups();
        let next = if is_behind && self.is_behind { highest_useful } else { raised.min(highest_useful) };
        let usual =
            if self.calls >= at_rate(BUSY_RATE) { self.reached_by(self.calls / ONE_IN).min(ORDINARY) } else { 0 };
        // It goes by the quicker of two reviews, so that one stall does not hide the slow calls after it.
        let next = next.max(usual.min(std::mem::replace(&mut self.usual, usual)));
        (self.current, self.is_behind) = (next.clamp(self.least, ALWAYS_SLOW), is_behind);
        (self.slow, self.calls, self.groups, self.slowest) = (0, 0, 0, 0);
        self.by_class = [0; _];
        self.reviewed = now;
    }

    /// The latency that more than so many calls have reached since the last review.
    fn reached_by(&self, calls: u64) -> u64 {
        let mut slower = 0;
        let class = self.by_class.iter().rposition(|count| {
            slower += count;
            slower > calls
        });
        class.map_or(0, |class| ((STEPS + class % STEPS) << (class / STEPS)) as u64)
    }
}

const fn class_of(latency: u64) -> usize {
    let doublings = (latency.ilog2() - STEPS.ilog2()) as usize;
    doublings * STEPS + (latency >> doublings) as usize - STEPS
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
        let slow: Vec<_> = (0..20).map(|_| second(&mut threshold, 100_000)).collect();
        assert!(slow[10..].iter().all(|slow| (2_000..3_000).contains(slow)), "{slow:?}");
        second(&mut threshold, 10_000);
        assert!(threshold.is_slow(20_000));
    }

    #[test]
    fn a_busy_lane_soon_explains_little_more_than_its_slowest_hundredth() {
        let mut threshold = Threshold::new(Duration::from_millis(5));
        let mut second = || {
            let latency = |call: u32| 8000 - (3000.0 * (f64::from(call) / 16_000.0).ln()) as i64;
            let slow = (1..=16_000).filter(|&call| threshold.is_slow(latency(call) as u64)).count();
            threshold.review(threshold.reviewed + Duration::from_secs(1));
            slow
        };
        let slow = [second(), second(), second()];
        assert!((160..400).contains(&slow[2]), "{slow:?}");
    }

    #[test]
    fn a_lane_that_is_far_behind_works_out_few_stages_but_those_of_its_slowest_call() {
        let mut threshold = Threshold::new(Duration::from_millis(5));
        let mut explains = |latency| threshold.is_slow(latency) && threshold.may_work_out(latency);
        assert_eq!((0..64_000).filter(|_| explains(ALWAYS_SLOW)).count(), 3000);
        assert!(explains(2 * ALWAYS_SLOW));
        threshold.review(Moment(0) + REVIEW_EVERY);
        let explains = |_: &u32| threshold.is_slow(ALWAYS_SLOW) && threshold.may_work_out(ALWAYS_SLOW);
        assert_eq!((0..64_000).filter(explains).count(), 1125);
    }
}
