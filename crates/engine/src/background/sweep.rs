//! Walks slowly over all pages and forgets what is old: retry records, forwarding addresses, outputs of contexts that
//! fell silent, and pages that a move has left behind. This is what bounds the disk under endless load.
//!
//! A context that leaves memory with nothing left to forget is [settled](Write::SETTLE), and is not read again until it changes.

use std::collections::VecDeque;
use std::time::Duration;

use loom_pages::Write;
use loom_protocol::Path;
use loom_units::Moment;
use serde::{Deserialize, Serialize};

use super::follow_ups::forwarding::{self, succession};
use super::outputs::ageing::life_of_outputs;
use super::outputs::incarnations::{Incarnations, forget_restored_arrival, leads_to_a_context};
use super::outputs::{Outputs, has_full_chunks};
use super::unheard::Unheard;
use super::witness::Witness;
use crate::core::{Core, Growth};
use crate::lifetime::SLIGHT_MS;
use crate::retry_records::{Effort, Reclaimer};
use crate::state::layout::{
    self, DORMANT, SWEEP_PAGE, UNSWEPT, decode, encode, is_record_page, page_key, parse_page_key,
};
use crate::state::{Damaged, Scan, Slot, State, read_table};

/// At least this many pages fall due in one tick.
const MIN_PAGES: u64 = 32;
/// How often a busy shard logs the sweep's progress.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// An idle one that has something to forget logs it so many times in a retry window, and in a term that may be as short as the last.
const IDLE_SAVES: u32 = 16;
/// A pass waits for a large page to be built for at most this share of the retry window.
const LOAD_WAIT_SHARE: u32 = 16;

pub(crate) struct Sweep {
    progress: Progress,
    pass: Option<Scan>,
    /// The pass's next page, if its context is being loaded, and since when.
    loading: Option<(Vec<u8>, Moment)>,
    /// How many more pages the pass should have looked at by now.
    pages_due: u64,
    /// What is older than this Unix ms is forgotten.
    cutoff: u64,
    /// When `progress.led` was last brought up to date.
    swept_at: Moment,
    saved_at: Moment,
    /// The last activity by the clock of `progress`, until nothing that it may have left is still to be forgotten.
    unswept_since: Option<Duration>,
    /// Whether that is `Some` in the log, and since when this leader leads if it has found it so.
    is_logged_as_unswept: bool,
    inherited_at: Option<Moment>,
    /// The last activity that has been noted there.
    activity: Moment,
    /// Whether this pass may have left something that a later one will forget.
    has_left_some: bool,
    pub(crate) unheard: Unheard,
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

impl Progress {
    /// Takes a reading, and returns the Unix ms before which both clocks say that a window has passed.
    fn cutoff(&mut self, unix_ms: u64, window: Duration) -> u64 {
        let age = |&(then, _): &(Duration, u64)| self.led.saturating_sub(then);
        if self
            .readings
            .back()
            .is_none_or(|last| age(last) >= window / 16 || unix_ms.saturating_add(SLIGHT_MS) < last.1)
        {
            self.readings.push_back((self.led, unix_ms));
        }
        while self.readings.get(1).is_some_and(|second| age(second) >= window) {
            self.readings.pop_front();
        }
        let old_enough = self.readings.front().filter(|first| age(first) >= window);
        // What was dated while the time was behind is younger than its date says.
        let dates = self.readings.iter().map(|&(_, then_ms)| then_ms);
        old_enough.map_or(0, |_| dates.fold(unix_ms.saturating_sub(window.as_millis() as u64), u64::min))
    }
}

impl Sweep {
    pub(crate) fn load(state: &State, now: Moment) -> Result<Self, Damaged> {
        let saved = read_table(&*state.committed, SWEEP_PAGE)?;
        let progress: Progress = saved.get(&[]).map(decode).transpose()?.unwrap_or_default();
        let pass = progress.place.clone().map(|place| Scan::new(state, page_key(&Path::root())).after(place));
        let unswept_since: Option<Duration> = saved.get(UNSWEPT).map_or(Ok(None), decode)?;
        Ok(Self {
            progress,
            pass,
            loading: None,
            pages_due: 0,
            cutoff: 0,
            swept_at: now,
            saved_at: now,
            unswept_since,
            is_logged_as_unswept: unswept_since.is_some(),
            inherited_at: unswept_since.map(|_| now),
            activity: now,
            has_left_some: true,
            unheard: Unheard::new(now, state.totals.clock),
        })
    }

