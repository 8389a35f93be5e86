//! One run of a handler, from its start to its end or its suspension.
//!
//! A run never waits. When it meets a lock, or needs an answer from another shard, it unwinds and its draft is
//! undone. The job is run again later, and then finds the answers that have come. Only the run that gets to the end
//! counts, and it happens in one instant, so what it reads on this shard needs no lock.

mod calls;
mod draws;
mod memo;
mod restore;
mod scope;
mod sequence;
mod tree;
mod used;

use std::cell::RefCell;
use std::ops::{Deref, DerefMut};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;

use loom_pages::Cells;
use loom_protocol::backup::RESTORE;
use loom_protocol::{Path, Payload, Rejection, Role};

pub use calls::CallKind;
use draws::Draws;
pub(crate) use memo::{Calls, Round};
pub use scope::{Reach, Scope};
use sequence::Sequence;
pub use tree::Parcel;
use used::Used;

use crate::events::{Job, Origin};
use crate::state::layout::RECORD_POINTER;
use crate::state::{Access, Blocker, Holder, Kind, Slot, State, Stops, Usage};
use crate::{Application, Errand, Failure, Mode, Spent, limits};

/// A box that is handed to the [`Run`] while a handler runs, and back afterwards. Authors' types can then keep
/// scopes without lifetimes, and the rest of the engine needs no `RefCell`.
pub(crate) struct Lent<T>(Option<Box<T>>);

impl<T> Lent<T> {
    pub(crate) fn new(value: T) -> Self {
        Self(Some(Box::new(value)))
    }
}

impl<T> Default for Lent<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T> Deref for Lent<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        self.0.as_ref().expect("a context was used outside its event")
    }
}

impl<T> DerefMut for Lent<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        self.0.as_mut().expect("a context was used outside its event")
    }
}

/// How a run ended.
pub(crate) enum Ending {
    /// The draft holds its effects, which after a failure are none of the handler's.
    Finished(Result<Vec<u8>, Failure>),
    /// It needs the answers to its calls, or for this blocker to go, or both.
    Suspended(Option<Blocker>),
    /// It reads many contexts across shards, and so should read a snapshot.
    Wide,
}

/// Why a run is unwinding.
enum Interrupt {
    Blocked(Blocker),
    Waiting,
    /// The job has learnt that it must run differently.
    Again,
    Wide,
    Failed(Failure),
}

/// What a run did besides its draft.
#[derive(Default)]
pub(crate) struct Trace {
    /// Kept only for jobs that may need locks or claims; otherwise just the access that was blocked.
    pub(crate) accesses: Vec<(Slot, Access)>,
    pub(crate) used: Used,
    pub(crate) draws: Draws,
    pub(crate) spent: Spent,
    pub(crate) read_only: bool,
    /// Whether it called many contexts on other shards at once.
    pub(crate) wide: bool,
}

/// What scopes share.
#[derive(Default)]
struct Run {
    state: Lent<State>,
    job: Lent<Job>,
    trace: Trace,
    interrupt: Option<Interrupt>,
    tracked: bool,
    /// Some call has no final answer yet, so this run can't be the one that counts.
    incomplete: bool,
    /// The handler has been told that a context exists, and that is only a guess.
    has_guessed: bool,
    at_once_depth: u32,
    sequence: Sequence,
    /// The page of the latest write, unless a call has begun or ended since.
    last_written: Option<Slot>,
    /// Where the handler's own effects start in the draft.
    floor: usize,
}

/// Runs handlers.
pub(crate) struct Runner {
    run: Rc<RefCell<Run>>,
    pub(crate) trace: Trace,
}

/// What the runner needs to call an application safely.
pub(crate) struct Handlers<'a> {
    pub(crate) application: &'a dyn Application,
    /// A watchdog found that this call never returns.
    pub(crate) guilty: bool,
}

pub(crate) fn handler_failed(message: impl Into<String>) -> Failure {
    Failure::Rejected(Rejection::new("handler_failed", message))
}

impl Runner {
    pub(crate) fn new() -> Self {
        Self { run: Rc::default(), trace: Trace::default() }
    }

