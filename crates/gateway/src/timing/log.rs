//! A replica's own part in a commit: from taking an entry until its disk has it.

use std::collections::VecDeque;
use std::time::Duration;

use loom_protocol::timing::{Cause, Span, Stage};
use loom_units::{LogIndex, Moment};

use super::{Receipt, Stages, Timing, micros_between};

/// A follower whose disk is stuck remembers no more appends than this.
const MAX_UNFLUSHED: usize = 1024;
/// No busy lane lets its input gather for longer.
const MAX_REST: Duration = Duration::from_micros(2500);

/// One write and flush of a node's log, as the log's thread saw it.
#[derive(Clone, Copy, Debug)]
pub struct Flush {
    /// When the write began.
    pub began: Moment,
    /// When it was durable.
    pub ended: Moment,
    /// How long the thread has waited for a core since the flush before.
    pub waited_for_core: Duration,
}

/// Stands for a flush that was not timed, and so took all the time that its entries waited.
impl Default for Flush {
    fn default() -> Self {
        Self { began: Moment(0), ended: Moment::NEVER, waited_for_core: Duration::ZERO }
    }
}

/// The appends that a follower has taken, until it has told their leader how they fared.
#[derive(Default)]
pub struct LogTimes {
    /// Each one's last index.
    unflushed: VecDeque<(LogIndex, Receipt)>,
    /// The oldest one that has been flushed since the last acknowledgement. The later ones end with it, and began later.
    flushed: Option<(Receipt, Flush)>,
}

impl LogTimes {
    pub fn note_append(&mut self, last_index: LogIndex, receipt: Receipt) {
        // Another leader's entries replace what the last one left.
        self.unflushed.pop_back_if(|(index, _)| *index > last_index);
        while self.unflushed.pop_front_if(|(_, earlier)| earlier.from != receipt.from).is_some() {}
        if self.unflushed.len() < MAX_UNFLUSHED {
            self.unflushed.push_back((last_index, receipt));
        }
    }

    pub fn note_flush(&mut self, flushed_index: LogIndex, flush: Flush) {
        while let Some((_, receipt)) = self.unflushed.pop_front_if(|(index, _)| *index <= flushed_index) {
            self.flushed.get_or_insert((receipt, flush));
        }
    }

    /// What to send with an acknowledgement, if it is the first since a flush.
    pub fn take_stages(&mut self, timing: &Timing) -> Option<Stages> {
        let (receipt, flush) = self.flushed.take()?;
        let mut stages = Stages::with_spare_capacity();
        timing.explain_receipt(&mut stages, &receipt);
        explain_flush(timing, &mut stages, receipt.at, flush, timing.turn_began);
        stages.condense();
        Some(stages)
    }
}

/// Adds the time from when this lane `took` an entry, through the flush that made it durable, `until` a later moment.
pub(super) fn explain_flush(timing: &Timing, stages: &mut Stages, took: Moment, flush: Flush, until: Moment) {
    let until = until.max(took);
    let submitted = timing.ledger.end_of_turn_at(took).clamp(took, until);
    let began = flush.began.clamp(submitted, until);
    let ended = flush.ended.clamp(began, until);
    let queue = micros_between(submitted, began);
    let write = micros_between(began, ended);
    // The thread needs a core first of all to wake up, which is part of the wait in its queue.
    let core = (flush.waited_for_core.as_micros() as u64).min(queue + write);
    let core_in_queue = core.min(queue);

    timing.explain(stages, Stage::Replicating, took, submitted);
    for (cause, micros) in
        [(Cause::LogQueue, queue - core_in_queue), (Cause::Core, core), (Cause::Flush, write - (core - core_in_queue))]
    {
        stages.push(Span::new(Stage::Replicating, cause, timing.me, micros));
    }
    // A lane that is asleep when the flush ends has yet to be woken, or to end its rest.
    for (activity, micros) in timing.ledger.between(ended, until).parts() {
        let asleep = if Duration::from_micros(micros) <= MAX_REST { Cause::Pacing } else { Cause::Paused };
        stages.push(Span::new(Stage::Replicating, activity.cause().unwrap_or(asleep), timing.me, micros));
    }
}
