//! Retry records: what each client's calls to an address came to.
//!
//! One cell, the *head*, holds a client's floor and its open records as a [`Series`]. So a call costs one search and one
//! small write, however many calls its client has open. Only when the head is full do records spill into cells of their
//! own. The cells are kept in pages of bounded size, and nothing here takes time that grows with their number.

mod digest;
mod import;
mod reclaim;
#[cfg(test)]
mod tests;

use std::num::NonZeroU64;

use loom_pages::{Pen, Position, Series, SeriesItem, Survey};
use loom_protocol::{Call, Encoding, Outcome, Payload, Role, Stamp};
use smallvec::SmallVec;

pub(crate) use self::digest::{ArgumentsDigest, KnownKeys, MAX_STRINGS, StringPlaces};
pub use self::digest::{CallDigest, Repeat, put_off_reused_id, refuse_reused_id};
pub use self::import::BareRecord;
use self::import::is_restored_head;
pub(crate) use self::import::{Imported, read_floors, restored_client};
pub(crate) use self::reclaim::{Effort, Reclaimer, acknowledged_bytes};
use crate::expiry::Floor;
use crate::state::layout::{self, CLIENT, Key};
pub(crate) use crate::state::record_key::{client_key, is_follow_up, sender_key, sender_of};
use crate::state::record_key::{head_of, in_role, is_record, spilled_key};
use crate::state::{Damaged, RecordPlace, Slot, State, charge};

/// One `ack` removes records that count for about this much, and leaves the others to the [`Reclaimer`].
const REMOVED_AT_ONCE: u64 = 64 << 10;
/// A head takes up to this fraction of a page of records, unless it has only one record.
const HEADS_IN_PAGE: usize = 16;
/// A flag of a head: the client may have records in cells of their own. Each of those is a series of one item.
const SPILLED: u64 = 1;

const ROLES: [Role; 3] = [Role::Player, Role::Server, Role::Operator];

/// Flags of a record: the call was rejected; and which parts of a digest follow. Records from before data format 6 have none.
const REJECTED: u8 = 1;
const HAS_SHORT_DIGEST: u8 = 2;
const HAS_VALUE: u8 = 4;
const HAS_FORM: u8 = 8;

/// What one call came to. As an item of a series it is its stamp, its flags, any digest, and then its bytes.
#[derive(Clone, Copy)]
struct Record<'a> {
    seq: u64,
    at: u64,
    stamp: Stamp,
    rejected: bool,
    digest: Option<CallDigest>,
    bytes: &'a [u8],
}

/// What a call says about its place among its client's.
pub(crate) struct CallId {
    /// The key of the client's retry records.
    pub(crate) client: Key,
    /// The one in that key.
    pub(crate) role: Role,
    pub(crate) seq: u64,
    pub(crate) at: u64,
    pub(crate) ack: u64,
    /// A follow-up has none: Loom gives it its id, and may send it on to another target.
    pub(crate) digest: Option<CallDigest>,
    /// Whether another call with its id was open when it came. It can then get a recorded outcome, but is never run.
    pub(crate) is_rival: bool,
    /// The id of the context that it [follows](loom_protocol::following).
    pub(crate) sought: Option<NonZeroU64>,
    /// From the latest search for its record.
    pub(crate) vacancy: Option<Vacancy>,
}

impl CallId {
    pub(crate) fn new(client: Key, role: Role, call: &Call, digest: Option<CallDigest>) -> Self {
        Self {
            client,
            role,
            seq: call.seq,
            at: call.at,
            ack: call.ack,
            digest,
            is_rival: false,
            sought: None,
            vacancy: None,
        }
    }

    /// A call does not acknowledge itself, whatever it says.
    fn valid_ack(&self) -> u64 {
        self.ack.min(self.seq.saturating_sub(1))
    }
}

/// What the records say of one call.
pub(crate) enum Known {
    Outcome(Outcome),
    /// Its id has the record of a call with another digest.
    Reused,
    /// The very same call was applied under a higher role, which may be shown more.
    Withheld,
    GivenUp,
    Nothing(Vacancy),
}

/// What the search for a call's record has learnt, so that adding the record needs no second search.
#[derive(Clone, Copy)]
pub(crate) struct Vacancy {
    floor: u64,
    /// The highest `seq` in the head, or 0.
    last: u64,
    /// The client's head, if it is a usual one and the call comes after all that it has.
    surveyed: Option<(RecordPlace, Survey)>,
}