    /// Whether a call that was first sent at this Unix ms is older than the window, both by the wall clock and by the
    /// time for which the shard has been led. Calling it `expired` is logged, so a jump ahead must not be enough.
    #[inline]
    pub(crate) fn is_past_window(&self, core: &Core, at: u64) -> bool {
        let end = at.saturating_add(core.retry_window.as_millis() as u64);
        if end >= core.earliest_ms() {
            return false;
        }
        // A later call has expired, so it has been settled before that this much time has passed.
        if at < core.state.expiry.end() {
            return true;
        }
        let Sweep { progress, swept_at, .. } = self;
        let led = progress.led + (core.now.moment - *swept_at);
        let mut readings = progress.readings.iter();
        readings.all(|&(then, then_ms)| end < then_ms.saturating_add(led.saturating_sub(then).as_millis() as u64))
    }

    /// Looks at the pages that are due, as far as one turn may. Returns whether more are due.
    pub(crate) fn sweep_some(
        &mut self,
        core: &mut Core,
        (outputs, witness): (&mut Outputs, &mut Witness),
        reclaimer: &mut Reclaimer,
        effort: Effort,
    ) -> bool {
        if core.last_activity > std::mem::replace(&mut self.activity, core.last_activity) {
            self.unswept_since = Some(self.progress.led + (core.now.moment - self.swept_at));
        }
        self.sweep_due_pages(core, (outputs, witness), reclaimer, effort);
        if self.is_logged_as_unswept != self.unswept_since.is_some() || self.is_save_due(core) {
            (self.saved_at, self.is_logged_as_unswept) = (core.now.moment, self.unswept_since.is_some());
            core.state.log.write_table(SWEEP_PAGE, Write::Put(&[], &encode(&self.progress)));
            core.state.log.write_table(SWEEP_PAGE, Write::Put(UNSWEPT, &encode(&self.unswept_since)));
            outputs.ageing.save(core);
        }
        self.pages_due > 0 && self.loading.is_none()
    }

    /// The time that a leader has not logged is lost with it, and puts off all that is to be forgotten.
    fn is_save_due(&self, core: &Core) -> bool {
        let (now, window) = (core.now.moment, core.retry_window);
        let unsaved = now - self.saved_at;
        let Some(since) = self.unswept_since.filter(|_| unsaved >= SAVE_INTERVAL) else { return false };
        let may_have_records = self.progress.led < since + 2 * window;
        core.last_activity > self.saved_at
            || unsaved >= if may_have_records { window / IDLE_SAVES } else { life_of_outputs(window) / 2 }
            || self.inherited_at.is_some_and(|began| unsaved >= (now - began) / IDLE_SAVES)
    }

    fn end_pass(&mut self, core: &mut Core) {
        let state = &mut *core.state;
        state.floors.forget(self.cutoff, &mut state.expiry, &mut state.log);
        (self.pass, self.pages_due, self.progress.place) = (None, 0, None);
        let has_left_some = self.has_left_some || !state.floors.is_empty();
        // A pass may not meet the pages whose first writes had not committed when it began.
        let lasts = if has_left_some { longest_life(core.retry_window) } else { core.retry_window };
        self.unswept_since.take_if(|since| self.progress.pass_began >= *since + lasts);
    }

    /// Lets more pages fall due, and returns whether a pass is under way. One starts every half window, until the
    /// shard has long been idle.
    pub(super) fn pace(&mut self, core: &mut Core) -> bool {
        self.unheard.tick(core);
        let earliest_ms = core.earliest_ms();
        let (now, window) = (core.now, core.retry_window);
        let (progress, elapsed) = (&mut self.progress, now.moment - std::mem::replace(&mut self.swept_at, now.moment));
        progress.led += elapsed;
        self.cutoff = progress.cutoff(earliest_ms, window);
        let since_pass_began = progress.led.saturating_sub(progress.pass_began);
        if self.pass.is_none()
            && since_pass_began >= window / 2
            && (self.unswept_since.is_some()
                || now.moment - core.last_activity < since_pass_began + longest_life(window))
        {
            self.has_left_some = false;
            self.unheard.begin_pass();
            self.pass = Some(Scan::new(&core.state, page_key(&Path::root())));
            (progress.pass_began, progress.met) = (progress.led, (progress.met.1, 0));
        }
        if self.pass.is_none() {
            return false;
        }
        let share = 4.0 * elapsed.as_secs_f64() / window.as_secs_f64();
        let pages = core.state.totals.contexts.max(progress.met.0).max(progress.met.1);
        self.pages_due = self.pages_due.saturating_add(((pages as f64 * share) as u64).max(MIN_PAGES));
        true
    }

