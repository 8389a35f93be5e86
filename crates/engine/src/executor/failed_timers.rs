//! What becomes of a timer whose event Loom rejects, as when its handler fails or calls a missing context, so that a bug in the
//! application loses none of its work.
//!
//! A timer that fires once becomes a dead letter to its own context, or stays set if that has no room for another.
//! A repeating timer goes on, and a later event is told of the period as missed. One that never skips stays at that period.
//! A visit's timer leaves a dead letter too, and has the visit [end](OUST) without its handler.

use loom_pages::Write;
use loom_protocol::Rejection;
use loom_protocol::visit::{OUST, ticket_of_timer};

use crate::addressee::{Addressee, Journey};
use crate::background::TimerEntry;
use crate::job::{Job, Origin};
use crate::limits;
use crate::parts::Parts;
use crate::records::{DeadLetterTally, FollowUp, Pending, Record, Ties, Timer};
use crate::state::{Slot, State};

/// Why the job's timer must be tried again, if it has one and Loom has rejected its event. The run has spent the timer, and not yet committed.
pub(super) fn reason_to_stay(state: &State, job: &Job, slot: Slot) -> Option<&'static str> {
    let (Origin::Timer(entry), page) = (&job.origin, state.records(slot)) else { return None };
    match page.read::<Timer>(&entry.cell()) {
        Some(next) => next.never_skips.then_some("its timer skips no period"),
        None => (DeadLetterTally::of(page).bytes >= limits::DEAD_LETTER_BYTES)
            .then_some("its context has too many dead letters"),
    }
}

/// Keeps the work of a failed timer, in the batch that has spent it.
pub(super) fn keep(parts: &mut Parts, job: &Job, slot: Slot, entry: &TimerEntry, why: &Rejection) {
    let (core, key) = (&mut parts.core, entry.cell());
    match core.state.records(slot).read::<Timer>(&key) {
        Some(next) => core.state.write(slot, Write::Put(&key, &next.after_failure(&job.facts).to_cell())),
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
            if ticket_of_timer(entry.name().as_bytes()).is_some() {
                let context = Journey::of_resident(core.state.records(slot), &job.to).map(|journey| journey.id);
                let oust = FollowUp { to: job.to.clone(), method: OUST.into(), args: job.args.clone() };
                let ties = Ties { addressee: Addressee::of(context), ..Ties::default() };
                parts.background.follow_ups.enqueue_again(core, slot, Pending::new(oust, false).tied(ties));
            }
        }
    }
}
