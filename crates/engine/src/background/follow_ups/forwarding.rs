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

use loom_pages::Write;
use loom_protocol::backup::Extent;
use loom_protocol::{Path, Rejection};

use crate::addressee::{Addressee, Era, Journey};
use crate::background::outputs::incarnations::{Stay, deletions, may_be_forgotten, stay_with_number};
use crate::records::{ChangeOfHands, Forwarding, Record, Records, Redirect, Stored, Succession, earlier_key};
use crate::state::layout::{EARLIER_FORWARDINGS, EXISTS, FORWARDING, Key};
use crate::state::{Slot, State};

/// Starts the `moved_to` that names the context which has rejected a follow-up. That too passes only between engines.
const SIGNED: &str = "/loom.context:";

/// Adds to the rejection of a follow-up which context it is from, so that a retry of its dead letter reaches no other.
pub(crate) fn sign(rejection: &mut Rejection, page: Records<'_>, path: &Path) {
    if let Some(Journey { id, .. }) = Journey::of_resident(page, path)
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
    // That names no context.
    signer.filter(|&id| id != Journey::ANY.id).or(sought).map_or(first, |id| Addressee::of(Some(id)))
}

/// Where a context is, as far as one address knows.
pub(crate) enum Receiver {
    /// At this address, if any context is.
    Here,
    Moved(Redirect),
    /// It is not here, and this address does not know where it went.
    Unknown,
}

impl Receiver {
    /// Looks for a context at `path`, whose page this is. The time is `now_ms` at most.
    pub(crate) fn of(page: Records<'_>, path: &Path, addressee: &Addressee, now_ms: u64) -> Self {
        let whoever = || {
            let departure = if page.get(EXISTS).is_some() { None } else { latest_departure(page) };
            departure.map_or(Self::Here, Self::Moved)
        };
        let is_restored = matches!(addressee, Addressee::RestoredUnbound(_));
        let unless_in_doubt = |era| if is_unchanged_since(page, era, is_restored) { whoever() } else { Self::Unknown };
        let sought = match (addressee, addressee.postmark()) {
            (Addressee::Context(journey), _) => *journey,
            (Addressee::Unbound(sent), _) => return unless_in_doubt(sent.era),
            (&Addressee::RestoredUnbound(era), _) => return unless_in_doubt(era),
            (&Addressee::First { incarnation, era }, _) => match stay_with_number(page, incarnation) {
                Some(Stay::Present) => return Self::Here,
                Some(Stay::Ended(id)) => Journey { id, leg: 0 },
                None => return unless_in_doubt(era),
            },
            (_, None) => return whoever(),
            _ if may_be_forgotten(page, addressee, now_ms) => return Self::Unknown,
            (_, Some(sent)) if sent.is_blank() && has_unrecorded_succession(page, path) => return Self::Unknown,
            (_, Some(sent)) => match succession::first_after(page, path, sent, now_ms) {
                None => return whoever(),
                Some(Succession { former: Some(id), .. }) => Journey { id, leg: 0 },
                Some(Succession { former: None, .. }) => return Self::Unknown,
            },
        };
        if Journey::of_resident(page, path).is_some_and(|resident| resident.id == sought.id) {
            return Self::Here;
        }
        let earlier = page.read(&earlier_key(sought)).and_then(Forwarding::into_redirect);
        let mut departures = latest_departure(page).into_iter().chain(earlier);
        departures
            .find(|it| it.journey.id == sought.id && it.journey.leg > sought.leg)
            .map_or(Self::Unknown, Self::Moved)
    }
}

/// Whether the address knows of several contexts that had it before its first recorded succession. Work without a date may be for
/// any of them.
#[cold]
fn has_unrecorded_succession(page: Records<'_>, path: &Path) -> bool {
    let departed = forwardings(page).filter_map(|(_, forwarding)| forwarding.journey);
    let living = Journey::of_resident(page, path).into_iter().chain(departed).map(|journey| journey.id);
    let newcomers = BTreeSet::from_iter(succession::newcomers(page));
    BTreeSet::from_iter(living.chain(deletions(page))).difference(&newcomers).nth(1).is_some()
}