impl Vacancy {
    /// Whether this alone shows that the client's call `seq` has [ended](has_ended) at the same home.
    #[inline]
    pub(crate) fn follows(&self, seq: u64) -> bool {
        seq > 0 && (seq <= self.floor || seq == self.last)
    }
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
    /// What comes before the bytes of a record with this digest.
    #[inline(always)]
    fn prefix_bytes(digest: Option<CallDigest>) -> usize {
        size_of::<Stamp>() + 1 + digest.map_or(0, |digest| size_of::<u64>() * (1 + usize::from(digest.form != 0)))
    }

    /// Those bytes, in two pieces of which the second has this length. The ones that seldom change lie together, and so compress well.
    #[inline(always)]
    fn prefix(&self) -> ([u8; 17], [u8; 16], usize) {
        let (mut start, mut digest) = ([if self.rejected { REJECTED } else { 0 }; 17], [0; 16]);
        start[..8].copy_from_slice(&self.stamp.clock.to_le_bytes());
        start[8..16].copy_from_slice(&self.stamp.shard.to_le_bytes());
        if let Some(CallDigest { value, form, .. }) = self.digest {
            start[16] |= HAS_VALUE | if form == 0 { 0 } else { HAS_FORM };
            digest[..8].copy_from_slice(&value.to_le_bytes());
            digest[8..].copy_from_slice(&form.to_le_bytes());
        }
        (start, digest, Self::prefix_bytes(self.digest) - start.len())
    }

    /// A series of this record alone.
    fn encode(self, floor: u64, series: &mut Vec<u8>) {
        let (start, digest, digest_bytes) = self.prefix();
        Series::new(floor, 0, 0).encode(series);
        SeriesItem::encode_head(self.seq, self.at, Self::prefix_bytes(self.digest) + self.bytes.len(), series);
        series.extend_from_slice(&start);
        series.extend_from_slice(&digest[..digest_bytes]);
        series.extend_from_slice(self.bytes);
    }
}

/// A call that seeks its record.
#[derive(Clone, Copy)]
pub(crate) struct Seeker<'a> {
    pub(crate) call: Repeat,
    /// Whether its event's types [ignore its form](Repeat::repeats).
    pub(crate) ignores_form: &'a dyn Fn() -> bool,
    /// Works out its [former value](CallDigest::former_value).
    pub(crate) former_value: &'a dyn Fn() -> u64,
}

/// Takes the part of a record that `flag` announces.
fn take_part<const N: usize>(bytes: &mut &[u8], flags: u8, flag: u8) -> Result<Option<[u8; N]>, Damaged> {
    if flags & flag == 0 {
        return Ok(None);
    }
    let (&part, rest) = bytes.split_first_chunk().ok_or(Damaged)?;
    *bytes = rest;
    Ok(Some(part))
}

/// What a record says to a call with its id.
#[cold]
fn read_record(item: SeriesItem<'_>, seeker: Option<Seeker<'_>>) -> Result<Known, Damaged> {
    let (clock, rest) = item.bytes.split_first_chunk().ok_or(Damaged)?;
    let (shard, rest) = rest.split_first_chunk().ok_or(Damaged)?;
    let stamp = Stamp { clock: u64::from_le_bytes(*clock), shard: u64::from_le_bytes(*shard) };
    let (&flags, mut bytes) = rest.split_first().ok_or(Damaged)?;
    let short = take_part(&mut bytes, flags, HAS_SHORT_DIGEST)?;
    let value = take_part(&mut bytes, flags, HAS_VALUE)?.map(u64::from_le_bytes);
    let form = take_part(&mut bytes, flags, HAS_FORM)?.map_or(0, u64::from_le_bytes);
    let is_its_own = seeker.is_none_or(|Seeker { call, ignores_form, former_value }| match (value, short) {
        (Some(value), _) => {
            call.repeats_recorded((value, form), item.time, ignores_form)
                || call.repeats_former(value, item.time, former_value)
        }
        (None, Some(short)) => call.repeats_short(short, item.time),
        // Nothing else can tell a retry from another call.
        (None, None) => call.at == item.time,
    });
    if !is_its_own {
        return Ok(Known::Reused);
    }
    Ok(Known::Outcome(match flags & !(HAS_SHORT_DIGEST | HAS_VALUE | HAS_FORM) {
        0 => Outcome::Ok(stamp, Payload { encoding: Encoding::Binary, bytes: bytes.to_vec() }),
        REJECTED => Outcome::Rejected(stamp, layout::decode(bytes)?),
        _ => return Err(Damaged),
    }))
}

