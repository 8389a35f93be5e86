//! Counts the bytes of retry records that each subject and role has on this shard.
//!
//! An *account* is the sum of the [`charge`]s of its records at the addresses that the shard owns. It is logged in the
//! same batch as they are, and a move hands the subtree's share over in the same decision. So it is exact, whoever leads.
//!
//! The players' accounts share a room, and so do the servers'. Their sums are not logged. A new leader reads one more page of
//! accounts whenever it needs a bound.

use loom_pages::{Index, KeyHash, Write, same_key};
use loom_protocol::Role;
use loom_units::{ShardId, stable_hash};

use crate::fair_share::fair_share;
use crate::state::layout::{ACCOUNT_PAGES, CLIENT, Key, decode, encode, is_record_page, join, parse_page_key};
use crate::state::record_charges::{Share, charge};
use crate::state::record_key::{account_of, role_of};
use crate::state::{Committed, Damaged, Log, Map, Slot, State, read_table};

/// A subject may have this much for as long as its role has any room for records.
const MIN_ALLOWANCE: u64 = 4 << 10;
/// Once half of a room is used, one record may take only this fraction of what is left.
const RECORDS_IN_REST: u64 = 8;

/// Smaller accounts come and go too often to look through all of them each time.
const WORTH_A_REVIEW: u64 = 64 << 10;

/// The bounds on retry records.
#[derive(Clone, Copy, Debug)]
pub struct RecordLimits {
    /// The bytes of records that one player may have on one shard, before its new calls there are refused.
    pub player_bytes: u64,
    /// The same for one server or operator.
    pub server_bytes: u64,
    /// The bytes of records that one page takes, unless it has only one.
    pub page_bytes: usize,
}

impl Default for RecordLimits {
    fn default() -> Self {
        Self { player_bytes: 64 << 20, server_bytes: 8 << 30, page_bytes: 128 << 10 }
    }
}

pub(crate) struct Accounts {
    limits: RecordLimits,
    /// All of those pages that have been loaded. An account that falls to nothing is removed once that is logged.
    balances: Vec<Balance>,
    /// The places of the removed ones, whose names are empty.
    free: Vec<usize>,
    places: Index,
    /// The place of the balance that was last sought. A call asks for its own several times.
    latest: usize,
    loaded_pages: [bool; 256],
    /// All pages below this one have been loaded.
    next_page: usize,
    /// One for each role.
    sums: [Sum; 3],
    unlogged: Vec<usize>,
    written: u64,
}

#[derive(Default)]
struct Balance {
    account: Key,
    bytes: u64,
    is_unlogged: bool,
}

/// What the accounts of one role have together.
#[derive(Default)]
struct Sum {
    bytes: u64,
    /// No account has more.
    largest: u64,
    /// The place of the one that had so much.
    largest_at: usize,
    /// A capacity, and the slack that it leaves. That is zero once it may have shrunk.
    slack: (u64, u64),
    /// The account and the size of the record that took the sum over half of its room. That one may be of any size, or else
    /// a large result could never be had. So it must not count against the others.
    excused: Option<(Key, u64)>,
}

impl Sum {
    /// The account at this place had `before`, and now has so many `bytes`.
    #[inline]
    fn note(&mut self, place: usize, before: u64, bytes: u64) {
        (self.bytes, self.slack.1) = (self.bytes + bytes - before, 0);
        if bytes > self.largest {
            (self.largest, self.largest_at) = (bytes, place);
        }
    }
}

fn page_of(account: &[u8]) -> u8 {
    (stable_hash(account) >> 32) as u8
}

impl Accounts {
    pub(in crate::state) fn new(limits: RecordLimits) -> Self {
        Self {
            limits,
            balances: Vec::new(),
            free: Vec::new(),
            places: Index::default(),
            latest: 0,
            loaded_pages: [false; 256],
            next_page: 0,
            sums: Default::default(),
            unlogged: Vec::new(),
            written: 0,
        }
    }

    #[inline]
    pub(crate) fn limits(&self) -> &RecordLimits {
        &self.limits
    }

    /// The [slack](Self::work_out_slack) for this capacity, if it is known. Otherwise zero.
    #[inline(always)]
    pub(crate) fn known_slack(&self, role: Role, capacity: u64) -> u64 {
        let (known_for, slack) = self.sums[role as usize].slack;
        if known_for == capacity { slack } else { 0 }
    }

    /// What a role's accounts may have each, if together they may have `capacity`; and how much any of them can grow before it
    /// has a `fraction`th of that, or before they have half of their room. The first holds only if the second is above zero.
    #[inline]
    pub(crate) fn work_out_slack(&mut self, role: Role, capacity: u64, fraction: u64) -> (u64, u64) {
        let (quota, is_whole) = (self.bound_of(role).min(capacity / 2), self.next_page == self.loaded_pages.len());
        let sum = &mut self.sums[role as usize];
        let slack = (quota / fraction).saturating_sub(sum.largest).min((capacity / 2).saturating_sub(sum.bytes));
        sum.slack = (capacity, if sum.excused.is_none() && is_whole { slack } else { 0 });
        (quota, sum.slack.1)
    }

