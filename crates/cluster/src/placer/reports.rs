//! When a shard's load is worth telling the cluster.
//!
//! Small changes are told at an interval that grows with the cluster. A change that could alter another lane's decision is told
//! at once. Those reports draw on an allowance, so that a shard whose load flaps can't flood a large cluster.

use loom_units::Moment;

use crate::balancer::SETTINGS;
use crate::{Directory, Load};

/// So many reports may be made at once. The allowance grows back by one in each regular interval.
const PROMPT_REPORTS: u32 = 16;
/// A smaller change of what a shard stores is no news.
const STORED_BYTES_STEP: u64 = 16 << 10;

/// Paces one leader's reports of its shard's load.
#[derive(Debug)]
pub struct LoadReports {
    reported: Moment,
    /// When the prompt reports so far will have been paid for.
    paid_at: Moment,
}

impl LoadReports {
    /// For a leader whose first report is made `now`.
    pub fn new(now: Moment) -> Self {
        Self { reported: now, paid_at: now }
    }

    /// Decides whether to report the `new` load, where the cluster has been told the `old`.
    pub fn is_due(&mut self, now: Moment, old: &Load, new: &Load, directory: &Directory) -> bool {
        let interval = directory.report_interval();
        let is_regular = now - self.reported >= interval && is_news(old, new);
        let is_prompt = change_of_load(old, new) > SETTINGS.margin && self.paid_at - now < interval * PROMPT_REPORTS;
        if is_prompt && !is_regular {
            self.paid_at = self.paid_at.max(now) + interval;
        }
        if is_regular || is_prompt {
            self.reported = now;
        }
        is_regular || is_prompt
    }
}

/// In the lane's load, or in the shard's part of it.
fn change_of_load(old: &Load, new: &Load) -> f32 {
    f32::max((old.lane - new.lane).abs(), new.lane_with((old.work - new.work).abs()) - new.lane)
}

/// Whether a load differs enough from the last one reported. An idle shard's never does.
fn is_news(old: &Load, new: &Load) -> bool {
    (old.contexts, old.apart, old.dead_letters, old.parked_tasks, old.event_cost)
        != (new.contexts, new.apart, new.dead_letters, new.parked_tasks, new.event_cost)
        || old.stored_bytes.abs_diff(new.stored_bytes) > (old.stored_bytes / 32).max(STORED_BYTES_STEP)
        || change_of_load(old, new).max((old.cpu - new.cpu).abs()) > 0.03
        || (old.memory - new.memory).abs() > 0.02
        || (old.events_per_s - new.events_per_s).abs() > old.events_per_s * 0.03
}
