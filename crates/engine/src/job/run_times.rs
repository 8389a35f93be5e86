//! How long an event's handlers take, with the sending of what they write and return. An attempt's deadline is there to
//! find a silent shard, so it must allow for them.

use std::time::Duration;

/// A *step* is one run of a job and the calls which that run made, up to the job's next run.
#[derive(Clone, Copy, Default)]
pub(crate) struct RunTimes {
    step: Duration,
    longest_step: Duration,
    total: Duration,
}

impl RunTimes {
    /// For a branch, whose caller knows this much of the event.
    pub(crate) fn of_branch(longest_step: Duration) -> Self {
        Self { longest_step, ..Self::default() }
    }

    pub(crate) fn note_run(&mut self, took: Duration) {
        self.step = Duration::ZERO;
        self.note_callee(took);
    }

    /// Callees are added up, since they may all be on one lane.
    pub(crate) fn note_callee(&mut self, took: Duration) {
        self.step = self.step.saturating_add(took);
        self.total = self.total.saturating_add(took);
        self.longest_step = self.longest_step.max(self.step);
    }

    /// Whether the latest step is worth some trouble to spare.
    pub(crate) fn is_slow(&self) -> bool {
        self.step >= Duration::from_millis(5)
    }

    /// In any of the event's attempts so far.
    pub(crate) fn longest_step(&self) -> Duration {
        self.longest_step
    }

    /// Of all the job's runs and callees.
    pub(crate) fn total(&self) -> Duration {
        self.total
    }

    /// What to add to a wait. Twice the time covers a callee's commit, which grows with its work, and a slower run.
    pub(crate) fn attempt_timeout(&self) -> Duration {
        self.longest_step.saturating_mul(2)
    }
}
