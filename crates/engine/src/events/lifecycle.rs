//! Takes a job as far as it can go.
//!
//! Every check is made again before every run. Whatever happened while the job waited, be it a move away and back or
//! another copy of the same call, the run that finishes has just seen that it may.

use loom_protocol::{CallError, Encoding, ErrorCode, Outcome, Payload, Stamp};

use super::records::{self, Known};
use super::{Job, Origin};
use crate::application::fingerprint;
use crate::run::{Ending, Handlers, Lent};
use crate::state::{Blocker, Slot, Stops};
use crate::stint::Stint;
use crate::upkeep::{Redirect, Whereabouts};
use crate::{Engine, Failure, Message, Mode, Response, Verdict};

/// Jobs that have waited for a lock or an answer, run in one turn. Others may be waiting for them, so they go first.
const WOKEN_PER_TURN: usize = 1024;
/// Jobs that have waited for their clients' previous events, run in one turn.
const NEXT_IN_LINE_PER_TURN: usize = 96;
/// No job runs while the open batch is this large. A batch is one entry and an entry one packet, so one that no link
/// carries would stop the shard for good.
pub(crate) const FULL_BATCH_BYTES: usize = 16 << 20;

/// Why a job is not run.
pub(crate) enum Stop {
    Wait(Blocker),
    /// It has been answered, or nobody needs it any more.
    Over,
    /// Its attempt can't go on.
    Lost,
}

impl Engine {
    pub(crate) fn run_woken_jobs(&mut self) {
        let stint = self.stint(Stint::LONG);
        for _ in (0..WOKEN_PER_TURN).take_while(|_| !stint.is_over()) {
            let Some(job) = self.jobs.next_woken() else { break };
            self.advance(job);
        }
        let stint = self.stint(Stint::SHORT);
        for _ in (0..NEXT_IN_LINE_PER_TURN).take_while(|_| !stint.is_over()) {
            let Some(job) = self.jobs.oldest_next_in_line() else { break };
            self.advance(job);
        }
    }

    pub(crate) fn advance(&mut self, mut job: Lent<Job>) {
        let slot = match self.clear_to_run(&mut job) {
            Ok(slot) => slot,
            Err(Stop::Wait(blocker)) => return self.park(job, Some(blocker)),
            Err(Stop::Over) => return self.retire(job),
            Err(Stop::Lost) => return self.lose(job),
        };
        if job.cut.is_some() && !matches!(job.mode, Mode::Snapshot(_)) {
            return self.gather_holds(job);
        }
        if job.is_backup() {
            return self.serve_backup(job, slot);
        }
        if job.is_remedy() {
            return self.apply_remedy(job, slot);
        }
        let verdict =
            if self.verdicts.is_empty() { None } else { self.verdicts.get(&fingerprint(&job)).map(|known| known.0) };
        if verdict == Some(Verdict::Suspect) {
            return self.park(job, Some(Blocker::Suspicion));
        }
        if job.is_branch() && !self.draft_earlier_intents(&mut job) {
            return self.lose(job);
        }

        let mark = self.state.draft.mark();
        let handlers = Handlers { application: &*self.settings.application, guilty: verdict.is_some() };
        self.settings.beacon.enter(&job);
        let ending = self.runner.run(&mut self.state, &mut job, slot, &handlers);
        self.settings.beacon.leave();
        match ending {
            Ending::Finished(result) if job.is_branch() => self.finish_branch(job, mark, result),
            Ending::Finished(Err(Failure::Outdated)) => {
                self.state.roll_back(0);
                self.abandon_attempt(&mut job);
                (job.facts.upgrades, job.cut) = (true, None);
                self.restart(job, Mode::Real);
            }
            Ending::Finished(Err(Failure::Unable(reason) | Failure::Refused(CallError { message: reason, .. })))
                if !job.has_client() =>
            {
                self.state.roll_back(0);
                self.postpone(job, reason);
            }
            Ending::Finished(_) if job.mode == Mode::Trial => {
                self.state.roll_back(0);
                self.restart(job, Mode::Real);
            }
            Ending::Finished(result) => self.finish_event(job, slot, result),
            Ending::Suspended(blocker) => {
                self.state.roll_back(0);
                match job.calls.begin_round(self.runner.trace.used.answered_in_a_row()) {
                    Some(round) if job.mode == Mode::Trial && round.is_setback() => return self.end_trial(job),
                    Some(round) => self.send_calls(&mut job, &round),
                    None => {}
                }
                self.stake_claims(&mut job, blocker);
                self.park(job, blocker);
            }
            Ending::Wide => self.start_cut(job),
        }
    }

