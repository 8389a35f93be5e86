//! What is checked before each run of a job: that its home is here and open, that it has not run before, and that its
//! client's previous call has.

use loom_pages::Position;
use loom_protocol::{CallError, Encoding, ErrorCode, Outcome, Payload, Stamp};

use crate::background::{Receiver, TaskStep, awaits_report};
use crate::backup::is_restore_event;
use crate::core::Core;
use crate::job::{Breadth, CallOrigin, Job, Jobs, Origin};
use crate::message::{Mode, Predecessor, PrepareResult, Response, Setback};
use crate::parts::Parts;
use crate::records::{Redirect, StoredTask};
use crate::retry_records::{self, CallDigest, CallId, Known, Repeat, Seeker, Vacancy};
use crate::state::layout::is_closed;
use crate::state::{Blocker, Slot, State, Stops};
use crate::txn::SnapshotStatus;

/// Why a job is not run.
pub(super) enum Stop {
    Wait(Blocker),
    /// It has been answered, or nobody needs it any more.
    Over,
    /// Its client's previous call has not taken effect, and is not here.
    OutOfOrder,
    /// Its attempt can't go on.
    Lost(Setback),
}

/// The page of the job's home, if the job may run now.
#[inline]
pub(super) fn clear_to_run(parts: &mut Parts, jobs: &Jobs, job: &mut Job) -> Result<Slot, Stop> {
    if job.facts.revision != parts.core.state.shared.floor() && !super::revisions::align(&mut parts.core, job) {
        return Err(Stop::Lost(Setback::Passing));
    }
    let earliest_ms = parts.core.earliest_ms();
    let has_disk_capacity = parts.core.has_disk_capacity();
    let state = &mut parts.core.state;
    if state.log.is_full() || !has_disk_capacity {
        return Err(Stop::Wait(Blocker::Batch));
    }
    if let Some(mover) = state.frozen_by(job.home().as_str()) {
        return Err(Stop::Wait(Blocker::Barrier(mover)));
    }
    // Even an event that writes nothing here leaves a retry record, and a backup must have both or neither.
    if let Some(reader) = state.stopped_by(job.home().as_str(), Stops::Writes)
        && job.mode == Mode::Locking
        && !job.is_branch()
        && job.history.breadth != Breadth::SnapshotRead
    {
        return Err(Stop::Wait(Blocker::Barrier(reader)));
    }
    let mut loads = job.history.loads;
    let opened = state.open_or_load(job.home(), &mut loads);
    job.history.loads = loads;
    let Some(slot) = opened.map_err(Stop::Wait)? else { return Err(redirect(&mut parts.core, job)) };
    match &job.origin {
        Origin::Call(_) => check_call(parts, jobs, job, slot)?,
        Origin::Timer(entry) => {
            let timer = entry.read_timer(state, slot).ok_or(Stop::Over)?;
            // Other shards may have run their parts with the number that the first run had.
            if job.attempt.is_none() {
                let later_ms = job.facts.time_ms.saturating_add(job.facts.maybe_later_ms);
                job.facts.missed_periods = timer.missed_periods(earliest_ms.min(job.facts.time_ms), later_ms);
            }
            job.history.timer_waited_ms = parts.background.timers.note_due(parts.core.now.moment, entry, &timer);
            job.method = timer.method.into();
            job.args = timer.args;
            job.facts.replay = timer.replay;
        }
        Origin::Task { task, step } => {
            let stored = state.records(slot).read::<StoredTask<'_>>(&task.key.cell());
            if let (None, TaskStep::Record(context, result)) = (&stored, step) {
                parts.background.tasks.send_after(parts.core.now.moment, task.clone(), *context, result.clone());
            }
            let stored = stored.filter(|stored| step.applies_to(stored)).ok_or(Stop::Over)?;
            job.method = stored.handler().into();
            if matches!(step, TaskStep::Finish) {
                job.args.bytes = stored.arguments();
                job.facts.replay = stored.replay;
            }
        }
        Origin::Report { key, undelivered } if !awaits_report(state.records(slot), key, undelivered) => {
            return Err(Stop::Over);
        }
        Origin::Admin { id: Some(id), .. }
            if let Ok(Known::Outcome(Outcome::Ok(stamp, result))) =
                retry_records::look_up(state, slot, &id.client, id.seq, None) =>
        {
            job.respond_after_commit(
                &mut parts.core,
                Outcome::Ok(stamp, Payload { encoding: Encoding::Json, ..result }),
            );
            return Err(Stop::Over);
        }
        Origin::Report { .. } | Origin::Branch(_) | Origin::Admin { .. } => {}
    }
    if matches!(job.mode, Mode::Snapshot(_)) {
        let attempt = job.attempt_id().expect("a job reads a snapshot only within its attempt");
        match parts.snapshot_reads.status(attempt) {
            SnapshotStatus::Readable => {}
            SnapshotStatus::AwaitingCut => return Err(Stop::Wait(Blocker::Barrier(attempt))),
            SnapshotStatus::Outgrown => return Err(Stop::Lost(Setback::Outgrown)),
            SnapshotStatus::Missing => return Err(Stop::Lost(Setback::Passing)),
        }
    }
    Ok(slot)
}

