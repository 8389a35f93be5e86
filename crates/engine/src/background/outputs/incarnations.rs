//! Tells apart the contexts that have lived at one path, so that a subscription ends with its own.
//!
//! Outputs are numbered by path, and go on counting when a context is created again or comes back. Each stay at the
//! path is an *incarnation*, with a rising number. When one ends, the path's page records where among the outputs that was.
//! A subscriber can so be told however late it asks, and whichever shard or leader has the page by then.
//!
//! An empty path that never had an output is forgotten in time. So that no number is used twice there, a path without a count
//! starts at [`State::first_incarnation`], which is above all that the shard has forgotten, or any that gave it a subtree.

use loom_pages::{Cells, Write};
use loom_protocol::Path;

use crate::addressee::{Addressee, Era, Eras, are_comparable};
use crate::core::Core;
use crate::departure::{Departure, MAX_IN_VIEW};
use crate::message::{End, Incarnation};
use crate::records::{Arrival, Ending, KnownIncarnations, Record, Records};
use crate::state::layout::{
    END, EXISTS, FIRST_INCARNATION, FORWARDING, INCARNATIONS, Key, OUTPUTS, RESTORED_ARRIVAL, SHARD_PAGE, encode,
    identity_of, join,
};
use crate::state::{Slot, State};

/// A path keeps as many ends as it is promised to keep outputs.
const MAX_KEPT: u64 = 65_536;
const MAX_FORGOTTEN_AT_ONCE: usize = 4096;
/// The most that recording an end logs, apart from the path that the context moved to.
pub(crate) const END_BYTES: usize = 96;

/// What one path knows of its incarnations.
pub(in crate::background) struct Incarnations(KnownIncarnations);

impl Incarnations {
    pub(in crate::background) fn load(state: &State, slot: Slot) -> Self {
        Self(state.records(slot).read(INCARNATIONS).unwrap_or_default())
    }

    fn store(&self, state: &mut State, slot: Slot) {
        state.write(slot, Write::Put(INCARNATIONS, &self.0.to_cell()));
    }

    pub(in crate::background) fn current(&self) -> u64 {
        self.0.current
    }

    /// A context has come to the path. Returns whether that has set its count.
    pub(in crate::background) fn begin(core: &mut Core, slot: Slot, is_restored: bool) -> bool {
        let arrival = Arrival { unix_ms: core.likeliest_ms(), memory_ms: core.retry_window.as_millis() as u64 };
        let state = &mut *core.state;
        let (mut all, cells) = (Self::load(state, slot), &state.pages[slot].cells);
        let needs_count = state.first_incarnation > 0 && cells.get(INCARNATIONS).is_none();
        if needs_count {
            (all.0.current, all.0.oldest) = (state.first_incarnation, state.first_incarnation);
        }
        // A context that a restore brings back has been here before, and its backup says when it came.
        if all.0.current > 0 && (all.0.oldest == all.0.current || is_restored) {
            all.0.after_forgotten = Some(arrival).filter(|_| !is_restored);
            all.store(state, slot);
        }
        needs_count
    }

    /// Ends the current incarnation just before the output `next`.
    pub(in crate::background) fn end(
        mut self,
        state: &mut State,
        slot: Slot,
        next: u64,
        departure: Departure,
        unix_ms: u64,
    ) {
        let Departure { identity, moved_to } = departure;
        let ending = Ending { end: End { next, moved_to }, unix_ms, shard_clock: state.totals.clock, identity };
        state.write(slot, Write::Put(&key(self.0.current), &ending.to_cell()));
        self.0.current += 1;
        if self.0.current - self.0.oldest > MAX_KEPT {
            self.forget_oldest(state, slot);
        }
        self.store(state, slot);
    }

    /// Where the latest context to leave the path went, if that is still known.
    pub(in crate::background) fn last_moved_to(&self, state: &State, slot: Slot) -> Option<Path> {
        if self.0.oldest == self.0.current { None } else { record(state, slot, self.0.current - 1).end.moved_to }
    }

