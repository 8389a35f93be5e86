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
use crate::scheduling::commit_latency::time_to_send;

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
    batch: u64,
    /// Until then it may well be on its way.
    arrives: Moment,
}

impl KeptAnswer {
    /// Whether a repeat of its call is to be answered. One that comes before the answer can have arrived says nothing about its loss.
    pub(crate) fn send_again(&mut self, core: &Core) -> bool {
        let may_be_lost = self.batch <= core.state.log.committed && self.arrives <= core.present();
        if may_be_lost {
            (self.batch, self.arrives) = (core.state.log.open(), arrival(core, &self.returned));
        }
        may_be_lost
    }
}

fn arrival(core: &Core, returned: &Returned) -> Moment {
    core.present() + time_to_send(returned.result_bytes(), 0)
}

impl Answers {
    /// Keeps an answer that waits for the open batch, unless those that are kept take more memory than queued calls may.
    pub(crate) fn keep(&mut self, core: &Core, call: CallRef, returned: &Returned, took: Duration) {
        let bytes = size_of::<KeptAnswer>() + returned.result_bytes() + size_of::<IntentRef>() * returned.intents.len();
        if self.bytes > core.memory.queued_bytes {
            return;
        }
        let (kept, arrives) = (self.attempts.entry(call.attempt).or_default(), arrival(core, returned));
        kept.calls.insert(
            (call.job, call.index),
            KeptAnswer { returned: returned.clone(), took, batch: core.state.log.open(), arrives },
        );
        kept.until = arrives + IDLE_PATIENCE;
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
