//! Which calls a shard must refuse as `expired`, because it may have forgotten them.
//!
//! A call is dated by its `at`, and records are forgotten oldest first. So one bound would do, if clocks never went back. But
//! a wrong clock that was believed can leave that bound in the future, and every call would then be refused until the
//! true time got there. So the shard also keeps the stretches of time from which it has had calls. A call from any other
//! time can't be a retry of one that it has forgotten.
//!
//! Both sets here may only ever be too large. That refuses a call that could have run, and never runs one twice.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Calls are noted by the second, so that a busy shard logs this once a second and not in every batch.
const GRAIN_MS: u64 = 1000;
const MAX_STRETCHES: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Expiry {
    /// Has the `at` of every call that has taken effect at one of the shard's addresses, or was refused there as given up.
    seen: Times,
    /// Has the `at` of every call whose record has been forgotten, or that has been refused as too old.
    expired: Times,
    #[serde(skip)]
    is_unlogged: bool,
    #[serde(skip)]
    now_ms: u64,
}

/// Which calls of one client are refused at all of a shard's addresses, unless they have records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    /// The client has given up all calls up to this one.
    pub seq: u64,
    /// The latest `at` of those calls, as far as they have been seen.
    pub at: u64,
}

impl Expiry {
    #[inline]
    pub fn set_time(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
    }

    /// Whether it has changed since this was last asked.
    #[inline]
    pub fn take_unlogged(&mut self) -> bool {
        std::mem::take(&mut self.is_unlogged)
    }

    /// No call from this time on has expired.
    #[inline]
    pub fn end(&self) -> u64 {
        self.expired.end()
    }

    /// Whether a call with this `at` and no record may have been applied or refused before.
    #[inline]
    pub fn covers(&self, at: u64) -> bool {
        at < self.end() && self.expired.contains(at)
    }

    /// The times of the calls that have expired.
    pub fn expired_stretches(&self) -> &[Range<u64>] {
        &self.expired.0
    }

    /// A call with this `at` has got a record, or its client's floor stands for one.
    #[inline]
    pub fn note_call(&mut self, at: u64) {
        if !self.seen.contains(at) {
            let start = at - at % GRAIN_MS;
            self.is_unlogged |= self.seen.insert(start..start.saturating_add(GRAIN_MS), self.now_ms);
        }
    }

    /// Calls from any time up to `at` may have taken effect. A restored record does not say which.
    #[inline]
    pub fn note_calls_up_to(&mut self, at: u64) {
        self.is_unlogged |= self.seen.insert(0..at.saturating_add(1), self.now_ms);
    }

    /// Expires the calls with this `at`, and all earlier ones that have taken effect.
    pub fn expire_up_to(&mut self, at: u64) {
        let end = at.saturating_add(1);
        for stretch in &self.seen.0 {
            self.is_unlogged |= self.expired.insert(stretch.start..stretch.end.min(end), self.now_ms);
        }
        self.is_unlogged |= self.expired.insert(at..end, self.now_ms);
    }

    /// Expires every call from these times.
    pub fn expire_all_in(&mut self, stretch: Range<u64>) {
        self.is_unlogged |= self.expired.insert(stretch, self.now_ms);
    }

    /// Takes in the history of a shard from which addresses have moved here.
    pub fn merge(&mut self, other: Self) {
        for stretch in other.seen.0 {
            self.is_unlogged |= self.seen.insert(stretch, self.now_ms);
        }
        for stretch in other.expired.0 {
            self.expire_all_in(stretch);
        }
    }
}

/// A set of Unix ms, as a few stretches in order that don't touch. It grows by a gap when it would have too many.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Times(Vec<Range<u64>>);

impl Times {
    #[inline]
    fn end(&self) -> u64 {
        self.0.last().map_or(0, |last| last.end)
    }

    #[inline]
    fn contains(&self, at: u64) -> bool {
        self.0.iter().rev().any(|stretch| stretch.contains(&at))
    }

    /// Returns whether the set has grown.
    fn insert(&mut self, mut new: Range<u64>, now_ms: u64) -> bool {
        if new.is_empty() || self.0.iter().any(|stretch| stretch.start <= new.start && new.end <= stretch.end) {
            return false;
        }
        let touched = self.0.partition_point(|it| it.end < new.start)..self.0.partition_point(|it| it.start <= new.end);
        for stretch in self.0.drain(touched.clone()) {
            new = new.start.min(stretch.start)..new.end.max(stretch.end);
        }
        self.0.insert(touched.start, new);
        if self.0.len() > MAX_STRETCHES {
            self.close_a_gap(now_ms);
        }
        true
    }

    /// Closes the gap that is shortest for its age. The one that a clock has jumped over is long and recent, so neither
    /// the short idle spells after it nor the long ones of the distant past push it out.
    ///
    /// The gap that the present is in stays open, since any client can make others by sending calls with old dates.
    fn close_a_gap(&mut self, now_ms: u64) {
        let worth = |after: usize| {
            let (start, end) = (self.0[after - 1].end, self.0[after].start);
            (end - start) as f64 / (self.end() - start) as f64
        };
        let closable =
            (1..self.0.len()).filter(|&after| !(self.0[after - 1].end..self.0[after].start).contains(&now_ms));
        let least = closable.min_by(|&one, &other| worth(one).total_cmp(&worth(other)));
        let after = least.expect("the present is in only one of several gaps");
        self.0[after - 1].end = self.0.remove(after).end;
    }
}

#[cfg(test)]
mod tests {
    use loom_units::Random;

    use super::*;

    const HOUR: u64 = 3_600_000;
    const DAY: u64 = 24 * HOUR;

    #[test]
    fn no_forgotten_call_is_missed_whatever_the_order_and_the_moves() {
        for seed in 0..200 {
            let mut random = Random(seed);
            let mut shards: [(Expiry, Vec<u64>, Vec<u64>); 2] = Default::default();
            for _ in 0..300 {
                let at = random.below(10_u64.pow(3 + seed as u32 % 7));
                let [(expiry, recorded, forgotten), other] = &mut shards;
                match random.below(8) {
                    0 => {
                        expiry.expire_up_to(at);
                        forgotten.extend(recorded.extract_if(.., |recorded| *recorded <= at).chain([at]));
                    }
                    1 => {
                        expiry.merge(other.0.clone());
                        recorded.append(&mut other.1);
                        forgotten.append(&mut other.2);
                    }
                    _ => {
                        expiry.note_call(at);
                        recorded.push(at);
                    }
                }
                assert!(forgotten.iter().all(|&at| expiry.covers(at)), "seed {seed}");
                assert!(expiry.seen.0.len().max(expiry.expired.0.len()) <= MAX_STRETCHES);
                shards.swap(0, random.below(2) as usize);
            }
        }
    }

    #[test]
    fn idle_spells_before_and_after_a_jump_do_not_close_its_gap() {
        let (mut expiry, jump) = (Expiry::default(), 1000 * DAY);
        let weekly = (0..=100).rev().map(|weeks| jump - weeks * 7 * DAY);
        let every_ten_minutes = (0..72).map(|count| jump + DAY + count * HOUR / 6);
        for at in weekly.chain(every_ten_minutes) {
            expiry.note_call(at);
            expiry.expire_up_to(at);
        }
        assert!(!expiry.covers(jump + 12 * HOUR));
    }
}
