//! Whether a client should leave a node that answers, but does not serve it.
//!
//! That node may be cut off, so the client *roams* from one node to the next. But if the whole cluster is in trouble, all clients do
//! so at once. Every node then has to reach every shard, which can keep the cluster down. So a client that has found no better node
//! in the time that any failover takes goes back to its *base*, the node that served it last, and stays there for a while.

use std::ops::Range;
use std::time::Duration;

use loom_units::Moment;

/// For how long a client roams after its first setback. With the patience before that, it is about the longest wait for a failover.
const FIRST_ROAM: Duration = Duration::from_secs(7);
/// After each stay it roams for this long, which is enough to try one node.
const LATER_ROAM: Duration = Duration::from_millis(1500);
/// How long a stay lasts. If the trouble ends as it begins, the client is at another node within 10 s.
const STAY: Range<Duration> = Duration::from_secs(6)..Duration::from_secs(8);
/// During a stay, the pause after a retryable error is up to this long.
const PAUSE_DURING_STAY: Duration = Duration::from_secs(1);
/// Whatever still waits has a setback sooner than this. Without one, nothing waits any more.
const FORGET_AFTER: Duration = Duration::from_secs(15);

/// What a client has asked of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Errand {
    /// A call.
    Call,
    /// A subscription or a mirror.
    Feed,
}

/// What a client is to do after a setback.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Course {
    /// Try another node.
    Leave,
    /// Go back to the base. A stay has begun.
    Return,
    /// Go on with the stay.
    Stay,
}

/// A client's setbacks since it was last served. It is free of I/O, so that load generators can share it.
///
/// ```
/// use loom_client::{Course, Errand, Moment, Roaming};
///
/// let (mut roaming, second) = (Roaming::default(), |n: u64| Moment(n * 1_000_000_000));
/// let courses = [2, 8, 10, 12].map(|n| roaming.handle_setback(second(n), Errand::Call));
/// assert_eq!(courses, [Course::Leave, Course::Leave, Course::Return, Course::Stay]);
/// ```
#[derive(Clone, Copy, Debug, Default)]
pub struct Roaming {
    last_setback: Moment,
    /// Whether any of the setbacks was a call's. Feeds alone must not keep a call at a node.
    has_calls: bool,
    has_returned: bool,
    is_prolonged: bool,
    roam_until: Option<Moment>,
    stay_until: Moment,
}

impl Roaming {
    /// A call has had its outcome, or a feed has begun.
    pub fn handle_service(&mut self, errand: Errand) {
        if errand == Errand::Call || !self.has_calls {
            *self = Self::default();
        }
    }

    /// The client has run out of patience with its node.
    pub fn handle_setback(&mut self, now: Moment, errand: Errand) -> Course {
        let is_call = errand == Errand::Call;
        if now - self.last_setback > FORGET_AFTER || (is_call && !self.has_calls) {
            *self = Self { has_calls: is_call, ..Self::default() };
        }
        self.last_setback = now;
        if self.is_staying(now) {
            return Course::Stay;
        }
        let roam = if self.has_returned { LATER_ROAM } else { FIRST_ROAM };
        if now < *self.roam_until.get_or_insert(now + roam) {
            return Course::Leave;
        }
        (self.has_returned, self.roam_until) = (true, None);
        self.stay_until = now + rand::random_range(STAY);
        Course::Return
    }

    /// A dial has led to the same node again. A balancer may take 8 s or more to notice a cut, so the first roam doubles.
    pub(crate) fn handle_repeat(&mut self) {
        if let Some(until) = self.roam_until.filter(|_| !self.has_returned && !self.is_prolonged) {
            (self.roam_until, self.is_prolonged) = (Some(until + FIRST_ROAM), true);
        }
    }

    /// Whether the client is to be at its base, and to dial no node that an error names.
    pub fn is_staying(&self, now: Moment) -> bool {
        now < self.stay_until
    }

    /// The pause after a retryable error, for a client that has backed off to `longest`.
    pub fn pause(&self, now: Moment, longest: Duration) -> Duration {
        jittered(if self.is_staying(now) { PAUSE_DURING_STAY } else { longest })
    }
}

/// Between half of `time` and all of it, so that clients that have failed together don't come back together.
pub(crate) fn jittered(time: Duration) -> Duration {
    time.mul_f64(rand::random_range(0.5..1.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn second(n: u64) -> Moment {
        Moment(0) + Duration::from_secs(n)
    }

    fn staying(errand: Errand) -> Roaming {
        let mut roaming = Roaming::default();
        assert_eq!([1, 8].map(|n| roaming.handle_setback(second(n), errand)), [Course::Leave, Course::Return]);
        roaming
    }

    #[test]
    fn in_a_long_outage_a_client_tries_another_node_only_now_and_then() {
        let mut roaming = staying(Errand::Call);
        let courses = Vec::from_iter((5..305).map(|n| roaming.handle_setback(second(2 * n), Errand::Call)));
        let trips = courses.iter().filter(|&&course| course == Course::Leave).count();
        assert!((600 / 14..=600 / 10).contains(&trips), "{trips} trips in ten minutes");
        assert!(!courses.windows(2).any(|pair| pair == [Course::Leave; 2]));
    }

    #[test]
    fn a_stay_leaves_time_to_reach_another_node_within_ten_seconds() {
        for _ in 0..100 {
            assert_eq!(staying(Errand::Call).handle_setback(second(16), Errand::Call), Course::Leave);
        }
    }

    #[test]
    fn the_next_failover_is_as_quick_as_the_first() {
        let mut served = staying(Errand::Call);
        served.handle_service(Errand::Call);
        assert_eq!([9, 15].map(|n| served.handle_setback(second(n), Errand::Call)), [Course::Leave; 2]);
        let mut given_up = staying(Errand::Call);
        assert_eq!([60, 66].map(|n| given_up.handle_setback(second(n), Errand::Call)), [Course::Leave; 2]);
    }

    #[test]
    fn feeds_neither_hold_a_call_back_nor_end_its_stay() {
        assert_eq!(staying(Errand::Feed).handle_setback(second(9), Errand::Call), Course::Leave);
        let mut roaming = staying(Errand::Call);
        roaming.handle_service(Errand::Feed);
        assert_eq!(roaming.handle_setback(second(9), Errand::Feed), Course::Stay);
    }
}
