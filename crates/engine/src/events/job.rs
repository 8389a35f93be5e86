//! Jobs, and the table of those that are waiting.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use compact_str::CompactString;
use loom_protocol::{Path, Payload};
use loom_units::{HashMap, Moment, Random, ShardId};
use smallvec::SmallVec;

use crate::run::{Calls, Lent};
use crate::spanning::Cut;
use crate::state::layout::Key;
use crate::state::{Access, Blocker, Holder, Slot};
use crate::upkeep::{Hint, Journey};
use crate::{
    Address, Age, AttemptId, CallRef, DrawCounts, Engine, Errand, EventFacts, IntentRef, Mode, Predecessor, Undelivered,
};

/// A method to run on this shard: a whole event, or a branch of one that runs elsewhere. Most finish in their first
/// run, and never enter the table.
pub(crate) struct Job {
    pub(crate) id: u64,
    pub(crate) origin: Origin,
    pub(crate) facts: EventFacts,
    pub(crate) to: Path,
    pub(crate) home: Option<Path>,
    pub(crate) method: CompactString,
    pub(crate) args: Payload,
    pub(crate) age: Age,
    pub(crate) arrived: Moment,
    /// This shard's clock when the job last started afresh.
    pub(crate) began: u64,
    /// When it is dropped, because whoever asked for it has stopped waiting.
    pub(crate) expires: Moment,

    pub(crate) attempt: Option<AttemptId>,
    pub(crate) mode: Mode,
    pub(crate) read_only: bool,
    pub(crate) calls: Calls,
    /// Subtrees that it reaches only by calls, even where this shard owns them.
    pub(crate) detours: Vec<Path>,
    pub(crate) cut: Option<Box<Cut>>,
    /// When a real attempt gives up, if it holds anything; or a trial repeats its calls.
    pub(crate) deadline: Moment,
    /// How many of the event's attempts ran out of time.
    pub(crate) timeouts: u32,
    pub(crate) attempt_began: Moment,
    pub(crate) is_wide: bool,
    pub(crate) has_intent_here: bool,

    pub(crate) has_waited: bool,
    pub(crate) blocked: Option<(Blocker, Moment)>,
    pub(crate) claims: Vec<(Slot, Access, Holder)>,
    /// How often it has had to wait without claims, because the holder was taking too long.
    pub(crate) lapses: u32,
    /// What it read here changed while it waited for another shard, so from now on it protects its reads.
    pub(crate) firm: bool,
    /// Whether it counts against its home's limit of attempts.
    pub(crate) counted_attempt: bool,
    pub(super) woken: bool,
}

pub(crate) enum Origin {
    Call(CallOrigin),
    Branch(BranchOrigin),
    Timer(Hint),
    /// The follow-up in the outbox cell `key` was rejected, and its sender is to be told.
    Report {
        key: Key,
        undelivered: Box<Undelivered>,
    },
    Errand {
        asker: Asker,
        errand: Box<Errand>,
    },
}

#[derive(Clone, Copy)]
pub(crate) struct Asker {
    pub(crate) from: Address,
    pub(crate) ticket: u64,
}

pub(crate) struct CallOrigin {
    /// Everyone who sent a copy of the call while it was open.
    pub(crate) askers: SmallVec<[Asker; 1]>,
    /// The key of the client's retry records.
    pub(crate) client: Key,
    pub(crate) seq: u64,
    pub(crate) at: u64,
    pub(crate) ack: u64,
    /// Until it has been seen to have taken effect.
    pub(crate) after: Option<Predecessor>,
    /// For a follow-up that has been redirected: the context that it is after.
    pub(crate) sought: Option<Journey>,
}

pub(crate) struct BranchOrigin {
    pub(crate) from: ShardId,
    pub(crate) call: CallRef,
    pub(crate) earlier: Vec<IntentRef>,
    pub(crate) draws: DrawCounts,
    pub(crate) wants_provisional: bool,
}

impl Job {
    pub(crate) fn home(&self) -> &Path {
        self.home.as_ref().unwrap_or(&self.to)
    }

    pub(crate) fn is_branch(&self) -> bool {
        matches!(self.origin, Origin::Branch(_))
    }
}

impl Engine {
    #[inline]
    pub(crate) fn new_job(
        &mut self,
        origin: Origin,
        facts: EventFacts,
        to: Path,
        method: CompactString,
        args: Payload,
    ) -> Lent<Job> {
        self.jobs.last_id = self.jobs.last_id.wrapping_add(1);
        Lent::new(Job {
            id: self.jobs.last_id,
            origin,
            facts,
            to,
            home: None,
            method,
            args,
            age: self.state.tick(),
            arrived: self.now.moment,
            began: self.state.totals.clock,
            expires: Moment::NEVER,
            attempt: None,
            mode: Mode::Real,
            read_only: false,
            calls: Calls::default(),
            detours: Vec::new(),
            cut: None,
            deadline: Moment::NEVER,
            timeouts: 0,
            attempt_began: self.now.moment,
            is_wide: false,
            has_intent_here: false,
            has_waited: false,
            blocked: None,
            claims: Vec::new(),
            lapses: 0,
            firm: false,
            counted_attempt: false,
            woken: false,
        })
    }

