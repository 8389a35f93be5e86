//! Events that call the same many contexts take turns at their coordinator, where they hold nothing while they wait.
//!
//! Such a *sweep* stops the writers of all those contexts. If sweeps waited at the locks, each would take them as the last let go,
//! and the contexts' own events would wait for the whole backlog. So a turn that others have waited for is followed by a rest,
//! unless no shard has lately said that its events wait for this one's.
//! Sweeps that don't conflict end as soon together as one does alone, so a turn takes as many as keep it short.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_protocol::Path;
use loom_units::Moment;

use crate::message::{JobId, Priority};
use crate::scheduling::lately::Lately;

/// An event that sends so many calls together is a sweep. So is a snapshot read.
pub(super) const CALLS_OF_A_SWEEP: usize = 8;
/// A turn should last for at most one part in so many of an attempt's timeout.
const TURN_PART: u32 = 2;
/// It is over after so many timeouts, since a long event may be waiting for something else.
const LONGEST_TURN: u32 = 5;
/// Locks outlast their turn by a commit, for which a rest allows this part of a timeout, or as long as the turn if that is less.
const COMMIT_PART: u32 = 6;
const FIRST_WIDTH: usize = 2;
/// Sweeps that have gained nothing by sharing a turn go singly for so many timeouts.
const SINGLY_FOR: u32 = 20;

#[derive(Default)]
pub(super) struct Turns {
    /// By the first context on another shard that the sweeps call. Only those that are in use.
    rotas: BTreeMap<Path, Rota>,
    rests_until: Moment,
}

#[derive(Default)]
struct Rota {
    /// Those whose turn it is, and that have not ended it.
    running: Vec<JobId>,
    waiting: BTreeMap<JobId, Priority>,
    /// When the present turn began, or when the next may.
    begins: Moment,
    /// How many have had the present turn, and how many may.
    admitted: usize,
    width: usize,
    /// How long the first of them to end has taken.
    quickest: Option<Duration>,
    singly_until: Moment,
}

impl Turns {
    /// A shard whose events keep having to wait says so again well before this has lapsed.
    pub(super) fn note_held_up(&mut self, now: Moment) {
        self.rests_until = now + 3 * Lately::KEPT_FOR;
    }

    /// Returns whether it is the job's turn. If not, [`Self::advance`] will name it when it is.
    pub(super) fn take(&mut self, now: Moment, first_callee: &Path, priority: Priority, job: JobId) -> bool {
        let new = || Rota { begins: now, width: FIRST_WIDTH, ..Rota::default() };
        let rota = self.rotas.entry(first_callee.clone()).or_insert_with(new);
        if rota.running.contains(&job) {
            return true;
        }
        let is_open = rota.waiting.is_empty() && rota.has_room(now, now < self.rests_until);
        if is_open {
            rota.admit(now, job);
        } else {
            rota.waiting.insert(job, priority);
        }
        is_open
    }

    /// Ends the job's turn, or its wait for one. Attempts have this `timeout`.
    pub(super) fn leave(&mut self, now: Moment, timeout: Duration, first_callee: &Path, job: JobId) {
        let Some(rota) = self.rotas.get_mut(first_callee) else { return };
        rota.waiting.remove(&job);
        let had_turn = rota.running.extract_if(.., |other| *other == job).count() > 0;
        if had_turn {
            rota.quickest.get_or_insert(now - rota.begins);
        }
        if rota.running.is_empty() && rota.waiting.is_empty() {
            self.rotas.remove(first_callee);
        } else if had_turn && rota.running.is_empty() {
            rota.end_turn(now, timeout, now < self.rests_until);
        }
    }

    /// Begins the turns that are due, and returns their jobs.
    pub(super) fn advance(&mut self, now: Moment, timeout: Duration) -> Vec<JobId> {
        let mut admitted = Vec::new();
        for rota in self.rotas.values_mut().filter(|rota| !rota.waiting.is_empty()) {
            if !rota.running.is_empty() && now - rota.begins > timeout * LONGEST_TURN {
                rota.end_turn(now, timeout, now < self.rests_until);
            }
            while rota.has_room(now, now < self.rests_until)
                && let Some((&job, _)) = rota.waiting.iter().min_by_key(|&(_, priority)| priority)
            {
                rota.waiting.remove(&job);
                rota.admit(now, job);
                admitted.push(job);
            }
        }
        admitted
    }

    /// The sweeps that hold others up for a trial of sharing that has failed: the first of two has ended, and they are too late
    /// to gain anything.
    pub(super) fn failed_trials(&self, now: Moment) -> impl Iterator<Item = JobId> {
        let has_failed = move |rota: &&Rota| {
            now < self.rests_until
                && rota.admitted == FIRST_WIDTH
                && !rota.waiting.is_empty()
                && rota.gains_nothing(now)
        };
        self.rotas.values().filter(has_failed).flat_map(|rota| rota.running.iter().copied())
    }

    pub(super) fn waiting(&self) -> impl Iterator<Item = JobId> {
        self.rotas.values().flat_map(|rota| rota.waiting.keys().copied())
    }
}

impl Rota {
    /// A sweep that joins a turn late makes it longer, so none does while other events are held up.
    fn has_room(&self, now: Moment, holds_others_up: bool) -> bool {
        let is_late = self.admitted > 0 && now > self.begins;
        now >= self.begins && self.admitted < self.width && !(is_late && holds_others_up)
    }

    fn admit(&mut self, now: Moment, job: JobId) {
        if self.admitted == 0 {
            self.begins = now;
        }
        self.admitted += 1;
        self.running.push(job);
    }

    /// Whether the turn has taken nearly as long as its sweeps would have one by one.
    fn gains_nothing(&self, now: Moment) -> bool {
        self.quickest.is_some_and(|quickest| now - self.begins > quickest.mul_f32(0.75 * self.admitted as f32))
    }

    fn end_turn(&mut self, now: Moment, timeout: Duration, rests: bool) {
        if self.admitted > 1 && (self.quickest.is_none() || self.gains_nothing(now)) {
            self.singly_until = now + timeout * SINGLY_FOR;
        }
        let (took, admitted) = (now - self.begins, std::mem::take(&mut self.admitted));
        self.quickest = None;
        let fitting = admitted as f32 * (timeout / TURN_PART).div_duration_f32(took);
        self.width = if now < self.singly_until { 1 } else { (fitting.ceil() as usize).clamp(1, 2 * admitted) };
        self.begins = if rests { now + took.min(timeout) + took.min(timeout / COMMIT_PART) } else { now };
        self.running.clear();
    }
}
