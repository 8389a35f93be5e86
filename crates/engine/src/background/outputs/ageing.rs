//! Tells which stamps are so old that the outputs which bear them can go, however quiet their context is.
//!
//! It reads the shard's clock now and then, and trusts only its leaders' monotonic ones. So no wrong clock ages anything.
//! What it has logged may be behind, which only keeps outputs longer.

use std::collections::VecDeque;
use std::time::Duration;

use loom_pages::Write;
use loom_protocol::Path;
use loom_units::Moment;
use serde::{Deserialize, Serialize};

use crate::core::Core;
use crate::state::layout::{SWEEP_PAGE, decode, encode};
use crate::state::{Damaged, read_table};

/// The cell of [`SWEEP_PAGE`] that holds what is [`Saved`].
const CELL: &[u8] = b"ageing";
/// The longest that outputs are promised to be kept, whatever the retry window.
const MIN_LIFE: Duration = Duration::from_secs(120);

/// An output that is neither trimmed nor pushed out lasts between one and two of these.
pub(in crate::background) fn life_of_outputs(retry_window: Duration) -> Duration {
    retry_window.max(MIN_LIFE)
}

pub(in crate::background) struct Ageing {
    /// Nothing with a lower clock has been published since a life before `ages_at`.
    reading: u64,
    ages_at: Moment,
    /// Nothing with a lower clock has been published for a whole life.
    old_below: u64,
    /// The subtrees that have come within the last life, and when that ends for each. Another shard's clock has stamped their outputs.
    arrivals: Vec<(Path, Moment)>,
    /// This leader's readings, back to the last that is [`MIN_LIFE`] old.
    recent: VecDeque<(Moment, u64)>,
}

/// What one leader leaves to the next.
#[derive(Serialize, Deserialize)]
struct Saved {
    reading: u64,
    ages_in: Duration,
    old_below: u64,
    /// The next leader takes all for new until then.
    last_arrival_ages_in: Duration,
}

impl Ageing {
    pub(super) fn load(core: &Core) -> Result<Self, Damaged> {
        let (now, life) = (core.now.moment, life_of_outputs(core.retry_window));
        let reading = core.state.totals.clock.saturating_add(1);
        let fresh = Saved { reading, ages_in: life, old_below: 0, last_arrival_ages_in: Duration::ZERO };
        let saved = read_table(&*core.state.committed, SWEEP_PAGE)?.get(CELL).map_or(Ok(fresh), decode)?;
        let arrivals = vec![(Path::root(), now + saved.last_arrival_ages_in.min(life))];
        Ok(Self {
            reading: saved.reading,
            ages_at: now + saved.ages_in.min(life),
            old_below: saved.old_below,
            arrivals,
            recent: VecDeque::new(),
        })
    }

    #[cold]
    pub(in crate::background) fn save(&self, core: &mut Core) {
        let (now, &Self { reading, old_below, .. }) = (core.now.moment, self);
        let last_arrival_ages_in = self.arrivals.last().map_or(now, |&(_, ages_at)| ages_at.max(now)) - now;
        let saved = Saved { reading, ages_in: self.ages_at.max(now) - now, old_below, last_arrival_ages_in };
        core.state.log.write_table(SWEEP_PAGE, Write::Put(CELL, &encode(&saved)));
    }

    pub(super) fn tick(&mut self, now: Moment, clock: u64, life: Duration) {
        if now >= self.ages_at {
            (self.old_below, self.reading, self.ages_at) = (self.reading, clock.saturating_add(1), now + life);
        }
        if self.recent.back().is_none_or(|&(then, _)| now - then >= MIN_LIFE / 32) {
            self.recent.push_back((now, clock));
        }
        while self.recent.get(1).is_some_and(|&(then, _)| now - then >= MIN_LIFE) {
            self.recent.pop_front();
        }
        self.arrivals.retain(|&(_, ages_at)| now < ages_at);
    }

    /// An event across shards may be resolved, and its outputs published, long after it was stamped.
    #[inline]
    pub(super) fn note_published(&mut self, core: &mut Core, clock: u64) {
        if clock < self.reading {
            (self.reading, self.old_below) = (clock, self.old_below.min(clock));
            self.save(core);
        }
    }

    pub(super) fn note_moved_in(&mut self, core: &mut Core, prefix: &Path) {
        self.arrivals.push((prefix.clone(), core.now.moment + life_of_outputs(core.retry_window)));
        self.save(core);
    }

    /// What this context has with a lower clock is old.
    pub(in crate::background) fn old_below(&self, context: &Path) -> u64 {
        if self.has_arrived_lately(context) { 0 } else { self.old_below }
    }

    /// What has happened at this address at a lower clock is at least [`MIN_LIFE`] old.
    pub(in crate::background) fn long_past_below(&self, context: &Path, now: Moment) -> u64 {
        let reading = self.recent.front().filter(|&&(then, _)| now - then >= MIN_LIFE).map_or(0, |&(_, clock)| clock);
        if self.has_arrived_lately(context) { 0 } else { self.old_below.max(reading) }
    }

    fn has_arrived_lately(&self, context: &Path) -> bool {
        self.arrivals.iter().any(|(prefix, _)| prefix.contains(context))
    }
}
