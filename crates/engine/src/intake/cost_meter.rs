//! Measures what calls cost, and ends a turn's calls when their time is spent.
//!
//! The clock is read once for a group of calls. The group's time is split in proportion to what each kind of event has
//! lately cost, and that in turn follows its shares. So a dear kind stands out after a few groups.

use std::time::Duration;

use loom_units::Moment;

use crate::scheduling::share::Share;
use crate::scheduling::time_slice::Stopwatch;

const TURN: Duration = Share::USUAL.turn;
/// A usual turn starts fewer calls than a node reads in one, so that a flood ends up in the queue, where it is seen and shared
/// out, and not in a socket.
const CALLS_IN_A_TURN: usize = 512;
/// An event that takes longer than this, or has not been timed yet, is timed by itself.
const QUICK: Duration = Duration::from_micros(100);
/// What any call is expected to cost at least.
const MIN_COST: Duration = Duration::from_nanos(100);
/// The past of an average counts half once it has this much time, or this many calls.
const HALVED_AT: Duration = Duration::from_millis(100);
const HALVED_AT_CALLS: u32 = 1024;
/// A lane that is behind is taken to give calls at least this part of its time, so that a stall is not taken for a load.
const MIN_SHARE: f32 = 0.2;
/// A guest may truly get less.
const MIN_SHARE_OF_GUEST: f32 = 0.03;

pub(super) struct CostMeter {
    stopwatch: Stopwatch,
    share: Share,
    max_calls: usize,
    /// Without a stopwatch each call counts as taking this long, which keeps the engine busy until `busy_until`.
    assumed_cost: Duration,
    busy_until: Moment,
    /// By a hash of the event's name. Two that share a place share their average.
    kinds: Box<[Kind; 256]>,
    started: Moment,
    /// The calls of the latest group: each one's kind, and its expected cost in nanoseconds.
    running: Vec<(u8, f32)>,
    /// What the calls of this turn have taken.
    spent: Duration,
    calls: usize,
    /// When the last turn ended, if it left calls for lack of time.
    behind_since: Option<Moment>,
    /// Of the lane's recent time while calls were waiting, so much went to calls.
    recent: Duration,
    recent_for_calls: Duration,
    /// The one divided by the other.
    slowdown: f32,
}

#[derive(Clone, Copy, Default)]
struct Kind {
    nanos: f32,
    calls: u32,
}

impl Kind {
    /// In nanoseconds.
    #[inline(always)]
    fn mean(self) -> f32 {
        let (mean, least) = (self.nanos / self.calls.max(1) as f32, MIN_COST.as_nanos() as f32);
        if mean > least { mean } else { least }
    }

    #[inline]
    fn add(&mut self, nanos: f32) {
        if self.calls >= HALVED_AT_CALLS || (self.calls >= 2 && self.nanos > HALVED_AT.as_nanos() as f32) {
            let kept = self.calls / 2;
            self.nanos *= kept as f32 / self.calls as f32;
            self.calls = kept;
        }
        self.nanos += nanos;
        self.calls += 1;
    }
}

impl CostMeter {
    pub(super) fn new(stopwatch: Stopwatch, assumed_cost: Duration) -> Self {
        Self {
            stopwatch,
            share: Share::USUAL,
            max_calls: CALLS_IN_A_TURN,
            assumed_cost,
            busy_until: Moment(0),
            kinds: Box::new([Kind::default(); 256]),
            started: Moment(0),
            running: Vec::new(),
            spent: Duration::ZERO,
            calls: 0,
            behind_since: None,
            recent: Duration::ZERO,
            recent_for_calls: Duration::ZERO,
            slowdown: 1.0,
        }
    }

    pub(super) fn set_share(&mut self, share: Share) {
        self.share = share;
        self.max_calls = CALLS_IN_A_TURN * share.turn.div_duration_f32(TURN).ceil() as usize;
    }

    /// What the calls of this turn have taken.
    pub(super) fn spent(&self) -> Duration {
        self.spent
    }

    /// Whether this turn may start another call.
    #[inline]
    pub(super) fn has_time(&self, now: Moment) -> bool {
        self.calls < self.max_calls && self.spent < self.share.turn && self.busy_until < now + TURN
    }

    #[inline]
    pub(super) fn expected_cost(&self, kind: u8) -> Duration {
        Duration::from_nanos(self.expected_nanos(kind) as u64)
    }

    #[inline(always)]
    pub(super) fn expected_nanos(&self, kind: u8) -> f32 {
        self.kinds[usize::from(kind)].mean()
    }

    #[inline]
    pub(super) fn is_quick(&self, kind: u8) -> bool {
        let kind = self.kinds[usize::from(kind)];
        kind.calls > 0 && kind.nanos <= kind.calls as f32 * QUICK.as_nanos() as f32
    }

    /// How long the lane takes over calls of this cost, beside its other work.
    #[inline]
    pub(super) fn time_for(&self, cost: Duration) -> Duration {
        Duration::from_nanos((cost.as_nanos() as f32 * self.slowdown) as u64)
    }

    /// A group begins.
    #[inline]
    pub(super) fn start(&mut self) {
        if let Some(now) = self.stopwatch {
            self.started = now();
        }
    }

    /// Ends a group of calls of these kinds, and begins the next. `charge` is told the nanoseconds of each, with its place.
    /// Returns what they were expected to cost.
    #[inline]
    pub(super) fn stop(
        &mut self,
        now: Moment,
        kinds: impl Iterator<Item = u8>,
        mut charge: impl FnMut(usize, f32),
    ) -> Duration {
        self.running.clear();
        self.running.extend(kinds.map(|kind| (kind, self.kinds[usize::from(kind)].mean())));
        self.calls += self.running.len();
        let took = match self.stopwatch {
            Some(now) => {
                let began = std::mem::replace(&mut self.started, now());
                self.started - began
            }
            None => {
                let took = self.assumed_cost * self.running.len() as u32;
                self.busy_until = self.busy_until.max(now) + took;
                took
            }
        };
        self.spent += took;
        let expected: f32 = self.running.iter().map(|&(_, expected)| expected).sum();
        let ratio = took.as_nanos() as u64 as f32 / expected;
        for (place, &(kind, expected)) in self.running.iter().enumerate() {
            self.kinds[usize::from(kind)].add(expected * ratio);
            charge(place, expected * ratio);
        }
        Duration::from_nanos(expected as u64)
    }

    /// The turn `is_behind` if it has left calls for lack of time. Returns when there is time for them.
    pub(super) fn end_turn(&mut self, now: Moment, is_behind: bool) -> Moment {
        if let Some(since) = self.behind_since.take() {
            if self.recent > 2 * HALVED_AT {
                self.recent /= 2;
                self.recent_for_calls /= 2;
            }
            self.recent += now - since;
            self.recent_for_calls += self.spent;
            let share = self.recent_for_calls.as_secs_f32() / self.recent.max(TURN).as_secs_f32();
            let least = if self.share.is_guest { MIN_SHARE_OF_GUEST } else { MIN_SHARE };
            self.slowdown = share.clamp(least, 1.0).recip();
        }
        if is_behind {
            self.behind_since = Some(now);
        }
        self.spent = Duration::ZERO;
        self.calls = 0;
        self.busy_until.max(if self.share.turn.is_zero() { now + TURN } else { now })
    }
}
