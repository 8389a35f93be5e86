//! Retry records: what each client's calls to an address came to.
//!
//! One cell, the *head*, holds a client's floor and its latest record, so the usual call, which acknowledges the one
//! before it, costs one write. While that record is not acknowledged, later ones spill into cells of their own. The
//! cells are kept in pages of bounded size, and nothing here takes time that grows with their number.

mod import;
mod reclaim;
#[cfg(test)]
mod tests;

use loom_protocol::{Encoding, Outcome, Payload, Stamp};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub(crate) use self::import::{import, is_imported};
pub(crate) use self::reclaim::{Effort, Reclaimer};
use crate::state::layout::{self, CLIENT, Key};
pub(crate) use crate::state::record_key::{client_key, is_follow_up, sender_key, sender_of};
use crate::state::record_key::{head_of, is_own_key, is_record, own_key, reused_key};
use crate::state::{Damaged, Slot, State, charge};

/// One `ack` removes records that count for about this much, and leaves the others to the [`Reclaimer`].
const REMOVED_AT_ONCE: u64 = 64 << 10;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Head<'a> {
    /// The client has given up its results up to this `seq`.
    floor: u64,
    /// The latest `at` of its record, and of all that were given up.
    at: u64,
    spilled: bool,
    #[serde(borrow)]
    last: Option<Record<'a>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Record<'a> {
    seq: u64,
    at: u64,
    stamp: Stamp,
    rejected: bool,
    #[serde(with = "serde_bytes")]
    bytes: &'a [u8],
}

/// What a call says about its place among its client's.
pub(crate) struct CallId {
    /// The key of the client's retry records.
    pub(crate) client: Key,
    pub(crate) seq: u64,
    pub(crate) at: u64,
    pub(crate) ack: u64,
}

impl CallId {
    /// A call does not acknowledge itself, whatever it says.
    fn valid_ack(&self) -> u64 {
        self.ack.min(self.seq.saturating_sub(1))
    }
}

/// What the records say of one call.
pub(crate) enum Known {
    Outcome(Outcome),
    GivenUp,
    Nothing,
}

/// What a client still has at an address.
#[derive(Clone, Copy, Default)]
struct Remainder {
    floor: u64,
    /// The lowest `seq` that has a record.
    lowest: Option<u64>,
}

impl Remainder {
    fn keep(&mut self, seq: u64) {
        self.lowest = Some(self.lowest.map_or(seq, |lowest| lowest.min(seq)));
    }

    /// Whether some records have been given up, and are yet to be removed.
    fn is_unfinished(self) -> bool {
        self.lowest.is_some_and(|lowest| lowest <= self.floor)
    }
}

impl Record<'_> {
    fn outcome(self) -> Result<Outcome, Damaged> {
        Ok(if self.rejected {
            Outcome::Rejected(self.stamp, parse(self.bytes)?)
        } else {
            Outcome::Ok(self.stamp, Payload { encoding: Encoding::Binary, bytes: self.bytes.to_vec() })
        })
    }
}

fn parse<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Damaged> {
    postcard::from_bytes(bytes).map_err(|_| Damaged)
}

fn head<'a>(state: &'a mut State, home: Slot, client: &[u8]) -> Result<Option<Head<'a>>, Damaged> {
    state.record(home, client).map(parse).transpose()
}