/// This shard does not own the job's home.
#[cold]
fn redirect(core: &mut Core, job: &Job) -> Stop {
    let hint = core.state.redirect(job.home()).cloned();
    match &job.origin {
        Origin::Call(_) | Origin::Admin { .. } => job.respond_now(core, &Response::NotOwner(hint.map(Box::new))),
        Origin::Branch(branch) => branch.answer(core, PrepareResult::NotOwner(hint)),
        Origin::Timer(entry) => match core.state.arriving_by(&job.to) {
            Some(mover) => return Stop::Wait(Blocker::Barrier(mover)),
            None => entry.erase(&mut core.state.log),
        },
        Origin::Report { .. } | Origin::Task { .. } => {}
    }
    Stop::Over
}

fn call_of(job: &Job) -> &CallOrigin {
    let Origin::Call(call) = &job.origin else { unreachable!("only a call has a retry record") };
    call
}

/// Stops a call that has been applied before, may have been, or must not be yet.
#[inline]
fn check_call(parts: &mut Parts, jobs: &Jobs, job: &mut Job, slot: Slot) -> Result<(), Stop> {
    const TOO_OLD: &str = "the event was first sent longer ago than the retry window";
    let Parts { core, background, .. } = parts;
    let call = &call_of(job).id;
    let expired = |why| Outcome::from(CallError::new(ErrorCode::Expired, why));
    let too_early = || {
        let error = CallError::new(ErrorCode::Unavailable, "`at` is in the future: check the client's clock");
        Outcome::from(CallError { is_early: true, ..error })
    };
    let repeat = call.digest.map(|digest| Repeat { digest, at: call.at });
    let ignores_form: &dyn Fn() -> bool = &|| core.builds.ignores_form(&job.to, &job.method);
    let former_value: &dyn Fn() -> u64 = &|| CallDigest::former_value(&job.to, &job.method, &job.args);
    let seeker = repeat.map(|call| Seeker { call, ignores_form, former_value });
    let mut known = retry_records::look_up_call(&mut core.state, slot, call, Position::default(), seeker);
    if let Ok(Known::Nothing(_)) = &known
        && let Some(found) =
            retry_records::look_up_in_other_roles(&mut core.state, slot, call, former_value).transpose()
    {
        known = found;
    }
    let Ok(known) = known else {
        core.state.log.damage.note("a retry record");
        return Err(Stop::Over);
    };
    let outcome = match known {
        #[cfg(feature = "planted")]
        Known::Outcome(outcome) if crate::planted::hides_record(core, &outcome) => return Ok(()),
        Known::Outcome(outcome) => {
            // A retry needs no room, but its `ack` may be what frees the subject.
            background.reclaimer.reclaim_for_record(core, slot, call);
            outcome
        }
        Known::Reused => retry_records::refuse_reused_id().into(),
        Known::Withheld if let Some(refusal) = &call_of(job).refusal => CallError::clone(refusal).into(),
        Known::Withheld => expired("this call has had its outcome under a higher role, which alone is shown it"),
        // Only a restored sender awaits the answer: it was backed up just before it learnt the outcome.
        Known::GivenUp if retry_records::is_follow_up(&call.client) => {
            Outcome::Ok(Stamp::default(), Payload::empty_object(Encoding::Binary))
        }
        // To refuse it for good, its client's floor would have to be kept until that date.
        Known::GivenUp if call.at > core.latest_at() => too_early(),
        Known::GivenUp => {
            let noted = retry_records::keep_expired(&mut core.state, slot, &call.client, call.at);
            core.state.checked(noted);
            expired("the client has acknowledged this event")
        }
        // A backup can bring expired dates that are the present here. They are of the old cluster's calls, and a
        // restore's own expire only by their age.
        Known::Nothing(_) if core.state.expiry.covers(call.at) && !is_restore_event(&job.facts.caller, &job.method) => {
            expired(TOO_OLD)
        }
        Known::Nothing(_) if background.sweep.is_past_window(core, call.at) => {
            // Logged, so that no leader with a slower clock applies a late duplicate after the client has moved on.
            core.state.expiry.expire_up_to(call.at);
            expired(TOO_OLD)
        }
        // A follow-up keeps the date that it got while the cluster's clocks were ahead.
        Known::Nothing(_) if call.at > core.latest_at() && !retry_records::is_follow_up(&call.client) => too_early(),
        Known::Nothing(_) if let Some(refusal) = &call_of(job).refusal => CallError::clone(refusal).into(),
        Known::Nothing(_)
            if is_closed(&core.state.pages[slot].cells) && !is_restore_event(&job.facts.caller, &job.method) =>
        {
            if retry_records::is_follow_up(&call.client) {
                job.respond_now(core, &Response::Postponed("its receiver is being restored".into()));
                return Err(Stop::Over);
            }
            CallError::new(ErrorCode::Unavailable, "the context is being restored").into()
        }
        Known::Nothing(_) if !background.reclaimer.reclaim_for_record(core, slot, call) => {
            background.reclaimer.refuse_at_bound(core).into()
        }
        Known::Nothing(vacancy) => {
            let Origin::Call(call) = &mut job.origin else { unreachable!("only a call has a retry record") };
            call.id.vacancy = Some(vacancy);
            call.after.take_if(|after| has_followed(&mut core.state, jobs, (&call.id, &vacancy), after, slot));
            return if call.after.is_none() { Ok(()) } else { check_predecessor(core, jobs, job, slot) };
        }
    };
    job.respond_after_commit(core, outcome);
    Err(Stop::Over)
}

