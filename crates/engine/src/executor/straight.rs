//! The usual call: a client's event at a resident page, which ends in its first run.
//!
//! It borrows one blank job, and its checks are a short condition under which [those of a job](super::checks) would all pass.
//! That condition only ever says yes. A call that fails it has done nothing yet, and starts as a job. One whose run ends in any
//! other way than with a result or a rejection keeps the blank job, and goes on like any other. So no handler runs once more for this.

use std::ops::Range;

use loom_protocol::{Encoding, Outcome, Payload, Rejection, Role, Stamp};

use super::{Executor, backdate, checks, conditions_of_any_run, set_deadlines};
use crate::arrival::Arrival;
use crate::clauses::Clause;
use crate::core::{Core, Growth};
use crate::job::{CallOrigin, Job, Origin};
use crate::message::{Failure, Purpose, Rejecter, Request, Response};
use crate::parts::Parts;
use crate::retry_records::{self, Known};
use crate::run::Ending;
use crate::state::layout::{self, is_closed};
use crate::state::{Slot, Stops};

#[inline(always)]
fn call_of(blank: &mut Job) -> &mut CallOrigin {
    let Origin::Call(call) = &mut blank.origin else { unreachable!("the blank job is a call") };
    call
}

impl Executor {
    /// Starts some of the calls that have been [foreseen](Self::foresee), those at these places.
    pub(crate) fn start_foreseen(&mut self, parts: &mut Parts, calls: &[Arrival], part: Range<usize>) {
        for (nth, call) in part.clone().zip(&calls[part]) {
            self.prefetcher.hand_over(nth, &mut parts.core.state);
            match self.clear_straight(parts, nth, &call.request) {
                Some((home, account)) => self.run_straight(parts, (nth, call), home, account),
                None => self.start(parts, call),
            }
            if parts.core.state.has_misguessed {
                self.prefetcher.forget_wrong_guesses(nth, &mut parts.core.state);
            }
        }
        self.end_step(&mut parts.core);
    }

    /// The call's home and its account among the costs, if it may run at once. The blank job then has its id.
    #[inline(always)]
    fn clear_straight(&mut self, parts: &mut Parts, nth: usize, request: &Request) -> Option<(Slot, u16)> {
        let (Parts { core, background, .. }, Request { caller, call, .. }) = (parts, request);
        Clause::Admitted.require(matches!(request.purpose, Purpose::Event))?;
        let (foreseen, plan) = self.prefetcher.planned_call(nth)?;
        Clause::NoQuarantine.require(self.quarantines.is_empty())?;
        Clause::DiskSpace.require(core.log_limits.growth >= Growth::Events)?;
        Clause::ShortTail.require(core.log_limits.may_start)?;
        Clause::RoomInBatch.require(!core.state.log.is_full() && core.has_disk_capacity())?;
        Clause::NotExpired
            .require(!core.state.expiry.covers(call.at) && !background.sweep.is_past_window(core, call.at))?;
        Clause::NotEarly.require(call.at <= core.latest_at())?;

        let home = core.state.resident(request.home().as_str())?;
        let (kind, target_hash) = match request.home {
            None => core.state.kind_and_hash_at(home),
            Some(_) => (call.to.last().unwrap_or_default().0, loom_units::stable_hash(call.to.as_str().as_bytes())),
        };
        let account = plan.account(kind, || super::plans::open_account(&*self.application, &core.costs, call))?;
        Clause::NotClosed.require(!is_closed(&core.state.pages[home].cells))?;
        Clause::NoBarrier.require(core.state.barriers.is_empty() || !is_barred(core, home))?;

        let id = &mut call_of(&mut self.blank).id;
        std::mem::swap(&mut id.client, &mut foreseen.client);
        (id.role, id.seq, id.at, id.ack) = (caller.role, call.seq, call.at, call.ack);
        id.digest = Some(foreseen.digest.at(target_hash, plan.event_hash));
        Clause::NotOpen.require(self.jobs.of_call(&id.client, call.seq).is_none())?;
        let state = &mut *core.state;
        id.vacancy = match retry_records::look_up_call(state, home, id, foreseen.record.get(), None) {
            Ok(Known::Nothing(vacancy)) => Some(vacancy),
            _ => None,
        };
        Clause::NoRecord.require(id.vacancy.is_some())?;
        let former_value = &|| crate::CallDigest::former_value(&call.to, &call.event, &call.args);
        let in_other_roles = retry_records::look_up_in_other_roles(state, home, id, former_value);
        Clause::NoOtherRole.require(matches!(in_other_roles, Ok(None)))?;
        if let Some((after, vacancy)) = request.after.as_ref().zip(id.vacancy.as_ref()) {
            Clause::InOrder.require(checks::has_followed(state, &self.jobs, (id, vacancy), after, home))?;
        }
        Clause::WithinQuota.require(background.reclaimer.has_capacity_for(core, id))?;
        if caller.role < Role::Server {
            let admit = || self.application.admit(caller, &call.to, &call.event, &call.args);
            Clause::Allowed.require(core.builds.players_refusal(request, || false, admit).is_none())?;
        }
        Some((home, account))
    }

