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
    pause_ends: HashMap<CallKey, Moment>,
    /// In the order in which they were declined. Some have come back already.
    in_order: VecDeque<(CallKey, Moment)>,
}

impl DeclinedCalls {
    pub(super) fn is_empty(&self) -> bool {
        self.in_order.is_empty()
    }

    /// A call that comes back too soon keeps its first pause.
    pub(super) fn note(&mut self, call: CallKey, pause_ends: Moment) {
        if self.pause_ends.contains_key(&call) {
            return;
        }
        if self.in_order.len() == MAX_KEPT {
            self.forget_first();
        }
        self.pause_ends.insert(call, pause_ends);
        self.in_order.push_back((call, pause_ends));
    }

    /// Whether the call was declined and has waited out its pause. That counts once.
    pub(super) fn take_if_paused(&mut self, call: CallKey, now: Moment) -> bool {
        self.pause_ends.get(&call).is_some_and(|&ends| ends <= now) && self.pause_ends.remove(&call).is_some()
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
        if self.pause_ends.get(&call) == Some(&ends) {
            self.pause_ends.remove(&call);
        }
    }
}
