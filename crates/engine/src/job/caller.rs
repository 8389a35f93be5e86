//! A job's calls to other shards: sending them, taking their answers, and knowing when to give up.
//!
//! The calls that one run adds are a *round*. An attempt's deadline is there to find a silent shard, so it counts from
//! the attempt's latest progress: a long sequence of rounds takes as long as it needs.

use std::time::Duration;

use loom_protocol::{Encoding, Payload, Stamp};
use loom_units::{Moment, ShardId};

use super::calls::Round;
use super::turns::CALLS_OF_A_SWEEP;
use super::{Attempt, Breadth, Job};
use crate::core::Core;
use crate::message::{BetweenShards, CallRef, EventFacts, Mode, Prepare, PrepareResult, Returned, Setback};
use crate::routes::Route;
use crate::scheduling::commit_latency::time_to_send;
use crate::txn::{Cut, IDLE_PATIENCE};

/// How long an attempt that holds nothing waits for its first answer, unless commits are slow.
const MAX_SILENCE: Duration = loom_units::Silence::Unreachable.after();
/// How often a dry run repeats its unanswered calls.
pub(crate) const DRY_RUN_PERIOD: Duration = Duration::from_millis(150);
/// A wide event counts as this much older, since it has more to lose than the narrow ones that it meets.
const WIDE_HEAD_START_NS: u64 = 100_000_000;
/// Redirects that a call follows at once. More mean that the map is changing, and a timeout will try again.
const MAX_REDIRECTS: u32 = 16;
/// Calls and answers that come to this much may have overfilled a link's queue, or have kept others waiting in it.
const BURST_BYTES: usize = 256 << 10;
/// A read that has lost so many snapshots for want of memory takes locks like any other event.
const MAX_LOST_SNAPSHOTS: u8 = 2;
/// See [`Job::would_call_in_vain`].
const MAX_SETBACKS_BY_HEARSAY: u32 = 4;

impl Job {
    fn attempt_mut(&mut self) -> &mut Attempt {
        self.attempt.as_mut().expect("a job that calls other shards has an attempt")
    }

    /// Gives the event the priority of one that came `age` ago. A call whose home keeps moving starts anew at each shard, and
    /// would otherwise lose every conflict.
    #[inline]
    pub(crate) fn backdate(&mut self, age: Duration) {
        // Priorities must differ, so they may not all sink to zero in a cluster's first seconds.
        if let Some(clock) = self.priority.clock.checked_sub(age.as_nanos() as u64) {
            self.priority.clock = clock;
        }
    }

    /// Notes that the event calls many contexts on other shards at once.
    pub(crate) fn widen(&mut self, breadth: Breadth) {
        assert!(breadth != Breadth::Narrow, "an event keeps its head start");
        if std::mem::replace(&mut self.history.breadth, breadth) == Breadth::Narrow {
            self.priority.clock = self.priority.clock.saturating_sub(WIDE_HEAD_START_NS);
        }
    }

    /// Looks at the calls that its last run has added. Returns whether they are the first to make it a sweep.
    pub(crate) fn turns_out_to_sweep(&mut self) -> bool {
        let is_news =
            !self.is_branch() && self.history.sweeps_from.is_none() && self.calls.unsent().len() >= CALLS_OF_A_SWEEP;
        if is_news {
            self.history.sweeps_from = Some(self.calls.unsent()[0].key.to.clone());
        }
        is_news
    }

    /// How long the job waits for an answer, in its present mode.
    pub(crate) fn attempt_timeout(&self, core: &Core) -> Duration {
        let for_waiting = match self.mode {
            Mode::Locking => core.commit_latency.attempt_timeout(self.history.timeouts),
            Mode::DryRun => DRY_RUN_PERIOD,
            // Reading a snapshot stops nobody, so this can be long.
            Mode::Snapshot(_) => IDLE_PATIENCE / 4 * (1 << self.history.timeouts.min(5)),
        };
        for_waiting + self.history.run_times.attempt_timeout()
    }

