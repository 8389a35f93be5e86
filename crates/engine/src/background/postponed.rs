//! Timers, follow-ups and tasks that this build can't run, and that wait for one that can. Timers and follow-ups also wait
//! here while their shard has no room for a task that they start.
//!
//! No client is there to send them again, so a failure that is the build's or the node's must not use them up. The run
//! is undone, and the timer or follow-up stays in its cell. Nothing here is stored: a new leader simply tries them all.
//!
//! They are listed among the waits, and counted. Once [no other build is to be expected](Core::expects_other_build), those whose
//! methods are gone are left to an operator.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use loom_protocol::{Overload, Path};
use loom_units::Moment;

use crate::core::Core;
use crate::replay::TOO_MUCH_HELD;
use crate::state::Map;
use crate::wait_report::Wait;

/// The pause before the next try is a quarter of the wait so far, within these bounds.
const MIN_PAUSE: Duration = Duration::from_millis(250);
const MAX_PAUSE: Duration = Duration::from_secs(30);
/// A try that has not been postponed again after this long is taken to have got through.
const TRY_LASTS: Duration = Duration::from_secs(3);
const RESUMED_PER_TURN: usize = 512;
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

fn awaited(reason: &str) -> &'static str {
    // A follow-up's reason begins with its sender.
    if reason.ends_with(Overload::TASKS) {
        "room for a task"
    } else if reason.ends_with(TOO_MUCH_HELD) {
        "an operator to retry or discard dead letters"
    } else {
        "a build that can run it"
    }
}

/// Something that can be postponed.
pub(super) trait Work: Clone + Ord {
    /// The context in whose page it is stored.
    fn owner(&self) -> &Path;
}

struct Entry {
    context: Path,
    method: String,
    reason: String,
    since: Moment,
    is_being_tried: bool,
    /// When the pause or the try ends.
    until: Moment,
}

pub(super) struct Postponed<T> {
    entries: BTreeMap<T, Entry>,
    by_time: BTreeSet<(Moment, T)>,
    next_warning: Moment,
    /// The version of the shard's map by which all entries are this shard's.
    map_version: u32,
}

impl<T> Default for Postponed<T> {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), by_time: BTreeSet::new(), next_warning: Moment::default(), map_version: 0 }
    }
}

impl<T: Work> Postponed<T> {
    pub(super) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn deadline(&self) -> Moment {
        self.by_time.first().map_or(Moment::NEVER, |(until, _)| *until)
    }

    pub(super) fn is_paused(&self, work: &T) -> bool {
        self.entries.get(work).is_some_and(|entry| !entry.is_being_tried)
    }

    /// The `limit` that have waited longest.
    pub(super) fn waits(&self, now: Moment, limit: usize) -> Vec<Wait> {
        let mut entries: Vec<&Entry> = self.entries.values().collect();
        entries.sort_by_key(|entry| entry.since);
        let describe = |entry: &Entry| Wait {
            context: entry.context.clone(),
            event: entry.method.clone(),
            waited: now - entry.since,
            behind: format!("{} ({})", awaited(&entry.reason), entry.reason),
            shard: None,
        };
        entries.into_iter().take(limit).map(describe).collect()
    }

    /// `context` is where `method` was to run.
    pub(super) fn add(&mut self, now: Moment, work: T, context: Path, method: String, reason: String) {
        if now >= self.next_warning {
            self.next_warning = now + WARNING_INTERVAL;
            tracing::warn!(%context, method, reason, "a timer, follow-up or task waits for {}", awaited(&reason));
        }
        let mut since = now;
        if let Some(earlier) = self.entries.get(&work) {
            self.by_time.remove(&(earlier.until, work.clone()));
            since = earlier.since;
        }
        let until = now + ((now - since) / 4).clamp(MIN_PAUSE, MAX_PAUSE);
        self.by_time.insert((until, work.clone()));
        self.entries.insert(work, Entry { context, method, reason, since, is_being_tried: false, until });
    }

    /// Forgets work that is no longer to be done.
    pub(super) fn remove(&mut self, work: &T) {
        if let Some((work, entry)) = self.entries.remove_entry(work) {
            self.by_time.remove(&(entry.until, work));
        }
    }

    /// Takes all that is now to be tried again, as many as one turn may.
    pub(super) fn take_due(&mut self, core: &Core) -> Vec<T> {
        // Trying these is what clears their entries from this shard's timer index.
        let mut due = self.take_departed(&core.state.map);
        for _ in 0..RESUMED_PER_TURN {
            if core.now.moment < self.deadline() {
                break;
            }
            due.extend(self.advance(core.now.moment));
        }
        due
    }

    /// Takes out the work of contexts that have moved to another shard.
    fn take_departed(&mut self, map: &Map) -> Vec<T> {
        if std::mem::replace(&mut self.map_version, map.version) == map.version {
            return Vec::new();
        }
        let mut departed = Vec::new();
        for (work, entry) in self.entries.extract_if(.., |work, _| !map.owns(work.owner())) {
            self.by_time.remove(&(entry.until, work.clone()));
            departed.push(work);
        }
        departed
    }

    /// Ends the first pause or try, and returns the work if that is now to be tried.
    fn advance(&mut self, now: Moment) -> Option<T> {
        let (_, work) = self.by_time.pop_first()?;
        let entry = self.entries.get_mut(&work).expect("every time has its entry");
        if entry.is_being_tried {
            self.entries.remove(&work);
            return None;
        }
        entry.is_being_tried = true;
        entry.until = now + TRY_LASTS;
        self.by_time.insert((entry.until, work.clone()));
        Some(work)
    }
}
