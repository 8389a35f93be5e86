//! The account of all of a lane's time.
//!
//! The lane says what it turns to, and the time since the last change goes to what it was doing. That takes one reading of
//! the clock for each change, however many calls there are. After a long stretch the kernel is also asked how much of it
//! the thread really ran. A timeline of the running totals then tells what the lane did between any two recent moments,
//! which is how every wait for the lane is explained.

use std::collections::VecDeque;
use std::time::Duration;

use loom_engine::Stopwatch;
use loom_protocol::timing::Cause;
use loom_units::Moment;
use serde::{Deserialize, Serialize};

/// Asking the kernel takes about a microsecond, so it is done only after a stretch of this many.
const LONG_STRETCH: u64 = 250;
/// A timed wait is rounded up to whole milliseconds, so a thread that wakes no later than this is on time.
const TIMER_SLACK: Duration = Duration::from_micros(1500);
/// The timeline's finest step in microseconds. Within a step, activities are taken to be evenly mixed.
const FINEST_STEP: u64 = 100;
/// An activity that took fewer microseconds than this of some wait is not worth a span.
const CRUMB: u64 = 25;
/// When the timeline has this many entries, it is thinned out to steps of this part of their age.
const MAX_TIMELINE: usize = 8192;
const STEPS_PER_AGE: u64 = 128;
const MAX_TURNS: usize = 4096;

/// What a lane's time goes to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// The engines: events, and their own upkeep.
    Events,
    /// Clients' sockets, and the gateway.
    Clients,
    /// Links to other nodes, and packets between lanes.
    Peers,
    /// Sealing, appending and applying log entries, and imaging pages.
    Replication,
    /// Gossip, balancing, operators' requests and metrics.
    Control,
    /// Asleep until input comes. Clients' input may be left to gather meanwhile.
    Idle,
    /// Ready to run, while another thread has the core. The ledger finds this and the next two by itself.
    Core,
    /// Not running in the middle of its work, and not waiting for the core either.
    Blocked,
    /// Asleep past its deadline.
    Paused,
}

impl Activity {
    /// All of them, in order.
    pub const ALL: [Self; 9] = [
        Self::Events,
        Self::Clients,
        Self::Peers,
        Self::Replication,
        Self::Control,
        Self::Idle,
        Self::Core,
        Self::Blocked,
        Self::Paused,
    ];

    /// Its name in metrics and reports.
    pub fn as_str(self) -> &'static str {
        self.cause().map_or("idle", Cause::as_str)
    }

    /// What a call that waits for the lane meanwhile puts the time down to. No call waits for an idle lane.
    pub(super) fn cause(self) -> Option<Cause> {
        Some(match self {
            Self::Events => Cause::Events,
            Self::Clients => Cause::Clients,
            Self::Peers => Cause::Peers,
            Self::Replication => Cause::Replication,
            Self::Control => Cause::Control,
            Self::Idle => return None,
            Self::Core => Cause::Core,
            Self::Blocked => Cause::Blocked,
            Self::Paused => Cause::Paused,
        })
    }

    fn is_sleep(self) -> bool {
        self == Self::Idle
    }
}

/// Microseconds for each activity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage([u64; Activity::ALL.len()]);

impl Usage {
    /// Each activity with its microseconds.
    pub fn parts(&self) -> impl Iterator<Item = (Activity, u64)> {
        Activity::ALL.into_iter().zip(self.0)
    }

    pub(super) fn since(&self, earlier: &Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at].saturating_sub(earlier.0[at])))
    }

    /// The same total, with all that took under `least` microseconds put down to the longest activity.
    fn without_crumbs(mut self, least: u64) -> Self {
        let longest = (0..self.0.len()).max_by_key(|&at| self.0[at]).unwrap_or(0);
        for at in 0..self.0.len() {
            if at != longest && self.0[at] < least {
                self.0[longest] += std::mem::take(&mut self.0[at]);
            }
        }
        self
    }

    /// The same mix in exactly `micros`.
    fn scaled_to(&self, mut micros: u64) -> Self {
        let mut left: u64 = self.0.iter().sum();
        if left == micros {
            return *self;
        }
        let mut scaled = Self::default();
        if left == 0 {
            scaled.0[Activity::Idle as usize] = micros;
        }
        for (at, &part) in self.0.iter().enumerate().filter(|(_, part)| **part > 0) {
            scaled.0[at] = if part == left { micros } else { part.saturating_mul(micros) / left };
            micros -= scaled.0[at];
            left -= part;
        }
        scaled
    }
}

