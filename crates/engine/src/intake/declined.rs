//! The calls that the shard has lately declined, so that one which comes back after its pause passes the new ones.
//!
//! A gateway sees to that for a call that comes again on the same connection. This is for those that come over HTTP, or at
//! another node. A call is known by its caller and its id, so a client can't claim a wait that it has not had.

use std::collections::VecDeque;
use std::time::Duration;

use loom_units::{HashMap, Moment};

use super::queue::CallKey;

/// More than are declined within the longest pause, at the rate at which pauses let clients come back.
const MAX_KEPT: usize = 100_000;

#[derive(Default)]
pub(super) struct DeclinedCalls {
    calls: HashMap<CallKey, Declined>,
    /// In the order in which they were declined. Some have come back already.
    in_order: VecDeque<(CallKey, Moment)>,
}

struct Declined {
    /// When it was first declined.
    since: Moment,
    pause_ends: Moment,
    has_come_back: bool,
}

impl DeclinedCalls {
    pub(super) fn is_empty(&self) -> bool {
        self.in_order.is_empty()
    }

    /// A call that comes back too soon keeps its first pause.
    pub(super) fn note(&mut self, call: CallKey, now: Moment, pause: Duration) {
        let since = match self.calls.get(&call) {
            Some(earlier) if !earlier.has_come_back => return,
            earlier => earlier.map_or(now, |it| it.since),
        };
        if self.in_order.len() == MAX_KEPT {
            self.forget_first();
        }
        self.calls.insert(call, Declined { since, pause_ends: now + pause, has_come_back: false });
        self.in_order.push_back((call, now + pause));
    }

    /// How long ago the call was first declined, if it has waited out its latest pause. Each pause counts once.
    pub(super) fn take_if_paused(&mut self, call: CallKey, now: Moment) -> Option<Duration> {
        let call = self.calls.get_mut(&call).filter(|it| it.pause_ends <= now && !it.has_come_back)?;
        call.has_come_back = true;
        Some(now - call.since)
    }

    /// Forgets the calls that have not come back within `patience` of the ends of their pauses.
    pub(super) fn forget_old(&mut self, now: Moment, patience: Duration) {
        while self.in_order.front().is_some_and(|&(_, ends)| now - ends > patience) {
            self.forget_first();
        }
        if self.is_empty() {
            *self = Self::default();
        }
    }

    fn forget_first(&mut self) {
        let (call, ends) = self.in_order.pop_front().expect("there is a call to forget");
        if self.calls.get(&call).is_some_and(|it| it.pause_ends == ends) {
            self.calls.remove(&call);
        }
    }
}

#[test]
fn a_call_that_is_declined_again_and_again_counts_its_whole_wait() {
    let (mut declined, pause) = (DeclinedCalls::default(), Duration::from_secs(2));
    for round in 0..8 {
        let now = Moment(0) + pause * round;
        declined.note((1, 1), now, pause);
        declined.forget_old(now + pause, Duration::from_secs(5));
        assert_eq!(declined.take_if_paused((1, 1), now), None);
        assert_eq!(declined.take_if_paused((1, 1), now + pause), Some(pause * (round + 1)));
        assert_eq!(declined.take_if_paused((1, 1), now + pause), None);
    }
}
