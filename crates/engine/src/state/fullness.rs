//! Names the contexts that are close to one of their [limits](crate::limits), while there is time to do something.
//!
//! Their paths are in a table, which changes in the same batch as their pages. A new leader loads each of those pages once, aside, and
//! keeps its figures when it leaves memory again.

use std::collections::BTreeMap;

use compact_str::CompactString;
use loom_pages::Write;
use loom_protocol::Path;
use serde::{Deserialize, Serialize};

use super::layout::{
    DEAD_LETTER_TALLY, FOLLOW_UP, FOLLOW_UP_COUNT, NEARLY_FULL_PAGE, ORPHANED_TASK_BYTES, RECORD_POINTER, TASK_COUNT,
    TIMER_COUNT, page_key, read_counter,
};
use super::{Committed, Damaged, OWN_PAGE, Slot, State, read_paths};
use crate::limits;
use crate::records::{Damage, DeadLetterTally, Records};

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

/// The name of a limit, how much of it is used, and how much is allowed.
type Use = (&'static str, i128, i128);

/// The cells that count towards a limit.
const COUNTS: [&[u8]; 5] = [TIMER_COUNT, TASK_COUNT, ORPHANED_TASK_BYTES, FOLLOW_UP_COUNT, DEAD_LETTER_TALLY];

/// What a cell says, if it is one of [`COUNTS`].
fn counted(key: &[u8], value: &[u8], damage: &Damage) -> Option<Use> {
    let counter = |limit, most| Some((limit, damage.check(read_counter(Some(value)).ok_or(Damaged))?, most));
    match key {
        TIMER_COUNT => counter("TIMERS", limits::TIMERS),
        TASK_COUNT => counter("TASKS", limits::TASKS),
        ORPHANED_TASK_BYTES => counter("ORPHANED_TASK_BYTES", limits::ORPHANED_TASK_BYTES),
        FOLLOW_UP_COUNT => counter("PENDING_FOLLOW_UPS", limits::PENDING_FOLLOW_UPS),
        DEAD_LETTER_TALLY => {
            let bytes = damage.read::<DeadLetterTally>(value)?.bytes;
            Some(("DEAD_LETTER_BYTES", bytes as i128, limits::DEAD_LETTER_BYTES as i128))
        }
        _ => None,
    }
}

/// The limits that a page is near.
fn near_limits(cells: Records<'_>) -> Vec<Use> {
    // Adding up a part of a page takes a walk over some of its leaves.
    let (state, follow_ups) = if cells.bytes() > NEARLY_FULL_BYTES {
        (cells.bytes_before(RECORD_POINTER), cells.bytes_between(FOLLOW_UP, FOLLOW_UP_COUNT))
    } else {
        (0, 0)
    };
    let sizes = [
        ("STATE_BYTES", state as i128, limits::STATE_BYTES as i128),
        ("PENDING_FOLLOW_UP_BYTES", follow_ups as i128, limits::PENDING_FOLLOW_UP_BYTES as i128),
    ];
    let counts = COUNTS.into_iter().filter_map(|key| counted(key, cells.get(key)?, cells.damage));
    sizes.into_iter().chain(counts).filter(|&(_, used, most)| is_near(used, most)).collect()
}

/// What is known of a context that may be near a limit.
#[derive(Default)]
pub(super) struct Watch {
    /// The limits that it is near. None until this leader has seen its page.
    near: Option<Vec<Use>>,
    is_in_table: bool,
    has_warned: bool,
}

impl Watch {
    fn may_be_near(&self) -> bool {
        self.near.as_ref().is_none_or(|near| !near.is_empty())
    }
}

pub(super) fn load(committed: &dyn Committed) -> Result<BTreeMap<Path, Watch>, Damaged> {
    let paths = read_paths(committed, NEARLY_FULL_PAGE)?.into_iter();
    Ok(paths.map(|path| (path, Watch { is_in_table: true, ..Watch::default() })).collect())
}

impl State {
    /// The page at `slot` has been loaded, or has grown towards a limit.
    pub(crate) fn watch_fullness(&mut self, slot: Slot) {
        let page = &self.pages[slot];
        if page.cells.bytes() > LARGE_PAGE_BYTES && page.number == OWN_PAGE && !self.watched.contains_key(&page.path) {
            self.watched.insert(page.path.clone(), Watch { near: Some(Vec::new()), ..Watch::default() });
        }
    }

    /// A move is bringing a context that may be near a limit. Its page need not become resident here.
    pub(crate) fn expect_fullness(&mut self, context: &Path) {
        self.watched.entry(context.clone()).or_default().near = None;
    }

    /// The same, if this cell of its page says so.
    pub(crate) fn note_arriving_cell(&mut self, context: &Path, key: &[u8], value: &[u8]) {
        if counted(key, value, &self.log.damage).is_some_and(|(_, used, most)| is_near(used, most)) {
            self.expect_fullness(context);
        }
    }

    /// Brings the table up to date with the open batch.
    #[inline]
    pub(super) fn log_fullness(&mut self) {
        if self.watched.is_empty() {
            return;
        }
        self.look_at_watched();
        for (context, watch) in self.watched.iter_mut().filter(|(_, watch)| watch.is_in_table != watch.may_be_near()) {
            watch.is_in_table = !watch.is_in_table;
            let key = context.as_str().as_bytes();
            self.log.write_table(
                NEARLY_FULL_PAGE,
                if watch.is_in_table { Write::Put(key, &[]) } else { Write::Remove(key) },
            );
        }
    }

    /// The shard's contexts that are near a limit. Each gets a warning when it is first found.
    pub(crate) fn review_fullness(&mut self) -> Vec<NearlyFull> {
        self.look_at_watched();
        let mut found = Vec::new();
        for (context, watch) in &mut self.watched {
            let near = watch.near.as_deref().unwrap_or_default();
            for &(limit, used, most) in near {
                let (used, most) = (used as u64, most as u64);
                if !watch.has_warned {
                    tracing::warn!(%context, limit, used, most, "a context is nearly full");
                }
                found.push(NearlyFull { context: context.clone(), limit: limit.into(), used, most });
            }
            watch.has_warned = !near.is_empty();
        }
        found
    }

    fn look_at_watched(&mut self) {
        let is_unseen = |(context, watch): &(&Path, &Watch)| watch.near.is_none() && self.map.owns(context);
        // One at a time, since events may be waiting for other pages.
        if let Some(context) = self.watched.iter().find(is_unseen).map(|(context, _)| context.clone())
            && !self.is_in_memory(&context)
            && !self.committed.load_if_large(&page_key(&context))
        {
            self.open(&context);
        }
        let mut watched = std::mem::take(&mut self.watched);
        watched.retain(|context, watch| {
            let page = self.find(context.as_str()).map(|slot| &self.pages[slot]);
            if !self.map.owns(context) {
                watch.near = (watch.near.is_some() || self.arriving_by(context).is_none()).then(Vec::new);
            } else if let Some(page) = page {
                watch.near = Some(near_limits(Records::new(&page.cells, &self.log.damage)));
            }
            // The writes of an open intent are not in its page yet.
            watch.may_be_near() || watch.is_in_table || page.is_some_and(|page| !page.locks.is_empty())
        });
        self.watched = watched;
    }
}
