//! Timers and follow-ups that this build can't run, and that wait for one that can.
//!
//! No client is there to send them again, so a failure that is the build's or the node's must not use them up. The run
//! is undone, and the timer or follow-up stays in its cell. Nothing here is stored: a new leader simply tries them all.
//!
//! An old build can't tell a method that is yet to come from one that is gone for good, so neither is ever given up.
//! Both are listed among the waits, and counted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use loom_protocol::Path;
use loom_units::Moment;

use super::courier::LineId;
use super::{FollowUp, Hint};
use crate::events::{Job, Origin};
use crate::run::Lent;
use crate::state::Map;
use crate::state::layout::decode;
use crate::{Engine, Response, Wait};

/// The pause before the next try is a quarter of the wait so far, within these bounds.
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// A try that has not been postponed again after this long is taken to have got through.
const TRY_LASTS: Duration = Duration::from_secs(3);
const RESUMED_PER_TURN: usize = 512;
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Task {
    Timer(Hint),
    /// All from one sender to one receiver, since they keep their order.
    FollowUps(LineId),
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

#[derive(Default)]
pub(crate) struct Postponed {
    entries: BTreeMap<Task, Entry>,
    by_time: BTreeSet<(Moment, Task)>,
    next_warning: Moment,
    /// The version of the shard's map by which all entries are this shard's.
    map_version: u32,
}

impl Postponed {
    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn deadline(&self) -> Moment {
        self.by_time.first().map_or(Moment::NEVER, |(until, _)| *until)
    }

    pub(super) fn stops_follow_ups(&self, id: &LineId) -> bool {
        !self.entries.is_empty()
            && self.entries.get(&Task::FollowUps(id.clone())).is_some_and(|entry| !entry.is_being_tried)
    }

    /// The `limit` that have waited longest.
    pub(crate) fn waits(&self, now: Moment, limit: usize) -> Vec<Wait> {
        let mut entries: Vec<&Entry> = self.entries.values().collect();
        entries.sort_by_key(|entry| entry.since);
        let describe = |entry: &Entry| Wait {
            context: entry.context.clone(),
            event: entry.method.clone(),
            waited: now - entry.since,
            behind: format!("a build that can run it ({})", entry.reason),
            shard: None,
        };
        entries.into_iter().take(limit).map(describe).collect()
    }

    fn add(&mut self, now: Moment, task: Task, context: Path, method: String, reason: String) {
        if now >= self.next_warning {
            self.next_warning = now + WARNING_INTERVAL;
            tracing::warn!(%context, method, reason, "a timer or follow-up waits for a build that can run it");
        }
        let mut since = now;
        if let Some(earlier) = self.entries.get(&task) {
            self.by_time.remove(&(earlier.until, task.clone()));
            since = earlier.since;
        }
        let until = now + ((now - since) / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        self.by_time.insert((until, task.clone()));
        self.entries.insert(task, Entry { context, method, reason, since, is_being_tried: false, until });
    }

    /// Takes out the tasks of contexts that have moved to another shard.
    fn take_departed(&mut self, map: &Map) -> Vec<Task> {
        if std::mem::replace(&mut self.map_version, map.version) == map.version {
            return Vec::new();
        }
        let has_left = |task: &Task, entry: &mut Entry| match task {
            Task::Timer(_) => !map.owns(&entry.context),
            Task::FollowUps((sender, _)) => !map.owns(sender),
        };
        let mut departed = Vec::new();
        for (task, entry) in self.entries.extract_if(.., has_left) {
            self.by_time.remove(&(entry.until, task.clone()));
            departed.push(task);
        }
        departed
    }

    /// Ends the first pause or try, and returns the task if that is now to be tried.
    fn advance(&mut self, now: Moment) -> Option<Task> {
        let (_, task) = self.by_time.pop_first()?;
        let entry = self.entries.get_mut(&task).expect("every time has its entry");
        if entry.is_being_tried {
            self.entries.remove(&task);
            return None;
        }
        entry.is_being_tried = true;
        entry.until = now + TRY_LASTS;
        self.by_time.insert((entry.until, task.clone()));
        Some(task)
    }
}

impl Engine {
    /// Ends a job that has no client, and whose run has been undone, so that it is run again later.
    pub(crate) fn postpone(&mut self, job: Lent<Job>, reason: String) {
        let task = match &job.origin {
            Origin::Timer(hint) => Task::Timer(hint.clone()),
            Origin::Report { key, .. } => Task::FollowUps(self.couriers.stop_at(&job.to, key)),
            _ => {
                // At once, so that it comes before the bounces of the follow-ups behind it.
                self.respond_now(&job, Response::Postponed(reason.into()));
                return self.retire(job);
            }
        };
        self.postponed.add(self.now.moment, task, job.to.clone(), job.method.to_string(), reason);
        self.retire(job);
    }

    /// The receiver has postponed the follow-up in this cell of the sender's.
    pub(super) fn postpone_delivery(&mut self, sender: &Path, cell: &[u8], reason: String) {
        let task = Task::FollowUps(self.couriers.stop_at(sender, cell));
        let follow_up = self.state.open(sender).and_then(|slot| self.state.pages[slot].cells.get(cell));
        if let Some(Ok(FollowUp { to, method, .. })) = follow_up.map(decode) {
            self.postponed.add(self.now.moment, task, to, method, format!("from {sender}: {reason}"));
        }
    }

    /// Has those tried again whose pause is over. Returns whether there are more.
    pub(crate) fn resume_postponed(&mut self) -> bool {
        // Trying these is what clears their hints from this shard's agenda.
        for task in self.postponed.take_departed(&self.state.map) {
            self.resume(task);
        }
        for _ in 0..RESUMED_PER_TURN {
            if self.now.moment < self.postponed.deadline() {
                return false;
            }
            if let Some(task) = self.postponed.advance(self.now.moment) {
                self.resume(task);
            }
        }
        true
    }

    fn resume(&mut self, task: Task) {
        match task {
            Task::Timer(hint) => self.agenda.put_back(hint),
            Task::FollowUps(id) => self.couriers.activate(id),
        }
    }
}