    /// Looks for each role's largest account again, once the one that was has lost half. Otherwise one subject's burst would
    /// leave its role without slack for the rest of the term.
    pub(crate) fn review_largest(&mut self) {
        for (role, sum) in self.sums.iter_mut().enumerate().filter(|(_, sum)| sum.largest >= WORTH_A_REVIEW) {
            let accounts = self.balances.iter().enumerate().filter(|(_, it)| role_of(&it.account) as usize == role);
            let holder = &self.balances[sum.largest_at];
            if holder.bytes < sum.largest / 2 || role_of(&holder.account) as usize != role {
                (sum.largest, sum.largest_at) = accounts.map(|(place, it)| (it.bytes, place)).max().unwrap_or_default();
            }
        }
    }

    /// False only if no caller of this role has a record on the shard.
    #[inline]
    pub(crate) fn may_have_any(&self, role: Role) -> bool {
        self.sums[role as usize].bytes > 0 || self.next_page < self.loaded_pages.len()
    }

    #[inline(always)]
    fn bound_of(&self, role: Role) -> u64 {
        if role == Role::Player { self.limits.player_bytes } else { self.limits.server_bytes }
    }

    #[inline]
    fn sum_of(&mut self, account: &[u8]) -> &mut Sum {
        &mut self.sums[role_of(account) as usize]
    }

    /// How much of the room of the account's role counts as used.
    #[inline]
    fn used(&self, account: &[u8], capacity: u64) -> u64 {
        let sum = &self.sums[role_of(account) as usize];
        let Some((holder, bytes)) = sum.excused.as_ref().filter(|_| sum.bytes > capacity / 2) else { return sum.bytes };
        let excused = self.find(holder).map_or(0, |place| self.balances[place].bytes.min(*bytes));
        (sum.bytes - excused).max(capacity / 2 + 1)
    }

    /// Whether a record of so many bytes may be added to the account, if all of its role together may have `capacity`.
    #[inline]
    pub(crate) fn admit(&mut self, account: &[u8], bytes: u64, capacity: u64) -> bool {
        let sum = self.sum_of(account);
        if sum.bytes <= capacity / 2 {
            sum.slack.1 = 0;
            sum.excused = (sum.bytes + bytes > capacity / 2).then(|| (Key::from_slice(account), bytes));
            return true;
        }
        bytes <= capacity.saturating_sub(self.used(account, capacity)) / RECORDS_IN_REST
    }

    #[inline]
    pub(in crate::state) fn note_written(&mut self, charge: u64) {
        self.written += charge;
    }

    /// The charges of the records that have been written since the last call.
    pub(crate) fn take_written(&mut self) -> u64 {
        std::mem::take(&mut self.written)
    }

    /// Adds the accounts that have changed to the open batch.
    pub(in crate::state) fn log(&mut self, log: &mut Log) {
        for place in self.unlogged.drain(..) {
            let Balance { account, bytes, is_unlogged } = &mut self.balances[place];
            let page = join(&[ACCOUNT_PAGES, &[page_of(account)]]);
            *is_unlogged = false;
            if *bytes > 0 {
                log.write_table(&page, Write::Put(account, &encode(bytes)));
            } else {
                log.write_table(&page, Write::Remove(account));
                self.places.remove(KeyHash::of(&std::mem::take(account)), place);
                self.free.push(place);
            }
        }
    }

    fn open(&mut self, account: &[u8], bytes: u64) -> usize {
        let place = self.free.pop().unwrap_or_else(|| {
            self.balances.push(Balance::default());
            self.balances.len() - 1
        });
        self.balances[place] = Balance { account: Key::from_slice(account), bytes, is_unlogged: false };
        self.places.insert(KeyHash::of(account), place);
        place
    }

    fn find(&self, account: &[u8]) -> Option<usize> {
        self.places.places(KeyHash::of(account)).find(|&place| same_key(&self.balances[place].account, account))
    }

    #[inline(always)]
    fn is_latest(&self, account: &[u8]) -> bool {
        self.balances.get(self.latest).is_some_and(|balance| same_key(&balance.account, account))
    }
}

impl State {
    /// The bytes that count against an account.
    #[inline]
    pub(crate) fn balance(&mut self, account: &[u8]) -> u64 {
        self.place_of_balance(account).map_or(0, |place| self.accounts.balances[place].bytes)
    }

