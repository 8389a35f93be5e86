//! The parts of a run that repeat what a restore has undone, though its event is new. See [`crate::replay`].

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use loom_protocol::{CallError, ErrorCode};

use super::{Interrupt, Run, Scope};
use crate::limits;
use crate::message::Failure;
use crate::records::DeadLetterTally;
use crate::replay::{Replay, TOO_MUCH_HELD};
use crate::state::layout::{FOLLOW_UP, FOLLOW_UP_COUNT, REPEATED_UPGRADE};
use crate::state::{Kind, Slot};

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
        let replay = run.state.records(slot).read(REPEATED_UPGRADE)?;
        run.write(slot, Kind::Remove, REPEATED_UPGRADE, &[]);
        Some(Box::new(replay))
    }
}

impl Run {
    /// Has the event wait, if its address can hold no more at the border. It would not have failed but for the restore.
    #[cold]
    pub(super) fn await_room_to_hold(&mut self, slot: Slot) {
        let cells = self.state.records(slot);
        let dead = DeadLetterTally::of(cells).bytes;
        if dead + cells.bytes_between(FOLLOW_UP, FOLLOW_UP_COUNT) >= limits::HELD_BYTES {
            let error = CallError::new(ErrorCode::Unavailable, TOO_MUCH_HELD);
            self.interrupt_unless_unwinding(Interrupt::Failed(Failure::Refused(error)));
        }
    }
}
