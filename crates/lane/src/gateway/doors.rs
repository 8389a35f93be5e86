//! Turns calls away while their shard, or their home, has a backlog, and gives each a time to come back.
//!
//! Those times are as far apart as the calls that are served there. So what does not fit waits in one line at the clients,
//! and each call is refused about once, however many they are. With a fixed pause they all come back again and again,
//! until refusing them is all that a node does. The shard keeps the line, so it is the same at every gateway.

use std::time::Duration;

use loom_engine::{Backlog, Message};
use loom_protocol::Path;
use loom_units::{HashMap, Moment, ShardId};

use super::Desk;
use crate::packet::Letter;

const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
/// A call that finds no room at its time is put off by this part of the line. It has been counted once, and is not again.
const PUT_OFF_BY: u32 = 2;
/// A door is forgotten once it has been open for this long.
const KEPT_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Doors {
    shards: HashMap<ShardId, Door>,
    homes: HashMap<Path, Door>,
}

/// Whether a call has waited outside already.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Standing {
    Newcomer,
    HasWaited,
}

struct Door {
    /// A home that has moved has left its queue behind.
    shard: ShardId,
    shut_to_newcomers_until: Moment,
    shut_to_all_until: Moment,
    line_ends: Moment,
    per_call: Duration,
    /// The calls that have joined the line here since the shard was last told.
    untold: u32,
}

impl Door {
    fn is_shut(&self, now: Moment, standing: Standing) -> bool {
        now < if standing == Standing::HasWaited { self.shut_to_all_until } else { self.shut_to_newcomers_until }
    }

    fn book(&mut self, now: Moment, standing: Standing) -> Moment {
        let line = (self.line_ends - now).clamp(SHORTEST_PAUSE, Backlog::LONGEST_LINE);
        if standing == Standing::HasWaited {
            return self.shut_to_all_until.max(now + SHORTEST_PAUSE) + line / PUT_OFF_BY;
        }
        (self.line_ends, self.untold) = (now + line + self.per_call, self.untold.saturating_add(1));
        now + line
    }

    /// Returns whether the door is still of use.
    fn review(&mut self, desk: &mut Desk<'_>, home: Option<&Path>) -> bool {
        if let calls @ 1.. = std::mem::take(&mut self.untold)
            && let Some(peer) = desk.router.address(desk.now, self.shard, false, desk.directory)
        {
            desk.router.post.send(peer, Letter::FromGateway(self.shard, Message::TurnedAway(home.cloned(), calls)));
        }
        desk.now < self.shut_to_newcomers_until + KEPT_FOR
    }
}

impl Doors {
    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.shards.is_empty() && self.homes.is_empty()
    }

    pub(super) fn handle_backlog(&mut self, now: Moment, shard: ShardId, backlog: Backlog) {
        let Backlog { home, long_for, full_for, line, per_call } = backlog;
        let known = home.as_ref().map_or(self.shards.get(&shard), |home| self.homes.get(home));
        let untold = known.map_or(0, |door| door.untold);
        let (shut_to_newcomers_until, shut_to_all_until) = (now + long_for, now + full_for);
        let line_ends = now + line + per_call * untold;
        let door = Door { shard, shut_to_newcomers_until, shut_to_all_until, line_ends, per_call, untold };
        match home {
            None => self.shards.insert(shard, door),
            Some(home) => self.homes.insert(home, door),
        };
    }

    pub(super) fn is_shut(&mut self, desk: &Desk<'_>, home: &Path, standing: Standing) -> bool {
        self.before(desk, home).any(|door| door.is_shut(desk.now, standing))
    }

    /// Adds a call to the lines on the way to `home`, and returns when it is to come back.
    pub(super) fn book(&mut self, desk: &Desk<'_>, home: &Path, standing: Standing) -> Moment {
        let times = self.before(desk, home).map(|door| door.book(desk.now, standing));
        times.max().unwrap_or(desk.now)
    }

    fn before(&mut self, desk: &Desk<'_>, home: &Path) -> impl Iterator<Item = &mut Door> + use<'_> {
        let shard = desk.router.routes.borrow().owner(home);
        let of_home = self.homes.get_mut(home).filter(|door| Some(door.shard) == shard);
        shard.and_then(|shard| self.shards.get_mut(&shard)).into_iter().chain(of_home)
    }

    /// Tells shards of the calls that were turned away.
    pub(super) fn review(&mut self, desk: &mut Desk<'_>) {
        self.shards.retain(|_, door| door.review(desk, None));
        self.homes.retain(|home, door| door.review(desk, Some(home)));
    }
}
