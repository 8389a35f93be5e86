//! Walks slowly over all pages and forgets what is old: retry records, forwarding addresses, outputs of contexts that
//! fell silent, and pages that a move left behind. This is what bounds the disk under endless load.

use std::collections::VecDeque;

use loom_pages::Write;
use loom_protocol::Path;
use loom_units::{Moment, Now};
use serde::{Deserialize, Serialize};

use crate::Engine;
use crate::events::records;
use crate::state::Scan;
use crate::state::layout::{FORWARDING, decode, page_key, parse_page_key};

/// The bounds of how many pages are looked at in one tick.
const MIN_PAGES: u64 = 32;
const MAX_PAGES: u64 = 1024;

/// Where a context went when it changed owner.
#[derive(Serialize, Deserialize)]
pub(crate) struct Forwarding {
    pub(crate) to: Path,
    pub(crate) since_ms: u64,
}

pub(crate) struct Sweep {
    pass: Option<Scan>,
    pass_began: Moment,
    /// How many pages the last pass met, and this one so far. Addresses where no context lives have pages too.
    met: (u64, u64),
    swept_at: Moment,
    last_activity: Moment,
    /// Readings of both clocks over the last window, so that a wall clock that jumps ahead forgets nothing early.
    readings: VecDeque<Now>,
}

impl Sweep {
    pub(crate) fn new(now: Now) -> Self {
        Self {
            pass: None,
            pass_began: now.moment,
            met: (0, 0),
            swept_at: now.moment,
            last_activity: now.moment,
            readings: [now].into(),
        }
    }

    #[inline]
    pub(crate) fn note_activity(&mut self, now: Moment) {
        self.last_activity = now;
    }
}

impl Engine {
    /// Returns whether a pass is under way. One starts every half window, until the shard has long been idle.
    pub(crate) fn sweep_some(&mut self) -> bool {
        let (now, window, sweep) = (self.now, self.settings.retry_window, &mut self.sweep);
        if sweep.readings.back().is_none_or(|last| now.moment - last.moment >= window / 16) {
            sweep.readings.push_back(now);
        }
        while sweep.readings.get(1).is_some_and(|second| now.moment - second.moment >= window) {
            sweep.readings.pop_front();
        }
        let old_enough = sweep.readings.front().filter(|first| now.moment - first.moment >= window);
        let cutoff =
            old_enough.map_or(0, |first| first.unix_ms.min(now.unix_ms.saturating_sub(window.as_millis() as u64)));

        if sweep.pass.is_none()
            && now.moment - sweep.pass_began >= window / 2
            && sweep.pass_began - sweep.last_activity < window * 2
        {
            (sweep.pass, sweep.pass_began) = (Some(Scan::new(&self.state, page_key(&Path::root()))), now.moment);
            sweep.met = (sweep.met.1, 0);
        }
        let elapsed = now.moment - std::mem::replace(&mut sweep.swept_at, now.moment);
        let Some(mut pass) = sweep.pass.take() else { return false };
        let share = 4.0 * elapsed.as_secs_f64() / window.as_secs_f64();
        let pages = self.state.totals.contexts.max(sweep.met.0).max(sweep.met.1);
        for _ in 0..((pages as f64 * share) as u64).clamp(MIN_PAGES, MAX_PAGES) {
            let Some(key) = pass.next(&mut self.state) else { return false };
            self.sweep_page(&key, cutoff);
            self.sweep.met.1 += 1;
        }
        self.sweep.pass = Some(pass);
        true
    }

    fn sweep_page(&mut self, key: &[u8], cutoff: u64) {
        let Some((path, chunk)) = parse_page_key(key) else { return };
        let was_used = self.state.was_used(&path);
        let Some(slot) = self.state.open_for_upkeep(&path) else { return self.erase_if_stray(&path, key) };
        self.sweep_outputs(slot, chunk);
        if chunk.is_none() {
            records::forget(&mut self.state, slot, cutoff);
            let forwarding =
                self.state.pages[slot].cells.get(FORWARDING).and_then(|cell| decode::<Forwarding>(cell).ok());
            if forwarding.is_some_and(|forwarding| forwarding.since_ms < cutoff) {
                self.state.write(slot, Write::Remove(FORWARDING));
            }
        }
        // A context that nobody has used since the last pass leaves memory, even if there is room.
        self.state.set_aside(slot, was_used, chunk.is_none());
    }
}