pub(crate) fn look_up(state: &mut State, home: Slot, client: &[u8], seq: u64) -> Result<Known, Damaged> {
    let Some(Head { floor, spilled, last, .. }) = head(state, home, client)? else { return Ok(Known::Nothing) };
    if let Some(last) = last.filter(|last| last.seq == seq) {
        return last.outcome().map(Known::Outcome);
    }
    if spilled {
        for key in [reused_key(client, seq), own_key(client, seq)] {
            let record = state.record(home, &key).map(parse::<Record<'_>>).transpose()?;
            if let Some(record) = record.filter(|record| record.seq == seq) {
                return record.outcome().map(Known::Outcome);
            }
        }
    }
    Ok(if seq <= floor { Known::GivenUp } else { Known::Nothing })
}

/// Whether a call that has no record may have had one, or may have been refused as too old.
#[inline]
pub(crate) fn may_be_forgotten(state: &State, call: &CallId) -> bool {
    if is_follow_up(&call.client) { state.expiry.covers_follow_up(call.at) } else { state.expiry.covers(call.at) }
}

/// Expires what was sent up to `at`: calls or follow-ups, as the key of a client or a record says.
pub(crate) fn expire_up_to(state: &mut State, key: &[u8], at: u64) {
    if is_follow_up(key) { state.expiry.expire_follow_ups_up_to(at) } else { state.expiry.expire_up_to(at) }
}

/// Adds a call's record, and raises the client's floor to `ack` if that covers the record in its head.
fn add(state: &mut State, home: Slot, client: &[u8], ack: u64, new: Record<'_>) -> Result<Remainder, Damaged> {
    state.expiry.note_call(new.at);
    let old = head(state, home, client)?.unwrap_or_default();
    let mut remainder = Remainder { floor: old.floor.max(ack), lowest: None };
    if old.last.is_some_and(|last| last.seq > remainder.floor) {
        // The head's record is still wanted, so the head stays as it is, as far as it can.
        if !old.spilled {
            let marked = layout::encode(&Head { spilled: true, ..old });
            state.put_record(home, client, &marked);
        }
        let reused = reused_key(client, new.seq);
        let key = if state.record(home, &reused).is_none() { reused } else { own_key(client, new.seq) };
        state.put_record(home, &key, &layout::encode(&new));
        return Ok(remainder);
    }
    let mut at = old.at.max(new.at);
    if old.spilled {
        at = at.max(remove_given_up(state, home, client, &mut remainder));
    }
    let head = Head { floor: remainder.floor, at, spilled: remainder.lowest.is_some(), last: Some(new) };
    state.put_record(home, client, &layout::encode(&head));
    Ok(remainder)
}

/// Raises the client's floor to `ack`, if it has a head here. `at` is that of the call that said so.
fn give_up(state: &mut State, home: Slot, client: &[u8], at: u64, ack: u64) -> Result<Remainder, Damaged> {
    let Some(old) = head(state, home, client)? else { return Ok(Remainder::default()) };
    let (old_floor, old_at, was_spilled) = (old.floor, old.at, old.spilled);
    let mut remainder = Remainder { floor: old_floor.max(ack), lowest: None };
    let removed_at = if was_spilled { remove_given_up(state, home, client, &mut remainder) } else { 0 };
    let (floor, spilled) = (remainder.floor, remainder.lowest.is_some());
    let at = old_at.max(removed_at).max(if floor > old_floor { at } else { 0 });

    let last = head(state, home, client)?.ok_or(Damaged)?.last.filter(|last| last.seq > floor);
    if let Some(last) = last {
        remainder.keep(last.seq);
    }
    if (floor, at, spilled) != (old_floor, old_at, was_spilled) {
        let head = layout::encode(&Head { floor, at, spilled, last });
        state.put_record(home, client, &head);
    }
    Ok(remainder)
}

/// Removes some of the spilled records that the floor covers, and returns the latest `at` among them.
fn remove_given_up(state: &mut State, home: Slot, client: &[u8], remainder: &mut Remainder) -> u64 {
    let path = state.pages[home].path.clone();
    let (mut given_up, mut bytes, mut at) = (SmallVec::<[Key; 4]>::new(), 0, 0);
    state.scan_records(home, client, |key, value| {
        if key == client {
            return true;
        }
        let Ok(record) = parse::<Record<'_>>(value) else { return true };
        if record.seq > remainder.floor || bytes >= REMOVED_AT_ONCE {
            remainder.keep(record.seq);
            return !is_own_key(client, key);
        }
        bytes += charge(&path, key, value);
        at = at.max(record.at);
        given_up.push(Key::from_slice(key));
        true
    });
    for key in &given_up {
        state.remove_record(home, key);
    }
    at
}

/// The records in one page of an address's tree.
fn records_in(state: &State, page: Slot) -> impl Iterator<Item = (&[u8], &[u8])> {
    state.pages[page].cells.scan_from(CLIENT).take_while(|(key, _)| is_record(key))
}

/// Drops what one page has of calls first sent before `cutoff`, and makes such calls `expired` in the same batch.
/// Returns the clients that may still have records which they have given up.
///
/// A follow-up's record stays until its sender has acknowledged it, however long the sender is away.
fn forget(state: &mut State, home: Slot, page: Slot, cutoff: u64, effort: &mut Effort) -> Vec<Key> {
    let (mut old, mut unfinished) = (Vec::new(), Vec::new());
    for (key, value) in records_in(state, page) {
        effort.spend(charge(&state.pages[home].path, key, value));
        if head_of(key) == Some(key) {
            let Ok(head) = parse::<Head<'_>>(value) else { continue };
            if head.at < cutoff && (!is_follow_up(key) || head.last.is_none()) {
                old.push((Key::from_slice(key), head.at, head.spilled));
            }
            if head.spilled && head.floor > 0 {
                unfinished.push(Key::from_slice(key));
            }
        } else if let Ok(record) = parse::<Record<'_>>(value)
            && record.at < cutoff
            && !is_follow_up(key)
        {
            old.push((Key::from_slice(key), record.at, false));
        }
    }
    // Spilled records are found only through their head, so it goes after the last of them.
    for (key, at, may_have_spilled) in old.into_iter().rev() {
        let mut has_spilled = false;
        if may_have_spilled {
            state.scan_records(home, &key, |other, _| {
                has_spilled = *other != key[..];
                !has_spilled
            });
        }
        if !has_spilled {
            expire_up_to(state, &key, at);
            state.remove_record(home, &key);
        }
    }
    unfinished
}
