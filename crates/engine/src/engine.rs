//! The engine's face: messages and time go in, batches and messages come out.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use loom_protocol::Path;
use loom_units::{HashMap, Moment, Now, Random, ShardId, Term};

use crate::events::records::{Effort, Reclaimer};
use crate::events::{Heat, Intake, Job, Jobs};
use crate::mail::Mail;
use crate::moves::Moves;
use crate::run::{Lent, Runner};
use crate::spanning::{Decisions, Holds, Intents, Pace};
use crate::state::{Blocker, Piece, State};
use crate::stint::Stint;
use crate::upkeep::{Agenda, Couriers, DeadLetterCount, Outputs, Postponed, Sweep};
use crate::{
    Address, Application, AttemptId, Beacon, Committed, Damaged, Message, Mode, RecordLimits, Routes, Verdict,
};

/// How often timeouts are checked while anything is waiting.
const TICK: Duration = Duration::from_millis(10);
const IDLE_TICK: Duration = Duration::from_secs(1);
/// How many pages one tick looks at for eviction.
const EVICTION_EFFORT: usize = 8192;

/// Runs one shard's events for one term.
///
/// Its owner calls [`handle`](Self::handle) for each message, then [`work`](Self::work). Whenever it likes, it
/// [`seal`](Self::seal)s a batch and proposes it, and calls [`handle_commit`](Self::handle_commit) once for each
/// batch that has been applied to the committed pages. It sends what is in [`outbox`](Self::outbox), including what
/// the engine sends to its own shard.
pub struct Engine {
    pub(crate) settings: Settings,
    pub(crate) now: Now,
    pub(crate) uncertainty: Uncertainty,
    pub(crate) random: Random,
    /// A standalone world says which seed an event gets, so that it is the same on whichever shard the event runs.
    pub(crate) fixed_seed: Option<u64>,
    pub(crate) state: Lent<State>,
    pub(crate) runner: Runner,
    pub(crate) mail: Mail,
    pub(crate) counts: Counts,
    pub(crate) verdicts: HashMap<u64, (Verdict, Moment)>,
    next_tick: Moment,
    #[cfg(feature = "planted")]
    pub(crate) opening_clock: u64,

    pub(crate) intake: Intake,
    pub(crate) jobs: Jobs,
    pub(crate) heat: Heat,
    pub(crate) intents: Intents,
    pub(crate) decisions: Decisions,
    pub(crate) holds: Holds,
    pub(crate) pace: Pace,
    pub(crate) moves: Moves,
    pub(crate) outputs: Outputs,
    pub(crate) agenda: Agenda,
    pub(crate) couriers: Couriers,
    pub(crate) postponed: Postponed,
    pub(crate) dead_letter_count: DeadLetterCount,
    pub(crate) sweep: Sweep,
    pub(crate) reclaimer: Reclaimer,
}

/// What an engine is given for its term.
pub struct Settings {
    /// The shard.
    pub shard: ShardId,
    /// The term, of which an entry must have been applied already.
    pub term: Term,
    /// The code to run.
    pub application: Arc<dyn Application>,
    /// Shows which handler is running.
    pub beacon: Arc<Beacon>,
    /// Keeps turns short when handlers are slow.
    pub stopwatch: crate::Stopwatch,
    /// The lane's routes. If they name this shard as the root and it has no map yet, it starts out owning `/`.
    pub routes: Rc<RefCell<Routes>>,
    /// How long an event's id is remembered.
    pub retry_window: Duration,
    /// How much may be remembered.
    pub records: RecordLimits,
    /// How much memory resident pages may take.
    pub resident_bytes: usize,
    /// Seeds every random choice.
    pub seed: u64,
}

/// How far the true time may be from the time that an engine is given, when the cluster's clocks disagree.
#[derive(Clone, Copy, Debug, Default)]
pub struct Uncertainty {
    /// It may be this much earlier.
    pub earlier_ms: u64,
    /// It may be this much later.
    pub later_ms: u64,
}

/// What has happened since they were last taken.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    /// Events run to their end.
    pub events: u64,
    /// Of those, the ones that spanned shards.
    pub cross_shard_events: u64,
    /// Calls answered `overloaded`.
    pub overloaded: u64,
    /// Timers whose events were rejected.
    pub timers_rejected: u64,
}

