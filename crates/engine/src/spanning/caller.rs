//! A job's calls to other shards: sending them, taking their answers, and giving up.
//!
//! The calls that one run adds are a *round*. An attempt's deadline is there to find a silent shard, so it counts from
//! the attempt's latest progress: a long sequence of rounds takes as long as it needs.

use std::time::Duration;

use loom_protocol::{Encoding, Payload};
use loom_units::{Moment, ShardId};

use crate::events::{Job, Origin};
use crate::run::{Calls, Lent, Round, handler_failed};
use crate::{Address, Answer, Branch, CallRef, Engine, Message, Mode, Returned, Said, Spent};

/// How long an attempt that holds nothing waits for its first answer, unless commits are slow.
const MAX_SILENCE: Duration = Duration::from_secs(1);
/// How often a trial repeats its unanswered calls.
pub(super) const TRIAL_PERIOD: Duration = Duration::from_millis(150);
/// How long a branch waits at least, if its caller is not heard from again.
pub(super) const IDLE_PATIENCE: Duration = Duration::from_secs(2);
/// A wide event counts as this much older, since it has more to lose than the narrow ones that it meets.
const WIDE_HEAD_START_NS: u64 = 100_000_000;
/// Redirects that a call follows at once. More mean that the map is changing, and a timeout will try again.
const MAX_REDIRECTS: u32 = 16;

/// How long a wide read waits for an answer from its snapshot. That stops nobody, so it can be long.
pub(super) fn snapshot_allowance(timeouts: u32) -> Duration {
    IDLE_PATIENCE / 4 * (1 << timeouts.min(5))
}

impl Engine {
    /// Sends the calls that the job's last run added.
    pub(crate) fn send_calls(&mut self, job: &mut Job, round: &Round) {
        if job.attempt.is_none() {
            self.begin_attempt(job, self.runner.trace.wide);
        } else if job.mode == Mode::Real && job.deadline == Moment::NEVER {
            job.deadline = self.now.moment + self.pace.allowance(job.timeouts);
        }
        if round.has_diverged && !job.firm {
            // Only from here on are its reads protected, so it must be given the time to make its calls again.
            job.firm = true;
            job.calls.count_progress_afresh();
        }
        if round.is_progress {
            self.note_progress(job);
        }
        for index in job.calls.take_unsent() {
            self.send_call(job, index);
        }
    }

    /// Gives a job that is getting on its time afresh, and has its caller do the same.
    fn note_progress(&mut self, job: &mut Job) {
        let allowance = match job.mode {
            Mode::Real => self.pace.allowance(job.timeouts),
            Mode::Snapshot(_) => snapshot_allowance(job.timeouts),
            // A trial never gives up, and its repeats keep its branches alive.
            Mode::Trial => return,
        };
        job.deadline = job.deadline.max(self.now.moment + allowance);
        if job.is_branch() {
            job.expires = self.branch_expiry(job.timeouts);
            self.answer_now(job, Said::Working);
        }
    }

    /// When a branch is dropped, unless it gets on or its caller is heard from again.
    pub(super) fn branch_expiry(&self, timeouts: u32) -> Moment {
        self.now.moment + IDLE_PATIENCE.max(2 * self.pace.allowance(timeouts))
    }

    pub(super) fn begin_attempt(&mut self, job: &mut Job, wide: bool) {
        let attempt = self.new_attempt();
        self.jobs.join_attempt(job, attempt);
        job.attempt_began = self.now.moment;
        if wide && !std::mem::replace(&mut job.is_wide, true) {
            job.age.clock = job.age.clock.saturating_sub(WIDE_HEAD_START_NS);
        }
        if job.mode == Mode::Trial {
            job.deadline = self.now.moment + TRIAL_PERIOD;
        } else {
            job.deadline = self.now.moment + self.pace.allowance(job.timeouts);
            job.counted_attempt = true;
            self.intake.update(job.home(), |home| home.attempts += 1);
        }
    }

