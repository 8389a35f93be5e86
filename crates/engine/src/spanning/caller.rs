//! A job's calls to other shards: sending them, taking their answers, and giving up.

use std::time::Duration;

use loom_protocol::{Encoding, Payload};
use loom_units::{Moment, ShardId, stable_hash};

use crate::events::Job;
use crate::run::{Calls, Lent};
use crate::{Address, Answer, Branch, CallRef, Engine, EventFacts, Message, Mode, Said};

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

impl Engine {
    /// Sends the calls that the job's last run added.
    pub(crate) fn send_calls(&mut self, job: &mut Job) {
        if job.calls.sent == job.calls.list.len() {
            return;
        }
        if job.attempt.is_none() {
            self.begin_attempt(job, self.runner.trace.wide);
        } else if job.mode == Mode::Real && job.deadline == Moment::NEVER {
            job.deadline = self.now.moment + self.pace.allowance(job.timeouts);
        }
        job.firm |= self.runner.trace.used.len() < job.calls.list.len();
        for index in std::mem::replace(&mut job.calls.sent, job.calls.list.len())..job.calls.list.len() {
            self.send_call(job, index);
        }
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
        let Some(attempt) = job.attempt else { return };
        let call = &job.calls.list[index];
        let seed = job.facts.seed ^ stable_hash(call.to.as_str().as_bytes()).wrapping_add(index as u64);
        let branch = Branch {
            call: CallRef { attempt, job: job.id, index },
            mode: job.mode,
            age: job.age,
            timeouts: job.timeouts,
            read_only: call.read_only,
            event: EventFacts { seed, ..job.facts.clone() },
            to: call.to.clone(),
            method: call.method.clone(),
            args: Payload { encoding: Encoding::Binary, bytes: call.args.clone() },
            earlier: call.earlier.clone(),
        };
        let shard = self.likely_owner(&call.to);
        job.calls.list[index].sent_to = Some(shard);
        self.mail.send(Address::Shard(shard), Message::Branch(Box::new(branch)));
    }

    pub(crate) fn take_answer(&mut self, from: ShardId, Answer { call: at, said }: Answer) {
        let awaited = |job: &Lent<Job>| {
            job.attempt == Some(at.attempt) && job.calls.list.get(at.index).is_some_and(|call| call.answer.is_none())
        };
        if !self.jobs.parked.get(&at.job).is_some_and(awaited) {
            return;
        }
        let Some(mut job) = self.jobs.parked.remove(&at.job) else { return };
        let call = &mut job.calls.list[at.index];
        match said {
            Said::Returned(returned) => {
                self.state.witness(returned.clock);
                call.answer = Some(returned);
                if job.mode == Mode::Real && job.calls.unanswered == job.calls.list.len() && !job.firm {
                    job.deadline = self.now.moment + self.pace.allowance(job.timeouts);
                }
                job.calls.unanswered -= 1;
            }
            Said::Elsewhere(hint) => {
                self.settings.routes.borrow_mut().correct(from, &call.to, hint);
                call.redirects += 1;
                if call.redirects <= MAX_REDIRECTS {
                    self.send_call(&mut job, at.index);
                }
            }
            Said::Lost => return self.lose(job),
        }
        let complete = job.calls.unanswered == 0;
        self.jobs.put_back(job);
        if complete {
            self.jobs.wake_job(at.job);
        }
    }

    /// Sending a call twice is safe: if it makes two intents, only the one that the job hears of is applied.
    pub(crate) fn resend_calls_to(&mut self, shard: ShardId) {
        let waiting = self.jobs.parked.values().filter(|job| job.calls.unanswered > 0 || job.cut.is_some());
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
        for job in self.jobs.parked.values().filter(|job| job.calls.unanswered > 0) {
            for (index, call) in job.calls.list.iter().enumerate() {
                if call.answer.is_none() && call.sent_to == Some(shard) && self.likely_owner(&call.to) != shard {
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
        for index in 0..job.calls.sent {
            let call = &job.calls.list[index];
            if call.answer.is_none() && only_to.is_none_or(|shard| call.sent_to == Some(shard)) {
                self.send_call(job, index);
            }
        }
    }

    /// The job's deadline has passed. A real attempt lets go of everything, and is not made again until a trial has
    /// got through, so that waiting for a silent shard holds nobody else up.
    ///
    /// One that has had no answer holds nothing, and waits on: under overload, starting over would only add to it.
    /// It repeats its calls ever more rarely, since an answer is lost if it is sent to a leader that has just stopped.
    pub(crate) fn lose_patience(&mut self, mut job: Lent<Job>) {
        let holds_nothing = job.calls.unanswered == job.calls.list.len() && job.claims.is_empty() && job.cut.is_none();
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
