//! Walks slowly over all pages and forgets what is old: retry records, forwarding addresses, outputs of contexts that
//! fell silent, and pages that a move left behind. This is what bounds the disk under endless load.

use std::collections::VecDeque;
use std::time::Duration;

use loom_pages::Write;
use loom_protocol::Path;
use loom_units::Moment;
use serde::{Deserialize, Serialize};

use super::forwarding::forget_earlier;
use super::incarnations::Incarnations;
use crate::events::records::Effort;
use crate::state::layout::{FORWARDING, SWEEP_PAGE, decode, encode, is_record_page, page_key, parse_page_key};
use crate::state::{Scan, State, read_table};
use crate::{Damaged, Engine};

/// At least this many pages fall due in one tick.
const MIN_PAGES: u64 = 32;
/// How often a busy shard logs the sweep's progress.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// Where a context went when it changed owner.
#[derive(Serialize, Deserialize)]
pub(crate) struct Forwarding {
    pub(crate) to: Path,
    pub(crate) since_ms: u64,
}

pub(crate) struct Sweep {
    progress: Progress,
    pass: Option<Scan>,
    /// How many more pages the pass should have looked at by now.
    pages_due: u64,
    /// What is older than this Unix ms is forgotten.
    cutoff: u64,
    /// When `progress.led` was last brought up to date.
    swept_at: Moment,
    last_activity: Moment,
    saved_at: Moment,
}

/// What one leader leaves to the next, so that the sweep goes on however short their terms are. Its clock is the time
/// for which the shard has been led: that never jumps, and never runs ahead of real time.
#[derive(Default, Serialize, Deserialize)]
struct Progress {
    led: Duration,
    pass_began: Duration,
    /// The last page that was looked at, while a pass is under way.
    place: Option<Vec<u8>>,
    /// How many pages the last pass met, and this one so far. Addresses where no context lives have pages too.
    met: (u64, u64),
    /// Readings of that clock and of Unix ms over the last window, so that a wall clock that jumps ahead forgets
    /// nothing early.
    readings: VecDeque<(Duration, u64)>,
}

impl Sweep {
    pub(crate) fn load(state: &State, now: Moment) -> Result<Self, Damaged> {
        let saved = read_table(&*state.committed, SWEEP_PAGE)?;
        let progress: Progress = saved.get(&[]).map(decode).transpose()?.unwrap_or_default();
        let pass = progress.place.clone().map(|place| Scan::new(state, page_key(&Path::root())).after(place));
        Ok(Self { progress, pass, pages_due: 0, cutoff: 0, swept_at: now, last_activity: now, saved_at: now })
    }

    #[inline]
    pub(crate) fn note_activity(&mut self, now: Moment) {
        self.last_activity = now;
    }
}

impl Progress {
    /// Takes a reading, and returns the Unix ms before which both clocks say that a window has passed.
    fn cutoff(&mut self, unix_ms: u64, window: Duration) -> u64 {
        let age = |&(then, _): &(Duration, u64)| self.led.saturating_sub(then);
        if self.readings.back().is_none_or(|last| age(last) >= window / 16) {
            self.readings.push_back((self.led, unix_ms));
        }
        while self.readings.get(1).is_some_and(|second| age(second) >= window) {
            self.readings.pop_front();
        }
        let old_enough = self.readings.front().filter(|first| age(first) >= window);
        old_enough.map_or(0, |&(_, then_ms)| then_ms.min(unix_ms.saturating_sub(window.as_millis() as u64)))
    }
}

impl Engine {
    /// Whether a call that was first sent at this Unix ms is older than the window, both by the wall clock and by the
    /// time for which the shard has been led. Calling it `expired` is logged, so a jump ahead must not be enough.
    #[inline]
    pub(crate) fn is_past_window(&self, at: u64) -> bool {
        let end = at.saturating_add(self.settings.retry_window.as_millis() as u64);
        if end >= self.earliest_ms() {
            return false;
        }
        let Sweep { progress, swept_at, .. } = &self.sweep;
        let led = progress.led + (self.now.moment - *swept_at);
        let mut readings = progress.readings.iter();
        readings.all(|&(then, then_ms)| end < then_ms.saturating_add(led.saturating_sub(then).as_millis() as u64))
    }

