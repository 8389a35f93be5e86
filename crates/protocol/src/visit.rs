//! How a client's visit to a context is named. Stored visits rely on these forms never changing.
//!
//! A visit's *ticket* is a name that tells its age, its context, its caller and its grace. So a gateway can tell who may keep the
//! visit, and a shard how long to wait for it and where it has gone, without reading any state.

use std::ops::Range;
use std::time::Duration;

use sha2::{Digest, Sha256};

use crate::{Caller, Path};

/// The kind of the last segment of a visit's address. That segment is also the name of the visit's timer.
pub const KIND: &str = "loom.visit";
/// The event that begins a visit.
pub const ATTEND: &str = "loom.attend";
/// The event that ends one for its client.
pub const LEAVE: &str = "loom.leave";
/// The query that tells whether one has ended, and why.
pub const STATE: &str = "loom.visit";
/// The follow-up that ends one whose handler has failed at its lapse.
pub const OUST: &str = "loom.oust";
/// The longest grace that a ticket can hold.
pub const LONGEST_GRACE: Duration = Duration::from_secs(3600);

/// The dates of visits' timers lie within so many ms after 1970.
const TIMER_DATES_MS: u64 = 1 << 30;

const TIME_DIGITS: Range<usize> = 0..12;
const CONTEXT_DIGITS: Range<usize> = 12..28;
const CALLER_DIGITS: Range<usize> = 28..44;
/// The tickets of earlier releases end here, and have random digits in the place of their context's.
const GRACE_DIGITS: Range<usize> = 44..50;
/// They order a caller's tickets of one millisecond. The rest are random.
const TURN_DIGITS: Range<usize> = 50..53;

/// The ticket of a visit that begins at `now_ms`, to the context with this id. Tickets sort by their times.
pub fn new_ticket(now_ms: u64, random: u64, context: u64, caller: &Caller, grace: Duration) -> String {
    let (time, grace) = (now_ms % (1 << 48), grace.min(LONGEST_GRACE).as_millis());
    format!("{time:012x}{context:016x}{}{grace:06x}000{:011x}", digest_of(caller), random >> 20)
}

/// A [new](new_ticket) ticket, made to sort after the `last` one of its caller's name, whatever clock has dated that.
pub fn sorted_after(mut ticket: String, last: Option<&str>) -> String {
    let Some(last) = last.filter(|last| **last >= ticket[..TURN_DIGITS.start]) else { return ticket };
    let time = beginning_of(last).unwrap_or(0);
    let turn = last.get(TURN_DIGITS).and_then(|turn| u64::from_str_radix(turn, 16).ok());
    let is_alike = last.get(TIME_DIGITS.end..TURN_DIGITS.start) == ticket.get(TIME_DIGITS.end..TURN_DIGITS.start);
    let (time, turn) = turn.filter(|&turn| is_alike && turn < 0xfff).map_or((time + 1, 0), |turn| (time, turn + 1));
    ticket.replace_range(TIME_DIGITS, &format!("{:012x}", time % (1 << 48)));
    ticket.replace_range(TURN_DIGITS, &format!("{turn:03x}"));
    ticket
}

/// When the visit began, by the clock of its context's leader, or later if it had to be [sorted after](sorted_after) another.
pub fn beginning_of(ticket: &str) -> Option<u64> {
    u64::from_str_radix(ticket.get(TIME_DIGITS)?, 16).ok()
}

/// The id of the context that the visit is to, which tells that from others of its name.
pub fn context_of(ticket: &str) -> Option<u64> {
    u64::from_str_radix(ticket.get(CONTEXT_DIGITS).filter(|_| ticket.len() > GRACE_DIGITS.end)?, 16).ok()
}

/// Whether the ticket was made for this caller.
pub fn is_held_by(ticket: &str, caller: &Caller) -> bool {
    ticket.get(CALLER_DIGITS) == Some(&digest_of(caller))
}

/// How long the visit outlasts its last connection.
pub fn grace_of(ticket: &str) -> Duration {
    let ms = ticket.get(GRACE_DIGITS).and_then(|digits| u32::from_str_radix(digits, 16).ok());
    Duration::from_millis(ms.unwrap_or(0).into())
}

/// The ticket, if `path` is the address of a visit.
#[inline]
pub fn ticket_at(path: &Path) -> Option<&str> {
    path.last().filter(|(kind, _)| *kind == KIND).map(|(_, ticket)| ticket)
}

/// The name of the timer that ends the visit once its client is gone.
pub fn timer_name(ticket: &str) -> String {
    [KIND, ":", ticket].concat()
}

/// The date of that timer, for a visit that begins at `now_ms`. It has passed by any clock, so the timer is due at once even if `now_ms` is
/// wrong. Visits of different seconds get different dates, which spreads them over the pages of the timer index.
pub fn timer_date(now_ms: u64) -> u64 {
    now_ms % TIMER_DATES_MS
}

/// The ticket, if this is the name of such a timer.
#[inline]
pub fn ticket_of_timer(name: &[u8]) -> Option<&str> {
    str::from_utf8(name.strip_prefix(KIND.as_bytes())?.strip_prefix(b":")?).ok()
}

fn digest_of(caller: &Caller) -> String {
    let hash = Sha256::new().chain_update([caller.role as u8]).chain_update(&caller.subject).finalize();
    format!("{:016x}", u64::from_be_bytes(*hash.first_chunk().expect("a hash has 32 bytes")))
}