    /// Runs `job`, whose home is `slot`. What is in the draft already stays there.
    pub(crate) fn run(
        &mut self,
        state: &mut Lent<State>,
        job: &mut Lent<Job>,
        slot: Slot,
        with: &Handlers<'_>,
    ) -> Ending {
        let (method, encoding) = (job.method.clone(), job.args.encoding);
        let args = Payload { encoding, bytes: std::mem::take(&mut job.args.bytes) };
        let start = state.draft.mark();
        let ending = loop {
            let scope = Scope::new(&self.run, job.home.is_none().then_some(slot));
            self.exchange(state, job);
            self.run.borrow_mut().reset(start);
            let result = catch_unwind(AssertUnwindSafe(|| dispatch(scope, &method, &args, with)));
            let ending = self.run.borrow_mut().conclude(result, start);
            self.exchange(state, job);
            if let Some(ending) = ending {
                break ending;
            }
        };
        job.args = args;
        ending
    }

    fn exchange(&mut self, state: &mut Lent<State>, job: &mut Lent<Job>) {
        let run = &mut *self.run.borrow_mut();
        std::mem::swap(&mut run.state, state);
        std::mem::swap(&mut run.job, job);
        std::mem::swap(&mut run.trace, &mut self.trace);
    }
}

fn dispatch(scope: Scope, method: &str, args: &Payload, with: &Handlers<'_>) -> Result<Vec<u8>, Failure> {
    enum Task {
        Invoke,
        BuiltIn,
        Restore,
        Timer(String),
        Report(Box<crate::Undelivered>),
        Errand { inspect: bool },
    }
    let restores = method.starts_with(RESTORE) && scope.caller().role == Role::Operator;
    let task = match &scope.run().job.origin {
        Origin::Call(_) if restores => Task::Restore,
        Origin::Branch(_) if method.starts_with(tree::BUILT_IN) => Task::BuiltIn,
        Origin::Call(_) | Origin::Branch(_) => Task::Invoke,
        Origin::Timer(hint) => Task::Timer(hint.name.clone()),
        Origin::Report { undelivered, .. } => Task::Report(undelivered.clone()),
        Origin::Errand { errand, .. } => Task::Errand { inspect: **errand == Errand::Inspect },
    };
    scope.check_receiver().map_err(Failure::Rejected)?;
    if let Task::Timer(name) = &task {
        // The timer is spent even if its handler fails, unless the run is postponed.
        if !scope.spend_timer(name) {
            return Ok(Vec::new());
        }
        let mut run = scope.run();
        run.floor = run.state.draft.mark();
    }
    match task {
        _ if with.guilty => Err(Failure::Unable("the handler did not return when this call was last run".into())),
        Task::Invoke | Task::Timer(_) => with.application.invoke(scope, method, args),
        Task::Restore => scope.restore(method, args).map_err(Failure::Rejected),
        Task::BuiltIn => Ok(scope.built_in(method, &args.bytes)),
        Task::Report(undelivered) => with.application.report(scope, &undelivered).map(|()| Vec::new()),
        Task::Errand { inspect } => {
            scope.begin(true);
            Ok(if inspect { with.application.inspect(scope).into_bytes() } else { b"{}".to_vec() })
        }
    }
}

impl Run {
    fn reset(&mut self, floor: usize) {
        self.trace.accesses.clear();
        self.trace.used.clear();
        self.trace.read_only = self.job.read_only;
        self.trace.wide = false;
        self.tracked = self.job.mode == Mode::Real && (self.job.has_waited || self.job.is_branch());
        self.trace.spent = Spent::default();
        self.trace.draws.reset(match &self.job.origin {
            Origin::Branch(branch) => &branch.draws,
            _ => &[],
        });
        self.job.calls.begin_run();
        self.sequence.reset(&self.job.to);
        self.interrupt = None;
        self.incomplete = false;
        self.has_guessed = false;
        self.at_once_depth = 0;
        self.last_written = None;
        self.floor = floor;
    }

