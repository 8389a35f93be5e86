//! How jobs end. An event's stamp, its effects, its decision and its retry record all go into one batch.

use loom_protocol::backup::{self, Opened};
use loom_protocol::{Encoding, ErrorCode, Outcome, Payload, Rejection, Stamp, visit};
use loom_units::{Moment, ShardId};
use serde_bytes::ByteBuf;

use super::{Executor, failed_timers};
use crate::background::{TaskStep, awaits_report, sign};
use crate::backup::{LAYOUT, result, snapshot_name};
use crate::core::Core;
use crate::job::{Job, Origin};
use crate::lent::Lent;
use crate::message::{AdminOp, Failure, IntentRef, Mode, PrepareResult, Rejecter, Response, Returned};
use crate::parts::Parts;
use crate::records::Redirect;
use crate::scheduling::commit_latency::time_to_send;
use crate::state::Slot;

impl Executor {
    pub(super) fn finish_event(
        &mut self,
        parts: &mut Parts,
        mut job: Lent<Job>,
        slot: Slot,
        result: Result<Vec<u8>, Failure>,
    ) {
        let by = if let Err(Failure::Rejected(_, by)) = &result { *by } else { Rejecter::Loom };
        let result = match result {
            Ok(result) => Ok(result),
            Err(Failure::Rejected(rejection, _)) => Err(rejection),
            Err(Failure::Outdated) => unreachable!("the event is run again instead"),
            Err(Failure::Unable(reason)) => Err(Rejection::new("handler_failed", reason).into()),
            // It has waited for a later build, and must get an outcome before it expires, as must its client's later calls.
            Err(Failure::Refused(error))
                if error.code == ErrorCode::Unavailable
                    && matches!(&job.origin, Origin::Call(call) if parts.core.is_half_expired(call.id.at)) =>
            {
                Err(Rejection::new("handler_failed", error.message).into())
            }
            Err(Failure::Refused(error)) => {
                // A later leader with another build may have applied the call. The commit proves that there is none.
                job.respond_after_commit(&mut parts.core, error.into());
                return self.retire(parts, job);
            }
        };
        let stamp = match job.mode {
            Mode::Locking => parts.core.state.tick(),
            Mode::Snapshot(stamp) => {
                assert!(parts.core.state.write_set.is_empty(), "a snapshot is only read");
                stamp
            }
            Mode::DryRun => unreachable!("a dry run never commits"),
        };
        let spans_shards = job.attempt.is_some();
        let decided_ms = spans_shards.then(|| parts.core.latest_ms());
        let footprint = &mut self.runner.footprint;
        let is_binding = result.is_ok() && !footprint.open_sendings.is_empty();
        if is_binding {
            let own = job.attempt_id().map(|attempt| (attempt, footprint.used.intents(&job.calls)));
            parts.begin_binding(&self.jobs, stamp.clock, std::mem::take(&mut footprint.open_sendings), own);
        }
        parts.background.commit_writes(&mut parts.core, stamp, decided_ms);
        let awaits_tenants = is_binding && parts.note_open_cells(stamp.clock);
        if spans_shards {
            self.decide(parts, &mut job, stamp, awaits_tenants);
            parts.core.counts.cross_shard_events += 1;
        } else {
            assert!(self.runner.footprint.used.len() == 0, "an event that relies on other shards needs a decision");
        }
        if is_binding {
            parts.ask_for_event(stamp.clock);
        }

        let is_admin = job.admin_op().is_some();
        let encoding = if is_admin { Encoding::Json } else { Encoding::Binary };
        let outcome = match result {
            Ok(bytes) => Outcome::Ok(stamp, Payload { encoding, bytes }),
            Err(mut rejection) => {
                if matches!(&job.origin, Origin::Call(call) if call.addressee.is_some()) {
                    sign(&mut rejection, parts.core.state.records(slot), &job.to);
                }
                Outcome::Rejected(stamp, rejection)
            }
        };
        if let Outcome::Rejected(_, why) = &outcome
            && by == Rejecter::Loom
        {
            if is_failure(why, by) {
                self.note_failure(&mut parts.core, &job, why);
            }
            if let Origin::Timer(entry) = &job.origin {
                failed_timers::keep(parts, &job, slot, entry, why);
            }
        }
        if is_admin {
            remember_remedy(parts, &job, slot, &outcome);
        }
        let Parts { core, background, outgoing_moves, .. } = parts;
        match (&job.origin, &outcome) {
            (Origin::Call(call), _) if self.runner.footprint.is_query => {
                self.jobs.recent_queries.note(&call.id);
                if job.method == visit::STATE {
                    background.attendance.note_question(core.now.moment, &job.to, &job.args);
                }
            }
            (Origin::Call(call), _) => background.reclaimer.remember(core, slot, &call.id, &outcome),
            (Origin::Admin { reply_to, operation, .. }, Outcome::Ok(..)) => {
                if **operation == AdminOp::ListNames {
                    self.listing.note_step(&job.args, &outcome, core.state.log.open());
                }
                if let AdminOp::Move { to, why } = &**operation {
                    outgoing_moves.start_for_operator(core, job.to.clone(), *to, why.clone(), *reply_to);
                    return self.retire(parts, job);
                }
            }
            (Origin::Report { key, undelivered }, Outcome::Rejected(_, why)) => {
                background.keep_dead_letter(core, slot, key, undelivered, &why.message);
            }
            (Origin::Report { key, undelivered }, _) => {
                if awaits_report(core.state.records(slot), key, undelivered) {
                    background.follow_ups.remove(core, slot, key);
                }
            }
            (Origin::Timer(timer), Outcome::Rejected(_, why)) => {
                if !is_failure(why, by) {
                    tracing::warn!(context = %job.to, timer = timer.name(), method = %job.method, code = %why.code, why.message, "a timer's event was rejected");
                }
                core.counts.timers_rejected += 1;
            }
            (Origin::Task { task, step }, Outcome::Rejected(_, why)) => {
                background.tasks.handle_rejection(task, step, &why.code, &why.message);
            }
            (Origin::Timer(_) | Origin::Task { .. } | Origin::Admin { .. }, _) => {}
            (Origin::Branch(_), _) => unreachable!("a branch ends with an intent"),
        }
        core.counts.events += u64::from(!is_admin);
        // A follow-up that is shown the way has not ended.
        self.meter.is_rejected =
            Redirect::from_outcome(&outcome).is_none().then_some(matches!(outcome, Outcome::Rejected(..)));
        core.note_activity();
        #[cfg(feature = "planted")]
        if self.is_answered_early() {
            job.respond_now(core, &Response::Done(outcome.clone()));
        }
        job.respond_after_commit(core, outcome);
        self.retire(parts, job);
    }