/// The kernel's account of one thread, since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct ThreadTimes {
    /// How long it has run.
    pub running: Duration,
    /// How long it has been ready to run, but without a core.
    pub waiting_for_core: Duration,
}

/// Reads the calling thread's [`ThreadTimes`]. A simulated lane has no thread.
pub type ThreadMeter = Option<fn() -> ThreadTimes>;

/// Accounts for every microsecond of one lane. Its driver tells it of the work and the waits outside the lane.
pub struct Ledger {
    stopwatch: Stopwatch,
    meter: ThreadMeter,
    activity: Activity,
    /// The latest reading of the clock, with the totals up to there.
    latest: Entry,
    timeline: VecDeque<Entry>,
    /// When the kernel was last asked, and what it info.
    sampled: (u64, ThreadTimes),
    /// The short sleeps since then.
    slept: u64,
    wake_by: Moment,
    /// Whether input would end the present sleep.
    is_listening: bool,
    idle_until: Moment,
    /// When the latest turns had sent what they made.
    turn_ends: VecDeque<Moment>,
}

#[derive(Clone, Copy)]
struct Entry {
    at: u64,
    totals: Usage,
}

/// All times here are whole microseconds of the lane's clock, so that differences add up exactly.
pub(crate) fn micros_between(from: Moment, to: Moment) -> u64 {
    (to.0 / 1000).saturating_sub(from.0 / 1000)
}

impl Ledger {
    /// Without a stopwatch work takes no time, and so all time is idle.
    pub(super) fn new(now: Moment, stopwatch: Stopwatch, meter: ThreadMeter) -> Self {
        let latest = Entry { at: now.0 / 1000, totals: Usage::default() };
        Self {
            stopwatch,
            meter,
            activity: if stopwatch.is_some() { Activity::Control } else { Activity::Idle },
            latest,
            timeline: VecDeque::from([latest]),
            sampled: (latest.at, meter.map(|read| read()).unwrap_or_default()),
            slept: 0,
            wake_by: Moment::NEVER,
            is_listening: true,
            idle_until: Moment(0),
            turn_ends: VecDeque::new(),
        }
    }

    /// The latest reading of the clock.
    #[inline]
    pub fn now(&self) -> Moment {
        Moment(self.latest.at * 1000)
    }

    /// The same in microseconds.
    #[inline]
    pub(super) fn micros(&self) -> u64 {
        self.latest.at
    }

    /// The lane's time since it started.
    pub fn totals(&self) -> Usage {
        self.latest.totals
    }

    /// When the lane last slept for want of input. Whatever would have woken it came after that.
    pub fn idle_until(&self) -> Moment {
        self.idle_until
    }

    /// The lane turns to `activity`. If it is at that already, this costs nothing.
    #[inline]
    pub fn switch_to(&mut self, activity: Activity) {
        if activity != self.activity && self.stopwatch.is_some() {
            self.advance_to_present();
            if activity.is_sleep() || self.activity.is_sleep() {
                self.add_to_timeline(1);
            }
            self.activity = activity;
        }
    }

    /// The lane goes to sleep, and means to wake by `deadline`.
    pub fn sleep(&mut self, deadline: Moment) {
        self.switch_to(Activity::Idle);
        (self.wake_by, self.is_listening) = (deadline, true);
    }

    /// The lane goes to sleep until `deadline`, whatever input comes.
    pub fn rest(&mut self, deadline: Moment) {
        self.sleep(deadline);
        self.is_listening = false;
    }

    /// Reads the clock.
    pub fn advance_to_present(&mut self) {
        if let Some(stopwatch) = self.stopwatch {
            self.advance(stopwatch());
        }
    }

