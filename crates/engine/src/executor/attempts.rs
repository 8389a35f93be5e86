//! The jobs' side of events across shards: beginning, deciding and aborting attempts, and the messages about them.

use std::collections::BTreeSet;
use std::time::Duration;

use loom_protocol::Stamp;
use loom_units::{Moment, ShardId};

use super::Executor;
use crate::core::Core;
use crate::job::{BranchOrigin, Breadth, DRY_RUN_PERIOD, Job, Origin, Round, RunTimes};
use crate::lent::Lent;
use crate::message::{
    AdminOp, Answer, AttemptId, BarrierRaised, BetweenShards, JobId, Mode, Prepare, PrepareResult, RaiseBarrier,
    Resolution, Response, Setback, Step,
};
use crate::parts::Parts;
use crate::txn::{Cut, CutProgress, abort_at, barrier_limit};

/// Branches run as they come, since their callers hold locks, until they have taken this much of a turn.
const BRANCH_TIME_PER_TURN: Duration = Duration::from_millis(20);
/// Callers may take a shard for silent if its branches take this much of a turn.
const LONG_TURN: Duration = Duration::from_millis(100);

impl Executor {
    /// Sends the calls that the job's last run added, as its attempt's first if it has none.
    pub(super) fn send_round(&mut self, core: &mut Core, job: &mut Job, round: &Round) {
        if job.attempt.is_none() {
            if job.mode != Mode::DryRun
                && self.runner.footprint.first_at_once.is_some()
                && job.history.breadth == Breadth::Narrow
            {
                job.widen(Breadth::Wide);
            }
            let (attempt, deadline) = (core.new_attempt(), core.now.moment + job.attempt_timeout(core));
            self.jobs.join_attempt(core.now.moment, job, attempt, deadline);
        }
        job.send_round(core, round);
    }

    /// Commits the attempt of a job that has just finished, in the batch that has the job's own writes.
    pub(super) fn decide(&mut self, parts: &mut Parts, job: &mut Job, stamp: Stamp, awaits_tenants: bool) {
        let intents = self.runner.footprint.used.intents(&job.calls);
        #[cfg(feature = "planted")]
        let intents = crate::planted::intents_to_commit(&job.method, intents);
        let involved = job.involved_shards();
        let attempt = self.jobs.leave_attempt(&mut parts.core, job).expect("only an attempt is decided");
        parts.coordinator.commit(&mut parts.core, attempt, stamp, &intents, &involved, awaits_tenants);
    }

    /// Takes a job out of its attempt. If the job coordinates it, that aborts it.
    pub(super) fn abandon_attempt(&mut self, core: &mut Core, job: &mut Job) {
        let involved = job.involved_shards();
        if let Some(attempt) = self.jobs.leave_attempt(core, job)
            && !job.is_branch()
        {
            abort_at(core, attempt, involved);
        }
    }

    /// Aborts the attempt of a job that is coordinated here, and has the job start over.
    pub(super) fn restart(&mut self, parts: &mut Parts, mut job: Lent<Job>, mode: Mode) {
        assert!(!job.is_branch(), "only an event's coordinator can start it over");
        self.abandon_attempt(&mut parts.core, &mut job);
        job.mode = mode;
        if mode != Mode::DryRun {
            job.history.obstacles.clear();
        }
        job.history.began = parts.core.state.tick().clock;
        self.queue(parts, job);
    }

    /// Has a job run in its turn among those that are ready.
    pub(super) fn queue(&mut self, parts: &mut Parts, job: Lent<Job>) {
        let id = job.id;
        self.park(parts, job, None);
        self.jobs.wake(parts.core.now.moment, id);
    }

    /// The job needs a silent shard, or relies on a snapshot or on intents that are gone.
    ///
    /// The event lets go of everything, and locks nothing again until a dry run has got through. So waiting for a
    /// silent shard holds nobody else up.
    pub(super) fn lose(&mut self, parts: &mut Parts, mut job: Lent<Job>, setback: Setback) {
        if let Some(branch) = job.branch() {
            branch.answer(&mut parts.core, PrepareResult::Lost(setback));
            self.retire(parts, job);
        } else {
            job.note_setback(setback);
            self.jobs.end_turn(&parts.core, &job);
            self.restart(parts, job, Mode::DryRun);
        }
    }

    /// Whether the ready jobs are to wait. After a slow branch they do until its answer has left, which they might hold up as long again.
    pub(super) fn is_pausing(&self) -> bool {
        self.pause.is_some() || self.spent_on_branches >= LONG_TURN
    }

    /// Begins or ends such a pause, and tells the callers of the branches that wait.
    pub(crate) fn end_turn(&mut self, core: &mut Core) {
        let is_over = |&mut (batch, until): &mut _| batch <= core.state.log.committed || core.now.moment >= until;
        if std::mem::take(&mut self.spent_on_branches) >= LONG_TURN {
            core.outbox.is_commit_wanted = true;
            self.pause = Some((core.state.log.open(), core.present() + core.commit_latency.attempt_timeout(0)));
        } else if self.pause.take_if(is_over).is_none() {
            return;
        }
        let mut callers = BTreeSet::new();
        for job in self.jobs.iter_mut().filter(|job| job.mode == Mode::Locking) {
            match job.branch().map(|branch| callers.insert((branch.from, branch.call.job))) {
                Some(true) => job.note_delay(core),
                Some(false) => job.renew_branch(core),
                None => {}
            }
        }
    }