    #[cfg(feature = "planted")]
    pub(super) fn is_answered_early(&self) -> bool {
        let footprint = &self.runner.footprint;
        crate::planted::answers_early(
            footprint.writing == crate::message::Writing::Never && footprint.used.len() == 0,
            footprint.is_query,
        )
    }

    pub(super) fn note_failure(&mut self, core: &mut Core, job: &Job, why: &Rejection) {
        self.failure_log.note(core.now.moment, &job.to, &job.method, &why.message);
        core.counts.handler_failures += 1;
    }

    /// Answers a branch, whose run `began` then, and whose own effects are those of the write set from `mark` on.
    pub(super) fn finish_branch(
        &mut self,
        parts: &mut Parts,
        mut job: Lent<Job>,
        began: Moment,
        mark: usize,
        result: Result<Vec<u8>, Failure>,
    ) {
        let (core, footprint) = (&mut parts.core, &mut self.runner.footprint);
        let branch = job.branch().expect("only a branch leaves an intent");
        let mut intents = footprint.used.intents(&job.calls);
        self.meter.is_rejected = Some(result.is_err());
        if job.mode == Mode::Locking {
            let (attempt, accesses) = (branch.call.attempt, &mut footprint.accesses);
            let intent = parts.participant.prepare(core, attempt, job.priority, accesses, mark, job.calls.shards());
            intents.push(IntentRef { disk_use: super::full_disks::disk_use(core, mark), ..intent });
        }
        core.state.roll_back(0);
        let returned = Returned {
            result: result.map(ByteBuf::from),
            intents,
            clock: core.state.totals.clock,
            draws: footprint.draws.risen(),
            spent: footprint.spent,
            loose_parcels: footprint.loose_parcels.0,
            diverted: footprint.diverted.clone(),
            partly_read: footprint.partly_read.clone(),
            open_sendings: std::mem::take(&mut footprint.open_sendings),
        };
        self.note_run(core, &mut job, began);
        let (branch, took) = (job.branch().expect("it is still one"), job.history.run_times.total());
        self.answers.keep(core, branch.call, &returned, took);
        if job.mode == Mode::Locking {
            // The answer may come too late. The next attempt must then allow for all of this.
            let bytes = job.args.bytes.len() + returned.result_bytes() + returned.spent.stored_bytes();
            let sending = time_to_send(bytes, job.history.timeouts.saturating_add(1));
            self.traces.leave(core, &job, Vec::new(), took.saturating_add(sending));
        }
        if branch.wants_provisional {
            branch.answer(core, PrepareResult::Provisional(returned.clone(), took));
        }
        branch.answer(core, PrepareResult::Returned(returned, took));
        self.retire(parts, job);
    }

