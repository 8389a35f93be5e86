//! How long an event across shards may take before it is thought to need a silent shard.
//!
//! Such an event takes a few commits. In a saturated cluster those are ten times slower than usual, and a fixed limit
//! would abort most attempts just when there is no time for doing things twice. So the limit follows this shard's own
//! commits, which no single failure slows down for long.

use std::collections::VecDeque;
use std::time::Duration;

use loom_units::Moment;

const MIN_ALLOWANCE: Duration = Duration::from_millis(100);
const MAX_ALLOWANCE: Duration = Duration::from_millis(3200);
const COMMITS_ALLOWED: u32 = 6;

/// What to allow for so many bytes to cross a link, after so many tries that ran out of time. The link is taken to carry
/// 1 Gbit/s, and half of that after each such try, down to about 30 Mbit/s. Any allowance has room for a few kilobytes.
pub(crate) fn time_to_send(bytes: usize, setbacks: u32) -> Duration {
    let beyond_usual = bytes.saturating_sub(4 << 10) as u64;
    Duration::from_nanos(beyond_usual.saturating_mul(8 << setbacks.min(5)))
}

#[derive(Default)]
pub(crate) struct CommitLatency {
    /// When each batch that has yet to commit was sealed.
    sealed: VecDeque<Moment>,
    /// A running average.
    usual_commit: Duration,
}

impl CommitLatency {
    pub(crate) fn note_seal(&mut self, now: Moment) {
        self.sealed.push_back(now);
    }

    pub(crate) fn note_commit(&mut self, now: Moment) {
        let Some(sealed) = self.sealed.pop_front() else { return };
        // Capped, so that one stall counts for little.
        let taken = (now - sealed).min(self.usual_commit * 2 + Duration::from_millis(5));
        self.usual_commit = (self.usual_commit * 15 + taken) / 16;
    }

    /// The limit, for an event that has run out of time this often.
    pub(crate) fn attempt_timeout(&self, setbacks: u32) -> Duration {
        let first = MIN_ALLOWANCE.max(self.usual_commit * COMMITS_ALLOWED);
        first.saturating_mul(2_u32.saturating_pow(setbacks)).min(MAX_ALLOWANCE)
    }
}
