//! Forecasts how long calls wait for room in the log.
//!
//! The [meter](super::cost_meter) knows only what calls cost the lane. While commits are slow, they wait far longer than that.

use std::time::Duration;

/// The past counts half once the queue has stood for this long.
const HALVED_AT: Duration = Duration::from_secs(1);
/// The calls that started before the log ran out of room count half after this long. They are what it is busy with.
const EARLIER_HALVED_AT: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Stall {
    /// How much longer the queue has stood without room in the log than with it, since it was last empty.
    stood: Duration,
    /// The expected cost of the calls that have started in that time, and just before.
    started: Duration,
    /// How long that has been gathered without a stall.
    unstalled: Duration,
}

impl Stall {
    /// So much time has passed, for some of which there may have been a queue that `stood`.
    #[inline]
    pub(super) fn note_time(&mut self, elapsed: Duration, stood: Option<Duration>, log_had_capacity: bool) {
        self.stood = match stood {
            None => Duration::ZERO,
            Some(stood) if log_had_capacity => self.stood.saturating_sub(stood),
            Some(stood) => self.stood + stood,
        };
        if self.stood.is_zero() {
            self.unstalled += elapsed;
        }
        if self.stood > HALVED_AT || self.unstalled > EARLIER_HALVED_AT {
            *self = Self { stood: self.stood / 2, started: self.started / 2, unstalled: Duration::ZERO };
        }
    }

    #[inline]
    pub(super) fn note_start(&mut self, work: Duration) {
        self.started += work;
    }

    pub(super) fn is_stalled(&self) -> bool {
        !self.stood.is_zero()
    }

    /// How long so much `work` waits for the log, in a queue that has `all`. If none has started, all needs as long again.
    pub(super) fn wait_for(&self, work: Duration, all: Duration) -> Duration {
        let started = if self.started.is_zero() { all } else { self.started };
        let seconds = self.stood.as_secs_f64() * work.div_duration_f64(started);
        Duration::try_from_secs_f64(seconds).unwrap_or_default()
    }
}

#[test]
fn a_queue_that_waits_for_commits_is_as_long_as_its_pace_says() {
    let (mut stall, ms) = (Stall::default(), Duration::from_millis);
    stall.note_time(ms(125), Some(ms(125)), false);
    assert_eq!(stall.wait_for(ms(8), ms(8)), ms(125));
    stall.note_start(ms(2));
    assert_eq!(stall.wait_for(ms(8), ms(8)), ms(500));
    stall.note_time(ms(125), Some(ms(125)), true);
    assert_eq!(stall.wait_for(ms(8), ms(8)), Duration::ZERO);
}
