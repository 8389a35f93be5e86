//! Measures how much time a lane has to spare, for [its background work](loom_replica::Slack).

use std::time::Duration;

use loom_gateway::timing::{Activity, Ledger};
use loom_units::Moment;

/// About one period of sealing, since a lane works and sleeps once in each.
const LOOK_EVERY: Duration = Duration::from_millis(8);
/// The share follows a change within about this time.
const MEMORY: Duration = Duration::from_millis(32);

pub(crate) struct IdleMeter {
    looked: Moment,
    /// The ledger's microseconds at that time: the idle ones, and all.
    micros: (u64, u64),
    share: f32,
}

impl IdleMeter {
    pub(crate) fn new(now: Moment) -> Self {
        Self { looked: now, micros: (0, 0), share: 1.0 }
    }

    /// The share of the last few periods in which the lane had nothing to do. Time in which it waited for its core is not idle.
    pub(crate) fn measure(&mut self, now: Moment, ledger: &Ledger) -> f32 {
        if now - self.looked >= LOOK_EVERY {
            let add = |(idle, all), (activity, micros)| {
                (idle + if activity == Activity::Idle { micros } else { 0 }, all + micros)
            };
            self.look(now, ledger.totals().parts().fold((0, 0), add));
        }
        self.share
    }

    fn look(&mut self, now: Moment, (idle, all): (u64, u64)) {
        let (earlier_idle, earlier_all) = std::mem::replace(&mut self.micros, (idle, all));
        let elapsed = (all - earlier_all) as f32;
        if elapsed > 0.0 {
            let weight = (elapsed / MEMORY.as_micros() as f32).min(1.0);
            self.share += ((idle - earlier_idle) as f32 / elapsed - self.share) * weight;
        }
        self.looked = now;
    }
}

#[test]
fn the_share_follows_a_lane_that_fills_up_and_one_that_has_slept() {
    let mut meter = IdleMeter::new(Moment(0));
    (1..=10).for_each(|look| meter.look(Moment(0), (0, look * 8000)));
    assert!(meter.share < 0.1);
    meter.look(Moment(0), (90_000, 180_000));
    assert!((meter.share - 0.9).abs() < 0.01);
}
