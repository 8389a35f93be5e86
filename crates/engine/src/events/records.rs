//! Retry records: what each client's calls to an address came to.
//!
//! One cell holds a client's floor and its latest record, so the usual call, which acknowledges the one before it,
//! costs one write. While that record is not acknowledged, later ones spill into cells of their own.

use loom_pages::{Cells, Write};
use loom_protocol::{Encoding, Outcome, Payload, Stamp};
use loom_units::stable_hash;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::state::layout::{self, CLIENT, Key, SENDER, SPILLED, join};
use crate::state::{Damaged, Slot, State};

/// Never part of UTF-8, so it can end a name.
const END: &[u8] = &[0xff];
const SCATTER_BYTES: usize = 2;
const REUSED_KEYS: u64 = 32;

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

/// What the records say of one call.
pub(crate) enum Known {
    Outcome(Outcome),
    GivenUp,
    Nothing,
}

pub(crate) fn client_key(follow_up: bool, subject: &str, client: &str) -> Key {
    // Clients' names often start alike, and a page finds a key fastest when the first bytes tell keys apart.
    let scatter = (stable_hash(client.as_bytes()) ^ stable_hash(subject.as_bytes())).to_le_bytes();
    join(&[
        if follow_up { SENDER } else { CLIENT },
        &scatter[..SCATTER_BYTES],
        subject.as_bytes(),
        END,
        client.as_bytes(),
    ])
}

pub(crate) fn is_follow_up(client: &[u8]) -> bool {
    client.starts_with(SENDER)
}

/// The context whose follow-ups this cell has records of, if it is such a cell.
pub(crate) fn sender_of(key: &[u8]) -> Option<&str> {
    let sender = key.strip_prefix(SPILLED).unwrap_or(key).strip_prefix(SENDER)?.get(SCATTER_BYTES..)?;
    str::from_utf8(sender.split(|byte| END.contains(byte)).next()?).ok()
}

/// Where a record may be spilled, by preference. A few keys are used again and again: every copy has to remember the
/// removal of each key until its next checkpoint.
fn spill_keys(client: &[u8], seq: u64) -> impl Iterator<Item = Key> {
    let (reused, own) = ([(seq % REUSED_KEYS) as u8], seq.to_be_bytes());
    [true, false].into_iter().map(move |reuse| join(&[SPILLED, client, END, if reuse { &reused } else { &own }]))
}

fn spilled<'a>(cells: &'a Cells, client: &[u8], seq: u64) -> Result<Option<Record<'a>>, Damaged> {
    let mut records = spill_keys(client, seq).filter_map(|key| cells.get(&key)).map(parse::<Record<'_>>);
    records.find(|record| !matches!(record, Ok(other) if other.seq != seq)).transpose()
}

fn parse<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Damaged> {
    postcard::from_bytes(bytes).map_err(|_| Damaged)
}

pub(crate) fn look_up(cells: &Cells, client: &[u8], seq: u64) -> Result<Known, Damaged> {
    let Some(head) = cells.get(client).map(parse::<Head<'_>>).transpose()? else { return Ok(Known::Nothing) };
    let record = match head.last {
        Some(last) if last.seq == seq => Some(last),
        _ if head.spilled => spilled(cells, client, seq)?,
        _ => None,
    };
    Ok(match record {
        Some(Record { stamp, rejected: true, bytes, .. }) => Known::Outcome(Outcome::Rejected(stamp, parse(bytes)?)),
        Some(Record { stamp, bytes, .. }) => {
            Known::Outcome(Outcome::Ok(stamp, Payload { encoding: Encoding::Binary, bytes: bytes.to_vec() }))
        }
        None if seq <= head.floor => Known::GivenUp,
        None => Known::Nothing,
    })
}

/// Raises the client's floor to `ack`, and adds the outcome of the call `seq`, if there is one.
pub(crate) fn remember(state: &mut State, slot: Slot, client: &[u8], at: u64, ack: u64, new: Option<(u64, &Outcome)>) {
    let rejection;
    let new = match new {
        Some((seq, Outcome::Ok(stamp, result))) => Some((seq, *stamp, false, &result.bytes[..])),
        Some((seq, Outcome::Rejected(stamp, why))) => {
            rejection = layout::encode(why);
            Some((seq, *stamp, true, &rejection[..]))
        }
        _ => None,
    };
    let new = new.map(|(seq, stamp, rejected, bytes)| Record { seq, at, stamp, rejected, bytes });

    let cells = &state.pages[slot].cells;
    let Ok(old) = cells.get(client).map(parse::<Head<'_>>).transpose().map(Option::unwrap_or_default) else {
        state.damaged = true;
        return;
    };
    let (mut head, floor) = (Head { last: None, ..old }, old.floor.max(ack));
    if let (Some(last), Some(new)) = (&old.last, &new)
        && last.seq > floor
    {
        // The head's record is still wanted, so the head stays as it is, as far as it can.
        let marked = (!old.spilled).then(|| layout::encode(&Head { spilled: true, ..old }));
        let key =
            spill_keys(client, new.seq).reduce(|reused, own| if cells.get(&reused).is_none() { reused } else { own });
        state.write(slot, Write::Put(&key.unwrap_or_default(), &layout::encode(new)));
        return marked.into_iter().for_each(|head| state.write(slot, Write::Put(client, &head)));
    }
    let mut given_up = SmallVec::<[Key; 4]>::new();
    if std::mem::take(&mut head.spilled) {
        for (key, record) in cells.scan(&join(&[SPILLED, client, END])) {
            match parse::<Record<'_>>(record) {
                Ok(record) if record.seq <= floor => {
                    head.at = head.at.max(record.at);
                    given_up.push(Key::from_slice(key));
                }
                _ => head.spilled = true,
            }
        }
    }
    let last = new.or(old.last.filter(|last| last.seq > floor));
    let head = layout::encode(&Head { floor, at: head.at.max(at), last, ..head });
    given_up.iter().for_each(|key| state.write(slot, Write::Remove(key)));
    state.write(slot, Write::Put(client, &head));
}

/// Drops what was first sent before `cutoff`, and makes such calls `expired` in the same batch.
///
/// A follow-up's record stays until its sender has acknowledged it, however long the sender is away.
pub(crate) fn forget(state: &mut State, slot: Slot, cutoff: u64) {
    let cells = &state.pages[slot].cells;
    let heads = cells.scan(CLIENT).chain(cells.scan(SENDER)).filter_map(|(key, head)| {
        let head = parse::<Head<'_>>(head).ok()?;
        // Spilled records are found only through their head, so it goes in a later pass than they.
        let leads_on = head.spilled && cells.scan(&join(&[SPILLED, key, END])).next().is_some();
        (!leads_on && (!is_follow_up(key) || head.last.is_none())).then_some((key, head.at))
    });
    let prefix = join(&[SPILLED, CLIENT]);
    let spills = cells.scan(&prefix).filter_map(|(key, record)| Some((key, parse::<Record<'_>>(record).ok()?.at)));
    let old: Vec<_> =
        heads.chain(spills).filter(|&(_, at)| at < cutoff).map(|(key, at)| (Key::from(key), at)).collect();
    for (key, at) in old {
        state.totals.expired_before = state.totals.expired_before.max(at + 1);
        state.write(slot, Write::Remove(&key));
    }
}
