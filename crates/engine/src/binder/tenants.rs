//! Reads whom an address stands for, at a certain place of the event that has sent a follow-up there.

use loom_protocol::Path;
use loom_units::HashMap;

use crate::addressee::Place;
use crate::background::holder;
use crate::core::Core;
use crate::departure::Departure;
use crate::message::binding::{Finding, Tenant};
use crate::message::{AttemptId, IntentId};
use crate::records::{KnownIncarnations, Succession};
use crate::state::layout::{EXISTS, INCARNATIONS, SUCCESSION};
use crate::state::{Holder, Kind, Slot, State, Usage};
use crate::txn::Participant;

/// One look reads no more pages than this from the store.
const PAGES_READ_AT_ONCE: u64 = 256;

/// Looks at the addresses of one event's sendings. The write set has that event's own writes to this shard, and `own` its intents.
pub(crate) fn look_up<'a>(
    core: &mut Core,
    participant: &Participant,
    own: Option<&(AttemptId, Vec<IntentId>)>,
    sendings: impl Iterator<Item = (&'a Path, &'a Place)>,
) -> Vec<Finding> {
    let state = &mut *core.state;
    let (mark, last_read) = (state.write_set.mark(), state.pages_read() + PAGES_READ_AT_ONCE);
    let pages = Vec::from_iter(sendings.map(|(to, place)| (open(state, to, last_read), place)));
    let attempt = own.map(|(attempt, _)| *attempt);
    if let Some((attempt, intents)) = own
        && pages.iter().flat_map(|(page, _)| page).any(|&slot| writer(state, slot, EXISTS) == Some(*attempt))
    {
        participant.replay(state, *attempt, intents);
    }
    let changes = if pages.iter().any(|(page, _)| page.is_ok()) { Changes::by_page(state) } else { HashMap::default() };
    let find = |slot: Slot, place: &Place| {
        let tenant = changes.get(&slot).unwrap_or(&Changes::default()).tenant_at(state, slot, place);
        // An event that only takes a context away leaves the follow-up to that one, or to nobody.
        let contested = if matches!(tenant, Tenant::Context(_)) { SUCCESSION } else { EXISTS };
        let rival = writer(state, slot, contested).filter(|&other| Some(other) != attempt);
        rival.map_or(Finding::Is(tenant), |rival| Finding::Unless(rival, tenant))
    };
    let findings =
        pages.into_iter().map(|(page, place)| page.map_or_else(|why| why, |slot| find(slot, place))).collect();
    state.roll_back(mark);
    findings
}

fn open(state: &mut State, address: &Path, last_read: u64) -> Result<Slot, Finding> {
    let is_over_budget = state.pages_read() >= last_read && !state.is_in_memory(address) && state.map.owns(address);
    if is_over_budget || state.frozen_by(address.as_str()).is_some() {
        return Err(Finding::Later);
    }
    let slot = state.open_or_load(address, &mut 0).map_err(|_| Finding::Later)?;
    slot.ok_or_else(|| Finding::NotOwner(state.redirect(address).cloned()))
}

/// The attempt whose intent writes a cell with this prefix.
fn writer(state: &State, slot: Slot, prefix: &[u8]) -> Option<AttemptId> {
    state.pages[slot].locks.conflicting(prefix, Usage::ReadAll).find_map(|holder| match holder {
        Holder::Intent { attempt, .. } => Some(attempt),
        Holder::Claim { .. } => None,
    })
}

/// What the sending event itself has done to one address.
#[derive(Default)]
struct Changes {
    /// The places at which it has ceased to stand for a context, each with that context.
    losses: Vec<(Place, Tenant)>,
    /// How many contexts have left it, and whether any of those lives on.
    ends: u64,
    has_survivor: bool,
    /// Whether a context came before any left.
    was_empty: bool,
}

impl Changes {
    fn by_page(state: &State) -> HashMap<Slot, Self> {
        let mut all = HashMap::<Slot, Self>::default();
        for effect in state.write_set.since(0) {
            match effect.kind {
                Kind::End => {
                    let (changes, left) = (all.entry(effect.slot).or_default(), Departure::decode(effect.value));
                    let deletion = Departure::place_of_deletion(effect.value);
                    changes.ends += 1;
                    changes.has_survivor |= deletion.is_none();
                    changes.losses.extend(deletion.map(|place| (place, Tenant::Context(left.identity))));
                }
                Kind::Put if effect.key.starts_with(SUCCESSION) => {
                    let Some(Succession { at, former, .. }) = state.log.damage.read(effect.value) else { continue };
                    let loss = (at.place, former.map_or(Tenant::Unknown, Tenant::Context));
                    all.entry(effect.slot).or_default().losses.push(loss);
                }
                Kind::Put | Kind::Fill if effect.kind == Kind::Fill || effect.key == EXISTS => {
                    let changes = all.entry(effect.slot).or_default();
                    changes.was_empty |= changes.ends == 0;
                }
                _ => {}
            }
        }
        all
    }

    /// The page has all of the event's writes, but has not counted its incarnations yet.
    fn tenant_at(&self, state: &State, slot: Slot, place: &Place) -> Tenant {
        // A deletion comes before the succession that has its place.
        if let Some((_, tenant)) = self.losses.iter().filter(|(at, _)| at > place).min_by_key(|(at, _)| at) {
            return *tenant;
        }
        let page = state.records(slot);
        if let Some(id) = holder(page, &state.pages[slot].path) {
            return Tenant::Context(id);
        }
        match page.read::<KnownIncarnations>(INCARNATIONS) {
            Some(known) => Tenant::Next(known.current + self.ends),
            None if self.ends > 0 && !self.was_empty => Tenant::Next(self.ends),
            // The count may yet start higher, and the number would then be that of one which has left.
            None if self.has_survivor => Tenant::Unknown,
            None => Tenant::Next(state.first_incarnation + self.ends),
        }
    }
}
