//! Keeps each subject's retry records within its bound, and removes those that have been acknowledged.
//!
//! An `ack` usually frees only the records at its own call's home. That would lock out a subject whose records lie at
//! other homes. So the leader notes where the records of large accounts are, and at the bound it takes the `ack` there
//! too. These notes are not logged. A new leader, or the destination of a move, searches its pages when it first needs them.
//! So does a leader whose bound for a role has shrunk, since accounts that were too small for notes are then large.

use std::collections::BTreeMap;

use loom_protocol::{CallError, Outcome, Overload, Path, Role, Stamp};

use super::{CallId, REMOVED_AT_ONCE, Record, Remainder, add, forget, give_up, head, merge_floor, parse, records_in};
use crate::core::Core;
use crate::state::layout::{self, Key, is_record_page, page_key, parse_page_key};
use crate::state::record_key::{account_of, head_of, is_follow_up, role_of};
use crate::state::{Scan, Slot, State, charge, charge_by_length};

/// An account is large from this fraction of its bound on.
const LARGE_FRACTION: u64 = 16;
/// The notes are made anew once a role's bound has shrunk so many times over.
const SHRINKAGE_FOR_A_SEARCH: u64 = 4;
const MAX_PLACES: usize = 65_536;
/// For one call at the bound: how many of its client's places are looked at, and how often records are removed.
const PLACES_PER_CALL: usize = 1024;
const REMOVALS_PER_CALL: usize = 32;
/// With more subtrees than this to search, the whole shard is searched.
const MAX_UNSEARCHED: usize = 64;
/// The servers' room for records is so many times the players'. Together they make the shard's part of the disk.
const SERVERS_CAPACITIES: u64 = 3;
/// In MessagePack.
const EMPTY_MAP: u8 = 0x80;

/// How much background work a turn may still do, in the unit of a record's charge.
pub(crate) struct Effort(u64);

impl Effort {
    /// Looking at a page costs this, besides its records.
    pub(crate) const PAGE: u64 = 1024;
    const MIN_BYTES: u64 = 512 << 10;
    /// A turn may go through this many times what the last one wrote, so background work outruns any rate of calls.
    const PER_BYTE_WRITTEN: u64 = 8;

    pub(crate) fn of_turn(state: &mut State) -> Self {
        Self(Self::MIN_BYTES + Self::PER_BYTE_WRITTEN * state.accounts.take_written())
    }

    /// Takes half of what is left, for a task that must not starve the next.
    fn half(&mut self) -> Self {
        self.0 /= 2;
        Self(self.0)
    }

    pub(crate) fn spend(&mut self, cost: u64) {
        self.0 = self.0.saturating_sub(cost);
    }

    pub(crate) fn is_spent(&self) -> bool {
        self.0 == 0
    }
}

/// The key of a client's head, and its home.
type Place = (Key, Path);

pub(crate) struct Reclaimer {
    /// For each large account: where it has records, and the lowest `ack` that may free one there.
    places: BTreeMap<Key, BTreeMap<Place, u64>>,
    /// Where records up to an `ack` are to be removed. What a leader leaves undone, the next one's sweep finds.
    acknowledged: BTreeMap<Place, Ack>,
    /// The subtrees whose records `places` may lack.
    unsearched: Vec<Path>,
    searches: Vec<Scan>,
    /// The highest bound for each role under which `places` has been kept, since the whole shard was last to be searched.
    highest_allowances: [u64; 3],
    /// Reused for each new record.
    encoded: Vec<u8>,
}

/// An `ack`, with the `at` of the call that carried it.
#[derive(Clone, Copy, Default)]
struct Ack {
    seq: u64,
    at: u64,
}

impl Reclaimer {
    pub(crate) fn new() -> Self {
        let unsearched = vec![Path::root()];
        Self {
            places: BTreeMap::new(),
            acknowledged: BTreeMap::new(),
            unsearched,
            searches: Vec::new(),
            highest_allowances: [0; 3],
            encoded: Vec::new(),
        }
    }

    pub(crate) fn note_moved_in(&mut self, prefix: &Path) {
        if self.unsearched.len() >= MAX_UNSEARCHED {
            self.unsearched = vec![Path::root()];
        } else if !self.unsearched.iter().any(|known| known.contains(prefix)) {
            self.unsearched.push(prefix.clone());
        }
    }

