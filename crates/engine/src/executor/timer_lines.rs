//! Paces the timers of a context that call other shards.
//!
//! Any number may fall due together, and none can be declined. If all began attempts, those that conflict would time out and start
//! over without end, and each client's call would wait behind them all. So only a *window* of them is under way. It widens while they
//! end as soon as one does alone, and narrows when they queue. The others wait here, as entries and not as jobs.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use loom_protocol::Path;
use loom_units::{Moment, ShardId};

use crate::background::TimerEntry;
use crate::core::Core;
use crate::message::JobId;

const FIRST_WINDOW: usize = 8;
const MIN_WINDOW: usize = 2;
/// Half of the attempts that a home may have, so that its calls still start.
const MAX_WINDOW: usize = 128;
/// One that takes longer makes way, since it may need a silent shard.
const LONGEST_STAY: Duration = Duration::from_secs(1);

/// A context, and the first shard that its timers call, or a silent one.
pub(super) type LineName = (Path, ShardId);

/// Only those that are in use.
#[derive(Default)]
pub(super) struct TimerLines {
    lines: BTreeMap<LineName, Line>,
    /// Those in which a waiting timer may have got room.
    moving: Vec<LineName>,
}

struct Line {
    window: usize,
    /// It starts so low that those which only make way count as having queued. An outage would otherwise let all in.
    quickest: Duration,
    running: Vec<(JobId, Moment)>,
    waiting: VecDeque<TimerEntry>,
}

impl TimerLines {
    /// Lets the job go on and returns true, or else keeps its timer for later.
    pub(super) fn admit(&mut self, now: Moment, name: &LineName, job: JobId, entry: &TimerEntry) -> bool {
        let line = self.line(name);
        let has_room = line.waiting.is_empty() && line.running.len() < line.window;
        if has_room {
            line.running.push((job, now));
        } else {
            line.waiting.push_back(entry.clone());
        }
        has_room
    }

    /// A timer that has waited, and whose job must now be [entered](Self::enter).
    pub(super) fn next(&mut self) -> Option<(LineName, TimerEntry)> {
        loop {
            let name = self.moving.last()?;
            let line = self.lines.get_mut(name).filter(|line| line.running.len() < line.window);
            if let Some(entry) = line.and_then(|line| line.waiting.pop_front()) {
                return Some((name.clone(), entry));
            }
            self.moving.pop();
        }
    }

    pub(super) fn may_have_next(&self) -> bool {
        !self.moving.is_empty()
    }

    pub(super) fn enter(&mut self, now: Moment, name: &LineName, job: JobId) {
        self.line(name).running.push((job, now));
    }

    pub(super) fn leave(&mut self, core: &Core, name: &LineName, job: JobId) {
        let Some(line) = self.lines.get_mut(name) else { return };
        let Some((_, since)) = line.running.extract_if(.., |(other, _)| *other == job).next() else { return };
        let took = core.now.moment - since;
        // One that has been cancelled meanwhile ends at once.
        if !took.is_zero() {
            line.quickest = line.quickest.min(took);
            let has_queued = took > (2 * line.quickest).max(core.commit_latency.attempt_timeout(0) / 2);
            line.window = if has_queued { line.window - 1 } else { line.window + 1 }.clamp(MIN_WINDOW, MAX_WINDOW);
        }
        if !line.waiting.is_empty() {
            self.moving.push(name.clone());
        } else if line.running.is_empty() {
            self.lines.remove(name);
        }
    }

    pub(super) fn time_out(&mut self, core: &Core) {
        let mut late = Vec::new();
        for (name, line) in self.lines.iter().filter(|(_, line)| !line.waiting.is_empty()) {
            let stays = line.running.iter().filter(|&&(_, since)| core.now.moment - since >= LONGEST_STAY);
            late.extend(stays.map(|&(job, _)| (name.clone(), job)));
        }
        for (name, job) in late {
            self.leave(core, &name, job);
        }
    }

    fn line(&mut self, name: &LineName) -> &mut Line {
        let new =
            Line { window: FIRST_WINDOW, quickest: LONGEST_STAY / 3, running: Vec::new(), waiting: VecDeque::new() };
        self.lines.entry(name.clone()).or_insert(new)
    }
}