    /// Drops a job whose event has been crowded out, and tells its caller.
    ///
    /// No sending that the job has taken in can be applied afterwards. Each was taken in by this engine alone, only this
    /// job could decide its attempts, and an attempt without a decision is aborted. So the answer needs no commit.
    pub(super) fn decline(&mut self, parts: &mut Parts, job: Lent<Job>) {
        assert!(job.due != Moment::NEVER, "only a client's call is declined");
        if let Some(branch) = job.branch() {
            branch.answer(&mut parts.core, PrepareResult::CrowdedOut);
        } else {
            let pause = parts.core.note_refusal();
            job.respond_now(&mut parts.core, &Response::Declined(pause));
        }
        self.retire(parts, job);
    }

    /// Starts a branch of another shard's event.
    pub(crate) fn handle_prepare(&mut self, parts: &mut Parts, from: ShardId, prepare: Prepare) {
        let (core, call) = (&mut parts.core, prepare.call);
        let same = self.jobs.of_attempt(call.attempt).find(|job| job.branch().is_some_and(|other| other.call == call));
        if let Some(job) = same.map(|job| job.id).and_then(|id| self.jobs.get_mut(id)) {
            return job.renew_branch(core);
        }
        if let Some(kept) = self.answers.find(core.now.moment, call) {
            if kept.send_again(core) {
                let answer = Answer { call, result: PrepareResult::Returned(kept.returned.clone(), kept.took) };
                core.outbox.to_shard_after_commit(from, BetweenShards::Answer(Box::new(answer)));
            }
            return;
        }
        let Prepare {
            writing, earlier, draws, place, spent_before, wants_provisional, event, to, method, args, ..
        } = prepare;
        let is_picked = parts.heat.picks(core.random.next_u64());
        let origin = Origin::Branch(BranchOrigin {
            from,
            call,
            writing,
            earlier,
            draws,
            place,
            spent_before,
            wants_provisional,
        });
        let mut job = self.jobs.create(core, origin, event, to, method, args);
        job.mode = prepare.mode;
        job.priority = prepare.priority;
        job.due = prepare.patience.map_or(Moment::NEVER, |patience| core.now.moment + patience);
        job.history.timeouts = prepare.timeouts;
        job.history.run_times = RunTimes::of_branch(prepare.longest_step);
        job.renew_branch(core);
        let mut deadline = Moment::NEVER;
        if job.mode == Mode::DryRun {
            self.traces.hand_to(&mut job);
            deadline = core.now.moment + DRY_RUN_PERIOD;
        }
        self.jobs.join_attempt(core.now.moment, &mut job, call.attempt, deadline);
        if self.spent_on_branches >= BRANCH_TIME_PER_TURN || self.pause.is_some() {
            if is_picked {
                parts.heat.note_untimed_call(job.home().clone(), job.method.clone());
            }
            self.queue(parts, job);
        } else if is_picked {
            self.begin_timed(parts, job);
        } else {
            self.advance(parts, job);
        }
    }

    pub(crate) fn handle_answer(&mut self, parts: &mut Parts, from: ShardId, Answer { call, result }: Answer) {
        let Some(job) = self.jobs.get_mut(call.job) else { return };
        if !job.awaits(call) {
            return;
        }
        job.waits.note_answer(from);
        let mut should_run = false;
        let core = &mut parts.core;
        match result {
            PrepareResult::Returned(returned, took) => {
                should_run = job.handle_result(core, call.index, returned, took, true)
            }
            PrepareResult::Provisional(returned, took) => {
                should_run = job.handle_result(core, call.index, returned, took, false)
            }
            PrepareResult::Working => job.note_progress(core),
            PrepareResult::Delayed => job.note_delay(core),
            PrepareResult::NotOwner(hint) => job.handle_redirect(core, call.index, from, hint),
            PrepareResult::Lost(setback) => {
                let job = self.jobs.take(call.job);
                self.lose(parts, job, setback);
            }
            PrepareResult::CrowdedOut => {
                let job = self.jobs.take(call.job);
                self.decline(parts, job);
            }
        }
        if should_run {
            self.jobs.wake(parts.core.now.moment, call.job);
        }
    }

