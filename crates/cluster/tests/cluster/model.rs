//! A model of a cluster under load, in which the real balancer runs on every lane.
//!
//! It has what makes load hard to see. A lane pays for batches however small they are, its timings are noisy, and it stalls.
//! Calls that find it full wait unseen at their clients. Only some calls are sampled, gossip is late, and moves cost time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use loom_cluster::*;
use loom_protocol::Path;
use loom_units::{GenerationId, HashMap, Moment, NodeId, Random, ShardId, Term};

pub(crate) const TICK: Duration = Duration::from_millis(250);
pub(crate) const ROOMS: usize = 100;
/// The events a second that fill a lane which works in batches.
pub(crate) const FULL: f32 = 44_000.0;
/// The seconds that a move takes at each end, and how many more for each core of work that it moves.
const MOVE_COST: (f32, f32) = (0.001, 0.1);
/// How long a large region's move lasts, and the seconds of work that its cold pages then bring.
const LARGE_MOVE: (Duration, f32) = (Duration::from_millis(500), 0.4);
/// The cores that a lane without batches spends on all but calls.
pub(crate) const OVERHEAD: f32 = 0.1;
const FAILING_MOVE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct World {
    pub(crate) is_balancing_off: bool,
    /// Whether lanes take checkpoints: every so often, two seconds at full CPU with half of the events put off.
    pub(crate) has_checkpoints: bool,
    /// Whether other threads take so much of the machine, for two seconds in twenty, that events need twice their time.
    pub(crate) has_slow_spells: bool,
    /// A lane that is at full CPU, whatever its events.
    pub(crate) saturated: Option<usize>,
    /// A lane that gets only a third of the time that it asks for.
    pub(crate) starved: Option<usize>,
    /// The share of the time that they ask for which some other lanes get.
    pub(crate) granted: BTreeMap<usize, f32>,
    /// A lane that does not run at all in one tick of every three.
    pub(crate) hiccuping: Option<usize>,
    /// Whether guests get a sixteenth of their lane's time, however busy its own shard is.
    pub(crate) has_floor_for_guests: bool,
    /// Whether every other event creates a context.
    pub(crate) creates_contexts: bool,
    /// The contexts whose moves are admitted, and fail after a while.
    pub(crate) immovable: BTreeSet<Path>,
    /// A lane whose machine takes twice as long for each event.
    pub(crate) slow: Option<usize>,
    /// Whether lanes also follow logs, and work in batches that grow with their load. The figures are those of six real nodes of
    /// one core, which are full at 44,000 events a second.
    pub(crate) has_batches: bool,
    /// Whether a region's move takes as long as one of 6,700 players does, and its pages must then be loaded.
    pub(crate) has_large_regions: bool,
    /// How many times cheaper than 10 µs an event is.
    pub(crate) speed: f32,
    pub(crate) now: Moment,
    pub(crate) seed: u64,
    pub(crate) directory: Directory,
    /// The shard of each context that doesn't live with its owner.
    pub(crate) map: BTreeMap<Path, usize>,
    /// The calls a second at each home.
    pub(crate) rates: BTreeMap<Path, f32>,
    /// The homes whose calls cost so many times the usual.
    pub(crate) costs: BTreeMap<Path, f32>,
    /// The homes whose calls use no other context.
    pub(crate) self_contained: BTreeSet<Path>,
    pub(crate) moves: Vec<Move>,
    pub(crate) reports: usize,
    /// Each lane's. Lane and shard of one number belong together.
    pub(crate) balancers: Vec<Balancer>,
    pub(crate) shards: Vec<Shard>,
    pub(crate) gossip: VecDeque<(Moment, Record)>,
    /// With their sources, and when they end.
    pub(crate) moving: Vec<(usize, Move, Moment)>,
}

pub(crate) struct Shard {
    pub(crate) lane: usize,
    created: u64,
    /// The seconds of work that its clients have waiting.
    pub(crate) backlog: f32,
    /// Those that moves will take of its next tick.
    copying: f32,
    reports: LoadReports,
    reported: Load,
}

struct Part<'a> {
    map: &'a BTreeMap<Path, usize>,
    shard: usize,
    roots: Vec<&'a Path>,
}

pub(crate) fn shard_of(map: &BTreeMap<Path, usize>, path: &Path) -> usize {
    path.lineage().find_map(|path| map.get(path).copied()).unwrap()
}

/// Random, like a real one, but with the shard's number in it.
pub(crate) fn shard_id(shard: usize) -> ShardId {
    ShardId(Random(shard as u64).next_u64() << 24 | (shard as u64) << 8)
}

