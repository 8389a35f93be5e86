//! Marks the addresses that change hands, and has the root shard witness those changes with [eras](crate::state::eras).

use std::time::Duration;

use loom_pages::Write;
use loom_protocol::Path;
use loom_units::{Moment, ShardId};

use super::holder;
use crate::addressee::{Era, Eras};
use crate::core::Core;
use crate::message::BetweenShards;
use crate::message::binding::{Binding, Tag};
use crate::records::{ChangeOfHands, Record, Standing};
use crate::state::layout::CHANGE_OF_HANDS;
use crate::state::{Slot, State};

/// The root shard is asked at most and at least so often.
const MIN_PERIOD: Duration = Duration::from_secs(1);
const MAX_PERIOD: Duration = Duration::from_secs(30);
/// The sweep sees to any further ones.
const MAX_NEWCOMERS: usize = 16_384;

/// That an era began after the shard's clock had this reading.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Testimony {
    clock: u64,
    era: Era,
}

#[derive(Default)]
pub(crate) struct Witness {
    latest: Option<Testimony>,
    /// One whose era every shard has had time to hear of, and the next with its time. Each context that comes to a forgotten
    /// address is taken for as new as that era.
    ripe: Option<Testimony>,
    ripening: Option<(Testimony, Moment)>,
    /// The subtrees that have moved here since, each with the clock then. Their marks have other shards' readings.
    arrivals: Vec<(Path, u64)>,
    /// Whether some mark waits for a later testimony.
    is_wanted: bool,
    /// The addresses with such a mark at which a context has come, and whose follow-ups are in doubt meanwhile.
    newcomers: Vec<Path>,
    asked_at: Option<Moment>,
    is_answered: bool,
    /// At the root shard: the batch in which the present era has begun.
    begun_in: u64,
}

fn write(state: &mut State, slot: Slot, change: ChangeOfHands) {
    state.write(slot, Write::Put(CHANGE_OF_HANDS, &change.to_cell()));
}

fn period(core: &Core) -> Duration {
    (core.retry_window / 16).clamp(MIN_PERIOD, MAX_PERIOD)
}

impl Witness {
    /// The address at `slot` has ceased to stand for a context, which may have been `deleted`.
    pub(super) fn note_loss(&mut self, state: &mut State, slot: Slot, deleted: Option<u64>) {
        let clock = state.totals.clock;
        let change = match (deleted, ChangeOfHands::of(state.records(slot)).standing()) {
            (Some(id), Ok(until_then)) => ChangeOfHands::Deleted { clock, id, until_then },
            _ => ChangeOfHands::At(clock),
        };
        write(state, slot, change);
        self.is_wanted = true;
    }

    /// It stands for one that has come, or that a restore has brought.
    pub(super) fn note_arrival(&mut self, state: &mut State, slot: Slot, is_restored: bool) {
        let Eras { forgotten, restored, .. } = state.eras;
        let floor = Standing { since: forgotten, for_restored: if is_restored { forgotten } else { restored } };
        let (page, path) = (state.records(slot), &state.pages[slot].path);
        let change = ChangeOfHands::of(page);
        match (change, change.standing()) {
            (ChangeOfHands::Deleted { id, until_then, .. }, _) if holder(page, path) == Some(id) => {
                write(state, slot, until_then.and(floor).into());
            }
            (_, Ok(standing)) if standing.and(floor) != standing => write(state, slot, standing.and(floor).into()),
            (_, Err(_)) if self.newcomers.len() < MAX_NEWCOMERS => self.newcomers.push(path.clone()),
            _ => {}
        }
    }

    pub(crate) fn note_moved_in(&mut self, state: &State, prefix: &Path) {
        if self.asked_at.is_some() {
            self.arrivals.push((prefix.clone(), state.totals.clock));
            self.is_wanted = true;
        }
    }

    /// The era of this testimony, if that began after the change which `path` has marked at `clock`.
    fn era_after(&self, testimony: Option<Testimony>, path: &Path, clock: u64) -> Option<Era> {
        let is_later = |it: &Testimony| {
            clock < it.clock && !self.arrivals.iter().any(|(prefix, came)| *came >= it.clock && prefix.contains(path))
        };
        testimony.filter(is_later).map(|it| it.era)
    }