#[inline(always)]
fn parse(cell: &[u8]) -> Result<Series<'_>, Damaged> {
    Series::decode(cell).map_err(|_| Damaged)
}

/// The record in a cell of its own.
fn parse_spilled(cell: &[u8]) -> Result<SeriesItem<'_>, Damaged> {
    parse(cell)?.items().next().ok_or(Damaged)
}

/// The latest `at` of a head's records, and of all that were given up.
fn latest_at(head: Series<'_>) -> u64 {
    head.items().map(|item| item.time).fold(head.time, u64::max)
}

#[inline(always)]
fn head<'a>(state: &'a mut State, home: Slot, client: &[u8]) -> Result<Option<Series<'a>>, Damaged> {
    state.record(home, client).map(parse).transpose()
}

/// Raises the floor or the time of a head, or sets its flags.
fn join_to_head(state: &mut State, home: Slot, client: &[u8], change: Series<'_>) {
    let mut encoded = Vec::new();
    change.encode(&mut encoded);
    let place = state.find_record(home, client);
    state.join_record(place, client, &encoded);
}

/// Without a `seeker`, the record of any call with this id counts.
pub(crate) fn look_up(
    state: &mut State,
    home: Slot,
    client: &[u8],
    seq: u64,
    seeker: Option<Seeker<'_>>,
) -> Result<Known, Damaged> {
    let place = state.find_record(home, client);
    let mut vacancy = Vacancy { floor: 0, last: 0, surveyed: None };
    if let Some(head) = state.record_at(place).map(parse).transpose()? {
        for item in head.items() {
            if item.number == seq {
                return read_record(item, seeker);
            }
            vacancy.last = item.number;
        }
        vacancy.floor = head.floor;
        if head.flags & SPILLED != 0
            && let Some(cell) = state.record(home, &spilled_key(client, seq))
        {
            return read_record(parse_spilled(cell)?, seeker);
        }
        if seq <= vacancy.floor {
            return Ok(Known::GivenUp);
        }
    }
    Ok(if state.floors.covers(client, seq) { Known::GivenUp } else { Known::Nothing(vacancy) })
}

/// The same for a call that is about to run, whose head is probably at `guess`.
#[inline(always)]
pub(crate) fn look_up_call(
    state: &mut State,
    home: Slot,
    call: &CallId,
    guess: Position,
    seeker: Option<Seeker<'_>>,
) -> Result<Known, Damaged> {
    match state.survey_record(home, &call.client, guess, call.valid_ack()) {
        Some((place, survey))
            if call.seq > survey.floor.max(survey.last)
                && (state.floors.is_empty() || !state.floors.covers(&call.client, call.seq)) =>
        {
            Ok(Known::Nothing(Vacancy { floor: survey.floor, last: survey.last, surveyed: Some((place, survey)) }))
        }
        _ => look_up(state, home, &call.client, call.seq, seeker),
    }
}

/// What the client's namesakes in its subject's other roles know of a call that has no record of its own.
///
/// Each role has its own ids and floors. But a call that has another's id, `at` and digest is that one's retry, with a new token.
#[inline(always)]
pub(crate) fn look_up_in_other_roles(
    state: &mut State,
    home: Slot,
    call: &CallId,
    former_value: &dyn Fn() -> u64,
) -> Result<Option<Known>, Damaged> {
    let may_have_any = ROLES.iter().any(|&role| role != call.role && state.accounts.may_have_any(role));
    match call.digest {
        Some(digest) if may_have_any => {
            let seeker = Seeker { call: Repeat { digest, at: call.at }, ignores_form: &|| true, former_value };
            search_other_roles(state, home, call, seeker)
        }
        _ => Ok(None),
    }
}

#[inline(never)]
fn search_other_roles(
    state: &mut State,
    home: Slot,
    call: &CallId,
    seeker: Seeker<'_>,
) -> Result<Option<Known>, Damaged> {
    let own = call.role;
    for role in ROLES {
        if role == own || !state.accounts.may_have_any(role) {
            continue;
        }
        let client = in_role(&call.client, role);
        let Some(head) = head(state, home, &client)? else { continue };
        let (mut record, has_spilled) = (head.items().find(|item| item.number == call.seq), head.flags & SPILLED != 0);
        if record.is_none() && has_spilled {
            record = state.record(home, &spilled_key(&client, call.seq)).map(parse_spilled).transpose()?;
        }
        let Some(record) = record.filter(|record| record.time == call.at) else { continue };
        if let known @ Known::Outcome(_) = read_record(record, Some(seeker))? {
            return Ok(Some(if role > own { Known::Withheld } else { known }));
        }
    }
    Ok(None)
}