    /// Ends a job that has no client, and whose run has been undone, so that it is run again later.
    pub(super) fn postpone(&mut self, parts: &mut Parts, job: Lent<Job>, reason: String) {
        let (now, background) = (parts.core.now.moment, &mut parts.background);
        match &job.origin {
            Origin::Timer(entry) => background.timers.postpone(now, entry, job.method.to_string(), reason),
            Origin::Report { key, .. } => {
                background.follow_ups.postpone_report(now, &job.to, key, job.method.to_string(), reason);
            }
            // This leader keeps to the pause in any case.
            Origin::Task { step: TaskStep::Pause(_), .. } => {}
            Origin::Task { task, .. } => background.tasks.postpone(now, task, job.method.to_string(), reason),
            // This goes at once, so that it comes before the answers to the follow-ups behind it.
            Origin::Call(_) => job.respond_now(&mut parts.core, &Response::Postponed(reason.into())),
            Origin::Admin { .. } | Origin::Branch(_) => unreachable!("these have somebody to tell of a failure"),
        }
        self.retire(parts, job);
    }

    /// Takes the place of a handler's run, for the event that cuts a backup.
    pub(super) fn begin_backup(&mut self, parts: &mut Parts, job: Lent<Job>) {
        if job.method == backup::OPEN {
            return self.start_snapshot_read(parts, job);
        }
        let why = "these nodes need the `loom` command of their own release for a backup, which has no --without";
        answer_backup(parts, &job, Err(Rejection::new("bad_request", why)));
        self.retire(parts, job);
    }

    /// The backup's shards have been told to cut.
    pub(super) fn finish_backup(&mut self, parts: &mut Parts, mut job: Lent<Job>, stamp: Stamp, shards: &[ShardId]) {
        let attempt = job.attempt.as_mut().expect("a cut is made within an attempt");
        // They are not told of the attempt's end, since that news might overtake the cut.
        attempt.cut = None;
        let (snapshot, shards) = (snapshot_name(attempt.id), shards.iter().map(|shard| shard.0).collect());
        let (at, has_tables) = (Some(parts.core.now.unix_ms), parts.core.state.shared.floor() > 0);
        answer_backup(parts, &job, Ok(result(&Opened { snapshot, stamp, layout: LAYOUT, shards, at, has_tables })));
        self.retire(parts, job);
    }
}

/// Whether a rejection is logged and counted as a handler's failure.
pub(super) fn is_failure(why: &Rejection, by: Rejecter) -> bool {
    by == Rejecter::Loom && why.code == "handler_failed"
}

/// The commit proves that this engine still led its shard at the cut.
fn answer_backup(parts: &mut Parts, job: &Job, answer: Result<Payload, Rejection>) {
    let stamp = parts.core.state.tick();
    let outcome = match answer {
        Ok(result) => Outcome::Ok(stamp, result),
        Err(rejection) => Outcome::Rejected(stamp, Box::new(rejection)),
    };
    job.respond_after_commit(&mut parts.core, outcome);
}

/// Makes the retry record of an operator's retry or discard. One for which there is no room is not refused.
pub(super) fn remember_remedy(Parts { core, background, .. }: &mut Parts, job: &Job, slot: Slot, outcome: &Outcome) {
    if let (Origin::Admin { id: Some(id), .. }, Outcome::Ok(..)) = (&job.origin, outcome)
        && background.reclaimer.reclaim_for_record(core, slot, id)
    {
        background.reclaimer.remember(core, slot, id, outcome);
    }
}
