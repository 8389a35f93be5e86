//! When an address passed from one context to another, so that a follow-up which was sent before is not given to the newcomer.
//!
//! Only an address that is used again has such cells. The newest stays for as long as its context does, however late a follow-up is.

use loom_pages::Write;
use loom_protocol::Path;

use super::latest_departure;
use crate::addressee::{Commit, Journey, Postmark};
use crate::records::{Record, Records, Succession};
use crate::state::layout::{Key, SUCCESSION, join};
use crate::state::{Slot, State};

/// The key of the cell that is to record a succession. A run of deletions needs only one.
pub(crate) fn key_of_succession(page: Records<'_>, new: &Succession) -> Key {
    match newest_first(page).next() {
        Some((key, newest)) if newest.former.is_none() && new.former.is_none() => key.into(),
        newest => {
            let number = newest.and_then(|(key, _)| key.last_chunk()).map_or(0, |it| u64::from_be_bytes(*it));
            join(&[SUCCESSION, &number.wrapping_sub(1).to_be_bytes()])
        }
    }
}

fn newest_first(page: Records<'_>) -> impl Iterator<Item = (&[u8], Succession)> {
    page.read_all(SUCCESSION)
}

/// The ids of the contexts that are recorded to have come after another.
pub(super) fn newcomers(page: Records<'_>) -> impl Iterator<Item = u64> {
    newest_first(page).map(|(_, succession)| succession.newcomer)
}

/// The id of the context that is at the address, or else of the last to have gone from there to another owner.
pub(crate) fn holder(page: Records<'_>, path: &Path) -> Option<u64> {
    Journey::of_resident(page, path).or_else(|| Some(latest_departure(page)?.journey)).map(|journey| journey.id)
}

/// The earliest succession that came after `sent`.
#[inline]
pub(super) fn first_after(page: Records<'_>, path: &Path, sent: &Postmark, now_ms: u64) -> Option<Succession> {
    let all = newest_first(page).map(|(_, succession)| succession);
    // A restore may have undone the newest.
    let standing = all.skip_while(|it| holder(page, path).is_some_and(|holder| holder != it.newcomer));
    let (mut first, mut is_after) = (None, true);
    for succession in standing {
        // A fast clock may date the sending after the newer ones, though it is certain to precede an older one.
        is_after = sent.surely_precedes(&succession.at) || is_after && sent.precedes(&succession.at, now_ms);
        if is_after {
            first = Some(succession);
        } else if succession.at.last_clock() < sent.clock {
            // An address's clock only rises, so no older one is of the same event, or later on the same shard.
            break;
        }
    }
    first
}

/// Completes such a cell that an event across shards has written.
pub(in crate::background) fn log_commit(state: &mut State, slot: Slot, key: &[u8], commit: Commit) {
    if let Some(mut succession) = state.records(slot).read::<Succession>(key) {
        succession.at.commit = Some(commit);
        state.write(slot, Write::Put(key, &succession.to_cell()));
    }
}

/// Whether [`forget_old`] will find something to do, though nothing is written to the page.
pub(in crate::background) fn will_expire(page: Records<'_>, path: &Path) -> bool {
    page.scan(SUCCESSION).nth(usize::from(holder(page, path).is_some())).is_some()
}

/// Drops the successions from before `cutoff`, as far as the batch has room. At an address that is in use the newest of them stays,
/// and turns away whatever was sent before it.
pub(in crate::background) fn forget_old(state: &mut State, slot: Slot, cutoff: u64) {
    let page = state.records(slot);
    let mut all = newest_first(page).map(|(key, succession)| (Key::from(key), succession)).peekable();
    let Some((_, newest)) = all.peek() else { return };
    let is_in_use = newest.at.unix_ms >= cutoff || holder(page, &state.pages[slot].path).is_some();
    let mut old = all.skip_while(|(_, succession)| succession.at.unix_ms >= cutoff);
    let kept = if is_in_use { old.next() } else { None };
    let dropped: Vec<Key> = old.map(|(key, _)| key).collect();
    if let Some((key, kept)) = kept.filter(|_| !dropped.is_empty()) {
        state.write(slot, Write::Put(&key, &Succession { former: None, ..kept }.to_cell()));
    }
    for key in dropped.iter().rev() {
        if state.log.is_full() {
            break;
        }
        state.write(slot, Write::Remove(key));
    }
}
