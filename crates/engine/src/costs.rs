//! What each kind of event costs a lane, and at which contexts its time goes.
//!
//! Calls, runs, rejections and logged bytes are counted exactly. Reading the clock twice would take a cheap handler a few percent
//! longer, so time is sampled: each event has one run timed for every [`TIMED_EVERY`] that it takes. Every run of a slow or a rare
//! event is therefore timed, however many quick ones run beside it. See `journal/decisions/cost-by-event.md`.

use std::ops::{AddAssign, Sub};
use std::time::Duration;

use compact_str::CompactString;
use loom_protocol::Path;
use loom_units::{HashMap, Moment, Random};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

const TIMED_EVERY: Duration = Duration::from_micros(100);
/// At least one run in so many is timed, on average.
const MAX_STRIDE: u64 = 64;
/// So many runs of an event are timed in the recent periods, if it has had that many.
const MIN_TIMED_RUNS: u64 = 1024;
/// Rates cover the present period and the one before.
const PERIOD: Duration = Duration::from_secs(3);
/// Events beyond this many are counted together, as [`OTHERS`].
const MAX_EVENTS: usize = 1024;
const OTHERS: &str = "(others)";
/// Stands for every kind that the application lacks, at which a server may call any name.
const UNKNOWN: &str = "(unknown)";
/// Stands for a step of a task or a timer that runs no handler.
const UPKEEP: &str = "(upkeep)";
/// A period that has met so many contexts forgets the cheaper half.
const MAX_CONTEXTS: usize = 4096;
const BUCKETS: usize = 256;

/// One lane's account, which all its engines add to.
pub struct Costs {
    accounts: Vec<Account>,
    /// Places in `accounts`, by [`bucket_of`] their method.
    buckets: Box<[Vec<u16>; BUCKETS]>,
    /// The period before, and the present one.
    periods: [Period; 2],
    /// Apart from the engine's own, so that timing changes no event's seed.
    random: Random,
}

/// What is counted apart.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EventName {
    /// The kind of its target, or `/` for the root.
    pub kind: CompactString,
    /// Its method.
    pub event: CompactString,
    /// What started it.
    pub trigger: Trigger,
}

/// What starts an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Trigger {
    /// A client's call.
    Call,
    /// A client's call that only reads.
    Query,
    /// A timer.
    Timer,
    /// A follow-up, or the report of its rejection.
    FollowUp,
    /// A step or the result of a task.
    Task,
    /// An event on another shard, which calls this context.
    Branch,
}

impl Trigger {
    /// Its name in metrics and answers.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Call => "call",
            Self::Query => "query",
            Self::Timer => "timer",
            Self::FollowUp => "follow_up",
            Self::Task => "task",
            Self::Branch => "branch",
        }
    }
}

/// What some runs of one event have cost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cost {
    /// The events that ran to their end.
    pub calls: u64,
    /// Those of them that were rejected.
    pub rejections: u64,
    /// The runs of the handler, which starts again after each wait for a lock or another shard.
    pub runs: u64,
    /// What the runs added to the log, retry records included.
    pub logged_bytes: u64,
    /// About how long the runs took.
    pub nanos: u64,
}

impl AddAssign for Cost {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.calls += other.calls;
        self.rejections += other.rejections;
        self.runs += other.runs;
        self.logged_bytes += other.logged_bytes;
        self.nanos += other.nanos;
    }
}

impl Sub for Cost {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            calls: self.calls - earlier.calls,
            rejections: self.rejections - earlier.rejections,
            runs: self.runs - earlier.runs,
            logged_bytes: self.logged_bytes - earlier.logged_bytes,
            nanos: self.nanos - earlier.nanos,
        }
    }
}

/// What the events at one context have lately cost, with those at the contexts that stay with it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ContextCost {
    /// Its path.
    pub context: String,
    /// About how many ended each second.
    pub calls_per_s: f32,
    /// About how many seconds they ran each second.
    pub cores: f32,
    /// The event that took most of that.
    pub event: CompactString,
}

/// What a list of costs is sorted by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CostOrder {
    /// The time taken.
    Time,
    /// The number of calls.
    Calls,
    /// The bytes logged, which are known only by event.
    Bytes,
}

impl CostOrder {
    /// Higher for what is listed first.
    pub fn rank(self, cost: &Cost) -> (u64, u64) {
        match self {
            Self::Time => (cost.nanos, cost.calls),
            Self::Calls => (cost.calls, cost.nanos),
            Self::Bytes => (cost.logged_bytes, cost.nanos),
        }
    }
}

struct Account {
    /// With the slash before it, as [`stem_of`] a path ends.
    kind: Box<str>,
    method: Box<str>,
    /// Never [`Trigger::Query`], since only a run shows that.
    trigger: Trigger,
    is_query: bool,
    total: Cost,
    /// The total when each of the periods began.
    marks: [Cost; 2],
    /// How many runs the next timed one stands for, and how many of those are still to come.
    gap: u32,
    runs_left: u32,
}

#[derive(Default)]
struct Period {
    began: Moment,
    contexts: HashMap<CompactString, Shares>,
}

