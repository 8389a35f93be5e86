//! Turns calls away while their shard, or their home, has a backlog, and gives each a time to come back.
//!
//! Those times are as far apart as the answers that come from there. So the calls that don't fit wait in one line at their
//! clients, and each is refused about once, however many they are. With a fixed pause they all come back again and again,
//! until refusing them is all that a node does.

use std::time::Duration;

use loom_engine::Backlog;
use loom_protocol::Path;
use loom_units::{HashMap, Moment, Random, ShardId};

use crate::router::Router;

const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
/// A pause is at most this and the time for which the backlog has lasted, so that a passing one can't cause a long wait.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(20);
/// A door is forgotten once it has been open for this long with nobody expected.
const KEPT_FOR: Duration = Duration::from_secs(1);
const PERIOD: Duration = Duration::from_millis(500);
/// Keeps the times apart by a finite step when nothing is answered.
const LEAST_PER_SECOND: f32 = 10.0;

pub(super) struct Doors {
    shards: HashMap<ShardId, Door>,
    /// With the shard that spoke for each, since a home that has moved left its queue behind.
    homes: HashMap<Path, (ShardId, Door)>,
    random: Random,
}

/// Whether a call has waited outside already.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Standing {
    Newcomer,
    HasWaited,
}

struct Door {
    since: Moment,
    shut_to_newcomers_until: Moment,
    shut_to_all_until: Moment,
    /// The end of the line that waits outside.
    booked_until: Moment,
    period_began: Moment,
    answered: u32,
    /// This gateway's share of the queue's service.
    per_second: f32,
}

impl Door {
    fn new(now: Moment, per_second: u32) -> Self {
        Self {
            since: now,
            shut_to_newcomers_until: now,
            shut_to_all_until: now,
            booked_until: now,
            period_began: now,
            answered: 0,
            per_second: per_second as f32,
        }
    }

    fn is_shut(&self, now: Moment, standing: Standing) -> bool {
        now < if standing == Standing::HasWaited { self.shut_to_all_until } else { self.shut_to_newcomers_until }
    }

    /// Adds calls to the line, and returns when the first of them is to come back.
    fn book(&mut self, now: Moment, calls: usize, random: &mut Random) -> Moment {
        let longest = (FIRST_PAUSE + (now - self.since)).min(LONGEST_PAUSE);
        let turn = self.booked_until.max(now + SHORTEST_PAUSE);
        if turn > now + longest {
            return now + longest / 2 + Duration::from_millis(random.below(longest.as_millis() as u64 / 2));
        }
        self.booked_until = turn + Duration::from_secs_f32(calls as f32 / self.per_second.max(LEAST_PER_SECOND));
        turn
    }

    /// Returns whether the door is still of use.
    fn review(&mut self, now: Moment) -> bool {
        let elapsed = now - self.period_began;
        if elapsed >= PERIOD {
            let latest = std::mem::take(&mut self.answered) as f32 / elapsed.as_secs_f32();
            (self.period_began, self.per_second) = (now, self.per_second.midpoint(latest));
        }
        now < self.shut_to_newcomers_until.max(self.booked_until) + KEPT_FOR
    }
}

impl Doors {
    pub(super) fn new(seed: u64) -> Self {
        Self { shards: HashMap::default(), homes: HashMap::default(), random: Random(seed) }
    }

    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.shards.is_empty() && self.homes.is_empty()
    }

    pub(super) fn handle_backlog(&mut self, now: Moment, shard: ShardId, backlog: Backlog) {
        let new = || Door::new(now, backlog.per_second);
        let door = match backlog.home {
            None => self.shards.entry(shard).or_insert_with(new),
            Some(home) => {
                let (owner, door) = self.homes.entry(home).or_insert_with(|| (shard, new()));
                *owner = shard;
                door
            }
        };
        (door.shut_to_newcomers_until, door.shut_to_all_until) = (now + backlog.long_for, now + backlog.full_for);
    }

    pub(super) fn note_answer(&mut self, shard: ShardId, home: &Path) {
        let of_home = self.homes.get_mut(home).map(|(_, door)| door);
        self.shards.get_mut(&shard).into_iter().chain(of_home).for_each(|door| door.answered += 1);
    }

    pub(super) fn is_shut(&self, now: Moment, router: &Router, home: &Path, standing: Standing) -> bool {
        let Some(shard) = router.routes.borrow().owner(home) else { return false };
        let of_home = self.homes.get(home).filter(|(owner, _)| *owner == shard).map(|(_, door)| door);
        self.shards.get(&shard).into_iter().chain(of_home).any(|door| door.is_shut(now, standing))
    }

    /// Adds calls to the line for `home`, if there is one, and returns when the first of them is to come back.
    pub(super) fn book(&mut self, now: Moment, router: &Router, home: &Path, calls: usize) -> Option<Moment> {
        let shard = router.routes.borrow().owner(home)?;
        let of_home = self.homes.get_mut(home).filter(|(owner, _)| *owner == shard).map(|(_, door)| door);
        let doors = self.shards.get_mut(&shard).into_iter().chain(of_home);
        doors.map(|door| door.book(now, calls, &mut self.random)).max()
    }

    pub(super) fn review(&mut self, now: Moment) {
        self.shards.retain(|_, door| door.review(now));
        self.homes.retain(|_, (_, door)| door.review(now));
    }
}