/// Whether [`look_up`] would find an outcome, or that it was given up. This copies nothing.
#[inline]
pub(crate) fn has_ended(state: &mut State, home: Slot, client: &[u8], seq: u64) -> bool {
    if state.floors.covers(client, seq) {
        return true;
    }
    let Ok(Some(head)) = head(state, home, client) else { return false };
    let is_in_head = seq <= head.floor || head.items().any(|item| item.number == seq);
    is_in_head || (head.flags & SPILLED != 0 && state.record(home, &spilled_key(client, seq)).is_some())
}

/// A call with this `at` is refused because its client's floor covers it. It may never have had a record, and must stay
/// expired when the floor is forgotten. So the head lasts until that date is old, and then expires it.
pub(crate) fn keep_expired(state: &mut State, home: Slot, client: &[u8], at: u64) -> Result<(), Damaged> {
    state.expiry.note_call(at);
    if state.floors.has(client) {
        state.floors.raise(client, Floor { seq: 0, at }, &mut state.log);
    }
    if head(state, home, client)?.is_some_and(|head| head.time < at) {
        join_to_head(state, home, client, Series::new(0, at, 0));
    }
    Ok(())
}

/// Adds a call's record, and raises the client's floor to its `ack`. `series` is only a buffer. Returns what the client still has,
/// if some of that may be spilled.
#[inline(always)]
fn add(state: &mut State, home: Slot, call: &CallId, new: Record<'_>, series: &mut Vec<u8>) -> Option<Remainder> {
    state.expiry.note_call(new.at);
    let capacity = state.accounts.limits().page_bytes / HEADS_IN_PAGE;
    let item = (new.seq, new.at, Record::prefix_bytes(new.digest).wrapping_add(new.bytes.len()));
    let write = |pen: &mut Pen<'_>| {
        let (start, digest, digest_bytes) = new.prefix();
        pen.piece(start, start.len());
        pen.piece(digest, digest_bytes);
        pen.bytes(new.bytes);
    };
    if let Some(Vacancy { surveyed: Some(surveyed), .. }) = &call.vacancy
        && state.append_to_record(surveyed, &call.client, capacity, (item, write))
    {
        return None;
    }
    let remainder = join_or_spill(state, home, (&call.client, call.valid_ack()), new, capacity, series);
    series.clear();
    series.shrink_to(REMOVED_AT_ONCE as usize);
    Some(state.checked(remainder))
}

/// Adds a record that comes out of order, or to a head that is full, has spilled or is being copied.
#[inline(never)]
fn join_or_spill(
    state: &mut State,
    home: Slot,
    (client, ack): (&[u8], u64),
    new: Record<'_>,
    capacity: usize,
    series: &mut Vec<u8>,
) -> Result<Remainder, Damaged> {
    new.encode(ack, series);
    let place = state.find_record(home, client);
    let old = state.record_at(place).map(parse).transpose()?.unwrap_or_default();
    let (has_risen, has_spilled) = (ack > old.floor, old.flags & SPILLED != 0);
    let mut remainder = Remainder { floor: old.floor.max(ack), lowest: None };
    let fits = old.item_bytes() + series.len() <= capacity || {
        let open: usize = old.items().filter(|item| item.number > ack).map(|item| item.bytes.len()).sum();
        open == 0 || open + series.len() <= capacity / 2
    };
    if fits {
        state.join_record(place, client, series);
    } else {
        if has_risen || !has_spilled {
            join_to_head(state, home, client, Series::new(ack, if has_risen { new.at } else { 0 }, SPILLED));
        }
        state.put_record(home, &spilled_key(client, new.seq), series);
    }
    if has_risen && has_spilled {
        remove_given_up(state, home, client, &mut remainder)?;
    }
    Ok(remainder)
}

/// Raises the client's floor to `ack`, if it has a head here. `at` is that of the call that said so.
fn give_up(state: &mut State, home: Slot, client: &[u8], at: u64, ack: u64) -> Result<Remainder, Damaged> {
    let Some(old) = head(state, home, client)? else { return Ok(Remainder::default()) };
    let (has_risen, has_spilled) = (ack > old.floor, old.flags & SPILLED != 0);
    let lowest = old.items().map(|item| item.number).find(|&seq| seq > ack);
    let mut remainder = Remainder { floor: old.floor.max(ack), lowest };
    if has_risen {
        join_to_head(state, home, client, Series::new(ack, at, 0));
    }
    if has_spilled {
        remove_given_up(state, home, client, &mut remainder)?;
    }
    Ok(remainder)
}