pub(crate) fn number_of(id: ShardId) -> usize {
    (id.0 >> 8) as u16 as usize
}

fn node_id(lane: usize) -> NodeId {
    NodeId::of(&format!("n{lane}"))
}

pub(crate) fn path(text: &str) -> Path {
    text.parse().unwrap()
}

pub(crate) fn uniform(random: &mut Random) -> f32 {
    (random.below(1 << 20) + 1) as f32 / (1 << 20) as f32
}

fn parts(map: &BTreeMap<Path, usize>, shards: usize) -> Vec<Part<'_>> {
    let mut parts: Vec<_> = (0..shards).map(|shard| Part { map, shard, roots: Vec::new() }).collect();
    map.iter().for_each(|(root, &shard)| parts[shard].roots.push(root));
    parts
}

impl Holdings for Part<'_> {
    fn roots(&self) -> Vec<(Path, Option<ShardId>)> {
        let owners_shard = |root: &Path| root.parent().map(|owner| shard_id(shard_of(self.map, &owner)));
        self.roots.iter().map(|&root| (root.clone(), owners_shard(root))).collect()
    }

    fn owns(&self, path: &Path) -> bool {
        shard_of(self.map, path) == self.shard
    }

    fn declared_place(&self, kind: &str) -> Place {
        if kind == "region" { Place::Apart } else { Place::Free }
    }
}

impl World {
    pub(crate) fn new(shards: usize, regions: usize) -> Self {
        let mut world = Self { now: Moment(1), speed: 1.0, map: [(Path::root(), 0)].into(), ..Self::default() };
        (0..shards).for_each(|_| world.join());
        (0..regions).for_each(|region| world.create_region(region));
        world.run(1 + regions as u32 / 32);
        world
    }

    pub(crate) fn create_region(&mut self, region: usize) {
        let (region, part) = (path(&format!("/region:{region}")), &parts(&self.map, self.shards.len())[0]);
        self.balancers[0].handle_creation(self.now, shard_id(0), &region, &self.directory, part);
    }

    pub(crate) fn join(&mut self) {
        let lane = self.balancers.len();
        self.balancers.push(Balancer::new(node_id(lane), lane as u64));
        let reports = LoadReports::new(self.now);
        self.shards.push(Shard { lane, created: 0, backlog: 0.0, copying: 0.0, reports, reported: Load::default() });
        self.set_health(lane, Health::Up);
        self.lead(lane, lane);
    }

    pub(crate) fn set_health(&mut self, lane: usize, health: Health) {
        let node =
            NodeRecord { name: format!("n{lane}"), lanes: 1, version: self.now.0, health, ..NodeRecord::default() };
        self.directory.merge(self.now, Record::Node(node));
    }

    /// The lane fails, and its heir has the shard as a guest. That builds its pages in half a second of its usual work.
    pub(crate) fn kill(&mut self, lane: usize, heir: usize) {
        self.set_health(lane, Health::Down);
        self.shards[lane].backlog += self.shards[lane].reported.work / 2.0;
        self.lead(lane, heir);
    }

    pub(crate) fn revive(&mut self, lane: usize) {
        self.set_health(lane, Health::Up);
        self.balancers[lane] = Balancer::new(node_id(lane), 7);
        self.lead(lane, lane);
    }

    /// Every balancer loses all that is not in the directory.
    pub(crate) fn change_leaders(&mut self) {
        (0..self.shards.len()).for_each(|lane| self.revive(lane));
    }

    fn lead(&mut self, shard: usize, lane: usize) {
        let last = std::mem::replace(&mut self.shards[shard].lane, lane);
        self.balancers[last].end_term(shard_id(shard));
        self.moving.retain(|(from, it, _)| *from != shard || !self.immovable.contains(&it.context));
        let roots = self.map.iter().filter(|&(_, &at)| at == shard).map(|(root, _)| root).collect();
        let part = Part { map: &self.map, shard, roots };
        self.balancers[lane].begin_term(self.now, shard_id(shard), &self.directory, &part);
        self.now.0 += 1;
        let record = self.report(shard);
        self.directory.merge(self.now, record);
    }