    fn sweep_due_pages(
        &mut self,
        core: &mut Core,
        (outputs, witness): (&mut Outputs, &mut Witness),
        reclaimer: &mut Reclaimer,
        mut effort: Effort,
    ) {
        while self.pages_due > 0 && !effort.is_spent() {
            let next = || Some((self.pass.as_mut()?.next(&mut core.state)?, core.now.moment));
            let Some((key, since)) = self.loading.take().or_else(next) else {
                return self.end_pass(core);
            };
            effort.spend(Effort::PAGE);
            if let Some((path, chunk)) = parse_page_key(&key) {
                let state = &mut *core.state;
                let is_on_disk = !state.is_in_memory(&path) && state.map.owns(&path);
                if !is_on_disk || chunk.is_some() || is_settled(state, &key) != Some(true) {
                    let may_wait = is_on_disk && core.now.moment - since < core.retry_window / LOAD_WAIT_SHARE;
                    if may_wait
                        && state.frozen_by(path.as_str()).is_none()
                        && state.committed.load_if_large(&page_key(&path))
                    {
                        self.loading = Some((key, since));
                        break;
                    }
                    self.has_left_some |= sweep_page(
                        core,
                        (outputs, witness),
                        reclaimer,
                        (&key, path, chunk),
                        (self.cutoff, &self.unheard),
                        &mut effort,
                    );
                }
            }
            self.pages_due -= 1;
            self.progress.met.1 += 1;
            self.progress.place = Some(key);
        }
    }
}

/// How long after an event the last of what it has left can be forgotten.
fn longest_life(retry_window: Duration) -> Duration {
    retry_window + 2 * life_of_outputs(retry_window)
}

/// Returns whether the page has something left that a later pass may forget.
fn sweep_page(
    core: &mut Core,
    (outputs, witness): (&mut Outputs, &mut Witness),
    reclaimer: &mut Reclaimer,
    (key, path, chunk): (&[u8], Path, Option<u64>),
    (cutoff, unheard): (u64, &Unheard),
    effort: &mut Effort,
) -> bool {
    let was_used = core.state.was_used(&path);
    let Some(slot) = core.state.open_unless_frozen(&path) else {
        core.state.erase_if_stray(&path, key);
        return true;
    };
    if let Some(number) = chunk.filter(|&number| is_record_page(number)) {
        let was_used = core.state.was_record_page_used(&path, number);
        let page = core.state.open_record_page(slot, number);
        reclaimer.forget_records(core, slot, page, cutoff, effort);
        core.state.end_look(page, was_used, true);
    } else {
        outputs.sweep(core, slot, chunk);
    }
    if chunk.is_none() {
        let long_past_below = outputs.ageing.long_past_below(&path, core.now.moment);
        Incarnations::load(&core.state, slot).sweep(&mut core.state, slot, cutoff, long_past_below);
        reclaimer.forget_records(core, slot, slot, cutoff, effort);
    }
    let mut awaits_era = false;
    if chunk.is_none() && core.state.pages[slot].cells.get(DORMANT).is_none() {
        let cutoff_if_heard = unheard.cutoff_at(core, slot, cutoff);
        let was_in_use = leads_to_a_context(&core.state.pages[slot].cells);
        forwarding::forget_old(&mut core.state, slot, cutoff_if_heard);
        succession::forget_old(&mut core.state, slot, cutoff);
        forget_restored_arrival(&mut core.state, slot);
        if was_in_use && !leads_to_a_context(&core.state.pages[slot].cells) {
            witness.note_loss(&mut core.state, slot, None);
        }
        awaits_era = witness.review(&mut core.state, slot);
    }
    let is_empty = core.state.pages[slot].cells.is_empty();
    if is_empty {
        // The store will not list this page again, so no later pass would let it go.
        core.state.note_vacated(slot);
    }
    let has_more = chunk.is_some() || awaits_era || has_what_expires(core, slot);
    let may_settle = !has_more && core.log_limits.growth >= Growth::Events;
    // A context that nobody has used since the last pass leaves memory, even if there is room.
    core.state.end_look(slot, was_used, chunk.is_none());
    if may_settle && !is_empty && !core.state.is_in_memory(&path) && is_settled(&mut core.state, key) == Some(false) {
        core.state.log.write_table(key, Write::SETTLE);
    }
    has_more
}

fn is_settled(state: &mut State, key: &[u8]) -> Option<bool> {
    let is_settled = state.committed.is_settled(key);
    state.checked(is_settled)
}

/// Whether a later pass may find something to do in a context's own page, though nothing is written to it.
fn has_what_expires(core: &mut Core, slot: Slot) -> bool {
    layout::has_what_expires(&core.state.pages[slot].cells)
        || succession::will_expire(core.state.records(slot), &core.state.pages[slot].path)
        || has_full_chunks(core, slot)
}

#[test]
fn what_a_slow_clock_has_dated_is_kept_for_a_whole_window() {
    let (mut progress, window) = (Progress::default(), Duration::from_secs(600));
    let true_ms = |second: u64| 1_800_000_000_000 + second * 1000;
    let slow_ms = true_ms(1000) - 86_400_000;
    for second in 0..1700 {
        progress.led = Duration::from_secs(second);
        let cutoff = progress.cutoff(if second == 1000 { slow_ms } else { true_ms(second) }, window);
        assert!(!(1000..1600).contains(&second) || cutoff <= slow_ms, "forgotten at {second}");
        assert!(second < 1650 || cutoff > true_ms(1000), "still kept at {second}");
    }
}
