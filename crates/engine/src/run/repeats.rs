//! The parts of a run that repeat what a restore has undone, though its event is new. See [`crate::replay`].

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use super::Scope;
use crate::replay::Replay;
use crate::state::Kind;
use crate::state::layout::{REPEATED_UPGRADE, decode};

impl Scope {
    /// Does work that was pending with this mark.
    pub(super) fn repeat(&self, replay: Option<Box<Replay>>, work: impl FnOnce()) {
        if replay.is_none() {
            return work();
        }
        let outer = self.run().job.facts.replay.take();
        self.run().job.facts.replay = Replay::join(outer.clone(), replay);
        let ended = catch_unwind(AssertUnwindSafe(work));
        self.run().job.facts.replay = outer;
        ended.unwrap_or_else(|interruption| resume_unwind(interruption));
    }

    /// Removes the mark of this context's upgrade, which is about to run.
    pub(super) fn take_replay_of_upgrade(&self) -> Option<Box<Replay>> {
        let (mut run, slot) = self.own_page();
        let replay = decode(run.state.pages[slot].cells.get(REPEATED_UPGRADE)?).ok();
        run.write(slot, Kind::Remove, REPEATED_UPGRADE, &[]);
        replay
    }
}