    /// The snapshot has been cut at `stamp`, and the handler can now read it.
    pub(crate) fn begin_reading(&mut self, core: &Core, stamp: Stamp) {
        self.mode = Mode::Snapshot(stamp);
        self.attempt_mut().deadline = core.now.moment + self.attempt_timeout(core);
    }

    pub(crate) fn cut(&self) -> Option<&Cut> {
        self.attempt.as_ref()?.cut.as_deref()
    }

    /// Whether it should start over with a snapshot, if it turns out to read widely.
    pub(crate) fn wants_snapshot(&self) -> bool {
        self.mode == Mode::Locking && !self.is_branch() && self.history.lost_snapshots < MAX_LOST_SNAPSHOTS
    }

    /// Learns what it can from an attempt that is to be given up.
    pub(crate) fn note_setback(&mut self, setback: Setback) {
        self.history.timeouts = self.history.timeouts.saturating_add(1);
        let callees = self.awaited_callees();
        self.history.obstacles.extend(callees);
        if matches!(self.mode, Mode::Snapshot(_)) {
            self.history.needed.extend(self.calls.awaited().cloned());
            self.history.lost_snapshots += u8::from(setback == Setback::Outgrown);
            if self.history.lost_snapshots == MAX_LOST_SNAPSHOTS {
                self.widen(Breadth::Wide);
            }
        }
    }

    /// Whether the calls that its last run has added should wait for a dry run, since one would go to a silent shard.
    ///
    /// A sweep would use up a turn on that, and any branch may be a sweep's. The silence may mean nothing, so it sets back
    /// only an event that has little to lose, and only a few times.
    pub(crate) fn would_call_in_vain(&self, core: &Core) -> bool {
        if core.silent.is_empty() {
            return false;
        }
        let may_sweep = self.branch().map_or(self.history.sweeps_from.is_some(), |branch| !branch.wants_provisional);
        let is_young = |attempt: &Attempt| core.now.moment - attempt.began < core.commit_latency.attempt_timeout(0);
        let may_start_over =
            self.history.timeouts < MAX_SETBACKS_BY_HEARSAY && self.attempt.as_ref().is_none_or(is_young);
        let is_in_vain = |shard| {
            self.cut().map_or(self.mode == Mode::Locking && may_sweep && may_start_over, |cut| !cut.has_asked(shard))
        };
        let mut shards = self.calls.unsent().iter().map(|call| core.likely_owner(&call.key.to));
        shards.any(|shard| core.silent.contains(shard) && is_in_vain(shard))
    }

    /// Notes the shards that have let the attempt's deadline pass.
    pub(crate) fn note_silence(&self, core: &mut Core) {
        for shard in self.awaited_shards().filter(|&shard| shard != core.shard) {
            core.silent.insert(core.now.moment, shard);
        }
    }

    /// Slow handlers have kept it waiting, here or at a callee. If it holds nothing, it gains nothing by starting over.
    pub(crate) fn note_delay(&mut self, core: &mut Core) {
        self.attempt_mut().silent_since = core.present();
        if let Some(branch) = self.branch() {
            branch.answer(core, PrepareResult::Delayed);
            self.renew_branch(core);
        }
    }

    /// Keeps a branch for a while longer, since it is getting on or its caller has been heard from.
    pub(crate) fn renew_branch(&mut self, core: &Core) {
        let patience = IDLE_PATIENCE.max(2 * core.commit_latency.attempt_timeout(self.history.timeouts));
        self.expires = core.now.moment + patience + self.history.run_times.attempt_timeout();
    }

    /// Sends the calls that the job's last run added.
    pub(crate) fn send_round(&mut self, core: &mut Core, round: &Round) {
        // A branch has no deadline until it makes calls of its own.
        if self.mode == Mode::Locking && self.attempt_mut().deadline == Moment::NEVER {
            self.attempt_mut().deadline = core.now.moment + self.attempt_timeout(core);
        }
        if round.has_diverged && !self.history.protects_reads {
            // Only from here on are its reads protected, so it must be given the time to make its calls again.
            self.history.protects_reads = true;
            self.calls.count_progress_afresh();
        }
        if round.is_progress {
            self.note_progress(core);
        }
        for index in self.calls.take_unsent() {
            self.send_call(core, index);
        }
    }

