//! Everything that follows from a scenario and its seed: where players start, and who plays which room.
//!
//! A room is played by one thread of one load machine, which therefore always knows who is in it. Every machine works
//! out the same plan, so they need not talk. A crowd with a socket each is more than one thread can read for, so its players are
//! *split* among all threads of the machine, and trade with those of their own thread.

use std::ops::Range;
use std::str::FromStr;

use emberfall_check::{Focus, Name, Room, Share};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;

use crate::scenario::{Place, Scenario, Stream};

/// A named generator, so that a seed means the same in every release.
pub(crate) type Rng = Xoshiro256PlusPlus;

/// A room's number in the whole world, counting region by region.
pub(crate) type RoomId = u32;

/// What one thread is given, which leaves it time to read replies as they come.
const EVENTS_PER_THREAD: f64 = 250_000.0;

/// Every output costs each socket a read, and those are most of the work. A socket in a crowd gets far more of them.
const SOCKETS_PER_THREAD: f64 = 2_500.0;
const CROWD_SOCKETS_PER_THREAD: f64 = 500.0;
/// The players who start in one room are a crowd if they are more than this.
const MAX_UNSPLIT: usize = 500;

/// One of several load machines, written `i/n` with `i` from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Part {
    pub index: u32,
    pub count: u32,
    /// Whether the machines can reach each other, and so hand over travellers.
    pub meets: bool,
}

impl Part {
    pub(crate) const WHOLE: Self = Self { index: 0, count: 1, meets: false };
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers = text.split_once('/').map(|(index, count)| (index.parse::<u16>(), count.parse::<u16>()));
        match numbers {
            Some((Ok(index), Ok(count))) if index < count => {
                Ok(Self { index: index.into(), count: count.into(), meets: false })
            }
            _ => Err("expected i/n, with i from 0 to n - 1"),
        }
    }
}

pub(crate) struct Plan {
    pub scenario: Scenario,
    pub part: Part,
    pub threads: usize,
    pub regions: u32,
    pub rooms_per_region: u32,
    pub players: u32,
    /// For each room and one more, the first of the consecutive players who start in it.
    first_player: Vec<u32>,
    /// For each room, the machine that plays it.
    part_of: Vec<u32>,
    /// For each room, the thread that plays it, or `None` if another machine does.
    thread_of: Vec<Option<u16>>,
}