    /// The page of the job's home, if the job may run now.
    #[inline]
    fn clear_to_run(&mut self, job: &mut Job) -> Result<Slot, Stop> {
        if self.state.log.bytes() >= FULL_BATCH_BYTES {
            return Err(Stop::Wait(Blocker::Batch));
        }
        if let Some(mover) = self.state.frozen_by(job.home().as_str()) {
            return Err(Stop::Wait(Blocker::Barrier(mover)));
        }
        // Even an event that writes nothing here leaves a retry record, and a backup must have both or neither.
        if let Some(reader) = self.state.stopped_by(job.home().as_str(), Stops::Writes)
            && job.mode == Mode::Real
            && !job.is_branch()
            && job.cut.is_none()
        {
            return Err(Stop::Wait(Blocker::Barrier(reader)));
        }
        let Some(slot) = self.state.open(job.home()) else { return Err(self.turn_away(job)) };
        match &job.origin {
            Origin::Call(_) => self.check_call(job, slot)?,
            Origin::Timer(_) => self.check_timer(job, slot)?,
            Origin::Report { key, .. } if self.state.pages[slot].cells.get(key).is_none() => return Err(Stop::Over),
            Origin::Report { .. } | Origin::Branch(_) | Origin::Errand { .. } => {}
        }
        if matches!(job.mode, Mode::Snapshot(_)) {
            self.check_snapshot(job)?;
        }
        Ok(slot)
    }

    #[cold]
    fn turn_away(&mut self, job: &Job) -> Stop {
        let hint = self.state.signpost(job.home()).cloned();
        match &job.origin {
            Origin::Call(_) | Origin::Errand { .. } => self.respond_now(job, Response::Elsewhere(hint.map(Box::new))),
            Origin::Branch(_) => self.redirect_branch(job, hint),
            Origin::Timer(hint) => match self.moves.arriving(&job.to) {
                Some(mover) => return Stop::Wait(Blocker::Barrier(mover)),
                None => hint.erase(&mut self.state.log),
            },
            Origin::Report { .. } => {}
        }
        Stop::Over
    }

    /// Stops a call that has been applied before, may have been, or must not be yet.
    #[inline]
    fn check_call(&mut self, job: &mut Job, slot: Slot) -> Result<(), Stop> {
        let Origin::Call(call) = &job.origin else { return Ok(()) };
        let window = self.settings.retry_window.as_millis() as u64;
        let expired = |why| Outcome::from(CallError::new(ErrorCode::Expired, why));
        let outcome = match records::look_up(&mut self.state, slot, &call.client, call.seq) {
            #[cfg(feature = "planted")]
            Ok(Known::Outcome(outcome)) if self.has_lost(&outcome) => return Ok(()),
            Ok(Known::Outcome(outcome)) => {
                // A retry needs no room, but its `ack` may be what frees the subject.
                self.make_room_for_record(slot, call);
                outcome
            }
            // Only a restored sender awaits the answer: it was backed up just before it learnt the outcome.
            Ok(Known::GivenUp) if records::is_follow_up(&call.client) => {
                Outcome::Ok(Stamp::default(), Payload::empty_object(Encoding::Binary))
            }
            Ok(Known::GivenUp) => expired("the client has acknowledged this event"),
            Ok(Known::Nothing) if call.at < self.state.totals.expired_before || self.is_past_window(call.at) => {
                // Logged, so that no leader with a slower clock applies a late copy after the client has moved on.
                self.state.totals.expired_before = self.state.totals.expired_before.max(call.at + 1);
                expired("the event was first sent longer ago than the retry window")
            }
            Ok(Known::Nothing) if call.at > self.now.unix_ms.saturating_add(self.uncertainty.later_ms + window) => {
                CallError::new(ErrorCode::Unavailable, "`at` is in the future: check the client's clock").into()
            }
            Ok(Known::Nothing) if !self.make_room_for_record(slot, call) => self.refuse_at_bound().into(),
            Ok(Known::Nothing) if call.after.is_some() => return self.check_predecessor(job, slot),
            Ok(Known::Nothing) => return Ok(()),
            Err(_) => {
                self.state.damaged = true;
                return Err(Stop::Over);
            }
        };
        self.respond_after_commit(job, outcome);
        Err(Stop::Over)
    }

