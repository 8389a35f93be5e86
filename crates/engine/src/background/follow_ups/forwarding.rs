//! How a follow-up finds a context that has changed owner.
//!
//! A context that leaves an address leaves a forwarding address there. A follow-up that meets one is not run. Its
//! outcome is a [`Redirect`], which is recorded like any other, and its sender sends it on. So the follow-up never
//! leaves its sender's page, and has one outcome at each address that it visits.
//!
//! Contexts of one name may use an address one after another. [`Receiver::of`] is the one place that tells them apart, for
//! follow-ups, their reports, the results of tasks and visits.
//!
//! An *alias* is an address where no context lives, and whose forwarding address the application keeps up to date.

pub(in crate::background) mod succession;

use std::collections::BTreeSet;

use loom_pages::{Cells, Write};
use loom_protocol::backup::Extent;
use loom_protocol::{Outcome, Path, Rejection};
use serde::{Deserialize, Serialize};

use self::succession::Succession;
use crate::addressee::{Addressee, Journey};
use crate::background::outputs::incarnations::{deletions, may_be_forgotten};
use crate::state::layout::{EARLIER_FORWARDINGS, EXISTS, FORWARDING, Key, decode, encode, join};
use crate::state::{Slot, State};

/// The code of the rejection that carries a [`Redirect`]. It passes only between engines.
const REDIRECTED: &str = "loom.redirected";
/// Starts the `moved_to` that names the context which has rejected a follow-up. That too passes only between engines.
const SIGNED: &str = "/loom.context:";

/// Where a context went when it changed owner.
#[derive(Serialize, Deserialize)]
pub(crate) struct Forwarding {
    pub(crate) to: Path,
    pub(crate) since_ms: u64,
}

impl Forwarding {
    /// The [`FORWARDING`] cell of an alias for whatever lives at `to`. It never grows old.
    pub(crate) fn of_alias(to: &Path) -> Departure {
        (Self { to: to.clone(), since_ms: u64::MAX }, Journey::ANY)
    }
}

/// Where to send a follow-up next, and which context it is after.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Redirect {
    pub(crate) to: Path,
    pub(in crate::background) journey: Journey,
}

impl Redirect {
    pub(crate) fn from_outcome(outcome: &Outcome) -> Option<Self> {
        match outcome {
            Outcome::Rejected(_, rejection) if rejection.code == REDIRECTED => {
                Some(Self { to: rejection.moved_to.clone()?, journey: Journey::from_client_name(&rejection.message)? })
            }
            _ => None,
        }
    }

    pub(crate) fn into_rejection(self) -> Rejection {
        Rejection { moved_to: Some(self.to), ..Rejection::new(REDIRECTED, self.journey.client_name(&[])) }
    }

    pub(in crate::background) fn is_later_than(&self, other: &Self) -> bool {
        self.journey.leg > other.journey.leg
    }
}

/// Adds to the rejection of a follow-up which context it is from, so that a retry of its dead letter reaches no other.
pub(crate) fn sign(rejection: &mut Rejection, cells: &Cells, path: &Path) {
    if let Some(Journey { id, .. }) = Journey::of_resident(cells, path)
        && rejection.code != "no_such_context"
        && rejection.moved_to.is_none()
    {
        rejection.moved_to = format!("{SIGNED}{id}").parse().ok();
    }
}

/// Takes out what [`sign`] has added, and returns whom a retry of the rejected follow-up is for. That was `first` at its sending,
/// and it has since been after the context with the id `sought`, if any.
pub(super) fn take_signature(rejection: &mut Rejection, first: Addressee, sought: Option<u64>) -> Addressee {
    let signature = rejection.moved_to.take_if(|to| to.as_str().starts_with(SIGNED));
    let signer = signature.and_then(|it| it.last()?.1.parse().ok());
    // An earlier release signed so for an address that had no context.
    signer.filter(|&id| id != Journey::ANY.id).or(sought).map_or(first, |id| Addressee::of(Some(id)))
}

