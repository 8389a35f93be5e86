//! Explains a slow event from when it was due until its reply was read (`docs/monitoring.md`).
//!
//! The runner measures its own part: being late, waiting to retry, and losing connections. A slow reply brings the node's
//! part. What neither covers stays unknown, and so does the network between them, which the runner can't measure apart.

use std::collections::VecDeque;
use std::time::Duration;

use compact_str::{CompactString, ToCompactString};
use emberfall_check::Time;
use loom_protocol::timing::{Cause, Span, Stage, Stages};
use loom_protocol::{ErrorCode, Outcome, Reply};

use super::network::{Network, NodeIndex};
use crate::measure::{Effort, Histogram};

/// No node explains a quicker call, so the runner does not try to.
const SLOW: Duration = Duration::from_millis(5);
/// Stands where a node's name would, for the runner's own time.
const RUNNER: CompactString = CompactString::const_new("runner");
const MAX_FLUSHES: usize = 4096;
/// A wait that ends sooner than this may have found input that was there before.
const REAL_SLEEP: Duration = Duration::from_micros(100);

/// How long a thread's messages wait for the thread itself.
#[derive(Default)]
pub(super) struct OwnDelays {
    /// When the latest flushes had written their frames.
    flushes: VecDeque<Time>,
    last_look: Time,
    /// What is being read came no earlier than this.
    unread_since: Time,
    /// How long the thread has waited for input, in all.
    idle: Duration,
}

impl OwnDelays {
    pub(super) fn note_flush(&mut self, now: Time) {
        if self.flushes.len() == MAX_FLUSHES {
            self.flushes.pop_front();
        }
        self.flushes.push_back(now);
    }

    /// The thread has waited for input `from` then, until `deadline` at most, and is `now` to read what came.
    pub(super) fn note_look(&mut self, from: Time, deadline: Time, now: Time) {
        let woke = now.min(deadline);
        self.unread_since = if woke.since(from) >= REAL_SLEEP { woke } else { self.last_look };
        self.last_look = now;
        self.idle += woke.since(from);
    }

    /// When a message left that was made at `time`. If that is forgotten, it counts as at once.
    fn written_after(&self, time: Time) -> Time {
        match self.flushes.partition_point(|&flush| flush < time) {
            0 if self.flushes.len() == MAX_FLUSHES => time,
            at => self.flushes.get(at).copied().unwrap_or(time),
        }
    }
}

/// Picks the slow events that are explained. That costs as much as sending one, and on a busy cluster nearly all are slow.
/// So a busy thread explains those that are slower than most, and of the others a sample.
#[derive(Default)]
pub(super) struct Sampler {
    usual: Duration,
    passed_over: u64,
}

impl Sampler {
    const ONE_IN: u64 = 32;
    /// A thread is busy if so many events ended since it last adapted.
    const BUSY: u64 = 2_000;

    pub(super) fn adapt(&mut self, recent: &Histogram) {
        let usual_ms = if recent.count() >= Self::BUSY { recent.quantile_ms(0.97) } else { 0.0 };
        self.usual = Duration::from_secs_f64(usual_ms / 1000.0);
    }

    /// How many events one with this latency stands for. Zero if it is not to be explained.
    pub(super) fn weigh(&mut self, latency: Duration) -> u64 {
        if latency < SLOW {
            return 0;
        }
        if latency > self.usual {
            return 1;
        }
        self.passed_over = (self.passed_over + 1) % Self::ONE_IN;
        if self.passed_over == 0 { Self::ONE_IN } else { 0 }
    }
}

/// Tells how a thread spends its time.
pub(super) struct EffortMeter {
    at: Time,
    cpu: Duration,
    idle: Duration,
}

impl EffortMeter {
    /// Must be called on the thread that is measured.
    pub(super) fn read(now: Time, delays: &OwnDelays) -> Self {
        let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default();
        Self { at: now, cpu, idle: delays.idle }
    }

    pub(super) fn since(&self, earlier: &Self) -> Effort {
        let all = self.at.since(earlier.at).max(Duration::from_micros(1));
        let working = self.cpu.saturating_sub(earlier.cpu);
        let kept_waiting = all.saturating_sub(working + (self.idle - earlier.idle));
        Effort { working: working.div_duration_f64(all), kept_waiting: kept_waiting.div_duration_f64(all) }
    }
}

/// What an open call keeps.
pub(super) struct CallClock {
    place: Place,
    since: Time,
    /// Why it was kept at first, and for how many microseconds. In an overload most calls are.
    first_kept: Option<(Cause, u64)>,
    /// The time between those two, if it has been sent more than once.
    detours: Option<Box<Stages>>,
}