    #[inline(always)]
    fn run_straight(&mut self, parts: &mut Parts, (nth, arrival): (usize, &Arrival), home: Slot, account: u16) {
        let (request, core, job) = (&*arrival.request, &mut parts.core, &mut *self.blank);
        let drawn = core.fixed_seed.unwrap_or_else(|| core.random.next_u64());
        (job.facts.seed, job.drawn) = if core.fixed_seed.is_some() { (drawn, None) } else { (0, Some(drawn)) };
        (job.facts.time_ms, job.facts.maybe_later_ms) = (core.now.unix_ms, core.uncertainty.later_ms);
        job.facts.revision = core.state.shared.floor();
        job.facts.caller.clone_from(&request.caller);
        job.to.clone_from(&request.call.to);
        job.home.clone_from(&request.home);
        job.method.clone_from(&request.call.event);
        job.priority = core.state.tick();
        let began = job.priority.clock;
        backdate(core, job, request);
        #[cfg(debug_assertions)]
        if Clause::are_all_kept() {
            self.assert_that_a_job_would_run(parts, request, home);
        }

        let (conditions, core) = (conditions_of_any_run(parts), &mut parts.core);
        let picked_at = parts.heat.picks(drawn).then(|| core.present());
        self.meter.start(core, account, request.home());
        self.probe.enter_nth(nth);
        let call = (request.call.event.as_str(), &request.call.args);
        let ending = self.runner.run(core, (&mut self.blank, home), call, &*self.application, conditions);
        self.probe.leave();
        let reaches = self.runner.footprint.spent.calls_in_sequence > 0;
        match ending {
            Some(Ending::Finished(Ok(bytes))) if self.may_finish_straight(parts, home, Ok(&bytes)) => {
                let stamp = self.commit_straight(parts, home, Ok(&bytes));
                self.answer_straight(
                    &mut parts.core,
                    arrival,
                    Outcome::Ok(stamp, Payload { encoding: Encoding::Binary, bytes }),
                );
            }
            Some(Ending::Finished(Err(Failure::Rejected(why, by)))) => {
                self.reject_straight(parts, arrival, (home, began), (why, by))
            }
            ending => self.go_on_as_job(parts, arrival, (home, began), ending),
        }
        if let Some(began) = picked_at {
            let took = parts.core.present() - began;
            parts.heat.note_call(request.home().clone(), request.call.event.clone(), took, reaches);
        }
    }

    #[inline(never)]
    fn reject_straight(
        &mut self,
        parts: &mut Parts,
        arrival: &Arrival,
        (home, began): (Slot, u64),
        (why, by): (Box<Rejection>, Rejecter),
    ) {
        let encoded = layout::encode(&why);
        // A failure is logged and counted.
        if !super::finish::is_failure(&why, by) && self.may_finish_straight(parts, home, Err(&encoded)) {
            let stamp = self.commit_straight(parts, home, Err(&encoded));
            self.answer_straight(&mut parts.core, arrival, Outcome::Rejected(stamp, why));
        } else {
            self.go_on_as_job(parts, arrival, (home, began), Some(Ending::Finished(Err(Failure::Rejected(why, by)))));
        }
    }

    #[inline(always)]
    fn may_finish_straight(&mut self, parts: &mut Parts, home: Slot, outcome: Result<&[u8], &[u8]>) -> bool {
        let (Parts { core, background, .. }, Ok(bytes) | Err(bytes)) = (&mut *parts, outcome);
        let (footprint, job) = (&*self.runner.footprint, &mut *self.blank);
        let may_finish = Clause::NotDiverted.holds(footprint.diverted.is_empty())
            && Clause::AllBound.holds(footprint.open_sendings.is_empty())
            && Clause::StillBlank.holds(job.is_blank())
            && Clause::SmallEvent
                .holds(footprint.spent.stored_bytes().saturating_add(bytes.len()) <= core.log_limits.event_bytes)
            && Clause::RoomForResult.holds(
                footprint.is_query
                    || background.reclaimer.has_capacity_for_outcome(core, home, &call_of(job).id, bytes.len()),
            );
        #[cfg(debug_assertions)]
        if may_finish && Clause::are_all_kept() {
            self.assert_that_a_job_would_finish(parts, home, bytes);
        }
        may_finish
    }