/// Removes a head that is only a floor, if the shard's floor for its client can stand for it.
fn merge_floor(state: &mut State, home: Slot, client: &[u8]) -> Result<(), Damaged> {
    let bare = head(state, home, client)?.filter(|head| head.flags & SPILLED == 0 && head.item_bytes() == 0);
    if let Some(floor) = bare.map(|head| Floor { seq: head.floor, at: head.time })
        && state.floors.has_capacity_for(client)
    {
        state.floors.raise(client, floor, &mut state.log);
        state.remove_record(home, client);
    }
    Ok(())
}

/// Removes some of the spilled records that the floor covers, and notes that in the head.
#[cold]
fn remove_given_up(state: &mut State, home: Slot, client: &[u8], remainder: &mut Remainder) -> Result<(), Damaged> {
    let path = state.pages[home].path.clone();
    let (mut given_up, mut bytes, mut at, mut is_any_left) = (SmallVec::<[Key; 4]>::new(), 0, 0, false);
    state.scan_records(home, client, |key, value| {
        if key == client {
            return true;
        }
        let Ok(record) = parse_spilled(value) else { return true };
        if record.number > remainder.floor || bytes >= REMOVED_AT_ONCE {
            remainder.keep(record.number);
            is_any_left = true;
            return false;
        }
        bytes += charge(&path, key, value);
        at = at.max(record.time);
        given_up.push(Key::from_slice(key));
        true
    });
    for key in &given_up {
        state.remove_record(home, key);
    }
    let mut head = head(state, home, client)?.ok_or(Damaged)?;
    if !is_any_left {
        head.time = head.time.max(at);
        head.flags &= !SPILLED;
        let mut encoded = Vec::new();
        head.encode(&mut encoded);
        state.put_record(home, client, &encoded);
    } else if at > head.time {
        join_to_head(state, home, client, Series::new(0, at, 0));
    }
    Ok(())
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
    let (mut old_heads, mut old_records, mut unfinished) = (Vec::new(), Vec::new(), Vec::new());
    for (key, value) in records_in(state, page) {
        effort.spend(charge(&state.pages[home].path, key, value));
        let Ok(series) = parse(value) else { continue };
        let oldest = series.items().map(|item| item.time).min();
        let has_old_record = !is_follow_up(key) && oldest.is_some_and(|at| at < cutoff);
        if head_of(key) == Some(key) {
            if has_old_record || (oldest.is_none() && series.time < cutoff && !is_restored_head(key)) {
                old_heads.push(Key::from_slice(key));
            }
            if series.flags & SPILLED != 0 && series.floor > 0 {
                unfinished.push(Key::from_slice(key));
            }
        } else if has_old_record {
            old_records.push((Key::from_slice(key), latest_at(series)));
        }
    }
    for (key, at) in old_records {
        state.expiry.expire_up_to(at);
        state.remove_record(home, &key);
    }
    for client in old_heads {
        let forgotten = forget_in_head(state, home, &client, cutoff);
        state.checked(forgotten);
    }
    unfinished
}

/// Drops a head's old records, and the head itself if nothing newer needs it.
fn forget_in_head(state: &mut State, home: Slot, client: &[u8], cutoff: u64) -> Result<(), Damaged> {
    let old = head(state, home, client)?.ok_or(Damaged)?;
    let (is_all_old, may_have_spilled) = (latest_at(old) < cutoff, old.flags & SPILLED != 0);
    let forgotten_at = old.items().map(|item| item.time).filter(|&at| at < cutoff).max();
    let time = old.time.max(forgotten_at.unwrap_or(0));
    let mut rest = Vec::new();
    Series::new(old.floor, time, old.flags).encode(&mut rest);
    for item in old.items().filter(|item| item.time >= cutoff) {
        item.encode(&mut rest);
    }
    // Spilled records are found only through their head, so it goes after the last of them.
    let mut has_spilled = false;
    if is_all_old && may_have_spilled {
        state.scan_records(home, client, |other, _| {
            has_spilled = other != client;
            !has_spilled
        });
    }
    if is_all_old && !has_spilled {
        state.expiry.expire_up_to(time);
        state.remove_record(home, client);
    } else if let Some(at) = forgotten_at {
        state.expiry.expire_up_to(at);
        state.put_record(home, client, &rest);
    }
    Ok(())
}