    /// Takes a reading of the clock that was made anyway.
    pub fn advance(&mut self, now: Moment) {
        let stretch = (now.0 / 1000).saturating_sub(self.latest.at);
        match (self.stopwatch, self.meter) {
            (Some(stopwatch), Some(meter)) if stretch >= LONG_STRETCH => {
                self.charge_long_stretch(now, stopwatch, meter)
            }
            _ => {
                self.charge(self.activity, stretch);
                if self.activity.is_sleep() {
                    self.slept += stretch;
                }
            }
        }
        if self.stopwatch.is_some() {
            self.add_to_timeline(FINEST_STEP);
        }
    }

    /// Splits the time since the last reading into what the lane meant to do and what was done to it.
    fn charge_long_stretch(&mut self, began_asking: Moment, stopwatch: fn() -> Moment, meter: fn() -> ThreadTimes) {
        let mut times = meter();
        let mut now = stopwatch();
        // A system call is where a thread is most likely to lose its core, and the answer may not include that wait.
        if micros_between(began_asking, now) >= LONG_STRETCH {
            times = meter();
            now = stopwatch();
        }
        let stretch = micros_between(self.now(), now);
        let (sampled_at, before) = std::mem::replace(&mut self.sampled, (self.latest.at + stretch, times));
        let ran = times.running.saturating_sub(before.running).as_micros() as u64;
        let waited = times.waiting_for_core.saturating_sub(before.waiting_for_core).as_micros() as u64;
        let slept = std::mem::take(&mut self.slept);
        let core = waited.min(stretch);
        let rest = stretch - core;
        if self.activity.is_sleep() {
            let asleep = rest.min(micros_between(self.now(), self.wake_by.max(self.now()) + TIMER_SLACK));
            self.charge(self.activity, asleep);
            self.add_to_timeline(1);
            if asleep >= LONG_STRETCH && self.is_listening {
                self.idle_until = self.now();
            }
            self.charge(Activity::Paused, rest - asleep);
        } else {
            let blocked = (self.sampled.0 - sampled_at).saturating_sub(ran + waited + slept).min(rest);
            self.charge(self.activity, rest - blocked);
            self.charge(Activity::Blocked, blocked);
        }
        self.charge(Activity::Core, core);
    }

    fn charge(&mut self, activity: Activity, micros: u64) {
        self.latest.at += micros;
        self.latest.totals.0[activity as usize] += micros;
    }

    fn add_to_timeline(&mut self, min_step: u64) {
        if self.timeline.back().is_some_and(|last| self.latest.at - last.at < min_step) {
            return;
        }
        if self.timeline.len() >= MAX_TIMELINE {
            self.thin_out_timeline();
        }
        self.timeline.push_back(self.latest);
    }

    /// An entry stays if the step that would replace it is too long for its age. So both ends of a long stall stay.
    fn thin_out_timeline(&mut self) {
        let mut kept = 1;
        for at in 1..self.timeline.len() {
            let entry = self.timeline[at];
            let next = self.timeline.get(at + 1).unwrap_or(&self.latest);
            if next.at - self.timeline[kept - 1].at > (self.latest.at - entry.at) / STEPS_PER_AGE {
                self.timeline[kept] = entry;
                kept += 1;
            }
        }
        self.timeline.truncate(kept);
    }

    /// What the lane did between two moments. It adds up to exactly the time between them.
    pub(super) fn between(&self, from: Moment, to: Moment) -> Usage {
        let micros = micros_between(from, to);
        if micros == 0 {
            return Usage::default();
        }
        self.totals_at(to.0 / 1000).since(&self.totals_at(from.0 / 1000)).scaled_to(micros).without_crumbs(CRUMB)
    }

    fn totals_at(&self, at: u64) -> Usage {
        if at >= self.latest.at {
            return self.latest.totals;
        }
        let next = partition_near_end(&self.timeline, |entry| entry.at <= at).max(1);
        let before = &self.timeline[next - 1];
        if at <= before.at {
            return before.totals;
        }
        let after = self.timeline.get(next).unwrap_or(&self.latest);
        let part = after.totals.since(&before.totals).scaled_to(at.saturating_sub(before.at));
        Usage(std::array::from_fn(|at| before.totals.0[at] + part.0[at]))
    }

    /// A turn has made all that it will send.
    pub(super) fn end_turn(&mut self) {
        if self.turn_ends.len() == MAX_TURNS {
            self.turn_ends.pop_front();
        }
        self.turn_ends.push_back(self.now());
    }

