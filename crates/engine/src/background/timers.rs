//! Finds the contexts that have something due, without keeping them in memory.
//!
//! A timer is a cell of its context. The shard's index of them is stored by the second, and only the next few seconds
//! of it are in memory. Its entries are only hints: one that no longer matches its cell is dropped. An entry for
//! time zero says that the context has follow-ups to deliver.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use loom_pages::{Cells, Write};
use loom_protocol::{Encoding, Path, Payload};
use loom_units::Moment;
use serde::{Deserialize, Deserializer, Serialize};

use super::postponed::{Postponed, Work};
use crate::core::Core;
use crate::lifetime::SLIGHT_MS;
use crate::message::EventFacts;
use crate::replay::Replay;
use crate::state::layout::{DORMANT, FOLLOW_UP, Key, TIMER, TIMER_INDEX_PAGES, decode, join};
use crate::state::{Committed, Damaged, Log, Slot, State, read_table};

const BUCKET_MS: u64 = 1024;
const BUCKETS_AHEAD: u64 = 2;
/// How many buckets are listed in one turn, and how many entries of a bucket are taken in.
const BUCKETS_PER_TURN: usize = 1024;
const ENTRIES_PER_TURN: usize = 4096;
/// Up to so many failed periods are told at once, so that a slow timer has made them up one period after a fix.
const FEW_PERIODS: u64 = 16;

/// A durable timer of a context.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timer {
    /// When it fires next, in Unix ms.
    pub due: u64,
    /// If it repeats, after how many ms.
    pub every: Option<u64>,
    /// The context's method to run.
    pub method: String,
    /// Its arguments.
    pub args: Payload,
    /// If it was set to wait while another clock was far ahead of the event's: the start and the end of that wait by
    /// the other clock. Should that one prove right, the time will jump to the start, and the timer must wait on.
    #[serde(deserialize_with = "default_if_absent")]
    pub by_later_clock: Option<Range<u64>>,
    /// If it repeats, whether it fires for each period that it has missed. Otherwise it skips them.
    #[serde(deserialize_with = "default_if_absent")]
    pub never_skips: bool,
    /// If it repeats, the periods of events that failed, which later events are told as missed.
    #[serde(deserialize_with = "default_if_absent")]
    pub failed_periods: u64,
    /// The most of those that its next event is told, if a handler may have failed because they were so many.
    #[serde(deserialize_with = "default_if_absent")]
    pub most_told: Option<u64>,
    /// Set if it may have fired before its context was restored.
    #[serde(deserialize_with = "default_if_absent")]
    pub replay: Option<Box<Replay>>,
}

/// Timers that were stored before they had their last fields end without them.
fn default_if_absent<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(from: D) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
}

fn has_begun(wait: &Range<u64>, ms: u64) -> bool {
    ms.saturating_add(SLIGHT_MS) >= wait.start
}

impl Timer {
    /// A timer that runs `method` once, with these arguments in MessagePack.
    pub fn once(due: u64, method: &str, args: Vec<u8>) -> Self {
        Self {
            due,
            every: None,
            method: method.into(),
            args: Payload { encoding: Encoding::Binary, bytes: args },
            by_later_clock: None,
            never_skips: false,
            failed_periods: 0,
            most_told: None,
            replay: None,
        }
    }

    /// Makes it due `wait_ms` after the event, whichever clock is right.
    pub(crate) fn wait(&mut self, event: &EventFacts, wait_ms: u64) {
        let later = event.time_ms.saturating_add(event.maybe_later_ms);
        if event.maybe_later_ms <= SLIGHT_MS {
            self.due = later.saturating_add(wait_ms);
        } else {
            self.due = event.time_ms.saturating_add(wait_ms);
            self.by_later_clock = Some(later..later.saturating_add(wait_ms));
        }
    }

    /// Whether it has come due at this event only because the clock that it was set by was behind. If so, it is
    /// corrected. Whatever the clocks say, at least `waited_ms` of its wait have passed.
    pub(crate) fn correct(&mut self, event: &EventFacts, waited_ms: u64) -> bool {
        let Some(wait) = self.by_later_clock.clone() else { return false };
        let has_begun = |ms: u64| has_begun(&wait, ms);
        let later = event.time_ms.saturating_add(event.maybe_later_ms);
        let left_ms = if has_begun(event.time_ms) {
            wait.end.saturating_sub(event.time_ms)
        } else if has_begun(later) && later < wait.end {
            // The earlier clock has jumped, but is still behind. By the other, this much of the wait is left.
            wait.end - later
        } else {
            return false;
        };
        let most_left_ms = wait.end.saturating_sub(wait.start).saturating_sub(waited_ms);
        if has_begun(event.time_ms) && left_ms <= most_left_ms {
            (self.due, self.by_later_clock) = (wait.end, None);
            return true;
        }
        if most_left_ms == 0 {
            // The next period counts from now. Where it will keep no wait by the later clock, it must go by that one.
            self.due = if event.maybe_later_ms <= SLIGHT_MS { later.min(wait.end) } else { event.time_ms };
            return false;
        }
        self.due = event.time_ms.saturating_add(left_ms.min(most_left_ms));
        true
    }