    /// The facts of an event that starts here.
    #[inline]
    pub(crate) fn new_facts(&mut self, caller: loom_protocol::Caller, voice: u64) -> EventFacts {
        EventFacts {
            caller,
            time_ms: self.now.unix_ms,
            maybe_later_ms: self.uncertainty.later_ms,
            seed: self.fixed_seed.unwrap_or_else(|| self.random.next_u64()),
            voice,
            upgrades: false,
        }
    }
}

/// The jobs that are waiting. A job is taken out while it is worked on, but stays in the indexes until it is retired.
pub(crate) struct Jobs {
    pub(crate) parked: HashMap<u64, Lent<Job>>,
    /// By client and `seq`.
    pub(crate) by_event: HashMap<(Key, u64), u64>,
    /// An attempt's own job, if it is coordinated here, and its branches.
    by_attempt: HashMap<AttemptId, Vec<u64>>,
    waiters: HashMap<Blocker, Vec<u64>>,
    woken: VecDeque<u64>,
    /// Woken by the end of their clients' previous events. They hold nothing yet, and can be a long backlog.
    next_in_line: BinaryHeap<Reverse<(Age, u64)>>,
    last_id: u64,
}

impl Jobs {
    /// Ids start anywhere, so that an answer to an earlier leader's job finds none.
    pub(crate) fn new(random: &mut Random) -> Self {
        Self {
            parked: HashMap::default(),
            by_event: HashMap::default(),
            by_attempt: HashMap::default(),
            waiters: HashMap::default(),
            woken: VecDeque::new(),
            next_in_line: BinaryHeap::new(),
            last_id: random.next_u64(),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.parked.is_empty()
    }

    pub(crate) fn any_woken(&self) -> bool {
        !self.woken.is_empty() || !self.next_in_line.is_empty()
    }

    pub(crate) fn put_back(&mut self, job: Lent<Job>) {
        self.parked.insert(job.id, job);
    }

    pub(super) fn wait_for(&mut self, blocker: Blocker, id: u64) {
        self.waiters.entry(blocker).or_default().push(id);
    }

    /// Has everything that waits for `blocker` run again. A needless run does no harm.
    pub(crate) fn wake(&mut self, blocker: Blocker) {
        for id in self.waiters.remove(&blocker).into_iter().flatten() {
            self.wake_job(id);
        }
    }

    pub(crate) fn wake_job(&mut self, id: u64) {
        let Some(job) = self.parked.get_mut(&id).filter(|job| !job.woken) else { return };
        job.woken = true;
        match job.blocked {
            Some((Blocker::Predecessor(_), _)) => self.next_in_line.push(Reverse((job.age, id))),
            _ => self.woken.push_back(id),
        }
    }

    pub(super) fn next_woken(&mut self) -> Option<Lent<Job>> {
        let mut job = std::iter::from_fn(|| self.woken.pop_front()).find_map(|id| self.parked.remove(&id))?;
        job.woken = false;
        Some(job)
    }

    pub(super) fn oldest_next_in_line(&mut self) -> Option<Lent<Job>> {
        let mut ids = std::iter::from_fn(|| self.next_in_line.pop()).map(|Reverse((_, id))| id);
        let mut job = ids.find_map(|id| self.parked.remove(&id))?;
        job.woken = false;
        Some(job)
    }

    pub(crate) fn join_attempt(&mut self, job: &mut Job, attempt: AttemptId) {
        job.attempt = Some(attempt);
        self.by_attempt.entry(attempt).or_default().push(job.id);
    }

    pub(crate) fn leave_attempt(&mut self, job: &mut Job) -> Option<AttemptId> {
        let attempt = job.attempt.take()?;
        let ids = self.by_attempt.entry(attempt).or_default();
        ids.retain(|&id| id != job.id);
        if ids.is_empty() {
            self.by_attempt.remove(&attempt);
        }
        Some(attempt)
    }

    pub(crate) fn of_attempt(&self, attempt: AttemptId) -> impl Iterator<Item = &Job> {
        self.by_attempt.get(&attempt).into_iter().flatten().filter_map(|id| self.parked.get(id)).map(|job| &**job)
    }

    /// The job that coordinates `attempt`, if that is still alive.
    pub(crate) fn coordinator_of(&self, attempt: AttemptId) -> Option<u64> {
        self.of_attempt(attempt).find(|job| !job.is_branch()).map(|job| job.id)
    }
}