    /// The departures that a view is told of, oldest first. The last is that of the incarnation before the current one.
    pub(in crate::background) fn latest_departures(&self, state: &State, slot: Slot) -> Vec<Departure> {
        let first = self.0.current.saturating_sub(MAX_IN_VIEW as u64).max(self.0.oldest);
        let departure = |incarnation| {
            let Ending { identity, end, .. } = record(state, slot, incarnation);
            Departure { identity, moved_to: end.moved_to }
        };
        (first..self.0.current).map(departure).collect()
    }

    /// The incarnation that output `n` belongs to, or will. Forgotten ones count as part of the oldest that is kept.
    pub(in crate::background) fn containing(&self, state: &State, slot: Slot, n: u64) -> u64 {
        let (mut low, mut high) = (self.0.oldest, self.0.current);
        while low < high {
            let middle = low.midpoint(high);
            if record(state, slot, middle).end.next <= n {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        low
    }

    /// The number comes from a client, and may be any. One that is not known counts as having ended.
    pub(in crate::background) fn describe(&self, state: &State, slot: Slot, number: u64) -> Incarnation {
        let is_kept = (self.0.oldest..=self.0.current).contains(&number);
        if !is_kept {
            // Its outputs can't be told from those of others, so a subscriber that lacks any is told of a gap.
            let next = if number < self.0.oldest { self.0.forgotten_before } else { 0 };
            return Incarnation { number, first: next, end: Some(End { next, moved_to: None }) };
        }
        let first = if number == self.0.oldest { 0 } else { record(state, slot, number - 1).end.next };
        let end = if number == self.0.current { None } else { Some(record(state, slot, number).end) };
        Incarnation { number, first, end }
    }

    /// Forgets the ends from before both the Unix ms `cutoff` and the shard's clock `old_below`, which keeps them for as long as outputs
    /// however short the retry window is. That clock leaps, so the difference of two readings is no age.
    pub(in crate::background) fn sweep(mut self, state: &mut State, slot: Slot, cutoff: u64, old_below: u64) {
        let oldest = self.0.oldest;
        for _ in (self.0.oldest..self.0.current).take(MAX_FORGOTTEN_AT_ONCE) {
            let Ending { unix_ms, shard_clock, .. } = record(state, slot, self.0.oldest);
            if unix_ms >= cutoff || shard_clock >= old_below {
                break;
            }
            self.forget_oldest(state, slot);
        }
        if self.0.oldest == oldest {
            return;
        }
        // The count alone must not keep a page for every path that was ever used.
        let cells = &state.pages[slot].cells;
        if self.0.oldest == self.0.current && cells.get(EXISTS).is_none() && cells.get(OUTPUTS).is_none() {
            state.write(slot, Write::Remove(INCARNATIONS));
            raise_first_incarnation(state, self.0.current);
        } else {
            self.store(state, slot);
        }
    }

    fn forget_oldest(&mut self, state: &mut State, slot: Slot) {
        assert!(self.0.oldest < self.0.current, "only an incarnation that has ended can be forgotten");
        self.0.forgotten_before = record(state, slot, self.0.oldest).end.next;
        state.write(slot, Write::Remove(&key(self.0.oldest)));
        self.0.oldest += 1;
    }
}

/// Numbers below `first` may have been used at any path that has no count.
pub(crate) fn raise_first_incarnation(state: &mut State, first: u64) {
    if first > state.first_incarnation {
        state.first_incarnation = first;
        state.log.write_table(SHARD_PAGE, Write::Put(FIRST_INCARNATION, &encode(&first)));
    }
}

/// A restore is loading addresses that may have had contexts of which its backup has no trace. So each that comes is noted.
pub(crate) fn note_restore(state: &mut State) {
    raise_first_incarnation(state, 1);
    let restored = Era(state.tick().clock);
    state.raise_eras(Eras { restored, ..Eras::default() });
}

/// One incarnation of a path.
pub(in crate::background) enum Stay {
    Present,
    /// With the identity of its context.
    Ended(u64),
}

/// None if it has not begun, is forgotten, or has been left out because the path's count started higher.
pub(in crate::background) fn stay_with_number(page: Records<'_>, number: u64) -> Option<Stay> {
    let known: KnownIncarnations = page.read(INCARNATIONS).unwrap_or_default();
    if number == known.current {
        return page.get(EXISTS).map(|_| Stay::Present);
    }
    page.read::<Ending>(&key(number)).filter(|it| it.identity != 0).map(|it| Stay::Ended(it.identity))
}

fn latest_arrival(page: Records<'_>) -> Option<Arrival> {
    let own = page.read::<KnownIncarnations>(INCARNATIONS).and_then(|known| known.after_forgotten);
    own.or_else(|| page.read(RESTORED_ARRIVAL))
}

pub(crate) fn leads_to_a_context(cells: &Cells) -> bool {
    cells.get(EXISTS).is_some() || cells.get(FORWARDING).is_some()
}

/// The [`RESTORED_ARRIVAL`] cell that a backup of this page has.
pub(crate) fn arrival_for_backup(page: Records<'_>) -> Option<Arrival> {
    latest_arrival(page).filter(|_| leads_to_a_context(&page))
}

/// Drops a backup's arrival once its context is gone. The next to come is noted anew.
pub(in crate::background) fn forget_restored_arrival(state: &mut State, slot: Slot) {
    let cells = &state.pages[slot].cells;
    if cells.get(RESTORED_ARRIVAL).is_some() && !leads_to_a_context(cells) {
        state.write(slot, Write::Remove(RESTORED_ARRIVAL));
    }
}

/// Whether the `addressee` may be a context that the path has forgotten. It is then none that has come since.
#[inline]
pub(in crate::background) fn may_be_forgotten(page: Records<'_>, addressee: &Addressee, now_ms: u64) -> bool {
    let Some(sent) = addressee.postmark() else { return false };
    if matches!(addressee, Addressee::Forgotten(_)) {
        return true;
    }
    let Some(Arrival { unix_ms, memory_ms }) = latest_arrival(page) else { return false };
    let known_ms = match *addressee {
        Addressee::Restored(_, restored_ms) if restored_ms <= unix_ms => return true,
        Addressee::Vouched(_, vouched_ms) => vouched_ms,
        _ => sent.latest_ms(),
    };
    known_ms.saturating_add(memory_ms) < unix_ms && are_comparable(known_ms, unix_ms, now_ms)
}

/// The identities of the contexts that are still known to have been deleted at the path. It is 0 where none was recorded.
pub(in crate::background) fn deletions(page: Records<'_>) -> impl Iterator<Item = u64> {
    page.read_all::<Ending>(END).filter(|(_, it)| it.end.moved_to.is_none()).map(|(_, it)| it.identity)
}

/// How the latest context left the path, if that is still known.
pub(crate) fn last_ending(page: Records<'_>) -> Option<Ending> {
    let KnownIncarnations { current, oldest, .. } = page.read(INCARNATIONS)?;
    page.read(&key((oldest..current).next_back()?))
}

/// When the context that a restore is bringing back was deleted at this address, in Unix ms, if that is still known.
pub(crate) fn time_of_deletion(page: Records<'_>) -> Option<u64> {
    let last = last_ending(page).filter(|last| last.identity != 0 && last.identity == identity_of(&page))?;
    last.end.moved_to.is_none().then_some(last.unix_ms)
}

/// Whether the context with this identity is still known to have been deleted at this address.
pub(crate) fn was_deleted(page: Records<'_>, identity: u64) -> bool {
    let own = page.read_all::<Ending>(END).filter(|(_, it)| it.identity == identity);
    own.last().is_some_and(|(_, it)| it.end.moved_to.is_none())
}

fn key(incarnation: u64) -> Key {
    join(&[END, &incarnation.to_be_bytes()])
}

/// The end of an incarnation that is kept.
fn record(state: &State, slot: Slot, incarnation: u64) -> Ending {
    state.checked(Ending::from_cell(state.pages[slot].cells.get(&key(incarnation)).unwrap_or_default()))
}