/// Whether the address has stood for no other context than its present holder, if any, since `era` began.
fn is_unchanged_since(page: Records<'_>, era: Era, is_restored: bool) -> bool {
    ChangeOfHands::of(page).standing().is_ok_and(|it| it.since <= era && (!is_restored || it.for_restored <= era))
}

fn latest_departure(page: Records<'_>) -> Option<Redirect> {
    page.read(FORWARDING).and_then(Forwarding::into_redirect)
}

/// All of an address's forwarding addresses, the latest first.
fn forwardings(page: Records<'_>) -> impl Iterator<Item = (&[u8], Forwarding)> {
    page.read_all(FORWARDING).chain(page.read_all(EARLIER_FORWARDINGS))
}

/// The new [`EARLIER_FORWARDINGS`] cell of an address to which a context has just come, if it displaces the forwarding
/// address of another.
pub(crate) fn displaced_forwarding(page: Records<'_>) -> Option<(Key, Stored)> {
    let latest: Forwarding = page.read(FORWARDING)?;
    let left = latest.journey.filter(|left| Journey::so_far(page).is_none_or(|resident| resident.id != left.id))?;
    Some((earlier_key(left), latest.to_cell()))
}

/// Where to store a backup's forwarding address, at an address that may know of a later departure.
///
/// That one stands, unless it took the same context to a place within `extent`, which the restore undoes.
pub(crate) fn restored_forwarding(
    page: Records<'_>,
    key: &[u8],
    left: Option<Journey>,
    extent: &Extent,
) -> Option<Key> {
    match page.read(key).and_then(Forwarding::into_redirect).zip(left) {
        Some((later, left)) if key == FORWARDING && later.journey.id != left.id => {
            restored_forwarding(page, &earlier_key(left), Some(left), extent)
        }
        Some((later, _)) if !extent.contains(&later.to) => None,
        _ => Some(key.into()),
    }
}

/// Whether the cell with this key holds a forwarding address.
#[inline]
pub(crate) fn is_forwarding(key: &[u8]) -> bool {
    key == FORWARDING || key.starts_with(EARLIER_FORWARDINGS)
}

/// Where the contexts went that have lately left an address, the last to leave first.
pub(crate) fn destinations_from(page: Records<'_>) -> impl Iterator<Item = Path> {
    forwardings(page).map(|(_, left)| left.to)
}

/// When the first context left that an address still has a forwarding address for, in Unix ms. An alias has no date.
pub(in crate::background) fn date_of_first_departure(page: Records<'_>) -> Option<u64> {
    forwardings(page).map(|(_, left)| left.since_ms).filter(|&since_ms| since_ms != u64::MAX).min()
}

/// The cells of an address's forwarding addresses, as if none had been left before `now_ms`.
pub(crate) fn renewed_forwardings(page: Records<'_>, now_ms: u64) -> Vec<(Key, Stored)> {
    forwardings(page).map(|(key, left)| (key.into(), left.renewed(now_ms).to_cell())).collect()
}

/// Logs such a cell that an event has written, if it is still there. It ages from now, since the event's own time may be long past.
pub(in crate::background) fn log_renewed(state: &mut State, slot: Slot, key: &[u8], now_ms: u64) {
    if let Some(left) = state.records(slot).read::<Forwarding>(key) {
        state.write(slot, Write::Put(key, &left.renewed(now_ms).to_cell()));
    }
}

/// Drops an address's forwarding addresses that were left before `cutoff`, as far as the batch has room.
pub(in crate::background) fn forget_old(state: &mut State, slot: Slot, cutoff: u64) {
    let old = forwardings(state.records(slot)).filter(|(_, left)| left.since_ms < cutoff);
    for key in Vec::from_iter(old.map(|(key, _)| Key::from(key))) {
        if state.log.is_full() {
            break;
        }
        state.write(slot, Write::Remove(&key));
    }
}