    pub(crate) fn forget_small_accounts(&mut self, core: &mut Core) {
        core.state.accounts.review_largest();
        let mut places = std::mem::take(&mut self.places);
        places.retain(|account, _| self.is_large(core, account));
        self.places = places;
    }

    #[inline]
    fn is_large(&mut self, core: &mut Core, account: &[u8]) -> bool {
        // One account alone meets its bound at half of the room, and must have its notes by then.
        let quota = quota(core, account).min(capacity_of(core, account) / 2);
        let highest = &mut self.highest_allowances[role_of(account) as usize];
        *highest = quota.max(*highest);
        core.state.balance(account) >= quota / LARGE_FRACTION
    }

    /// Notes that the client has a record of the call `seq` at `home`.
    #[inline(never)]
    fn note_record(&mut self, core: &mut Core, home: Slot, client: &[u8], seq: u64) {
        let Some(account) = account_of(client).filter(|account| self.is_large(core, account)) else { return };
        let places = self.places.entry(Key::from_slice(account)).or_default();
        if places.len() >= MAX_PLACES {
            places.pop_first();
        }
        let lowest = places.entry((Key::from_slice(client), core.state.pages[home].path.clone())).or_insert(seq);
        *lowest = seq.min(*lowest);
    }

    fn forget_place(&mut self, place: &Place) {
        if let Some(places) = account_of(&place.0).and_then(|account| self.places.get_mut(account)) {
            places.remove(place);
        }
    }

    fn remove_later(&mut self, place: Place, ack: Ack) {
        let known = self.acknowledged.entry(place).or_default();
        if ack.seq > known.seq {
            *known = ack;
        }
    }

    /// Makes the retry record of a call that has taken effect.
    #[inline(never)]
    pub(crate) fn remember(&mut self, core: &mut Core, home: Slot, call: &CallId, outcome: &Outcome) {
        match outcome {
            // Its sender reads no result, and the record may outlast the context by far.
            Outcome::Ok(stamp, _) if is_follow_up(&call.client) => {
                self.add_record(core, home, call, *stamp, Ok(&[EMPTY_MAP]))
            }
            Outcome::Ok(stamp, result) => self.add_record(core, home, call, *stamp, Ok(&result.bytes)),
            Outcome::Rejected(stamp, why) => self.add_record(core, home, call, *stamp, Err(&layout::encode(why))),
            Outcome::Error(_) => unreachable!("a call that gets an error has not taken effect"),
        }
    }

    /// The same for an encoded result or rejection.
    pub(crate) fn add_record(
        &mut self,
        core: &mut Core,
        home: Slot,
        call: &CallId,
        stamp: Stamp,
        outcome: Result<&[u8], &[u8]>,
    ) {
        let (Ok(bytes) | Err(bytes)) = outcome;
        let record =
            Record { seq: call.seq, at: call.at, stamp, rejected: outcome.is_err(), digest: call.digest, bytes };
        if let Some(remainder) = add(&mut core.state, home, call, record, &mut self.encoded) {
            self.finish_later(core, home, &call.client, remainder);
        }
        if !is_follow_up(&call.client) && self.slack(core, call.role) == 0 {
            self.note_record(core, home, &call.client, call.seq);
        }
    }

    /// How much any account of this role can grow before anything need be asked or noted about it.
    #[inline(always)]
    fn slack(&mut self, core: &mut Core, role: Role) -> u64 {
        match core.state.accounts.known_slack(role, capacity_of_role(core, role)) {
            0 => self.work_out_slack(core, role),
            known => known,
        }
    }

    #[inline(never)]
    fn work_out_slack(&mut self, core: &mut Core, role: Role) -> u64 {
        let capacity = capacity_of_role(core, role);
        let (quota, slack) = core.state.accounts.work_out_slack(role, capacity, LARGE_FRACTION);
        if slack > 0 {
            self.highest_allowances[role as usize] = quota.max(self.highest_allowances[role as usize]);
        }
        slack
    }

    /// Whether the call's subject is below its bound as it is.
    #[inline(always)]
    pub(crate) fn has_capacity_for(&mut self, core: &mut Core, call: &CallId) -> bool {
        self.slack(core, call.role) > 0
            || account_of(&call.client).is_none_or(|account| self.has_capacity_for_record(core, account))
    }

