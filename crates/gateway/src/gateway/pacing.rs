//! How subscriptions and mirrors share a lane with its events (`docs/internals/feeds.md`).
//!
//! Nothing is queued for a watcher. It is visited in its turn, and is then given all that it lacks in one write. A turn has
//! time for only so many visits. So when a lane is short of time, its watchers get fewer and larger writes, and its events
//! do not wait.

use std::time::Duration;

use loom_units::{Moment, NodeId};

/// What a turn may always spend on subscriptions, and as much on mirrors. That takes about half a millisecond.
const MIN_TURN_BYTES: usize = 768 << 10;
/// A longer turn may spend this much for each microsecond that it has taken, which is about half of its time, up to a bound.
const BYTES_PER_MICROSECOND: usize = 1200;
pub(super) const TURN_BYTES: usize = 4 << 20;
/// A write to a socket costs about as much as this many bytes in it.
const WRITE_COST: usize = 16 << 10;
/// What it costs to look at a watcher.
const VISIT_COST: usize = 64;
/// A topic's period grows by this with each watcher, which is about ten times what a write to it takes.
const PERIOD_PER_WATCHER: Duration = Duration::from_micros(100);
const MAX_PERIOD: Duration = Duration::from_millis(50);
/// The period of all of a lane's views grows by this with each mirror that is being written to. That bounds the lane's writes
/// where the mirrors are spread over many small topics.
const PERIOD_PER_BUSY_MIRROR: Duration = Duration::from_micros(40);
const MAX_BUSY_PERIOD: Duration = Duration::from_millis(100);
/// A visit may always give this much.
const MIN_VISIT_BYTES: usize = 16 << 10;
const MAX_VISIT_BYTES: usize = 256 << 10;
/// The topics that are renewed together, and the most moments in a period over which those groups are spread.
const TOPICS_PER_BEAT: usize = 256;
const BEATS: u64 = 32;

/// What is left of a turn's time for one kind of feed, in bytes.
pub(super) struct FeedBudget {
    left: usize,
    /// When it was last renewed.
    since: Moment,
    is_stale: bool,
    gives_way: bool,
}

impl Default for FeedBudget {
    fn default() -> Self {
        Self { left: MIN_TURN_BYTES, since: Moment(0), is_stale: false, gives_way: false }
    }
}

impl FeedBudget {
    /// What it has been spent on has been written.
    pub(super) fn end_turn(&mut self) {
        self.is_stale = true;
    }

    /// Calls are waiting. They get only a slice of each turn, so the next allowance is no longer than that.
    pub(super) fn give_way(&mut self) {
        self.gives_way = true;
    }

    /// Renews it, once a turn.
    #[inline]
    pub(super) fn renew(&mut self, now: Moment) {
        if std::mem::take(&mut self.is_stale) {
            let micros = now.0.saturating_sub(std::mem::replace(&mut self.since, now).0) as usize / 1000;
            let most = if std::mem::take(&mut self.gives_way) { MIN_TURN_BYTES } else { TURN_BYTES };
            self.left = micros.saturating_mul(BYTES_PER_MICROSECOND).clamp(MIN_TURN_BYTES, most);
        }
    }

    pub(super) fn is_spent(&self) -> bool {
        self.left == 0
    }

    /// Counts a visit that gave its watcher so many bytes.
    pub(super) fn spend(&mut self, bytes: usize) {
        self.left = self.left.saturating_sub(if bytes == 0 { VISIT_COST } else { WRITE_COST + bytes });
    }
}

/// The least time between two rounds of visits to a topic's watchers, while they keep up.
pub(super) fn period(watchers: usize) -> Duration {
    PERIOD_PER_WATCHER.saturating_mul(watchers.saturating_sub(1) as u32).min(MAX_PERIOD)
}

/// How much each of so many connections may leave unsent before it counts as congested, and how much more one visit may give
/// it. If the network takes none of that, they hold half of `lane_bytes` together, so none is dropped for what it watches.
pub fn unsent_share(lane_bytes: usize, connections: usize) -> usize {
    (lane_bytes / 4 / connections.max(1)).clamp(MIN_VISIT_BYTES, MAX_VISIT_BYTES)
}

/// How much one visit may give a subscriber. While few are congested it is more than their share, so that a crowd that has fallen
/// behind needs fewer writes. Those few then hold another eighth of `lane_bytes` at most.
pub(super) fn visit_bytes(lane_bytes: usize, connections: usize, congested: usize) -> usize {
    if congested * MAX_VISIT_BYTES + TURN_BYTES <= lane_bytes / 8 {
        MAX_VISIT_BYTES
    } else {
        unsent_share(lane_bytes, connections)
    }
}

/// Counts the mirrors that a lane writes to in each second.
#[derive(Default)]
pub(super) struct BusyMirrors {
    since: Moment,
    count: u32,
    last_count: u32,
}

impl BusyMirrors {
    /// A mirror is being written to, which last was at `written_at`.
    pub(super) fn note(&mut self, now: Moment, written_at: &mut Moment) {
        self.advance(now);
        self.count += u32::from(std::mem::replace(written_at, now) < self.since);
    }

    pub(super) fn period(&mut self, now: Moment) -> Duration {
        self.advance(now);
        PERIOD_PER_BUSY_MIRROR.saturating_mul(self.last_count).min(MAX_BUSY_PERIOD)
    }

    fn advance(&mut self, now: Moment) {
        if let seconds @ 1.. = (now - self.since).as_secs() {
            *self = Self { since: now, count: 0, last_count: if seconds == 1 { self.count } else { 0 } };
        }
    }
}

/// When a quiet topic asks its shard for a sign of life. Topics do that together, so that they share packets and commits.
#[derive(Clone, Copy, Default)]
pub(super) struct Beat {
    phase: u64,
}

impl Beat {
    /// The beat for one of a lane's `topics`, chosen by `lot`.
    pub(super) fn new(topics: usize, lot: u64) -> Self {
        let beats = ((topics / TOPICS_PER_BEAT) as u64 + 1).min(BEATS);
        Self { phase: lot % beats * (Duration::from_secs(1).as_nanos() as u64 / BEATS) }
    }

    /// The first beat after `now`. Each node has its own, so that a shard does not hear from all at once.
    pub(super) fn next(self, node: NodeId, now: Moment, every: Duration) -> Moment {
        let every = every.as_nanos() as u64;
        Moment(now.0 + every - (now.0 + self.phase + node.0 % every) % every)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Moment {
        Moment(0) + Duration::from_millis(ms)
    }

    #[test]
    fn long_turns_earn_feeds_nothing_while_calls_wait() {
        let mut budget = FeedBudget::default();
        let left = [false, true, false].into_iter().zip(1..).map(|(calls_wait, turn)| {
            budget.end_turn();
            if calls_wait {
                budget.give_way();
            }
            budget.renew(at(10 * turn));
            budget.left
        });
        assert_eq!(Vec::from_iter(left), [TURN_BYTES, MIN_TURN_BYTES, TURN_BYTES]);
    }

    #[test]
    fn each_busy_mirror_counts_once_and_only_while_it_is_busy() {
        let (mut busy, mut mirrors) = (BusyMirrors::default(), [Moment(0); 1000]);
        for ms in (1000..2500).step_by(100) {
            mirrors.iter_mut().for_each(|written_at| busy.note(at(ms), written_at));
        }
        assert_eq!([busy.period(at(2500)), busy.period(at(4000))], [Duration::from_millis(40), Duration::ZERO]);
    }
}
