//! Jobs that must wait: whom they may wound, and their timeouts.
//!
//! Deadlock is avoided by wound-wait. A job that waits for a younger event has that event aborted, and one that waits
//! for an older event only waits.

use std::time::Duration;

use loom_units::Moment;

use super::Executor;
use crate::core::Core;
use crate::job::{Job, Origin};
use crate::lent::Lent;
use crate::message::{BetweenShards, Mode, Priority, Setback};
use crate::parts::Parts;
use crate::state::{Access, Blocker, Slot};
use crate::wait_log::WaitedFor;
use crate::wait_report::Wait;

/// A job that holds nothing can't be part of a deadlock by itself, so it first gives the holder time to finish.
const WOUND_AFTER: Duration = Duration::from_millis(20);

impl Executor {
    /// The job's run has been undone, because it met `blocker` or needs answers from other shards, or both.
    pub(super) fn suspend(&mut self, parts: &mut Parts, mut job: Lent<Job>, blocker: Option<Blocker>) {
        match job.calls.begin_round(self.runner.footprint.used.answered_in_a_row()) {
            Some(round) if job.proves_erratic(&parts.core, &round, &self.runner.footprint.accesses) => {
                job.history.is_erratic = true;
                return self.queue(parts, job);
            }
            Some(_) if !self.may_call_now(&parts.core, &mut job) => return self.retire(parts, job),
            Some(round) => {
                // An attempt that outlasts its turn goes on. If it started over, it would outlast the next one too.
                let needs_turn = job.turns_out_to_sweep() || job.attempt.is_none();
                if job.would_call_in_vain(&parts.core) {
                    self.note_obstacles(&parts.core, &mut job, None);
                    return self.lose(parts, job, Setback::Passing);
                }
                if needs_turn && !self.jobs.take_turn(parts.core.now.moment, &job) {
                    return self.await_turn(parts, job);
                }
                self.send_round(&mut parts.core, &mut job, &round);
            }
            None => assert!(blocker.is_some() || job.calls.open().next().is_some(), "nothing would wake this job"),
        }
        self.wait_for(parts, job, blocker);
    }

    /// Whether a job may send the calls of its last run. If not, it is a timer's, which will be fired again.
    fn may_call_now(&mut self, core: &Core, job: &mut Job) -> bool {
        let (Origin::Timer(entry), None) = (&job.origin, &job.attempt) else { return true };
        let shards = || job.calls.unsent().iter().map(|call| core.likely_owner(&call.key.to));
        // Those that need a silent shard go to a line of their own.
        let silent = shards().find(|&shard| core.silent.contains(shard) && !job.has_waited());
        let shard = silent.or(job.history.timer_line).or_else(|| shards().next()).expect("a round has a call");
        match job.history.timer_line {
            Some(same) if same == shard => return true,
            Some(other) => self.timer_lines.leave(core, &(job.to.clone(), other), job.id),
            None => {}
        }
        let is_admitted = self.timer_lines.admit(core.now.moment, &(job.to.clone(), shard), job.id, entry);
        job.history.timer_line = is_admitted.then_some(shard);
        is_admitted
    }

    /// Has a slow job wait for the next holder of the lock that it has met, without running it up to there.
    pub(super) fn wait_again(&mut self, parts: &mut Parts, mut job: Lent<Job>, blocker: Blocker) {
        let (slot, _, access) = *job.history.slowly_reached.take().expect("that is where the blocker was found");
        self.runner.footprint.accesses = job.claimed(&parts.core).chain([(slot, access.clone())]).collect();
        self.runner.footprint.blocked_at = Some((slot, access));
        self.wait_for(parts, job, Some(blocker));
    }

    fn wait_for(&mut self, parts: &mut Parts, mut job: Lent<Job>, blocker: Option<Blocker>) {
        let reached = self.runner.footprint.blocked_at.as_ref().filter(|_| {
            // An answer may take the next run elsewhere.
            job.history.run_times.is_slow() && job.calls.open().next().is_none()
        });
        let pages = &parts.core.state.pages;
        job.history.slowly_reached =
            reached.map(|(slot, access)| Box::new((*slot, pages[*slot].path.clone(), access.clone())));
        let blocker = self.line_up(&mut parts.core, &mut job, blocker, self.runner.footprint.blocked_at.clone());
        job.stake_claims(&mut parts.core, &parts.participant, blocker, &mut self.runner.footprint.accesses);
        self.park(parts, job, blocker);
    }