    /// The client gives up its records at `home` up to `ack`.
    pub(crate) fn acknowledge(&mut self, core: &mut Core, home: Slot, client: &[u8], at: u64, ack: u64) {
        let remainder = give_up(&mut core.state, home, client, at, ack);
        let remainder = core.state.checked(remainder);
        self.finish_later(core, home, client, remainder);
        if !self.places.is_empty() {
            self.forget_place(&(Key::from_slice(client), core.state.pages[home].path.clone()));
        }
        if let Some(lowest) = remainder.lowest {
            self.note_record(core, home, client, lowest);
        }
    }

    #[inline]
    fn finish_later(&mut self, core: &mut Core, home: Slot, client: &[u8], remainder: Remainder) {
        if remainder.is_unfinished() {
            self.remove_later((Key::from_slice(client), core.state.pages[home].path.clone()), Ack::default());
        }
    }

    /// Whether the call's subject is below its bound, if need be once the call's `ack` has freed what it can.
    #[inline]
    pub(crate) fn reclaim_for_record(&mut self, core: &mut Core, home: Slot, call: &CallId) -> bool {
        self.has_capacity_for(core, call)
            || account_of(&call.client).is_none_or(|account| self.reclaim(core, home, call, account))
    }

    fn has_capacity_for_record(&mut self, core: &mut Core, account: &[u8]) -> bool {
        core.state.balance(account) < quota(core, account)
    }

    #[cold]
    fn reclaim(&mut self, core: &mut Core, home: Slot, call: &CallId, account: &[u8]) -> bool {
        // If the shard fell idle, its sweep would stop, and the subject would never be freed by time.
        core.note_activity();
        // The `at` of a retry has not been checked, and the floor is kept for as long as it says.
        let ack = Ack { seq: call.valid_ack(), at: call.at.min(core.latest_at()) };
        if ack.seq == 0 {
            return false;
        }
        self.free(core, home, &call.client, ack);
        let first = (call.client.clone(), Path::root());
        let places = self.places.get(account).into_iter().flat_map(|places| places.range(&first..));
        let places = places.take_while(|(place, _)| place.0 == call.client).take(PLACES_PER_CALL);
        let covered: Vec<_> =
            places.filter(|&(_, &lowest)| lowest <= ack.seq).map(|(place, _)| place.clone()).collect();
        for place in covered {
            self.remove_later(place, ack);
        }
        for _ in 0..REMOVALS_PER_CALL {
            if self.has_capacity_for_record(core, account) {
                return true;
            }
            let next = self.acknowledged.range(&first..).next();
            let Some((place, _)) = next.filter(|(place, _)| place.0 == call.client) else { break };
            self.remove_acknowledged(core, &place.clone());
        }
        let quota = quota(core, account);
        let highest = &mut self.highest_allowances[role_of(account) as usize];
        if quota < *highest / SHRINKAGE_FOR_A_SEARCH {
            (self.unsearched, *highest) = (vec![Path::root()], quota);
        }
        if self.searches.is_empty() {
            let prefixes = self.unsearched.drain(..);
            self.searches.extend(prefixes.map(|prefix| Scan::new(&core.state, page_key(&prefix))));
        }
        self.has_capacity_for_record(core, account)
    }

    /// Whether a call that has run may keep an outcome of so many bytes. It may if that only takes the place of what its
    /// `ack` frees at its home. So a client that acknowledges goes on, however many others have filled the room.
    #[inline(always)]
    pub(crate) fn has_capacity_for_outcome(
        &mut self,
        core: &mut Core,
        home: Slot,
        call: &CallId,
        bytes: usize,
    ) -> bool {
        let bytes = Record::prefix_bytes(call.digest).wrapping_add(bytes);
        let taken = charge_by_length(&core.state.pages[home].path, &call.client, bytes);
        taken <= self.slack(core, call.role) || Self::admit(core, home, call, taken)
    }

    #[inline(never)]
    fn admit(core: &mut Core, home: Slot, call: &CallId, taken: u64) -> bool {
        let Some(account) = account_of(&call.client) else { return true };
        let (capacity, state) = (capacity_of(core, account), &mut *core.state);
        state.accounts.admit(account, taken, capacity) || {
            let freed = acknowledged_bytes(state, home, call);
            freed > 0 && taken <= charge_by_length(&state.pages[home].path, &call.client, freed)
        }
    }

    /// The answer to a call whose run was undone for want of that room. Its `ack` holds all the same.
    #[cold]
    pub(crate) fn refuse_outcome(&mut self, core: &mut Core, home: Slot, call: &CallId) -> CallError {
        if let Some(account) = account_of(&call.client) {
            self.reclaim(core, home, call, account);
        }
        let message = "a shard has too many retry records to keep this result: try again when some have expired".into();
        CallError { message, ..self.refuse_at_bound(core) }
    }