/// One context's part of each account.
type Shares = SmallVec<[Share; 3]>;

#[derive(Clone, Copy)]
struct Share {
    account: u16,
    calls: u32,
    nanos: u64,
}

/// A run that has begun.
#[derive(Clone, Copy)]
pub(crate) struct Ticket {
    account: u16,
    /// How many runs its time stands for, or 0 if it is not timed.
    weight: u32,
}

impl Ticket {
    #[inline]
    pub(crate) fn is_timed(self) -> bool {
        self.weight > 0
    }
}

impl Default for Costs {
    fn default() -> Self {
        Self::new(Moment::default())
    }
}

impl Costs {
    /// An account that begins now.
    pub fn new(now: Moment) -> Self {
        Self {
            accounts: Vec::new(),
            buckets: Box::new(std::array::from_fn(|_| Vec::new())),
            periods: std::array::from_fn(|_| Period { began: now, ..Period::default() }),
            random: Random(0),
        }
    }

    #[cfg(test)]
    fn begin_run(&mut self, to: &Path, method: &str, trigger: Trigger, may_exist: impl FnOnce() -> bool) -> Ticket {
        let account = self.account_of(to, method, trigger, may_exist);
        self.begin_run_at(account)
    }

    /// The place of an event's account, which never changes.
    #[inline]
    pub(crate) fn account_of(
        &mut self,
        to: &Path,
        method: &str,
        trigger: Trigger,
        may_exist: impl FnOnce() -> bool,
    ) -> u16 {
        let stem = stem_of(to);
        let is_it = |&place: &u16| self.accounts[usize::from(place)].is_of(stem, method, trigger);
        self.buckets[bucket_of(method)].iter().copied().find(is_it).unwrap_or_else(|| {
            let kind = to.last().map_or("", |(kind, _)| kind);
            if may_exist() { self.open_account(kind, method, trigger) } else { self.for_unknown_kinds(trigger) }
        })
    }

    /// Begins a run of the event whose account is at this place.
    #[inline(always)]
    pub(crate) fn begin_run_at(&mut self, account: u16) -> Ticket {
        self.accounts[usize::from(account)].ticket(account)
    }

    /// Adds all of a run's cost but its time.
    #[inline]
    pub(crate) fn end_run(&mut self, ticket: Ticket, cost: Cost, is_query: bool) {
        let account = &mut self.accounts[usize::from(ticket.account)];
        account.total += cost;
        account.is_query |= is_query;
    }

    /// Must follow [`Self::end_run`] for a run that is timed.
    pub(crate) fn note_time(&mut self, ticket: Ticket, context: &str, took: Duration, has_ended: bool) {
        let nanos = took.as_nanos() as u64 * u64::from(ticket.weight);
        let account = &mut self.accounts[usize::from(ticket.account)];
        account.total.nanos += nanos;
        // The gaps are random, so that they can't fall in step with contexts that take turns.
        account.gap = 1 + self.random.below(2 * account.stride() - 1) as u32;
        account.runs_left = account.gap;

        let contexts = &mut self.periods[1].contexts;
        if contexts.len() >= MAX_CONTEXTS {
            forget_cheaper_half(contexts);
        }
        let share = Share { account: ticket.account, calls: if has_ended { ticket.weight } else { 0 }, nanos };
        add_share(contexts.entry(context.into()).or_default(), share);
    }

    #[cold]
    fn for_unknown_kinds(&mut self, trigger: Trigger) -> u16 {
        let is_it = |account: &Account| &*account.method == UNKNOWN && account.trigger == trigger;
        let open = self.buckets[bucket_of(UNKNOWN)].iter().find(|&&place| is_it(&self.accounts[usize::from(place)]));
        open.copied().unwrap_or_else(|| self.open_account(UNKNOWN, UNKNOWN, trigger))
    }

    #[cold]
    fn open_account(&mut self, kind: &str, method: &str, trigger: Trigger) -> u16 {
        let place = self.accounts.len();
        if place < MAX_EVENTS {
            self.accounts.push(Account::new(kind, method, trigger));
            self.buckets[bucket_of(method)].push(place as u16);
        } else if place == MAX_EVENTS {
            self.accounts.push(Account::new(OTHERS, OTHERS, trigger));
        }
        place.min(MAX_EVENTS) as u16
    }

    /// Begins a new period if it is time.
    pub fn tick(&mut self, now: Moment) {
        if now - self.periods[1].began >= PERIOD {
            self.periods.swap(0, 1);
            self.periods[1].began = now;
            self.periods[1].contexts.clear();
            self.accounts.iter_mut().for_each(|account| account.marks = [account.marks[1], account.total]);
        }
    }

    /// Each event's cost since the start.
    pub fn totals(&self) -> impl Iterator<Item = (EventName, Cost)> {
        self.accounts.iter().map(|account| (account.name(), account.total))
    }

    /// How far back [`Self::recent`] goes.
    pub fn window(&self, now: Moment) -> Duration {
        (now - self.periods[0].began).max(Duration::from_millis(1))
    }

    /// The cost of each event that has run lately.
    pub fn recent(&self) -> impl Iterator<Item = (EventName, Cost)> {
        self.accounts.iter().map(|account| (account.name(), account.recent())).filter(|(_, cost)| cost.runs > 0)
    }