    fn report(&mut self, shard: usize) -> Record {
        let lane = self.shards[shard].lane;
        let (leader, load) = (node_id(lane), self.balancers[lane].load(shard_id(shard)));
        self.shards[shard].reported = load;
        self.reports += 1;
        Record::Shard(ShardRecord {
            id: shard_id(shard),
            term: Term(1),
            counter: self.now.0,
            members: vec![leader],
            learner: None,
            leader,
            preferred_leader: node_id(shard),
            flags: Default::default(),
            strikes: 0,
            healthy: vec![(leader, GenerationId(0))],
            load,
        })
    }

    /// A third of a room's calls run at the room, and the rest at a player.
    pub(crate) fn load_room(&mut self, region: usize, room: usize, rate: f32) {
        self.rates.insert(path(&format!("/region:{region}/room:{room}")), rate / 3.0);
        self.rates.insert(path(&format!("/region:{region}/room:{room}/player:1")), rate * 2.0 / 3.0);
    }

    pub(crate) fn load_region(&mut self, region: usize, rate: f32) {
        self.load_rooms(region, ROOMS, rate);
    }

    pub(crate) fn load_rooms(&mut self, region: usize, rooms: usize, rate: f32) {
        let weight = |room: usize| 1.0 / (room as f32 + 1.0).sqrt();
        let total: f32 = (0..rooms).map(weight).sum();
        (0..rooms).for_each(|room| self.load_room(region, room, rate * weight(room) / total));
    }

    /// The share of a core that a lane without batches has for calls.
    pub(crate) fn capacity(&self, lane: usize) -> f32 {
        let unless = |affected: Option<usize>, share| if affected == Some(lane) { share } else { 1.0 };
        (unless(self.starved, 1.0 / 3.0) - OVERHEAD) * unless(self.hiccuping, 2.0 / 3.0)
    }

    /// The seconds that one call at `home` takes on a lane.
    pub(crate) fn cost(&self, home: &Path, lane: usize) -> f32 {
        let is_in_spell = self.has_slow_spells && (self.now.0 / 1_000_000_000 + 7 * lane as u64) % 20 < 2;
        self.costs.get(home).unwrap_or(&1.0) * if self.slow == Some(lane) || is_in_spell { 2e-5 } else { 1e-5 }
            / self.speed
    }

    /// Each shard's homes, with their calls a second.
    fn homes(&self) -> Vec<Vec<(&Path, f32)>> {
        let mut homes = vec![Vec::new(); self.shards.len()];
        let map: HashMap<&str, usize> = self.map.iter().map(|(root, &shard)| (root.as_str(), shard)).collect();
        for (home, &rate) in &self.rates {
            homes[*home.lineage().find_map(|path| map.get(path)).unwrap()].push((home, rate));
        }
        homes
    }

    /// The cores that each shard's calls need, and those that each lane spends on all else.
    fn needs(&self, homes: &[Vec<(&Path, f32)>]) -> (Vec<f32>, f32) {
        let of_events = homes
            .iter()
            .zip(&self.shards)
            .map(|(homes, shard)| homes.iter().map(|&(home, rate)| rate * self.cost(home, shard.lane)).sum::<f32>());
        let of_events: Vec<_> = of_events.collect();
        if !self.has_batches {
            return (of_events, OVERHEAD);
        }
        let batches = |events: f32| 1.0 - (-events / 0.015).exp();
        let mean = of_events.iter().sum::<f32>() / homes.len() as f32;
        (of_events.iter().map(|&events| 1.05 * events + 0.18 * batches(events)).collect(), 0.08 + 0.27 * batches(mean))
    }

    /// The cores that each lane would need to keep up.
    pub(crate) fn cpus(&self) -> Vec<f32> {
        let (needs, overhead) = self.needs(&self.homes());
        let mut cpus = vec![overhead; needs.len()];
        self.shards.iter().zip(needs).for_each(|(shard, need)| cpus[shard.lane] += need);
        cpus
    }

    pub(crate) fn hottest(&self) -> f32 {
        self.cpus().into_iter().fold(0.0, f32::max)
    }

    /// Draws some of a shard's calls at random, when it runs at `pace` times their rate.
    fn draw_calls(&self, homes: &[(&Path, f32)], lane: usize, pace: f32, random: &mut Random) -> Vec<Calls> {
        let seconds = pace * TICK.as_secs_f32();
        let sampling = (homes.iter().map(|(_, rate)| rate * seconds).sum::<f32>() / 500.0).max(1.0);
        let (mut calls, mut until_next) = (Vec::new(), -uniform(random).ln());
        for &(home, rate) in homes {
            let mut count = 0.0;
            until_next -= rate * seconds / sampling;
            while until_next < 0.0 {
                (count, until_next) = (count + sampling, until_next - uniform(random).ln());
            }
            // Half of a usual call's time is spent outside its run, and so is not timed.
            let timed = || self.cost(home, lane) - 0.5e-5 / self.speed;
            let reaching = if self.self_contained.contains(home) { 0.0 } else { count };
            calls.extend((count > 0.0).then(|| Calls {
                home: home.clone(),
                count,
                reaching,
                seconds: count * timed(),
            }));
        }
        calls
    }

