//! Ends the wait of work whose method this build lacks, or whose arguments it can't read, once no other build is to be expected.
//!
//! The work is not used up: it becomes a dead letter or a parked task. A repeating timer holds nothing up, and goes on waiting.

use loom_protocol::Rejection;

use crate::builds::is_denial;
use crate::core::Core;
use crate::job::{Job, Origin};
use crate::message::Failure;
use crate::records::METHOD_REMOVED;
use crate::state::Slot;

/// Turns the failure of such a job's run into a rejection. That run has not been undone yet.
#[cold]
pub(super) fn give_up(core: &Core, job: &Job, slot: Slot, failure: &mut Failure) {
    let Failure::Refused(error) = failure else { return };
    if job.has_client() || !is_denial(error) || core.expects_other_build() {
        return;
    }
    let code = match &job.origin {
        Origin::Timer(entry) if core.state.pages[slot].cells.get(&entry.cell()).is_some() => return,
        Origin::Timer(_) => "handler_failed",
        _ => METHOD_REMOVED,
    };
    *failure = Failure::by_loom(Rejection::new(code, std::mem::take(&mut error.message)));
}
