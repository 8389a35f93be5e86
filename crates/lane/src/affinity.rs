//! Finds the lane that a connection had better be on, from the replies that it gets (`docs/internals/flow-control.md`).
//!
//! One other lane is the *candidate*. Its replies add to its lead, this lane's take twice as much away, and those of any third
//! lane as much. So the lead keeps growing only while the candidate serves most of the calls that this node serves, and over
//! twice as many as this lane does. After a handover the same traffic is far from causing another.

use std::time::Duration;

use loom_protocol::{Outcome, Reply};
use loom_units::Moment;

/// A candidate must have led for this long without a break. Replies come in batches, so a short lead means nothing.
const FIRST_PATIENCE: Duration = Duration::from_millis(500);
/// The patience doubles with each handover, or try at one, that comes within so many times the patience of the last.
const SETTLED_AFTER: u32 = 8;
const MAX_PATIENCE: Duration = Duration::from_secs(32);
const MIN_LEAD: u32 = 4;
/// With this many calls a second, a connection's hops cost the candidate more than its socket would.
const DENSE_RATE: f32 = 4000.0;

/// What a driver keeps with each connection that may be handed to another lane.
#[derive(Debug)]
pub struct Affinity {
    candidate: u8,
    lead: u32,
    leads_since: Moment,
    patience: Duration,
    settled_at: Moment,
}

impl Default for Affinity {
    fn default() -> Self {
        Self { candidate: 0, lead: 0, leads_since: Moment(0), patience: FIRST_PATIENCE, settled_at: Moment(0) }
    }
}

impl Affinity {
    /// Returns the lane to which the connection should now be handed. A lane that `is_busy` takes no sparse connection.
    #[inline]
    pub fn note_reply(&mut self, now: Moment, reply: &Reply, is_busy: impl FnOnce(u8) -> bool) -> Option<u8> {
        if reply.via.is_some() || matches!(reply.outcome, Outcome::Error(_)) {
            return None;
        }
        match reply.lane {
            None => self.lead = self.lead.saturating_sub(2),
            Some(lane) if self.lead == 0 => *self = Self { candidate: lane, lead: 1, leads_since: now, ..*self },
            Some(lane) if lane != self.candidate => self.lead -= 1,
            Some(_) => {
                self.lead = self.lead.saturating_add(1);
                if self.lead >= MIN_LEAD && now - self.leads_since >= self.patience {
                    return self.elect(now, is_busy);
                }
            }
        }
        None
    }

    fn elect(&mut self, now: Moment, is_busy: impl FnOnce(u8) -> bool) -> Option<u8> {
        let rate = std::mem::take(&mut self.lead) as f32 / (now - self.leads_since).as_secs_f32();
        if rate < DENSE_RATE && is_busy(self.candidate) {
            return None;
        }
        self.patience = if now < self.settled_at { (2 * self.patience).min(MAX_PATIENCE) } else { FIRST_PATIENCE };
        self.settled_at = now + SETTLED_AFTER * self.patience;
        Some(self.candidate)
    }
}

#[cfg(test)]
mod tests {
    use loom_protocol::{Encoding, Payload, Stamp};

    use super::*;

    /// Plays a minute of 1,000 replies a second on a connection that starts on lane 0. Returns where it is handed.
    fn handovers(serving_lane: impl Fn(u64) -> u8, is_busy: bool) -> Vec<u8> {
        let (mut affinity, mut lanes) = (Affinity::default(), Vec::new());
        let outcome = Outcome::Ok(Stamp::default(), Payload::empty_object(Encoding::Binary));
        let mut reply =
            Reply { client: "c".into(), seq: 1, outcome, via: None, lane: None, stages: None, window: None };
        for ms in 0..60_000 {
            reply.lane = Some(serving_lane(ms)).filter(|lane| lane != lanes.last().unwrap_or(&0));
            lanes.extend(affinity.note_reply(Moment(ms * 1_000_000), &reply, |_| is_busy));
        }
        lanes
    }

    #[test]
    fn a_connection_goes_once_to_the_lane_that_serves_most_of_its_calls() {
        let mostly_two = |ms| [2, 2, 2, 0, 2, 2, 1, 2][ms as usize / 20 % 8];
        assert_eq!(handovers(mostly_two, false), [2]);
        assert_eq!(handovers(mostly_two, true), [0; 0]);
    }

    #[test]
    fn evenly_spread_calls_hand_it_nowhere_and_swinging_ones_seldom() {
        for lanes in 2..8 {
            assert_eq!(handovers(|ms| (ms / 100 % lanes) as u8, false), [0; 0]);
        }
        assert!(handovers(|ms| (ms / 1500 % 2) as u8, false).len() <= 3);
    }
}
