//! Finds the contexts that have something due, without keeping them in memory.
//!
//! A timer is a cell of its context. The shard's index of them is stored by the second, and only the next few seconds
//! of it are in memory. Its entries are only hints: one that no longer matches its cell is dropped. An entry for
//! time zero says that the context has follow-ups to deliver.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use loom_pages::{Cells, Write};
use loom_protocol::Path;
use loom_units::Moment;

use super::postponed::{Postponed, Work};
use crate::core::Core;
use crate::records::{Damage, Records, Timer};
use crate::state::layout::{DORMANT, FOLLOW_UP, Key, TIMER, TIMER_INDEX_PAGES, join};
use crate::state::{Committed, Damaged, Log, Slot, State, read_table};

const BUCKET_MS: u64 = 1024;
const BUCKETS_AHEAD: u64 = 2;
/// How many buckets are listed in one turn, and how many entries of a bucket are taken in.
const BUCKETS_PER_TURN: usize = 1024;
const ENTRIES_PER_TURN: usize = 4096;

/// An entry of the timer index.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TimerEntry {
    due: u64,
    path: Path,
    name: String,
}

impl TimerEntry {
    fn of_timer(path: &Path, name: &[u8], timer: &[u8], damage: &Damage) -> Option<Self> {
        let due = damage.read::<Timer>(timer)?.due.max(1);
        Some(Self { due, path: path.clone(), name: String::from_utf8_lossy(name).into_owned() })
    }

    pub(super) fn of_sender(path: &Path) -> Self {
        Self { due: 0, path: path.clone(), name: String::new() }
    }

    /// The addresses that may have follow-ups to deliver.
    pub(crate) fn senders(committed: &dyn Committed) -> Result<Vec<Path>, Damaged> {
        let bucket = read_table(committed, &bucket_page(0))?;
        Ok(bucket.scan(&0u64.to_be_bytes()).filter_map(|(key, _)| Some(Self::parse(key)?.path)).collect())
    }

    pub(crate) fn due(&self) -> u64 {
        self.due
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    pub(crate) fn name(&self) -> &str {
        &self.name
    }

    /// The key of its timer's cell.
    pub(crate) fn cell(&self) -> Key {
        join(&[TIMER, self.name.as_bytes()])
    }

    /// The timer in the page at `slot`, if it is still set for this time. If not, the entry is erased.
    pub(crate) fn read_timer(&self, state: &mut State, slot: Slot) -> Option<Timer> {
        let page = state.records(slot);
        let timer =
            page.read::<Timer>(&self.cell()).filter(|it| it.due.max(1) == self.due && page.get(DORMANT).is_none());
        if timer.is_none() {
            self.erase(&mut state.log);
        }
        timer
    }

    fn key(&self) -> Key {
        join(&[&self.due.to_be_bytes(), self.path.as_str().as_bytes(), b" ", self.name.as_bytes()])
    }

    /// Whether the page of its context has what it stands for.
    pub(super) fn is_of(&self, page: Records<'_>) -> bool {
        if self.due == 0 {
            return page.scan(FOLLOW_UP).next().is_some();
        }
        page.read::<Timer>(&self.cell()).is_some_and(|timer| timer.due.max(1) == self.due)
    }

    pub(super) fn parse(key: &[u8]) -> Option<Self> {
        let (due, rest) = key.split_first_chunk()?;
        let (path, name) = std::str::from_utf8(rest).ok()?.split_once(' ')?;
        Some(Self { due: u64::from_be_bytes(*due), path: path.parse().ok()?, name: name.into() })
    }

    pub(super) fn store(&self, log: &mut Log) {
        log.write_table(&bucket_page(self.due / BUCKET_MS), Write::Put(&self.key(), &[]));
    }

    pub(crate) fn erase(&self, log: &mut Log) {
        log.write_table(&bucket_page(self.due / BUCKET_MS), Write::Remove(&self.key()));
    }
}

impl Work for TimerEntry {
    fn owner(&self) -> &Path {
        &self.path
    }
}

/// What an entry of the index stands for.
pub(crate) enum Due {
    Timer(TimerEntry),
    /// The timer of a visit, which is not to fire yet.
    Held,
    /// This sender may have follow-ups to deliver.
    FollowUps(Path),
}

/// The Unix ms up to which timers fire.
fn reached_ms(core: &Core) -> u64 {
    #[cfg(feature = "planted")]
    let early_ms = crate::planted::timers_early_by_ms();
    #[cfg(not(feature = "planted"))]
    let early_ms = 0;
    core.earliest_ms().saturating_add(early_ms)
}

fn bucket_page(bucket: u64) -> Key {
    join(&[TIMER_INDEX_PAGES, &bucket.to_be_bytes()])
}

pub(crate) struct Timers {
    near: BTreeSet<TimerEntry>,
    /// The buckets that are still to be loaded, each with the last batch that added to it.
    far: BTreeMap<u64, u64>,
    /// The first bucket that has not been looked for in the store. They are listed only as their time comes near.
    unlisted: Option<u64>,
    /// The bucket that is being loaded, and the key of its next entry.
    loading: Option<(Cells, Key)>,
    /// New entries up to this bucket go straight into `near`.
    horizon: u64,
    /// How many more entries may be acted on. Only a standalone world limits that, to put all shards' timers in one order.
    allowed: usize,
    postponed: Postponed<TimerEntry>,
    /// For the timers that have a [wait by a later clock](Timer::by_later_clock): that wait, and when it first came due here.
    first_due: BTreeMap<(Path, String), (Range<u64>, Moment)>,
}

impl Timers {
    pub(crate) fn load(state: &State) -> Result<Self, Damaged> {
        let mut timers = Self {
            near: BTreeSet::new(),
            far: BTreeMap::new(),
            unlisted: None,
            loading: None,
            horizon: 0,
            allowed: usize::MAX,
            postponed: Postponed::default(),
            first_due: BTreeMap::new(),
        };
        timers.list_buckets(state, 0)?;
        Ok(timers)
    }

