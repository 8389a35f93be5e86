//! Turns calls away while their shard, or their home, has a backlog, and gives each a time to come back.
//!
//! Those times are as far apart as the calls that are served there. So what does not fit waits in one line at the clients,
//! and a call is refused once, or a few times while the line grows fast. With a fixed pause they all keep coming back,
//! until refusing them is all that a node does. The shard keeps the line, so it is the same at every gateway.

use std::time::Duration;

use loom_engine::{Backlog, FromGateway, Purpose, Request};
use loom_protocol::Path;
use loom_units::{HashMap, Moment, ShardId};

use super::uplink::Uplink;
use crate::ConnectionId;

const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
/// A call that finds no room at its time is put off by this part of the line. It has been counted once, and is not again.
const PUT_OFF_BY: u32 = 2;
/// A client that comes back less than this before its time is not early.
const PUNCTUAL: Duration = Duration::from_millis(20);
/// How long a new connection may take to repeat the calls that were open on its client's last.
const FRESH_FOR: Duration = Duration::from_millis(100);
/// A door is forgotten once it has been open for this long.
const KEPT_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Doors {
    shards: HashMap<ShardId, Door>,
    homes: HashMap<Path, Door>,
    /// Until when the calls of each new connection count as having waited.
    fresh: HashMap<ConnectionId, Moment>,
}

/// Whether a call has waited outside already.
#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Newcomer,
    HasWaited,
}

struct Door {
    /// The door counts only while this owns the home: one that moves leaves its queue behind.
    shard: ShardId,
    shut_to_newcomers_until: Moment,
    shut_to_all_until: Moment,
    line_ends: Moment,
    per_call: Duration,
    longest_pause: Duration,
    /// The calls that have joined the line here since the shard was last told.
    untold: u32,
}

impl Door {
    fn is_shut(&self, now: Moment, standing: Standing) -> bool {
        now < if standing == Standing::HasWaited { self.shut_to_all_until } else { self.shut_to_newcomers_until }
    }

    /// Returns when a call is to come back.
    fn book(&mut self, now: Moment, standing: Standing) -> Moment {
        let line = (self.line_ends - now).max(SHORTEST_PAUSE).min(self.longest_pause);
        if standing == Standing::HasWaited {
            let room_at = self.shut_to_all_until.max(now + SHORTEST_PAUSE);
            return (room_at + line / PUT_OFF_BY).min(now + self.longest_pause);
        }
        (self.line_ends, self.untold) = (now + line + self.per_call, self.untold.saturating_add(1));
        now + line
    }

    /// Returns whether the door is still of use.
    fn review(&mut self, uplink: &mut Uplink<'_>, home: Option<&Path>) -> bool {
        if let calls @ 1.. = std::mem::take(&mut self.untold) {
            uplink.send(self.shard, FromGateway::TurnedAway(home.cloned(), calls));
        }
        uplink.now() < self.shut_to_newcomers_until + KEPT_FOR
    }
}

impl Doors {
    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.shards.is_empty() && self.homes.is_empty()
    }

    pub(super) fn handle_backlog(&mut self, now: Moment, shard: ShardId, backlog: Backlog) {
        let Backlog { home, long_for, full_for, line, per_call, longest_pause } = backlog;
        let known = home.as_ref().map_or(self.shards.get(&shard), |home| self.homes.get(home));
        let untold = known.map_or(0, |door| door.untold);
        let (shut_to_newcomers_until, shut_to_all_until) = (now + long_for, now + full_for);
        let line_ends = now + line + per_call.saturating_mul(untold);
        let door =
            Door { shard, shut_to_newcomers_until, shut_to_all_until, line_ends, per_call, longest_pause, untold };
        match home {
            None => self.shards.insert(shard, door),
            Some(home) => self.homes.insert(home, door),
        };
    }

    /// A client that has changed connection, as each does for every call over HTTP, has left its place in the line behind.
    /// Returns whether this connection, of which a call may be the first, is that new.
    #[inline]
    pub(super) fn is_fresh(&mut self, now: Moment, connection: ConnectionId, is_first: bool) -> bool {
        if self.is_empty() {
            return false;
        }
        self.fresh.extend(is_first.then_some((connection, now + FRESH_FOR)));
        self.fresh.get(&connection).is_some_and(|&until| now < until)
    }

    /// Whether a door is shut to a call. It `is_back` after a retryable error, and its client is `expected` then.
    #[inline]
    pub(super) fn turns_away(
        &mut self,
        uplink: &Uplink<'_>,
        request: &Request,
        is_back: bool,
        expected: &mut Moment,
    ) -> bool {
        if self.is_empty() {
            return false;
        }
        let (now, is_early) = (uplink.now(), uplink.now() + PUNCTUAL < *expected);
        let standing = if is_back && !is_early { Standing::HasWaited } else { Standing::Newcomer };
        let is_shut = self.before(uplink, request).any(|door| door.is_shut(now, standing));
        // One that comes too soon keeps its time, and gains nothing.
        if is_shut && !is_early {
            *expected = self.before(uplink, request).map(|door| door.book(now, standing)).fold(now, Moment::max);
        }
        is_shut
    }

    /// A new call can't pass its client's refused one. It will come back with that, and so lengthens the line too.
    pub(super) fn put_behind(&mut self, uplink: &Uplink<'_>, request: &Request) {
        self.before(uplink, request).for_each(|door| _ = door.book(uplink.now(), Standing::Newcomer));
    }

    /// The doors on a call's way. An admin operation passes them all.
    fn before(&mut self, uplink: &Uplink<'_>, request: &Request) -> impl Iterator<Item = &mut Door> + use<'_> {
        let shard = uplink.owner(request.home()).filter(|_| request.purpose == Purpose::Event);
        let of_home = self.homes.get_mut(request.home()).filter(|door| Some(door.shard) == shard);
        shard.and_then(|shard| self.shards.get_mut(&shard)).into_iter().chain(of_home)
    }

    /// Tells shards of the calls that were turned away.
    pub(super) fn review(&mut self, uplink: &mut Uplink<'_>) {
        self.shards.retain(|_, door| door.review(uplink, None));
        self.homes.retain(|home, door| door.review(uplink, Some(home)));
        let are_needed = !self.is_empty();
        self.fresh.retain(|_, until| are_needed && uplink.now() < *until);
    }
}