    pub(crate) fn run(&mut self, seconds: u32) {
        (0..seconds * 4).for_each(|_| self.run_a_tick());
    }

    pub(crate) fn run_a_tick(&mut self) {
        self.now = self.now + TICK;
        self.run_lanes();
        // Most moves are over within a tick, but not the last few that a shard starts.
        for _ in 0..4 {
            self.advance_moves();
        }
        let hops = (self.shards.len() as f32).log(4.0).round() as u32;
        for shard in 0..self.shards.len() {
            let Shard { lane, reports, reported, .. } = &mut self.shards[shard];
            if reports.is_due(self.now, reported, &self.balancers[*lane].load(shard_id(shard)), &self.directory) {
                let record = self.report(shard);
                self.gossip.push_back((self.now + Duration::from_millis(150) * hops, record));
            }
        }
        while let Some((_, record)) = self.gossip.pop_front_if(|(arrives, _)| *arrives <= self.now + TICK) {
            self.directory.merge(self.now, record);
        }
    }

    /// Each lane gives its time to its own shard first, and shows its balancer what it has measured.
    fn run_lanes(&mut self) {
        let (mut balancers, seconds) = (std::mem::take(&mut self.balancers), TICK.as_secs_f32());
        let mut random = Random(self.now.0 ^ self.seed << 48);
        let (homes, parts) = (self.homes(), parts(&self.map, self.shards.len()));
        let (needs, overhead) = self.needs(&homes);
        let (mut led, mut backlogs) = (vec![Vec::new(); needs.len()], vec![0.0; needs.len()]);
        self.shards.iter().enumerate().for_each(|(shard, it)| led[it.lane].push(shard));
        let mut created = Vec::from_iter(self.shards.iter().map(|shard| shard.created));
        for (lane, led) in led.iter_mut().enumerate() {
            led.sort_by_key(|&shard| shard != lane);
            let is_stalled = self.has_checkpoints && (self.now.0 / 1_000_000_000 + 7 * lane as u64) % 19 < 2;
            let noise = 0.9 + 0.2 * uniform(&mut random);
            let granted = if self.starved == Some(lane) { 1.0 / 3.0 } else { *self.granted.get(&lane).unwrap_or(&1.0) };
            let time = (granted - overhead * noise).min(if is_stalled { needs[lane] / 2.0 } else { 1.0 });
            let has_hiccup = self.hiccuping == Some(lane) && (self.now.0 / TICK.as_nanos() as u64).is_multiple_of(3);
            let time = if has_hiccup { 0.0 } else { time };
            let (mut left, mut shards) = (time, Vec::new());
            for (nth, &shard) in led.iter().enumerate() {
                let later = if self.has_floor_for_guests { led.len() - 1 - nth } else { 0 };
                let reserved = (time / 16.0 * later as f32 / (led.len() - 1).max(1) as f32).min(left / 2.0);
                let Shard { backlog, copying, .. } = self.shards[shard];
                left -= (copying / seconds).min(left / 2.0);
                let served = (needs[shard] + backlog / seconds).min((left - reserved) / noise);
                left -= served * noise;
                // Clients give up on what has waited for seconds.
                backlogs[shard] = (backlog + (needs[shard] - served) * seconds).clamp(0.0, 3.0);
                let pace = served / needs[shard].max(1e-9);
                let events = (homes[shard].iter().map(|(_, rate)| rate).sum::<f32>() * pace * seconds) as u64;
                created[shard] += if self.creates_contexts { events / 2 } else { 0 };
                let sample = ShardSample {
                    is_guest: shard != lane,
                    is_receiving: self.has_large_regions && self.moving.iter().any(|it| it.1.to == shard_id(shard)),
                    holds_clients_back: backlogs[shard] > 0.1,
                    contexts: homes[shard].len() as u64 + created[shard],
                    events,
                    calls: self.draw_calls(&homes[shard], lane, pace, &mut random),
                    ..ShardSample::default()
                };
                shards.push((shard_id(shard), sample, &parts[shard] as &dyn Holdings));
            }
            let idle = if is_stalled || self.saturated == Some(lane) { 0.0 } else { left / granted };
            let withheld = if has_hiccup { 1.0 } else { (1.0 - idle) * (1.0 - granted) };
            let sample = Sample {
                is_balancing_off: self.is_balancing_off,
                elapsed: TICK,
                calls: time - left,
                idle,
                withheld,
                is_behind: led.iter().any(|&shard| self.shards[shard].backlog.min(backlogs[shard]) > 1e-4),
                shards,
            };
            balancers[lane].observe(self.now, sample, &self.directory);
        }
        self.balancers = balancers;
        for ((shard, backlog), created) in self.shards.iter_mut().zip(backlogs).zip(created) {
            (shard.backlog, shard.copying, shard.created) = (backlog, 0.0, created);
        }
    }