impl Engine {
    /// Restores the map, the clock, locks and unfinished commits. Contexts are loaded as events need them.
    ///
    /// Here and elsewhere, `now.unix_ms` is the time that the cluster's clocks agree on.
    pub fn open(now: Now, settings: Settings, committed: Box<dyn Committed>) -> Result<Self, Damaged> {
        let mut state = State::load(settings.shard, committed, settings.beacon.clone(), settings.records)?;
        if settings.routes.borrow().root == Some(settings.shard) && state.map.routes().next().is_none() {
            state.map.take(&Piece::whole(Path::root()), 0, &mut state.log);
            state.totals.contexts = 1;
        }
        let mut random = Random(settings.seed);
        Ok(Self {
            intents: Intents::load(&mut state, now.moment)?,
            decisions: Decisions::load(&state)?,
            moves: Moves::load(&mut state, now.moment)?,
            agenda: Agenda::load(&state)?,
            dead_letter_count: DeadLetterCount::load(&state)?,
            jobs: Jobs::new(&mut random),
            heat: Heat::new(now.moment),
            sweep: Sweep::load(&state, now.moment)?,
            reclaimer: Reclaimer::new(),
            outputs: Outputs::new(now.moment),
            #[cfg(feature = "planted")]
            opening_clock: state.totals.clock,
            state: Lent::new(state),
            runner: Runner::new(),
            mail: Mail::default(),
            counts: Counts::default(),
            verdicts: HashMap::default(),
            intake: Intake::default(),
            holds: Holds::default(),
            pace: Pace::default(),
            couriers: Couriers::default(),
            postponed: Postponed::default(),
            next_tick: now.moment,
            settings,
            now,
            uncertainty: Uncertainty::default(),
            random,
            fixed_seed: None,
        })
    }

    /// Takes in one message. Calls are run in small groups, and the last of them in [`Self::work`].
    pub fn handle(&mut self, now: Now, from: Address, message: Message) {
        self.set_time(now);
        if !matches!(message, Message::Request(_)) {
            self.take_gathered_requests();
        }
        match (message, from) {
            (Message::Request(request), _) => self.gather_request(from, request),
            (Message::TurnedAway(home, calls), _) => self.take_turned_away(from, home, calls),
            (Message::Watch(watch), _) => self.take_watch(from, *watch),
            (message, Address::Shard(shard)) => self.handle_from_shard(shard, message),
            (_, Address::Gateway(..)) => {}
        }
    }

    fn handle_from_shard(&mut self, from: ShardId, message: Message) {
        match message {
            Message::Response(ticket, response) => self.take_delivery_response(from, ticket, response),
            Message::Release(release) => self.take_release(&release),
            Message::Branch(branch) => self.take_branch(from, *branch),
            Message::Answer(answer) => self.take_answer(from, *answer),
            Message::Resolve(resolution) => self.take_resolution(&resolution),
            Message::Resolved(attempt) => self.take_resolved(from, attempt),
            Message::Ask { attempt, wound } => self.take_ask(from, attempt, wound),
            Message::Hold(hold) => self.take_hold(*hold),
            Message::Holding(holding) => self.take_holding(from, holding),
            Message::Cut(attempt, hold, stamp) => self.take_cut(attempt, hold, stamp),
            Message::Offer(offer) => self.take_offer(*offer),
            Message::Welcome(attempt, welcome) => self.take_welcome(attempt, welcome),
            Message::Chunk(chunk) => self.take_chunk(*chunk),
            Message::Stored(attempt, chunks) => self.take_stored(attempt, chunks),
            Message::Relocated(route) => self.take_relocation(*route),
            Message::Request(_)
            | Message::Watch(_)
            | Message::Feed(_)
            | Message::Backlog(_)
            | Message::TurnedAway(..)
            | Message::Astray(..) => {}
        }
    }

    /// `shard` has a new leader, so what was lately sent to it is probably lost. Saves waiting for timeouts.
    pub fn handle_new_leader(&mut self, now: Now, shard: ShardId) {
        self.set_time(now);
        self.resend_calls_to(shard);
        self.decisions.hurry(shard);
        self.intents.hurry(shard);
        self.couriers.hurry(shard);
        self.next_tick = now.moment;
    }

    /// `shard` is silent, and its copies have told the lane's routes what it has given away.
    pub fn handle_new_routes(&mut self, now: Now, shard: ShardId) {
        self.set_time(now);
        self.reroute_calls_to(shard);
    }

    /// Holds for every time that is given from now on.
    pub fn handle_uncertainty(&mut self, uncertainty: Uncertainty) {
        self.uncertainty = uncertainty;
    }

    /// The Unix ms that has certainly been reached. Timers fire and ids expire by this, since neither can be undone.
    #[inline]
    pub(crate) fn earliest_ms(&self) -> u64 {
        self.now.unix_ms.saturating_sub(self.uncertainty.earlier_ms)
    }

    /// A watchdog's verdict on calls with this fingerprint, and when it lapses.
    pub fn handle_verdict(&mut self, fingerprint: u64, verdict: Verdict, until: Moment) {
        if self.verdicts.get(&fingerprint).is_none_or(|known| known.0 != Verdict::Guilty) {
            self.verdicts.insert(fingerprint, (verdict, until));
            self.jobs.wake(Blocker::Suspicion);
        }
    }

    /// Does a bounded amount of work, and returns when to call again. While the log has no room, no event starts.
    pub fn work(&mut self, now: Now, log_has_room: bool) -> Moment {
        self.set_time(now);
        self.take_gathered_requests();
        if now.moment >= self.next_tick {
            self.tick(log_has_room);
        }
        self.intake.begin_turn(self.now.moment, log_has_room);
        self.hand_over_decided();
        let mut more = false;
        if log_has_room {
            more |= self.resume_postponed();
            more |= self.fire_timers();
            self.run_woken_jobs();
            more |= self.drain_intake();
            more |= self.advance_moves();
            self.deliver_follow_ups();
            let mut effort = Effort::of_turn(&mut self.state);
            more |= self.reclaim_some(&mut effort);
            more |= self.sweep_some(effort);
        }
        self.grant_holds();
        if self.is_waiting() {
            self.next_tick = self.next_tick.min(now.moment + TICK);
        }
        match log_has_room {
            true if more || self.jobs.any_woken() => now.moment,
            true => {
                self.next_tick.min(self.agenda.deadline(now.moment, self.earliest_ms())).min(self.postponed.deadline())
            }
            false => self.next_tick,
        }
    }

