//! Runs the root's [`LIST_NAMES`] again and again, until the directory of names has the contexts of each kind that has become findable.
//!
//! How far that has come is the root's state. So whichever leader comes to own `/` goes on from there, or learns by one event that
//! nothing is left to do.

use std::time::Duration;

use loom_protocol::{Outcome, Path, Payload};
use loom_units::Moment;

use super::{Executor, facts_of_own_event};
use crate::builds::LIST_NAMES;
use crate::job::Origin;
use crate::message::{Address, AdminOp, JobId, ReplyTo, RequestId};
use crate::parts::Parts;

/// How long after the start of a step that has failed the next one starts.
const PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Listing {
    /// The arguments with which a step has found all to be listed.
    finished: Option<Payload>,
    step: Option<JobId>,
    next_step: Moment,
}

impl Listing {
    /// If the step does not commit, the term ends, and this goes with it.
    pub(super) fn note_step(&mut self, args: &Payload, outcome: &Outcome) {
        if let Outcome::Ok(_, result) = outcome {
            self.next_step = Moment(0);
            self.finished = (result.bytes == b"true").then(|| args.clone());
        }
    }
}

impl Executor {
    /// Starts the next step, if one is due. Returns whether another is due at once.
    #[inline]
    pub(crate) fn list_names(&mut self, parts: &mut Parts) -> bool {
        let (core, listing) = (&mut parts.core, &mut self.listing);
        let due = core.builds.names_to_list(core.kinds.is_of_earlier_release);
        let Some(args) = due.filter(|args| listing.finished.as_ref() != Some(args)) else {
            return false;
        };
        let is_running = listing.step.is_some_and(|job| self.jobs.get_mut(job).is_some());
        if is_running || core.now.moment < listing.next_step || !core.state.map.owns(&Path::root()) {
            return false;
        }
        let reply_to = ReplyTo { address: Address::Shard(core.shard), request: RequestId::default() };
        let (origin, args) = (Origin::Admin { reply_to, operation: Box::new(AdminOp::ListNames) }, args.clone());
        let facts = facts_of_own_event(core, &Path::root());
        let mut job = self.jobs.create(core, origin, facts, Path::root(), LIST_NAMES.into(), args);
        job.expires = core.now.moment + core.timeouts.overdue();
        (listing.step, listing.next_step) = (Some(job.id), core.now.moment + PAUSE);
        self.begin(parts, job);
        self.listing.next_step == Moment(0)
    }
}