    /// None if the job must be run again at once.
    fn conclude(&mut self, result: std::thread::Result<Result<Vec<u8>, Failure>>, start: usize) -> Option<Ending> {
        self.trace.spent.calls_in_sequence = self.sequence.longest();
        let ending = match (self.interrupt.take(), result) {
            (Some(Interrupt::Again), _) => None,
            (Some(Interrupt::Wide), _) => Some(Ending::Wide),
            (Some(Interrupt::Blocked(blocker)), _) => Some(Ending::Suspended(Some(blocker))),
            (Some(Interrupt::Waiting), _) => Some(Ending::Suspended(None)),
            _ if self.incomplete => Some(Ending::Suspended(None)),
            (Some(Interrupt::Failed(failure)), _) => Some(Ending::Finished(Err(failure))),
            (None, Ok(Ok(result))) if result.len() > limits::EVENT_BYTES && !self.job.is_branch() => {
                Some(Ending::Finished(Err(handler_failed("the result passed the limit EVENT_BYTES"))))
            }
            (None, Ok(result)) => Some(Ending::Finished(result)),
            (None, Err(panic)) => {
                let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
                Some(Ending::Finished(Err(handler_failed(format!("the handler panicked: {}", text.unwrap_or("?"))))))
            }
        };
        match ending {
            Some(Ending::Finished(Ok(_))) => {}
            Some(Ending::Finished(Err(_))) => {
                self.state.roll_back(self.floor);
                self.trace.used.undo_from(0);
            }
            _ => self.state.roll_back(start),
        }
        ending
    }

    /// Ends the run. The first reason stands, so a handler that catches the unwinding gains nothing by it.
    #[cold]
    fn interrupt(&mut self, why: Interrupt) -> ! {
        self.interrupt.get_or_insert(why);
        resume_unwind(Box::new(()))
    }

    #[cold]
    fn fail(&mut self, message: String) -> ! {
        self.interrupt(Interrupt::Failed(handler_failed(message)))
    }

    #[inline]
    fn check_limit(&mut self, within: bool, limit: &str) {
        if !within {
            self.fail(format!("passed the limit {limit}"));
        }
    }

    /// Counts a step whose key or path has so many bytes.
    #[inline]
    fn count_step(&mut self, bytes: usize) {
        self.trace.spent.steps += 1 + bytes / limits::BYTES_PER_STEP;
        self.check_limit(self.trace.spent.steps < limits::EVENT_STEPS as usize, "EVENT_STEPS");
    }

    /// Counts bytes that the event writes, or that must fit an entry or a packet for some other reason.
    #[inline]
    fn charge(&mut self, bytes: usize) {
        self.trace.spent.written_bytes += bytes;
        self.check_limit(self.trace.spent.written_bytes <= limits::EVENT_BYTES, "EVENT_BYTES");
    }

    /// Counts the bytes of a call's arguments or result.
    #[inline]
    fn carry(&mut self, bytes: usize) {
        self.trace.spent.call_bytes = self.trace.spent.call_bytes.saturating_add(bytes);
        self.check_limit(self.trace.spent.call_bytes <= limits::CALL_BYTES, "CALL_BYTES");
    }

    /// Checks the limits after what another shard has spent was added.
    fn check_spending(&mut self) {
        self.check_limit(self.trace.spent.steps < limits::EVENT_STEPS as usize, "EVENT_STEPS");
        self.charge(0);
        self.carry(0);
    }

    /// The page of a context beneath the job's target, unless it must be reached by a call.
    #[inline]
    fn enter(&mut self, path: &Path) -> Result<Slot, Path> {
        if let Some(barrier) = self.state.frozen_by(path.as_str()) {
            self.interrupt(Interrupt::Blocked(Blocker::Barrier(barrier)));
        }
        let slot =
            if self.job.detours.iter().any(|detour| detour.contains(path)) { None } else { self.state.open(path) };
        slot.inspect(|&slot| self.state.prefetch(slot)).ok_or_else(|| path.clone())
    }