    fn send_call(&mut self, job: &mut Job, index: usize) {
        let job_id = job.id;
        let attempt = job.attempt.expect("a job that calls has an attempt");
        let call = job.calls.open_mut(index).expect("only an open call is sent");
        let shard = self.likely_owner(&call.key.to);
        call.sent_to = Some(shard);
        let branch = Branch {
            call: CallRef { attempt, job: job_id, index },
            mode: job.mode,
            age: job.age,
            timeouts: job.timeouts,
            read_only: call.key.read_only,
            event: job.facts.clone(),
            to: call.key.to.clone(),
            method: call.key.method.clone(),
            args: Payload { encoding: Encoding::Binary, bytes: call.key.args.clone() },
            earlier: call.prelude.intents.clone(),
            draws: call.prelude.draws.clone(),
            wants_provisional: call.wants_provisional,
        };
        self.mail.send(Address::Shard(shard), Message::Branch(Box::new(branch)));
    }

    pub(crate) fn take_answer(&mut self, from: ShardId, Answer { call: at, said }: Answer) {
        let Some(mut job) = self.jobs.parked.remove(&at.job) else { return };
        let is_current = job.attempt == Some(at.attempt);
        let Some(call) = job.calls.open_mut(at.index).filter(|_| is_current) else { return self.jobs.put_back(job) };
        let mut should_run = false;
        match said {
            Said::Returned(returned) => should_run = self.take_result(&mut job, at.index, returned, true),
            Said::Provisional(returned) => should_run = self.take_result(&mut job, at.index, returned, false),
            Said::Working => self.note_progress(&mut job),
            Said::Elsewhere(hint) => {
                self.settings.routes.borrow_mut().correct(from, &call.key.to, hint);
                call.redirects += 1;
                if call.redirects <= MAX_REDIRECTS {
                    self.send_call(&mut job, at.index);
                }
            }
            Said::Lost => return self.lose(job),
        }
        self.jobs.put_back(job);
        if should_run {
            self.jobs.wake_job(at.job);
        }
    }

    /// Returns whether the job should now run again.
    fn take_result(&mut self, job: &mut Job, index: usize, returned: Returned, is_final: bool) -> bool {
        self.state.witness(returned.clock);
        // Until now it held nothing, and could wait for as long as it liked.
        if job.mode == Mode::Real && job.calls.is_none_answered() && !job.firm {
            job.deadline = self.now.moment + self.pace.allowance(job.timeouts);
        }
        let should_run = job.calls.set_answer(index, returned, is_final, &mut self.random);
        for index in job.calls.take_unsent() {
            self.send_call(job, index);
            self.note_progress(job);
        }
        should_run
    }

    /// Sending a call twice is safe: if it makes two intents, only the one that the job hears of is applied.
    pub(crate) fn resend_calls_to(&mut self, shard: ShardId) {
        let waiting = self.jobs.parked.values().filter(|job| job.calls.open().next().is_some() || job.cut.is_some());
        for id in waiting.map(|job| job.id).collect::<Vec<_>>() {
            if let Some(mut job) = self.jobs.parked.remove(&id) {
                self.resend(&mut job, Some(shard));
                self.jobs.put_back(job);
            }
        }
    }

    /// Sends those calls again that went to `shard` only because of a stale route.
    pub(crate) fn reroute_calls_to(&mut self, shard: ShardId) {
        let mut astray = Vec::new();
        for job in self.jobs.parked.values() {
            for (index, call) in job.calls.open() {
                if call.sent_to == Some(shard) && self.likely_owner(&call.key.to) != shard {
                    astray.push((job.id, index));
                }
            }
        }
        for (id, index) in astray {
            if let Some(mut job) = self.jobs.parked.remove(&id) {
                self.send_call(&mut job, index);
                self.jobs.put_back(job);
            }
        }
    }

    fn resend(&mut self, job: &mut Job, only_to: Option<ShardId>) {
        self.resend_holds(job, only_to);
        let lost = job.calls.open().filter(|(_, call)| only_to.is_none_or(|shard| call.sent_to == Some(shard)));
        for index in lost.map(|(index, _)| index).collect::<Vec<_>>() {
            self.send_call(job, index);
        }
    }

