//! A timer as it is stored, and when it fires next.

use std::ops::Range;

use loom_protocol::{Encoding, Payload};
use serde::{Deserialize, Serialize};

use super::Record;
use crate::lifetime::SLIGHT_MS;
use crate::message::EventFacts;
use crate::replay::Replay;

/// Up to so many failed periods are told at once, so that a slow timer has made them up one period after a fix.
const FEW_PERIODS: u64 = 16;

/// A durable timer of a context.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timer {
    /// When it fires next, in Unix ms.
    pub due: u64,
    /// If it repeats, after how many ms.
    pub every: Option<u64>,
    /// The context's method to run.
    pub method: String,
    /// Its arguments.
    pub args: Payload,
    /// If it was set to wait while another clock was far ahead of the event's: the start and the end of that wait by
    /// the other clock. Should that one prove right, the time will jump to the start, and the timer must wait on.
    pub by_later_clock: Option<Range<u64>>,
    /// If it repeats, whether it fires for each period that it has missed. Otherwise it skips them.
    pub never_skips: bool,
    /// If it repeats, the periods of events that failed, which later events are told as missed.
    pub failed_periods: u64,
    /// The most of those that its next event is told, if a handler may have failed because they were so many.
    pub most_told: Option<u64>,
    /// Set if it may have fired before its context was restored.
    pub replay: Option<Box<Replay>>,
}

impl Record<'_> for Timer {}

fn has_begun(wait: &Range<u64>, ms: u64) -> bool {
    ms.saturating_add(SLIGHT_MS) >= wait.start
}

impl Timer {
    /// A timer that runs `method` once, with these arguments in MessagePack.
    pub fn once(due: u64, method: &str, args: Vec<u8>) -> Self {
        Self {
            due,
            every: None,
            method: method.into(),
            args: Payload { encoding: Encoding::Binary, bytes: args },
            by_later_clock: None,
            never_skips: false,
            failed_periods: 0,
            most_told: None,
            replay: None,
        }
    }

    /// Makes it due `wait_ms` after the event, whichever clock is right.
    pub fn wait(&mut self, event: &EventFacts, wait_ms: u64) {
        let later = event.time_ms.saturating_add(event.maybe_later_ms);
        if event.maybe_later_ms <= SLIGHT_MS {
            self.due = later.saturating_add(wait_ms);
        } else {
            self.due = event.time_ms.saturating_add(wait_ms);
            self.by_later_clock = Some(later..later.saturating_add(wait_ms));
        }
    }

    /// Whether it has come due at this event only because the clock that it was set by was behind. If so, it is
    /// corrected. Whatever the clocks say, at least `waited_ms` of its wait have passed.
    pub fn correct(&mut self, event: &EventFacts, waited_ms: u64) -> bool {
        let Some(wait) = self.by_later_clock.clone() else { return false };
        let has_begun = |ms: u64| has_begun(&wait, ms);
        let later = event.time_ms.saturating_add(event.maybe_later_ms);
        let left_ms = if has_begun(event.time_ms) {
            wait.end.saturating_sub(event.time_ms)
        } else if has_begun(later) && later < wait.end {
            // The earlier clock has jumped, but is still behind. By the other, this much of the wait is left.
            wait.end - later
        } else {
            return false;
        };
        let most_left_ms = wait.end.saturating_sub(wait.start).saturating_sub(waited_ms);
        if has_begun(event.time_ms) && left_ms <= most_left_ms {
            (self.due, self.by_later_clock) = (wait.end, None);
            return true;
        }
        if most_left_ms == 0 {
            // The next period counts from now. Where it will keep no wait by the later clock, it must go by that one.
            self.due = if event.maybe_later_ms <= SLIGHT_MS { later.min(wait.end) } else { event.time_ms };
            return false;
        }
        self.due = event.time_ms.saturating_add(left_ms.min(most_left_ms));
        true
    }

    /// How many periods its event is told as missed: those that it skips, and those whose events failed.
    pub fn missed_periods(&self, reached_ms: u64, later_ms: u64) -> u64 {
        self.skipped_periods(reached_ms, later_ms).saturating_add(self.failed_periods_told())
    }

    fn failed_periods_told(&self) -> u64 {
        self.failed_periods.min(self.most_told.unwrap_or(u64::MAX))
    }

    /// How many periods it skips if it fires at `reached_ms`. That must be a time which has certainly been reached, or a
    /// clock that is wrongly ahead would silence the timer for as long as its error. Nor does it skip more than have
    /// passed by the later clock, which shows `later_ms`, since the earlier one may have jumped.
    fn skipped_periods(&self, reached_ms: u64, later_ms: u64) -> u64 {
        let Some(every) = self.every.filter(|_| !self.never_skips) else { return 0 };
        let wait = self.by_later_clock.as_ref().filter(|wait| has_begun(wait, later_ms));
        let by_later_clock = wait.map(|wait| later_ms.saturating_sub(wait.end));
        reached_ms.saturating_sub(self.due).min(by_later_clock.unwrap_or(u64::MAX)) / every.max(1)
    }

    /// What is left of it once it has fired at this event.
    pub fn next(self, event: &EventFacts) -> Option<Self> {
        let every = self.every?.max(1);
        let skipped_ms = every.saturating_mul(event.missed_periods.saturating_sub(self.failed_periods_told()));
        let period_after =
            |due: u64| due.saturating_add(skipped_ms)..due.saturating_add(skipped_ms).saturating_add(every);
        let wait = self.by_later_clock.as_ref().filter(|_| event.maybe_later_ms > SLIGHT_MS);
        let by_later_clock = wait.map(|wait| period_after(wait.end));
        let failed_periods = self.failed_periods - self.failed_periods_told();
        // It outlasts the event that is told the last part, since that may fail too.
        let most_told =
            self.most_told.filter(|_| self.failed_periods > 0).map(|most| most.saturating_add(most / 2 + 1));
        let due = period_after(self.due).end;
        let replay = self.replay.as_ref().and_then(|replay| replay.after(due - self.due));
        Some(Self { due, by_later_clock, failed_periods, most_told, replay, ..self })
    }

    /// Gives the [`next`](Self::next) timer back the periods of an event that has failed.
    ///
    /// A handler that works through each period may have passed a limit, and would pass it for good if it were told ever
    /// more. So the next event is told half as many. One that fails with none has another cause, and all are tried again.
    pub fn after_failure(self, event: &EventFacts) -> Self {
        let failed_periods = self.failed_periods.saturating_add(event.missed_periods).saturating_add(1);
        let is_in_parts = event.missed_periods > 0 && (failed_periods > FEW_PERIODS || self.most_told.is_some());
        Self { failed_periods, most_told: is_in_parts.then_some(event.missed_periods / 2), ..self }
    }
}