impl Plan {
    /// Without `threads`, takes as many as the scenario's peak needs.
    pub(crate) fn new(scenario: Scenario, part: Part, threads: Option<usize>) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let mut plan = Self {
            part,
            threads: 1,
            regions: *scenario.world.regions.get_ref(),
            rooms_per_region: *scenario.world.rooms_per_region.get_ref(),
            players: *scenario.world.players.get_ref(),
            scenario,
            first_player: Vec::new(),
            part_of: Vec::new(),
            thread_of: Vec::new(),
        };
        plan.seat_players();
        plan.threads = threads.unwrap_or_else(|| plan.threads_needed().min(cores)).max(1);
        plan.deal_rooms();
        plan
    }

    fn threads_needed(&self) -> usize {
        let (scenario, parts) = (&self.scenario, f64::from(self.part.count));
        let peak: f64 = scenario.streams.iter().map(|stream| stream.rate.peak()).sum();
        let split: usize = self.split_rooms().map(|room| self.starters(room).len()).sum();
        let audience: f64 = scenario.watch.audience.values().map(|count| f64::from(*count.get_ref())).sum();
        let others = if scenario.watch.socket_per_player { f64::from(self.players) - split as f64 } else { 0.0 };
        let for_players = others / SOCKETS_PER_THREAD / parts + split as f64 / CROWD_SOCKETS_PER_THREAD;
        (for_players.max(peak / EVENTS_PER_THREAD / parts) + audience / CROWD_SOCKETS_PER_THREAD / parts).ceil()
            as usize
    }

    pub(crate) fn rooms_in(&self, place: Place) -> Range<RoomId> {
        let (first, count) = match place {
            Place::World => (0, self.regions * self.rooms_per_region),
            Place::Region(region) => (region * self.rooms_per_region, self.rooms_per_region),
            Place::Room(region, room) => (region * self.rooms_per_region + room, 1),
        };
        first..first + count
    }

    pub(crate) fn region_of(&self, room: RoomId) -> u32 {
        room / self.rooms_per_region
    }

    pub(crate) fn place_of(&self, room: RoomId) -> Place {
        Place::Room(self.region_of(room), room % self.rooms_per_region)
    }

    pub(crate) fn name_of(&self, room: RoomId) -> Room {
        Room::new(self.region_of(room), room % self.rooms_per_region)
    }

    /// The inverse of [`Self::name_of`].
    pub(crate) fn id_of(&self, room: Room) -> RoomId {
        number_of(room.region) * self.rooms_per_region + number_of(room.name)
    }

    pub(crate) fn starters(&self, room: RoomId) -> Range<u32> {
        self.first_player[room as usize]..self.first_player[room as usize + 1]
    }

    pub(crate) fn thread_of(&self, room: RoomId) -> Option<usize> {
        self.thread_of[room as usize].map(usize::from)
    }

    /// The thread that plays a player who is in this room, unless another machine does.
    pub(crate) fn thread_for(&self, player: u32, room: RoomId) -> Option<usize> {
        self.thread_of(room).map(|thread| if self.is_split(room) { player as usize % self.threads } else { thread })
    }

    /// The share of a room's events that a thread of this machine sends.
    pub(crate) fn share_played(&self, room: RoomId, thread: usize) -> Option<f64> {
        let home = self.thread_of(room)?;
        if self.is_split(room) { Some(1.0 / self.threads as f64) } else { (home == thread).then_some(1.0) }
    }

    fn is_split(&self, room: RoomId) -> bool {
        self.scenario.watch.socket_per_player && self.starters(room).len() > MAX_UNSPLIT
    }

    fn split_rooms(&self) -> impl Iterator<Item = RoomId> {
        self.rooms_in(Place::World).filter(|&room| self.is_split(room))
    }

    /// Whether the room has watchers on other threads than the one that plays it.
    pub(crate) fn has_crowd(&self, room: RoomId) -> bool {
        self.is_split(room) || self.scenario.watch.audience.contains_key(&self.place_of(room))
    }

    /// The room of each member of an audience whom this thread of this machine has.
    pub(crate) fn audience(&self, thread: usize) -> impl Iterator<Item = RoomId> {
        let all = self.scenario.watch.audience.iter();
        let all =
            all.flat_map(|(&place, count)| std::iter::repeat_n(self.rooms_in(place).start, *count.get_ref() as usize));
        all.skip(self.part.index as usize).step_by(self.part.count as usize).skip(thread).step_by(self.threads)
    }

    /// The rooms in `place` that this machine plays.
    pub(crate) fn own_rooms(&self, place: Place) -> impl Iterator<Item = RoomId> {
        self.rooms_in(place).filter(|&room| self.thread_of(room).is_some())
    }

    pub(crate) fn part_of(&self, room: RoomId) -> u32 {
        self.part_of[room as usize]
    }

    /// Whether this machine's players may travel there.
    pub(crate) fn is_reachable(&self, room: RoomId) -> bool {
        self.part.meets || self.thread_of(room).is_some()
    }

    pub(crate) fn share_of(&self, part: u32) -> Share {
        let rooms = self.rooms_in(Place::World).map(|room| (self.name_of(room), self.part_of(room) == part));
        Share::new(part as u16, rooms)
    }

    /// The rooms that have a subscriber on a shared link, on any machine. A crowd's outputs are held against those of that one.
    pub(crate) fn watched(&self) -> Vec<RoomId> {
        let crowded: Vec<RoomId> = self.scenario.world.crowd.keys().flat_map(|&place| self.rooms_in(place)).collect();
        let others = self.ranking(0).into_iter().filter(|room| !crowded.contains(room));
        let chosen = crowded.iter().copied().chain(others).take(self.scenario.watch.rooms);
        let with_crowds = self.rooms_in(Place::World).filter(|&room| self.has_crowd(room));
        with_crowds.chain(chosen.filter(|&room| !self.has_crowd(room))).collect()
    }

    /// Each room's share of a stream's events, after so many reshuffles.
    pub(crate) fn shares(&self, stream: &Stream, reshuffles: u64) -> Vec<(RoomId, f64)> {
        let within = self.rooms_in(*stream.within.get_ref());
        zipf(self.ranking(reshuffles).into_iter().filter(|room| within.contains(room)), stream.skew.0)
    }

    /// As many whole regions as have at most `max_events` together, from region 0 up, but at least one.
    pub(crate) fn focus(&self, max_events: f64) -> Focus {
        let events = self.load_by_room(|stream| stream.rate.total(self.scenario.seconds));
        let mut total = 0.0;
        let fitting = events.chunks(self.rooms_per_region as usize).take_while(|rooms| {
            total += rooms.iter().sum::<f64>();
            total <= max_events
        });
        match (fitting.count() as u32).max(1) {
            count if count == self.regions => Focus::Everything,
            count => Focus::Regions((0..count).map(Name::number).collect()),
        }
    }

    /// A generator for one purpose, which is independent of those for others.
    pub(crate) fn random(&self, purpose: impl AsRef<[u8]>) -> Rng {
        Rng::seed_from_u64(self.scenario.seed ^ loom_units::stable_hash(purpose.as_ref()))
    }

    fn ranking(&self, reshuffles: u64) -> Vec<RoomId> {
        let mut rooms: Vec<RoomId> = self.rooms_in(Place::World).collect();
        rooms.shuffle(&mut self.random(format!("ranking {reshuffles}")));
        rooms
    }

    fn load_by_room(&self, load: impl Fn(&Stream) -> f64) -> Vec<f64> {
        let mut loads = vec![0.0; self.rooms_in(Place::World).len()];
        for stream in &self.scenario.streams {
            let load = load(stream);
            self.shares(stream, 0).into_iter().for_each(|(room, share)| loads[room as usize] += load * share);
        }
        loads
    }

    fn seat_players(&mut self) {
        let world = &self.scenario.world;
        let mut counts = vec![0; self.rooms_in(Place::World).len()];
        for (&place, count) in &world.crowd {
            counts[self.rooms_in(place).start as usize] = *count.get_ref();
        }
        let all_crowded = world.crowd.len() == counts.len();
        let open =
            self.ranking(0).into_iter().filter(|&room| all_crowded || !world.crowd.contains_key(&self.place_of(room)));
        let rest = f64::from(self.players - counts.iter().sum::<u32>());
        // Rounding the running total, and not each room's share, seats everybody.
        let (mut covered, mut seated) = (0.0, 0);
        for (room, share) in zipf(open, world.crowding.0) {
            covered += share;
            let total = (covered * rest).round().min(rest) as u32;
            counts[room as usize] += total - seated;
            seated = total;
        }
        self.first_player = vec![0];
        counts
            .into_iter()
            .for_each(|count| self.first_player.push(self.first_player[self.first_player.len() - 1] + count));
    }

    /// Machines take whole regions if there are enough, and each gives its threads runs of rooms of equal load. So a
    /// thread talks to few nodes, and its frames are full. Machines that meet also split each region that would be over
    /// half of what one of them should play.
    fn deal_rooms(&mut self) {
        let Part { index, count, meets } = self.part;
        let loads = self.load_by_room(|stream| stream.rate.peak() + 1.0);
        let per_machine = loads.iter().sum::<f64>() / f64::from(count);
        let mut whole_regions = 0;
        for (region, rooms) in (0..).zip(loads.chunks(self.rooms_per_region as usize)) {
            let is_split = self.regions < count || (meets && rooms.iter().sum::<f64>() > per_machine / 2.0);
            for room in self.rooms_in(Place::Region(region)) {
                self.part_of.push(if is_split { room } else { whole_regions } % count);
            }
            whole_regions += u32::from(!is_split);
        }
        let is_own = |room| self.part_of(room) == index;
        let own = || self.rooms_in(Place::World).filter(|&room| is_own(room));
        let per_thread = own().map(|room| loads[room as usize]).sum::<f64>() / self.threads as f64;
        let mut thread_of = vec![None; loads.len()];
        let mut dealt = 0.0;
        for room in own() {
            let load = loads[room as usize];
            thread_of[room as usize] =
                Some((((dealt + load / 2.0) / per_thread) as usize).min(self.threads - 1) as u16);
            dealt += load;
        }
        self.thread_of = thread_of;
    }
}