    /// Gives the mark at `slot` its era, or leaves it to the shard if the address is unused. Returns whether it must be looked at again.
    pub(super) fn review(&mut self, state: &mut State, slot: Slot) -> bool {
        let (page, path) = (state.records(slot), &state.pages[slot].path);
        let Some(change) = page.read::<ChangeOfHands>(CHANGE_OF_HANDS) else { return false };
        let is_used = holder(page, path).is_some();
        let era = match change.standing() {
            Ok(_) if is_used => return false,
            Ok(standing) => standing.since,
            Err(clock) => {
                self.is_wanted |= self.era_after(self.latest, path, clock).is_none();
                let Some(era) = self.era_after(if is_used { self.latest } else { self.ripe }, path, clock) else {
                    return true;
                };
                era
            }
        };
        if is_used {
            write(state, slot, ChangeOfHands::Before(era));
        } else {
            state.raise_eras(Eras { forgotten: era, ..Eras::default() });
            state.write(slot, Write::Remove(CHANGE_OF_HANDS));
        }
        false
    }

    pub(super) fn tick(&mut self, core: &mut Core) {
        let now = core.now.moment;
        if let Some((ripe, _)) = self.ripening.take_if(|(_, at)| now >= *at) {
            self.ripe = Some(ripe);
            self.arrivals.retain(|(_, came)| *came >= ripe.clock);
        }
        if self.ripening.is_none() && self.latest != self.ripe {
            self.ripening = self.latest.map(|it| (it, now + (4 * period(core)).max(core.retry_window / 4)));
        }
        let is_urgent = !self.newcomers.is_empty() || core.state.eras.restored > core.state.known_era();
        let pause = if is_urgent || !self.is_answered { MIN_PERIOD } else { period(core) };
        if self.asked_at.is_none_or(|at| now - at >= pause) {
            self.ask(core, is_urgent || self.is_wanted);
        }
    }

    fn ask(&mut self, core: &mut Core, needs_new: bool) {
        let is_owner = core.state.map.routes().any(|route| route.shard == core.shard);
        let root = core.routes.borrow().root.filter(|&root| is_owner && (needs_new || root != core.shard));
        (self.asked_at, self.is_answered) = (Some(core.now.moment), root.is_none());
        let Some(root) = root else { return };
        let tag = needs_new.then(|| Tag { term: core.term, clock: core.state.tick().clock });
        if core.state.handovers.is_none() {
            core.outbox.to_shard(root, BetweenShards::Binding(Box::new(Binding::AskEra(tag))));
        } else if let Some(Tag { clock, .. }) = tag {
            self.take_testimony(&mut core.state, Testimony { clock, era: Era(clock) });
        }
    }

    /// Runs at the root shard.
    pub(crate) fn answer(&mut self, core: &mut Core, asker: ShardId, tag: Option<Tag>) {
        if !core.is_root_shard() {
            return;
        }
        let state = &mut *core.state;
        if let Some(Tag { clock, .. }) = tag {
            // It must also be later than the eras of the follow-ups that a restore has loaded there.
            state.advance_clock(clock);
            let known = Era(state.tick().clock);
            state.raise_eras(Eras { known, ..Eras::default() });
            self.begun_in = state.log.open();
        }
        let message = BetweenShards::Binding(Box::new(Binding::Era(tag, state.eras.known)));
        if self.begun_in <= state.log.committed {
            core.outbox.to_shard(asker, message);
        } else {
            core.outbox.to_shard_after_commit(asker, message);
        }
    }

    pub(crate) fn handle_era(&mut self, core: &mut Core, tag: Option<Tag>, era: Era) {
        self.is_answered = true;
        core.state.raise_eras(Eras { known: era, ..Eras::default() });
        if let Some(Tag { clock, .. }) = tag.filter(|tag| tag.term == core.term)
            && self.latest.is_none_or(|latest| latest.clock < clock)
        {
            self.take_testimony(&mut core.state, Testimony { clock, era });
        }
    }

    /// A change that has come since the question is left to the next, which the sweep asks for.
    fn take_testimony(&mut self, state: &mut State, testimony: Testimony) {
        (self.latest, self.is_wanted) =
            (Some(testimony), self.arrivals.iter().any(|(_, came)| *came >= testimony.clock));
        for path in std::mem::take(&mut self.newcomers) {
            let slot = state.resident(path.as_str()).filter(|_| state.frozen_by(path.as_str()).is_none());
            if let Some(slot) = slot.filter(|&slot| holder(state.records(slot), &path).is_some())
                && self.review(state, slot)
            {
                self.newcomers.push(path);
            }
        }
    }
}
