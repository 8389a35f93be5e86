//! Finds the contexts that have something due, without keeping them in memory.
//!
//! A timer is a cell of its context. The agenda is the shard's index of them, stored by the second, and only the next
//! few seconds of it are in memory. Its entries are hints: one that no longer matches its cell is dropped. A hint for
//! time zero says that the context has follow-ups to deliver.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use loom_pages::Write;
use loom_protocol::{Caller, Encoding, Path, Payload, Role};
use loom_units::Moment;
use serde::{Deserialize, Deserializer, Serialize};

use crate::events::{Job, Origin, Stop};
use crate::state::layout::{AGENDA_PAGES, DORMANT, Key, OUTBOX, TIMER, decode, join};
use crate::state::{Log, Slot, State, read_table};
use crate::stint::Stint;
use crate::{Damaged, Engine, EventFacts};

const BUCKET_MS: u64 = 1024;
const BUCKETS_AHEAD: u64 = 2;
/// Timers fired in one turn.
const TURN_BUDGET: usize = 512;
/// No more timers fire while so many jobs are waiting.
const MAX_WAITING: usize = 65_536;
/// Clocks that differ by no more than this may be the same one, heard late. A timer simply goes by the later.
const SLIGHT_MS: u64 = 2000;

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
    #[serde(deserialize_with = "none_if_absent")]
    pub by_later_clock: Option<Range<u64>>,
}

/// Timers that were stored before they had their last field end without it.
fn none_if_absent<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Range<u64>>, D::Error> {
    Ok(Option::deserialize(from).unwrap_or(None))
}

impl Timer {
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
    /// corrected.
    pub(crate) fn correct(&mut self, event: &EventFacts) -> bool {
        let has_caught_up = |wait: &mut Range<u64>| event.time_ms.saturating_add(SLIGHT_MS) >= wait.start;
        let Some(wait) = self.by_later_clock.take_if(has_caught_up) else { return false };
        self.due = wait.end;
        true
    }

