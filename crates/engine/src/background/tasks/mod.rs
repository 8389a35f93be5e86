//! Has tasks tried until they have a result, and then has that handled once.
//!
//! A task is a cell of its context, so it fails over, moves and changes owner with it. The cell says only what the task
//! needs next: a result, a run of its handler, or an operator. Every change to it is a [`TaskStep`], which runs as an
//! event and so respects locks and snapshots. The step that runs the handler also removes the cell, so a second finds none.
//!
//! All else is derived from the cells, and ends with the term: which tasks are running, and which are pausing after a
//! failure, unless a try has asked for that pause. A new leader finds the cells through the shard's index of the contexts that have any. Its entries are hints.

mod arrivals;
mod forwarding;
mod listing;
mod queue;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use compact_str::CompactString;
use loom_pages::Write;
use loom_protocol::Path;
use loom_units::{Moment, Random, stable_hash};

use self::arrivals::Arrivals;
use self::forwarding::ResultToForward;
pub use self::listing::{ParkedTask, TaskListing};
use self::queue::Queue;
use super::postponed::{Postponed, Work};
use crate::addressee::Journey;
use crate::core::Core;
use crate::fair_share::fair_share;
use crate::lifetime::Dates;
use crate::limits;
use crate::records::{Need, Pause, StoredTask, task_keys};
use crate::scheduling::time_slice::SLICE;
use crate::state::layout::TASK_INDEX_PAGE;
use crate::state::{Damaged, Log, Slot, State, Subtree, read_paths};
use crate::task::{TaskKey, TaskRef, TaskSpec, TaskTry, TryEnding, TryId};

/// Bounds each sort of work in a turn.
const PER_TURN: usize = 256;
/// The pause after a failure doubles so many times.
const MAX_DOUBLINGS: u32 = 6;
/// Only so much of the reason for a failure is kept.
const FAILURE_BYTES: usize = 512;
/// About the memory that a task takes here: its entry, its place in a queue, and the reason for its last failure.
const BYTES_PER_TASK: usize = 512;
const WARNING_INTERVAL: Duration = Duration::from_secs(1);

/// A change to a task's cell.
#[derive(Clone)]
pub(crate) enum TaskStep {
    /// Stores a result, for the context with this id.
    Record(Option<u64>, Vec<u8>),
    /// Runs the handler on the stored result, and removes the task.
    Finish,
    /// Leaves the task to an operator, for this reason.
    Park(String),
    /// Stores a pause, for wherever the task goes.
    Pause(Pause),
}

impl TaskStep {
    pub(crate) fn applies_to(&self, task: &StoredTask<'_>) -> bool {
        match self {
            Self::Record(..) | Self::Pause(_) => task.need() == Need::Result,
            Self::Finish => task.need() == Need::Handler,
            Self::Park(_) => task.need() != Need::Operator,
        }
    }
}

impl Work for TaskRef {
    fn owner(&self) -> &Path {
        &self.context
    }
}

#[derive(Default)]
pub(crate) struct Tasks {
    /// The shard's tasks that are not parked.
    entries: BTreeMap<TaskRef, Entry>,
    parked: BTreeSet<TaskRef>,
    /// By kind.
    queues: BTreeMap<CompactString, Queue>,
    pauses: BTreeSet<(Moment, TaskRef)>,
    steps: VecDeque<(TaskRef, TaskStep)>,
    /// Results, each with the batch that must commit before it is handled. Were a handler that never returns run
    /// sooner, the next leader would fetch a new result, which no quarantine would know.
    recorded: VecDeque<(u64, TaskRef)>,
    postponed: Postponed<TaskRef>,
    /// Results that are after their tasks, and those that wait for one to arrive.
    strays: VecDeque<ResultToForward>,
    early_results: BTreeMap<TaskRef, ResultToForward>,

    /// Contexts whose tasks are not known yet.
    unexamined: BTreeSet<Path>,
    /// Those of them that a move is bringing here.
    arriving: BTreeSet<Path>,
    /// The version of the shard's map by which all known tasks are this shard's.
    map_version: u32,
    ignores_concurrency: bool,
    /// No try may start.
    pub(crate) are_held: bool,
    next_warning: Moment,
    parked_arrivals: Arrivals,
}

struct Entry {
    kind: CompactString,
    need: Need,
    ordinal: u64,
    stage: Stage,
    /// In this term.
    failures: u32,
    last_failure: String,
}

enum Stage {
    /// It is in its kind's queue.
    Ready,
    Running(Running),
    /// It is in `pauses`.
    Paused(Moment),
    /// A step is queued or under way, which will change its cell.
    Stepping,
    Postponed,
}