    /// The answer to a new call whose subject is at its bound.
    pub(crate) fn refuse_at_bound(&mut self, core: &mut Core) -> CallError {
        core.counts.overloaded += 1;
        Overload::RetryRecords.error(core.timeouts)
    }

    /// An `ack` that has come at the bound also frees the floor that it leaves.
    fn free(&mut self, core: &mut Core, home: Slot, client: &[u8], ack: Ack) {
        self.acknowledge(core, home, client, ack.at, ack.seq);
        if ack.seq > 0 {
            let merged = merge_floor(&mut core.state, home, client);
            core.state.checked(merged);
        }
    }

    fn remove_acknowledged(&mut self, core: &mut Core, place: &Place) {
        let (Some(ack), (client, path)) = (self.acknowledged.remove(place), place) else { return };
        match core.state.open_unless_frozen(path) {
            Some(home) => self.free(core, home, client, ack),
            None if core.state.map.owns(path) => {}
            None => self.forget_place(place),
        }
    }

    /// Removes some acknowledged records, and searches some pages. Returns whether there is more to do at once.
    pub(crate) fn reclaim_some(&mut self, core: &mut Core, effort: &mut Effort) -> bool {
        if !self.acknowledged.is_empty() {
            let mut effort = effort.half();
            while !effort.is_spent()
                && let Some(place) = self.acknowledged.keys().next()
            {
                let place = place.clone();
                self.remove_acknowledged(core, &place);
                effort.spend(REMOVED_AT_ONCE);
            }
        }
        if !self.searches.is_empty() {
            self.search_some(core, effort.half());
        }
        let is_searching = self.searches.last().is_some_and(|scan| scan.is_ready(&core.state));
        is_searching || !self.acknowledged.is_empty()
    }

    fn search_some(&mut self, core: &mut Core, mut effort: Effort) {
        while !effort.is_spent()
            && let Some(scan) = self.searches.last_mut().filter(|scan| scan.is_ready(&core.state))
        {
            effort.spend(Effort::PAGE);
            let Some(key) = scan.next(&mut core.state) else {
                self.searches.pop();
                continue;
            };
            let page = parse_page_key(&key).filter(|(_, number)| number.is_none_or(is_record_page));
            let Some((path, number)) = page else { continue };
            let Some(home) = core.state.open(&path) else { continue };
            let page = number.map_or(home, |number| core.state.open_record_page(home, number));
            let mut found = Vec::new();
            for (key, value) in records_in(&core.state, page) {
                effort.spend(charge(&path, key, value));
                if head_of(key) == Some(key)
                    && let Ok(head) = parse(value)
                {
                    found.push((Key::from_slice(key), head.floor));
                }
            }
            for (client, floor) in found {
                self.note_record(core, home, &client, floor);
            }
        }
    }

    /// Forgets what one page of an address's tree has of calls first sent before `cutoff`.
    pub(crate) fn forget_records(&mut self, core: &mut Core, home: Slot, page: Slot, cutoff: u64, effort: &mut Effort) {
        for client in forget(&mut core.state, home, page, cutoff, effort) {
            self.remove_later((client, core.state.pages[home].path.clone()), Ack::default());
        }
    }
}

/// The bytes of the records that a call's `ack` frees in the head at its home.
pub(crate) fn acknowledged_bytes(state: &mut State, home: Slot, call: &CallId) -> usize {
    let Ok(Some(head)) = head(state, home, &call.client) else { return 0 };
    head.items().filter(|item| item.number <= call.valid_ack()).map(|item| item.bytes.len()).sum()
}

#[inline]
fn quota(core: &mut Core, account: &[u8]) -> u64 {
    let capacity = capacity_of(core, account);
    core.state.quota(account, capacity)
}

/// What all accounts of this one's role may have together. Operators are trusted, and must get through when all else is full.
#[inline]
fn capacity_of(core: &Core, account: &[u8]) -> u64 {
    capacity_of_role(core, role_of(account))
}

#[inline(always)]
fn capacity_of_role(core: &Core, role: Role) -> u64 {
    let of_players = core.log_limits.players_record_bytes as u64;
    match role {
        Role::Player => of_players,
        Role::Server => of_players.saturating_mul(SERVERS_CAPACITIES),
        Role::Operator => u64::MAX,
    }
}
