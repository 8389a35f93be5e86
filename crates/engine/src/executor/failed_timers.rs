//! What becomes of a timer whose handler fails, so that a bug in the application loses none of its work.
//!
//! A timer that fires once becomes a dead letter to its own context, or stays set if that has no room for another.
//! A repeating timer goes on, and a later event is told of the period as missed.

use loom_pages::Write;
use loom_protocol::Rejection;

use crate::background::{FollowUp, Timer, TimerEntry};
use crate::job::{Job, Origin};
use crate::limits;
use crate::parts::Parts;
use crate::state::layout::{DEAD_LETTER_TALLY, DeadLetterTally, decode, encode};
use crate::state::{Slot, State};

/// Whether the job is a timer's, has failed, and could not be kept. The run has spent the timer, and not yet committed.
pub(super) fn must_stay_set(state: &State, job: &Job, slot: Slot, why: &Rejection) -> bool {
    let (Origin::Timer(entry), cells) = (&job.origin, &state.pages[slot].cells) else { return false };
    why.code == "handler_failed"
        && cells.get(&entry.cell()).is_none()
        && DeadLetterTally::from_cell(cells.get(DEAD_LETTER_TALLY)).bytes >= limits::DEAD_LETTER_BYTES
}

/// Keeps the work of a failed timer, in the batch that has spent it.
pub(super) fn keep(parts: &mut Parts, job: &Job, slot: Slot, entry: &TimerEntry, why: &Rejection) {
    let (core, key) = (&mut parts.core, entry.cell());
    match core.state.pages[slot].cells.get(&key) {
        Some(next) => {
            let next: Timer = decode(next).expect("the run has just set this timer");
            core.state.write(slot, Write::Put(&key, &encode(&next.after_failure(&job.facts))));
        }
        None => {
            let event = FollowUp { to: job.to.clone(), method: job.method.to_string(), args: job.args.clone() };
            parts.background.dead_letters.keep_timer(
                core,
                slot,
                entry.name(),
                event,
                job.facts.replay.clone(),
                why.clone(),
            );
        }
    }
}
