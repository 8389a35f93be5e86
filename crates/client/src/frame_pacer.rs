//! When a busy connection's next frame leaves.
//!
//! A frame costs both ends a system call and a packet, whatever is in it, and a busy lane reads its sockets only every few
//! milliseconds. So a frame waits for company, for a small part of the time that its calls will take anyway. That needs no
//! estimate of latency, since the calls in flight are those that were made in one round trip.

use std::time::Duration;

use loom_units::Moment;

/// A frame leaves once it has this part of its connection's unanswered calls. So with no more than these, none ever waits.
const FRAMES_IN_FLIGHT: u32 = 3;
/// Beside so many calls, the frame itself costs little.
const AMPLE_CALLS: u32 = 32;
const MAX_GAP: Duration = Duration::from_millis(3);

/// Paces the frames of one connection.
///
/// ```
/// use loom_client::{FramePacer, Moment};
///
/// let mut pacer = FramePacer::default();
/// assert!(pacer.releases(Moment(0), 1, 1), "a lone call leaves at once");
/// assert!(!pacer.releases(Moment(0), 1, 20), "one among many waits for more");
/// ```
#[derive(Clone, Debug, Default)]
pub struct FramePacer {
    last_release: Moment,
}

impl FramePacer {
    /// Whether a frame of so many `calls` leaves now. They are among the connection's `unanswered` ones.
    #[inline]
    pub fn releases(&mut self, now: Moment, calls: u32, unanswered: u32) -> bool {
        let waits =
            (1..AMPLE_CALLS.min(unanswered / FRAMES_IN_FLIGHT)).contains(&calls) && now - self.last_release < MAX_GAP;
        if !waits {
            self.last_release = now;
        }
        !waits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many frames a second's calls take, if each is answered after so many milliseconds.
    fn frames(calls_a_second: u32, latency_ms: u32) -> u32 {
        let (mut pacer, mut now, mut calls, mut frames) = (FramePacer::default(), Moment(0), 0, 0);
        for _ in 0..calls_a_second {
            now = now + Duration::from_secs(1) / calls_a_second;
            calls += 1;
            if pacer.releases(now, calls, calls + calls_a_second * latency_ms / 1000) {
                (calls, frames) = (0, frames + 1);
            }
        }
        frames
    }

    #[test]
    fn a_frame_waits_for_a_part_of_the_latency_within_bounds() {
        assert_eq!(frames(1000, 3), 1000);
        assert_eq!(frames(4000, 4), 571);
        assert_eq!(frames(4000, 100), 333);
        assert_eq!(frames(64_000, 100), 2000);
    }
}
