//! Takes in the retry records of a backup.

use compact_str::{CompactString, format_compact};
use loom_pages::{Cells, Series};
use loom_protocol::{Caller, Stamp};
use serde_bytes::ByteBuf;

use super::{
    Known, Record, SPILLED, client_key, is_follow_up, join_to_head, latest_at, parse, parse_spilled, read_record,
    sender_key,
};
use crate::expiry::Floor;
use crate::state::layout::{Key, decode};
use crate::state::record_key::{client_of, head_of, sender_of, spilled_key};
use crate::state::{Damaged, Slot, State};

/// What a call came to, for those who make a backup's cells without an engine. It has no digest.
pub struct BareRecord<'a> {
    /// The call's number.
    pub seq: u64,
    /// Its date.
    pub at: u64,
    /// Its event's stamp.
    pub stamp: Stamp,
    /// Whether `bytes` are a rejection, and not a result.
    pub rejected: bool,
    /// Its outcome.
    pub bytes: &'a [u8],
}

impl BareRecord<'_> {
    /// The cell that has this record alone, beside the head with this key.
    pub fn spilled_cell(&self, head: &[u8]) -> (Key, Vec<u8>) {
        let (&Self { seq, at, stamp, rejected, bytes }, mut series) = (self, Vec::new());
        Record { seq, at, stamp, rejected, digest: None, bytes }.encode(0, &mut series);
        (spilled_key(head, seq), series)
    }

    /// The value of a head that has this floor and date, and at most one record.
    pub fn head_cell(last: Option<Self>, floor: u64, at: u64, has_spilled: bool) -> Result<Vec<u8>, Damaged> {
        let (last, mut series) = (last.map(|last| last.spilled_cell(&[]).1), Vec::new());
        let last = last.as_deref().map(parse).transpose()?.unwrap_or_default();
        Series::new(floor, at, if has_spilled { SPILLED } else { 0 }).join(last, &mut series);
        Ok(series)
    }

    /// The key of a client's head. The subject of a follow-up's caller is its sender's address.
    pub fn head_key(caller: &Caller, client: &str, is_follow_up: bool) -> Key {
        if is_follow_up { sender_key(&caller.subject, client) } else { client_key(caller, client) }
    }
}

/// What a client's name for follow-ups becomes in the restore with this id. Ids add up, so names don't grow with each.
pub(crate) fn restored_client(client: &str, restore: u64) -> CompactString {
    if restore == 0 {
        return client.into();
    }
    let (name, earlier) = client.split_once('~').unwrap_or((client, "0"));
    format_compact!("{name}~{:x}", u64::from_str_radix(earlier, 16).unwrap_or(0).wrapping_add(restore))
}

/// The key of a head after the restore with this id.
fn restored_head(head: &[u8], restore: u64) -> Result<Key, Damaged> {
    if !is_follow_up(head) {
        return Ok(head.into());
    }
    let (sender, client) = sender_of(head).zip(client_of(head)).ok_or(Damaged)?;
    Ok(sender_key(sender, &restored_client(client, restore)))
}

/// Whether this is the head of follow-ups that a restore has brought back.
///
/// Its floor alone may tell that one of them has been applied, while its sender still has it. Nothing bounds when that is sent
/// again, so such a head is never forgotten.
pub(super) fn is_restored_head(head: &[u8]) -> bool {
    is_follow_up(head) && client_of(head).is_some_and(|client| client.contains('~'))
}

/// A backup's cell of records, which has been found sound.
pub(crate) struct Imported {
    /// The key of the head that it belongs to.
    head: Key,
    is_head: bool,
    series: Vec<u8>,
}

impl Imported {
    /// Reads a cell for the restore with this id.
    pub(crate) fn read(key: &[u8], value: &[u8], restore: u64) -> Result<Self, Damaged> {
        let stored = head_of(key).ok_or(Damaged)?;
        let (head, is_head) = (restored_head(stored, restore)?, key == stored);
        // A pointer in the tree takes one byte more than a record's key.
        if spilled_key(&head, 0).len() >= Cells::MAX_KEY {
            return Err(Damaged);
        }
        parse(value)?;
        if !is_head {
            parse_spilled(value)?;
        }
        Ok(Self { head, is_head, series: value.to_vec() })
    }

    pub(crate) fn head(&self) -> &Key {
        &self.head
    }

    /// What all the cells of one head say of the call `seq`, if anything.
    pub(crate) fn look_up(cells: &[Self], seq: u64) -> Option<Known> {
        let mut all = cells.iter().filter_map(|cell| Some((cell.is_head, parse(&cell.series).ok()?)));
        match all.clone().flat_map(|(_, series)| series.items()).find(|item| item.number == seq) {
            Some(record) => read_record(record, None).ok(),
            None => all.any(|(is_head, series)| is_head && seq <= series.floor).then_some(Known::GivenUp),
        }
    }

    /// Stores it at the address whose page is `home`. Doing so again changes nothing.
    pub(crate) fn store(&self, state: &mut State, home: Slot) -> Result<(), Damaged> {
        store(state, home, &self.head, self.is_head, &self.series)
    }
}

/// Reads the floors of one of a backup's shards, if they are sound.
pub(crate) fn read_floors(value: &[u8]) -> Result<Vec<(ByteBuf, Floor)>, Damaged> {
    let floors: Vec<(ByteBuf, Floor)> = decode(value)?;
    let is_head = |key: &[u8]| head_of(key) == Some(key) && !is_follow_up(key) && key.len() < Cells::MAX_KEY;
    if floors.iter().all(|(client, _)| is_head(client)) { Ok(floors) } else { Err(Damaged) }
}

fn store(state: &mut State, home: Slot, client: &[u8], is_head: bool, value: &[u8]) -> Result<(), Damaged> {
    state.expiry.note_calls_up_to(latest_at(parse(value)?));
    if is_head {
        let place = state.find_record(home, client);
        state.join_record(place, client, value);
    } else {
        let key = spilled_key(client, parse_spilled(value)?.number);
        // The head may come later, or may have come and been forgotten since, as it had nothing to lead to.
        join_to_head(state, home, client, Series::new(0, 0, SPILLED));
        state.put_record(home, &key, value);
    }
    Ok(())
}