    fn check_predecessor(&mut self, job: &mut Job, slot: Slot) -> Result<(), Stop> {
        let Origin::Call(call @ super::CallOrigin { after: Some(after), .. }) = &job.origin else { return Ok(()) };
        let known = self.state.open(after.home.as_ref().unwrap_or(job.home()));
        let known = known.map(|slot| records::look_up(&mut self.state, slot, &call.client, after.seq));
        if let Some(Ok(Known::Outcome(outcome))) = &known
            && Redirect::from_outcome(outcome).is_some()
        {
            // The predecessor is still on its way, so this follow-up may go after it, and must not end here.
            if let Whereabouts::Moved(_) = Whereabouts::of(&self.state.pages[slot].cells, call.sought) {
                return Ok(());
            }
            self.respond_now(job, Response::Bounced);
            return Err(Stop::Over);
        }
        if matches!(known, Some(Ok(Known::Outcome(_) | Known::GivenUp))) {
            if let Origin::Call(call) = &mut job.origin {
                call.after = None;
            }
            return Ok(());
        }
        match self.jobs.by_event.get(&(call.client.clone(), after.seq)) {
            Some(&open) if after.seq < call.seq => Err(Stop::Wait(Blocker::Predecessor(open))),
            _ => {
                self.respond_now(job, Response::Bounced);
                Err(Stop::Over)
            }
        }
    }

    pub(crate) fn respond_now(&mut self, job: &Job, response: Response) {
        for asker in job.askers() {
            self.mail.send(asker.from, Message::Response(asker.ticket, response.clone()));
        }
    }

    #[inline]
    pub(crate) fn respond_after_commit(&mut self, job: &Job, outcome: Outcome) {
        let Some((last, others)) = job.askers().split_last() else { return };
        for asker in others {
            self.mail.send_after_commit(asker.from, Message::Response(asker.ticket, Response::Done(outcome.clone())));
        }
        self.mail.send_after_commit(last.from, Message::Response(last.ticket, Response::Done(outcome)));
    }

    /// Drops a job, with all that it holds.
    #[inline]
    pub(crate) fn retire(&mut self, mut job: Lent<Job>) {
        if job.attempt.is_some() {
            self.abandon_attempt(&mut job);
        }
        if job.has_waited {
            self.forget_waiter(&mut job);
        }
        if let Origin::Report { key, .. } = &job.origin {
            self.couriers.report_ended(&job.to, key);
        }
    }
}

impl Job {
    /// Whether a client or an operator awaits the outcome, and so can act on a failure.
    fn has_client(&self) -> bool {
        match &self.origin {
            Origin::Call(call) => !records::is_follow_up(&call.client),
            Origin::Errand { .. } | Origin::Branch(_) => true,
            Origin::Timer(_) | Origin::Report { .. } => false,
        }
    }

    fn askers(&self) -> &[super::Asker] {
        match &self.origin {
            Origin::Call(call) => &call.askers,
            Origin::Errand { asker, .. } => std::slice::from_ref(asker),
            _ => &[],
        }
    }
}
