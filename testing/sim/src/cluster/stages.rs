//! Checks that a reply's stages add up to the time for which its lane had the call.

use std::collections::VecDeque;
use std::time::Duration;

use loom_lane::{ConnectionId, Tuning};
use loom_protocol::backup::RESTORE;
use loom_protocol::timing::Stages;
use loom_protocol::{Call, Caller, Outcome, Reply};
use loom_units::{HashMap, Moment};

/// A lane that has had more slow calls than this within a second explains only some, as the manual says.
const MOST_EXPLAINED: usize = 2000;

/// When one lane was given each call, by the simulator's own account. A client may send a call many times.
pub(crate) struct StageCheck {
    slow_micros: u64,
    stopwatch: Option<fn() -> Moment>,
    arrivals: HashMap<(ConnectionId, Box<str>, u64), Vec<Moment>>,
    /// When it has answered the slow calls of the last second.
    slow_replies: VecDeque<Moment>,
}

impl StageCheck {
    pub(super) fn new(tuning: &Tuning) -> Self {
        Self {
            slow_micros: tuning.slow_call.as_micros() as u64,
            stopwatch: tuning.stopwatch,
            arrivals: HashMap::default(),
            slow_replies: VecDeque::new(),
        }
    }

    /// How far the turn has come that `began` then, if the lane can tell.
    pub(super) fn time_within(&self, began: Moment) -> Moment {
        self.stopwatch.map_or(began, |stopwatch| stopwatch())
    }

    /// The reads of a backup are an operator's business, and are not explained.
    pub(super) fn note_call(&mut self, now: Moment, connection: ConnectionId, caller: &Caller, call: &Call) {
        if loom_engine::admit_backup_event(caller, &call.event).is_some() && !call.event.starts_with(RESTORE) {
            return;
        }
        self.arrivals.entry((connection, call.client.as_str().into(), call.seq)).or_default().push(now);
    }

    /// Only an error, the answer to a repeat, or that to a call which was not slow, or was one of very many, may come without stages.
    pub(super) fn check_reply(&mut self, now: Moment, connection: ConnectionId, reply: &Reply) -> Result<(), String> {
        let arrivals =
            self.arrivals.get(&(connection, reply.client.as_str().into(), reply.seq)).map_or(&[][..], Vec::as_slice);
        let latencies: Vec<u64> = arrivals.iter().map(|arrived| now.0 / 1000 - arrived.0 / 1000).collect();
        while self.slow_replies.pop_front_if(|then| now - *then > Duration::from_secs(1)).is_some() {}
        let is_slow = latencies.last().is_some_and(|&micros| micros >= self.slow_micros);
        self.slow_replies.extend(is_slow.then_some(now));
        let adds_up = match reply.stages.as_deref().map(Stages::micros) {
            Some(micros) => latencies.contains(&micros),
            None => {
                matches!(reply.outcome, Outcome::Error(_))
                    || arrivals.len() != 1
                    || !is_slow
                    || self.slow_replies.len() > MOST_EXPLAINED
            }
        };
        if adds_up { Ok(()) } else { Err(format!("the call was open for one of {latencies:?} µs, but got {reply:?}")) }
    }
}