    #[inline(always)]
    fn commit_straight(
        &mut self,
        Parts { core, background, .. }: &mut Parts,
        home: Slot,
        outcome: Result<&[u8], &[u8]>,
    ) -> Stamp {
        let (stamp, id) = (core.state.tick(), &call_of(&mut self.blank).id);
        background.commit_writes(core, stamp, None);
        if self.runner.footprint.is_query {
            self.jobs.recent_queries.note(id);
        } else {
            background.reclaimer.add_record(core, home, id, stamp, outcome);
        }
        core.counts.events += 1;
        core.counts.straight_calls += 1;
        core.note_activity();
        self.meter.is_rejected = Some(outcome.is_err());
        self.stop_meter(core);
        stamp
    }

    #[inline(always)]
    fn answer_straight(&self, core: &mut Core, arrival: &Arrival, outcome: Outcome) {
        #[cfg(feature = "planted")]
        if self.is_answered_early() {
            core.outbox.respond(arrival.reply_to(), Response::Done(outcome.clone()));
        }
        core.outbox.respond_after_commit(arrival.reply_to(), Response::Done(outcome));
    }

    #[inline(never)]
    fn go_on_as_job(
        &mut self,
        parts: &mut Parts,
        arrival: &Arrival,
        (home, began): (Slot, u64),
        ending: Option<Ending>,
    ) {
        let (core, mut job) = (&mut parts.core, std::mem::take(&mut self.blank));
        self.jobs.adopt(core, &mut job, began);
        call_of(&mut job).reply_to.push(arrival.reply_to());
        job.args.encoding = arrival.request.call.args.encoding;
        job.args.bytes.clone_from(&arrival.request.call.args.bytes);
        set_deadlines(core, &mut job, &arrival.request);
        match ending {
            Some(ending) => self.settle(parts, job, home, ending, (0, parts.core.now.moment)),
            None => {
                self.stop_meter(core);
                self.advance(parts, job);
            }
        }
        self.end_step(&mut parts.core);
        self.blank = self.jobs.blank(&parts.core);
    }
}

/// Every test and every run of the simulator holds the short condition against the full checks.
#[cfg(debug_assertions)]
impl Executor {
    fn assert_that_a_job_would_run(&mut self, parts: &mut Parts, request: &Request, home: Slot) {
        let Request { caller, call, after, .. } = request;
        let origin = call_of(&mut self.blank);
        assert!(origin.id.client == retry_records::client_key(caller, &call.client));
        assert_eq!(origin.id.digest, Some(crate::CallDigest::of(call)));
        assert!(request.purpose == Purpose::Event && self.jobs.of_call(&origin.id.client, call.seq).is_none());
        assert!(
            loom_protocol::following::split(&call.to).is_none()
                && !crate::backup::is_restore_event(caller, &call.event)
        );
        let vacancy = origin.id.vacancy;
        origin.after.clone_from(after);
        self.blank.args.bytes.clone_from(&call.args.bytes);
        assert!(self.blank.is_blank() && self.quarantine_of(&self.blank).is_none());
        let cleared = checks::clear_to_run(parts, &self.jobs, &mut self.blank);
        assert!(
            matches!(cleared, Ok(slot) if slot == home),
            "the short condition has passed a call that a job's checks stop"
        );
        call_of(&mut self.blank).id.vacancy = vacancy;
    }

    fn assert_that_a_job_would_finish(&mut self, parts: &mut Parts, home: Slot, result: &[u8]) {
        let (job, result, footprint) = (&*self.blank, Ok(result.to_vec()), &self.runner.footprint);
        assert!(footprint.used.len() == 0 && self.fits_on_disks(&mut parts.core, job, home, 0, &result));
        assert!(footprint.is_query || super::full_disks::has_capacity_for_record(parts, job, home, &result));
    }
}

#[cold]
fn is_barred(core: &Core, home: Slot) -> bool {
    let path = core.state.pages[home].path.as_str();
    core.state.frozen_by(path).is_some() || core.state.stopped_by(path, Stops::Writes).is_some()
}
