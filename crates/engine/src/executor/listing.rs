//! Runs the root's [`LIST_NAMES`] again and again, until the directory of names has the contexts of each kind that has become findable.
//!
//! How far that has come is the root's state. So whichever leader comes to own `/` goes on from there, or learns by one event that
//! nothing is left to do.

use std::time::Duration;

use loom_protocol::{Encoding, Outcome, Path, Payload};
use loom_units::Moment;

use super::{Executor, facts_of_own_event};
use crate::builds::{LIST_NAMES, ListingStep};
use crate::job::Origin;
use crate::message::{Address, AdminOp, JobId, ReplyTo, RequestId};
use crate::parts::Parts;

/// How long after the start of a step that has failed, or that waits, the next one starts.
const PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Listing {
    /// The arguments with which a step has found all to be listed.
    finished: Option<Payload>,
    step: Option<JobId>,
    next_step: Moment,
    /// The batch of the last step. The next waits for it, since it goes by the follow-ups that this shard has committed.
    batch: u64,
}

impl Listing {
    /// If the step does not commit, the term ends, and this goes with it.
    pub(super) fn note_step(&mut self, args: &Payload, outcome: &Outcome, batch: u64) {
        let Outcome::Ok(_, result) = outcome else { return };
        let result = Payload { encoding: Encoding::Binary, bytes: result.bytes.clone() };
        match result.to_value().expect("a step tells how far it has come") {
            ListingStep::Advanced => (self.next_step, self.batch) = (Moment(0), batch),
            ListingStep::Waiting => {}
            ListingStep::Finished => (self.next_step, self.finished) = (Moment(0), Some(args.clone())),
        }
    }
}

impl Executor {
    /// Starts the next step, if one is due.
    #[inline]
    pub(crate) fn list_names(&mut self, parts: &mut Parts) {
        let (core, listing) = (&mut parts.core, &mut self.listing);
        let due = core.builds.names_to_list();
        let Some(args) = due.filter(|args| listing.finished.as_ref() != Some(args)) else {
            return;
        };
        let is_running = listing.step.is_some_and(|job| self.jobs.get_mut(job).is_some());
        let is_early = core.now.moment < listing.next_step || core.state.log.committed < listing.batch;
        if is_running || is_early || !core.state.map.owns(&Path::root()) {
            return;
        }
        let reply_to = ReplyTo { address: Address::Shard(core.shard), request: RequestId::default() };
        let (origin, args) =
            (Origin::Admin { reply_to, operation: Box::new(AdminOp::ListNames), id: None }, args.clone());
        let facts = facts_of_own_event(core, &Path::root());
        let mut job = self.jobs.create(core, origin, facts, Path::root(), LIST_NAMES.into(), args);
        job.expires = core.now.moment + core.timeouts.overdue();
        (listing.step, listing.next_step) = (Some(job.id), core.now.moment + PAUSE);
        self.begin(parts, job);
    }
}