    /// Gives a job that is getting on its time afresh, and has its caller do the same.
    pub(crate) fn note_progress(&mut self, core: &mut Core) {
        // A dry run never gives up, and its repeats keep its branches alive.
        if self.mode == Mode::DryRun {
            return;
        }
        let deadline = core.now.moment + self.attempt_timeout(core);
        let attempt = self.attempt_mut();
        attempt.deadline = attempt.deadline.max(deadline);
        attempt.has_progressed = true;
        if let Some(branch) = self.branch() {
            branch.answer(core, PrepareResult::Working);
            self.renew_branch(core);
        }
    }

    fn send_call(&mut self, core: &mut Core, index: usize) {
        let attempt = self.attempt_mut().id;
        if self.facts.fingerprint.is_none() {
            self.facts.fingerprint = Some(self.identity().fingerprint());
        }
        let event = EventFacts { client_hash: Some(self.client_hash()), ..self.facts.clone() };
        let call = self.calls.open_mut(index).expect("only an open call is sent");
        let shard = core.likely_owner(&call.key.to);
        call.sent_to = Some(shard);
        let prepare = Prepare {
            call: CallRef { attempt, job: self.id, index },
            mode: self.mode,
            priority: self.priority,
            timeouts: self.history.timeouts,
            longest_step: self.history.run_times.longest_step(),
            patience: (self.due != Moment::NEVER).then(|| self.due - core.now.moment),
            writing: call.key.writing,
            event: EventFacts { replay: call.key.replay.clone(), ..event },
            to: call.key.to.clone(),
            method: call.key.method.clone(),
            args: Payload { encoding: Encoding::Binary, bytes: call.key.args.clone() },
            earlier: call.prelude.intents.clone(),
            draws: call.prelude.draws.clone(),
            place: call.place.clone(),
            spent_before: call.key.spent_before.clone(),
            wants_provisional: call.wants_provisional,
        };
        core.outbox.to_shard(shard, BetweenShards::Prepare(Box::new(prepare)));
    }

    /// Whether the job still awaits a final answer to this call. Answers may be late, or repeated.
    pub(crate) fn awaits(&mut self, call: CallRef) -> bool {
        self.attempt_id() == Some(call.attempt) && self.calls.open_mut(call.index).is_some()
    }

    /// Takes in the result of an open call, and returns whether the job should now run again.
    pub(crate) fn handle_result(
        &mut self,
        core: &mut Core,
        index: usize,
        returned: Returned,
        took: Duration,
        is_final: bool,
    ) -> bool {
        core.state.advance_clock(returned.clock);
        let mut carried = 0;
        if self.calls.answer(index).is_none() {
            let args_bytes = self.calls.open_mut(index).map_or(0, |call| call.key.args.len());
            carried = args_bytes + returned.result_bytes();
            let sending = time_to_send(carried.saturating_add(returned.spent.stored_bytes()), self.history.timeouts);
            let allowed = self.history.run_times.attempt_timeout();
            self.history.run_times.note_callee(took.saturating_add(sending));
            if self.mode == Mode::Locking {
                // The round's other calls may have been waiting behind this one.
                let more = self.history.run_times.attempt_timeout() - allowed;
                let attempt = self.attempt_mut();
                attempt.deadline = attempt.deadline + more;
            }
        }
        // Until now it held nothing, and could wait for as long as it liked.
        if self.mode == Mode::Locking && self.calls.is_none_answered() && !self.history.protects_reads {
            self.attempt_mut().deadline = core.now.moment + self.attempt_timeout(core);
        }
        let should_run = self.calls.set_answer(index, returned, is_final, &mut core.random);
        for index in self.calls.take_unsent() {
            self.send_call(core, index);
            self.note_progress(core);
        }
        self.note_carried(core, carried);
        should_run
    }

