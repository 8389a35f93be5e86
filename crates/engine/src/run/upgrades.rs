//! A context's upgrade, which runs within whichever event meets it first.
//!
//! The conversion of a large context would pass that event's limits, and nothing could then read the context again. So it takes
//! one lock on all the state, and what it does there is held to the context's size instead.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use super::{Interrupt, Run, Scope, steps_for};
use crate::limits;
use crate::message::{Failure, Writing};
use crate::state::layout::{RECORD_POINTER, STATE};
use crate::state::{Slot, Usage};

/// The most that the framing of a write adds to a log entry.
const FRAMING_BYTES: usize = 12;

/// The upgrade of a large context, while it runs.
#[derive(Clone, Copy)]
pub(super) struct Conversion {
    slot: Slot,
    steps_left: usize,
}

impl Scope {
    /// Runs `body`, which brings stored state up to date and so may write even in a read-only event. Such an event
    /// first starts over as one that takes locks, since a snapshot could not hold the writes.
    pub fn upgrade(&self, body: impl FnOnce()) {
        let (mut run, slot) = self.own_page();
        if run.footprint.writing == Writing::Never && !run.job.facts.upgrades {
            run.interrupt(Interrupt::Failed(Failure::Outdated));
        }
        let before = (run.footprint.writing, run.is_quiet, run.conversion);
        let bytes = run.state.pages[slot].cells.bytes_before(RECORD_POINTER);
        if bytes >= limits::LARGE_UPGRADE_BYTES {
            run.access(slot, STATE, Usage::WriteAll);
            (run.is_quiet, run.conversion) = (false, Some(Conversion { slot, steps_left: bytes }));
        }
        run.footprint.writing = Writing::Allowed;
        drop(run);
        let result = catch_unwind(AssertUnwindSafe(|| {
            let was_empty_root = self.is_empty_root();
            self.repeat(self.take_replay_of_upgrade(), || self.upgrade_with_tables(body));
            if was_empty_root {
                self.mark_pristine();
            }
        }));
        {
            let run = &mut *self.run();
            (run.footprint.writing, run.is_quiet, run.conversion) = before;
        }
        result.unwrap_or_else(|unwinding| resume_unwind(unwinding));
    }
}

impl Run {
    /// Whether the cell belongs to the state that is being converted.
    #[inline]
    pub(super) fn converts(&self, slot: Slot, key: &[u8]) -> bool {
        self.conversion.is_some_and(|conversion| conversion.slot == slot) && key.starts_with(STATE)
    }

    /// Counts the latest step, which has named so many bytes, against the conversion instead of the event, while that has any left.
    #[cold]
    pub(super) fn count_for_conversion(&mut self, bytes: usize) {
        let conversion = self.conversion.as_mut().expect("a conversion is under way");
        let steps = steps_for(bytes).min(conversion.steps_left).min(self.footprint.spent.steps);
        conversion.steps_left -= steps;
        self.footprint.spent.steps -= steps;
        self.converted_steps += steps;
        self.show_progress();
    }

    /// Counts a write of so many `bytes` to a page that had `before`.
    #[cold]
    pub(super) fn charge_converted(&mut self, slot: Slot, before: usize, bytes: usize) {
        let (cells, most) = (&self.state.pages[slot].cells, limits::UPGRADED_STATE_BYTES);
        let fits = cells.bytes() <= before.max(most) || cells.bytes_before(RECORD_POINTER) <= most;
        self.check_total(fits, "UPGRADED_STATE_BYTES");
        self.footprint.spent.converted_bytes += bytes + FRAMING_BYTES;
        self.check_total(self.footprint.spent.logged_bytes() <= limits::LOGGED_BYTES, "LOGGED_BYTES");
    }
}
