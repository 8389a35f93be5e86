//! Forecasts how long calls wait for room in the log.
//!
//! The [meter](super::meter) knows only what calls cost the lane. While commits are slow, they wait far longer than that.

use std::time::Duration;

/// The past counts half once the queue has stood for this long.
const HALVED_AT: Duration = Duration::from_secs(1);

/// What has happened since the queue was last empty.
#[derive(Default)]
pub(super) struct Stall {
    /// How much longer it has stood without room in the log than with it.
    stood: Duration,
    /// The expected cost of the calls that have left it meanwhile.
    drained: Duration,
}

impl Stall {
    /// The queue has stood for so much longer.
    #[inline]
    pub(super) fn note_time(&mut self, elapsed: Duration, log_had_room: bool) {
        self.stood = if log_had_room { self.stood.saturating_sub(elapsed) } else { self.stood + elapsed };
        if self.stood.is_zero() {
            self.drained = Duration::ZERO;
        } else if self.stood > HALVED_AT {
            self.stood /= 2;
            self.drained /= 2;
        }
    }

    #[inline]
    pub(super) fn note_drained(&mut self, work: Duration) {
        self.drained += work;
    }

    pub(super) fn is_stalled(&self) -> bool {
        !self.stood.is_zero()
    }

    /// How long so much `work` waits, in a queue that has `all`. Until some has left, all is taken to need as long again.
    pub(super) fn wait_for(&self, work: Duration, all: Duration) -> Duration {
        let drained = if self.drained.is_zero() { all } else { self.drained };
        Duration::try_from_secs_f64(self.stood.as_secs_f64() * work.div_duration_f64(drained)).unwrap_or_default()
    }
}

#[test]
fn a_queue_that_waits_for_commits_is_as_long_as_its_pace_says() {
    let (mut stall, ms) = (Stall::default(), Duration::from_millis);
    stall.note_time(ms(125), false);
    assert_eq!(stall.wait_for(ms(8), ms(8)), ms(125));
    stall.note_drained(ms(2));
    assert_eq!(stall.wait_for(ms(8), ms(8)), ms(500));
    stall.note_time(ms(125), true);
    assert_eq!(stall.wait_for(ms(8), ms(8)), Duration::ZERO);
}