/// Whether a client's previous call is known to have ended, by pages that are in memory. No says nothing.
#[inline(always)]
pub(super) fn has_followed(
    state: &mut State,
    jobs: &Jobs,
    (call, vacancy): (&CallId, &Vacancy),
    after: &Predecessor,
    home: Slot,
) -> bool {
    let mut has_ended = || {
        let its_home = after.home.as_ref().map_or(Some(home), |path| state.resident(path.as_str()));
        its_home.is_some_and(|home| retry_records::has_ended(state, home, &call.client, after.seq))
    };
    !retry_records::is_follow_up(&call.client)
        && ((after.home.is_none() && vacancy.follows(after.seq))
            || (after.is_query && jobs.recent_queries.contains(&call.client, after.seq))
            || has_ended())
}

/// Stops a call whose client's previous call has not taken effect.
#[inline(never)]
fn check_predecessor(core: &mut Core, jobs: &Jobs, job: &mut Job, slot: Slot) -> Result<(), Stop> {
    let call = call_of(job);
    let Some(after) = &call.after else { return Ok(()) };
    let its_home = core.state.open(after.home.as_ref().unwrap_or(job.home()));
    let known = its_home.map(|slot| retry_records::look_up(&mut core.state, slot, &call.id.client, after.seq, None));
    match known {
        Some(Ok(Known::Outcome(outcome))) if call.addressee.is_some() && Redirect::from_outcome(&outcome).is_some() => {
            // The predecessor is still on its way, so this follow-up may go after it, and must not end here.
            if let Some(addressee) = &call.addressee
                && let Receiver::Moved(_) = Receiver::of(core.state.records(slot), &job.to, addressee, core.latest_ms())
            {
                return Ok(());
            }
        }
        Some(Ok(Known::Outcome(_) | Known::GivenUp)) => {
            forget_predecessor(job);
            return Ok(());
        }
        _ => {
            if let Some(open) = jobs.of_call(&call.id.client, after.seq).filter(|_| after.seq < call.id.seq) {
                return Err(Stop::Wait(Blocker::Predecessor(open)));
            }
        }
    }
    Err(Stop::OutOfOrder)
}

#[inline]
fn forget_predecessor(job: &mut Job) {
    if let Origin::Call(call) = &mut job.origin {
        call.after = None;
    }
}
