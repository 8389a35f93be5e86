//! Takes in the retry records of a backup.

use compact_str::{CompactString, format_compact};
use loom_pages::{Cells, Series};
use loom_protocol::{Caller, Role, Stamp};
use serde::Deserialize;
use serde_bytes::ByteBuf;

use super::{
    Known, Record, SPILLED, client_key, is_follow_up, join_to_head, latest_at, parse, parse_spilled, read_record,
    sender_key,
};
use crate::expiry::Floor;
use crate::state::layout::{Key, SPILLED_IN_LAYOUT_1, decode};
use crate::state::record_key::{END, client_of, head_of, is_record, sender_of, spilled_key};
use crate::state::{Damaged, Slot, State};

/// The bytes that ended a subject in layout 2, for a player, a server and an operator.
const ROLES_IN_LAYOUT_2: [u8; 3] = [0xf8, 0xf9, 0xfa];
const ROLES: [Role; 3] = [Role::Player, Role::Server, Role::Operator];

/// A head in layouts 1 and 2.
#[derive(Deserialize)]
struct OldHead<'a> {
    floor: u64,
    at: u64,
    spilled: bool,
    #[serde(borrow)]
    last: Option<OldRecord<'a>>,
}

#[derive(Deserialize)]
struct OldRecord<'a> {
    seq: u64,
    at: u64,
    stamp: Stamp,
    rejected: bool,
    #[serde(with = "serde_bytes")]
    bytes: &'a [u8],
}

impl OldRecord<'_> {
    fn to_series(&self) -> Vec<u8> {
        let (&Self { seq, at, stamp, rejected, bytes }, mut series) = (self, Vec::new());
        Record { seq, at, stamp, rejected, digest: None, bytes }.encode(0, &mut series);
        series
    }
}

/// Whether a backup's cell is one for [`Imported`].
pub(crate) fn is_imported(key: &[u8]) -> bool {
    is_record(key) || key.starts_with(SPILLED_IN_LAYOUT_1)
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
    /// The keys of the heads that it belongs to.
    clients: Vec<Key>,
    is_head: bool,
    series: Vec<u8>,
}

impl Imported {
    /// Reads a cell for the restore with this id.
    pub(crate) fn read(key: &[u8], value: &[u8], restore: u64) -> Result<Self, Damaged> {
        let (clients, is_head, series) = if let Some(client) = head_of(key) {
            (vec![client.into()], key == client, value.to_vec())
        } else {
            let (clients, is_head) = parse_old_key(key).ok_or(Damaged)?;
            (clients, is_head, convert_old_value(value, is_head)?)
        };
        let clients: Vec<Key> =
            clients.iter().map(|client| restored_head(client, restore)).collect::<Result<_, _>>()?;
        // A pointer in the tree takes one byte more than a record's key.
        if clients.iter().any(|client| spilled_key(client, 0).len() >= Cells::MAX_KEY) {
            return Err(Damaged);
        }
        parse(&series)?;
        if !is_head {
            parse_spilled(&series)?;
        }
        Ok(Self { clients, is_head, series })
    }

    /// The key of its head, of which a follow-up's record has only one.
    pub(crate) fn head(&self) -> &Key {
        &self.clients[0]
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
        self.clients.iter().try_for_each(|client| store(state, home, client, self.is_head, &self.series))
    }
}

fn convert_old_value(value: &[u8], is_head: bool) -> Result<Vec<u8>, Damaged> {
    if !is_head {
        return Ok(postcard::from_bytes::<OldRecord<'_>>(value).map_err(|_| Damaged)?.to_series());
    }
    let OldHead { floor, at, spilled, last } = postcard::from_bytes(value).map_err(|_| Damaged)?;
    let (last, mut series) = (last.map(|last| last.to_series()), Vec::new());
    let last = last.as_deref().map(parse).transpose()?.unwrap_or_default();
    Series::new(floor, at, if spilled { SPILLED } else { 0 }).join(last, &mut series);
    Ok(series)
}

/// Reads the floors of one of a backup's shards, if they are sound.
pub(crate) fn read_floors(value: &[u8]) -> Result<Vec<(ByteBuf, Floor)>, Damaged> {
    let floors: Vec<(ByteBuf, Floor)> = decode(value)?;
    let is_head = |key: &[u8]| head_of(key) == Some(key) && !is_follow_up(key) && key.len() < Cells::MAX_KEY;
    if floors.iter().all(|(client, _)| is_head(client)) { Ok(floors) } else { Err(Damaged) }
}

/// The heads that a key of layout 1 or 2 belongs to, and whether it is a head's.
///
/// In layout 1 a key had no role, and one record served every role of its subject. Nothing tells which of them made
/// the call, so each gets the record, and none can have the call applied again.
fn parse_old_key(key: &[u8]) -> Option<(Vec<Key>, bool)> {
    let is_spilled_in_layout_1 = key.starts_with(SPILLED_IN_LAYOUT_1);
    let key = key.strip_prefix(SPILLED_IN_LAYOUT_1).unwrap_or(key);
    // The kind and two bytes of a hash come first.
    let names = key.get(3..).filter(|_| is_record(key))?;
    let (subject, rest) = names.split_at(names.iter().position(|&byte| byte >= ROLES_IN_LAYOUT_2[0])?);
    let role = ROLES_IN_LAYOUT_2.iter().position(|&byte| byte == rest[0]);
    let mut parts = rest[1..].splitn(2, |&byte| byte == END);
    let (subject, client) = (str::from_utf8(subject).ok()?, str::from_utf8(parts.next()?).ok()?);
    let (roles, is_head) = match role {
        Some(role) => (&ROLES[role..=role], parts.next()?.is_empty()),
        None => (&ROLES[..], !is_spilled_in_layout_1),
    };
    if is_follow_up(key) {
        return Some((vec![sender_key(subject, client)], is_head));
    }
    Some((roles.iter().map(|&role| client_key(&Caller::new(subject, role), client)).collect(), is_head))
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
