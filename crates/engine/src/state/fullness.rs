//! Names the contexts that are close to one of their [limits](crate::limits), while there is time to do something.

use compact_str::CompactString;
use loom_pages::Cells;
use loom_protocol::Path;
use serde::{Deserialize, Serialize};

use super::layout::{
    DEAD_LETTER_TALLY, DeadLetterTally, FOLLOW_UP, FOLLOW_UP_COUNT, ORPHANED_TASK_BYTES, RECORD_POINTER, TASK_COUNT,
    TIMER_COUNT, read_counter,
};
use super::{OWN_PAGE, Slot, State};
use crate::limits;

pub(crate) const NEARLY_FULL_BYTES: usize = limits::STATE_BYTES / 4 * 3;
/// A smaller page is near no limit: each of 75,000 timers, tasks or follow-ups has a cell of several bytes.
const LARGE_PAGE_BYTES: usize = 256 << 10;

/// A context that has used over three quarters of a limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NearlyFull {
    /// Its path.
    pub context: Path,
    /// The name of the limit.
    pub limit: CompactString,
    /// How much it has.
    pub used: u64,
    /// How much it may have.
    pub most: u64,
}

impl NearlyFull {
    /// The share of the limit that is used.
    pub fn ratio(&self) -> f64 {
        self.used as f64 / self.most as f64
    }
}

pub(crate) fn is_near(used: i128, most: i128) -> bool {
    used > most / 4 * 3
}

/// The limits that a page is near, each with how much is used and allowed.
fn near_limits(cells: &Cells) -> impl Iterator<Item = (&'static str, i128, i128)> {
    let counter = |key| read_counter(cells.get(key)).unwrap_or(0);
    // Adding up a part of a page takes a walk over its leaves.
    let (state, follow_ups) = if cells.bytes() > NEARLY_FULL_BYTES {
        (cells.bytes_before(RECORD_POINTER), cells.bytes_between(FOLLOW_UP, FOLLOW_UP_COUNT))
    } else {
        (0, 0)
    };
    let dead_letters = DeadLetterTally::from_cell(cells.get(DEAD_LETTER_TALLY)).bytes;
    let all = [
        ("STATE_BYTES", state as i128, limits::STATE_BYTES as i128),
        ("TIMERS", counter(TIMER_COUNT), limits::TIMERS),
        ("TASKS", counter(TASK_COUNT), limits::TASKS),
        ("ORPHANED_TASK_BYTES", counter(ORPHANED_TASK_BYTES), limits::ORPHANED_TASK_BYTES),
        ("PENDING_FOLLOW_UPS", counter(FOLLOW_UP_COUNT), limits::PENDING_FOLLOW_UPS),
        ("PENDING_FOLLOW_UP_BYTES", follow_ups as i128, limits::PENDING_FOLLOW_UP_BYTES as i128),
        ("DEAD_LETTER_BYTES", dead_letters as i128, limits::DEAD_LETTER_BYTES as i128),
    ];
    all.into_iter().filter(|&(_, used, most)| is_near(used, most))
}

impl State {
    /// The page at `slot` has been loaded, or has grown towards a limit. The next [review](Self::review_fullness) looks at it.
    pub(crate) fn watch_fullness(&mut self, slot: Slot) {
        let page = &self.pages[slot];
        if page.cells.bytes() > LARGE_PAGE_BYTES && page.number == OWN_PAGE && !self.watched.contains_key(&page.path) {
            self.watched.insert(page.path.clone(), false);
        }
    }

    /// The shard's resident contexts that are near a limit. Each is logged when it is first found.
    pub(crate) fn review_fullness(&mut self) -> Vec<NearlyFull> {
        let (mut watched, mut found) = (std::mem::take(&mut self.watched), Vec::new());
        watched.retain(|context, is_logged| {
            let (slot, before) = (self.find(context.as_str()).filter(|_| self.map.owns(context)), found.len());
            for (limit, used, most) in slot.into_iter().flat_map(|slot| near_limits(&self.pages[slot].cells)) {
                let (used, most) = (used as u64, most as u64);
                if !*is_logged {
                    tracing::warn!(%context, limit, used, most, "a context is nearly full");
                }
                found.push(NearlyFull { context: context.clone(), limit: limit.into(), used, most });
            }
            *is_logged = true;
            found.len() > before
        });
        self.watched = watched;
        found
    }
}