    /// When the turn before the one at `moment` ended. If that is forgotten, it counts as just then.
    pub(super) fn start_of_turn_at(&self, moment: Moment) -> Moment {
        let before = partition_near_end(&self.turn_ends, |&end| end < moment).checked_sub(1);
        before.map_or(moment, |at| self.turn_ends[at])
    }

    /// When the lane handed its driver what it had made at `moment`. If that is forgotten, it counts as at once.
    pub(super) fn end_of_turn_at(&self, moment: Moment) -> Moment {
        match partition_near_end(&self.turn_ends, |&end| end < moment) {
            0 if self.turn_ends.len() == MAX_TURNS => moment,
            at => self.turn_ends.get(at).copied().unwrap_or(self.now()),
        }
    }
}

/// How many of the first `items` are early. Most questions are about the last few milliseconds, and a plain binary search would
/// begin with items that have long left the cache.
fn partition_near_end<T>(items: &VecDeque<T>, is_early: impl Fn(&T) -> bool) -> usize {
    let (older, newer) = items.as_slices();
    let (skipped, items) = if newer.first().is_some_and(&is_early) { (older.len(), newer) } else { (0, older) };
    let mut tail = 8;
    while tail < items.len() && !is_early(&items[items.len() - tail]) {
        tail *= 4;
    }
    let start = items.len().saturating_sub(tail);
    skipped + start + items[start..].partition_point(is_early)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    thread_local! {
        /// Microseconds in all, running, and waiting for the core.
        static THREAD: Cell<[u64; 3]> = const { Cell::new([0; 3]) };
    }

    fn pass(running: u64, waiting: u64, asleep: u64) {
        let [all, ran, waited] = THREAD.get();
        THREAD.set([all + running + waiting + asleep, ran + running, waited + waiting]);
    }

    fn ledger() -> Ledger {
        let meter = || {
            let [_, running, waiting_for_core] = THREAD.get().map(Duration::from_micros);
            ThreadTimes { running, waiting_for_core }
        };
        Ledger::new(Moment(0), Some(|| Moment(THREAD.get()[0] * 1000)), Some(meter))
    }

    fn used(usage: Usage) -> Vec<(Activity, u64)> {
        usage.parts().filter(|&(_, micros)| micros > 0).collect()
    }

    #[test]
    fn work_is_told_from_waiting_for_the_core_from_blocking_and_from_waking_late() {
        use Activity::*;
        let mut ledger = ledger();
        ledger.switch_to(Events);
        pass(1000, 3000, 500);
        ledger.sleep(Moment(10_000_000));
        pass(0, 200, 50_000);
        ledger.switch_to(Clients);
        assert_eq!(
            used(ledger.totals()),
            [(Events, 1000), (Idle, 7000), (Core, 3200), (Blocked, 500), (Paused, 43_000)]
        );
        assert_eq!(ledger.idle_until(), Moment(11_500_000));
        assert_eq!(used(ledger.between(Moment(4_500_000), Moment(6_000_000))), [(Idle, 1500)]);
    }

    #[test]
    fn a_search_from_the_end_finds_what_a_plain_one_does() {
        let mut items = VecDeque::with_capacity(100);
        for item in 0..250 {
            items.pop_front_if(|first| item - *first >= 90);
            items.push_back(item);
            for bound in 0..=item + 1 {
                assert_eq!(partition_near_end(&items, |&it| it < bound), items.partition_point(|&it| it < bound));
            }
        }
    }

    #[test]
    fn an_old_stall_stays_in_a_bounded_timeline() {
        let mut ledger = ledger();
        ledger.switch_to(Activity::Events);
        pass(0, 40_000, 0);
        for turn in 0..30_000 {
            ledger.switch_to([Activity::Clients, Activity::Peers][turn % 2]);
            pass(130, 0, 0);
        }
        assert!(ledger.timeline.len() <= MAX_TIMELINE);
        assert_eq!(used(ledger.between(Moment(10_000_000), Moment(30_000_000))), [(Activity::Core, 20_000)]);
        let whole = ledger.between(Moment(7_000), Moment(3_333_333_000));
        assert_eq!(whole.parts().map(|(_, micros)| micros).sum::<u64>(), 3_333_326);
    }
}