    /// How many periods its event is told as missed: those that it skips, and those whose events failed.
    pub(crate) fn missed_periods(&self, reached_ms: u64, later_ms: u64) -> u64 {
        self.skipped_periods(reached_ms, later_ms).saturating_add(self.failed_periods_told())
    }

    fn failed_periods_told(&self) -> u64 {
        self.failed_periods.min(self.most_told.unwrap_or(u64::MAX))
    }

    /// How many periods it skips if it fires at `reached_ms`. That must be a time which has certainly been reached, or a
    /// clock that is wrongly ahead would silence the timer for as long as its error. Nor does it skip more than have
    /// passed by the later clock, which shows `later_ms`, since the earlier one may have jumped.
    fn skipped_periods(&self, reached_ms: u64, later_ms: u64) -> u64 {
        let Some(every) = self.every.filter(|_| !self.never_skips) else { return 0 };
        let wait = self.by_later_clock.as_ref().filter(|wait| has_begun(wait, later_ms));
        let by_later_clock = wait.map(|wait| later_ms.saturating_sub(wait.end));
        reached_ms.saturating_sub(self.due).min(by_later_clock.unwrap_or(u64::MAX)) / every.max(1)
    }

    /// What is left of it once it has fired at this event.
    pub(crate) fn next(self, event: &EventFacts) -> Option<Self> {
        let every = self.every?.max(1);
        let skipped_ms = every.saturating_mul(event.missed_periods.saturating_sub(self.failed_periods_told()));
        let period_after =
            |due: u64| due.saturating_add(skipped_ms)..due.saturating_add(skipped_ms).saturating_add(every);
        let wait = self.by_later_clock.as_ref().filter(|_| event.maybe_later_ms > SLIGHT_MS);
        let by_later_clock = wait.map(|wait| period_after(wait.end));
        let failed_periods = self.failed_periods - self.failed_periods_told();
        // It outlasts the event that is told the last part, since that may fail too.
        let most_told =
            self.most_told.filter(|_| self.failed_periods > 0).map(|most| most.saturating_add(most / 2 + 1));
        let due = period_after(self.due).end;
        let replay = self.replay.as_ref().and_then(|replay| replay.after(due - self.due));
        Some(Self { due, by_later_clock, failed_periods, most_told, replay, ..self })
    }

    /// Gives the [`next`](Self::next) timer back the periods of an event that has failed.
    ///
    /// A handler that works through each period may have passed a limit, and would pass it for good if it were told ever
    /// more. So the next event is told half as many. One that fails with none has another cause, and all are tried again.
    pub(crate) fn after_failure(self, event: &EventFacts) -> Self {
        let failed_periods = self.failed_periods.saturating_add(event.missed_periods).saturating_add(1);
        let is_in_parts = event.missed_periods > 0 && (failed_periods > FEW_PERIODS || self.most_told.is_some());
        Self { failed_periods, most_told: is_in_parts.then_some(event.missed_periods / 2), ..self }
    }
}

/// An entry of the timer index.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TimerEntry {
    due: u64,
    path: Path,
    name: String,
}

impl TimerEntry {
    fn of_timer(path: &Path, name: &[u8], timer: &[u8]) -> Option<Self> {
        let due = decode::<Timer>(timer).ok()?.due.max(1);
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
        let cells = &state.pages[slot].cells;
        let cell = cells.get(&self.cell()).filter(|_| cells.get(DORMANT).is_none());
        let timer = cell.and_then(|timer| decode::<Timer>(timer).ok()).filter(|timer| timer.due.max(1) == self.due);
        if timer.is_none() {
            self.erase(&mut state.log);
        }
        timer
    }

    fn key(&self) -> Key {
        join(&[&self.due.to_be_bytes(), self.path.as_str().as_bytes(), b" ", self.name.as_bytes()])
    }

    /// Whether the page of its context has what it stands for.
    pub(super) fn is_of(&self, cells: &Cells) -> bool {
        if self.due == 0 {
            return cells.scan(FOLLOW_UP).next().is_some();
        }
        let stored = cells.get(&self.cell()).and_then(|timer| Self::of_timer(&self.path, self.name.as_bytes(), timer));
        stored.as_ref() == Some(self)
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
        if let Some(entry) = old.and_then(|timer| TimerEntry::of_timer(path, name, timer)) {
            entry.erase(log);
            self.near.remove(&entry);
            self.postponed.remove(&entry);
            let has_wait = |timer| decode::<Timer>(timer).is_ok_and(|timer| timer.by_later_clock.is_some());
            if !self.first_due.is_empty() && !new.is_some_and(has_wait) {
                self.first_due.remove(&(entry.path, entry.name));
            }
        }
        if let Some(entry) = new.and_then(|timer| TimerEntry::of_timer(path, name, timer)) {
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

#[test]
fn a_timer_that_was_stored_without_its_last_field_is_read() {
    let timer: Timer = decode(&[7, 1, 8, 1, b'm', 1, 1, 0x80]).unwrap();
    assert_eq!(timer.missed_periods(7 + 2 * 8, 7 + 2 * 8), 2);
    assert_eq!((timer.due, timer.every, timer.method.as_str(), timer.by_later_clock), (7, Some(8), "m", None));
}