    fn advance_moves(&mut self) {
        for (from, ended, _) in Vec::from_iter(self.moving.extract_if(.., |(.., ends)| *ends <= self.now)) {
            if self.immovable.contains(&ended.context) {
                self.end_move(from, &ended.context, None);
                continue;
            }
            self.shards[number_of(ended.to)].backlog += self.size_of(&ended).1;
            self.end_move(from, &ended.context, Some(number_of(ended.to)));
            self.moves.push(ended);
        }
        for from in 0..self.shards.len() {
            while let Some(next) = self.balancers[self.shards[from].lane].next_move(shard_id(from)) {
                let overlaps = |(_, it, _): &(_, Move, _)| {
                    it.context.contains(&next.context) || next.context.contains(&it.context)
                };
                let to = number_of(next.to);
                let is_busy = self.moving.iter().any(overlaps) || shard_of(&self.map, &next.context) != from;
                if !is_busy && self.admits(to, &next.context, next.offer) {
                    let cost = MOVE_COST.0 + MOVE_COST.1 * next.offer.weight.work;
                    [from, to].into_iter().for_each(|shard| self.shards[shard].copying += cost);
                    let ends = self.now + self.size_of(&next).0;
                    self.moving.push((from, next, ends));
                } else {
                    self.end_move(from, &next.context, None);
                }
            }
        }
    }

    fn size_of(&self, moved: &Move) -> (Duration, f32) {
        if self.immovable.contains(&moved.context) {
            return (FAILING_MOVE, 0.0);
        }
        if self.has_large_regions && moved.context.segments().count() == 1 { LARGE_MOVE } else { Default::default() }
    }

    fn admits(&mut self, shard: usize, context: &Path, offer: Offer) -> bool {
        self.balancers[self.shards[shard].lane].admit(self.now, shard_id(shard), context, offer, &self.directory)
    }

    /// The calls that wait for a context follow it.
    fn end_move(&mut self, from: usize, context: &Path, to: Option<usize>) {
        let balancer = &mut self.balancers[self.shards[from].lane];
        let before = balancer.load(shard_id(from)).work;
        balancer.handle_move_end(self.now, shard_id(from), context, to.is_some());
        let Some(to) = to else { return };
        let waiting = self.shards[from].backlog * (1.0 - balancer.load(shard_id(from)).work / before.max(1e-9));
        self.shards[from].backlog -= waiting;
        self.shards[to].backlog += waiting;
        self.map.insert(context.clone(), to);
        let beneath = self.map.iter().filter(|(root, _)| context.contains(root));
        let with_owner = beneath.filter(|&(root, &at)| root.parent().is_some_and(|it| shard_of(&self.map, &it) == at));
        for root in with_owner.map(|(root, _)| root.clone()).collect::<Vec<_>>() {
            self.map.remove(&root);
        }
    }

    /// Moves a context at once, if its destination takes it.
    pub(crate) fn relocate(&mut self, context: &Path, to: usize, why: Why) -> bool {
        let is_admitted = self.admits(to, context, Offer::unconditional(why));
        self.end_move(shard_of(&self.map, context), context, is_admitted.then_some(to));
        is_admitted
    }

    pub(crate) fn shards_of_region(&self, region: usize) -> BTreeSet<usize> {
        (0..ROOMS).map(|room| shard_of(&self.map, &path(&format!("/region:{region}/room:{room}")))).collect()
    }

    pub(crate) fn regions_per_shard(&self, regions: usize) -> BTreeSet<usize> {
        let on = |shard| {
            (0..regions).filter(|region| shard_of(&self.map, &path(&format!("/region:{region}"))) == shard).count()
        };
        (0..self.shards.len()).map(on).collect()
    }
}