/// What a [`FORWARDING`] cell holds. One from an older backup lacks the journey, and is not followed.
type Departure = (Forwarding, Journey);

/// Where a context is, as far as one address knows.
pub(crate) enum Receiver {
    /// At this address, if any context is.
    Here,
    Moved(Redirect),
    /// It is not here, and this address does not know where it went.
    Unknown,
}

impl Receiver {
    /// Looks for a context at `path`, whose cells these are. The time is `now_ms` at most.
    pub(crate) fn of(cells: &Cells, path: &Path, addressee: &Addressee, now_ms: u64) -> Self {
        let moved = |(forwarding, journey): Departure| Self::Moved(Redirect { to: forwarding.to, journey });
        let whoever = || {
            let departure = if cells.get(EXISTS).is_some() { None } else { latest_departure(cells) };
            departure.map_or(Self::Here, moved)
        };
        let sought = match (addressee, addressee.postmark()) {
            (Addressee::Context(journey), _) => *journey,
            (_, None) => return whoever(),
            _ if may_be_forgotten(cells, addressee, now_ms) => return Self::Unknown,
            (_, Some(sent)) if sent.is_blank() && has_unrecorded_succession(cells, path) => return Self::Unknown,
            (_, Some(sent)) => match succession::first_after(cells, path, sent, now_ms) {
                None => return whoever(),
                Some(Succession { former: Some(id), .. }) => Journey { id, leg: 0 },
                Some(Succession { former: None, .. }) => return Self::Unknown,
            },
        };
        if Journey::of_resident(cells, path).is_some_and(|resident| resident.id == sought.id) {
            return Self::Here;
        }
        let earlier = [&earlier_key(sought)[..], EARLIER_FORWARDINGS].map(|key| cells.get(key).map(departures_in));
        let mut departures = latest_departure(cells).into_iter().chain(earlier.into_iter().flatten().flatten());
        departures.find(|(_, journey)| journey.id == sought.id && journey.leg > sought.leg).map_or(Self::Unknown, moved)
    }
}

/// Whether the address knows of several contexts that had it before its first recorded succession. An earlier release recorded
/// neither when it passed between those, nor when its work was sent, so that may be for any of them.
#[cold]
fn has_unrecorded_succession(cells: &Cells, path: &Path) -> bool {
    let earlier = cells.scan(EARLIER_FORWARDINGS).flat_map(|(_, cell)| departures_in(cell));
    let departed = latest_departure(cells).into_iter().chain(earlier).map(|(_, journey)| journey);
    let living = Journey::of_resident(cells, path).into_iter().chain(departed).map(|journey| journey.id);
    let newcomers = BTreeSet::from_iter(succession::newcomers(cells));
    BTreeSet::from_iter(living.chain(deletions(cells))).difference(&newcomers).nth(1).is_some()
}

fn latest_departure(cells: &Cells) -> Option<Departure> {
    decode(cells.get(FORWARDING)?).ok()
}

/// The cell that says where this context last went from an address that another has come to since.
pub(crate) fn earlier_key(journey: Journey) -> Key {
    join(&[EARLIER_FORWARDINGS, &journey.id.to_be_bytes()])
}

/// What an [`EARLIER_FORWARDINGS`] cell holds. It is one, but an earlier build kept up to 16 under that key alone, the newest first.
fn departures_in(cell: &[u8]) -> Vec<Departure> {
    decode(cell).unwrap_or_default()
}

/// The new [`EARLIER_FORWARDINGS`] cell of an address to which a context has just come, if it displaces the forwarding
/// address of another.
pub(crate) fn displaced_forwarding(cells: &Cells) -> Option<(Key, Vec<u8>)> {
    let latest = latest_departure(cells)?;
    if Journey::so_far(cells).is_some_and(|resident| resident.id == latest.1.id) {
        return None;
    }
    Some((earlier_key(latest.1), encode(&vec![latest]).into_vec()))
}

