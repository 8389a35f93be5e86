//! What finished branches have returned, so that a call which is repeated is answered and not run again.
//!
//! Callers repeat their calls by the clock. If each repeat were run, those of a slow handler would come faster than they
//! end. To answer from here is to send a message twice, which the network may do anyway. So nothing is logged, and an
//! answer may be forgotten at any time.

use std::time::Duration;

use loom_units::{HashMap, Moment};

use super::IDLE_PATIENCE;
use crate::core::Core;
use crate::message::{AttemptId, CallRef, IntentRef, JobId, Returned};

#[derive(Default)]
pub(crate) struct Answers {
    attempts: HashMap<AttemptId, OfAttempt>,
    bytes: usize,
}

#[derive(Default)]
struct OfAttempt {
    calls: HashMap<(JobId, usize), KeptAnswer>,
    bytes: usize,
    until: Moment,
}

pub(crate) struct KeptAnswer {
    pub(crate) returned: Returned,
    pub(crate) took: Duration,
    /// It was last sent with the commit of this batch.
    pub(crate) batch: u64,
}

impl Answers {
    /// Keeps an answer that waits for the open batch, unless that would take more memory than queued calls may.
    pub(crate) fn keep(&mut self, core: &Core, call: CallRef, returned: &Returned, took: Duration) {
        let bytes = size_of::<KeptAnswer>() + returned.result_bytes() + size_of::<IntentRef>() * returned.intents.len();
        if self.bytes + bytes > core.memory.queued_bytes {
            return;
        }
        let kept = self.attempts.entry(call.attempt).or_default();
        kept.calls.insert(
            (call.job, call.index),
            KeptAnswer { returned: returned.clone(), took, batch: core.state.log.open() },
        );
        kept.until = core.present() + IDLE_PATIENCE;
        kept.bytes += bytes;
        self.bytes += bytes;
    }

    pub(crate) fn find(&mut self, now: Moment, call: CallRef) -> Option<&mut KeptAnswer> {
        let kept = self.attempts.get_mut(&call.attempt)?;
        kept.until = kept.until.max(now + IDLE_PATIENCE);
        kept.calls.get_mut(&(call.job, call.index))
    }

    pub(crate) fn forget(&mut self, attempt: AttemptId) {
        self.bytes -= self.attempts.remove(&attempt).map_or(0, |kept| kept.bytes);
    }

    /// The end of a dry run reaches only the shards that its coordinator called itself, and any abort may be lost.
    pub(crate) fn forget_idle(&mut self, now: Moment) {
        self.bytes -= self.attempts.extract_if(|_, kept| now >= kept.until).map(|(_, kept)| kept.bytes).sum::<usize>();
    }
}