    /// Finds some of the stored buckets, from `first` on.
    fn list_buckets(&mut self, state: &State, first: u64) -> Result<(), Damaged> {
        let after = first.checked_sub(1).map(bucket_page);
        let listed = state.committed.some_keys(TIMER_INDEX_PAGES, after.as_deref(), BUCKETS_PER_TURN)?;
        self.unlisted = None;
        for bucket in listed.keys.iter().filter_map(|page| Some(u64::from_be_bytes(*page.last_chunk()?))) {
            self.far.entry(bucket).or_default();
            self.unlisted = bucket.checked_add(1).filter(|_| listed.may_be_more);
        }
        Ok(())
    }

    pub(crate) fn pause(&mut self) {
        self.allowed = 0;
    }

    /// Lets a paused index act on what [`Self::earliest`] gave. A bucket is loaded in any case.
    pub(crate) fn allow_next(&mut self, earliest: &TimerEntry) {
        self.allowed = usize::from(self.near.first() == Some(earliest));
    }

    /// The next entry, or one that stands for the start of a bucket that must be loaded first.
    pub(crate) fn earliest(&self) -> Option<TimerEntry> {
        let start = |bucket| TimerEntry { due: bucket * BUCKET_MS, path: Path::root(), name: String::new() };
        self.far.keys().next().map(start).into_iter().chain(self.near.first().cloned()).min()
    }

    pub(super) fn deadline(&self, core: &Core) -> Moment {
        let wait = |entry: &TimerEntry| Duration::from_millis(entry.due.saturating_sub(core.earliest_ms()).max(1));
        let next = self.near.first().map_or(Moment::NEVER, |entry| core.now.moment + wait(entry));
        next.min(self.postponed.deadline())
    }

    pub(crate) fn replace_timer(
        &mut self,
        path: &Path,
        name: &[u8],
        old: Option<&[u8]>,
        new: Option<&[u8]>,
        log: &mut Log,
    ) {
        if let Some(entry) = old.and_then(|timer| TimerEntry::of_timer(path, name, timer, &log.damage)) {
            entry.erase(log);
            self.near.remove(&entry);
            self.postponed.remove(&entry);
            let has_wait = |timer| log.damage.read(timer).is_some_and(|timer: Timer| timer.by_later_clock.is_some());
            if !self.first_due.is_empty() && !new.is_some_and(has_wait) {
                self.first_due.remove(&(entry.path, entry.name));
            }
        }
        if let Some(entry) = new.and_then(|timer| TimerEntry::of_timer(path, name, timer, &log.damage)) {
            self.add(entry, log);
        }
    }