    /// The `limit` contexts that have lately cost most, of those that are wanted.
    pub fn costliest(
        &self,
        now: Moment,
        order: CostOrder,
        limit: usize,
        is_wanted: impl Fn(&str) -> bool,
    ) -> Vec<ContextCost> {
        let [before, present] = self.periods.each_ref().map(|period| &period.contexts);
        let of_present = present.iter().map(|(context, shares)| (context, [before.get(context), Some(shares)]));
        let only_before = before.iter().filter(|(context, _)| !present.contains_key(*context));
        let mut ranked: Vec<_> = (of_present
            .chain(only_before.map(|(context, shares)| (context, [Some(shares), None]))))
        .map(|(context, shares)| (order.rank(&sum(shares.into_iter().flatten().flatten())), context, shares))
        .collect();
        ranked.sort_unstable_by_key(|&(rank, context, _)| (std::cmp::Reverse(rank), context));

        let seconds = self.window(now).as_secs_f32();
        let wanted = ranked.into_iter().filter(|(_, context, _)| is_wanted(context)).take(limit);
        let described = wanted.map(|(_, context, of_periods)| {
            let mut shares = Shares::new();
            of_periods.into_iter().flatten().flatten().for_each(|&share| add_share(&mut shares, share));
            let (cost, largest) = (sum(&shares), shares.iter().max_by_key(|share| (share.nanos, share.calls)));
            let largest = largest.expect("a context is listed along with its first share");
            ContextCost {
                context: context.to_string(),
                calls_per_s: cost.calls as f32 / seconds,
                cores: cost.nanos as f32 / 1e9 / seconds,
                event: self.accounts[usize::from(largest.account)].name().event,
            }
        });
        described.collect()
    }
}

impl Account {
    fn new(kind: &str, method: &str, trigger: Trigger) -> Self {
        let (total, marks) = Default::default();
        Self {
            kind: format!("/{kind}").into(),
            method: method.into(),
            trigger,
            is_query: false,
            total,
            marks,
            gap: 1,
            runs_left: 1,
        }
    }

    #[inline]
    fn is_of(&self, stem: &[u8], method: &str, trigger: Trigger) -> bool {
        let its_kind = &stem[stem.len().saturating_sub(self.kind.len())..];
        self.trigger == trigger && *self.method == *method && its_kind == self.kind.as_bytes()
    }

    #[inline]
    fn ticket(&mut self, place: u16) -> Ticket {
        self.runs_left -= 1;
        Ticket { account: place, weight: if self.runs_left == 0 { self.gap } else { 0 } }
    }

    fn name(&self) -> EventName {
        let method = self.method.trim_start_matches('^');
        EventName {
            kind: if &*self.kind == "/" { "/" } else { &self.kind[1..] }.into(),
            event: if method.is_empty() { UPKEEP } else { method }.into(),
            trigger: if self.is_query && method != OTHERS { Trigger::Query } else { self.trigger },
        }
    }

    fn recent(&self) -> Cost {
        self.total - self.marks[0]
    }

    /// One run in so many is to be timed.
    fn stride(&self) -> u64 {
        let recent = self.recent();
        let for_its_cost = TIMED_EVERY.as_nanos() as u64 / (recent.nanos / recent.runs.max(1)).max(1);
        for_its_cost.min(recent.runs / MIN_TIMED_RUNS).clamp(1, MAX_STRIDE)
    }
}

/// A path up to the end of its last kind.
#[inline]
fn stem_of(path: &Path) -> &[u8] {
    let bytes = path.as_str().as_bytes();
    &bytes[..bytes.iter().rposition(|&byte| byte == b':').unwrap_or(bytes.len())]
}

/// Authors choose the names, and there are few, so this need not withstand an attack.
#[inline]
fn bucket_of(method: &str) -> usize {
    let byte = |byte: Option<&u8>| usize::from(byte.copied().unwrap_or(0));
    (byte(method.as_bytes().first()) << 3 ^ byte(method.as_bytes().last()) ^ method.len() << 5) % BUCKETS
}

fn add_share(shares: &mut Shares, new: Share) {
    match shares.iter_mut().find(|share| share.account == new.account) {
        Some(share) => (share.calls, share.nanos) = (share.calls.saturating_add(new.calls), share.nanos + new.nanos),
        None => shares.push(new),
    }
}

fn sum<'a>(shares: impl IntoIterator<Item = &'a Share>) -> Cost {
    let mut cost = Cost::default();
    for share in shares {
        cost += Cost { calls: share.calls.into(), nanos: share.nanos, ..Cost::default() };
    }
    cost
}

#[cold]
fn forget_cheaper_half(contexts: &mut HashMap<CompactString, Shares>) {
    let rank = |shares: &Shares| CostOrder::Time.rank(&sum(shares));
    let mut ranks: Vec<_> = contexts.values().map(rank).collect();
    let median = *ranks.select_nth_unstable(contexts.len() / 2).1;
    contexts.retain(|_, shares| rank(shares) > median);
}

#[cfg(test)]
mod tests;