/// What to store for a backup's forwarding address, at an address that may know of a later departure.
///
/// That one stands, unless it took the same context to a place within `extent`, which the restore undoes.
pub(crate) fn restored_forwarding(cells: &Cells, key: &[u8], cell: &[u8], extent: &Extent) -> Option<(Key, Vec<u8>)> {
    let read = |cell| if key == FORWARDING { decode(cell).ok() } else { departures_in(cell).into_iter().next() };
    match cells.get(key).and_then(read).zip(read(cell)) {
        Some(((_, later), restored)) if key == FORWARDING && later.id != restored.1.id => {
            restored_forwarding(cells, &earlier_key(restored.1), &encode(&vec![restored]), extent)
        }
        Some(((later, _), _)) if !extent.contains(&later.to) => None,
        _ => Some((key.into(), cell.to_vec())),
    }
}

/// Whether the cell with this key holds a forwarding address.
#[inline]
pub(in crate::background) fn is_cell(key: &[u8]) -> bool {
    key == FORWARDING || key.starts_with(EARLIER_FORWARDINGS)
}

/// Such a cell, as if nothing in it had been left before `now_ms`. None if it can't be decoded.
fn renewed(key: &[u8], cell: &[u8], now_ms: u64) -> Option<Vec<u8>> {
    let renew = |(Forwarding { to, since_ms }, journey): Departure| {
        (Forwarding { to, since_ms: since_ms.max(now_ms) }, journey)
    };
    Some(if key == FORWARDING {
        encode(&renew(decode(cell).ok()?)).into_vec()
    } else {
        encode(&Vec::from_iter(departures_in(cell).into_iter().map(renew))).into_vec()
    })
}

/// Where the contexts went that have lately left an address, the last to leave first.
pub(crate) fn destinations_from(cells: &Cells) -> impl Iterator<Item = Path> {
    let earlier = cells.scan(EARLIER_FORWARDINGS).flat_map(|(_, cell)| departures_in(cell)).map(|(left, _)| left);
    cells
        .get(FORWARDING)
        .and_then(|cell| decode::<Forwarding>(cell).ok())
        .into_iter()
        .chain(earlier)
        .map(|left| left.to)
}

/// The cells of an address's forwarding addresses, as if none had been left before `now_ms`.
pub(crate) fn renewed_forwardings(cells: &Cells, now_ms: u64) -> Vec<(Key, Vec<u8>)> {
    let all = cells.get(FORWARDING).map(|cell| (FORWARDING, cell)).into_iter().chain(cells.scan(EARLIER_FORWARDINGS));
    all.filter_map(|(key, cell)| Some((key.into(), renewed(key, cell, now_ms)?))).collect()
}

/// Logs such a cell that an event has written, if it is still there. It ages from now, since the event's own time may be long past.
pub(in crate::background) fn log_renewed(state: &mut State, slot: Slot, key: &[u8], now_ms: u64) {
    if let Some(cell) = state.pages[slot].cells.get(key) {
        let cell = renewed(key, cell, now_ms).unwrap_or_else(|| cell.to_vec());
        state.write(slot, Write::Put(key, &cell));
    }
}

/// Drops an address's earlier forwarding addresses that were left before `cutoff`, as far as the batch has room.
pub(in crate::background) fn forget_earlier(state: &mut State, slot: Slot, cutoff: u64) {
    let is_old = |cell| departures_in(cell).first().is_none_or(|(newest, _)| newest.since_ms < cutoff);
    let old = state.pages[slot].cells.scan(EARLIER_FORWARDINGS).filter(|&(_, cell)| is_old(cell));
    for key in old.map(|(key, _)| Key::from(key)).collect::<Vec<_>>() {
        if state.log.is_full() {
            break;
        }
        state.write(slot, Write::Remove(&key));
    }
}