    /// What is left of it once it has fired at this event.
    pub(crate) fn next(self, event: &EventFacts) -> Option<Self> {
        let every = self.every?.max(1);
        let wait = self.by_later_clock.filter(|_| event.maybe_later_ms > SLIGHT_MS);
        let by_later_clock = wait.map(|wait| wait.end..wait.end.saturating_add(every));
        Some(Self { due: self.due.saturating_add(every), by_later_clock, ..self })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Hint {
    due: u64,
    path: Path,
    pub(crate) name: String,
}

impl Hint {
    fn of_timer(path: &Path, name: &[u8], timer: &[u8]) -> Option<Self> {
        let due = decode::<Timer>(timer).ok()?.due.max(1);
        Some(Self { due, path: path.clone(), name: String::from_utf8_lossy(name).into_owned() })
    }

    pub(super) fn of_outbox(path: &Path) -> Self {
        Self { due: 0, path: path.clone(), name: String::new() }
    }

    pub(crate) fn due(&self) -> u64 {
        self.due
    }

    fn key(&self) -> Key {
        join(&[&self.due.to_be_bytes(), self.path.as_str().as_bytes(), b" ", self.name.as_bytes()])
    }

    fn parse(key: &[u8]) -> Option<Self> {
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

fn bucket_page(bucket: u64) -> Key {
    join(&[AGENDA_PAGES, &bucket.to_be_bytes()])
}

pub(crate) struct Agenda {
    near: BTreeSet<Hint>,
    /// The buckets that are still to be loaded, each with the last batch that added to it.
    far: BTreeMap<u64, u64>,
    /// New hints up to this bucket go straight into `near`.
    horizon: u64,
    /// How many more hints may be acted on. Only a standalone world limits that, to put all shards' timers in one order.
    allowed: usize,
}

impl Agenda {
    pub(crate) fn load(state: &State) -> Result<Self, Damaged> {
        let pages = state.committed.keys(AGENDA_PAGES, None, usize::MAX)?;
        let buckets = pages.iter().filter_map(|page| Some((u64::from_be_bytes(*page.last_chunk()?), 0)));
        Ok(Self { near: BTreeSet::new(), far: buckets.collect(), horizon: 0, allowed: usize::MAX })
    }

    pub(crate) fn pause(&mut self) {
        self.allowed = 0;
    }

    /// Lets a paused agenda act on what [`Self::earliest`] gave. A bucket is loaded in any case.
    pub(crate) fn allow_next(&mut self, earliest: &Hint) {
        self.allowed = usize::from(self.near.first() == Some(earliest));
    }

    /// The next hint, or one that stands for the start of a bucket that must be loaded first.
    pub(crate) fn earliest(&self) -> Option<Hint> {
        let start = |bucket| Hint { due: bucket * BUCKET_MS, path: Path::root(), name: String::new() };
        self.far.keys().next().map(start).into_iter().chain(self.near.first().cloned()).min()
    }

    pub(crate) fn deadline(&self, now: Moment, unix_ms: u64) -> Moment {
        let wait = |hint: &Hint| now + Duration::from_millis(hint.due.saturating_sub(unix_ms).max(1));
        self.near.first().map_or(Moment::NEVER, wait)
    }

    pub(crate) fn replace_timer(
        &mut self,
        path: &Path,
        name: &[u8],
        old: Option<&[u8]>,
        new: Option<&[u8]>,
        log: &mut Log,
    ) {
        if let Some(hint) = old.and_then(|timer| Hint::of_timer(path, name, timer)) {
            hint.erase(log);
            self.near.remove(&hint);
        }
        if let Some(hint) = new.and_then(|timer| Hint::of_timer(path, name, timer)) {
            self.add(hint, log);
        }
    }

    /// Looks at a cell that a move has brought.
    pub(crate) fn note_arrival(&mut self, path: &Path, cell: &[u8], value: &[u8], log: &mut Log) {
        if let Some(name) = cell.strip_prefix(TIMER) {
            self.replace_timer(path, name, None, Some(value), log);
        } else if cell.starts_with(OUTBOX) {
            self.add(Hint::of_outbox(path), log);
        }
    }

    /// Looks at a page whose restore has ended.
    pub(crate) fn wake(&mut self, state: &mut State, slot: Slot) {
        let page = &state.pages[slot];
        for (cell, value) in page.cells.scan(TIMER).chain(page.cells.scan(OUTBOX).take(1)) {
            self.note_arrival(&page.path, cell, value, &mut state.log);
        }
    }

    /// Puts back a timer that fired and was not spent.
    pub(super) fn put_back(&mut self, hint: Hint) {
        self.near.insert(hint);
    }

    fn add(&mut self, hint: Hint, log: &mut Log) {
        hint.store(log);
        if hint.due / BUCKET_MS <= self.horizon {
            self.near.insert(hint);
        } else {
            self.far.insert(hint.due / BUCKET_MS, log.open());
        }
    }
}

impl Engine {
    /// Returns whether more are due.
    pub(crate) fn fire_timers(&mut self) -> bool {
        let reached_ms = self.earliest_ms();
        #[cfg(feature = "planted")]
        let reached_ms = reached_ms + crate::planted::timers_early_by_ms();
        let agenda = &mut self.agenda;
        agenda.horizon = reached_ms / BUCKET_MS + BUCKETS_AHEAD;
        let loadable = agenda.far.range(..=agenda.horizon).find(|&(_, &batch)| batch <= self.state.log.committed);
        let loadable = loadable.map(|(&bucket, _)| bucket);
        if let Some(bucket) = loadable {
            agenda.far.remove(&bucket);
            let cells = read_table(&*self.state.committed, &bucket_page(bucket));
            agenda.near.extend(self.state.checked(cells).scan(&[]).filter_map(|(key, _)| Hint::parse(key)));
        }
        let stint = self.stint(Stint::LONG);
        for _ in (0..TURN_BUDGET).take_while(|_| !stint.is_over()) {
            let is_due = self.agenda.near.first().is_some_and(|hint| hint.due <= reached_ms);
            if !is_due || self.jobs.parked.len() >= MAX_WAITING || self.agenda.allowed == 0 {
                return loadable.is_some();
            }
            self.agenda.allowed -= 1;
            match self.agenda.near.pop_first() {
                Some(Hint { due: 0, path, .. }) => self.couriers.look_at(path),
                Some(hint) => {
                    let (to, voice) = (hint.path.clone(), self.random.next_u64());
                    let facts = self.new_facts(Caller { subject: to.as_str().into(), role: Role::Server }, voice);
                    let args = Payload { encoding: Encoding::Binary, bytes: Vec::new() };
                    let job = self.new_job(Origin::Timer(hint), facts, to, "".into(), args);
                    self.advance(job);
                }
                None => {}
            }
        }
        true
    }

    /// Gives a timer's job the method to run, if the timer is still set for that time.
    pub(crate) fn check_timer(&mut self, job: &mut Job, slot: Slot) -> Result<(), Stop> {
        let Origin::Timer(hint) = &job.origin else { return Ok(()) };
        let cells = &self.state.pages[slot].cells;
        let cell = cells.get(&join(&[TIMER, hint.name.as_bytes()])).filter(|_| cells.get(DORMANT).is_none());
        let Some(timer) =
            cell.and_then(|timer| decode::<Timer>(timer).ok()).filter(|timer| timer.due.max(1) == hint.due)
        else {
            hint.erase(&mut self.state.log);
            return Err(Stop::Over);
        };
        (job.method, job.args) = (timer.method.into(), timer.args);
        Ok(())
    }
}

#[test]
fn a_timer_that_was_stored_without_its_last_field_is_read() {
    let timer: Timer = decode(&[7, 1, 8, 1, b'm', 1, 1, 0x80]).unwrap();
    assert_eq!((timer.due, timer.every, timer.method.as_str(), timer.by_later_clock), (7, Some(8), "m", None));
}