    pub(crate) fn stint(&self, length: Duration) -> Stint {
        Stint::begin(self.settings.stopwatch, length)
    }

    /// Whether some event has yet to end here, or to let go of its locks. An open backup does not count.
    pub(crate) fn is_within_event(&self) -> bool {
        let is_event = |job: &Lent<Job>| !(job.is_backup() && matches!(job.mode, Mode::Snapshot(_)));
        self.jobs.parked.values().any(is_event) || !self.intents.is_empty() || !self.decisions.is_empty()
    }

    pub(crate) fn is_waiting(&self) -> bool {
        !(self.jobs.is_empty()
            && self.intents.is_empty()
            && self.decisions.is_empty()
            && self.holds.is_empty()
            && self.moves.is_empty()
            && self.couriers.is_empty())
            || self.state.resident_bytes > self.settings.resident_bytes
    }

    fn tick(&mut self, log_has_room: bool) {
        let (now, verdicts) = (self.now.moment, self.verdicts.len());
        self.verdicts.retain(|_, &mut (_, until)| now < until);
        if self.verdicts.len() < verdicts {
            self.jobs.wake(Blocker::Suspicion);
        }
        self.time_out_jobs(log_has_room);
        self.ask_about_intents();
        self.resend_decisions();
        self.time_out_holds();
        self.time_out_moves();
        self.time_out_deliveries();
        self.outputs.forget_watchers(now);
        self.state.evict(self.settings.resident_bytes, EVICTION_EFFORT);
        self.reclaimer.forget_small_accounts(&mut self.state);
        let sweeping = self.pace_sweep();
        self.next_tick = now + if sweeping { 5 * TICK } else { IDLE_TICK };
    }

    #[inline]
    fn set_time(&mut self, now: Now) {
        self.state.totals.clock += now.moment.0.saturating_sub(self.now.moment.0);
        self.now = Now { moment: now.moment.max(self.now.moment), ..now };
    }

    /// The bytes that [`Self::seal`] would give, if anything is waiting for a commit.
    pub fn unsealed(&self) -> Option<usize> {
        let waiting = self.state.log.bytes() > 0 || self.mail.is_holding();
        (waiting && !self.state.damaged).then(|| self.state.log.bytes())
    }

    /// The next log entry: a `loom_pages::Batch`.
    pub fn seal(&mut self) -> Vec<u8> {
        assert!(!self.state.damaged, "a batch that may rest on a misread page must not be proposed");
        self.feed_watchers();
        self.pace.note_seal(self.now.moment);
        self.jobs.wake(Blocker::Batch);
        self.mail.seal();
        self.state.seal()
    }

    /// The oldest sealed batch is committed, and can be read from the committed pages.
    pub fn handle_commit(&mut self) {
        self.mail.release();
        self.state.log.committed += 1;
        self.pace.note_commit(self.now.moment);
    }

    /// The messages to send. The caller empties it.
    pub fn outbox(&mut self) -> &mut Vec<(Address, Message)> {
        self.mail.ready()
    }

    /// Whether a page could not be read. Such an engine does nothing useful any more, and should be dropped.
    pub fn is_damaged(&self) -> bool {
        self.state.damaged
    }

    /// Whether no cross-shard event or move is under way here.
    pub fn is_settled(&self) -> bool {
        self.intents.is_empty() && self.decisions.is_empty() && self.holds.is_empty() && self.moves.is_empty()
    }

    /// How many contexts the shard owns.
    pub fn contexts(&self) -> u64 {
        self.state.totals.contexts
    }

    /// How many timers, and queues of follow-ups, are waiting for a build that can run them.
    pub fn postponed(&self) -> usize {
        self.postponed.len()
    }

    /// The memory that resident pages take.
    pub fn resident_bytes(&self) -> usize {
        self.state.resident_bytes
    }

    /// What has happened since the last call.
    pub fn take_counts(&mut self) -> Counts {
        std::mem::take(&mut self.counts)
    }

    pub(crate) fn new_attempt(&mut self) -> AttemptId {
        AttemptId { shard: self.settings.shard, term: self.settings.term, number: self.state.tick().clock }
    }

    /// Where to send something for `path`.
    pub fn likely_owner(&self, path: &Path) -> ShardId {
        let me = self.settings.shard;
        match (self.state.signpost(path), self.settings.routes.borrow().owner(path)) {
            (Some(own), _) if own.shard == me => me,
            (_, Some(guess)) if guess != me => guess,
            (Some(own), _) => own.shard,
            (None, _) => self.settings.routes.borrow().root.unwrap_or(me),
        }
    }
}