    /// Looks at a cell that a move has brought.
    pub(crate) fn note_moved_in(&mut self, path: &Path, cell: &[u8], value: &[u8], log: &mut Log) {
        if let Some(name) = cell.strip_prefix(TIMER) {
            self.replace_timer(path, name, None, Some(value), log);
        } else if cell.starts_with(FOLLOW_UP) {
            self.add(TimerEntry::of_sender(path), log);
        }
    }

    /// Looks at a page whose restore has ended.
    pub(crate) fn wake(&mut self, state: &mut State, slot: Slot) {
        let page = &state.pages[slot];
        for (cell, value) in page.cells.scan(TIMER).chain(page.cells.scan(FOLLOW_UP).take(1)) {
            self.note_moved_in(&page.path, cell, value, &mut state.log);
        }
    }

    /// Takes one step in loading the buckets whose time is near. Returns whether there was one to take.
    pub(crate) fn load_some(&mut self, core: &mut Core) -> bool {
        self.horizon = reached_ms(core) / BUCKET_MS + BUCKETS_AHEAD;
        if self.loading.is_none() {
            let loadable = self.far.range(..=self.horizon).find(|&(_, &batch)| batch <= core.state.log.committed);
            let Some((&bucket, _)) = loadable else {
                let Some(first) = self.unlisted.filter(|&first| first <= self.horizon) else { return false };
                let listed = self.list_buckets(&core.state, first);
                core.state.checked(listed);
                return true;
            };
            self.far.remove(&bucket);
            let cells = read_table(&*core.state.committed, &bucket_page(bucket));
            self.loading = Some((core.state.checked(cells), Key::default()));
        }
        let (cells, from) = self.loading.take().expect("a bucket is being loaded");
        let mut keys = cells.scan_from(&from).map(|(key, _)| key);
        self.near.extend(keys.by_ref().take(ENTRIES_PER_TURN).filter_map(TimerEntry::parse));
        let next = keys.next().map(Key::from);
        drop(keys);
        self.loading = next.map(|next| (cells, next));
        true
    }

    pub(crate) fn take_due(&mut self, core: &Core) -> Option<Due> {
        if self.allowed == 0 || self.near.first()?.due > reached_ms(core) {
            return None;
        }
        self.allowed -= 1;
        let entry = self.near.pop_first()?;
        Some(if entry.due == 0 { Due::FollowUps(entry.path) } else { Due::Timer(entry) })
    }

    /// Notes that a timer has come due. Returns for how long the monotonic clock has seen it wait by a later clock.
    pub(crate) fn note_due(&mut self, now: Moment, entry: &TimerEntry, timer: &Timer) -> u64 {
        let Some(wait) = &timer.by_later_clock else { return 0 };
        let first = self.first_due.entry((entry.path.clone(), entry.name.clone())).or_insert((wait.clone(), now));
        if first.0 != *wait {
            *first = (wait.clone(), now);
        }
        (now - first.1).as_millis() as u64
    }

    /// This build can't run the timer's method. The timer has not been spent.
    pub(crate) fn postpone(&mut self, now: Moment, entry: &TimerEntry, method: String, reason: String) {
        self.postponed.add(now, entry.clone(), entry.path.clone(), method, reason);
    }

    pub(super) fn resume_postponed(&mut self, core: &Core) -> bool {
        self.near.extend(self.postponed.take_due(core));
        core.now.moment >= self.postponed.deadline()
    }

    pub(super) fn postponed(&self) -> &Postponed<TimerEntry> {
        &self.postponed
    }

    fn add(&mut self, entry: TimerEntry, log: &mut Log) {
        entry.store(log);
        if entry.due / BUCKET_MS <= self.horizon {
            self.near.insert(entry);
        } else {
            self.far.insert(entry.due / BUCKET_MS, log.open());
        }
    }
}