    #[inline]
    fn place_of_balance(&mut self, account: &[u8]) -> Option<usize> {
        if self.accounts.is_latest(account) {
            return Some(self.accounts.latest);
        }
        self.seek_balance(account)
    }

    #[inline(never)]
    fn seek_balance(&mut self, account: &[u8]) -> Option<usize> {
        let place = self.accounts.find(account).or_else(|| {
            self.load_accounts(page_of(account));
            self.accounts.find(account)
        });
        place.inspect(|&place| self.accounts.latest = place)
    }

    /// What the account may have now, if all of its role together may have `capacity`.
    #[inline]
    pub(crate) fn quota(&mut self, account: &[u8], capacity: u64) -> u64 {
        if let Ok(page) = u8::try_from(self.accounts.next_page) {
            self.accounts.next_page += 1;
            self.load_accounts(page);
        }
        fair_share(
            self.accounts.bound_of(role_of(account)),
            MIN_ALLOWANCE,
            self.accounts.used(account, capacity),
            capacity,
        )
    }

    fn load_accounts(&mut self, page: u8) {
        if std::mem::replace(&mut self.accounts.loaded_pages[usize::from(page)], true) {
            return;
        }
        let cells = read_table(&*self.committed, &join(&[ACCOUNT_PAGES, &[page]]));
        for (account, bytes) in self.checked(cells).scan(&[]) {
            let bytes = self.checked(decode(bytes));
            let place = self.accounts.open(account, bytes);
            self.accounts.sum_of(account).note(place, 0, bytes);
        }
    }

    /// Takes `old` bytes off an account, and adds `new` ones.
    pub(crate) fn change_balance(&mut self, account: &[u8], old: u64, new: u64) {
        let place = self.place_of_balance(account).unwrap_or_else(|| self.accounts.open(account, 0));
        let balance = &mut self.accounts.balances[place];
        let bytes = balance.bytes + new;
        debug_assert!(bytes >= old || self.log.damage.is_found(), "an account holds the charges of all its records");
        let before = std::mem::replace(&mut balance.bytes, bytes.saturating_sub(old));
        self.accounts.sums[role_of(account) as usize].note(place, before, balance.bytes);
        if !std::mem::replace(&mut balance.is_unlogged, true) {
            self.accounts.unlogged.push(place);
        }
    }

    /// Sets or removes a record in one page of its tree.
    #[inline]
    pub(in crate::state) fn write_record(&mut self, slot: Slot, key: &[u8], value: Option<&[u8]>) {
        self.record_changes += 1;
        let page = &self.pages[slot];
        let old = page.cells.get(key).map_or(0, |old| charge(&page.path, key, old));
        let new = value.map_or(0, |new| charge(&page.path, key, new));
        self.change_charge(slot, key, old, new);
        self.write(slot, value.map_or(Write::Remove(key), |value| Write::Put(key, value)));
    }

    /// A record in this page is about to count for `new` bytes instead of `old` ones.
    #[inline(always)]
    pub(in crate::state) fn change_charge(&mut self, slot: Slot, key: &[u8], old: u64, new: u64) {
        if old != new {
            self.charge_account(slot, key, old, new);
        }
    }

    fn charge_account(&mut self, slot: Slot, key: &[u8], old: u64, new: u64) {
        if let Some(account) = account_of(key) {
            let page = &self.pages[slot];
            for capture in self.log.captures.iter_mut().filter(|capture| capture.subtree.covers(page.path.as_str())) {
                capture.share.include(&page.path, &page.key(), page.cells.scan(CLIENT));
                capture.share.change(account, old, new);
            }
            self.change_balance(account, old, new);
        }
    }
}

/// Adds up a shard's committed retry records, and describes an account that says otherwise, if there is one. This reads
/// every page, so it is for tests.
pub fn find_wrong_account(shard: ShardId, committed: &dyn Committed) -> Result<Option<String>, Damaged> {
    let (map, mut counted) = (Map::load(shard, committed)?, Share::default());
    for page in committed.keys(b"/", None, usize::MAX)? {
        if let Some((path, _)) =
            parse_page_key(&page).filter(|(path, chunk)| map.owns(path) && chunk.is_none_or(is_record_page))
        {
            counted.include(&path, &page, read_table(committed, &page)?.scan(CLIENT));
        }
    }
    for page in committed.keys(ACCOUNT_PAGES, None, usize::MAX)? {
        for (account, bytes) in read_table(committed, &page)?.scan(&[]) {
            let (logged, actual) = (decode::<u64>(bytes)?, counted.charges.remove(account).unwrap_or(0));
            if logged != actual {
                return Ok(Some(format!("{} is charged {logged} bytes for {actual}", account.escape_ascii())));
            }
        }
    }
    Ok(counted.charges().next().map(|(account, _)| format!("{} has no account", account.escape_ascii())))
}