    /// Puts a branch in the line for the lock that it has `wanted`, or takes it out of its line. Returns what it waits for then.
    pub(super) fn line_up(
        &mut self,
        core: &mut Core,
        job: &mut Job,
        blocker: Option<Blocker>,
        wanted: Option<(Slot, Access)>,
    ) -> Option<Blocker> {
        // One that has made calls may need the claims that protect what it has read.
        let waits_in_line =
            job.is_branch() && job.calls.is_empty() && matches!(blocker, Some(Blocker::Intent(_) | Blocker::Claim(_)));
        let Some(wanted) = wanted.filter(|_| waits_in_line) else {
            self.jobs.leave_line(core, job);
            return blocker;
        };
        if self.jobs.join_line(core, job, wanted) { blocker } else { Some(Blocker::Line) }
    }

    /// Parks a sweep, which first lets go of all that it holds.
    pub(super) fn await_turn(&mut self, parts: &mut Parts, mut job: Lent<Job>) {
        if job.attempt.is_some() {
            return self.restart(parts, job, Mode::Locking);
        }
        self.abandon_attempt(&mut parts.core, &mut job);
        self.park(parts, job, Some(Blocker::Line));
    }

    /// Puts a job in the table, until `blocker` goes or its calls are answered.
    pub(super) fn park(&mut self, parts: &mut Parts, mut job: Lent<Job>, blocker: Option<Blocker>) {
        if job.attempt.is_some() && job.mode == Mode::Locking {
            self.note_obstacles(&parts.core, &mut job, blocker);
            if let Some(blocker) = blocker {
                wound(parts, blocker, job.priority);
            }
        } else if job.is_branch() && matches!(job.mode, Mode::Snapshot(_)) {
            self.note_obstacles(&parts.core, &mut job, None);
        }
        if let Some(Blocker::Intent(holder) | Blocker::Barrier(holder)) = blocker
            && job.attempt_id().is_none_or(|own| own.shard != holder.shard)
            && !self.told_of_waits.contains(holder.shard)
            && (parts.participant.has_intents_of(holder) || parts.snapshot_reads.contains(holder))
        {
            self.told_of_waits.insert(parts.core.now.moment, holder.shard);
            parts.core.outbox.to_shard(holder.shard, BetweenShards::HeldUp);
        }
        let waited_for = self.waited_for(parts, &job, blocker);
        job.waits.begin(parts.core.now.moment, waited_for);
        self.jobs.park(parts.core.now.moment, job, blocker);
    }

    /// None for a job that is parked only to be woken at once.
    fn waited_for(&self, parts: &Parts, job: &Job, blocker: Option<Blocker>) -> Option<WaitedFor> {
        Some(match blocker {
            Some(Blocker::Intent(holder)) => WaitedFor::Lock(Some(holder)),
            Some(Blocker::Claim(older)) => WaitedFor::Lock(self.jobs.attempt_of(older)),
            Some(Blocker::Line) => WaitedFor::Lock(None),
            Some(Blocker::Barrier(owner)) if parts.snapshot_reads.contains(owner) => WaitedFor::SnapshotRead(owner),
            Some(Blocker::Barrier(owner)) => WaitedFor::Move(owner),
            Some(Blocker::Predecessor(_)) => WaitedFor::EarlierCall,
            Some(Blocker::Quarantine) => WaitedFor::Quarantine,
            Some(Blocker::Batch | Blocker::DiskSpace | Blocker::Tail) => WaitedFor::Log,
            Some(Blocker::Load(_) | Blocker::Tables) => WaitedFor::Disk,
            None => WaitedFor::OtherShard(job.awaited_shard()?, job.attempt_id()?),
        })
    }