    /// A burst that is arriving is progress. If it stops short, a link may have dropped the rest, and starting over would only
    /// make the same burst. So the missing calls are then repeated, before the caller of a branch would give up on it.
    fn note_carried(&mut self, core: &mut Core, bytes: usize) {
        let attempt = self.attempt_mut();
        attempt.carried_bytes += bytes;
        if attempt.carried_bytes >= BURST_BYTES && self.calls.open().next().is_some() {
            self.note_progress(core);
            let deadline = core.now.moment + self.attempt_timeout(core) / 2;
            let attempt = self.attempt_mut();
            (attempt.deadline, attempt.carried_bytes, attempt.is_in_burst) = (deadline, 0, true);
        }
    }

    /// The shard `from` does not own the target of an open call.
    pub(crate) fn handle_redirect(&mut self, core: &mut Core, index: usize, from: ShardId, hint: Option<Route>) {
        let call = self.calls.open_mut(index).expect("only an open call is redirected");
        core.routes.borrow_mut().correct(from, &call.key.to, hint);
        call.redirects += 1;
        if call.redirects <= MAX_REDIRECTS {
            self.send_call(core, index);
        }
    }

    /// Sends again what has no final answer. That is safe: if a call makes two intents, only the one that the job
    /// hears of is applied.
    pub(crate) fn resend(&mut self, core: &mut Core, only_to: Option<ShardId>) {
        if let Some(cut) = self.cut() {
            cut.resend(core, only_to);
        }
        let lost = self.calls.open().filter(|(_, call)| only_to.is_none_or(|shard| call.sent_to == Some(shard)));
        for index in lost.map(|(index, _)| index).collect::<Vec<_>>() {
            self.send_call(core, index);
        }
    }

    /// Sends those calls again that went to `shard` only because of a stale route.
    pub(crate) fn reroute(&mut self, core: &mut Core, shard: ShardId) {
        let sent_there = self.calls.open().filter(|(_, call)| call.sent_to == Some(shard));
        let misrouted = sent_there.filter(|(_, call)| core.likely_owner(&call.key.to) != shard);
        for index in misrouted.map(|(index, _)| index).collect::<Vec<_>>() {
            self.send_call(core, index);
        }
    }

    /// The attempt's deadline has passed. Gives it another and returns true, if it holds nobody up by waiting on, or
    /// has a burst to finish.
    ///
    /// An attempt that has had no answer holds nothing, and under overload starting over would only add to the load.
    /// It repeats its calls ever more rarely, since an answer is lost if it is sent to a leader that has just stopped.
    pub(crate) fn wait_on(&mut self, core: &mut Core) -> bool {
        let now = core.now.moment;
        if std::mem::take(&mut self.attempt_mut().is_in_burst) || self.mode == Mode::DryRun {
            self.note_progress(core);
            self.attempt_mut().deadline = now + self.attempt_timeout(core);
            self.resend(core, None);
            return true;
        }
        let usual = core.commit_latency.attempt_timeout(0) + self.history.run_times.attempt_timeout();
        let max_silence = MAX_SILENCE.max(3 * usual);
        let Attempt { began, silent_since, .. } = *self.attempt_mut();
        let waited = now - began;
        let holds_nothing =
            self.calls.is_none_answered() && !self.has_claims() && self.history.breadth != Breadth::SnapshotRead;
        if self.mode != Mode::Locking || !holds_nothing || now - silent_since >= max_silence {
            return false;
        }
        self.attempt_mut().deadline = (now + waited).min(silent_since + max_silence);
        if waited >= 2 * usual {
            self.resend(core, None);
        }
        true
    }

    /// The shards that may hold intents, waiting branches or barriers because of the job's attempt.
    pub(crate) fn involved_shards(&self) -> Vec<ShardId> {
        let mut shards = self.calls.shards();
        if let Some(cut) = self.cut() {
            shards.extend(cut.shards());
        }
        shards
    }

    /// A shard whose answer it is waiting for.
    pub(crate) fn awaited_shard(&self) -> Option<ShardId> {
        self.awaited_shards().next()
    }

    fn awaited_shards(&self) -> impl Iterator<Item = ShardId> {
        self.calls.open().filter_map(|(_, call)| call.sent_to).chain(self.cut().into_iter().flat_map(Cut::awaited))
    }
}