    /// Ends this shard's part in an attempt, be that an event's, a snapshot read's or a move's.
    pub(crate) fn handle_resolution(&mut self, parts: &mut Parts, resolution: &Resolution) {
        if parts.participant.put_off_if_batch_is_full(&mut parts.core, &mut parts.background, resolution)
            || parts.incoming_moves.put_off_if_log_is_full(&parts.core, resolution)
        {
            return;
        }
        let attempt = resolution.attempt;
        self.answers.forget(attempt);
        let mut called = Vec::new();
        let branches = self.jobs.of_attempt(attempt).filter(|job| job.is_branch());
        for id in branches.map(|job| job.id).collect::<Vec<JobId>>() {
            let job = self.jobs.take(id);
            called.extend(job.calls.shards());
            self.retire(parts, job);
        }
        let Parts { core, background, participant, snapshot_reads, incoming_moves, .. } = parts;
        called.extend(participant.resolve(core, background, resolution));
        snapshot_reads.end(core, attempt);
        incoming_moves.resolve(core, background, snapshot_reads, resolution);
        participant.confirm(core, resolution, called);
    }

    /// A participant asks what became of an attempt. With `wound`, an older event is waiting for it.
    pub(crate) fn handle_status_query(&mut self, parts: &mut Parts, from: ShardId, attempt: AttemptId, wound: bool) {
        // A later term's attempt means that this leader is deposed, and knows nothing of it.
        if attempt.shard != parts.core.shard || attempt.term > parts.core.term {
            return;
        }
        if parts.coordinator.repeat_decision(&mut parts.core, attempt, from) {
            return;
        }
        if let Some(id) = self.jobs.coordinator_of(attempt) {
            if wound && self.jobs.get_mut(id).is_some_and(|job| job.mode == Mode::Locking) {
                let job = self.jobs.take(id);
                self.restart(parts, job, Mode::Locking);
                abort_at(&mut parts.core, attempt, [from]);
            }
        } else if !parts.outgoing_moves.contains(attempt) {
            // This is the presumed abort. The decision may also have come and gone. Then every participant has its
            // resolution, and this drops only intents that the decision did not list.
            abort_at(&mut parts.core, attempt, [from]);
        }
    }

    pub(crate) fn resend_calls_to(&mut self, core: &mut Core, shard: ShardId) {
        for job in self.jobs.iter_mut().filter(|job| job.attempt.is_some()) {
            job.resend(core, Some(shard));
        }
    }

    pub(crate) fn reroute_calls_to(&mut self, core: &mut Core, shard: ShardId) {
        for job in self.jobs.iter_mut().filter(|job| job.attempt.is_some()) {
            job.reroute(core, shard);
        }
    }

    /// Has a job start over as a snapshot read.
    pub(super) fn start_snapshot_read(&mut self, parts: &mut Parts, mut job: Lent<Job>) {
        assert!(!job.is_branch(), "only an event's coordinator can have a snapshot cut");
        self.abandon_attempt(&mut parts.core, &mut job);
        job.widen(Breadth::SnapshotRead);
        self.await_cut(parts, job);
    }

    /// Asks the shards of a snapshot read for their barriers, unless they have been asked.
    pub(super) fn await_cut(&mut self, parts: &mut Parts, mut job: Lent<Job>) {
        if job.attempt.is_none() {
            if !self.jobs.take_turn(parts.core.now.moment, &job) {
                return self.await_turn(parts, job);
            }
            let (core, timeouts) = (&mut parts.core, job.history.timeouts);
            let attempt = core.new_attempt();
            let deadline = core.now.moment + job.attempt_timeout(core).min(barrier_limit(core, timeouts));
            self.jobs.join_attempt(core.now.moment, &mut job, attempt, deadline);
            let step = if job.mode == Mode::DryRun { Step::DryRun } else { Step::Drain };
            let (prefix, is_backup) = (job.to.clone(), job.admin_op() == Some(&AdminOp::Backup));
            let request = RaiseBarrier { attempt, priority: job.priority, timeouts, prefix, step, is_backup };
            let cut = Cut::begin(core, request, job.home().clone(), &job.history.needed);
            job.attempt.as_mut().expect("the job has just joined one").cut = Some(Box::new(cut));
        }
        self.park(parts, job, None);
    }

    pub(crate) fn handle_barrier_raised(&mut self, parts: &mut Parts, from: ShardId, reply: Box<BarrierRaised>) {
        // The attempt may have ended since.
        let Some(id) = self.jobs.coordinator_of(reply.attempt) else { return };
        let cut = self.jobs.get_mut(id).and_then(|job| job.attempt.as_mut()?.cut.as_mut());
        let Some(cut) = cut else { return };
        match cut.handle_reply(&mut parts.core, from, reply) {
            CutProgress::Waiting => {}
            CutProgress::DryRunPassed => {
                let job = self.jobs.take(id);
                self.restart(parts, job, Mode::Locking);
            }
            CutProgress::Backup(stamp, shards) => {
                let job = self.jobs.take(id);
                self.finish_backup(parts, job, stamp, &shards);
            }
            CutProgress::Incomplete => {
                let job = self.jobs.take(id);
                self.lose(parts, job, Setback::Passing);
            }
            CutProgress::Cut(stamp) => {
                let mut job = self.jobs.take(id);
                self.jobs.end_turn(&parts.core, &job);
                job.begin_reading(&parts.core, stamp);
                self.advance(parts, job);
            }
        }
    }
}