    /// `can_run` says whether the jobs that are ready will be run in this turn.
    pub(crate) fn time_out_jobs(&mut self, parts: &mut Parts, can_run: bool) {
        let now = parts.core.now.moment;
        self.answers.forget_idle(now);
        self.told_of_waits.forget_old(now);
        self.timer_lines.time_out(&parts.core);
        parts.core.silent.forget_old(now);
        for id in self.jobs.failed_trials(now) {
            let job = self.jobs.take(id);
            self.jobs.end_turn(&parts.core, &job);
            self.restart(parts, job, Mode::Locking);
        }
        self.jobs.begin_turns(&parts.core);
        let quarantines = self.quarantines.len();
        self.quarantines.retain(|_, &mut (_, until)| now < until);
        if self.quarantines.len() < quarantines {
            self.jobs.wake_blocked_by(now, Blocker::Quarantine);
        }

        let is_late = |job: &Job| {
            // One that has all its answers, and is about to run, would be sooner done than undone.
            let is_about_to_run = job.is_ready() && can_run && job.calls.are_all_answered();
            job.attempt.as_ref().is_some_and(|attempt| now >= attempt.deadline) && !is_about_to_run
        };
        let usual = parts.core.commit_latency.attempt_timeout(0);
        let may_wound = |job: &Job| match job.blocked() {
            Some((Blocker::Intent(_) | Blocker::Barrier(_), since)) => {
                now - since >= WOUND_AFTER && (now - since < usual || job.has_claims())
            }
            _ => false,
        };
        let due = self.jobs.iter_timed().filter(|job| now >= job.expires || is_late(job) || may_wound(job));
        let mut due: Vec<_> = due.map(|job| (job.priority, job.id)).collect();
        if now >= self.next_expiry {
            self.next_expiry = now + parts.core.timeouts.min_pause();
            self.traces.forget_old(now);
            let ended = self.jobs.iter().filter(|job| now >= job.expires || job.is_crowded_out(&parts.core));
            due.extend(ended.map(|job| (job.priority, job.id)));
        }
        due.sort_unstable();
        due.dedup();
        for (_, id) in due {
            let mut job = self.jobs.take(id);
            if now >= job.expires {
                self.retire(parts, job);
            } else if job.is_crowded_out(&parts.core) {
                self.decline(parts, job);
            } else if !is_late(&job) {
                press_holder(parts, &mut job);
                self.jobs.put_back(job);
            } else {
                self.pass_deadline(parts, job);
            }
            self.end_step(&mut parts.core);
        }
    }

    fn pass_deadline(&mut self, parts: &mut Parts, mut job: Lent<Job>) {
        job.note_silence(&mut parts.core);
        if job.mode == Mode::DryRun && job.cut().is_some_and(|cut| cut.waits_in_vain(&parts.core)) {
            self.restart(parts, job, Mode::DryRun);
        } else if job.wait_on(&mut parts.core) {
            self.jobs.stop_counting_attempt(&mut job);
            self.jobs.put_back(job);
        } else {
            self.lose(parts, job, Setback::Passing);
        }
    }

    /// The `limit` jobs that have waited longest.
    pub(crate) fn waits(&self, now: Moment, limit: usize) -> Vec<Wait> {
        let mut jobs: Vec<&Job> = self.jobs.iter().collect();
        jobs.sort_unstable_by_key(|job| (job.arrived, job.priority));
        jobs.into_iter().take(limit).map(|job| describe(now, job)).collect()
    }
}

/// Wounds the holder that a job has been waiting for, and lets others pass the job if that holder is stuck.
fn press_holder(parts: &mut Parts, job: &mut Job) {
    let Some((blocker, _)) = job.blocked().filter(|_| job.mode == Mode::Locking) else { return };
    wound(parts, blocker, job.priority);
    if let Blocker::Intent(holder) = blocker {
        job.let_claims_lapse(&mut parts.core, &parts.participant, holder);
    }
}

/// Asks that the holder of `blocker` be aborted, if it is younger than an event of this priority.
fn wound(parts: &mut Parts, blocker: Blocker, priority: Priority) {
    match blocker {
        Blocker::Intent(attempt) => parts.participant.wound(&mut parts.core, attempt, priority),
        Blocker::Barrier(attempt) => parts.snapshot_reads.wound(&mut parts.core, attempt, priority),
        Blocker::Claim(_)
        | Blocker::Line
        | Blocker::Predecessor(_)
        | Blocker::Quarantine
        | Blocker::Batch
        | Blocker::DiskSpace
        | Blocker::Tail
        | Blocker::Load(_)
        | Blocker::Tables => {}
    }
}

fn describe(now: Moment, job: &Job) -> Wait {
    let (behind, shard) = match job.blocked() {
        Some((Blocker::Intent(holder), _)) => ("a lock of an unfinished event", Some(holder.shard)),
        Some((Blocker::Claim(_) | Blocker::Line, _)) => ("an older event that is waiting too", None),
        Some((Blocker::Barrier(owner), _)) => ("a move or a snapshot read", Some(owner.shard)),
        Some((Blocker::Predecessor(_), _)) => ("its client's previous event", None),
        Some((Blocker::Batch | Blocker::Tail, _)) => ("room in the log", None),
        Some((Blocker::DiskSpace, _)) => ("space on the disks", None),
        Some((Blocker::Tables, _)) => ("a revision of the shared tables", None),
        Some((Blocker::Load(_), _)) => ("a page from the disk", None),
        Some((Blocker::Quarantine, _)) => ("a handler that may never return", None),
        None => ("another shard's answer", job.awaited_shard()),
    };
    Wait {
        context: job.to.clone(),
        event: job.method.to_string(),
        waited: now - job.arrived,
        behind: behind.into(),
        shard,
    }
}
