//! The one account of a lane's time for background work (`docs/internals/flow-control.md`).
//!
//! Work that only keeps pace with a log is part of what its events cost, and is never put off, so none of it comes due later.
//! All that gains on a log is done in short steps, and each step is followed by a rest that keeps the sum within a share of the
//! lane's time. The share follows how idle the lane is, and never ends.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::time::Duration;

use loom_units::Moment;

/// The share on a lane that is busy but keeps up. The paces in [`crate::Settings`] are what fills it.
const USUAL_SHARE: f32 = 0.2;
/// The share on a lane that is never idle.
const LEAST_SHARE: f32 = 1.0 / 32.0;
/// So much of a lane's idle time is left to the threads that write its log and its pages, and to bursts of calls.
const MARGIN: f32 = 0.15;
/// No rest is longer, beyond what a pace demands. Its reasons would have passed, and its work be taken for dead.
const MAX_REST: Duration = Duration::from_secs(1);

/// How much time a lane has to spare, and who is using it.
#[derive(Default)]
pub struct Slack {
    busy_share: Cell<f32>,
    /// When the present rests end. Those who rest have equal parts of the share.
    rests: RefCell<Vec<Moment>>,
}

impl Slack {
    /// The lane has had nothing to do for this share of the last few periods.
    pub fn set_idle_share(&self, share: f32) {
        self.busy_share.set(1.0 - share.clamp(0.0, 1.0));
    }

    /// See [`Self::set_idle_share`].
    pub fn idle_share(&self) -> f32 {
        1.0 - self.busy_share.get()
    }

    /// Whether the lane has next to no time to spare.
    pub(crate) fn is_pressed(&self) -> bool {
        self.idle_share() < MARGIN
    }

    fn share(&self) -> f32 {
        let idle = self.idle_share();
        (idle - MARGIN).min(USUAL_SHARE.max(idle / 2.0)).max(LEAST_SHARE)
    }

    /// A side job has just used so much of a core. Returns when the next step of its work may begin.
    pub(crate) fn rest_after(&self, now: Moment, cpu: Duration) -> Moment {
        self.rest(now, now..now + MAX_REST, |parts| cpu.mul_f32(parts / self.share() - 1.0))
    }

    /// The same for a step that has handled so many bytes. No idle time takes it beyond its pace, which spares disks and links too.
    /// The same work's last rest lasts until `after`, if this step has not waited for that.
    pub(crate) fn rest_after_bytes(&self, now: Moment, after: Moment, bytes: u64, bytes_per_second: usize) -> Moment {
        let (time, slowdown) = (time_for(bytes, bytes_per_second), (USUAL_SHARE / self.share()).max(1.0));
        self.rest(now, after..now + time + MAX_REST, |parts| time.mul_f32(parts * slowdown))
    }

    fn rest(&self, now: Moment, within: Range<Moment>, length: impl FnOnce(f32) -> Duration) -> Moment {
        let mut rests = self.rests.borrow_mut();
        rests.retain(|&end| now < end && end != within.start);
        let end = within.end.min(now.max(within.start) + length((rests.len() + 1) as f32));
        rests.push(end);
        end
    }
}

pub(crate) fn time_for(bytes: u64, bytes_per_second: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / bytes_per_second.max(1) as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of a minute that each gets, of jobs whose steps take so many milliseconds.
    fn shares<const N: usize>(idle_share: f32, steps_ms: [u64; N]) -> [f32; N] {
        let (slack, mut due, mut spent) = (Slack::default(), [Moment(0); N], [0.0; N]);
        slack.set_idle_share(idle_share);
        while let Some(job) = (0..N)
            .min_by_key(|&job| due[job] + Duration::from_millis(steps_ms[job]))
            .filter(|&job| due[job].0 < 60_000_000_000)
        {
            let step = Duration::from_millis(steps_ms[job]);
            due[job] = slack.rest_after(due[job] + step, step);
            spent[job] += step.as_secs_f32() / 60.0;
        }
        spent
    }

    #[test]
    fn all_jobs_together_keep_to_a_share_that_follows_the_idle_time_and_never_ends() {
        for (idle_share, share) in [(1.0, 0.5), (0.38, 0.2), (0.25, 0.1), (0.0, 0.031)] {
            for sum in [shares(idle_share, [3]).iter().sum(), shares(idle_share, [3; 8]).iter().sum::<f32>()] {
                assert!((sum / share - 1.0).abs() < 0.1, "{sum} of a lane that is idle for {idle_share}");
            }
        }
    }

    #[test]
    fn long_steps_get_no_more_than_short_ones() {
        let [short, long] = shares(0.4, [1, 30]);
        assert!((short / long - 1.0).abs() < 0.2, "{short} and {long}");
    }

    #[test]
    fn steps_that_come_in_a_burst_are_one_job() {
        let slack = Slack::default();
        let rest = |after, bytes| slack.rest_after_bytes(Moment(0), after, bytes, 1000);
        let end = [1; 99].into_iter().chain([901]).fold(Moment(0), rest);
        assert!(((end - Moment(0)).as_secs_f32() - 1.0).abs() < 0.01);
    }

    #[test]
    fn a_rest_that_begins_on_a_full_and_crowded_lane_soon_ends() {
        let slack = Slack::default();
        slack.set_idle_share(0.0);
        let ends = (1..=10).map(|job| slack.rest_after_bytes(Moment(job), Moment(0), 300, 1000));
        assert!(ends.max().unwrap() < Moment(0) + Duration::from_millis(1400));
    }

    #[test]
    fn a_pace_slows_down_on_a_full_lane_but_never_speeds_up() {
        let rest_ms = |idle_share| {
            let slack = Slack::default();
            slack.set_idle_share(idle_share);
            ((slack.rest_after_bytes(Moment(0), Moment(0), 100, 1000) - Moment(0)).as_secs_f32() * 1000.0).round()
        };
        assert_eq!([1.0, 0.4, 0.25, 0.0].map(rest_ms), [100.0, 100.0, 200.0, 640.0]);
    }
}