/// The number behind a name that the runner made.
pub(crate) fn number_of(name: Name) -> u32 {
    name.as_number().unwrap_or_default()
}

fn zipf(ranked: impl Iterator<Item = RoomId>, exponent: f64) -> Vec<(RoomId, f64)> {
    let mut shares: Vec<_> = ranked.zip(1..).map(|(room, rank)| (room, f64::from(rank).powf(-exponent))).collect();
    let total: f64 = shares.iter().map(|&(_, weight)| weight).sum();
    shares.iter_mut().for_each(|(_, weight)| *weight /= total);
    shares
}

#[cfg(test)]
mod tests {
    use super::*;

    fn smoke(part: Part) -> Plan {
        Plan::new(Scenario::parse(include_str!("../../../scenarios/smoke.toml")).unwrap(), part, Some(3))
    }

    #[test]
    fn everybody_is_seated_and_crowds_have_their_size() {
        let plan = smoke(Part::WHOLE);
        assert_eq!(plan.starters(0).len(), 200);
        assert_eq!(plan.starters(59).end, 2_000);
        assert_eq!((plan.watched()[0], plan.watched().len()), (0, 10));
    }

    #[test]
    fn each_room_is_played_by_one_machine() {
        for count in [1, 2, 7] {
            let plans: Vec<Plan> = (0..count).map(|index| smoke(Part { index, count, meets: count == 2 })).collect();
            assert!((0..60).all(|room| plans.iter().filter(|plan| plan.thread_of(room).is_some()).count() == 1));
        }
    }
}
