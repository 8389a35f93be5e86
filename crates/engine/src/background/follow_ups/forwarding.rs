//! How a follow-up finds a context that has changed owner.
//!
//! A context that leaves an address leaves a forwarding address there. A follow-up that meets one is not run. Its
//! outcome is a [`Redirect`], which is recorded like any other, and its sender sends it on. So the follow-up never
//! leaves its sender's page, and has one outcome at each address that it visits.
//!
//! Contexts of one name may use an address one after another. A redirected follow-up therefore names the [`Journey`]
//! of the context that it is after, and is applied to no other.
//!
//! An *alias* is an address where no context lives, and whose forwarding address the application keeps up to date.

use loom_pages::{Cells, Write};
use loom_protocol::{Outcome, Path, Rejection};
use loom_units::stable_hash;
use serde::{Deserialize, Serialize};

use crate::state::layout::{EARLIER_FORWARDINGS, EXISTS, FORWARDING, JOURNEY, Key, decode, encode, join};
use crate::state::{Slot, State};

/// The code of the rejection that carries a [`Redirect`]. It passes only between engines.
const REDIRECTED: &str = "loom.redirected";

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

/// Tells a context that has changed owner from others of its name, and counts its changes of owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Journey {
    #[serde(with = "postcard::fixint::le")]
    pub(crate) id: u64,
    /// A follow-up is redirected only to a later leg, so it can't go round in a circle.
    pub(crate) leg: u64,
}

impl Journey {
    /// A follow-up that comes from an alias is after no context in particular, like one that was sent to the address.
    const ANY: Self = Self { id: 0, leg: 0 };

    /// The journey of the context in `cells` once it has left `from`. `seed` is that of the event that takes it away.
    pub(crate) fn on_leaving(cells: &Cells, from: &Path, seed: u64) -> Self {
        match Self::of_resident(cells) {
            Some(Self { id, leg }) => Self { id, leg: leg.saturating_add(1) },
            None => Self { id: seed ^ stable_hash(from.as_str().as_bytes()), leg: 1 },
        }
    }

    pub(crate) fn of_resident(cells: &Cells) -> Option<Self> {
        decode(cells.get(JOURNEY)?).ok()
    }

    /// The client's name for the follow-ups that are after this leg and come from the sender's queue `queue`. Each
    /// queue acknowledges at its own pace, and a follow-up may visit an address twice, so both are part of the name.
    pub(in crate::background) fn client_name(self, queue: &[u8]) -> String {
        let queue: String = queue.iter().map(|byte| format!("{byte:02x}")).collect();
        format!("{:x}.{:x}.{queue}", self.id, self.leg)
    }

    /// Reads a [`Self::client_name`]. A follow-up that has not been redirected has an empty one.
    pub(crate) fn from_client_name(name: &str) -> Option<Self> {
        let mut numbers = name.split('.').map(|number| u64::from_str_radix(number, 16).ok());
        Some(Self { id: numbers.next()??, leg: numbers.next()?? })
    }
}

/// Where to send a follow-up next, and which context it is after.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Redirect {
    pub(in crate::background) to: Path,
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

/// What a [`FORWARDING`] cell holds. One from an older backup lacks the journey, and is not followed.
type Departure = (Forwarding, Journey);

/// Where the receiver of a follow-up is, as far as one address knows.
pub(crate) enum Receiver {
    /// The follow-up is to be run at this address, which rejects it if no context is there.
    Here,
    Moved(Redirect),
    /// The context that it is after is not here, and this address does not know where it went.
    Unknown,
}

impl Receiver {
    /// `sought` is the journey that the follow-up is after, if it has been redirected.
    pub(crate) fn of(cells: &Cells, sought: Option<Journey>) -> Self {
        let moved = |(forwarding, journey): Departure| Self::Moved(Redirect { to: forwarding.to, journey });
        let Some(sought) = sought.filter(|sought| *sought != Journey::ANY) else {
            let departure = if cells.get(EXISTS).is_some() { None } else { latest_departure(cells) };
            return departure.map_or(Self::Here, moved);
        };
        if Journey::of_resident(cells).is_some_and(|resident| resident.id == sought.id) {
            return Self::Here;
        }
        let earlier = [&earlier_key(sought)[..], EARLIER_FORWARDINGS].map(|key| cells.get(key).map(departures_in));
        let mut departures = latest_departure(cells).into_iter().chain(earlier.into_iter().flatten().flatten());
        departures.find(|(_, journey)| journey.id == sought.id && journey.leg > sought.leg).map_or(Self::Unknown, moved)
    }
}

fn latest_departure(cells: &Cells) -> Option<Departure> {
    decode(cells.get(FORWARDING)?).ok()
}

/// The cell that says where this context last went from an address that another has come to since.
fn earlier_key(journey: Journey) -> Key {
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
    if Journey::of_resident(cells).is_some_and(|resident| resident.id == latest.1.id) {
        return None;
    }
    Some((earlier_key(latest.1), encode(&vec![latest]).into_vec()))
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
