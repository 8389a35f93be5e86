//! Takes the result of a try after its task, if that has moved or changed owner meanwhile.
//!
//! Nothing here is stored or repeated. A result that is lost costs another try, and one that goes astray meets no task of its
//! key. But were all dropped, a context that never rests for as long as a try takes would never get one.

use std::time::Duration;

use loom_units::Moment;

use super::{Stage, TaskStep, Tasks};
use crate::addressee::Addressee;
use crate::background::Receiver;
use crate::core::Core;
use crate::message::{BetweenShards, StrayResult};
use crate::records::Need;
use crate::task::TaskRef;

/// How long a shard keeps a result whose task may be about to arrive.
const PATIENCE: Duration = Duration::from_secs(10);

pub(super) struct ResultToForward {
    pub(super) found: StrayResult,
    until: Moment,
}

impl Tasks {
    /// Has the result of a try stored with its task, wherever that is by now.
    pub(crate) fn send_after(&mut self, now: Moment, task: TaskRef, context: Option<u64>, result: Vec<u8>) {
        self.handle_stray(
            now,
            StrayResult { task, result: result.into(), addressee: Addressee::of(context), redirects: 0 },
        );
    }

    pub(crate) fn handle_stray(&mut self, now: Moment, found: StrayResult) {
        self.strays.push_back(ResultToForward { found, until: now + PATIENCE });
    }

    /// Takes a result one address further. Each change of owner is followed once at most, so this ends.
    pub(super) fn follow_stray(&mut self, core: &mut Core, ResultToForward { mut found, until }: ResultToForward) {
        if let Some(entry) = self.entries.get(&found.task) {
            if entry.need == Need::Result && !matches!(entry.stage, Stage::Stepping) {
                self.queue_step(&found.task, TaskStep::Record(found.addressee.id(), found.result.into_vec()));
            }
            return;
        }
        let latest_ms = core.latest_ms();
        let (state, context) = (&mut *core.state, &found.task.context);
        let is_moving = state.frozen_by(context.as_str()).is_some() || state.arriving_by(context).is_some();
        if !is_moving && !self.unexamined.contains(context) && !self.arriving.contains(context) {
            let Some(slot) = state.open(context) else { return pass_on(core, found) };
            let page = state.records(slot);
            if let Receiver::Moved(redirect) = Receiver::of(page, context, &found.addressee, latest_ms) {
                (found.task.context, found.addressee) = (redirect.to, redirect.journey.into());
                found.redirects = 0;
                return self.strays.push_back(ResultToForward { found, until });
            }
            // An event that brings the context here may not have been resolved on this shard yet.
            if state.pages[slot].locks.is_empty() {
                return;
            }
        }
        if core.now.moment < until {
            self.early_results.insert(found.task.clone(), ResultToForward { found, until });
        }
    }
}

fn pass_on(core: &mut Core, mut found: StrayResult) {
    if let Some(shard) = core.next_hop(&found.task.context, &mut found.redirects) {
        core.outbox.to_shard(shard, BetweenShards::StrayResult(Box::new(found)));
    }
}