    /// Notes an access, or suspends the run if it must wait.
    #[inline]
    fn access(&mut self, slot: Slot, key: &[u8], usage: Usage) {
        self.count_step(key.len());
        if self.tracked || !self.state.pages[slot].locks.is_empty() || !self.state.barriers.is_empty() {
            self.access_contended(slot, key, usage);
        }
    }

    fn access_contended(&mut self, slot: Slot, key: &[u8], usage: Usage) {
        let blocker = self.blocker(slot, key, usage);
        if self.tracked || blocker.is_some() {
            self.trace.accesses.push((slot, Access { key: key.into(), usage }));
        }
        if let Some(blocker) = blocker {
            self.interrupt(Interrupt::Blocked(blocker));
        }
    }

    fn blocker(&self, slot: Slot, key: &[u8], usage: Usage) -> Option<Blocker> {
        let (job, page) = (&*self.job, &self.state.pages[slot]);
        if matches!(job.mode, Mode::Snapshot(_)) {
            return None;
        }
        let real = job.mode == Mode::Real;
        let makes_intent = real && job.is_branch();
        let barrier = self.state.barriers.iter().find(|barrier| {
            let stopped = match barrier.stops {
                Stops::NewIntents => makes_intent && !job.has_intent_here && barrier.age < job.age,
                Stops::Writes => real && !usage.is_read(),
                Stops::Everything => true,
            };
            stopped && barrier.piece.covers(page.path.as_str())
        });
        barrier.map(|barrier| Blocker::Barrier(barrier.owner)).or_else(|| {
            // The newest lock is likely to be the last to go, so waiting for it saves runs.
            page.locks.conflicting(key, usage).find_map(|holder| {
                match holder {
                    Holder::Intent { attempt, number } => {
                        // A trial has no place in the queue, so it would starve if it waited for later intents too.
                        let counts = Some(attempt) != job.attempt && (real || number < job.began);
                        counts.then_some(Blocker::Intent(attempt))
                    }
                    Holder::Claim { job: other, age, firm, .. } => {
                        let would_spoil = firm && real && !usage.is_read();
                        (age < job.age && (makes_intent || would_spoil)).then_some(Blocker::Claim(other))
                    }
                }
            })
        })
    }

    /// The cells of a page, for a read of `key`.
    #[inline]
    fn read(&mut self, slot: Slot, key: &[u8], usage: Usage) -> &Cells {
        self.access(slot, key, usage);
        match (self.job.mode, self.job.attempt) {
            (Mode::Snapshot(_), Some(attempt)) => self.state.cells_at_cut(attempt, slot),
            _ => &self.state.pages[slot].cells,
        }
    }

    #[inline]
    fn write(&mut self, slot: Slot, kind: Kind, key: &[u8], value: &[u8]) {
        if self.trace.read_only {
            self.fail("a read-only event tried to change something".into());
        }
        let usage = match kind {
            Kind::Put | Kind::Remove | Kind::Emit | Kind::Send | Kind::End => Usage::Write,
            Kind::Clear | Kind::Fill => Usage::WriteAll,
            Kind::Add => Usage::Add,
        };
        self.access(slot, key, usage);
        let before = self.state.pages[slot].cells.bytes();
        self.state.apply(slot, kind, key, value);
        let cells = &self.state.pages[slot].cells;
        // The page's retry records come after its state, and don't count: they are not the handler's doing.
        let fits = cells.bytes() <= before.max(limits::STATE_BYTES)
            || cells.bytes_before(RECORD_POINTER) <= limits::STATE_BYTES;
        self.check_limit(fits, "STATE_BYTES");
        // A batch names the page anew whenever its writes turn to another.
        let turns = self.last_written.replace(slot) != Some(slot);
        let path_bytes = if turns { self.state.pages[slot].path.as_str().len() } else { 0 };
        self.charge(path_bytes + key.len() + value.len());
    }

    /// What is logged when the timer in this cell joins or leaves the agenda.
    fn hint_bytes(&self, slot: Slot, key: &[u8]) -> usize {
        size_of::<u64>() + self.state.pages[slot].path.as_str().len() + key.len()
    }
}