    /// The job's deadline has passed. A real attempt lets go of everything, and is not made again until a trial has
    /// got through, so that waiting for a silent shard holds nobody else up.
    ///
    /// One that has had no answer holds nothing, and waits on: under overload, starting over would only add to it.
    /// It repeats its calls ever more rarely, since an answer is lost if it is sent to a leader that has just stopped.
    pub(crate) fn lose_patience(&mut self, mut job: Lent<Job>) {
        let holds_nothing = job.calls.is_none_answered() && job.claims.is_empty() && job.cut.is_none();
        let max_silence = MAX_SILENCE.max(3 * self.pace.allowance(0));
        if job.mode == Mode::Trial {
            job.deadline = self.now.moment + TRIAL_PERIOD;
            self.resend(&mut job, None);
            self.jobs.put_back(job);
        } else if job.mode == Mode::Real && holds_nothing && self.now.moment - job.attempt_began < max_silence {
            let waited = self.now.moment - job.attempt_began;
            job.deadline = (self.now.moment + waited).min(job.attempt_began + max_silence);
            if waited >= 2 * self.pace.allowance(0) {
                self.resend(&mut job, None);
            }
            self.uncount_attempt(&mut job);
            self.jobs.put_back(job);
        } else {
            self.lose(job);
        }
    }

    /// Ends a trial that has had to start over, because what it read has changed. It protects no reads, so that could
    /// go on for ever, and it has met no silent shard. Only a real attempt can get further.
    pub(crate) fn end_trial(&mut self, job: Lent<Job>) {
        let Origin::Branch(branch) = &job.origin else { return self.restart(job, Mode::Real) };
        // Any failure ends the caller's trial too, and no client sees it.
        let returned = Returned {
            result: Err(handler_failed("the trial was cut short")),
            intents: Vec::new(),
            clock: self.state.totals.clock,
            draws: Vec::new(),
            spent: Spent::default(),
        };
        let answer = Answer { call: branch.call, said: Said::Returned(returned) };
        self.mail.send_after_commit(Address::Shard(branch.from), Message::Answer(Box::new(answer)));
        self.retire(job);
    }

    /// Aborts the attempt of a job that is coordinated here, and has the job start over.
    pub(crate) fn restart(&mut self, mut job: Lent<Job>, mode: Mode) {
        self.abandon_attempt(&mut job);
        (job.mode, job.began) = (mode, self.state.tick().clock);
        let id = job.id;
        self.park(job, None);
        self.jobs.wake_job(id);
    }

    /// Takes a job out of its attempt. If the job coordinates it, that aborts it.
    pub(crate) fn abandon_attempt(&mut self, job: &mut Job) {
        let mut shards = job.calls.shards();
        shards.extend(job.cut.iter_mut().flat_map(|cut| cut.reset()));
        if let Some(attempt) = self.end_attempt(job).filter(|_| !job.is_branch()) {
            self.abort_at(attempt, shards);
        }
    }

    /// Calls that wait for a dead shard must not use up the attempts that their home may have under way.
    fn uncount_attempt(&mut self, job: &mut Job) {
        if std::mem::take(&mut job.counted_attempt) {
            self.intake.update(job.home(), |home| home.attempts -= 1);
        }
    }

    pub(super) fn end_attempt(&mut self, job: &mut Job) -> Option<crate::AttemptId> {
        self.uncount_attempt(job);
        (job.calls, job.deadline) = (Calls::default(), Moment::NEVER);
        self.drop_claims(job);
        self.jobs.leave_attempt(job)
    }

    /// The job has run out of time, or relies on a snapshot or on intents that are gone. Its attempt is over.
    pub(crate) fn lose(&mut self, mut job: Lent<Job>) {
        if job.is_branch() {
            self.answer_now(&job, Said::Lost);
            self.retire(job);
        } else {
            job.timeouts += 1;
            self.restart(job, Mode::Trial);
        }
    }
}