    /// Looks at the pages that are due, as far as one turn may. Returns whether more are due.
    pub(crate) fn sweep_some(&mut self, effort: Effort) -> bool {
        self.sweep_due_pages(effort);
        let (now, sweep) = (self.now, &mut self.sweep);
        // An idle shard writes nothing. It does not grow either.
        if sweep.last_activity > sweep.saved_at && now.moment - sweep.saved_at >= SAVE_INTERVAL {
            sweep.saved_at = now.moment;
            self.state.log.write_table(SWEEP_PAGE, Write::Put(&[], &encode(&sweep.progress)));
        }
        sweep.pages_due > 0
    }

    /// Lets more pages fall due, and returns whether a pass is under way. One starts every half window, until the
    /// shard has long been idle.
    pub(crate) fn pace_sweep(&mut self) -> bool {
        let earliest_ms = self.earliest_ms();
        let (now, window, sweep) = (self.now, self.settings.retry_window, &mut self.sweep);
        let (progress, elapsed) =
            (&mut sweep.progress, now.moment - std::mem::replace(&mut sweep.swept_at, now.moment));
        progress.led += elapsed;
        sweep.cutoff = progress.cutoff(earliest_ms, window);
        let since_pass_began = progress.led.saturating_sub(progress.pass_began);
        if sweep.pass.is_none()
            && since_pass_began >= window / 2
            && now.moment - sweep.last_activity < since_pass_began + window * 2
        {
            sweep.pass = Some(Scan::new(&self.state, page_key(&Path::root())));
            (progress.pass_began, progress.met) = (progress.led, (progress.met.1, 0));
        }
        if sweep.pass.is_none() {
            return false;
        }
        let share = 4.0 * elapsed.as_secs_f64() / window.as_secs_f64();
        let pages = self.state.totals.contexts.max(progress.met.0).max(progress.met.1);
        sweep.pages_due = sweep.pages_due.saturating_add(((pages as f64 * share) as u64).max(MIN_PAGES));
        true
    }

    fn sweep_due_pages(&mut self, mut effort: Effort) {
        while self.sweep.pages_due > 0 && !effort.is_spent() {
            let Some(key) = self.sweep.pass.as_mut().and_then(|pass| pass.next(&mut self.state)) else {
                self.sweep.pass = None;
                self.sweep.pages_due = 0;
                self.sweep.progress.place = None;
                break;
            };
            effort.spend(Effort::PAGE);
            self.sweep_page(&key, self.sweep.cutoff, &mut effort);
            self.sweep.pages_due -= 1;
            self.sweep.progress.met.1 += 1;
            self.sweep.progress.place = Some(key);
        }
    }

    fn sweep_page(&mut self, key: &[u8], cutoff: u64, effort: &mut Effort) {
        let Some((path, chunk)) = parse_page_key(key) else { return };
        let was_used = self.state.was_used(&path);
        let Some(slot) = self.state.open_for_upkeep(&path) else { return self.erase_if_stray(&path, key) };
        if let Some(number) = chunk.filter(|&number| is_record_page(number)) {
            let was_used = self.state.was_record_page_used(&path, number);
            let page = self.state.open_record_page(slot, number);
            self.forget_records(slot, page, cutoff, effort);
            self.state.set_aside(page, was_used, true);
        } else {
            self.sweep_outputs(slot, chunk);
        }
        if chunk.is_none() {
            Incarnations::load(&mut self.state, slot).sweep(&mut self.state, slot, cutoff);
            self.forget_records(slot, slot, cutoff, effort);
            let forwarding =
                self.state.pages[slot].cells.get(FORWARDING).and_then(|cell| decode::<Forwarding>(cell).ok());
            if forwarding.is_some_and(|forwarding| forwarding.since_ms < cutoff) {
                self.state.write(slot, Write::Remove(FORWARDING));
            }
            forget_earlier(&mut self.state, slot, cutoff);
        }
        // A context that nobody has used since the last pass leaves memory, even if there is room.
        self.state.set_aside(slot, was_used, chunk.is_none());
    }
}