#[derive(Clone, Copy)]
enum Place {
    /// At the runner, for this cause.
    Kept(Cause),
    Sent(NodeIndex),
}

fn micros_between(from: Time, to: Time) -> u64 {
    (to.0 / 1000).saturating_sub(from.0 / 1000)
}

impl CallClock {
    /// Unless the call is sent at once, it is kept for this cause.
    pub(super) fn new(now: Time, cause: Cause) -> Self {
        Self { place: Place::Kept(cause), since: now, first_kept: None, detours: None }
    }

    /// A call that was kept is sent, on a link that leads `to` a node unless it is gone.
    pub(super) fn note_sent(&mut self, now: Time, to: Option<NodeIndex>, network: &Network) {
        self.move_on(now, to.map_or(Place::Kept(Cause::Disconnected), Place::Sent), false, false, network);
    }

    /// The call is kept for this `cause`, to be sent again. If it was on its way, it `was_lost` with its connection, or else
    /// the runner has stopped waiting for it. It `is_behind` if an earlier call of its client is open.
    pub(super) fn note_kept(&mut self, now: Time, cause: Cause, was_lost: bool, is_behind: bool, network: &Network) {
        if !matches!(self.place, Place::Kept(kept) if kept == cause) {
            self.move_on(now, Place::Kept(cause), was_lost, is_behind, network);
        }
    }

    fn move_on(&mut self, now: Time, to: Place, was_lost: bool, is_behind: bool, network: &Network) {
        let micros = micros_between(std::mem::replace(&mut self.since, now), now);
        let span = match std::mem::replace(&mut self.place, to) {
            _ if micros == 0 => return,
            Place::Kept(cause) if self.first_kept.is_none() => return self.first_kept = Some((cause, micros)),
            Place::Kept(cause) => Span::new(Stage::Client, cause, RUNNER, micros),
            Place::Sent(node) => {
                let cause = if was_lost { network.cause_of_loss(node) } else { unexplained(is_behind) };
                Span::new(Stage::Transit, cause, name_of(node, network), micros)
            }
        };
        let detours = self.detours.get_or_insert_default();
        detours.push(span);
        detours.condense();
    }

    pub(super) fn note_retryable_error(&mut self, now: Time, reply: &Reply, is_behind: bool, network: &Network) {
        if let Place::Sent(_) = self.place {
            let sending = self.explain_rest(now, Some(reply), is_behind, network);
            self.detours.get_or_insert_default().append(&sending);
            self.place = Place::Kept(Cause::Backoff);
            self.since = now;
        }
    }

    /// The stages of a call that was `due`, was `made`, and has `now` got its `reply` or been given up.
    pub(super) fn explain(&self, due: Time, made: Time, now: Time, reply: Option<&Reply>, network: &Network) -> Stages {
        let mut stages = self.explain_rest(now, reply, false, network);
        if let Some((cause, micros)) = self.first_kept {
            stages.push(Span::new(Stage::Client, cause, RUNNER, micros));
        }
        if let Some(detours) = &self.detours {
            stages.append(detours);
        }
        stages.push(Span::new(Stage::Client, Cause::Client, RUNNER, micros_between(due, made)));
        stages
    }

    fn explain_rest(&self, now: Time, reply: Option<&Reply>, is_behind: bool, network: &Network) -> Stages {
        let mut stages = Stages::default();
        let node = match self.place {
            Place::Sent(node) => node,
            Place::Kept(cause) => {
                stages.push(Span::new(Stage::Client, cause, RUNNER, micros_between(self.since, now)));
                return stages;
            }
        };
        let mut rest = Cause::Unknown;
        if let Some(reply) = reply {
            let own = &network.own_delays;
            let unsent = micros_between(self.since, own.written_after(self.since));
            stages.push(Span::new(Stage::Client, Cause::Client, RUNNER, unsent));
            match (&reply.stages, &reply.outcome) {
                (Some(at_node), _) => stages.append(at_node),
                (None, Outcome::Error(error)) if error.code == ErrorCode::Overloaded => rest = Cause::Overloaded,
                (None, _) => rest = unexplained(is_behind),
            }
            stages.push(Span::new(Stage::Unread, Cause::Client, RUNNER, micros_between(own.unread_since, now)));
        }
        let left = stages.fit(micros_between(self.since, now));
        stages.push(Span::new(Stage::Transit, rest, name_of(node, network), left));
        stages
    }
}

/// A call can't end before its client's earlier one. So while that is open, the call waits for it, wherever it is.
fn unexplained(is_behind: bool) -> Cause {
    if is_behind { Cause::EarlierCall } else { Cause::Unknown }
}

fn name_of(node: NodeIndex, network: &Network) -> CompactString {
    network.name_of(node).map(|name| name.to_compact_string()).unwrap_or_default()
}
