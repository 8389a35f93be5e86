//! Follow-ups that nobody waits for leave together, a few times a second. Each would otherwise cost two commits of its own.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_units::Moment;

use super::{FollowUps, QueueId};
use crate::core::Core;
use crate::records::{Pending, queue_key};
use crate::state::Slot;

const PERIOD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Pacing {
    /// For each queue, the last `seq` that may leave yet.
    limits: BTreeMap<QueueId, u64>,
    ends: Moment,
    /// A standalone world has every follow-up run before its call returns.
    pub(super) is_off: bool,
}

impl Pacing {
    pub(super) fn limit_of(&self, queue: &QueueId) -> u64 {
        self.limits.get(queue).copied().unwrap_or(u64::MAX)
    }
}

impl FollowUps {
    /// Enqueues a follow-up of the engine's own, which leaves at the end of the period.
    pub(in crate::background) fn enqueue_paced(&mut self, core: &mut Core, slot: Slot, pending: Pending) {
        if self.pacing.limits.is_empty() {
            self.pacing.ends = core.now.moment + PERIOD;
        }
        if !self.pacing.is_off {
            let id = QueueId { sender: core.state.pages[slot].path.clone(), key: queue_key(&pending.follow_up.to) };
            self.pacing.limits.entry(id).or_insert(core.state.totals.clock);
        }
        self.enqueue_again(core, slot, pending);
    }

    #[inline]
    pub(in crate::background) fn end_of_period(&self) -> Moment {
        if self.pacing.limits.is_empty() { Moment::NEVER } else { self.pacing.ends }
    }

    #[inline]
    pub(super) fn release_paced(&mut self, now: Moment) {
        if now >= self.end_of_period() {
            std::mem::take(&mut self.pacing.limits).into_keys().for_each(|id| self.activate(id));
        }
    }
}