struct Running {
    number: u64,
    backoff: Duration,
    since: Dates,
    /// How long after that it is parked.
    deadline_ms: u64,
    /// See [`TaskTry::is_wanted`].
    _interest: Arc<()>,
}

impl Tasks {
    pub(crate) fn load(state: &State) -> Result<Self, Damaged> {
        let unexamined = read_paths(&*state.committed, TASK_INDEX_PAGE)?;
        Ok(Self { unexamined, map_version: state.map.version, ..Self::default() })
    }

    /// For a standalone world, in which nothing may depend on which contexts share a shard.
    pub(crate) fn ignore_concurrency(&mut self) {
        self.ignores_concurrency = true;
    }

    /// Whether there is nothing to do until a cell changes or a move brings one.
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
            && self.parked.is_empty()
            && self.unexamined.is_empty()
            && self.queues.is_empty()
            && self.strays.is_empty()
    }

    /// How many tasks are under way.
    pub(crate) fn open_count(&self) -> u64 {
        self.entries.len() as u64
    }

    pub(crate) fn parked_count(&self) -> u64 {
        self.parked.len() as u64
    }

    /// How many tasks one caller may have at one context now, if all together may take so much memory.
    #[inline]
    pub(crate) fn share_of_a_caller(&self, capacity_bytes: usize) -> u64 {
        let (all, capacity) = (self.open_count() + self.parked_count(), (capacity_bytes / BYTES_PER_TASK) as u64);
        fair_share(u64::MAX, limits::MIN_TASKS, all, capacity)
    }

    pub(crate) fn awaits_move(&self) -> bool {
        !self.arriving.is_empty() || !self.early_results.is_empty()
    }

    pub(super) fn postponed(&self) -> &Postponed<TaskRef> {
        &self.postponed
    }

    /// When the next pause ends.
    pub(crate) fn deadline(&self) -> Moment {
        self.pauses.first().map_or(Moment::NEVER, |(until, _)| *until).min(self.postponed.deadline())
    }

    /// Whether a move of `subtree` to this shard may bring tasks.
    pub(crate) fn are_arriving_in(&self, subtree: &Subtree) -> bool {
        self.unexamined.iter().chain(&self.arriving).any(|context| subtree.covers(context.as_str()))
    }

    /// None while it does not know all of the shard's tasks.
    pub(crate) fn list(
        &self,
        state: &mut State,
        subtree: &Path,
        after: Option<&TaskRef>,
        limit: usize,
    ) -> Option<TaskListing> {
        let mut unknown = self.unexamined.iter().chain(&self.arriving);
        if unknown.any(|context| subtree.contains(context) && state.map.owns(context)) {
            return None;
        }
        let arrivals = Some(state.reign.wrapping_add(self.parked_arrivals.latest_in(subtree)));
        Some(TaskListing { arrivals, ..listing::list(&self.parked, state, subtree, after, limit) })
    }

    /// An event has changed the cell of a task. All of that event's writes are in the page already.
    pub(super) fn note_change(&mut self, core: &mut Core, slot: Slot, key: TaskKey, is_new: bool) {
        let state = &mut *core.state;
        let task = TaskRef { context: state.pages[slot].path.clone(), key };
        if task_keys(&state.pages[slot].cells).next().is_none() {
            unindex(&task.context, &mut state.log);
        } else if is_new {
            index(&task.context, &mut state.log);
        }
        let stored = StoredTask::find(state.records(slot), key);
        if let Some(StoredTask { kind, parked: Some(why), .. }) = stored
            && core.now.moment >= self.next_warning
        {
            self.next_warning = core.now.moment + WARNING_INTERVAL;
            tracing::warn!(id = %task, kind, why, "a task is parked; `loom tasks` lists all that are");
        }
        self.follow_cell(core, slot, task);
    }

    /// A move is bringing a task of this context.
    pub(super) fn note_moved_in(&mut self, context: &Path, log: &mut Log) {
        // The index is written each time, since a move that failed may have left the context among the arriving.
        index(context, log);
        self.forget_context(context);
        self.arriving.insert(context.clone());
    }

    /// Does a turn's share of finding tasks and of starting tries. Returns whether there is more to do at once.
    pub(crate) fn advance(&mut self, core: &mut Core, spec_of: impl Fn(&str) -> Option<TaskSpec>) -> bool {
        self.forget_departed(&core.state);
        let slice = core.time_slice(SLICE);
        for _ in (0..PER_TURN).take_while(|_| !slice.is_over()) {
            let Some(context) = self.unexamined.pop_first() else { break };
            self.examine(core, context);
        }
        for _ in (0..PER_TURN).take_while(|_| !slice.is_over()) {
            let Some(stray) = self.strays.pop_front() else { break };
            self.follow_stray(core, stray);
        }
        for _ in 0..PER_TURN {
            let Some((_, task)) = self.pauses.first().filter(|(until, _)| *until <= core.now.moment) else { break };
            self.set_stage(&task.clone(), Stage::Ready);
        }
        let mut has_more = !self.unexamined.is_empty() || !self.strays.is_empty();
        for kind in Vec::from_iter(self.queues.keys().filter(|_| !self.are_held).cloned()) {
            has_more |= self.start_tries(core, &kind, spec_of(&kind));
        }
        self.queues.retain(|_, queue| !queue.is_idle());
        has_more || self.deadline() <= core.now.moment
    }

    /// Looks again at the contexts that were arriving, once their moves have ended, and at the results that wait.
    pub(super) fn tick(&mut self, state: &State) {
        self.strays.extend(std::mem::take(&mut self.early_results).into_values());
        self.unexamined.extend(self.arriving.extract_if(.., |context| state.arriving_by(context).is_none()));
    }

    /// The next step to run. If its event is rejected or postponed, this part must be told.
    pub(crate) fn take_step(&mut self, state: &State) -> Option<(TaskRef, TaskStep)> {
        let committed = self.recorded.pop_front_if(|(batch, _)| *batch <= state.log.committed);
        committed.map(|(_, task)| (task, TaskStep::Finish)).or_else(|| self.steps.pop_front())
    }

    pub(crate) fn handle_try_ending(&mut self, core: &mut Core, id: &TryId, ending: TryEnding) {
        let task = &id.task;
        let ending = match ending {
            TryEnding::Finished(result) if result.len() <= limits::TASK_BYTES => {
                return self.send_after(core.now.moment, task.clone(), id.context, result);
            }
            ending => ending,
        };
        // The task may have left since, and even have come back.
        let Some(entry) = self.entries.get_mut(task) else { return };
        let Stage::Running(Running { number, backoff, since, deadline_ms, .. }) = entry.stage else { return };
        if number != id.number {
            return;
        }
        match ending {
            TryEnding::Finished(_) => {
                self.queue_step(task, TaskStep::Park("its result passed the limit TASK_BYTES".into()));
            }
            TryEnding::GaveUp(why) => {
                core.counts.task_failures += 1;
                self.queue_step(task, TaskStep::Park(format!("it gave up: {why}")));
            }
            TryEnding::Unable(why) => {
                let kind = entry.kind.clone();
                self.await_other_build(core, task, &kind, why);
            }
            TryEnding::Failed { why, min_pause } => {
                core.counts.task_failures += 1;
                let pause = pause_after(task.key, entry.failures, backoff).max(min_pause);
                let time_left = Duration::from_millis(since.left_ms(deadline_ms, core.dates()));
                entry.failures = entry.failures.saturating_add(1);
                entry.last_failure = why[..why.floor_char_boundary(FAILURE_BYTES)].into();
                if pause < time_left {
                    self.set_stage(task, Stage::Paused(core.now.moment + pause));
                    if !min_pause.is_zero() {
                        // Both the pause and the time are rounded up.
                        let ms = min_pause.as_micros().div_ceil(1000) as u64;
                        let pause = Pause { until_ms: core.latest_ms().saturating_add(ms + 1), ms };
                        self.steps.push_back((task.clone(), TaskStep::Pause(pause)));
                    }
                } else {
                    self.park_at_deadline(task);
                }
            }
        }
    }

    /// The event of a step has changed nothing.
    pub(crate) fn handle_rejection(&mut self, task: &TaskRef, step: &TaskStep, code: &str, message: &str) {
        let why = match step {
            TaskStep::Record(..) => format!("its result could not be stored: {message}"),
            TaskStep::Finish => format!("its result was rejected with {code}: {message}"),
            TaskStep::Park(_) | TaskStep::Pause(_) => unreachable!("these run no handler, and are held to no limit"),
        };
        if self.entries.contains_key(task) {
            self.queue_step(task, TaskStep::Park(why));
        }
    }

    /// This build can't run the task, or its handler.
    pub(crate) fn postpone(&mut self, now: Moment, task: &TaskRef, method: String, reason: String) {
        if self.entries.contains_key(task) {
            self.set_stage(task, Stage::Postponed);
            self.postponed.add(now, task.clone(), task.context.clone(), method, reason);
        }
    }

    fn await_other_build(&mut self, core: &Core, task: &TaskRef, kind: &str, why: String) {
        if core.expects_other_build() {
            self.postpone(core.now.moment, task, kind.into(), why);
        } else {
            self.queue_step(task, TaskStep::Park(why));
        }
    }

    pub(super) fn resume_postponed(&mut self, core: &Core) -> bool {
        for task in self.postponed.take_due(core) {
            if self.entries.get(&task).is_some_and(|entry| matches!(entry.stage, Stage::Postponed)) {
                self.schedule(&core.state, &task);
            }
        }
        core.now.moment >= self.postponed.deadline()
    }

    fn examine(&mut self, core: &mut Core, context: Path) {
        let state = &mut *core.state;
        if state.arriving_by(&context).is_some() {
            self.arriving.insert(context);
            return;
        }
        let Some(slot) = state.open(&context) else { return unindex(&context, &mut state.log) };
        let keys = Vec::from_iter(task_keys(&state.pages[slot].cells));
        if keys.is_empty() {
            unindex(&context, &mut state.log);
        }
        for key in keys {
            self.follow_cell(core, slot, TaskRef { context: context.clone(), key });
        }
    }

    /// Makes what is known of a task agree with its cell.
    fn follow_cell(&mut self, core: &Core, slot: Slot, task: TaskRef) {
        let state = &*core.state;
        let stored = StoredTask::find(state.records(slot), task.key);
        if self.entries.get(&task).is_some_and(|entry| Some(entry.need) == stored.as_ref().map(StoredTask::need)) {
            return;
        }
        let has_arrived = !self.entries.contains_key(&task);
        self.forget(&task);
        let Some(stored) = stored else { return };
        if stored.is_parked() {
            if has_arrived {
                self.parked_arrivals.note(&task.context);
            }
            self.parked.insert(task);
        } else {
            let (kind, need, ordinal) = (stored.kind.into(), stored.need(), stored.ordinal);
            let entry = Entry { kind, need, ordinal, stage: Stage::Stepping, failures: 0, last_failure: String::new() };
            self.entries.insert(task.clone(), entry);
            self.schedule(state, &task);
            let left_ms = stored.pause.map_or(0, |it| it.until_ms.saturating_sub(core.earliest_ms()).min(it.ms));
            if left_ms > 0 && matches!(self.entries[&task].stage, Stage::Ready) {
                self.set_stage(&task, Stage::Paused(core.now.moment + Duration::from_millis(left_ms)));
            }
        }
    }

    fn schedule(&mut self, state: &State, task: &TaskRef) {
        if self.entries[task].need == Need::Result {
            match self.early_results.remove(task) {
                Some(early) => {
                    self.queue_step(task, TaskStep::Record(early.found.addressee.id(), early.found.result.into_vec()))
                }
                None => self.set_stage(task, Stage::Ready),
            }
        } else {
            // An empty batch may never be sealed.
            self.recorded.push_back((state.log.open() - u64::from(state.log.bytes() == 0), task.clone()));
            self.set_stage(task, Stage::Stepping);
        }
    }

    /// Returns whether it stopped only because the turn must end.
    fn start_tries(&mut self, core: &mut Core, kind: &str, spec: Option<TaskSpec>) -> bool {
        let concurrency = spec.filter(|_| !self.ignores_concurrency).map_or(usize::MAX, |spec| spec.concurrency);
        let slice = core.time_slice(SLICE);
        for _ in (0..PER_TURN).take_while(|_| !slice.is_over()) {
            let Some(task) = self.queues.get_mut(kind).and_then(|queue| queue.next(concurrency)) else { return false };
            match spec {
                Some(spec) => self.start_try(core, task, spec),
                None => self.await_other_build(core, &task, kind, "this build has no such task".into()),
            }
        }
        true
    }

    fn start_try(&mut self, core: &mut Core, task: TaskRef, spec: TaskSpec) {
        let slot = core.state.open(&task.context);
        // The cell is missing only if its page could not be read.
        let Some(stored) = slot.and_then(|slot| StoredTask::find(core.state.records(slot), task.key)) else {
            return self.forget(&task);
        };
        let (since, deadline_ms) = (stored.since(), spec.deadline.as_millis().try_into().unwrap_or(u64::MAX));
        if since.left_ms(deadline_ms, core.dates()) == 0 {
            return self.park_at_deadline(&task);
        }
        if let Some(unknown_members) = core.builds.unknown_in_task(&task.context, spec.name)
            && let Some(lost) = (spec.recode)(stored.input).and_then(|knows| unknown_members.lost(stored.input, &knows))
        {
            let why = format!("its input has `{lost}`, which this build does not know");
            return self.await_other_build(core, &task, spec.name, why);
        }
        let (input, number, interest) = (stored.input.to_vec(), core.random.next_u64(), Arc::new(()));
        let journey = slot.and_then(|slot| Journey::of_resident(core.state.records(slot), &task.context));
        let id = TryId { task: task.clone(), number, context: journey.map(|journey| journey.id) };
        let order = TaskTry { id, spec, input, ordinal: stored.ordinal, interest: Arc::downgrade(&interest) };
        #[cfg(feature = "planted")]
        if crate::planted::is_planted(crate::planted::Bug::EarlyTask) {
            core.outbox.ready().push(crate::message::Outgoing::Task(Box::new(order.clone())));
        }
        // The outside must not hear of a task before the event that started it is safe.
        core.outbox.try_task_after_commit(order);
        let running = Running { number, backoff: spec.backoff, since, deadline_ms, _interest: interest };
        self.set_stage(&task, Stage::Running(running));
    }

    fn park_at_deadline(&mut self, task: &TaskRef) {
        let why = match self.entries[task].last_failure.as_str() {
            "" => "it had no result by its deadline".into(),
            failure => format!("its deadline left no time for another try; the last one failed: {failure}"),
        };
        self.queue_step(task, TaskStep::Park(why));
    }

    fn queue_step(&mut self, task: &TaskRef, step: TaskStep) {
        self.set_stage(task, Stage::Stepping);
        self.steps.push_back((task.clone(), step));
    }

    /// The only place where a stage changes, so that the queues and the pauses keep in step.
    fn set_stage(&mut self, task: &TaskRef, stage: Stage) {
        let entry = self.entries.get_mut(task).expect("only a known task has a stage");
        let queue = self.queues.entry(entry.kind.clone()).or_default();
        match std::mem::replace(&mut entry.stage, stage) {
            Stage::Ready => queue.remove(task, entry.ordinal),
            Stage::Running(_) => queue.end_try(),
            Stage::Paused(until) => assert!(self.pauses.remove(&(until, task.clone())), "every pause is indexed"),
            Stage::Stepping | Stage::Postponed => {}
        }
        match entry.stage {
            Stage::Ready => queue.push(task, entry.ordinal),
            Stage::Running(_) => queue.begin_try(),
            Stage::Paused(until) => assert!(self.pauses.insert((until, task.clone())), "a task has one pause"),
            Stage::Stepping | Stage::Postponed => {}
        }
    }

    fn forget(&mut self, task: &TaskRef) {
        if self.entries.contains_key(task) {
            self.set_stage(task, Stage::Stepping);
            self.entries.remove(task);
        }
        self.parked.remove(task);
    }

    fn forget_context(&mut self, context: &Path) {
        let with_key = |byte| TaskRef { context: context.clone(), key: TaskKey([byte; 16]) };
        let range = with_key(0)..=with_key(u8::MAX);
        let known = self.entries.range(range.clone()).map(|(task, _)| task).chain(self.parked.range(range));
        for task in Vec::from_iter(known.cloned()) {
            self.forget(&task);
        }
    }

    /// Forgets the tasks of contexts that have moved to another shard. Examining those clears them from the index.
    pub(crate) fn forget_departed(&mut self, state: &State) {
        if std::mem::replace(&mut self.map_version, state.map.version) == state.map.version {
            return;
        }
        let departed = self.entries.keys().chain(&self.parked).filter(|task| !state.map.owns(&task.context));
        for task in Vec::from_iter(departed.cloned()) {
            self.forget(&task);
            self.unexamined.insert(task.context);
        }
    }
}

/// The pause after a try that `earlier` failures went before. The key spreads it over its upper half, so that tasks
/// which failed together don't come back together.
fn pause_after(key: TaskKey, earlier: u32, backoff: Duration) -> Duration {
    let longest = backoff.saturating_mul(1 << earlier.min(MAX_DOUBLINGS));
    let thousandths = 500 + Random(stable_hash(&key.0) ^ u64::from(earlier)).below(501) as u32;
    longest / 1000 * thousandths
}

fn index(context: &Path, log: &mut Log) {
    log.write_table(TASK_INDEX_PAGE, Write::Put(context.as_str().as_bytes(), &[]));
}

fn unindex(context: &Path, log: &mut Log) {
    log.write_table(TASK_INDEX_PAGE, Write::Remove(context.as_str().as_bytes()));
}
