//! Drops the entries that moves have left in the shard's indexes of timers, follow-ups and dead letters.
//!
//! A stale entry misleads nobody, but it names a context or a timer that may have been erased. A move leaves such entries at its
//! source, and at its target if it fails or the subtree changes on the way. So each side logs the subtree, and a *review* then holds
//! every entry beneath it against its context's page. That reads the whole indexes, so one review serves many moves.

use std::collections::BTreeSet;
use std::time::Duration;

use loom_pages::{Cells, Write};
use loom_protocol::Path;
use loom_units::Moment;

use super::timers::TimerEntry;
use crate::core::Core;
use crate::records::{Record, Records, ReviewedSubtrees};
use crate::scheduling::time_slice::SLICE;
use crate::state::layout::{
    DEAD_LETTER_PAGES, DEAD_LETTER_TALLY, Key, REVIEW_PAGE, REVIEWED_SUBTREES, TABLES, TIMER_INDEX_PAGES,
    parse_page_key,
};
use crate::state::{Damaged, Log, Scan, State, read_table};

/// The cell of [`REVIEW_PAGE`] that has the last page that the review has finished.
const PLACE: &[u8] = b"place";
/// With more subtrees than this to review, the whole shard is reviewed.
const MAX_SUBTREES: usize = 256;
const STEPS_PER_TURN: usize = 1024;
/// The next review waits so long, and longer for each page and each entry that the last has read.
const MIN_REST: Duration = Duration::from_millis(100);
const REST_PER_PAGE: Duration = Duration::from_millis(1);
const REST_PER_ENTRY: Duration = Duration::from_micros(10);

pub(crate) struct IndexReview {
    subtrees: ReviewedSubtrees,
    scan: Option<Scan>,
    /// The page that is being looked at, with its cells and the key of the next.
    page: Option<(Vec<u8>, Cells, Key)>,
    /// How often that entry has waited for its context's page.
    loads: u8,
    rest: Duration,
    rests_until: Moment,
}

impl IndexReview {
    pub(super) fn load(state: &State) -> Result<Self, Damaged> {
        let saved = read_table(&*state.committed, REVIEW_PAGE)?;
        let subtrees: ReviewedSubtrees =
            saved.get(REVIEWED_SUBTREES).map(Record::from_cell).transpose()?.unwrap_or_default();
        let scan = Scan::new(state, TABLES.into()).after(saved.get(PLACE).unwrap_or(TABLES).to_vec());
        let scan = (!subtrees.under_review.is_empty()).then_some(scan);
        Ok(Self { subtrees, scan, page: None, loads: 0, rest: MIN_REST, rests_until: Moment(0) })
    }

    /// A move is taking cells of this subtree that have entries in an index, or is bringing some.
    pub(crate) fn add(&mut self, prefix: &Path, log: &mut Log) {
        let waiting = &mut self.subtrees.waiting;
        if !any_contains(waiting, prefix) {
            waiting.insert(prefix.clone());
            if waiting.len() > MAX_SUBTREES {
                *waiting = BTreeSet::from([Path::root()]);
            }
            self.save(log);
        }
    }

    /// Does a turn's share. Returns whether there is more to do at once.
    pub(super) fn advance(&mut self, core: &mut Core) -> bool {
        if self.scan.is_none() && !self.subtrees.waiting.is_empty() && core.now.moment >= self.rests_until {
            self.begin(&mut core.state);
        }
        if !self.scan.as_ref().is_some_and(|scan| scan.is_ready(&core.state)) {
            return false;
        }
        let slice = core.time_slice(SLICE);
        (0..STEPS_PER_TURN).take_while(|_| !slice.is_over()).all(|_| self.step(core))
    }

    /// When the next review may begin, if one waits for that.
    pub(super) fn deadline(&self, now: Moment) -> Moment {
        if self.rests_until > now && !self.subtrees.waiting.is_empty() { self.rests_until } else { Moment::NEVER }
    }

    fn begin(&mut self, state: &mut State) {
        let ReviewedSubtrees { under_review, waiting } = &mut self.subtrees;
        under_review.extend(waiting.extract_if(.., |prefix| state.arriving_by(prefix).is_none()));
        if !under_review.is_empty() {
            self.save(&mut state.log);
            self.scan = Some(Scan::new(state, TABLES.into()));
        }
    }

    fn save(&mut self, log: &mut Log) {
        log.write_table(REVIEW_PAGE, Write::Put(REVIEWED_SUBTREES, &self.subtrees.to_cell()));
    }

    /// Looks at one entry, or turns a page. Returns whether another step can follow at once.
    fn step(&mut self, core: &mut Core) -> bool {
        let Some((page, cells, from)) = self.page.take() else { return self.open_next_page(core) };
        let Some(mut key) = cells.scan_from(&from).next().map(|(key, _)| Key::from(key)) else {
            core.state.log.write_table(REVIEW_PAGE, Write::Put(PLACE, &page));
            return true;
        };
        let is_stale = self.is_stale(&mut core.state, &page, &key);
        if is_stale == Some(true) {
            core.state.log.write_table(&page, Write::Remove(&key));
        }
        if is_stale.is_some() {
            key.push(0);
            (self.loads, self.rest) = (0, self.rest + REST_PER_ENTRY);
        }
        self.page = Some((page, cells, key));
        is_stale.is_some()
    }

    fn open_next_page(&mut self, core: &mut Core) -> bool {
        let state = &mut *core.state;
        let Some(page) = self.scan.as_mut().and_then(|scan| scan.next(state)) else {
            self.scan = None;
            self.rests_until = core.now.moment + std::mem::replace(&mut self.rest, MIN_REST);
            self.subtrees.under_review.clear();
            self.save(&mut state.log);
            state.log.write_table(REVIEW_PAGE, Write::Remove(PLACE));
            return false;
        };
        if page.starts_with(TIMER_INDEX_PAGES) || page.starts_with(DEAD_LETTER_PAGES) {
            let cells = read_table(&*state.committed, &page);
            self.page = Some((page, state.checked(cells), Key::new()));
            self.rest += REST_PER_PAGE;
        }
        true
    }

    /// None while the entry's context is being loaded.
    fn is_stale(&mut self, state: &mut State, page: &[u8], key: &[u8]) -> Option<bool> {
        let timer = TimerEntry::parse(key);
        let sender = || Some(parse_page_key(page.strip_prefix(DEAD_LETTER_PAGES)?)?.0);
        let path = timer.as_ref().map(|timer| timer.path().clone()).or_else(sender);
        let Some(path) = path.filter(|path| any_contains(&self.subtrees.under_review, path)) else {
            return Some(false);
        };
        if let Some(attempt) = state.arriving_by(&path) {
            self.add(&state.arriving[&attempt].prefix, &mut state.log);
            return Some(false);
        }
        let has_cell = |cells: Records<'_>| match &timer {
            Some(timer) => timer.is_of(cells),
            None => cells.get(DEAD_LETTER_TALLY).is_some(),
        };
        let slot = state.open_or_load(&path, &mut self.loads).ok()?;
        Some(!slot.is_some_and(|slot| has_cell(state.records(slot))))
    }
}

fn any_contains(subtrees: &BTreeSet<Path>, path: &Path) -> bool {
    path.lineage().any(|prefix| subtrees.contains(prefix))
}
